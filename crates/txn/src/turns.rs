//! Keeps `SET n = n + 1` a lock, although its row is passed on before its last holder has committed.
//!
//! At READ COMMITTED an addition to a contended row may be let in as soon as its predecessor has
//! prepared. Nothing can depend on the predecessor while the transaction only changes and locks rows
//! by key, and then commits. Before it does anything else, it must *own* the row: it waits for all its
//! predecessors' outcomes, and then holds the row to its own end, so that no successor commits first.

use std::sync::Arc;

use base::Key;
use shard::protocol::{Change, Written};

use crate::{Transaction, TxnError};

#[derive(Default)]
pub(crate) struct Turns {
    /// The rows that it has added to in turn, and has yet to own.
    keys: Vec<Key>,
    /// Whether the running statement's snapshot may lack the commit of a predecessor.
    pub is_snapshot_early: bool,
}

impl Turns {
    pub fn are_pending(&self) -> bool {
        !self.keys.is_empty()
    }

    /// Notes the additions that were made in turn. To all others they are ordinary changes.
    pub fn note(&mut self, changes: &[(Key, Change)], written: &mut [Written]) {
        for ((key, _), written) in changes.iter().zip(written) {
            if *written == Written::AddedInTurn {
                self.keys.push(key.clone());
                *written = Written::Mutated;
            }
        }
    }
}

/// Whether a change would have done the same after any predecessor's commit. They have all of their
/// locks already, so they cannot have changed a row that it now holds.
pub(crate) fn needs_no_predecessor(written: &Written) -> bool {
    written.has_changed_row()
        || matches!(written, Written::Locked(_) | Written::LockedNewer(_))
        || base::planted!("pass-over-a-row-before-owning")
}

impl Transaction {
    /// Whether it must wait for a predecessor before it reads.
    pub fn has_added_in_turn(&self) -> bool {
        self.turns.are_pending()
    }

    /// An addition to a row that has been read may depend on what was seen. So above READ COMMITTED
    /// it is an ordinary update, and conflicts with others, even if its columns are reservable.
    pub(crate) fn reserve_only_the_unread(&self, changes: &mut [(Key, Change)]) {
        let Some(read_set) = &self.snapshot.read_set else {
            return;
        };
        for (key, change) in changes {
            if let Change::Mutate(mutation, _) = change
                && mutation.is_reservable
                && read_set.borrow().notes.covers(key)
                && !base::planted!("reserve-what-was-read")
            {
                Arc::make_mut(mutation).is_reservable = false;
            }
        }
    }

    /// Waits until each row that it has added to in turn is its own.
    pub(crate) async fn own_added_rows(&mut self) -> Result<(), TxnError> {
        if self.turns.are_pending() && !base::planted!("look-about-before-owning") {
            base::rare!("txn: an adder must own its row before it goes on");
            let changes = self.turns.keys.iter().map(|key| (key.clone(), Change::Own));
            Box::pin(self.write_at_shards(self.snapshot(), changes.collect())).await?;
        }
        self.turns = Turns::default();
        Ok(())
    }
}
