//! What a partition has from its parent: columns, checks, foreign keys, indexes and row triggers.
//!
//! Many statements change those, so this goes by the difference between two versions of the parent.

use catalog::{
    Column, Constraint, Index, Oid, Rule, Source, Table, Trigger, TriggerLevel, repositioned,
};
use types::{Expr, SqlError, SqlState};

use crate::Bound;
use crate::definition::column::append;
use crate::definition::editor::Editor;
use crate::definition::refuse;

/// Puts the parent's parts in terms of one partition's columns.
struct Translation(Vec<Option<usize>>);

impl Translation {
    fn expr(&self, expr: &Expr) -> Expr {
        repositioned(expr, &|at| self.0[at])
    }

    fn columns(&self, columns: &[usize]) -> Vec<usize> {
        columns.iter().filter_map(|at| self.0[*at]).collect()
    }

    fn source(&self, source: &Source) -> Source {
        match source {
            Source::Generated(value) => Source::Generated(self.expr(value)),
            Source::Identity(..) => Source::Null,
            other => other.clone(),
        }
    }

    fn index(&self, index: &Index) -> Index {
        let mut copy = Index {
            included: self.columns(&index.included),
            comment: None,
            ..index.clone()
        };
        let values = copy.keys.iter_mut().map(|key| &mut key.value);
        values
            .chain(&mut copy.predicate)
            .for_each(|it| *it = self.expr(it));
        copy
    }

    fn rule(&self, rule: &Rule) -> Rule {
        match rule.clone() {
            Rule::Check(condition) => Rule::Check(self.expr(&condition)),
            Rule::ForeignKey(mut key) => {
                (key.columns, key.set_on_delete) =
                    (self.columns(&key.columns), self.columns(&key.set_on_delete));
                Rule::ForeignKey(key)
            }
            key => key,
        }
    }

    fn trigger(&self, trigger: &Trigger, oid: Oid) -> Trigger {
        let in_either_row = |at: usize| Some(2 * self.0[at / 2]? + at % 2);
        let condition = trigger
            .condition
            .as_ref()
            .map(|it| repositioned(it, &in_either_row));
        Trigger {
            oid,
            columns: self.columns(&trigger.columns),
            condition,
            comment: None,
            ..trigger.clone()
        }
    }
}

pub fn check_columns(parent: &Table, child: &Table) -> Bound<()> {
    let is_generated = |it: &Column| matches!(it.source, Source::Generated(_));
    let kind = |it: &Column| (it.ty, it.modifier, it.collation.clone(), is_generated(it));
    let places = parent.positions_in(child);
    let agrees = |(at, column): &(usize, &Column)| {
        places[*at]
            .map(|at| &child.columns[at])
            .is_some_and(|own| kind(own) == kind(column) && own.is_not_null >= column.is_not_null)
    };
    let odd = parent.visible_columns().find(|it| !agrees(it));
    match odd.or_else(|| {
        child
            .visible_columns()
            .find(|it| !places.contains(&Some(it.0)))
    }) {
        None => Ok(()),
        Some((_, Column { name, .. })) => {
            let message = format!(
                "column \"{name}\" must be the same in partition \"{}\" as in its parent \"{}\"",
                child.name, parent.name
            );
            refuse(SqlState::DATATYPE_MISMATCH, message)
        }
    }
}

/// The OIDs of a table's indexes, constraints and triggers.
pub fn parts(table: &Table) -> Vec<Oid> {
    let indexes = table.all_indexes().map(|it| it.oid);
    (indexes
        .chain(table.constraints.iter().map(|it| it.oid))
        .chain(table.triggers.iter().map(|it| it.oid)))
    .collect()
}

fn kept_by(table: &Table, index: Oid) -> Option<&Constraint> {
    table
        .constraints
        .iter()
        .find(|it| it.index() == Some(index))
}

/// Whether an index of a partition can stand for one of its parent's.
pub fn are_alike((parent, original): (&Table, Oid), (child, copy): (&Table, Oid)) -> bool {
    let (Some(original), Some(copy)) = (parent.index(original), child.index(copy)) else {
        return false;
    };
    let essence = |it: Index| (it.keys, it.included, it.predicate, it.uniqueness, it.method);
    essence(Translation(parent.positions_in(child)).index(original)) == essence(copy.clone())
        && copy.is_complete()
        && kept_by(child, copy.oid).is_some() >= kept_by(parent, original.oid).is_some()
}

pub fn link_index(parent: &Table, original: Oid, child: &mut Table, copy: Oid) {
    if let Some((own, its)) = kept_by(child, copy).zip(kept_by(parent, original)) {
        let pair = (own.oid, its.oid);
        link(child, pair);
    }
    link(child, (copy, original));
}

fn link(child: &mut Table, pair: (Oid, Oid)) {
    let inherited = &mut child
        .partition
        .as_mut()
        .expect("it is a partition")
        .inherited;
    if !inherited.contains(&pair) {
        inherited.push(pair);
    }
}

fn copy_of(child: &Table, original: Oid) -> Option<Oid> {
    child.partition.as_ref()?.copy_of(original)
}

impl Editor<'_> {
    pub(super) fn inherit_columns(
        &mut self,
        old: &Table,
        parent: &Table,
        oid: Oid,
        is_only: bool,
    ) -> Bound<()> {
        let mut child = Table::clone(&self.table(oid));
        let mut translation = Translation(old.positions_in(&child));
        translation.0.resize(parent.columns.len(), None);
        let mut added = Vec::new();
        for (at, column) in parent
            .visible_columns()
            .filter(|it| it.0 >= old.columns.len() && !is_only)
        {
            if let Source::Identity(..) = column.source {
                return refuse(
                    SqlState::INVALID_TABLE_DEFINITION,
                    "cannot recursively add identity column to table that has child tables",
                );
            }
            translation.0[at] = Some(child.columns.len());
            added.push(child.columns.len());
            append(
                &mut child,
                Column {
                    acl: Default::default(),
                    ..column.clone()
                },
            )?;
        }
        for (at, is) in parent.visible_columns().filter(|_| !is_only) {
            let (Some(own), was) = (
                translation.0[at].map(|at| &mut child.columns[at]),
                old.columns.get(at),
            ) else {
                continue;
            };
            own.name.clone_from(&is.name);
            if was.is_some_and(|was| was.is_not_null != is.is_not_null) {
                own.is_not_null = is.is_not_null
                    || (child.primary_index.iter().flat_map(|it| &it.keys))
                        .any(|it| it.column() == translation.0[at]);
            }
            if was.is_none_or(|was| was.source != is.source) {
                own.source = translation.source(&is.source);
            }
        }
        check_columns(parent, &child)
            .map_err(|it| SqlError::new(SqlState::INVALID_TABLE_DEFINITION, it.message.clone()))?;
        self.put_if_changed(child);
        added
            .into_iter()
            .for_each(|position| self.fill_column(oid, position));
        Ok(())
    }

    /// Gives a partition those of its parent's parts that are new or changed since `old`.
    pub(super) fn inherit_parts(
        &mut self,
        old: Option<&Table>,
        parent: &Table,
        child: Oid,
    ) -> Bound<()> {
        let translation = Translation(parent.positions_in(&self.table(child)));
        for index in parent
            .all_indexes()
            .filter(|it| old.is_none_or(|old| old.index(it.oid).is_none()))
        {
            self.inherit_index(parent, translation.index(index), child)?;
        }
        let is_changed = |it: &&Constraint| {
            it.index().is_none() && old.is_none_or(|old| !old.constraints.contains(it))
        };
        for constraint in parent.constraints.iter().filter(is_changed) {
            let copy = Constraint {
                rule: translation.rule(&constraint.rule),
                comment: None,
                ..constraint.clone()
            };
            self.change_table(child, |editor, child| {
                editor.inherit_constraint(copy, child)
            })?;
        }
        let is_changed = |it: &&Trigger| {
            it.level == TriggerLevel::Row && old.is_none_or(|old| !old.triggers.contains(it))
        };
        for trigger in parent.triggers.iter().filter(is_changed) {
            self.change_table(child, |editor, child| {
                let oid = copy_of(child, trigger.oid).unwrap_or_else(|| editor.new_oid());
                child.triggers.retain(|it| it.oid != oid);
                if child.triggers.iter().any(|it| it.name == trigger.name) {
                    return refuse(
                        SqlState::DUPLICATE_OBJECT,
                        format!(
                            "trigger \"{}\" for relation \"{}\" already exists",
                            trigger.name, child.name
                        ),
                    );
                }
                child.triggers.push(translation.trigger(trigger, oid));
                child.triggers.sort_by(|a, b| a.name.cmp(&b.name));
                link(child, (oid, trigger.oid));
                Ok(())
            })?;
        }
        match parent
            .triggers
            .iter()
            .all(|it| it.transition_tables == [None, None])
        {
            true => Ok(()),
            false => Err(SqlError::unsupported(
                "a transition table of a partitioned table",
            )),
        }
    }

    /// `copy` still has the OID of the parent's.
    fn inherit_constraint(&mut self, copy: Constraint, child: &mut Table) -> Bound<()> {
        let linked = copy_of(child, copy.oid);
        let is_free = |it: &Constraint| {
            child
                .partition
                .as_ref()
                .is_some_and(|own| own.original_of(it.oid).is_none())
        };
        let serves = |it: &Constraint| match linked {
            Some(oid) => it.oid == oid,
            None => {
                is_free(it)
                    && it.rule == copy.rule
                    && (it.name == copy.name || it.foreign_key().is_some())
            }
        };
        let (original, place) = (copy.oid, child.constraints.iter().position(serves));
        let oid = match place {
            Some(place) => {
                let own = &mut child.constraints[place];
                if copy.condition().is_some() {
                    own.name = copy.name;
                }
                (own.rule, own.is_validated) = (copy.rule, own.is_validated || copy.is_validated);
                own.oid
            }
            None => {
                crate::definition::constraint::check_constraint_name(child, &copy.name)?;
                let oid = self.new_oid();
                child.constraints.push(Constraint { oid, ..copy });
                oid
            }
        };
        link(child, (oid, original));
        Ok(())
    }

    /// Likewise. An index that the partition has already serves, if it is alike.
    fn inherit_index(&mut self, parent: &Table, copy: Index, child: Oid) -> Bound<()> {
        let (original, table) = (copy.oid, self.table(child));
        let is_free = |oid: &Oid| {
            table
                .partition
                .as_ref()
                .is_some_and(|it| it.original_of(*oid).is_none_or(|it| it == original))
        };
        let mut own = table.all_indexes().map(|it| it.oid).filter(is_free);
        let oid = match own.find(|it| are_alike((parent, original), (&table, *it))) {
            Some(oid) => oid,
            None => {
                let (oid, id) = (self.new_oid(), self.new_storage(table.schema));
                let copy = Index {
                    oid,
                    id,
                    state: catalog::IndexState::Ready,
                    ..copy
                };
                self.attach_copy(child, copy, kept_by(parent, original).map(|it| &it.rule))?;
                oid
            }
        };
        self.change_table(child, |_, it| link_index(parent, original, it, oid));
        Ok(())
    }
}
