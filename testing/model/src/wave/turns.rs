//! How proxies come by several rows, with no starvation and no deadlock.
//!
//! Two commit queues each have one transaction that adds to both of two rows. Two ordinary clients lock
//! either row or both, over and over. All statements take the rows in one order, so PostgreSQL would have no
//! deadlock. Each row's queue is first come, first served.
//!
//! A proxy waits for an anchor, which may be either row, and takes the other only if that is free. Once its
//! transaction has been passed over a few times, an escort waits for the rows in the order of the statements.

use crate::search::Model;

const PROXIES: usize = 2;
const ACTORS: usize = 4;
const MAX_MISSES: u8 = 2;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// It only ever lets go and begins again.
    NoEscort,
    WaitWhileHoldingTheAnchor,
    EscortInAnotherOrder,
}

pub struct Turns(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// An actor that holds nothing joins the queue for a row.
    Begin(usize, usize),
    /// One that has a row goes for the other.
    GoOn(usize),
    Commit(usize),
}

#[derive(Clone, Default, Hash)]
pub struct State {
    /// For each row, its holder and then its waiters.
    queues: [Vec<usize>; 2],
    misses: [u8; PROXIES],
    is_done: [bool; PROXIES],
}

impl State {
    fn holds(&self, who: usize, row: usize) -> bool {
        self.queues[row].first() == Some(&who)
    }

    fn is_waiting(&self, who: usize) -> bool {
        (self.queues.iter()).any(|it| it.iter().skip(1).any(|other| *other == who))
    }

    fn release(&mut self, who: usize) {
        (self.queues.iter_mut()).for_each(|it| it.retain(|other| *other != who));
    }

    /// Whom `who` waits for, if anyone.
    fn blocker(&self, who: usize) -> Option<usize> {
        let queue = self
            .queues
            .iter()
            .find(|it| it.iter().skip(1).any(|it| *it == who));
        queue.map(|it| it[0])
    }
}

impl Turns {
    fn is_escort(&self, it: &State, who: usize) -> bool {
        who < PROXIES && it.misses[who] >= MAX_MISSES && self.0 != Some(Fault::NoEscort)
    }

    fn take(&self, mut it: State, step: Step) -> Option<State> {
        let (Step::Begin(who, _) | Step::GoOn(who) | Step::Commit(who)) = step;
        let (is_proxy, is_escort) = (who < PROXIES, self.is_escort(&it, who));
        if it.is_waiting(who) || is_proxy && it.is_done[who] {
            return None;
        }
        let escorts_first = usize::from(self.0 == Some(Fault::EscortInAnotherOrder));
        match (step, [0, 1].map(|row| it.holds(who, row))) {
            (Step::Begin(_, row), [false, false]) if !is_escort || row == escorts_first => {
                it.queues[row].push(who);
            }
            (Step::GoOn(_), [true, false]) if !is_proxy => it.queues[1].push(who),
            (Step::GoOn(_), [first, second]) if is_proxy && first != second => {
                let other = &mut it.queues[usize::from(first)];
                if other.is_empty() || is_escort || self.0 == Some(Fault::WaitWhileHoldingTheAnchor)
                {
                    other.push(who);
                } else {
                    it.misses[who] += 1;
                    it.release(who);
                }
            }
            (Step::Commit(_), [true, true]) if is_proxy => {
                it.is_done[who] = true;
                it.release(who);
            }
            (Step::Commit(_), [true, _] | [_, true]) if !is_proxy => it.release(who),
            _ => return None,
        }
        Some(it)
    }
}

impl Model for Turns {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        for who in 0..ACTORS {
            let begins = [0, 1].map(|row| Step::Begin(who, row));
            for step in begins
                .into_iter()
                .chain([Step::GoOn(who), Step::Commit(who)])
            {
                if let Some(after) = self.take(state.clone(), step) {
                    next(step, after);
                }
            }
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        let is_deadlocked = |who| state.blocker(who).and_then(|it| state.blocker(it)) == Some(who);
        if (0..ACTORS).any(is_deadlocked) {
            return Some("a deadlock");
        }
        // Each try waits only behind those who came before it, so a bound on tries is a bound on time.
        (state.misses.iter().any(|it| *it > 10 * MAX_MISSES)).then_some("a transaction starves")
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_transaction_gets_its_rows_in_a_few_turns_with_all_of_the_rules_and_only_so() {
        assert_eq!(shortest(&Turns(None)).violation, None);
        for (fault, violation) in [
            (NoEscort, "a transaction starves"),
            (WaitWhileHoldingTheAnchor, "a deadlock"),
            (EscortInAnotherOrder, "a deadlock"),
        ] {
            assert_eq!(
                shortest(&Turns(Some(fault))).violation,
                Some(violation),
                "{fault:?}"
            );
        }
    }
}
