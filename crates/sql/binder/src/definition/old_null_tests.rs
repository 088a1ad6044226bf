//! Below cluster version 8, `f() IS NULL` was stored as `(f()).a IS NULL AND (f()).b IS NULL`, which
//! calls `f` once for each field. Where `f` is volatile, this turns it back into one test of one call.
//!
//! Someone may write the second form on purpose. From version 8 the binder marks the row that such a
//! field is taken from, so it is left alone. Below that version the two forms were stored alike.

use std::rc::Rc;

use base::ClusterVersion;
use catalog::{Catalog, Object, Table};
use pg_catalog::Mirror;
use types::{Expr, Operation};

use super::editor::Editor;
use super::expression::is_volatile;
use crate::routine::plain_names;
use crate::scope::{Scope, Typed};

/// Whether any of the object's expressions has such a test.
pub fn has_old_null_tests(catalog: &Rc<Catalog>, object: &Object) -> bool {
    let has_one = |expr: &Expr| has_old_test(expr, catalog);
    match object {
        Object::Table(table) => table.expressions().chain(conditions(table)).any(has_one),
        Object::Routine(routine) => {
            let mut defaults = routine.parameters.iter().flat_map(|it| &it.default);
            defaults.any(|it| has_one(&it.0))
        }
        Object::UserType(it) => it.domain().is_some_and(|it| it.expressions().any(has_one)),
        _ => false,
    }
}

impl Editor<'_> {
    pub(super) fn renew_null_tests(&mut self) -> crate::Bound<()> {
        let catalog = self.names.catalog.clone();
        self.revise_expressions(|it| {
            renew(it, &catalog);
            Ok(())
        })
    }
}

fn conditions(table: &Table) -> impl Iterator<Item = &Expr> {
    table.triggers.iter().flat_map(|it| &it.condition)
}

fn has_old_test(expr: &Expr, catalog: &Rc<Catalog>) -> bool {
    whole_test(expr, catalog).is_some()
        || expr.operands().iter().any(|it| has_old_test(it, catalog))
}

fn renew(expr: &mut Expr, catalog: &Rc<Catalog>) {
    if let Some((test, row)) = whole_test(expr, catalog) {
        *expr = Expr::Apply(test, vec![row.clone()]);
    }
    if let Expr::Apply(_, operands) = expr {
        operands.iter_mut().for_each(|it| renew(it, catalog));
    }
}

/// The test and the volatile row, if `expr` makes that test of each of the row's fields in turn.
fn whole_test<'e>(expr: &'e Expr, catalog: &Rc<Catalog>) -> Option<(Operation, &'e Expr)> {
    let Expr::Apply(Operation::And, tests) = expr else {
        return None;
    };
    let (test, _, row) = field_test(tests.first()?)?;
    let is_in_turn = (0..)
        .zip(tests)
        .all(|(at, it)| field_test(it) == Some((test, at, row)));
    let is_whole = || Mirror::new(plain_names(catalog)).width_of(row) == Some(tests.len());
    (is_in_turn && is_volatile(row) && !is_marked(row) && is_whole()).then_some((test, row))
}

/// See [`Scope::mark_field_as_written`]. An earlier release never marked a row twice.
fn is_marked(row: &Expr) -> bool {
    matches!(row, Expr::Apply(mark @ Operation::Written(_), inner) if operand_of(&inner[0], *mark).is_some())
}

impl Scope<'_> {
    /// Keeps a field that a definition itself takes of `row` from being read as part of an old null test.
    pub(crate) fn mark_field_as_written(&self, row: &mut Typed) {
        if let Some(ty) = row.ty
            && self.is_unrepeatable(&row.expr)
            && !matches!(row.expr, Expr::Apply(Operation::Record, _))
            && self.resolver.cluster_version() >= ClusterVersion::V8
        {
            (0..2).for_each(|_| self.mark_type(&mut row.expr, ty));
        }
    }
}

/// Takes `(row).field IS [NOT] NULL` apart, into that test of a whole row, the field's place and the row.
fn field_test(expr: &Expr) -> Option<(Operation, usize, &Expr)> {
    let (test, is_null) = match operand_of(expr, Operation::Not) {
        Some(is_null) => (Operation::RowIsNotNull, is_null),
        None => (Operation::RowIsNull, expr),
    };
    match operand_of(is_null, Operation::IsNull)? {
        Expr::Apply(Operation::Field(at), row) => Some((test, *at, row.first()?)),
        _ => None,
    }
}

fn operand_of(expr: &Expr, wanted: Operation) -> Option<&Expr> {
    match expr {
        Expr::Apply(operation, operands) if *operation == wanted => operands.first(),
        _ => None,
    }
}
