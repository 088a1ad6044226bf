//! The oracle logs how far its timestamps are ahead of the clock, so that a commit's time can be told.
//!
//! Timestamps leap when a primary takes over at its predecessor's ceiling, and when a shard asks. While they are
//! ahead they run at half speed. A primary that dies takes with it any entries that were not yet committed.
//! Whatever is left of the log must give each commit in it the very time at which it was stamped.

use crate::search::Model;

const LAST_TIME: u8 = 10;
const WINDOW: u8 = 2;
const MAX_ENTRIES: usize = 6;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    LogNoLeadAtASuccession,
    LogNoLeadAtALeap,
    LogTheLeadAfterTheCommit,
    LogOnlyTheLastLeap,
}

pub struct Calendar(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The clock moves on by two, and timestamps by one or two.
    Tick,
    Stamp,
    Leap,
    /// The next entry of the log is committed.
    Replicate,
    Succeed,
}

#[derive(Clone, Copy, Hash)]
enum Entry {
    Lead { from: u8, ahead: u8 },
    Commit { timestamp: u8, time: u8 },
}

#[derive(Clone, Default, Hash)]
pub struct State {
    time: u8,
    timestamp: u8,
    /// How far timestamps have leapt since the primary last logged a lead.
    unlogged_leap: u8,
    log: Vec<Entry>,
    committed: usize,
}

pub const WRONG_TIME: &str = "a commit is given another time than that at which it was stamped";

impl Calendar {
    fn stamp(&self, it: &mut State) {
        let (timestamp, time) = (it.timestamp, it.time);
        let leap = std::mem::take(&mut it.unlogged_leap);
        let ahead = match self.0 {
            Some(Fault::LogOnlyTheLastLeap) => leap,
            _ => timestamp - time,
        };
        let from = timestamp;
        let lead = (leap > 0).then_some(Entry::Lead { from, ahead });
        let commit = Some(Entry::Commit { timestamp, time });
        let entries = match self.0 {
            Some(Fault::LogTheLeadAfterTheCommit) => [commit, lead],
            _ => [lead, commit],
        };
        it.log.extend(entries.into_iter().flatten());
    }

    fn leap(&self, it: &mut State, length: u8, forgetting: Fault) {
        it.timestamp += length;
        if self.0 != Some(forgetting) {
            it.unlogged_leap += length;
        }
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        match step {
            Step::Tick => {
                it.time += 2;
                it.timestamp = it.time.max(it.timestamp + 1);
            }
            Step::Stamp => self.stamp(&mut it),
            Step::Leap => self.leap(&mut it, WINDOW / 2, Fault::LogNoLeadAtALeap),
            Step::Replicate => it.committed += 1,
            Step::Succeed => {
                it.log.truncate(it.committed);
                it.unlogged_leap = 0;
                self.leap(&mut it, WINDOW, Fault::LogNoLeadAtASuccession);
            }
        }
        let is_in_bounds = it.time <= LAST_TIME
            && it.timestamp <= LAST_TIME + WINDOW
            && it.log.len() <= MAX_ENTRIES
            && it.committed <= it.log.len();
        is_in_bounds.then_some(it)
    }
}

fn time_of(log: &[Entry], timestamp: u8) -> u8 {
    let lead_left = log.iter().rev().find_map(|entry| match *entry {
        Entry::Lead { from, ahead } if from <= timestamp => {
            Some(ahead.saturating_sub(timestamp - from))
        }
        _ => None,
    });
    timestamp - lead_left.unwrap_or(0)
}

impl Model for Calendar {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        use Step::*;
        for step in [Tick, Stamp, Leap, Replicate, Succeed] {
            if let Some(after) = self.after(state.clone(), step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let log = &it.log[..it.committed];
        let is_wrong = |entry: &Entry| matches!(*entry, Entry::Commit { timestamp, time } if time_of(log, timestamp) != time);
        log.iter().any(is_wrong).then_some(WRONG_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn each_commit_is_given_its_own_time_with_all_of_the_rules_and_only_so() {
        let report = shortest(&Calendar(None));
        assert_eq!(report.violation, None, "{:?}", report.trace);
        for fault in [
            LogNoLeadAtASuccession,
            LogNoLeadAtALeap,
            LogTheLeadAfterTheCommit,
            LogOnlyTheLastLeap,
        ] {
            let found = shortest(&Calendar(Some(fault))).violation;
            assert_eq!(found, Some(WRONG_TIME), "{fault:?}");
        }
    }
}
