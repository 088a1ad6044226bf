//! Moves a sequence, with no lock, and usually with no round of the log.
//!
//! Its position is a row that is overwritten in place, so copies and splits carry it like any
//! other. As in PostgreSQL, the row runs ahead of the true position by a *reserve* of numbers,
//! which the leader hands out from memory. A number is given only once the log has passed it, so a
//! crash skips the rest of the reserve and repeats nothing. A leader that leaves on purpose, or
//! whose sequence falls idle, logs the true position, and nothing is skipped.
//!
//! The reserve must last until the next is logged, so a busy sequence's is a [tenth of a second's](DrawRate) draws.
//!
//! A deposed leader may still have a reserve, and its numbers would be out of order. So the answer
//! says how far the lease reaches, which the caller compares with a fresh timestamp, and a
//! successor moves no sequence until that lease is over. If the timestamp comes too late, the caller asks
//! the present leader, which confirms its own answers and those of a leader that has handed over.
//!
//! No number is given until the oracle has recorded the row that covers it too. So a copy that has missed
//! one is known to be behind, and [no recovery](crate::resolved::counters) takes a sequence back.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{Key, ShardId, Signal, Term, Timestamp, codec};
use futures_lite::future::zip;
use oracle::Draw;
use protocol::{Advance, Advanced, Motion, Receipt, Refusal, Retrace, Retraced};
use types::SqlError;
use types::sequence::{CounterRow, Position, Progression, Run};

use super::draw_rate::DrawRate;
use crate::leader::Leader;
use crate::machine::Command;
use crate::mvcc::jumps::{CounterMove, next_jump};
use crate::mvcc::versions::{RowWrite, Version};
use crate::resolved::counters::Counter;

/// A sequence's first reserve, which is as large as PostgreSQL's.
const MIN_RESERVE: u64 = 32;
/// The reserve doubles whenever draws outrun the log, up to this. Only its rate takes it further.
const MAX_RESERVE: u64 = 1024;
/// Its rate reserves at most one in this many of the numbers that it has left.
const SHARE_OF_THE_REST: u64 = 8;
/// A sequence that has not moved for this long gives back its reserve, and leaves memory.
const IDLE_TIME: Duration = Duration::from_secs(1);

const JUMPS_IN_A_PAGE: usize = 256;

/// A sequence that this leader has moved lately.
pub struct OpenSequence {
    key: Key,
    state: RefCell<State>,
    became_logged: Signal,
}

/// The three counts are of numbers since the sequence was opened. They never fall: numbers that are
/// given back count as used. One draw may take 2^63, and a sequence that cycles has no end of them.
struct State {
    position: Position,
    /// The definition by which the reserve was worked out.
    progression: Progression,
    /// The timestamp of the last [`Motion::Jump`], which the row bears.
    jumped: Timestamp,
    /// The position that it left by that jump, until that is proposed.
    left: Option<Position>,
    /// The row as it will be once all proposals are applied.
    proposed_row: Option<Version>,
    /// How many losses the position has leapt past.
    leaps: u32,
    /// The lowest and highest number that it has ever given.
    given: Option<[i64; 2]>,
    /// The number of the latest request. They count from a random start, so no two openings share one.
    last_request: u64,
    /// The latest position that anyone may have been shown, and what had been used by then.
    shown: (u128, Position),
    /// What it reserves at the least, whatever its rate.
    reserve: u64,
    rate: DrawRate,
    used: u128,
    proposed: u128,
    logged: u128,
}

pub async fn advance(leader: Rc<Leader>, request: Advance) -> Result<Advanced, Refusal> {
    if !base::planted!("draw-within-an-earlier-lease") {
        leader.lease.outlast_earlier_leaders().await;
    }
    let recorded = leader
        .recorded_draws(&request.key, request.progression)
        .await?;
    let sequence = leader.open_sequence(&request.key, request.progression, recorded)?;
    let receipt = sequence.note_request(request.progression);
    let run = match request.motion {
        Motion::LockIncarnation | Motion::AskAfter(_) => None,
        Motion::Draw(wanted) => sequence.draw(&leader, request.progression, wanted),
        Motion::Jump(to, at) => {
            sequence.jump(&leader, to, at);
            None
        }
        Motion::GiveBack(earlier) => {
            if earlier.then(receipt).requests != receipt.requests
                || base::planted!("give-back-numbers-behind-anothers")
            {
                sequence.state.borrow_mut().position = earlier.before;
                sequence.propose(&leader, &sequence.give_back_reserve());
            }
            None
        }
    };
    let (position, used) = sequence.position(request.progression);
    let (lease, ()) = zip(leader.prove_leadership(&request), sequence.await_log(used)).await;
    if leader.has_ended() {
        // It has taken these numbers back.
        return Err(Refusal::AskAgain);
    }
    sequence.note_shown(used, position);
    Ok(Advanced {
        position,
        run,
        lease: lease?,
        leader: leader.answers_as(request.motion),
        receipt,
    })
}

pub async fn retrace(leader: Rc<Leader>, request: Retrace) -> Result<Retraced, Refusal> {
    let question = Advance {
        key: request.key.clone(),
        progression: request.progression,
        motion: Motion::LockIncarnation,
        recent: None,
    };
    // First, so that every jump which led to this position is stored.
    let position = advance(leader.clone(), question).await?.position;
    let (mut jumps, mut after, host) = (Vec::new(), request.after, &leader.node.host);
    while jumps.len() < JUMPS_IN_A_PAGE
        && let Some(jump) = host.or_halt(next_jump(leader.versions(), &request.key, after))
    {
        after = jump.at;
        jumps.push(jump);
    }
    let position = (jumps.len() < JUMPS_IN_A_PAGE).then_some(position);
    Ok(Retraced { jumps, position })
}

impl Leader {
    /// Logs the position of every sequence, less the draws that it has yet to answer. The leader must
    /// end at once, and those are then asked for again.
    pub fn give_back_reserves(&self) {
        for sequence in self.sequences.borrow().values() {
            let has_moved = sequence.take_back_unanswered();
            if (has_moved || sequence.has_reserve()) && !base::planted!("leave-with-a-reserve") {
                drop(self.log(&sequence.give_back_reserve()));
            }
        }
    }

    fn answers_as(&self, motion: Motion) -> (ShardId, Term) {
        match motion {
            Motion::AskAfter((shard, term))
                if shard == self.shard
                    && (self.retired.contains(term)
                        || base::planted!("answer-for-a-deposed-leader")) =>
            {
                (shard, term)
            }
            _ => (self.shard, self.term()),
        }
    }

    /// Returns a timestamp that the oracle must pass before any successor moves a sequence.
    async fn prove_leadership(self: &Rc<Self>, request: &Advance) -> Result<Timestamp, Refusal> {
        let Some(recent) = request.recent else {
            self.leadership.confirm().await?;
            return Ok(Timestamp(u64::MAX));
        };
        self.lease_for(recent).await;
        Ok(self.lease.until())
    }

    async fn record_draw(&self, key: &Key, draw: Draw) {
        while !base::planted!("draw-off-the-record")
            && (self.node.oracle.latest_draw(key, Some(draw.clone())).await).is_err()
        {}
    }

    fn open_sequence(
        self: &Rc<Self>,
        key: &Key,
        progression: Progression,
        recorded: Vec<(Key, Draw)>,
    ) -> Result<Rc<OpenSequence>, SqlError> {
        if let Some(open) = self.sequences.borrow().get(key)
            && !base::planted!("draw-from-what-is-applied")
        {
            return Ok(open.clone());
        }
        let stored = self.latest_stored(key);
        let before = Counter::of(stored.as_ref(), progression)?;
        let Counter { row, jumped } = self.resume_counter((key, progression), before, recorded)?;
        let left = (jumped > before.jumped).then_some(before.row.position);
        let state = State {
            position: row.position,
            leaps: row.leaps,
            given: row.given,
            progression,
            jumped,
            left,
            proposed_row: stored,
            last_request: self.node.host.random(),
            shown: (0, row.position),
            reserve: MIN_RESERVE,
            rate: DrawRate::default(),
            used: 0,
            proposed: 0,
            logged: 0,
        };
        let sequence = Rc::new(OpenSequence {
            key: key.clone(),
            state: state.into(),
            became_logged: Signal::default(),
        });
        (self.sequences.borrow_mut()).insert(key.clone(), sequence.clone());
        if before.row.leaps < row.leaps || left.is_some() {
            sequence.propose(self, &sequence.give_back_reserve());
        }
        self.spawn(self.clone().close_when_idle(sequence.clone()));
        Ok(sequence)
    }

    async fn close_when_idle(self: Rc<Self>, sequence: Rc<OpenSequence>) {
        loop {
            let before = sequence.state.borrow().used;
            self.node.host.sleep(IDLE_TIME).await;
            if sequence.state.borrow().used != before {
                if sequence.has_outlived_its_rate() {
                    sequence.propose(&self, &sequence.give_back_reserve());
                }
                continue;
            }
            if sequence.has_reserve() {
                sequence.propose(&self, &sequence.give_back_reserve());
            } else if sequence.state.borrow().logged == before {
                self.sequences.borrow_mut().remove(&sequence.key);
                return;
            }
        }
    }
}

impl OpenSequence {
    fn note_request(&self, progression: Progression) -> Receipt {
        let (before, _) = self.position(progression);
        let number = &mut self.state.borrow_mut().last_request;
        *number = number.wrapping_add(1);
        let requests = (*number, *number);
        Receipt { before, requests }
    }

    fn draw(
        self: &Rc<Self>,
        leader: &Rc<Leader>,
        progression: Progression,
        wanted: u64,
    ) -> Option<Run> {
        let mut state = self.state.borrow_mut();
        if state.proposed_row.is_none() {
            state.position = progression.origin;
        }
        let run = progression.draw(&mut state.position, wanted)?;
        state.given = run.widen(state.given);
        // Numbers that were reserved under another definition may not be among this one's.
        if state.progression != progression {
            (state.progression, state.used) = (progression, state.proposed);
        }
        state.used += u128::from(run.count_left());
        let lately = state.rate.note(run.count_left(), leader.node.host.now());
        let lately = reserve_for_rate(progression, state.position, lately);
        if state.used + u128::from(state.reserve.max(lately) / 2) <= state.proposed {
            return Some(run);
        }
        if state.used > state.logged && state.proposed > state.logged {
            state.reserve = MAX_RESERVE.min(2 * state.reserve);
        }
        let (ahead, count) = progression.look_ahead(state.position, state.reserve.max(lately));
        let covered = state.used + u128::from(count);
        if covered > state.proposed {
            state.proposed = covered;
            let command = state.overwrite(&self.key, ahead);
            drop(state);
            self.propose(leader, &command);
        }
        Some(run)
    }

    fn jump(self: &Rc<Self>, leader: &Rc<Leader>, to: Position, at: Timestamp) {
        let mut state = self.state.borrow_mut();
        if at > state.jumped {
            state.left = Some(state.position);
            (state.position, state.jumped) = (to, at);
            drop(state);
            self.propose(leader, &self.give_back_reserve());
        }
    }

    /// Where it stands, and how far the log must have got before that may be shown.
    fn position(&self, progression: Progression) -> (Position, u128) {
        let state = self.state.borrow();
        match state.proposed_row {
            Some(_) => (state.position, state.used),
            None => (progression.origin, state.used),
        }
    }

    async fn await_log(&self, used: u128) {
        let is_logged = || {
            self.state.borrow().logged >= used
                || base::planted!("answer-a-draw-before-it-is-logged")
        };
        self.became_logged.wait_until(is_logged).await;
    }

    fn note_shown(&self, used: u128, position: Position) {
        let shown = &mut self.state.borrow_mut().shown;
        if used > shown.0 {
            *shown = (used, position);
        }
    }

    /// Returns whether any draw was unanswered.
    fn take_back_unanswered(&self) -> bool {
        let mut state = self.state.borrow_mut();
        let is_any = state.used > state.shown.0 && !base::planted!("leave-amid-a-draw");
        if is_any {
            state.position = state.shown.1;
        }
        is_any
    }

    fn has_reserve(&self) -> bool {
        let state = self.state.borrow();
        state.proposed > state.used
    }

    /// Whether its reserve is larger than its draws have called for since this was last asked.
    fn has_outlived_its_rate(&self) -> bool {
        let state = &mut *self.state.borrow_mut();
        let allowed = state.rate.take_peak().max(MAX_RESERVE);
        state.proposed > state.used + u128::from(allowed) && !base::planted!("keep-a-rushs-reserve")
    }

    /// The command that takes the row to the true position. No earlier one covers a later draw.
    fn give_back_reserve(&self) -> Command {
        let mut state = self.state.borrow_mut();
        state.proposed += 1;
        state.used = state.proposed;
        let position = state.position;
        state.shown = (state.used, position);
        state.overwrite(&self.key, position)
    }

    /// Logs the latest command that the state has made.
    fn propose(self: &Rc<Self>, leader: &Rc<Leader>, command: &Command) {
        let (logging, sequence) = (
            leader.leadership.append(codec::encode(command)),
            self.clone(),
        );
        let (state, own) = (self.state.borrow(), leader.clone());
        let row = state.proposed_row.as_ref().and_then(|it| it.row.as_deref());
        let (row, jumped) = (row.expect("it has just been made").to_vec(), state.jumped);
        let proposed = state.proposed;
        leader.spawn(async move {
            if let Ok(position) = logging.await {
                let logged = (own.group(), position);
                own.record_draw(
                    &sequence.key,
                    Draw {
                        logged,
                        jumped,
                        row,
                    },
                )
                .await;
                let mut state = sequence.state.borrow_mut();
                state.logged = state.logged.max(proposed);
                sequence.became_logged.notify();
            }
        });
    }
}

impl State {
    fn overwrite(&mut self, key: &Key, position: Position) -> Command {
        let version = |row| Version {
            committed: self.jumped,
            row,
        };

        let (leaps, given) = (self.leaps, self.given);
        let row = Some(
            CounterRow {
                position,
                leaps,
                given,
            }
            .encode(),
        );
        let before = self.proposed_row.replace(version(row.clone()));
        // A version that is replaced by one of its own age leaves no history.
        let replaces = before.map(|it| version(it.row));
        let write = RowWrite { row, replaces };
        let (key, jumped, left) = (key.clone(), self.jumped, self.left.take());

        Command::MoveCounter(Box::new(CounterMove {
            key,
            write,
            jumped,
            left,
        }))
    }
}

/// What a sequence may reserve for having given `lately` numbers in a tenth of a second. That is nothing unless
/// it is busy, and never so much that a crash would use up a short sequence.
fn reserve_for_rate(progression: Progression, position: Position, lately: u64) -> u64 {
    if lately <= MAX_RESERVE {
        return 0;
    }
    let (_, left) = progression.look_ahead(position, lately.saturating_mul(SHARE_OF_THE_REST));
    left / SHARE_OF_THE_REST
}
