//! Two additions to one row, while a forced recovery raises its fence and then restarts the row's leader.
//!
//! Behind the fence a leader finishes nothing, and a new leader does not catch up. The recovery discards
//! nothing, so the row must end with every addition that the oracle has committed, in the order of their
//! timestamps.

use crate::search::Model;

const ADDITIONS: usize = 2;
pub const LOST: &str = "a committed addition is dropped, and nobody is told";
pub const OVERTAKEN: &str = "a row has lost its value to a fold that was out of order";

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    SettleBehindTheFence,
    FoldWhileBehind,
    TakeALaterVersionForAFold,
}

pub struct FencedFolds(pub &'static [Fault]);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The oracle gives an addition the next timestamp.
    Commit(usize),
    /// The leader hears of that from the addition's coordinator.
    Hear(usize),
    /// The leader asks the oracle about all that is undecided.
    Settle,
    Fold(usize),
    /// A new leader lacks this addition, which was only carried.
    FailOver(usize),
    CatchUp,
    RaiseTheFence,
    Restart,
}

/// What the leader has of an addition.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Stage {
    #[default]
    Undecided,
    Committed,
    Folded,
    /// It is only in the oracle's record.
    Missing,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    committed_at: [Option<u8>; ADDITIONS],
    stages: [Stage; ADDITIONS],
    /// The leader takes it that nothing undecided commits at or below this.
    settled_through: u8,
    newest_version: u8,
    is_fenced: bool,
    has_restarted: bool,
}

impl State {
    fn now(&self) -> u8 {
        self.committed_at.iter().flatten().count() as u8
    }

    fn is_behind(&self) -> bool {
        self.stages.contains(&Stage::Missing)
    }

    fn finish(&mut self, addition: usize) -> Option<()> {
        self.committed_at[addition]?;
        (self.stages[addition] == Stage::Undecided).then_some(())?;
        self.stages[addition] = Stage::Committed;
        Some(())
    }
}

impl FencedFolds {
    fn drops(&self, rule: Fault) -> bool {
        self.0.contains(&rule)
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        match step {
            Step::Commit(own) if it.committed_at[own].is_none() && !it.is_fenced => {
                it.committed_at[own] = Some(it.now() + 1);
            }
            Step::Hear(own) if !it.is_fenced && !it.is_behind() => it.finish(own)?,
            Step::Settle if !it.is_fenced && !it.is_behind() => {
                (0..ADDITIONS).for_each(|own| _ = it.finish(own));
                it.settled_through = it.now();
            }
            Step::Settle if it.is_fenced && self.drops(Fault::SettleBehindTheFence) => {
                it.settled_through = it.now();
            }
            Step::Fold(own) if it.stages[own] == Stage::Committed => {
                let (at, other) = (it.committed_at[own]?, 1 - own);
                let is_next = match it.stages[other] {
                    Stage::Undecided => at <= it.settled_through,
                    Stage::Committed => Some(at) < it.committed_at[other],
                    Stage::Folded => true,
                    Stage::Missing => it.is_fenced && self.drops(Fault::FoldWhileBehind),
                };
                is_next.then_some(())?;
                (it.stages[own], it.newest_version) = (Stage::Folded, at);
            }
            Step::FailOver(own) if it.stages[own] != Stage::Folded && !it.is_fenced => {
                it.committed_at[own]?;
                (it.stages[own], it.settled_through) = (Stage::Missing, 0);
            }
            Step::CatchUp if !it.is_fenced => {
                let missing = it.stages.iter_mut().find(|it| **it == Stage::Missing)?;
                *missing = Stage::Committed;
            }
            Step::RaiseTheFence => it.is_fenced = true,
            Step::Restart if it.is_fenced => it.has_restarted = true,
            _ => return None,
        }
        Some(it)
    }
}

impl Model for FencedFolds {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        use Step::{CatchUp, Commit, FailOver, Fold, Hear, RaiseTheFence, Restart, Settle};
        let of_addition = |own| [Commit, Hear, Fold, FailOver].map(|step| step(own));
        let steps = (0..ADDITIONS).flat_map(of_addition);
        for step in steps.chain([Settle, CatchUp, RaiseTheFence, Restart]) {
            if let Some(after) = self.after(*state, step).filter(|_| !state.has_restarted) {
                next(step, after);
            }
        }
    }

    /// The restarted leader finishes whatever has committed, and finds any that is older than its row.
    fn violation(&self, it: &State) -> Option<&'static str> {
        let is_overtaken = |own: usize| {
            it.stages[own] != Stage::Folded
                && it.committed_at[own].is_some_and(|at| at < it.newest_version)
        };
        (it.has_restarted && (0..ADDITIONS).any(is_overtaken)).then_some(())?;
        Some(match self.drops(Fault::TakeALaterVersionForAFold) {
            true => LOST,
            false => OVERTAKEN,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn no_addition_is_overtaken_behind_a_fence_with_all_of_the_rules_and_only_so() {
        let violation = |faults| shortest(&FencedFolds(faults)).violation;
        assert_eq!(violation(&[]), None);
        assert_eq!(violation(&[SettleBehindTheFence]), Some(OVERTAKEN));
        assert_eq!(violation(&[FoldWhileBehind]), Some(OVERTAKEN));
        let as_released = &[SettleBehindTheFence, TakeALaterVersionForAFold];
        assert_eq!(violation(as_released), Some(LOST));
    }
}
