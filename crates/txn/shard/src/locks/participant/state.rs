//! All that a transaction has at a shard beside its locks, and that the next leader needs too.

use base::{Slot, TableId, TxnId};
use protocol::{LockIncarnation, Principals};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{LastWrite, Stage};
use crate::locks::own_history::OwnHistory;
use crate::locks::undo_log::UndoLog;

/// It is handed over as it is. Whatever a leader can do without belongs in the
/// [`Participant`](super::Participant).
#[derive(Clone, Serialize, Deserialize)]
pub struct TxnState {
    pub lock_incarnation: LockIncarnation,
    pub stage: Stage,
    /// The first of its runs.
    pub seniority: TxnId,
    /// Whether it will never prepare, so that the cutoff does not concern it.
    pub is_standing: bool,
    pub principals: Principals,
    /// How many write requests it has begun.
    pub writes: u32,
    pub last_write: LastWrite,
    /// The tables in which it has taken the strongest lock on any row, in order. See the leader's `owners`.
    pub owned_tables: SmallVec<[TableId; 2]>,
    pub undo_log: UndoLog,
    pub history: OwnHistory,
}

impl TxnState {
    pub fn new(txn: TxnId, lock_incarnation: LockIncarnation) -> Self {
        Self {
            lock_incarnation,
            stage: Stage::Writing,
            seniority: txn,
            is_standing: false,
            principals: Principals::default(),
            writes: 0,
            last_write: LastWrite::default(),
            owned_tables: SmallVec::new(),
            undo_log: UndoLog::default(),
            history: OwnHistory::default(),
        }
    }

    /// The shares of the slots up to `last`, and of those above. Each half carries on with the
    /// transaction, at the same progress, even if it has none of its rows.
    pub fn split_at(self, last: Slot) -> [Self; 2] {
        let Self {
            lock_incarnation,
            stage,
            seniority,
            is_standing,
            principals,
            writes,
            last_write,
            owned_tables,
            undo_log,
            history,
        } = self;
        let half = |last_write, undo_log, history| Self {
            lock_incarnation,
            stage: stage.clone(),
            seniority,
            is_standing,
            principals,
            writes,
            last_write,
            owned_tables: owned_tables.clone(),
            undo_log,
            history,
        };
        let [lower_write, upper_write] = last_write.split_at(last);
        let [lower_undo_log, upper_undo_log] = undo_log.split_at(last);
        let [lower_history, upper_history] = history.split_at(last);
        [
            half(lower_write, lower_undo_log, lower_history),
            half(upper_write, upper_undo_log, upper_history),
        ]
    }
}
