//! How a shard gets rid of a dropped table's rows, and of the need for its tombstone.
//!
//! 1. Once the horizon has passed the drop, a leader that has rows of the table logs a *purge*. That
//!    puts a marker in the shard's own state, which goes wherever the rows go: into snapshots, and to
//!    children.
//! 2. Each replica's compaction filter drops the rows of marked tables. The replica deletes what compaction
//!    leaves, a little at a time, and with the last rows its own copy of the marker.
//! 3. Leaders report the time through which their slots are *cleared*: every table dropped by then
//!    has a marker or no rows, and nothing that could write to it is still prepared.
//! 4. A table tombstone is deleted once all slots are cleared through its time.
//!
//! So a replica that is away for any length of time still learns what to purge, from its log or a snapshot.
//!
//! A purge also waits until every shard has *outlived* the drop, since one that went down just after it
//! may yet lose it. Should one have begun, it takes no version that is later than the drop.
//!
//! Until the purge, a recovery may bring the table back, so the shard keeps its size. That only stops
//! [counting](Replica::live_bytes) as soon as the node knows of the drop.
//!
//! A search for a table's rows may step over any number of deletions, so it runs off the node's thread.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::rc::Rc;

use base::{GroupId, KeySpan, SlotRange, TableId, Timestamp};
use protocol::gc::{TABLE_TOMBSTONE_SLOT, table_tombstone_key};
use storage::{Batch, DiskError, Floor, Space, View, Visitor};

use crate::machine::Command;
use crate::mvcc::versions::{self, RowWrite};
use crate::replica::Replica;

/// The most keys that one replica deletes by itself in one round, and the most table tombstones that a
/// leader does.
const MAX_DELETIONS: usize = 2048;
/// Finding a key reads its row. So a round also ends after this much.
const MAX_READ_BYTES: usize = 4 << 20;

/// Tables, each with the time by which it was dropped.
type Drops = BTreeMap<TableId, Timestamp>;

impl Replica {
    /// About how much the newest versions take, of the tables that are not known to be dropped.
    pub(crate) fn live_bytes(&self) -> u64 {
        let (node, state) = (&self.node, self.state.borrow());
        let drop_of = |table| node.table_tombstones.standing_drop(table, &node.bulletin);
        let sizes = state.holding.sizes.each();
        let live = sizes.filter(|(table, _)| drop_of(*table).is_none());
        live.map(|(_, bytes)| bytes).sum()
    }

    /// Logs whatever is due about dropped tables. Returns how far this shard's slots are cleared.
    pub(super) async fn clear_dropped_tables(
        &self,
        outlived: Timestamp,
    ) -> Option<(SlotRange, Timestamp)> {
        // Which table tombstones are void is known only once a recovery has ended.
        (!self.node.bulletin.is_fenced()).then_some(())?;
        let (leader, (slots, settled)) = (self.leader()?, self.settled()?);
        let (table_tombstones, mut unmarked) = (&self.node.table_tombstones, Vec::new());
        let mut cleared = {
            let (state, dropped) = (self.state.borrow(), table_tombstones.dropped());
            let horizon = match base::planted!("purge-while-a-shard-is-down") {
                true => state.row_horizon(),
                false => state.row_horizon().min(outlived),
            };
            let final_below = horizon.min(settled);
            let mut cleared = table_tombstones.known_through().min(final_below);
            for table in state.holding.sizes.tables() {
                if let Some(dropped) = table_tombstones.standing_drop(table, &self.node.bulletin)
                    && (dropped.by < horizon || base::planted!("forget-a-size-at-the-drop"))
                {
                    drop(leader.log(&Command::Bury(table)));
                    cleared = cleared.min(dropped.after);
                }
            }
            for (&table, dropped) in dropped.iter().filter(|it| it.1.by > self.cleared()) {
                let is_marked = state.purging.get(&table) >= Some(&dropped.by);
                if dropped.by < horizon
                    && !is_marked
                    && !table_tombstones.is_void(dropped, &self.node.bulletin)
                {
                    unmarked.push((table, dropped.after, dropped.by));
                }
                if dropped.by >= final_below {
                    cleared = cleared.min(dropped.after);
                }
            }
            cleared
        };
        let inhabited = self
            .with_rows(unmarked.iter().map(|it| (it.0, it.2)).collect())
            .await;
        // After a split, the compaction filter may have taken the split-off rows from under the search.
        self.leader().filter(|it| Rc::ptr_eq(it, &leader))?;
        for (table, after, by) in unmarked
            .into_iter()
            .filter(|it| inhabited.contains_key(&it.0))
        {
            drop(leader.log(&Command::Purge(table, by)));
            cleared = cleared.min(after);
        }
        self.raise_cleared(cleared);
        Some((slots, self.cleared()))
    }

    /// Deletes, from this replica's store alone, some of what its compaction filter would drop anyway.
    pub(super) async fn finish_purges(&self) {
        let (due, loads) = (self.due_purges(), self.loads());
        if due.is_empty() || !self.may_purge() {
            return;
        }
        let (last, marked) = (self.state.borrow().last_purged.clone(), due.clone());
        let found = self.search(move |rows| rows.next_purge(&due, last)).await;
        // A snapshot may have brought the rows back, or a second drop have condemned more.
        let is_same =
            |(table, by): (&TableId, _)| self.state.borrow().purging.get(table) == Some(by);
        if self.loads() != loads || !self.may_purge() || !marked.iter().all(is_same) {
            return;
        }
        // A deletion takes as much room as its key, so on a full disk the rows are left to compaction.
        if !found.deletions.is_empty()
            && self.node.medium.is_below(Floor::Last)
            && !base::planted!("purge-until-the-disk-is-full")
        {
            return;
        }
        let (mut state, mut batch) = (self.state.borrow_mut(), found.deletions);
        state.last_purged = found.stopped_at;
        for table in found.emptied {
            base::rare!("shard: a replica has purged a dropped table");
            state.end_purge(table, &mut batch);
        }
        let host = self.node.host.clone();
        host.or_halt(self.node.store.write(&batch));
        // Compaction frees the rows' space only once it sees the deletions, and a quiet node
        // might never flush so few.
        let flush = self.node.store.flush();
        (self.node.host).spawn(async move { host.or_halt(flush.await) });
    }

    /// The marked tables to which nothing can write any more.
    fn due_purges(&self) -> Drops {
        let Some((_, settled)) = self.settled() else {
            return Drops::new();
        };
        let state = self.state.borrow();
        let due = state.purging.iter().filter(|(_, by)| **by < settled);
        due.map(|(table, by)| (*table, *by)).collect()
    }

    /// A replica that waits may be taking in a snapshot. During a split, the child may have been
    /// sent the rows already, and gets the markers only at the cut.
    fn may_purge(&self) -> bool {
        let mut statuses = self.node.replicas.statuses().into_iter();
        let is_waiting = statuses.any(|it| it.group == self.shard.into() && it.waiting.is_some());
        let is_splitting = self.leader_term().is_some_and(|it| it.splitter.is_busy());
        !(is_waiting || is_splitting || self.is_discarded())
    }

    /// Deletes the tombstones of the tables that are `cleared` everywhere, if this shard holds them.
    pub(super) fn delete_table_tombstones(&self, cleared: Timestamp) {
        let Some(leader) = self
            .leader()
            .filter(|it| it.slots.contains(TABLE_TOMBSTONE_SLOT))
        else {
            return;
        };
        let (dropped, now) = (
            self.node.table_tombstones.dropped(),
            self.node.table_tombstones.known_through(),
        );
        let is_hasty = base::planted!("delete-a-table-tombstone-at-the-horizon");
        let cleared = if is_hasty {
            leader.bounds.get().horizon
        } else {
            cleared
        };
        let spent = dropped.iter().filter(|(_, it)| it.by <= cleared);
        for key in spent
            .map(|(table, _)| table_tombstone_key(*table))
            .take(MAX_DELETIONS)
        {
            // One that is being written a second time is left for a later round.
            let old = leader
                .latest(&key)
                .filter(|it| it.row.is_some() && it.committed < cleared);
            if old.is_some() && leader.locks.borrow().get(&key).is_none() {
                base::rare!("shard: a table tombstone is deleted");
                let write = RowWrite {
                    row: None,
                    replaces: old,
                };
                drop(leader.log(&Command::Overwrite(Box::new((key, write, now)))));
            }
        }
    }

    /// Those of `tables` of which the store has any rows from before the drop.
    async fn with_rows(&self, mut tables: Drops) -> Drops {
        if tables.is_empty() {
            return tables;
        }
        self.search(move |rows| {
            for (table, by) in tables.clone() {
                if rows.is_empty(table, by)? {
                    tables.remove(&table);
                }
            }
            Ok(tables)
        })
        .await
    }

    /// Runs `job` off the thread, on the store as it is now.
    async fn search<T: Send + 'static>(
        &self,
        job: impl FnOnce(StoredRows) -> Result<T, DiskError> + Send + 'static,
    ) -> T {
        let (store, group) = (self.node.store.freeze(self.shard.into()), self.shard.into());
        let (host, rows) = (&self.node.host, StoredRows { store, group });
        if base::planted!("purge-on-the-serving-thread") {
            return host.or_halt(job(rows));
        }
        host.or_halt(host.offload(move || job(rows)).await)
    }
}

/// The latest versions that one replica stores.
struct StoredRows {
    store: Box<dyn View + Send + Sync>,
    group: GroupId,
}

/// One round's share of a replica's purges.
#[derive(Default)]
struct PurgeStep {
    deletions: Batch,
    /// The tables that have no rows once the deletions are written.
    emptied: Vec<TableId>,
    stopped_at: Option<(TableId, Vec<u8>)>,
}

impl StoredRows {
    fn is_empty(&self, table: TableId, by: Timestamp) -> Result<bool, DiskError> {
        let mut is_empty = true;
        self.visit(table, by, None, &mut |_, _| {
            is_empty = false;
            ControlFlow::Break(())
        })?;
        Ok(is_empty)
    }

    /// Goes through `tables` in order, passing over the keys of one that come before `last`.
    fn next_purge(
        &self,
        tables: &Drops,
        mut last: Option<(TableId, Vec<u8>)>,
    ) -> Result<PurgeStep, DiskError> {
        let (mut step, mut read_bytes) = (PurgeStep::default(), 0);
        for (&table, &by) in tables {
            let from = last.take_if(|(of, _)| *of == table).map(|(_, key)| key);
            self.visit(table, by, from, &mut |key, row| {
                step.deletions.delete(self.group, Space::Latest, &[key]);
                read_bytes += row.len();
                if step.deletions.len() < MAX_DELETIONS && read_bytes < MAX_READ_BYTES {
                    return ControlFlow::Continue(());
                }
                step.stopped_at = Some((table, key.to_vec()));
                ControlFlow::Break(())
            })?;
            if step.stopped_at.is_some() {
                break;
            }
            step.emptied.push(table);
        }
        Ok(step)
    }

    /// Visits the rows that `table` had `by` a time, from its start or from a key.
    fn visit(
        &self,
        table: TableId,
        by: Timestamp,
        from: Option<Vec<u8>>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let span = KeySpan::table(table);
        let (start, end) = (from.unwrap_or(span.start), Some(&span.end[..]));
        let mut visit_old = |key: &[u8], row: &[u8]| match versions::is_later(row, by) {
            true => ControlFlow::Continue(()),
            false => visit(key, row),
        };
        (self.store).scan(self.group, Space::Latest, &start, end, &mut visit_old)
    }
}
