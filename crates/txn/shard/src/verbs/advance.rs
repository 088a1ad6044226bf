//! Moves a sequence, with no lock, and usually with no round of the log.
//!
//! Its position is a row that is overwritten in place, so copies and splits carry it like any
//! other. As in PostgreSQL, the row runs ahead of the true position by a *reserve* of numbers,
//! which the leader hands out from memory. A number is given only once the log has passed it, so a
//! crash skips the rest of the reserve and repeats nothing. A leader that leaves on purpose, or
//! whose sequence falls idle, logs the true position, and nothing is skipped.
//!
//! A deposed leader may still have a reserve, and its numbers would be out of order. So the answer
//! says how far the lease reaches, which the caller compares with a fresh timestamp, and a
//! successor moves no sequence until that lease is over.
//!
//! No number is given until the oracle has recorded the row that covers it too. So a copy that has missed
//! one is known to be behind, and if the shard goes on from it, each sequence goes on from the oracle's
//! row. The oracle may have lost that as well. So a sequence also *leaps* once for each such loss that
//! its row does not yet count, and one with no row leaps for all of them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, Key, Signal, Timestamp, codec};
use futures_lite::future::zip;
use oracle::Draw;
use protocol::{Advance, Advanced, Motion, Receipt, Refusal, Retrace, Retraced};
use types::SqlError;
use types::sequence::{Position, Progression, Run};

use crate::leader::Leader;
use crate::machine::Command;
use crate::mvcc::jumps::{CounterMove, next_jump};
use crate::mvcc::versions::{RowWrite, Version};
use crate::resolved::extents::pass_extents;

/// A sequence's first reserve, which is as large as PostgreSQL's.
const MIN_RESERVE: u64 = 32;
/// The reserve doubles whenever draws outrun the log, up to this.
const MAX_RESERVE: u64 = 1024;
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
    /// The number of the latest request. They count from a random start, so no two openings share one.
    last_request: u64,
    reserve: u64,
    used: u128,
    proposed: u128,
    logged: u128,
}

pub async fn advance(leader: Rc<Leader>, request: Advance) -> Result<Advanced, Refusal> {
    if !base::planted!("draw-within-an-earlier-lease") {
        leader.lease.outlast_earlier_leaders().await;
    }
    let recorded = leader.recorded_draw(&request.key).await?;
    let sequence = leader.open_sequence(&request.key, request.progression, recorded)?;
    let receipt = sequence.note_request(request.progression);
    let run = match request.motion {
        Motion::LockIncarnation => None,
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
                sequence.propose(&leader, &sequence.give_back_reserve(&leader));
            }
            None
        }
    };
    let (position, used) = sequence.position(request.progression);
    let (lease, ()) = zip(leader.prove_leadership(&request), sequence.await_log(used)).await;
    Ok(Advanced {
        position,
        run,
        lease: lease?,
        leader: (leader.shard, leader.term()),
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
    /// Logs the true position of every sequence. The leader must stop before it draws again.
    pub fn give_back_reserves(&self) {
        for sequence in self.sequences.borrow().values() {
            if sequence.has_reserve() && !base::planted!("leave-with-a-reserve") {
                drop(self.log(&sequence.give_back_reserve(self)));
            }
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

    /// What the oracle has of a sequence, if this shard may have missed some of it.
    async fn recorded_draw(&self, key: &Key) -> Result<Option<Draw>, Refusal> {
        if self.forced_recoveries == 0
            || self.sequences.borrow().contains_key(key)
            || base::planted!("leap-from-a-stale-row")
        {
            return Ok(None);
        }
        let row = self.latest_stored(key).and_then(|version| version.row);
        let leaps = row.map(|row| Position::decode(&row)).transpose()?;
        if leaps.is_some_and(|(_, leaps)| leaps >= self.forced_recoveries) {
            return Ok(None);
        }
        loop {
            if let Ok(recorded) = self.node.oracle.latest_draw(key, None).await {
                return Ok(recorded);
            }
        }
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
        recorded: Option<Draw>,
    ) -> Result<Rc<OpenSequence>, SqlError> {
        if let Some(open) = self.sequences.borrow().get(key)
            && !base::planted!("draw-from-what-is-applied")
        {
            return Ok(open.clone());
        }
        let stored = self.latest_stored(key);
        let row = stored.as_ref().and_then(|version| version.row.as_deref());
        let (mut position, leaps) = row.map_or(Ok((progression.origin, 0)), Position::decode)?;
        let mut jumped = stored.as_ref().map_or(Timestamp::ZERO, |it| it.committed);
        let before = (position, jumped);
        let rolled_back = self.pass_rollbacks((key, progression), jumped, &mut position);
        position = (leaps..self.forced_recoveries).fold(position, |it, _| progression.leap(it));
        if let Some(draw) =
            recorded.filter(|it| leaps < self.forced_recoveries && it.jumped >= jumped)
        {
            base::rare!("shard: a sequence goes on from what the oracle has");
            let theirs = progression.leap(Position::decode(&draw.row)?.0);
            position = match draw.jumped > jumped && !self.node.bulletin.is_discarded(draw.jumped) {
                true => theirs,
                false => progression.further(position, theirs),
            };
            jumped = draw.jumped;
        }
        let jumped = jumped.max(rolled_back.unwrap_or_default());
        let left = (jumped > before.1).then_some(before.0);
        let state = State {
            position,
            leaps: self.forced_recoveries,
            progression,
            jumped,
            left,
            proposed_row: stored,
            last_request: self.node.host.random(),
            reserve: MIN_RESERVE,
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
        if leaps < self.forced_recoveries || left.is_some() {
            sequence.propose(self, &sequence.give_back_reserve(self));
        }
        self.spawn(self.clone().close_when_idle(sequence.clone()));
        Ok(sequence)
    }

    /// See [`pass_extents`].
    fn pass_rollbacks(
        &self,
        counter: (&Key, Progression),
        jumped: Timestamp,
        position: &mut Position,
    ) -> Option<Timestamp> {
        self.node.bulletin.incarnation()?.gap_ahead_of(jumped)?;
        (self.node.host).or_halt(pass_extents(self.versions(), counter, jumped, position))
    }

    async fn close_when_idle(self: Rc<Self>, sequence: Rc<OpenSequence>) {
        loop {
            let before = sequence.state.borrow().used;
            self.node.host.sleep(IDLE_TIME).await;
            if sequence.state.borrow().used != before {
                continue;
            }
            if sequence.has_reserve() {
                sequence.propose(&self, &sequence.give_back_reserve(&self));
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
        // Numbers that were reserved under another definition may not be among this one's.
        if state.progression != progression {
            (state.progression, state.used) = (progression, state.proposed);
        }
        state.used += u128::from(run.count_left());
        if state.used + u128::from(state.reserve / 2) <= state.proposed {
            return Some(run);
        }
        if state.used > state.logged && state.proposed > state.logged {
            state.reserve = MAX_RESERVE.min(2 * state.reserve);
        }
        let (ahead, count) = progression.look_ahead(state.position, state.reserve);
        let covered = state.used + u128::from(count);
        if covered > state.proposed {
            state.proposed = covered;
            let command = state.overwrite(leader, &self.key, ahead);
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
            self.propose(leader, &self.give_back_reserve(leader));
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

    fn has_reserve(&self) -> bool {
        let state = self.state.borrow();
        state.proposed > state.used
    }

    /// The command that takes the row to the true position. No earlier one covers a later draw.
    fn give_back_reserve(&self, leader: &Leader) -> Command {
        let mut state = self.state.borrow_mut();
        state.proposed += 1;
        state.used = state.proposed;
        let position = state.position;
        state.overwrite(leader, &self.key, position)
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
    fn overwrite(&mut self, leader: &Leader, key: &Key, position: Position) -> Command {
        let version = |row| Version {
            committed: self.jumped,
            row,
        };
        let row = Some(position.encode(self.leaps));
        let before = self.proposed_row.replace(version(row.clone()));
        // A version that is replaced by one of its own age leaves no history.
        let replaces = before.map(|it| version(it.row));
        let write = RowWrite { row, replaces };
        let (key, jumped, left) = (key.clone(), self.jumped, self.left.take());
        if leader.node.router.cluster_version() < ClusterVersion::V7 {
            return Command::Overwrite(Box::new((key, write, jumped)));
        }
        Command::MoveCounter(Box::new(CounterMove {
            key,
            write,
            jumped,
            left,
        }))
    }
}
