//! A coordinator's transactions queue for one row, and each needs the oracle once it has that row.
//!
//! The coordinator has lost the oracle, and may find it again at any tick, or never. Each transaction gives
//! up in time, since other coordinators' writers wait behind them all. A tick is 400 ms.

use crate::search::Model;

const QUEUE: u8 = 4;
/// The ticks that a failover may take.
const FAILOVER: u8 = 5;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    CountAfreshForEach,
    AllowNoFailover,
    GiveUpUnasked,
}

pub struct LostOracle(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Tick,
    OracleReturns,
    Commit,
    GiveUp,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    /// How many of the queue have ended. The next one holds the row.
    ended: u8,
    lost_for: u8,
    held_for: u8,
    has_oracle: bool,
    has_failed_needlessly: bool,
}

impl LostOracle {
    fn is_due(&self, it: &State) -> bool {
        match self.0 {
            None => it.lost_for >= FAILOVER && it.held_for >= 1,
            Some(Fault::CountAfreshForEach) => it.held_for >= FAILOVER,
            Some(Fault::AllowNoFailover) => it.held_for >= 1,
            Some(Fault::GiveUpUnasked) => it.lost_for >= FAILOVER,
        }
    }
}

impl Model for LostOracle {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, it: &State, next: &mut impl FnMut(Step, State)) {
        if it.ended == QUEUE {
            return;
        }
        let ended = State {
            ended: it.ended + 1,
            held_for: 0,
            ..*it
        };
        if self.is_due(it) {
            let has_failed_needlessly = it.lost_for < FAILOVER || it.has_oracle && it.held_for == 0;
            next(
                Step::GiveUp,
                State {
                    has_failed_needlessly,
                    ..ended
                },
            );
        } else if it.has_oracle {
            next(
                Step::Commit,
                State {
                    lost_for: 0,
                    ..ended
                },
            );
        } else {
            next(
                Step::Tick,
                State {
                    lost_for: it.lost_for + 1,
                    held_for: it.held_for + 1,
                    ..*it
                },
            );
        }
        next(
            Step::OracleReturns,
            State {
                has_oracle: true,
                ..*it
            },
        );
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        if it.has_failed_needlessly {
            Some("a transaction fails within a failover, or though the oracle would have answered")
        } else {
            (it.lost_for >= FAILOVER + QUEUE)
                .then_some("the queue holds its row for more than one failover")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_queue_waits_out_one_failover_with_all_of_its_rules_and_only_so() {
        assert_eq!(shortest(&LostOracle(None)).violation, None);
        for fault in [CountAfreshForEach, AllowNoFailover, GiveUpUnasked] {
            assert!(
                shortest(&LostOracle(Some(fault))).violation.is_some(),
                "{fault:?}"
            );
        }
    }
}
