//! TRUNCATE and LOCK, which leave definitions as they are.

use std::collections::BTreeSet;

use catalog::{Emptied, Extent, IndexState, Oid, Privileges, Reached, Sequence, Table};
use parser::ast::definition::{Behavior, Kind, LockTables, TableLock, Truncate};
use types::sequence::Position;
use types::{SqlError, SqlState};

use super::Hold;
use super::editor::{Editor, kind_of, wrong_kind};
use crate::Bound;

impl Editor<'_> {
    /// Moves a table and its indexes to places where nothing is stored yet.
    pub fn renew_storage(&mut self, table: &mut Table) {
        table.id = self.new_storage(table.schema);
        table.columns.iter_mut().for_each(|it| it.missing = None);
        table.renamed_labels.clear();
        (table.primary_index.iter_mut()).for_each(|index| index.id = table.id);
        for index in &mut table.indexes {
            (index.id, index.state) = (self.new_storage(table.schema), IndexState::Ready);
        }
    }

    pub fn truncate(&mut self, truncate: &Truncate) -> Bound<()> {
        let tables = truncate.tables.iter().map(|it| self.find(Kind::Table, it));
        let named: Vec<Oid> = tables.collect::<Bound<_>>()?;
        for name in &truncate.only {
            if self.table_named(name)?.partitioning.is_some() {
                return super::refuse(
                    SqlState::WRONG_OBJECT_TYPE,
                    "cannot truncate only a partitioned table",
                );
            }
        }
        let catalog = self.before();
        let found = named.iter().filter_map(|it| catalog.table(*it));
        let emptied = catalog.emptied_by(found, truncate.behavior == Behavior::Cascade);
        let tables = BTreeSet::from_iter(emptied.iter().map(|it| it.table.oid));
        for &Emptied { table, reached } in &emptied {
            if reached != Reached::AsPartition {
                self.require(Privileges::TRUNCATE, table.oid)?;
            }
            if reached == Reached::ByCascade {
                (self.notices).push(format!("truncate cascades to table \"{}\"", table.name));
            }
            let mut children = catalog.referrers_of_rows(table);
            if let Some((child, ..)) = children.find(|it| !tables.contains(&it.0.oid)) {
                return Err(still_referenced(&table.name, &child.name));
            }
        }
        let others = emptied.iter().filter(|it| it.reached != Reached::ByName);
        for table in named.into_iter().chain(others.map(|it| it.table.oid)) {
            self.change_table(table, |editor, table| {
                editor.renew_storage(table);
                table.emptied_into = Some(table.id);
            });
        }
        for sequence in catalog.sequences().filter(|_| truncate.restarts_identity) {
            if (sequence.owned_by).is_some_and(|owner| tables.contains(&owner.table)) {
                self.require_ownership(sequence.oid)?;
                let mut sequence = Sequence::clone(sequence);
                sequence.id = self.new_storage(sequence.schema);
                sequence.origin = Position::Before(sequence.start);
                self.put(sequence);
            }
        }
        Ok(())
    }

    pub fn lock(&mut self, lock: &LockTables) -> Bound<()> {
        let hold = match lock.mode {
            TableLock::AccessShare | TableLock::RowShare => Hold::Rely,
            TableLock::RowExclusive => Hold::Write,
            TableLock::ShareUpdateExclusive => Hold::Amend,
            TableLock::Share | TableLock::ShareRowExclusive => Hold::ShutOut,
            TableLock::Exclusive | TableLock::AccessExclusive => Hold::Replace,
        };
        let writes = Privileges::UPDATE | Privileges::DELETE | Privileges::TRUNCATE;
        let any_of = match lock.mode {
            TableLock::AccessShare => Privileges::SELECT,
            TableLock::RowExclusive => writes | Privileges::INSERT,
            _ => writes,
        };
        // Each relation goes with the role that must be allowed to lock it.
        let mut ahead = Vec::new();
        for name in &lock.tables {
            match self.relation(name)? {
                it if matches!(kind_of(it), Kind::Table | Kind::View) => {
                    ahead.push((it.oid(), self.user()))
                }
                _ => return Err(wrong_kind(&name.name, Kind::Table)),
            }
        }
        while let Some((oid, role)) = ahead.pop() {
            let partitions = self
                .catalog()
                .table(oid)
                .into_iter()
                .flat_map(|it| self.catalog().partitions_of(it));
            ahead.extend(partitions.map(|it| (it.oid, catalog::Role::LEDGERLINE)));
            (self.before().rights(role)).require(any_of, &self.object(oid), Extent::Whole)?;
            if lock.mode == TableLock::AccessExclusive && self.catalog().table(oid).is_some() {
                self.seized.insert(oid);
            }
            if self.held.insert(oid, hold).is_none()
                && let Some(view) = self.catalog().view(oid)
            {
                ahead.extend(
                    view.sources
                        .iter()
                        .map(|source| (source.relation, view.owner)),
                );
            }
        }
        Ok(())
    }
}

fn still_referenced(parent: &str, child: &str) -> SqlError {
    let message = "cannot truncate a table referenced in a foreign key constraint";
    let hint = format!("Truncate table \"{child}\" at the same time, or use TRUNCATE ... CASCADE.");
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_detail(format!("Table \"{child}\" references \"{parent}\"."))
        .with_hint(hint)
}
