//! All that a transaction has at a shard beside its locks, and that the next leader needs too.

use std::collections::BTreeSet;

use base::{Slot, TableId, TxnId};
use protocol::{Principals, Stay};
use serde::{Deserialize, Serialize};

use super::{LastWrite, Stage};
use crate::journal::Journal;
use crate::own_history::OwnHistory;

/// It is handed over as it is. Whatever a leader can do without belongs in the
/// [`Participant`](super::Participant).
#[derive(Clone, Serialize, Deserialize)]
pub struct TxnState {
    pub stay: Stay,
    pub stage: Stage,
    /// The first of its runs.
    pub seniority: TxnId,
    /// Whether it will never prepare, so that the cutoff does not concern it.
    pub is_standing: bool,
    pub principals: Principals,
    /// How many write requests it has begun.
    pub writes: u32,
    pub last_write: LastWrite,
    /// The tables in which it has taken the strongest lock on any row. See [`crate::owners`].
    pub owned_tables: BTreeSet<TableId>,
    pub journal: Journal,
    pub history: OwnHistory,
}

impl TxnState {
    pub fn new(txn: TxnId, stay: Stay) -> Self {
        Self {
            stay,
            stage: Stage::Writing,
            seniority: txn,
            is_standing: false,
            principals: Principals::default(),
            writes: 0,
            last_write: LastWrite::default(),
            owned_tables: BTreeSet::new(),
            journal: Journal::default(),
            history: OwnHistory::default(),
        }
    }

    /// The shares of the slots up to `last`, and of those above. Each half carries on with the
    /// transaction, at the same progress, even if it has none of its rows.
    pub fn split_at(self, last: Slot) -> [Self; 2] {
        let Self {
            stay,
            stage,
            seniority,
            is_standing,
            principals,
            writes,
            last_write,
            owned_tables,
            journal,
            history,
        } = self;
        let half = |last_write, journal, history| Self {
            stay,
            stage: stage.clone(),
            seniority,
            is_standing,
            principals,
            writes,
            last_write,
            owned_tables: owned_tables.clone(),
            journal,
            history,
        };
        let [lower_write, upper_write] = last_write.split_at(last);
        let [lower_journal, upper_journal] = journal.split_at(last);
        let [lower_history, upper_history] = history.split_at(last);
        [
            half(lower_write, lower_journal, lower_history),
            half(upper_write, upper_journal, upper_history),
        ]
    }
}
