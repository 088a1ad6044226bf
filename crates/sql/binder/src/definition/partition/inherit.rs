//! What a partition has from its parent: columns, checks, foreign keys, indexes and row triggers.
//!
//! Whatever gives the parent one hands it down at once. A table that is attached is given them all.

use catalog::{
    Column, Constraint, Index, Oid, Rule, Source, Table, Trigger, TriggerLevel, repositioned,
};
use types::{Expr, Operation, SqlState};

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

    fn trigger(&self, trigger: &Trigger) -> Trigger {
        let in_either_row = |at: usize| Some(2 * self.0[at / 2]? + at % 2);
        let condition = trigger
            .condition
            .as_ref()
            .map(|it| repositioned(it, &in_either_row));
        Trigger {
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

/// A table that is attached must already be held to its parent's checks and generation expressions.
pub fn check_rules(parent: &Table, child: &Table) -> Bound<()> {
    let translation = Translation(parent.positions_in(child));
    let is_same = |its: &Expr, own: &Expr| mean_the_same(&translation.expr(its), own);
    for (column, place) in parent.columns.iter().zip(&translation.0) {
        if let Source::Generated(its) = &column.source
            && let Some(Source::Generated(own)) = place.map(|at| &child.columns[at].source)
            && !is_same(its, own)
        {
            let message = format!(
                "column \"{}\" in child table has a conflicting generation expression",
                column.name
            );
            return refuse(SqlState::DATATYPE_MISMATCH, message);
        }
    }
    for (name, its) in
        (parent.constraints.iter()).filter_map(|it| Some((&it.name, it.condition()?)))
    {
        let message = match child.constraint_named(name).and_then(Constraint::condition) {
            Some(own) if is_same(its, own) => continue,
            Some(_) => format!(
                "child table \"{}\" has different definition for check constraint \"{name}\"",
                child.name
            ),
            None => format!("child table is missing constraint \"{name}\""),
        };
        return refuse(SqlState::DATATYPE_MISMATCH, message);
    }
    Ok(())
}

fn mean_the_same(a: &Expr, b: &Expr) -> bool {
    a.unmarked().without_guards() == b.unmarked().without_guards()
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
    let essence = |mut it: Index| {
        let values = it.keys.iter_mut().map(|key| &mut key.value);
        for expr in values.chain(&mut it.predicate) {
            *expr = expr.without_guards();
            forget_omissions(expr);
        }
        (it.keys, it.included, it.predicate, it.uniqueness, it.method)
    };
    essence(Translation(parent.positions_in(child)).index(original)) == essence(copy.clone())
        && copy.is_complete()
        && kept_by(child, copy.oid).is_some() >= kept_by(parent, original.oid).is_some()
}

/// A call that was stored below cluster version 7 does not say which arguments it left out.
fn forget_omissions(expr: &mut Expr) {
    if let Expr::Apply(operation, operands) = expr {
        operands.iter_mut().for_each(forget_omissions);
        if *operation == Operation::Omitted {
            *expr = operands.swap_remove(0);
        }
    }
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
        inherited.retain(|it| it.0 != pair.0);
        inherited.push(pair);
    }
}

fn copy_of(child: &Table, original: Oid) -> Option<Oid> {
    child.partition.as_ref()?.copy_of(original)
}

impl Editor<'_> {
    /// Gives a descendant the column that has just been added to `ancestor`, and its rows the same values.
    pub(super) fn inherit_last_column(&mut self, ancestor: &Table, oid: Oid) -> Bound<()> {
        let column = ancestor.columns.last().expect("it has just been added");
        if let Source::Identity(..) = column.source {
            return refuse(
                SqlState::INVALID_TABLE_DEFINITION,
                "cannot recursively add identity column to table that has child tables",
            );
        }
        let table = self.table(oid);
        let copy = Column {
            source: Translation(ancestor.positions_in(&table)).source(&column.source),
            ..column.clone()
        };
        self.change_table(oid, |_, it| append(it, copy))?;
        self.fill_column(oid, table.columns.len());
        Ok(())
    }

    /// Gives a table's descendants one of its indexes, constraints or triggers.
    pub fn hand_down(&mut self, table: Oid, part: Oid) -> Bound<()> {
        let top = self.table(table);
        let constraint = top.constraints.iter().find(|it| it.oid == part);
        self.hand_down_as(table, part, constraint.map(|it| &*it.name))
    }

    fn hand_down_as(&mut self, table: Oid, part: Oid, name: Option<&str>) -> Bound<()> {
        let parent = self.table(table);
        let partitions = Vec::from_iter(self.catalog().partitions_of(&parent).map(|it| it.oid));
        (partitions.into_iter()).try_for_each(|it| self.inherit(&parent, (part, name), it))
    }

    /// Gives it to one partition, and to those of that. A constraint comes with the name that it had
    /// at the top, since a level in between may have had to give it another. Without one, as
    /// when a table is attached, those below take the name that this partition gives it.
    pub(super) fn inherit(
        &mut self,
        parent: &Table,
        (part, name): (Oid, Option<&str>),
        child: Oid,
    ) -> Bound<()> {
        let translation = Translation(parent.positions_in(&self.table(child)));
        // The constraint of a key comes with its index.
        let constraint =
            (parent.constraints.iter()).find(|it| it.oid == part && it.index().is_none());
        let copy = if let Some(index) = parent.index(part) {
            self.inherit_index(parent, translation.index(index), child)?
        } else if let Some(constraint) = constraint {
            let copy = Constraint {
                name: name.unwrap_or(&constraint.name).to_owned(),
                rule: translation.rule(&constraint.rule),
                comment: None,
                ..constraint.clone()
            };
            self.change_table(child, |editor, it| editor.inherit_constraint(copy, it))?
        } else if let Some(trigger) = parent
            .trigger(part)
            .filter(|it| it.level == TriggerLevel::Row)
        {
            let copy = translation.trigger(trigger);
            self.change_table(child, |editor, it| editor.inherit_trigger(parent, copy, it))?
        } else {
            return Ok(());
        };
        match name {
            Some(_) => self.hand_down_as(child, copy, name),
            None => self.hand_down(child, copy),
        }
    }

    /// `copy` still has the OID of the parent's. It takes the place of any earlier copy, and of one by
    /// its name that has outlived its original. Returns its own OID.
    fn inherit_trigger(&mut self, parent: &Table, copy: Trigger, child: &mut Table) -> Bound<Oid> {
        let partition = child.partition.as_ref().expect("it is a partition");
        let gives_way = |it: &&Trigger| {
            partition.original_of(it.oid).is_some_and(|original| {
                original == copy.oid || (it.name == copy.name && parent.trigger(original).is_none())
            })
        };
        let (oid, comment) = match child.triggers.iter().find(gives_way) {
            Some(it) => (it.oid, it.comment.clone()),
            None => (self.new_oid(), None),
        };
        child.triggers.retain(|it| it.oid != oid);
        crate::definition::trigger::check_name(child, &copy.name)?;
        link(child, (oid, copy.oid));
        child.triggers.push(Trigger {
            oid,
            comment,
            ..copy
        });
        child.triggers.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(oid)
    }

    /// Likewise. A constraint that the partition has already serves, if it is alike.
    fn inherit_constraint(&mut self, mut copy: Constraint, child: &mut Table) -> Bound<Oid> {
        let linked = copy_of(child, copy.oid);
        let is_alike = |it: &Constraint| match it.condition().zip(copy.condition()) {
            Some((own, its)) => it.name == copy.name && mean_the_same(own, its),
            None => it.rule == copy.rule,
        };
        let serves = |it: &Constraint| match linked {
            Some(oid) => it.oid == oid,
            None => !child.inherits(it.oid) && is_alike(it),
        };
        let (original, place) = (copy.oid, child.constraints.iter().position(serves));
        let oid = match place {
            Some(place) => {
                let own = &mut child.constraints[place];
                if own.condition().is_some()
                    && (own.is_no_inherit || copy.is_validated && !own.is_validated)
                {
                    let kind = if own.is_no_inherit {
                        "non-inherited"
                    } else {
                        "NOT VALID"
                    };
                    let message = format!(
                        "constraint \"{}\" conflicts with {kind} constraint on relation \"{}\"",
                        own.name, child.name
                    );
                    return refuse(SqlState::INVALID_OBJECT_DEFINITION, message);
                }
                own.is_validated |= copy.is_validated;
                own.oid
            }
            None => {
                if let Some(key) = copy.foreign_key()
                    && child.constraint_named(&copy.name).is_some()
                {
                    let columns =
                        Vec::from_iter(key.columns.iter().map(|at| &*child.columns[*at].name));
                    copy.name = self.constraint_name(child, &columns, "fkey");
                }
                crate::definition::constraint::check_constraint_name(child, &copy.name)?;
                let oid = self.new_oid();
                child.constraints.push(Constraint { oid, ..copy });
                oid
            }
        };
        link(child, (oid, original));
        Ok(oid)
    }

    /// Likewise for an index.
    fn inherit_index(&mut self, parent: &Table, copy: Index, child: Oid) -> Bound<Oid> {
        let (original, table) = (copy.oid, self.table(child));
        let mut free = table
            .all_indexes()
            .map(|it| it.oid)
            .filter(|it| !table.inherits(*it));
        let alike = || free.find(|it| are_alike((parent, original), (&table, *it)));
        let oid = match copy_of(&table, original).or_else(alike) {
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
        self.change_table(child, |_, it| {
            link_index(parent, original, it, oid);
            // A mere unique constraint may serve for a primary key.
            for (column, place) in parent.columns.iter().zip(parent.positions_in(it)) {
                (place.into_iter()).for_each(|at| it.columns[at].is_not_null |= column.is_not_null);
            }
        });
        Ok(oid)
    }
}
