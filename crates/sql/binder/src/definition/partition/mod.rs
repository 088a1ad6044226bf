//! PARTITION BY, PARTITION OF, ATTACH and DETACH.

mod alter;
mod bound;
mod inherit;
#[cfg(test)]
mod tests;

use catalog::{Oid, Partition, PartitionBound, Partitioning, Relation, Strategy, Table};
use parser::ast::definition::Kind;
use parser::ast::{Expression, QualifiedName};
use types::{SqlError, SqlState};

pub use alter::Reach;

use super::editor::Editor;
use super::index::key_on;
use super::refuse;
use crate::Bound;

/// A statement is planned for every partition, and asks each whether it can be passed over.
const MAX_PARTITIONS: usize = 1024;
const MAX_LEVELS: usize = 8;

impl Editor<'_> {
    pub fn partition_by(
        &mut self,
        oid: Oid,
        strategy: Strategy,
        written: &[Expression],
    ) -> Bound<()> {
        let invalid = |message| refuse(SqlState::INVALID_OBJECT_DEFINITION, message);
        if strategy == Strategy::List && written.len() > 1 {
            return invalid("cannot use \"list\" partition strategy with more than one column");
        }
        let (table, mut keys) = (self.table(oid), Vec::new());
        for key in written {
            let (value, ty) = self.index_key(key, &table)?;
            let read = super::expression::columns_read(&value);
            if read.is_empty()
                || read
                    .iter()
                    .any(|at| matches!(table.columns[*at].source, catalog::Source::Generated(_)))
            {
                return invalid("cannot use a constant or a generated column as partition key");
            }
            if !value.is_pure() || (strategy == Strategy::Hash && !ty.has_partition_hash()) {
                return Err(SqlError::unsupported(format!(
                    "this partition key of type {ty}"
                )));
            }
            keys.push(key_on(value, ty)?);
        }
        self.change_table(oid, |_, it| {
            it.partitioning = Some(Partitioning {
                strategy,
                keys,
                partitions: Vec::new(),
            })
        });
        Ok(())
    }

    /// A table that `is_new` is given its parent's checks. Any other must have them.
    pub fn attach_partition(
        &mut self,
        parent: Oid,
        child: Oid,
        bound: &PartitionBound<Expression>,
        is_new: bool,
    ) -> Bound<()> {
        self.require_ownership(parent)?;
        self.require_ownership(child)?;
        let (above, below) = (self.table(parent), self.table(child));
        let Some(partitioning) = &above.partitioning else {
            return refuse(
                SqlState::INVALID_OBJECT_DEFINITION,
                format!("table \"{}\" is not partitioned", above.name),
            );
        };
        let bound = self.partition_bound(partitioning, bound, &below.name)?;
        self.check_attachable(&above, &below)?;
        inherit::check_columns(&above, &below)?;
        if !is_new {
            inherit::check_rules(&above, &below)?;
        }
        self.change_table(parent, |_, it| {
            let all = &mut it.partitioning.as_mut().expect("it was checked").partitions;
            all.insert(all.partition_point(|it| it.0 < bound), (bound, child));
        });
        let partition = Partition {
            parent,
            root: above.root(),
            conditions: Vec::new(),
            inherited: Vec::new(),
        };
        self.change_table(child, |_, it| it.partition = Some(partition));
        self.enforce_keys_to(&above, child);
        super::trigger::check_no_transition_tables(&above)?;
        (inherit::parts(&above).into_iter())
            .try_for_each(|it| self.inherit(&above, (it, None), child))
    }

    /// PostgreSQL gives a table new triggers for the foreign keys that refer to its new `parent`. So those are in
    /// force, even if they had been disabled when it was last a partition.
    fn enforce_keys_to(&mut self, parent: &Table, child: Oid) {
        let (catalog, child) = (self.names.catalog.clone(), self.table(child));
        let keys = Vec::from_iter(catalog.referrers_of_rows(parent).map(|it| it.1.oid));
        for table in catalog.with_descendants(&child) {
            let mut table = Table::clone(table);
            table.disabled_foreign_keys.retain(|it| !keys.contains(it));
            self.put_if_changed(table);
        }
    }

    fn check_attachable(&self, parent: &Table, child: &Table) -> Bound<()> {
        if child.partition.is_some() {
            return refuse(
                SqlState::WRONG_OBJECT_TYPE,
                format!("\"{}\" is already a partition", child.name),
            );
        }
        if parent.root() == child.oid {
            return refuse(
                SqlState::DUPLICATE_TABLE,
                "circular inheritance not allowed",
            );
        }
        let catalog = self.catalog();
        let level = |table: &Table| catalog.with_ancestors(table).count();
        let below = catalog.descendants(child.oid);
        let levels = level(parent) + below.iter().map(|it| level(it)).max().unwrap_or(1);
        if catalog.descendants(parent.root()).len() + below.len() >= MAX_PARTITIONS
            || levels > MAX_LEVELS
        {
            let message = format!(
                "a table can have at most {MAX_PARTITIONS} partitions, in at most {MAX_LEVELS} levels"
            );
            return refuse(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
        }
        Ok(())
    }

    pub fn detach_partition(&mut self, parent: Oid, name: &QualifiedName) -> Bound<()> {
        let child = self.table_named(name)?;
        if child
            .partition
            .as_ref()
            .is_none_or(|it| it.parent != parent)
        {
            let message = format!(
                "relation \"{}\" is not a partition of relation \"{}\"",
                child.name,
                self.table(parent).name
            );
            return refuse(SqlState::UNDEFINED_TABLE, message);
        }
        let (catalog, above) = (self.names.catalog.clone(), self.table(parent));
        for (_, constraint, key) in catalog.referrers_of_rows(&above) {
            self.work.push(super::Work::Unreferenced {
                constraint: constraint.oid,
                key: catalog.narrowed_to(key, &child),
            });
        }
        for trigger in child.triggers.iter().filter(|it| child.inherits(it.oid)) {
            self.change_with_copies(&child, trigger.oid, |all, place| drop(all.remove(place)));
        }
        self.change_table(child.oid, |_, it| it.partition = None);
        Ok(())
    }

    /// `ALTER INDEX .. ATTACH PARTITION`, by which a dump joins the indexes that it has made one by one.
    pub fn attach_index_partition(
        &mut self,
        parent: Oid,
        original: Oid,
        name: &QualifiedName,
    ) -> Bound<()> {
        let copy = self.find(Kind::Index, name)?;
        self.require_ownership(copy)?;
        let (parent, Some(Relation::Index(child, index))) =
            (self.table(parent), self.catalog().relation(copy))
        else {
            unreachable!("it was found as an index")
        };
        let partition = child
            .partition
            .as_ref()
            .filter(|it| it.parent == parent.oid);
        let message = format!("cannot attach index \"{name}\" as a partition of this index");
        match partition.map(|it| (it.copy_of(original), it.original_of(copy))) {
            Some((Some(attached), _)) if attached == copy => Ok(()),
            Some((None, None)) if inherit::are_alike((&parent, original), (child, index.oid)) => {
                self.change_table(child.oid, |_, it| {
                    inherit::link_index(&parent, original, it, copy)
                });
                Ok(())
            }
            Some((None, None)) => refuse(SqlState::INVALID_OBJECT_DEFINITION, message),
            _ => refuse(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message),
        }
    }

    /// For each tree that the statement has changed, checks that it is sound, and works out again what
    /// follows from its bounds. No change is handed down here: each action has seen to that itself.
    pub fn settle_partitions(&mut self) -> Bound<()> {
        let (before, after) = (self.before(), self.names.catalog.clone());
        let versions = self
            .touched
            .iter()
            .flat_map(|it| before.table(*it).into_iter().chain(after.table(*it)));
        let kin = versions.filter(|it| it.partition.is_some() || it.partitioning.is_some());
        let roots = std::collections::BTreeSet::from_iter(
            kin.filter_map(|it| Some(after.table(it.root())?.root())),
        );
        roots
            .into_iter()
            .try_for_each(|root| self.settle_tree(root))
    }

    fn settle_tree(&mut self, oid: Oid) -> Bound<()> {
        let mut table = Table::clone(&self.table(oid));
        let Some(partitioning) = &mut table.partitioning else {
            return Ok(());
        };
        let parent_of = |it| Some(self.catalog().table(it)?.partition.as_ref()?.parent);
        partitioning
            .partitions
            .retain(|it| parent_of(it.1) == Some(oid));
        let partitioning = partitioning.clone();
        self.check_keys(&table, &partitioning)?;
        self.put_if_changed(table.clone());
        for (bound, child) in &partitioning.partitions {
            inherit::check_columns(&table, &self.table(*child)).map_err(|it| {
                SqlError::new(SqlState::INVALID_TABLE_DEFINITION, it.message.clone())
            })?;
            self.confine(&table, bound, *child);
            self.settle_tree(*child)?;
        }
        Ok(())
    }

    fn check_keys(&self, table: &Table, partitioning: &Partitioning) -> Bound<()> {
        for at in partitioning
            .keys
            .iter()
            .flat_map(|it| super::expression::columns_read(&it.value))
        {
            let (is, was) = (
                &table.columns[at],
                self.before().table(table.oid).map(|it| &it.columns[at]),
            );
            if let Some(was) = was.filter(|was| {
                (was.ty, was.modifier, was.presence) != (is.ty, is.modifier, is.presence)
            }) {
                return Err(in_partition_key(&was.name, table));
            }
        }
        let has_keys = |index: &catalog::Index| {
            (partitioning.keys.iter()).all(|key| {
                key.column().is_some() && index.keys.iter().any(|it| it.value == key.value)
            })
        };
        if !table
            .all_indexes()
            .filter(|it| it.is_unique())
            .all(has_keys)
        {
            return refuse(
                SqlState::FEATURE_NOT_SUPPORTED,
                "unique constraint on partitioned table must include all partitioning columns",
            );
        }
        Ok(())
    }

    /// Works out a partition's conditions, and has its rows checked if those have become stricter.
    fn confine(&mut self, parent: &Table, bound: &PartitionBound, oid: Oid) {
        let mut child = Table::clone(&self.table(oid));
        let (places, partitioning) = (
            parent.positions_in(&child),
            parent.partitioning.as_ref().expect("it has partitions"),
        );
        let keys = Vec::from_iter(partitioning.keys.iter().map(|it| it.value.unmarked()));
        let above = parent.partition.iter().flat_map(|it| it.conditions.clone());
        let conditions = above.chain(partitioning.conditions(bound, &keys));
        let conditions =
            Vec::from_iter(conditions.map(|it| catalog::repositioned(&it, &|at| places[at])));
        let parts = inherit::parts(&child);
        let partition = child.partition.as_mut().expect("it is one");
        if self.before().table(oid).is_some()
            && conditions != partition.conditions
            && !conditions
                .iter()
                .all(|it| partition.conditions.contains(it))
        {
            self.work.push(super::Work::Confine { table: oid });
        }
        (partition.root, partition.conditions) = (parent.root(), conditions);
        partition.inherited.retain(|it| parts.contains(&it.0));
        self.put_if_changed(child);
    }

    /// A table that is put is also locked.
    fn put_if_changed(&mut self, table: Table) {
        if *self.table(table.oid) != table {
            self.put(table);
        }
    }
}

fn in_partition_key(column: &str, table: &Table) -> SqlError {
    let message = format!(
        "cannot drop or alter column \"{column}\" because it is part of the partition key of relation \"{}\"",
        table.name
    );
    SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message)
}
