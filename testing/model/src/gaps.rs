//! The oracle leaves timestamps unused below a commit, with which a change feed numbers its changes.
//!
//! A request has two commits, each with a gap, and asks for one spare timestamp, which becomes a snapshot.
//! A primary takes them all at once, below a ceiling that it has logged. Its successor starts above that
//! ceiling, whatever its clock says, and the deposed primary may go on stamping below it.
//! So no timestamp may be given twice: a commit or a snapshot within a gap would part a transaction's changes.

use crate::search::Model;

const MAX_TIMESTAMP: u8 = 14;
const MAX_GAP: u8 = 2;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    TakeOneForEachCommit,
    StampAtTheFootOfTheGap,
    GiveTheSpareAsIfThereWereNoGaps,
    ReserveAsIfThereWereNoGaps,
}

pub struct Gaps(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The latest primary logs a higher ceiling.
    Reserve,
    /// This primary's clock passes one timestamp.
    Tick(usize),
    Decide(usize, [u8; 2]),
    Succeed,
}

#[derive(Clone, Copy, Default, Hash)]
struct Primary {
    issued: u8,
    ceiling: u8,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    primaries: [Primary; 2],
    latest: usize,
    /// A bit for each timestamp that a change, a commit or a snapshot has.
    used: u32,
    is_any_used_twice: bool,
}

pub const TWICE: &str = "a change shares its position with another change, a commit or a snapshot";

impl State {
    fn give(&mut self, timestamp: u8) {
        self.is_any_used_twice |= self.used & 1 << timestamp != 0;
        self.used |= 1 << timestamp;
    }
}

impl Gaps {
    /// `None` if the primary must wait for a higher ceiling.
    fn decide(&self, it: &mut State, primary: usize, gaps: [u8; 2]) -> Option<()> {
        let Primary { issued, ceiling } = it.primaries[primary];
        let last_unless = |fault| match self.0 == Some(fault) {
            true => issued + 3,
            false => issued + 3 + gaps[0] + gaps[1],
        };
        (last_unless(Fault::ReserveAsIfThereWereNoGaps) <= ceiling).then_some(())?;
        it.primaries[primary].issued = last_unless(Fault::TakeOneForEachCommit);
        let mut before = issued;
        for gap in gaps {
            let commit = match self.0 {
                Some(Fault::StampAtTheFootOfTheGap) => before + 1,
                _ => before + gap + 1,
            };
            (commit.saturating_sub(gap)..=commit).for_each(|timestamp| it.give(timestamp));
            before += gap + 1;
        }
        it.give(last_unless(Fault::GiveTheSpareAsIfThereWereNoGaps));
        Some(())
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        let raise = |it: &mut u8| (*it < MAX_TIMESTAMP).then(|| *it += 1);
        match step {
            Step::Reserve => raise(&mut it.primaries[it.latest].ceiling)?,
            Step::Tick(primary) => raise(&mut it.primaries[primary].issued)?,
            Step::Decide(primary, gaps) => self.decide(&mut it, primary, gaps)?,
            Step::Succeed => {
                let ceiling = it.primaries[it.latest].ceiling;
                it.latest += 1;
                *it.primaries.get_mut(it.latest)? = Primary {
                    issued: ceiling,
                    ceiling,
                };
            }
        }
        Some(it)
    }
}

impl Model for Gaps {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let mut steps = vec![Step::Reserve, Step::Succeed];
        for primary in 0..=state.latest {
            steps.push(Step::Tick(primary));
            for first in 0..=MAX_GAP {
                steps.extend((0..=MAX_GAP).map(|second| Step::Decide(primary, [first, second])));
            }
        }
        for step in steps {
            if let Some(after) = self.after(*state, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        it.is_any_used_twice.then_some(TWICE)
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_gap_is_one_transactions_alone_with_all_of_its_rules_and_only_so() {
        let report = shortest(&Gaps(None));
        assert_eq!(report.violation, None, "{:?}", report.trace);
        for fault in [
            TakeOneForEachCommit,
            StampAtTheFootOfTheGap,
            GiveTheSpareAsIfThereWereNoGaps,
            ReserveAsIfThereWereNoGaps,
        ] {
            let found = shortest(&Gaps(Some(fault))).violation;
            assert_eq!(found, Some(TWICE), "{fault:?}");
        }
    }
}
