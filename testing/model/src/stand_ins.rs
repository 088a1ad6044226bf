//! Locks that are held on others' behalf make no deadlock, and outlive nobody.
//!
//! A retry and a rival both lock row 0 and then row 1, so by themselves they could not deadlock. But the
//! retry's failed first run, its *predecessor*, still holds row 1 for it. And a wave's *proxy* needs both
//! rows, for members that each want one and may leave at any time. The detector sees only waits for locks.

use crate::search::Model;

const ROWS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Who {
    Retry,
    Rival,
    Proxy,
    Predecessor,
}

const LOCKERS: [Who; 3] = [Who::Retry, Who::Rival, Who::Proxy];

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    PredecessorHasNoTimer,
    ProxyWaitsWhileItHolds,
    ProxyOutlivesItsMembers,
}

pub struct StandIns(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Ask(Who, usize),
    Grant(Who),
    End(Who),
    MembersLeave,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    holders: [Option<Who>; ROWS],
    /// These two are by [`Who`].
    awaited: [Option<usize>; 4],
    has_ended: [bool; 4],
    have_members_left: bool,
}

impl State {
    fn blocker(&self, who: Who) -> Option<Who> {
        let holder = self.holders[self.awaited[who as usize]?]?;
        // A retry inherits its first run's locks.
        ((who, holder) != (Who::Retry, Who::Predecessor)).then_some(holder)
    }

    fn release(&mut self, who: Who) {
        self.holders = self.holders.map(|it| it.filter(|it| *it != who));
    }

    fn end(&mut self, who: Who) {
        self.release(who);
        (self.awaited[who as usize], self.has_ended[who as usize]) = (None, true);
    }
}

impl StandIns {
    fn allows(&self, it: &State, step: Step) -> bool {
        let is_ready = |who: Who| !it.has_ended[who as usize] && it.awaited[who as usize].is_none();
        let holds = |who, rows: &[Option<Who>]| rows.iter().all(|it| *it == Some(who));
        match step {
            Step::Ask(who, row) => {
                let is_in_turn = who == Who::Proxy || holds(who, &it.holders[..row]);
                is_ready(who) && is_in_turn && it.holders[row] != Some(who)
            }
            Step::Grant(who) => it.awaited[who as usize].is_some() && it.blocker(who).is_none(),
            Step::End(who @ Who::Predecessor) => {
                is_ready(who) && self.0 != Some(Fault::PredecessorHasNoTimer)
            }
            Step::End(who) => is_ready(who) && holds(who, &it.holders),
            Step::MembersLeave => !it.have_members_left,
        }
    }

    fn take(&self, mut it: State, step: Step) -> State {
        match step {
            Step::Ask(who, row) => it.awaited[who as usize] = Some(row),
            Step::Grant(who) => {
                let row = it.awaited[who as usize].take().expect("it has asked");
                it.holders[row] = Some(who);
            }
            Step::End(who) => it.end(who),
            Step::MembersLeave => {
                it.have_members_left = true;
                if self.0 != Some(Fault::ProxyOutlivesItsMembers) {
                    it.end(Who::Proxy);
                }
            }
        }
        // A request that may not wait is refused. The proxy lets go of its rows, and queues for that one.
        if it.blocker(Who::Proxy).is_some() && self.0 != Some(Fault::ProxyWaitsWhileItHolds) {
            it.release(Who::Proxy);
        }
        it
    }

    /// The steps that are bound to come, unless another comes first.
    fn progress(&self, state: &State) -> impl Iterator<Item = Step> {
        let own = |who| {
            [
                Step::Ask(who, 0),
                Step::Ask(who, 1),
                Step::Grant(who),
                Step::End(who),
            ]
        };
        let all = LOCKERS
            .into_iter()
            .flat_map(own)
            .chain([Step::End(Who::Predecessor)]);
        all.filter(move |step| self.allows(state, *step))
    }
}

impl Model for StandIns {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State {
            holders: [None, Some(Who::Predecessor)],
            ..State::default()
        }
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let leave = Some(Step::MembersLeave).filter(|it| self.allows(state, *it));
        for step in self.progress(state).chain(leave) {
            next(step, self.take(*state, step));
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        let is_in_a_cycle = |who| {
            let blockers = std::iter::successors(state.blocker(who), |it| state.blocker(*it));
            blockers.take(LOCKERS.len()).any(|it| it == who)
        };
        let is_over = LOCKERS.iter().all(|it| state.has_ended[*it as usize]);
        if LOCKERS.into_iter().any(is_in_a_cycle) {
            Some("transactions that lock in one order meet a deadlock")
        } else if !is_over && self.progress(state).next().is_none() {
            Some("all wait, and no detector sees a cycle")
        } else if state.have_members_left && state.holders.contains(&Some(Who::Proxy)) {
            Some("a row is locked for nobody")
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn stand_ins_hold_nobody_up_with_all_of_their_rules_and_only_so() {
        assert_eq!(shortest(&StandIns(None)).violation, None);
        for fault in [
            PredecessorHasNoTimer,
            ProxyWaitsWhileItHolds,
            ProxyOutlivesItsMembers,
        ] {
            assert!(
                shortest(&StandIns(Some(fault))).violation.is_some(),
                "{fault:?}"
            );
        }
    }
}
