//! How a shard gets rid of a dropped table's rows, and of the need for its grave.
//!
//! 1. Once the horizon has passed the drop, a leader that has rows of the table logs a *purge*. That
//!    puts a marker in the shard's own state, which goes wherever the rows go: into snapshots, and to heirs.
//! 2. Each replica's sieve drops the rows of marked tables. The replica deletes what compaction
//!    leaves, a little at a time, and with the last rows its own copy of the marker.
//! 3. Leaders report the time through which their slots are *cleared*: every table dropped by then
//!    has a marker or no rows, and nothing that could write to it is still prepared.
//! 4. A grave is deleted once all slots are cleared through its time.
//!
//! So a replica that is away for any length of time still learns what to purge, from its log or a snapshot.

use std::ops::ControlFlow;

use base::{KeySpan, SlotRange, TableId, Timestamp};
use storage::{Batch, Space, Visitor};

use super::graves::{self, grave};
use crate::machine::Command;
use crate::seat::Seat;
use crate::versions::RowWrite;

/// The most keys that one replica deletes by itself in one round, and the most graves that a leader does.
const MAX_DELETIONS: usize = 2048;
/// Finding a key reads its row, on the node's thread. So a round also ends after this much.
const MAX_READ_BYTES: usize = 4 << 20;

impl Seat {
    /// Logs whatever is due about dropped tables. Returns how far this shard's slots are cleared.
    pub(super) fn clear_dropped_tables(&self) -> Option<(SlotRange, Timestamp)> {
        let (leader, (slots, settled)) = (self.leader()?, self.settled()?);
        let (state, graves) = (self.state.borrow(), &self.node.graves);
        let (horizon, dropped) = (state.row_horizon(), graves.dropped());
        let sized = state.holding.sizes.tables();
        for table in sized.filter(|table| dropped.contains_key(table)) {
            drop(leader.log(&Command::Bury(table)));
        }
        let final_below = horizon.min(settled);
        let mut cleared = graves.known_through().min(final_below);
        for (&table, dropped) in dropped.iter().filter(|it| it.1.by > self.cleared.get()) {
            let must_purge = dropped.by < horizon
                && !state.purging.contains_key(&table)
                && self.has_rows_of(table);
            if must_purge {
                drop(leader.log(&Command::Purge(table, dropped.by)));
            }
            if must_purge || dropped.by >= final_below {
                cleared = cleared.min(dropped.after);
            }
        }
        self.cleared.update(|before| before.max(cleared));
        Some((slots, self.cleared.get()))
    }

    /// Deletes, from this replica's store alone, some of what its sieve would drop anyway.
    /// The replica must not be taking in a snapshot.
    pub(super) fn finish_purges(&self) {
        // An heir may have been sent the rows already, and gets the markers only at the cut.
        let is_ceding = self.tenure().is_some_and(|it| it.ceding.is_busy());
        let Some((_, settled)) = self.settled().filter(|_| !is_ceding) else {
            return;
        };
        let (mut state, mut batch) = (self.state.borrow_mut(), Batch::default());
        let due = state.purging.iter().filter(|(_, by)| **by < settled);
        for table in Vec::from_iter(due.map(|(table, _)| *table)) {
            let last = state.last_purged.take_if(|(of, _)| *of == table);
            let (mut read_bytes, mut stopped_at) = (0, None);
            self.visit_rows(table, last.map(|(_, key)| key), &mut |key, row| {
                batch.delete(self.shard.into(), Space::Latest, &[key]);
                read_bytes += row.len();
                if batch.len() < MAX_DELETIONS && read_bytes < MAX_READ_BYTES {
                    return ControlFlow::Continue(());
                }
                stopped_at = Some((table, key.to_vec()));
                ControlFlow::Break(())
            });
            if stopped_at.is_some() {
                state.last_purged = stopped_at;
                break;
            }
            base::rare!("shard: a replica has purged a dropped table");
            state.end_purge(table, &mut batch);
        }
        if !batch.is_empty() {
            let host = self.node.host.clone();
            host.or_halt(self.node.store.write(&batch));
            // Compaction frees the rows' space only once it sees the deletions, and a quiet node
            // might never flush so few.
            let flush = self.node.store.flush();
            (self.node.host).spawn(async move { host.or_halt(flush.await) });
        }
    }

    /// Deletes the graves of the tables that are `cleared` everywhere, if this shard holds the graves.
    pub(super) fn delete_graves(&self, cleared: Timestamp) {
        let Some(leader) = self.leader().filter(|it| it.slots.contains(graves::SLOT)) else {
            return;
        };
        let (dropped, now) = (self.node.graves.dropped(), self.node.graves.known_through());
        let is_hasty = base::planted!("delete-a-grave-at-the-horizon");
        let cleared = if is_hasty {
            leader.bounds.get().horizon
        } else {
            cleared
        };
        let spent = dropped.iter().filter(|(_, it)| it.by <= cleared);
        for key in spent.map(|(table, _)| grave(*table).0).take(MAX_DELETIONS) {
            // One that is being dug a second time is left for a later round.
            let old = leader
                .latest(&key)
                .filter(|it| it.row.is_some() && it.committed < cleared);
            if old.is_some() && leader.locks.borrow().get(&key).is_none() {
                base::rare!("shard: a grave is deleted");
                let write = RowWrite {
                    row: None,
                    replaces: old,
                };
                drop(leader.log(&Command::Overwrite(Box::new((key, write, now)))));
            }
        }
    }

    fn has_rows_of(&self, table: TableId) -> bool {
        let mut has_rows = false;
        self.visit_rows(table, None, &mut |_, _| {
            has_rows = true;
            ControlFlow::Break(())
        });
        has_rows
    }

    /// Visits the latest versions that the store has of `table`, from its start or from a key.
    fn visit_rows(&self, table: TableId, from: Option<Vec<u8>>, visit: &mut Visitor<'_>) {
        let span = KeySpan::table(table);
        let (start, end) = (from.unwrap_or(span.start), Some(&span.end[..]));
        let (store, group) = (&self.node.store, self.shard.into());
        let scanned = store.scan(group, Space::Latest, &start, end, visit);
        self.node.host.or_halt(scanned);
    }
}
