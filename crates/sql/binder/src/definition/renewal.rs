//! Brings up to date what earlier releases defined.
//!
//! | what is old | stored below version | what its renewal does |
//! |---|---|---|
//! | a standard body has no bindings | 7 | stores those that it has now |
//! | a stored call lacks its arguments' domains and collation | 7 | binds it again |
//! | an index on a routine has entries by the old rules | 7 | builds it again |
//! | a generated column may have values by the old rules | 7 | [names it](doubtful_columns), and keeps the values |
//! | a null test calls a volatile function for each field | 8 | [tests the whole row](super::old_null_tests) |
//!
//! The first three store only what version 7 may, so they need not wait for finalizing. Each step
//! changes nothing if it has been taken already.

use std::rc::Rc;

use base::ClusterVersion;
use catalog::{Catalog, Column, Constraint, Form, IndexState, Object, Oid, Routine, Rule, Source};
use catalog::{Table, UserType, calls_a_routine};
use types::{Expr, Operation};

use super::editor::Editor;
use super::index::index_mut;
pub use super::old_null_tests::has_old_null_tests;
use crate::Bound;
use crate::indexed::Reaches;
use crate::routine::{renew_calls_in, renew_index};
use crate::scope::Typed;

/// One step of the migration.
#[derive(Clone, Copy, Debug)]
pub enum Renewal {
    /// Renews a routine, a domain, or a table that is no partition together with its partitions.
    Definition(Oid),
    /// Notes that a table [is renewed](Table::is_renewed), once its definition is.
    Finish(Oid),
    /// Renews every [old null test](has_old_null_tests) in the database. It needs version 8.
    NullTests,
}

/// Whether [`Renewal::Definition`] may have anything to do for this object, or for this partition.
pub fn is_old(catalog: &Rc<Catalog>, object: &Object) -> bool {
    match object {
        Object::Table(it) => it.may_be_old() && renewed_table(it, catalog).is_some(),
        Object::Routine(it) => it.is_unbound() || renewed_routine(it, catalog).is_some(),
        Object::UserType(it) => renewed_domain(it, catalog).is_some(),
        _ => false,
    }
}

/// The generated columns whose routines use anything for which the old rules gave another result.
///
/// Their stored values may be wrong. But one that differs from today's result may also be right, since it
/// outlasts a change to its function, as in PostgreSQL. Only the table's owner can tell, so none is overwritten.
pub fn doubtful_columns<'t>(table: &'t Table, catalog: &Catalog) -> Vec<(usize, &'t Expr)> {
    let mut reaches = Reaches::new(catalog);
    let generated = table
        .visible_columns()
        .filter_map(|(at, it)| match &it.source {
            Source::Generated(value) if calls_a_routine(value) => Some((at, value)),
            _ => None,
        });
    let mut is_doubtful = |value: &Expr| {
        let called = catalog.routines_in(value);
        // The calls of one expression shared one search path.
        called.iter().any(|it| it.schema != called[0].schema)
            || reaches
                .of_expressions(table, [value])
                .differs_by_old_rules()
    };
    generated.filter(|it| is_doubtful(it.1)).collect()
}

impl Editor<'_> {
    pub(super) fn renew(&mut self, renewal: Renewal) -> Bound<()> {
        let catalog = self.names.catalog.clone();
        match renewal {
            Renewal::Definition(oid) => match catalog.object(oid) {
                Some(Object::Table(root)) => {
                    (catalog.with_descendants(&root)).for_each(|it| self.renew_table(it));
                }
                Some(Object::Routine(routine)) => self.renew_routine(&routine)?,
                Some(Object::UserType(it)) if let Some(new) = renewed_domain(&it, &catalog) => {
                    self.put(new);
                    self.renew_copies_of(oid)?;
                }
                _ => {}
            },
            Renewal::Finish(oid) if catalog.table(oid).is_some_and(|it| it.may_be_old()) => {
                self.change_table(oid, |_, table| table.is_renewed = true);
            }
            Renewal::Finish(_) => {}
            Renewal::NullTests => self.renew_null_tests()?,
        }
        Ok(())
    }

    fn renew_table(&mut self, old: &Rc<Table>) {
        let Some(mut table) = renewed_table(old, &self.names.catalog) else {
            return;
        };
        for index in &old.indexes {
            let new = index_mut(&mut table, index.oid);
            if index.awaits_renewal() || new != index {
                (new.id, new.state) = (self.new_storage(old.schema), IndexState::Ready);
                self.outdated.insert(index.oid);
            }
        }
        self.put(table);
    }

    fn renew_routine(&mut self, routine: &Rc<Routine>) -> Bound<()> {
        // Whoever acts as a routine's owner stores its bindings with any definition.
        self.keeping_bodies_of([routine], |_| Ok(()))?;
        let bound = self.catalog().routine(routine.oid).unwrap_or(routine);
        if let Some(new) = renewed_routine(bound, &self.names.catalog) {
            self.put(new);
        }
        Ok(())
    }

    /// A table that calls its first routine from now on has nothing to renew.
    pub(super) fn mark_tables_with_nothing_old(&mut self) {
        if self.names.cluster_version < ClusterVersion::V8 {
            return;
        }
        for oid in self.touched.clone() {
            let [was_old, seems_old] = [self.before(), self.catalog()]
                .map(|catalog| catalog.table(oid).is_some_and(|it| it.may_be_old()));
            if seems_old && !was_old {
                self.change_table(oid, |_, table| table.is_renewed = true);
            }
        }
    }
}

/// `None` if its calls are up to date, and none of its indexes awaits renewal.
fn renewed_table(old: &Rc<Table>, catalog: &Rc<Catalog>) -> Option<Table> {
    let mut new = Table::clone(old);
    for column in &mut new.columns {
        if let Source::Default(value) | Source::Generated(value) = &mut column.source {
            renew_calls_in(value, (old, None), catalog);
        }
    }
    checks(&mut new.constraints).for_each(|it| renew_calls_in(it, (old, None), catalog));
    (new.indexes.iter_mut()).for_each(|it| renew_index(it, old, catalog));
    for condition in new.triggers.iter_mut().flat_map(|it| &mut it.condition) {
        renew_calls_in(condition, (&with_columns_twice(old), None), catalog);
    }
    (new != **old || old.indexes.iter().any(|it| it.awaits_renewal())).then_some(new)
}

/// The row that a trigger's condition reads: each column as it was, and then as it is to be.
fn with_columns_twice(table: &Table) -> Rc<Table> {
    let twice = table.columns.iter().flat_map(|it| [it, it]).zip(1..);
    let columns = twice.map(|(column, number)| Column {
        name: format!("c{number}"),
        number,
        ..column.clone()
    });
    Rc::new(Table {
        columns: columns.collect(),
        ..Table::clone(&no_table())
    })
}

fn renewed_routine(old: &Routine, catalog: &Rc<Catalog>) -> Option<Routine> {
    let defaults = old.parameters.iter().flat_map(|it| &it.default);
    defaults.into_iter().find(|it| calls_a_routine(&it.0))?;
    let mut new = old.clone();
    for (value, _) in new.parameters.iter_mut().flat_map(|it| &mut it.default) {
        renew_calls_in(value, (&no_table(), None), catalog);
    }
    (new != *old).then_some(new)
}

fn renewed_domain(named: &UserType, catalog: &Rc<Catalog>) -> Option<UserType> {
    let old = named
        .domain()
        .filter(|it| it.expressions().any(calls_a_routine))?;
    let subject = Typed {
        modifier: old.modifier,
        ..Typed::new(Expr::Apply(Operation::Subject(old.ty), Vec::new()), old.ty)
    };
    let mut new = old.clone();
    for value in new.default.iter_mut().chain(checks(&mut new.constraints)) {
        renew_calls_in(value, (&no_table(), Some(&subject)), catalog);
    }
    (new != *old).then(|| UserType {
        form: Form::Domain(new),
        ..named.clone()
    })
}

fn checks(constraints: &mut [Constraint]) -> impl Iterator<Item = &mut Expr> {
    constraints.iter_mut().filter_map(|it| match &mut it.rule {
        Rule::Check(condition) => Some(condition),
        _ => None,
    })
}

/// For an expression that reads no row.
fn no_table() -> Rc<Table> {
    Rc::new(Table::new(Oid(0), Oid(0), "", Oid(0), base::TableId(0)))
}
