//! Tells whether other statements may run in the middle of one: those of its routines and triggers.

use std::collections::BTreeSet;

use binder::algebra::{CommonTableBody, Nested, Relation};
use binder::{Deed, Work, WriteKind};
use catalog::{
    Catalog, Oid, ReplicationRole, Source, Table, TriggerEvent, TriggerLevel, TriggerTiming,
};
use types::Expr;

use crate::hidden_calls::{calls_in, may_call_volatile};
use crate::self_contained::is_self_contained;

#[derive(Clone, Copy, Default)]
pub struct Reentry {
    /// Whether it calls any routine or fires any trigger. If not, the rest are false too. So they are if it only
    /// fires triggers that are [self-contained](crate::self_contained).
    pub happens: bool,
    /// Whether any of those is `STABLE` or `IMMUTABLE`, and so reads as of this statement's start.
    pub lends_snapshot: bool,
    /// Whether any is volatile and runs between its rows, and so must see those written so far.
    pub is_between_rows: bool,
    /// Whether any is volatile. If the statement writes or locks, one that may call such a routine counts too.
    pub has_effects: bool,
}

impl Reentry {
    /// Whether any of its routines could tell in what order it sees to its rows.
    pub fn may_show_order(self) -> bool {
        self.has_effects || self.lends_snapshot
    }

    /// That of a statement's queries. Each of its writes adds its own.
    pub(crate) fn of_queries(work: &mut Work, nested: &mut Nested, catalog: &Catalog) -> Self {
        let mut writes_or_locks = matches!(work, Work::Write(_))
            || (nested.common_tables.iter()).any(|it| matches!(it.body, CommonTableBody::Write(_)));
        let (mut calls, mut unseen) = (BTreeSet::new(), Vec::from_iter(work.relation_mut()));
        unseen.extend(nested.relations_mut());
        while let Some(relation) = unseen.pop() {
            writes_or_locks |= matches!(relation, Relation::Lock(_));
            calls.extend(calls_in(relation.exprs_mut().into_iter().map(|it| &*it)));
            unseen.extend(relation.inputs_mut());
        }
        let mut reentry = Self::default();
        for oid in calls {
            match writes_or_locks {
                true => reentry.add_routine(oid, true, catalog),
                false => reentry.add_by_label(oid, true, catalog),
            }
        }
        reentry
    }

    /// Adds those of all of a statement's writes before any is planned, if one is in WITH. How that
    /// one is planned depends on the others.
    pub(crate) fn with_writes(
        mut self,
        work: &Work,
        nested: &Nested,
        catalog: &Catalog,
        role: ReplicationRole,
    ) -> Self {
        let mut writes =
            Vec::from_iter(nested.common_tables.iter().filter_map(|it| match &it.body {
                CommonTableBody::Query(_) => None,
                CommonTableBody::Write(write) => Some(&**write),
            }));
        if let Work::Write(write) = work
            && !writes.is_empty()
        {
            writes.push(write);
        }
        for write in writes {
            let firings = Firings::of(write, role);
            self.add_write(write, &firings, catalog);
            for partition in catalog.with_descendants(&write.table) {
                self.add_rows(partition, &firings, catalog);
            }
        }
        self
    }

    pub(crate) fn add(&mut self, other: Self) {
        let Self {
            happens,
            lends_snapshot,
            is_between_rows,
            has_effects,
        } = other;
        self.happens |= happens;
        self.lends_snapshot |= lends_snapshot;
        self.is_between_rows |= is_between_rows;
        self.has_effects |= has_effects;
    }

    fn add_routine(&mut self, oid: Oid, is_between_rows: bool, catalog: &Catalog) {
        self.add_by_label(oid, is_between_rows, catalog);
        if !self.is_between_rows && may_call_volatile(oid, catalog) {
            (self.has_effects, self.is_between_rows) = (true, is_between_rows);
        }
    }

    fn add_by_label(&mut self, oid: Oid, is_between_rows: bool, catalog: &Catalog) {
        let is_volatile = catalog.routine(oid).is_none_or(|it| it.is_volatile());
        self.add(Self {
            happens: true,
            lends_snapshot: !is_volatile,
            is_between_rows: is_volatile && is_between_rows,
            has_effects: is_volatile,
        });
    }

    pub(crate) fn add_calls<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        catalog: &Catalog,
    ) {
        for oid in BTreeSet::from_iter(calls_in(exprs)) {
            self.add_routine(oid, true, catalog);
        }
    }

    /// For the table that a write names.
    pub(crate) fn add_table(&mut self, table: &Table, firings: &Firings, catalog: &Catalog) {
        self.add_triggers(table, firings, TriggerLevel::Statement, catalog);
        self.add_rows(table, firings, catalog);
    }

    /// For a table whose rows are written. Only the one that is named fires its statement triggers.
    pub(crate) fn add_rows(&mut self, table: &Table, firings: &Firings, catalog: &Catalog) {
        if firings.events != [TriggerEvent::Delete] {
            self.add_calls(
                table.row_rules.checks.iter().map(|it| &it.condition),
                catalog,
            );
        }
        self.add_triggers(table, firings, TriggerLevel::Row, catalog);
    }

    fn add_triggers(
        &mut self,
        table: &Table,
        firings: &Firings,
        level: TriggerLevel,
        catalog: &Catalog,
    ) {
        let fired = (firings.events.iter())
            .flat_map(|it| table.triggers_on(*it, &firings.assigned, firings.role));
        for it in fired.filter(|it| it.level == level) {
            if is_self_contained(it.function, catalog) && !table.is_facade() {
                self.happens = true;
            } else {
                let is_between_rows =
                    it.timing != TriggerTiming::After && it.level == TriggerLevel::Row;
                self.add_routine(it.function, is_between_rows, catalog);
            }
            self.add_calls(&it.condition, catalog);
        }
    }

    pub(crate) fn add_write(
        &mut self,
        write: &binder::Write,
        firings: &Firings,
        catalog: &Catalog,
    ) {
        let mut exprs = Vec::from_iter(write.returning.iter().flatten());
        match &write.kind {
            WriteKind::Insert(insertion) => {
                exprs.extend(&insertion.completion);
                for it in insertion.on_conflict.iter().flat_map(|it| &it.resolution) {
                    exprs.extend(
                        it.values
                            .iter()
                            .chain(&it.filter)
                            .chain(it.view.iter().map(|it| &it.1)),
                    );
                }
            }
            WriteKind::Update(choice, assignments) => {
                exprs.extend(assignments.iter().map(|it| &it.value).chain(&choice.filter))
            }
            WriteKind::Delete(choice) => exprs.extend(&choice.filter),
            WriteKind::Merge(_, merging) => {
                exprs.push(&merging.choice);
                for deed in &merging.deeds {
                    if let Deed::Insert(values) | Deed::Update(_, values) = deed {
                        exprs.extend(values);
                    }
                }
            }
        }
        self.add_calls(exprs, catalog);
        self.add_table(&write.table, firings, catalog);
    }
}

/// What a write may do to its table, as far as triggers care.
#[derive(Clone, Default)]
pub struct Firings {
    /// In the order in which their `BEFORE STATEMENT` triggers fire.
    pub events: Vec<TriggerEvent>,
    /// The columns that any part of it updates.
    pub assigned: Vec<usize>,
    pub role: ReplicationRole,
}

impl Firings {
    pub(crate) fn of(write: &binder::Write, role: ReplicationRole) -> Self {
        let (mut inserts, mut deletes, mut assigned) = (false, false, Vec::new());
        match &write.kind {
            WriteKind::Insert(insertion) => {
                let resolution = insertion.on_conflict.iter().flat_map(|it| &it.resolution);
                (inserts, assigned) =
                    (true, resolution.flat_map(|it| it.columns.clone()).collect());
            }
            WriteKind::Update(_, assignments) => {
                assigned.extend(assignments.iter().map(|it| it.column))
            }
            WriteKind::Delete(_) => deletes = true,
            WriteKind::Merge(_, merging) => merging.deeds.iter().for_each(|deed| match deed {
                Deed::Insert(_) => inserts = true,
                Deed::Update(columns, _) => assigned.extend(columns),
                Deed::Delete => deletes = true,
            }),
        }
        // As in PostgreSQL, an upsert or a MERGE works out every generated column again.
        if !assigned.is_empty() && !matches!(write.kind, WriteKind::Update(..)) {
            let columns = &write.table.columns;
            let is_generated = |at: &usize| matches!(columns[*at].source, Source::Generated(_));
            assigned.extend((0..columns.len()).filter(is_generated));
        }
        let events = [
            (inserts, TriggerEvent::Insert),
            (!assigned.is_empty(), TriggerEvent::Update),
            (deletes, TriggerEvent::Delete),
        ];
        Self {
            events: events
                .into_iter()
                .filter(|it| it.0)
                .map(|it| it.1)
                .collect(),
            assigned,
            role,
        }
    }

    /// `None` unless any of them fires a trigger of `table`.
    pub(crate) fn on(self, table: &Table) -> Option<Box<Self>> {
        let mut fired = self
            .events
            .iter()
            .flat_map(|it| table.triggers_on(*it, &self.assigned, self.role));
        let fires = fired.next().is_some();
        drop(fired);
        fires.then(|| self.into())
    }
}
