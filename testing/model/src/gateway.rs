//! A coordinator's threads forward their calls to a gateway, which joins them into batches for the oracle.
//!
//! Each of three threads asks for a timestamp, or for a commit that carries rows and brings back a spare
//! timestamp. One asks twice. A call may also go in a batch of its own, as when few threads are calling.
//! Batches overtake each other, and one reply may be lost, so that its batch is sent again.
//!
//! No caller may be able to tell that it has shared a batch.

use crate::search::Model;

const THREADS: usize = 3;
/// The last is the first thread's second.
const CALLS: usize = THREADS + 1;

pub const STALE: &str = "a timestamp is below one that was given out before it was asked for";
pub const TWICE: &str = "two callers are given one timestamp";
pub const WRONG_VERDICT: &str = "a caller is told of a commit that is not its own";
pub const WRONG_ROWS: &str = "a commit's record lacks its rows, or has another's";

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    JoinABatchThatHasLeft,
    GiveEachTheFirstTimestamp,
    GiveEachTheFirstSpare,
    GiveEachTheFirstVerdict,
    LeaveRowsAtTheirOldPlace,
    StampARepeatAfresh,
}

pub struct Gateway(pub Option<Fault>);

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Kind {
    Timestamp,
    Commit,
}

/// A batch is named after the call that opened it.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Call(usize, Kind),
    /// The gateway takes the call from its inbox.
    Join(usize),
    SendAlone(usize),
    Send(usize),
    Serve(usize),
    LoseReply(usize),
    Answer(usize),
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Unmade,
    Made(Kind),
    InBatch {
        batch: usize,
        place: usize,
    },
    Answered,
}

#[derive(Clone, Copy, Default, Hash)]
struct Call {
    phase: Phase,
    /// The highest timestamp that any caller had been given when it was made.
    floor: u8,
    /// The oracle's record: its commit's timestamp, and a bit for each call whose rows that carries.
    record: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Hash)]
struct Batch {
    kind: Kind,
    calls: [Option<usize>; CALLS],
    has_left: bool,
    reply: Option<Reply>,
}

#[derive(Clone, Copy, Hash)]
struct Reply {
    verdicts: [u8; CALLS],
    /// The first of the timestamps, or of the spares. There is one for each call.
    first: u8,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    calls: [Call; CALLS],
    batches: [Option<Batch>; CALLS],
    issued: u8,
    has_lost_a_reply: bool,
    /// A bit for each timestamp that a caller has been given.
    given: u64,
    broken: Option<&'static str>,
}

impl State {
    fn open(&mut self, call: usize, kind: Kind, has_left: bool) {
        self.batches[call] = Some(Batch {
            kind,
            calls: [None; CALLS],
            has_left,
            reply: None,
        });
        self.add(call, call);
    }

    fn add(&mut self, call: usize, batch: usize) {
        let calls = &mut self.batches[batch].as_mut().expect("it is open").calls;
        let place = calls.iter().flatten().count();
        calls[place] = Some(call);
        self.calls[call].phase = Phase::InBatch { batch, place };
    }

    fn kind_to_send(&self, call: usize) -> Option<Kind> {
        match self.calls[call].phase {
            Phase::Made(kind) => Some(kind),
            _ => None,
        }
    }

    fn give(&mut self, call: usize, timestamp: u8) {
        self.check(timestamp > self.calls[call].floor, STALE);
        self.check(self.given & 1 << timestamp == 0, TWICE);
        self.given |= 1 << timestamp;
    }

    fn check(&mut self, holds: bool, promise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(promise));
    }
}

impl Gateway {
    fn has(&self, fault: Fault) -> bool {
        self.0 == Some(fault)
    }

    fn join(&self, it: &mut State, call: usize) -> Option<()> {
        let kind = it.kind_to_send(call)?;
        let may_share = kind == Kind::Timestamp && self.has(Fault::JoinABatchThatHasLeft);
        let is_open = |it: Batch| it.kind == kind && (!it.has_left || may_share);
        match it.batches.iter().position(|it| it.is_some_and(is_open)) {
            Some(batch) => it.add(call, batch),
            None => it.open(call, kind, false),
        }
        Some(())
    }

    /// A batch that is sent again gets new timestamps, and the verdicts that stand.
    fn serve(&self, it: &mut State, batch: usize) -> Option<()> {
        let batch = (it.batches[batch].as_mut()).filter(|it| it.has_left && it.reply.is_none())?;
        let calls = Vec::from_iter(batch.calls.into_iter().flatten());
        let mut verdicts = [0; CALLS];
        let is_misplaced = self.has(Fault::LeaveRowsAtTheirOldPlace);
        for (place, &call) in calls.iter().enumerate() {
            if batch.kind == Kind::Commit {
                let is_here = |own: usize| place == if is_misplaced { 0 } else { own };
                let rows = (calls.iter().enumerate()).filter(|(own, _)| is_here(*own));
                it.issued += 1;
                let fresh = (it.issued, rows.map(|(_, call)| 1 << call).sum());
                let record = it.calls[call].record.get_or_insert(fresh);
                verdicts[place] = match self.has(Fault::StampARepeatAfresh) {
                    true => fresh.0,
                    false => record.0,
                };
            }
        }
        let first = it.issued + 1;
        // With that fault a batch fetches ahead, for the calls that may yet join it.
        it.issued += match self.has(Fault::JoinABatchThatHasLeft) {
            true => CALLS,
            false => calls.len(),
        } as u8;
        batch.reply = Some(Reply { verdicts, first });
        Some(())
    }

    fn answer(&self, it: &mut State, call: usize) -> Option<()> {
        let Phase::InBatch { batch, place } = it.calls[call].phase else {
            return None;
        };
        let Batch { kind, reply, .. } = it.batches[batch]?;
        let Reply { verdicts, first } = reply?;
        let place_unless = |fault| if self.has(fault) { 0 } else { place };
        let sharing = match kind {
            Kind::Timestamp => Fault::GiveEachTheFirstTimestamp,
            Kind::Commit => {
                let verdict = verdicts[place_unless(Fault::GiveEachTheFirstVerdict)];
                let (stamp, rows) = it.calls[call].record.expect("it has been served");
                it.check(verdict == stamp, WRONG_VERDICT);
                it.check(rows == 1 << call, WRONG_ROWS);
                it.give(call, verdict);
                Fault::GiveEachTheFirstSpare
            }
        };
        it.give(call, first + place_unless(sharing) as u8);
        it.calls[call].phase = Phase::Answered;
        Some(())
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        match step {
            Step::Call(call, kind) => {
                let is_free = call < THREADS || it.calls[0].phase == Phase::Answered;
                (is_free && it.calls[call].phase == Phase::Unmade).then_some(())?;
                it.calls[call].phase = Phase::Made(kind);
                it.calls[call].floor = it.given.checked_ilog2().unwrap_or(0) as u8;
            }
            Step::Join(call) => self.join(&mut it, call)?,
            Step::SendAlone(call) => it.open(call, it.kind_to_send(call)?, true),
            Step::Send(batch) => {
                it.batches[batch]
                    .as_mut()
                    .filter(|it| !it.has_left)?
                    .has_left = true;
            }
            Step::Serve(batch) => self.serve(&mut it, batch)?,
            Step::LoseReply(batch) => {
                let Batch { calls, reply, .. } = it.batches[batch].as_mut()?;
                let is_heard = |call: &usize| it.calls[*call].phase == Phase::Answered;
                (!it.has_lost_a_reply && !calls.iter().flatten().any(is_heard)).then_some(())?;
                reply.take()?;
                it.has_lost_a_reply = true;
            }
            Step::Answer(call) => self.answer(&mut it, call)?,
        }
        Some(it)
    }
}

impl Model for Gateway {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        use Step::*;
        for number in 0..CALLS {
            let calls = [Kind::Timestamp, Kind::Commit].map(|kind| Call(number, kind));
            let others = [Join, SendAlone, Send, Serve, LoseReply, Answer].map(|it| it(number));
            for step in calls.into_iter().chain(others) {
                if let Some(after) = self.after(*state, step) {
                    next(step, after);
                }
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        it.broken
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn no_caller_can_tell_that_it_has_shared_a_batch() {
        let report = shortest(&Gateway(None));
        println!("{} states", report.states);
        assert_eq!(report.violation, None, "{:?}", report.trace);
    }

    #[test]
    fn without_any_one_rule_a_shared_batch_gives_a_wrong_answer() {
        for (fault, promise) in [
            (JoinABatchThatHasLeft, STALE),
            (GiveEachTheFirstTimestamp, TWICE),
            (GiveEachTheFirstSpare, TWICE),
            (GiveEachTheFirstVerdict, WRONG_VERDICT),
            (LeaveRowsAtTheirOldPlace, WRONG_ROWS),
            (StampARepeatAfresh, WRONG_VERDICT),
        ] {
            let found = shortest(&Gateway(Some(fault))).violation;
            assert_eq!(found, Some(promise), "{fault:?}");
        }
    }
}
