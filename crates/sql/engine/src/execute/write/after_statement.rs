//! What the writes of one statement must remember, and what they leave to be done at its end.

use std::mem;
use std::rc::Rc;

use base::{HashMap, HashSet, Key, TableId};
use catalog::Table;
use coordinator::{Change, Written};
use planner::{Batch, Changes, Departure, Link, PlanContext};
use resources::Share;
use types::SqlError;

use crate::execute::Context;
use crate::execute::watch::Watch;
use crate::{Failure, SessionState};

#[derive(Default)]
pub struct AfterStatementQueue {
    /// The rows that it has written, of those that it could meet again.
    touched: HashSet<Key>,
    /// Tells which rows of the tables that it writes have been changed by its routines.
    watch: Option<Rc<Watch>>,
    held_back: Vec<(Rc<Table>, Batch)>,
    /// What the last of those does to each key. It is kept only if the statement has an upsert.
    held_changes: HashMap<Key, HeldChange>,
    /// For each table that it locks and no longer holds back from, the rows that it has changed.
    overwritten: HashMap<TableId, HashSet<Key>>,
    /// The rows that its locking clauses pass over.
    pub(super) superseded: HashSet<Key>,
    pub(super) parked: Option<Box<super::row::Parked>>,
    pub(super) shifted: Vec<super::shift::Shifted>,
    pub(super) departures: Vec<Departure>,
    /// Those whose parents may be missing.
    pub(super) doubtful: Vec<Link>,
    pub(super) bytes: usize,
    share: Share,
}

impl AfterStatementQueue {
    /// For the start of a statement, before any of its routines has run.
    pub fn watch_routines(&mut self, plan_context: &PlanContext, session_state: &SessionState) {
        if plan_context.reentry.has_effects && plan_context.takes_rows {
            let mut tables = plan_context.targets.clone();
            tables.extend(plan_context.locked.iter().map(|it| it.id));
            self.watch = Some(session_state.watches.borrow_mut().start(tables));
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum HeldChange {
    Fills,
    Vacates,
}

impl Context<'_> {
    /// Whether a routine or a trigger has written at `key` since the statement began.
    pub(in crate::execute) fn routine_has_changed(&self, key: &Key) -> bool {
        let watch = &self.run.after_statement.borrow().watch;
        watch.as_ref().is_some_and(|it| it.has_seen(key))
    }

    /// Whether `watch` is the statement's own, to which its own changes are no news.
    pub(in crate::execute) fn owns(&self, watch: &Rc<Watch>) -> bool {
        let own = &self.run.after_statement.borrow().watch;
        own.as_ref().is_some_and(|it| Rc::ptr_eq(it, watch))
    }

    /// Ends a statement that may have written: sees to its foreign keys and then its triggers, unless they are deferred.
    pub(in crate::execute) async fn settle(&self) -> Result<(), Failure> {
        self.run.after_statement.borrow_mut().watch = None;
        let is_settled = |it: &AfterStatementQueue| {
            it.held_back.is_empty() && it.departures.is_empty() && it.doubtful.is_empty()
        };
        if is_settled(&self.run.after_statement.borrow()) && self.run.triggers.borrow().is_empty() {
            return Ok(());
        }
        Box::pin(async {
            self.send_held_back().await?;
            self.keep_references().await?;
            self.fire_waiting().await
        })
        .await
    }

    /// Ends some of a [batch](crate::execute::batch)'s runs, so that later ones may write the same rows. Returns
    /// false if they have left anything to be done at the end of their statements.
    pub(in crate::execute) fn end_wave(&self) -> bool {
        let it = &mut *self.run.after_statement.borrow_mut();
        it.touched.clear();
        it.held_back.is_empty() && it.departures.is_empty() && it.doubtful.is_empty()
    }

    async fn send_held_back(&self) -> Result<(), Failure> {
        let held_back = mem::take(&mut self.run.after_statement.borrow_mut().held_back);
        for (table, batch) in held_back {
            self.send(&table, batch).await?;
        }
        Ok(())
    }

    /// Sends the changes to `root` and its partitions that are held back. Later ones can go at once.
    pub(super) async fn stop_holding_back(&self, root: &Rc<Table>) -> Result<(), Failure> {
        let due = {
            let after_statement = &mut *self.run.after_statement.borrow_mut();
            for table in self.run.catalog.with_descendants(root) {
                after_statement.overwritten.entry(table.id).or_default();
            }
            let due = (after_statement.held_back).extract_if(.., |(of, _)| of.root() == root.oid);
            let due = Vec::from_iter(due);
            for (key, _) in due.iter().flat_map(|(_, batch)| batch.changes()) {
                after_statement.held_changes.remove(key);
            }
            due
        };
        for (table, batch) in due {
            self.send(&table, batch).await?;
        }
        Ok(())
    }

    pub(super) fn notes_overwritten(&self, table: &Table) -> bool {
        (self.run.after_statement.borrow().overwritten).contains_key(&table.id)
    }

    /// The keys of `changes`, or none if it does not matter which rows they overwrite.
    pub(super) fn keys_to_note(&self, table: &Table, changes: &Changes) -> Vec<Key> {
        match self.notes_overwritten(table) {
            true => changes.iter().map(|(key, _)| key.clone()).collect(),
            false => Vec::new(),
        }
    }

    pub(super) fn note_overwritten(
        &self,
        keys: Vec<Key>,
        written: &[Written],
    ) -> Result<(), SqlError> {
        let changed = (keys.into_iter().zip(written)).filter(|(_, it)| it.has_changed_row());
        for (key, _) in changed {
            let (table, bytes) = (key.table(), size_of::<Key>() + key.as_bytes().len());
            let is_new = (self
                .run
                .after_statement
                .borrow_mut()
                .overwritten
                .get_mut(&table))
            .is_some_and(|rows| rows.insert(key));
            if is_new {
                self.retain(bytes)?;
            }
        }
        Ok(())
    }

    /// Whether a lock on `key` would be shown a change that this statement has made.
    pub(in crate::execute) fn has_overwritten(&self, key: &Key) -> bool {
        let overwritten = &self.run.after_statement.borrow().overwritten;
        (overwritten.get(&key.table())).is_some_and(|rows| rows.contains(key))
    }

    pub(super) fn retains_much(&self) -> bool {
        self.run.after_statement.borrow().bytes > self.executor.settings.max_held_bytes / 16
    }

    /// Counts memory that is kept until the statement ends.
    pub(in crate::execute) fn retain(&self, bytes: usize) -> Result<(), SqlError> {
        let after_statement = &mut *self.run.after_statement.borrow_mut();
        after_statement.bytes += bytes;
        self.hold(&mut after_statement.share, after_statement.bytes)
    }

    /// Notes that the statement writes at `key`, and says whether that is for the first time.
    pub(super) fn touch(&self, key: &Key) -> Result<bool, SqlError> {
        self.retain(size_of::<Key>() + key.as_bytes().len())?;
        Ok(self
            .run
            .after_statement
            .borrow_mut()
            .touched
            .insert(key.clone()))
    }

    /// For a row that a trigger has said to leave as it is, so that the statement may yet change it.
    pub(super) fn untouch(&self, key: &Key) {
        self.run.after_statement.borrow_mut().touched.remove(key);
    }

    pub(in crate::execute) fn has_touched(&self, key: &Key) -> bool {
        self.run.after_statement.borrow().touched.contains(key)
    }

    pub(super) fn held_change_to(&self, key: &Key) -> Option<HeldChange> {
        self.run
            .after_statement
            .borrow()
            .held_changes
            .get(key)
            .copied()
    }

    pub(super) fn hold_back(&self, table: &Rc<Table>, batch: Batch) -> Result<(), SqlError> {
        self.retain(batch.size_bytes())?;
        for (key, change) in batch.changes().filter(|_| self.run.plan_context.upserts) {
            let change = match change {
                Change::Insert(_) | Change::Put(Some(_)) => HeldChange::Fills,
                Change::Remove(_) | Change::Put(None) => HeldChange::Vacates,
                Change::InsertOrFind(..) | Change::Mutate(..) | Change::Lock(_) => continue,
            };
            self.retain(size_of::<(Key, HeldChange)>() + key.as_bytes().len())?;
            (self.run.after_statement.borrow_mut().held_changes).insert(key.clone(), change);
        }
        (self.run.after_statement.borrow_mut().held_back).push((table.clone(), batch));
        Ok(())
    }

    pub(super) fn note_departures(&self, mut departures: Vec<Departure>) -> Result<(), SqlError> {
        for departure in &departures {
            self.refuse_amid_shifts(&departure.link.reference.child, &[])?;
        }
        self.run.triggers.borrow_mut().place(&mut departures);
        self.retain(departures.iter().map(|it| it.link.size_bytes()).sum())?;
        (self.run.after_statement.borrow_mut().departures).extend(departures);
        Ok(())
    }

    pub(super) fn doubt(&self, links: impl IntoIterator<Item = Link>) -> Result<(), SqlError> {
        links.into_iter().try_for_each(|link| {
            self.retain(link.size_bytes())?;
            self.run.after_statement.borrow_mut().doubtful.push(link);
            Ok(())
        })
    }
}
