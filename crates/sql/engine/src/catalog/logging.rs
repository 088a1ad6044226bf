//! Which tables have their changes logged, and what follows for a transaction if that changes under it.
//!
//! A new publication or slot waits for no writer. One that began to write a table before then goes on
//! without logging it, and a feed gives its net change to each row. If that could hide anything, because
//! it has both taken and freed keys there, or has changed definitions, it fails as after a conflict.

use std::rc::Rc;

use catalog::{Catalog, Object, Oid};
use changefeed::Record;
use coordinator::{Change, Transaction};
use planner::{KeyChanges, UnloggedWrites};

use super::news::announce;
use super::stored::Entry;
use super::{Draft, Settled};
use crate::Failure;

/// What one transaction's change log has, and lacks.
#[derive(Clone, Default)]
pub struct Logging {
    unlogged: UnloggedWrites,
    /// The catalog, without its own changes, in which it first left anything out.
    basis: Option<Rc<Catalog>>,
    /// If not, its log has none of them.
    has_definitions: bool,
    additions: usize,
}

impl Draft {
    /// `visible` is the catalog for which the write was planned.
    pub fn note_unlogged(&mut self, table: Oid, changes: KeyChanges, visible: &Rc<Catalog>) {
        if self.logging.basis.is_none() {
            self.logging.basis = Some(self.view().map_or(visible, |it| &it.committed).clone());
        }
        self.logging.unlogged.note(table, changes);
    }

    /// Whether a feed will go by this table's versions, so that the log must say nothing of it.
    pub fn leaves_unlogged(&self, table: Oid) -> bool {
        !self.has_changes() && self.logging.unlogged.contains(table)
    }

    /// Returns how many it has then made.
    pub fn count_additions(&mut self, count: usize) -> usize {
        self.logging.additions += count;
        self.logging.additions
    }

    /// Those that its log will lack after this alteration. It has none until they are first wanted.
    pub fn definitions_to_log(&mut self, settled: &Settled, is_wanted: bool) -> Vec<Oid> {
        let mut due = Vec::from_iter(settled.alteration.changed.iter().copied());
        if due.is_empty() || !(is_wanted || self.logging.has_definitions) {
            return Vec::new();
        }
        self.logging
            .basis
            .get_or_insert_with(|| settled.committed.clone());
        if !std::mem::replace(&mut self.logging.has_definitions, true) {
            due.extend(self.own.iter().flat_map(|own| own.objects.keys()));
        }
        let shapes_rows = |it| {
            !matches!(
                it,
                Object::Database(_) | Object::Role(_) | Object::Setting(_) | Object::Routine(_)
            )
        };
        due.retain(|oid| {
            settled
                .alteration
                .catalog
                .object(*oid)
                .is_none_or(shapes_rows)
        });
        due
    }

    /// Fails if a feed could not tell rightly of its commit under the `committed` catalog.
    pub(super) fn check_logging(&self, committed: &Rc<Catalog>) -> Result<(), Failure> {
        let Logging {
            unlogged,
            basis: Some(basis),
            has_definitions,
            ..
        } = &self.logging
        else {
            return Ok(());
        };
        // Its own definitions may be why it left a table out, and would be so again.
        if self.has_changes()
            && committed.is_decoded_whole <= basis.is_decoded_whole
            && committed
                .publications()
                .all(|it| basis.publication(it.oid) == Some(it))
        {
            return Ok(());
        }
        let own = self.over(committed);
        let hidden = unlogged
            .iter()
            .filter(|(_, it)| self.has_changes() || it.takes && it.frees);
        let redefined = self
            .own
            .iter()
            .filter(|_| !has_definitions)
            .flat_map(|it| it.objects.keys());
        for oid in hidden.map(|it| it.0).chain(redefined.copied()) {
            for catalog in [committed, &own] {
                if let Some(table) = catalog.table(oid).filter(|it| catalog.logs_changes_to(it)) {
                    return Err(Failure::newly_published(&table.name));
                }
            }
        }
        Ok(())
    }

    /// Tells feeds to draw no conclusions from the versions and definitions that it leaves.
    pub(super) async fn close_change_log(&self, txn: &mut Transaction) -> Result<(), Failure> {
        if self.logging.has_definitions {
            txn.log_change(&Record::Complete.encode()).await?;
        }
        Ok(())
    }
}

/// Has `txn`, which is about to commit, set [`Catalog::is_decoded_whole`].
pub async fn set_decoded_whole(
    database: Oid,
    is_on: bool,
    txn: &mut Transaction,
) -> Result<(), Failure> {
    let entry = Entry::decoded_whole(database);
    let row = is_on.then(|| entry.row(&true)).transpose()?;
    txn.changes_catalog();
    txn.write(vec![(entry.key(), Change::Put(row))]).await?;
    announce(txn, [entry]).await
}
