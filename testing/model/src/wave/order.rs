//! The members of a wave name their real [`Neighbours`], and their requests reach the oracle in any order, or never.
//! A shard may have any of them aborted at any step.

use commit_machine::Neighbours;

use crate::search::Model;

const MAX_MEMBERS: usize = 10;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    RelyOnNoHead,
    WatchOnlyOwnBlock,
    WatchOnlyTheLast,
}

/// With how many members it has.
pub struct Order(pub usize, pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Decide(usize),
    Abort(usize),
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    has_record: [bool; MAX_MEMBERS],
    commits: usize,
    last_committed: usize,
    is_out_of_order: bool,
}

impl Order {
    fn decide(&self, mut it: State, place: usize) -> State {
        let Self(count, fault) = *self;
        let mut named = Neighbours::of(place, count);
        match fault {
            Some(Fault::RelyOnNoHead) => named.next_head = None,
            Some(Fault::WatchOnlyOwnBlock) => {
                (named.watchers).retain(|other| other / count.isqrt() == place / count.isqrt());
            }
            Some(Fault::WatchOnlyTheLast) => named.watchers.retain(|other| other + 1 == place),
            None => {}
        }
        if !named.next_head.is_some_and(|head| it.has_record[head]) {
            (named.watchers.iter()).for_each(|other| it.has_record[*other] = true);
            it.is_out_of_order = place < it.last_committed;
            (it.last_committed, it.commits) = (place, it.commits + 1);
        }
        it.has_record[place] = true;
        it
    }
}

impl Model for Order {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        for place in (0..self.0).filter(|it| !state.has_record[*it]) {
            next(Step::Decide(place), self.decide(*state, place));
            let mut aborted = *state;
            aborted.has_record[place] = true;
            next(Step::Abort(place), aborted);
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        (state.is_out_of_order).then_some("a member commits after a later one")
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn members_that_name_their_neighbours_commit_in_order_and_only_so() {
        for count in 1..=MAX_MEMBERS {
            assert_eq!(shortest(&Order(count, None)).violation, None, "{count}");
        }
        for fault in [RelyOnNoHead, WatchOnlyOwnBlock, WatchOnlyTheLast] {
            let report = shortest(&Order(MAX_MEMBERS, Some(fault)));
            assert!(report.violation.is_some(), "{fault:?}");
        }
    }

    #[test]
    fn all_members_commit_if_their_requests_come_in_order() {
        for count in 1..=MAX_MEMBERS {
            let model = Order(count, None);
            let end = (0..count).fold(model.initial(), |it, place| model.decide(it, place));
            assert_eq!(end.commits, count);
        }
    }
}
