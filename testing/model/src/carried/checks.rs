//! What must be true in every state.

use super::oracle::{Applied, Record};
use super::state::{Carrying, Effect, Leader, Place, Slots, State, TXNS, Time, Value, unit};
use super::{Fault, Scenario};

pub const TWICE: &str = "a transaction commits twice";
pub const ABORT_COMMITS: &str = "a transaction commits after its client was told of an abort";
pub const WRONG_READ: &str = "a leader gives a wrong value";
pub const WRONG_DEPOSED_READ: &str = "a deposed leader gives a wrong value within its lease";
pub const WRONG_LOG: &str = "a log lacks a commit that it has resolved";
pub const FORGOTTEN: &str = "the oracle has forgotten a commit that is in doubt";
pub const STUCK: &str = "a leader, a lock or a carried row waits for ever";

fn require(holds: bool, promise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(promise)
}

impl State {
    pub fn is_at_rest(&self) -> bool {
        let is_idle = |it: Leader| it.carrying != Carrying::Behind && it.holders == [None; TXNS];
        self.shards.iter().all(|it| is_idle(it.leader)) && !self.oracle.committed.holds(Slots::ALL)
    }
}

impl Scenario {
    /// A reader waits for a commit in the oracle's tail only if it meets that commit's rows. So those
    /// count as committed here.
    pub(super) fn check(&self, state: &State) -> Result<(), &'static str> {
        let oracle = state.oracle.appended();
        require(!state.is_stuck, STUCK)?;
        for (txn, me) in state.txns.iter().enumerate() {
            let commits = oracle.commits_of(txn).count();
            require(commits <= 1, TWICE)?;
            require(commits == 0 || !me.has_aborted_alone, ABORT_COMMITS)?;
        }
        for shard in &state.shards {
            for row in shard.leader.tenure.slots.rows() {
                let is_right = |it| shard.log.read(row, it) == self.truth(&oracle, row, it);
                require((0..=shard.log.resolved).all(is_right), WRONG_LOG)?;
            }
        }
        state
            .places()
            .try_for_each(|at| self.check_reads(state, &oracle, at))
    }

    fn check_reads(&self, state: &State, oracle: &Applied, at: Place) -> Result<(), &'static str> {
        let leader = state.leader(at);
        if leader.carrying == Carrying::Behind && !self.has(Fault::ReadWhileBehind) {
            return Ok(());
        }
        let (lease_end, wrong) = match at {
            Place::LeaderOf(_) => (None, WRONG_READ),
            Place::Deposed => (
                state.deposed.and_then(|it| it.lease_end),
                WRONG_DEPOSED_READ,
            ),
        };
        for row in leader.tenure.slots.rows() {
            for snapshot in 0..=lease_end.unwrap_or(state.oracle.now) {
                let (value, has_asked) = self.read(leader, oracle, row, snapshot);
                // A reader that is told "forgotten" reads again, in the end at the true leader.
                require(
                    !has_asked || !state.oracle.has_forgotten || at == Place::Deposed,
                    FORGOTTEN,
                )?;
                require(value == self.truth(oracle, row, snapshot), wrong)?;
            }
        }
        Ok(())
    }

    /// The value that a reader takes, and whether it needed one of the oracle's commit records for that.
    fn read(&self, leader: &Leader, oracle: &Applied, row: usize, snapshot: Time) -> (Value, bool) {
        let (mut value, mut has_asked) = (leader.view.read(row, snapshot), false);
        for holder in leader.holders.into_iter().flatten() {
            if let (Some(ticket), Some(effect)) = (holder.ticket_in_doubt(), holder.effects[row])
                && matches!(oracle.record(ticket), Some(Record::Committed(at)) if at <= snapshot)
                && !(holder.is_marked() && self.has(Fault::ReadPastAMark))
            {
                has_asked = true;
                value = match effect {
                    Effect::Replace(new) => new,
                    Effect::Add => value.wrapping_add(unit(ticket.txn())),
                };
            }
        }
        (value, has_asked)
    }

    /// Every commit up to `snapshot` has changed each of its rows once.
    fn truth(&self, oracle: &Applied, row: usize, snapshot: Time) -> Value {
        let has_changed = |txn: &usize| {
            self.scripts[*txn].iter().any(|it| it.row() == row)
                && oracle.commits_of(*txn).any(|at| at <= snapshot)
        };
        (0..self.scripts.len()).filter(has_changed).map(unit).sum()
    }
}
