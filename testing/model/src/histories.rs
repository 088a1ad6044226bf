//! One shard runs on, while the oracles are put back from a copy of their disks.
//!
//! The oracles' log then grows again, with the same terms and indexes. There are no clocks here, so no rule
//! can rest on one. Each of two transactions has its other half at a shard that went back with the oracles.
//! So it is torn if this shard has finished it, and serves a primary whose log lacks its decision.
//!
//! A coordinator's finish and an oracle's answer may arrive at any later time. A meeting takes two steps, with anything between.
//!
//! `recover` goes back into the term of the latest primary that the shard has met and the log names.

use crate::search::Model;

const MAX_PRIMARIES: u8 = 4;
const TXNS: usize = 2;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    ServeAPrimaryUnmet,
    CompareOnlyPositions,
    CompareOnlyPrimaries,
    TrustAFinishOfAnotherTerm,
    TrustAFinishAcrossAMeeting,
    CheckOnlyAsTheMeetingBegins,
    TrustAnAnswerAcrossAMeeting,
    RecallOnlyTheLastMeeting,
}

pub struct Histories(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Elect,
    Copy,
    PutBack,
    Prepare(usize),
    Decide(usize),
    HearTheCoordinator(usize),
    AskTheOracle(usize),
    HearTheOracle(usize),
    BeginToMeet,
    Meet,
}

/// A term and an index.
type Position = (u8, u8);

/// The oracles' log.
#[derive(Clone, Copy, Default, Hash)]
struct Log {
    /// By term, each primary's unique number, and the index at which its predecessors' entries end.
    primaries: [(u8, u8); MAX_PRIMARIES as usize + 1],
    end: Position,
    is_committed: [bool; TXNS],
}

impl Log {
    fn primary(&self) -> u8 {
        self.primaries[usize::from(self.end.0)].0
    }

    fn lacks(&self, (term, index): Position) -> bool {
        (term, index) > self.end
            || term < self.end.0 && index > self.primaries[usize::from(term) + 1].1
    }
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    log: Log,
    copy: Option<Log>,
    elections: u8,
    finishes: [Option<Position>; TXNS],
    /// Each with the primary that the shard had met when it asked.
    answers: [Option<(Position, u8)>; TXNS],
    is_prepared: [bool; TXNS],
    straddles: [bool; TXNS],
    is_finished: [bool; TXNS],
    position: Position,
    /// The last primary that the shard met, its term, and the last earlier one on which it acted.
    met: (u8, u8, u8),
    /// A bit for the number of each primary that it has ever met.
    all_met: u8,
    /// The log as the meeting that is under way found it, and the primary that it asked about.
    summary: Option<(Log, u8)>,
}

impl State {
    fn elect(&mut self) -> Option<()> {
        (self.elections < MAX_PRIMARIES).then_some(())?;
        self.elections += 1;
        let (term, index) = self.log.end;
        self.log.primaries[usize::from(term) + 1] = (self.elections, index);
        self.log.end = (term + 1, index + 1);
        Some(())
    }

    fn relied_on(&self) -> u8 {
        let (primary, term, earlier) = self.met;
        if self.position.0 == term {
            primary
        } else {
            earlier
        }
    }

    /// The term of the latest of these `primaries` that the log names.
    fn last_shared_term(&self, primaries: u8) -> Option<u8> {
        (1..=self.log.end.0)
            .rfind(|term| primaries & 1 << self.log.primaries[usize::from(*term)].0 != 0)
    }

    fn finish(&mut self, txn: usize, recorded: Position) {
        self.is_finished[txn] = true;
        self.position = self.position.max(recorded);
    }
}

impl Histories {
    fn drops(&self, rule: Fault) -> bool {
        self.0 == Some(rule)
    }

    fn serves(&self, it: &State) -> bool {
        it.met.0 == it.log.primary() || self.drops(Fault::ServeAPrimaryUnmet)
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        let require = |is_so: bool| is_so.then_some(());
        match step {
            Step::Elect => it.elect()?,
            Step::Copy => require(it.copy.replace(it.log).is_none())?,
            Step::PutBack => {
                it.log = it.copy?;
                it.elect()?;
            }
            Step::Prepare(txn) => {
                require(self.serves(&it))?;
                it.is_prepared[txn] = true;
            }
            Step::Decide(txn) => {
                require(it.is_prepared[txn] && it.finishes[txn].is_none())?;
                it.log.end.1 += 1;
                (it.log.is_committed[txn], it.finishes[txn]) = (true, Some(it.log.end));
            }
            Step::HearTheCoordinator(txn) => {
                let recorded = it.finishes[txn].filter(|_| !it.is_finished[txn])?;
                require(recorded.0 == it.met.1 || self.drops(Fault::TrustAFinishOfAnotherTerm))?;
                require(!it.straddles[txn] || self.drops(Fault::TrustAFinishAcrossAMeeting))?;
                it.finish(txn, recorded);
            }
            Step::AskTheOracle(txn) => {
                require(it.log.is_committed[txn] && !it.is_finished[txn])?;
                it.answers[txn] = Some((it.log.end, it.met.0));
            }
            Step::HearTheOracle(txn) => {
                let (recorded, met) = it.answers[txn].take()?;
                require(recorded.0 == it.met.1)?;
                require(met == it.met.0 || self.drops(Fault::TrustAnAnswerAcrossAMeeting))?;
                it.finish(txn, recorded);
            }
            Step::BeginToMeet => {
                let is_recalled = it.log.primaries.iter().any(|own| own.0 == it.relied_on());
                require(is_recalled || self.drops(Fault::CompareOnlyPositions))?;
                require(!it.log.lacks(it.position) || self.drops(Fault::CompareOnlyPrimaries))?;
                it.summary = Some((it.log, it.relied_on()));
            }
            Step::Meet => {
                let (log, asked) = it.summary.take()?;
                let is_unchecked = self.drops(Fault::CompareOnlyPrimaries)
                    || self.drops(Fault::CheckOnlyAsTheMeetingBegins);
                require(is_unchecked || it.position.0 >= log.end.0 || !log.lacks(it.position))?;
                require(is_unchecked || asked == it.relied_on())?;
                require(it.met.0 != log.primary())?;
                it.met = (log.primary(), log.end.0, it.relied_on());
                it.all_met |= 1 << log.primary();
                it.straddles = it.is_prepared;
            }
        }
        Some(it)
    }
}

impl Model for Histories {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        use Step::*;
        let of = |txn| {
            [
                Prepare,
                Decide,
                HearTheCoordinator,
                AskTheOracle,
                HearTheOracle,
            ]
            .map(|step| step(txn))
        };
        let others = [Elect, Copy, PutBack, BeginToMeet, Meet];
        for step in (0..TXNS).flat_map(of).chain(others) {
            if let Some(after) = self.after(*state, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let torn = (0..TXNS).filter(|txn| it.is_finished[*txn] && !it.log.is_committed[*txn]);
        let (first_torn, _) = torn.filter_map(|txn| it.finishes[txn]).min()?;
        if self.serves(it) {
            return Some("a snapshot shows half of a commit");
        }
        let recalled = match self.drops(Fault::RecallOnlyTheLastMeeting) {
            true => 1 << it.met.0,
            false => it.all_met,
        };
        match it.last_shared_term(recalled) {
            Some(term) => (term > first_torn).then_some("a recovery keeps half of a commit"),
            None => it
                .last_shared_term(it.all_met)
                .map(|_| "a recovery finds no shared moment"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_shard_shows_no_commit_of_a_lost_history_with_all_of_its_rules_and_only_so() {
        let report = shortest(&Histories(None));
        assert_eq!(report.violation, None, "{:?}", report.trace);
        for fault in [
            ServeAPrimaryUnmet,
            CompareOnlyPositions,
            CompareOnlyPrimaries,
            TrustAFinishOfAnotherTerm,
            TrustAFinishAcrossAMeeting,
            CheckOnlyAsTheMeetingBegins,
            TrustAnAnswerAcrossAMeeting,
            RecallOnlyTheLastMeeting,
        ] {
            let report = shortest(&Histories(Some(fault)));
            assert!(report.violation.is_some(), "{fault:?}");
        }
    }
}
