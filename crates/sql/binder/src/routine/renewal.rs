//! A call that was stored below cluster version 7 lacks the domains and the collation of its arguments.

use std::rc::Rc;

use catalog::{Catalog, Namespace, Table};
use pg_catalog::Mirror;
use types::{Expr, Type};

use crate::inputs::{Inference, Inputs};
use crate::scope::{Clause, Scope};

/// An expression over `table`, of type `ty`, with those. It stays as it is unless binding its text again
/// changes nothing else.
pub fn with_renewed_calls(expr: &Expr, ty: Type, table: &Rc<Table>, catalog: &Rc<Catalog>) -> Expr {
    if !expr.contains(&|it| it.routine().is_some()) {
        return expr.clone();
    }
    let names = Namespace {
        catalog: catalog.clone(),
        path: Default::default(),
        actor: Default::default(),
        zone: Default::default(),
        dates: Default::default(),
        intervals: Default::default(),
        now: None,
        cluster_version: base::ClusterVersion::V7,

        vintage: types::Vintage::New,
    };
    let mut inputs = Inputs::new(&[], Inference::FirstUse);
    let mut scope = Scope::new(&names, &mut inputs);
    scope.marks_omissions = true;
    scope.enter(Clause::Stored("index expressions"));
    scope.add_table(table, None);
    let written = parser::parse_expression(&Mirror::new(names.clone()).spell(table, expr, ty));
    match written.and_then(|it| scope.bind(&it)).map(|it| it.expr) {
        Ok(new) if new.unmarked() != expr.unmarked() && new.as_written() == expr.as_written() => {
            new
        }
        _ => expr.clone(),
    }
}
