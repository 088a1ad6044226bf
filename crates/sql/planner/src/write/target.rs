//! All that must be written, locked or looked into when one row of a table comes, changes or goes.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use base::Key;
use bytes::Bytes;
use catalog::{
    Catalog, Entry, Index, IndexState, ReferentialAction, ReplicationRole, Source, Table, Trigger,
    TriggerEvent,
};
use protocol::Change;
use types::{Expr, Field, Record, SqlError, SqlState, Value, Vintage};

use super::{Batch, Departure, KeyChanges, Link, Reference, RowEvent};

/// A table that is written to, with the foreign keys at both of its ends.
pub struct Target {
    pub table: Rc<Table>,
    pub(super) catalog: Rc<Catalog>,
    parents: Vec<Rc<Reference>>,
    children: Vec<Rc<Reference>>,
    /// Whether each new row's key is drawn by a default, so that no rival wants it too.
    draws_keys: bool,
    role: ReplicationRole,
    /// Whether a feed may give its changes.
    pub is_logged: bool,
    /// The fields of its rows as records, once a trigger has needed one.
    fields: OnceCell<Arc<[Field]>>,
    /// `catalog` with open schemas, once a superuser has loaded a row of a dump.
    open_catalog: OnceCell<Rc<Catalog>>,
    /// The position and the expression of each generated column, once a row has needed them.
    generated: OnceCell<Vec<(usize, Expr)>>,
}

/// A row that meets the rules which it can be held to alone.
pub struct NewRow {
    pub values: Vec<Value>,
    pub key: Key,
    pub encoded: Bytes,
    oversize_mark: Option<Key>,
}

impl NewRow {
    /// The change that must go with it, if it reaches into the margin of the limits on a row.
    pub fn oversize_mark(&self) -> Option<(Key, Change)> {
        let mark = || Change::Put(Some(types::row::encode(&[true.into()])));
        self.oversize_mark.clone().map(|key| (key, mark()))
    }
}

/// What follows from changing rows.
#[derive(Default)]
pub struct Effects {
    pub batch: Batch,
    /// The keys that rows and their entries move to. These may wait until all have left their old
    /// ones, so that none meets another that is about to leave, nor is found again further on.
    pub arrivals: Batch,
    pub departures: Vec<Departure>,
}

impl Target {
    pub(super) fn new(
        table: &Rc<Table>,
        catalog: &Rc<Catalog>,
        draws_keys: bool,
        role: ReplicationRole,
    ) -> Self {
        let parents = (table.foreign_keys())
            .filter(|(constraint, _)| table.enforces(constraint.oid, role))
            .filter_map(|(constraint, _)| Reference::new(table, constraint, catalog));
        let children = (catalog.referrers_of_rows(table))
            // A partition's rows are seen to by way of the table on which the key was declared.
            .filter(|(child, constraint, _)| !child.inherits(constraint.oid))
            .filter(|(_, constraint, _)| table.enforces(constraint.oid, role))
            .filter_map(|(child, constraint, key)| {
                Reference::narrowed(child, constraint, catalog.narrowed_to(key, table), catalog)
            });
        let mut children = Vec::from_iter(children.map(Rc::new));
        children.sort_by_key(|it| it.oid);
        Self {
            table: table.clone(),
            catalog: catalog.clone(),
            parents: parents.map(Rc::new).collect(),
            children,
            draws_keys,
            role,
            is_logged: catalog.logs_changes_to(table),
            fields: OnceCell::new(),
            open_catalog: OnceCell::new(),
            generated: OnceCell::new(),
        }
    }

    /// One whose foreign keys are somebody else's business.
    pub fn unrelated(table: &Rc<Table>, catalog: &Rc<Catalog>) -> Self {
        Self {
            table: table.clone(),
            catalog: catalog.clone(),
            parents: Vec::new(),
            children: Vec::new(),
            draws_keys: true,
            role: ReplicationRole::Origin,
            is_logged: false,
            fields: OnceCell::new(),
            open_catalog: OnceCell::new(),
            generated: OnceCell::new(),
        }
    }

    /// Those of its table that fire, in the role for which it was planned.
    pub fn triggers_on(
        &self,
        event: TriggerEvent,
        assigned: &[usize],
    ) -> impl Iterator<Item = &Trigger> {
        self.table.triggers_on(event, assigned, self.role)
    }

    /// Its table, and those in which a new row may lock a parent.
    pub(crate) fn with_parents(&self) -> Vec<Rc<Table>> {
        let parents =
            (self.parents.iter()).flat_map(|it| self.catalog.with_descendants(&it.parent).cloned());
        [self.table.clone()].into_iter().chain(parents).collect()
    }

    /// Whether a row that is given a parent must read an index to find that parent's row.
    pub(crate) fn looks_up_parents(&self) -> bool {
        self.parents.iter().any(|it| it.is_to_secondary_index)
    }

    /// Its table, those to which the actions of foreign keys may lead, and all of their parents and
    /// children.
    pub(super) fn with_relatives(&self, catalog: &Catalog) -> Vec<Rc<Table>> {
        let acts = |it| {
            !matches!(
                it,
                ReferentialAction::NoAction | ReferentialAction::Restrict
            )
        };
        let mut relatives = BTreeSet::from([self.table.oid]);
        let (mut written, mut unseen) = (relatives.clone(), vec![&self.table]);
        while let Some(table) = unseen.pop() {
            let parents = table
                .foreign_keys()
                .filter_map(|(_, key)| catalog.table(key.parent));
            relatives.extend(
                parents
                    .flat_map(|it| catalog.with_descendants(it))
                    .map(|it| it.oid),
            );
            for (child, _, key) in catalog.referrers_of_rows(table) {
                for child in catalog.with_descendants(child) {
                    relatives.insert(child.oid);
                    if (acts(key.on_delete) || acts(key.on_update)) && written.insert(child.oid) {
                        unseen.push(child);
                    }
                }
            }
        }
        let tables = relatives.into_iter().filter_map(|oid| catalog.table(oid));
        tables.cloned().collect()
    }

    /// Whether any foreign key refers to its table.
    pub(crate) fn is_referenced(&self) -> bool {
        !self.children.is_empty()
    }

    /// Whether anything but the row itself must be seen to when it is deleted.
    pub(super) fn minds_deletion(&self) -> bool {
        !(self.table.indexes.is_empty() && self.children.is_empty())
    }

    /// Whether anything but the row itself must be seen to when this column changes. One that is
    /// referred to is in the key or in an index.
    pub(super) fn minds(&self, column: usize) -> bool {
        let mut indexed = self.table.indexes.iter().flat_map(Index::expressions);
        let refers = |parent: &Rc<Reference>| parent.key.columns.contains(&column);
        indexed.any(|expr| reads(expr, column)) || self.parents.iter().any(refers)
    }

    /// Whether changing this column takes more than a shard can do to the row where it is.
    pub(super) fn is_structural(&self, column: usize) -> bool {
        let derives =
            |source: &Source| matches!(source, Source::Generated(it) if reads(it, column));
        self.table.key.contains(&column)
            || matches!(self.table.columns[column].source, Source::Generated(_))
            || self.table.columns.iter().any(|it| derives(&it.source))
    }

    pub(super) fn reservable_columns(&self) -> Vec<usize> {
        let columns = &self.table.columns;
        Vec::from_iter((0..columns.len()).filter(|&column| columns[column].is_reservable))
    }

    /// One of its rows, as a trigger is given it.
    pub fn record(&self, row: &[Value]) -> Result<Record, SqlError> {
        let field = |(_, it): (_, &catalog::Column)| Field {
            name: it.name.clone(),
            ty: it.ty,
        };
        let columns = || self.table.visible_columns();
        let fields = self.fields.get_or_init(|| columns().map(field).collect());
        Record::new(
            fields.clone(),
            columns().map(|(at, _)| row[at].clone()).collect(),
        )
    }

    /// The generated columns that keep their values in an update of the `assigned` ones.
    pub fn kept_by_update(&self, assigned: &[usize]) -> Vec<usize> {
        let is_kept = |at: &usize| {
            matches!(self.table.columns[*at].source, Source::Generated(_))
                && !self.table.is_regenerated(*at, assigned)
        };
        (0..self.table.columns.len()).filter(is_kept).collect()
    }

    /// Works out a row's generated columns, but for those that are `kept`, and holds it to its
    /// `NOT NULL`s and `CHECK`s. `writer` is the current role.
    pub fn admit(
        &self,
        mut values: Vec<Value>,
        kept: &[usize],
        (writer, vintage): (catalog::Oid, Vintage),
        evaluate: impl Fn(&Expr, &[Value]) -> Result<Value, SqlError>,
    ) -> Result<NewRow, SqlError> {
        for (position, expr) in self.generated().iter().filter(|it| !kept.contains(&it.0)) {
            let catalog = self.catalog_for(writer, vintage);
            values[*position] = catalog.compute(
                expr,
                &values,
                catalog::Computed::column_of(&self.table, *position),
            )?;
        }
        let catalog::AdmittedRow {
            key,
            encoded,
            oversize_mark,
        } = self.table.admit(&values, vintage, evaluate)?;
        Ok(NewRow {
            values,
            key,
            encoded,
            oversize_mark,
        })
    }

    fn generated(&self) -> &[(usize, Expr)] {
        let renewed = |(at, it): (usize, &catalog::Column)| match &it.source {
            Source::Generated(expr) => Some((
                at,
                binder::with_renewed_calls(expr, it.ty, &self.table, &self.catalog),
            )),
            _ => None,
        };
        let columns = self.table.columns.iter().enumerate();
        self.generated
            .get_or_init(|| columns.filter_map(renewed).collect())
    }

    /// That in which generated columns are worked out. Their routines run as their owners, and a dump
    /// has its grants last, so a superuser's load opens the schemas to them. That shows them no secret:
    /// they can see nothing but definitions, which every role may read.
    fn catalog_for(&self, writer: catalog::Oid, vintage: Vintage) -> &Rc<Catalog> {
        match vintage == Vintage::Restored && self.catalog.rights(writer).is_superuser() {
            true => (self.open_catalog).get_or_init(|| self.catalog.with_open_schemas().into()),
            false => &self.catalog,
        }
    }

    /// Adds all of a new row to `batch`, but for the keys that are `claimed` already.
    pub fn insert(
        &self,
        row: NewRow,
        claimed: &[Key],
        batch: &mut Batch,
    ) -> Result<Vec<Value>, SqlError> {
        batch.mark_oversize(&row);
        self.note_event([None, Some(&row.values)], true, batch)?;
        if !claimed.contains(&row.key) {
            batch.add(0, row.key, Change::Insert(row.encoded));
        }
        let mut placing = Placing::from_round(usize::from(!self.draws_keys));
        for index in &self.table.indexes {
            if index.is_inverted() {
                self.relist(index, [None, Some(&row.values)], batch)?
                    .into_iter()
                    .for_each(|it| placing.add(Some(it), batch));
                continue;
            }
            let entry = self.entry_to_add(index, &row.values)?;
            let unclaimed = entry.filter(|entry| !claimed.contains(&entry.key));
            placing.add(unclaimed, batch);
        }
        for parent in &self.parents {
            if let Some(link) = parent.link_from(&row.values)? {
                batch.add_link(link);
            }
        }
        Ok(row.values)
    }

    /// Replaces a row that is locked.
    pub fn update(
        &self,
        old: &[Value],
        new: NewRow,
        effects: &mut Effects,
    ) -> Result<Vec<Value>, SqlError> {
        effects.batch.mark_oversize(&new);
        let old_key = self.table.key_of(old);
        if old_key == new.key {
            (effects.batch).add(0, new.key, Change::Put(Some(new.encoded)));
        } else {
            let marker = protocol::move_marker(&old_key);
            effects.batch.add(0, old_key, Change::Put(None));
            effects.batch.add(0, marker, Change::Put(None));
            (effects.arrivals).add(0, new.key, Change::Insert(new.encoded));
        }
        self.follow_update(old, &new.values, effects)?;
        Ok(new.values)
    }

    /// Deletes a row that is locked.
    pub fn delete(&self, old: &[Value], effects: &mut Effects) -> Result<(), SqlError> {
        (effects.batch).add(0, self.table.key_of(old), Change::Put(None));
        self.follow_deletion(old, effects)
    }

    /// Deletes a locked row that an update of the table `named` is moving to another partition. To a foreign key
    /// on an ancestor that is no deletion, so [`follow_move`](Self::follow_move) must come next.
    pub fn move_out(
        &self,
        old: &[Value],
        named: &Table,
        effects: &mut Effects,
    ) -> Result<(), SqlError> {
        // The row may be leaving such a table too, and PostgreSQL does not work that out either.
        let between =
            (self.catalog.with_ancestors(&self.table).skip(1)).take_while(|it| it.oid != named.oid);
        for ancestor in between {
            if self
                .children
                .iter()
                .any(|it| it.declared_parent == ancestor.oid)
            {
                let message = "cannot move tuple across partitions when a non-root ancestor of the source partition is directly referenced in a foreign key";
                let hint = format!(
                    "Consider defining the foreign key on table \"{}\".",
                    named.name
                );
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(hint));
            }
        }
        let earlier = effects.departures.len();
        self.delete(old, effects)?;
        let mut own = effects.departures.split_off(earlier);
        own.retain(|it| !it.link.reference.is_to_an_ancestor());
        effects.departures.extend(own);
        Ok(())
    }

    /// `new` is the row that has moved out, as this table would store it, unless a trigger has kept it from arriving.
    pub fn follow_move(&self, old: &[Value], new: Option<&[Value]>, effects: &mut Effects) {
        let children = self.children.iter().filter(|it| it.is_to_an_ancestor());
        (effects.departures).extend(children.filter_map(|child| child.departure(old, new)));
    }

    /// Sees to all but the row itself.
    pub fn follow_update(
        &self,
        old: &[Value],
        new: &[Value],
        effects: &mut Effects,
    ) -> Result<(), SqlError> {
        let differs = |columns: &[usize]| columns.iter().any(|&it| old[it] != new[it]);
        let moves = differs(&self.table.key);
        if !moves && self.table.is_rekeyed(old, new) {
            effects.batch.add_rekeyed(self.table.key_of(old));
        }
        let mut placing = Placing::from_round(usize::from(moves));
        let mut changes_keys = moves;
        for index in &self.table.indexes {
            if index.is_inverted() {
                let added = self.relist(index, [Some(old), Some(new)], &mut effects.batch)?;
                added
                    .into_iter()
                    .for_each(|it| placing.add(Some(it), &mut effects.arrivals));
                continue;
            }
            let before = self.entry_to_remove(index, old)?;
            let after = match self.entry_to_add(index, new) {
                // An entry that stays as it is need not meet a domain's later checks.
                Err(_) if !moves && before.is_some() && !index.reads_a_change(old, new) => continue,
                after => after?,
            };
            if before != after {
                changes_keys |= index.is_unique();
                let before = before.filter(|_| !base::planted!("keep-an-old-entry"));
                remove(before, &mut effects.batch);
                placing.add(after, &mut effects.arrivals);
            }
        }
        let is_move = self.note_event([Some(old), Some(new)], changes_keys, &mut effects.batch)?;
        effects.arrivals.events.arrivals += usize::from(is_move);
        // Whoever is deleting the parent of a row that moves would look for it at its old key.
        let is_new_child = moves && !base::planted!("move-a-child-without-its-parent");
        for parent in (self.parents.iter()).filter(|it| is_new_child || differs(&it.key.columns)) {
            let may_dangle = !parent.is_validated && !differs(&parent.key.columns);
            match parent.link_from(new) {
                Ok(Some(link)) => effects.batch.add_link(Link { may_dangle, ..link }),
                Err(error) if !may_dangle => return Err(error),
                _ => {}
            }
        }
        // A child follows its parent even to a key that is equal, as from 1.0 to 1.00.
        let changes = |columns: &[usize]| columns.iter().any(|&it| !old[it].is_identical(&new[it]));
        let left = (self.children.iter()).filter(|it| changes(&it.key.parent_columns));
        let departures = left.filter_map(|child| child.departure(old, Some(new)));
        effects.departures.extend(departures);
        Ok(())
    }

    /// Likewise.
    pub fn follow_deletion(&self, old: &[Value], effects: &mut Effects) -> Result<(), SqlError> {
        self.note_event([Some(old), None], true, &mut effects.batch)?;
        for index in &self.table.indexes {
            match index.is_inverted() {
                true => drop(self.relist(index, [Some(old), None], &mut effects.batch)?),
                false => remove(self.entry_to_remove(index, old)?, &mut effects.batch),
            }
        }
        let departures = (self.children.iter()).filter_map(|child| child.departure(old, None));
        effects.departures.extend(departures);
        Ok(())
    }

    /// Returns whether it has added an event that [is a move](RowEvent::is_move).
    fn note_event(
        &self,
        [old, new]: [Option<&[Value]>; 2],
        changes_keys: bool,
        batch: &mut Batch,
    ) -> Result<bool, SqlError> {
        let table = self.table.oid;
        if !self.is_logged {
            let [frees, takes] = [old, new].map(|it| it.is_some() && changes_keys);
            batch
                .events
                .unlogged
                .note(table, KeyChanges { takes, frees });
            return Ok(false);
        }
        let (mut frees, mut takes) = (Vec::new(), Vec::new());
        let mut compare = |[before, after]: [Option<Key>; 2]| {
            if before != after {
                frees.extend(before);
                takes.extend(after);
            }
        };
        compare([old, new].map(|row| row.map(|it| self.table.key_of(it))));
        for index in self
            .table
            .indexes
            .iter()
            .filter(|it| changes_keys && it.is_unique())
        {
            let before = old.map_or(Ok(None), |it| self.entry_to_remove(index, it))?;
            let after = new.map_or(Ok(None), |it| self.entry_to_add(index, it))?;
            compare([before, after].map(|it| Some(it.filter(|it| it.is_unique)?.key)));
        }
        let [old, new] = [old, new].map(|it| it.map(types::row::encode));
        let event = RowEvent {
            table,
            old,
            new,
            frees,
            takes,
        };
        let is_move = event.is_move();
        batch.add_event(event);
        Ok(is_move)
    }

    /// Removes from an inverted index the entries that only a row's old version has, and returns
    /// those that only its new one has.
    fn relist(
        &self,
        index: &Index,
        [old, new]: [Option<&[Value]>; 2],
        batch: &mut Batch,
    ) -> Result<Vec<Entry>, SqlError> {
        let entries = |index: &Index, row: Option<&[Value]>| {
            row.map_or(Ok(Vec::new()), |it| {
                self.table.entries(index, it, &self.catalog)
            })
        };
        let before = match index.for_stored_row(|it| entries(it, old)) {
            Err(_) if index.state != IndexState::Ready => Vec::new(),
            before => before?,
        };
        // One that is not yet kept up removes just what an ordered index would.
        let after = entries(index, new.filter(|_| index.state != IndexState::DeleteOnly))?;
        let rows = |all: &[Entry]| base::HashSet::from_iter(all.iter().map(|it| it.row.clone()));
        let (had, has) = (rows(&before), rows(&after));
        (before.into_iter().filter(|it| !has.contains(&it.row)))
            .for_each(|it| remove(Some(it), batch));
        Ok(after
            .into_iter()
            .filter(|it| !had.contains(&it.row))
            .collect())
    }

    fn entry_to_add(&self, index: &Index, row: &[Value]) -> Result<Option<Entry>, SqlError> {
        match index.state {
            IndexState::DeleteOnly => Ok(None),
            IndexState::Unreadable if index.is_unique() => {
                let entry = self.table.entry(index, row, &self.catalog)?;
                entry.map_or(Ok(None), |_| Err(index.cannot_enforce_uniqueness()))
            }
            _ => self.table.entry(index, row, &self.catalog),
        }
    }

    /// Until an index is ready, a row for which no entry can be worked out has none: it would fail
    /// the build, and it must be possible to mend it. After that it may have one from an earlier
    /// version, which must not outlive it.
    fn entry_to_remove(&self, index: &Index, row: &[Value]) -> Result<Option<Entry>, SqlError> {
        match index.for_stored_row(|it| self.table.entry(it, row, &self.catalog)) {
            Err(_) if index.state != IndexState::Ready => Ok(None),
            entry => entry,
        }
    }
}

/// Deals one row's entries into rounds.
struct Placing {
    /// The first in which no rival can be writing the same row.
    first: usize,
    next_unique: usize,
}

impl Placing {
    fn from_round(first: usize) -> Self {
        Self {
            first,
            next_unique: first,
        }
    }

    fn add(&mut self, entry: Option<Entry>, batch: &mut Batch) {
        match entry {
            Some(entry) if entry.is_unique && !base::planted!("overwrite-a-unique-entry") => {
                batch.add(self.next_unique, entry.key, Change::Insert(entry.row));
                self.next_unique += 1;
            }
            Some(entry) => batch.add(self.first, entry.key, Change::Put(Some(entry.row))),
            None => {}
        }
    }
}

/// While a unique index is being built, the entry at a row's key may be that of its duplicate.
fn remove(entry: Option<Entry>, batch: &mut Batch) {
    if let Some(Entry { key, row, .. }) = entry {
        batch.add(0, key, Change::Remove(row));
    }
}

pub(super) fn reads(expr: &Expr, column: usize) -> bool {
    *expr == Expr::Column(column) || expr.operands().iter().any(|it| reads(it, column))
}

#[cfg(test)]
mod tests {
    use base::TableId;
    use catalog::{IndexMethod, Oid, Uniqueness};
    use types::Type;

    use super::*;

    fn deletes_beside_a_failing_index(state: IndexState) -> bool {
        let mut table = Table::new(Oid(1), Oid(2), "t", Oid(3), TableId(1));
        table.indexes.push(Index {
            oid: Oid(4),
            name: "i".to_owned(),
            id: TableId(2),
            keys: Vec::new(),
            included: Vec::new(),
            predicate: Some(Expr::Column(0).cast(Type::Text, Type::Boolean)),
            placed_by: 0,
            stored_labels: Vec::new(),
            personal_schemas: None,
            zone: None,
            uniqueness: Uniqueness::NotUnique,
            state,
            method: IndexMethod::Btree,
            options: Vec::new(),
            comment: None,
        });
        let target = Target::unrelated(
            &Rc::new(table),
            &Catalog::new(catalog::Database::LEDGERLINE).into(),
        );
        (target.delete(&["neither".into()], &mut Effects::default())).is_ok()
    }

    #[test]
    fn a_row_is_not_deleted_without_its_entry_in_an_index_that_is_read() {
        assert!(deletes_beside_a_failing_index(IndexState::Backfilling));
        assert!(!deletes_beside_a_failing_index(IndexState::Ready));
    }
}
