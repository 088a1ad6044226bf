//! A call that was stored below cluster version 7 lacks the domains and the collation of its arguments.

use std::rc::Rc;

use catalog::{Catalog, Index, Namespace, Table, calls_a_routine};
use pg_catalog::Mirror;
use types::{Collation, Expr, Operation, Type};

use crate::inputs::{Inference, Inputs};
use crate::scope::{Clause, Scope, Typed};

/// What an expression may read: a table's row, and in a domain's check `VALUE`.
type Readable<'a> = (&'a Rc<Table>, Option<&'a Typed>);

/// An expression over `table`, of type `ty`, with those. It stays as it is unless binding its text again
/// changes nothing else.
pub fn with_renewed_calls(expr: &Expr, ty: Type, table: &Rc<Table>, catalog: &Rc<Catalog>) -> Expr {
    bound_again(expr, ty, (table, None), catalog).unwrap_or_else(|| expr.clone())
}

/// An index with old calls is of use to no query, since those differ from the query's.
pub(crate) fn renew_index(index: &mut Index, table: &Rc<Table>, catalog: &Rc<Catalog>) {
    let keys = index.keys.iter_mut().map(|it| (&mut it.value, it.ty));
    for (expr, ty) in keys.chain(index.predicate.iter_mut().map(|it| (it, Type::Boolean))) {
        *expr = with_renewed_calls(expr, ty, table, catalog);
    }
}

/// Renews each call in `expr` by itself, and so keeps whatever storing the value has added around those.
pub(crate) fn renew_calls_in(expr: &mut Expr, readable: Readable<'_>, catalog: &Rc<Catalog>) {
    if let Expr::Apply(operation, _) = expr
        && let Some(call) = operation.routine()
    {
        if let Some(new) = bound_again(expr, call.returns, readable, catalog) {
            *expr = new;
        }
    } else if let Expr::Apply(operation, operands) = expr {
        // The guards that follow a value are copies of its domain's, and are renewed with that.
        let own = match operation {
            Operation::Guarded(..) => &mut operands[..1],
            _ => operands,
        };
        (own.iter_mut()).for_each(|it| renew_calls_in(it, readable, catalog));
    }
}

/// `None` unless that adds to its calls, and changes nothing else.
fn bound_again(
    expr: &Expr,
    ty: Type,
    (table, subject): Readable<'_>,
    catalog: &Rc<Catalog>,
) -> Option<Expr> {
    if !calls_a_routine(expr) {
        return None;
    }
    let names = plain_names(catalog);
    let mut inputs = Inputs::new(&[], Inference::FirstUse);
    let mut scope = Scope::new(&names, &mut inputs);
    scope.subject = subject.cloned();
    scope.enter(Clause::Stored("index expressions"));
    scope.add_table(table, None);
    let written = parser::parse_expression(&Mirror::new(names.clone()).spell(table, expr, ty));
    let new = scope.bind(&written.ok()?).ok()?.expr;
    let has_gained = additions(&new.unmarked()) != additions(&expr.unmarked());
    (has_gained && new.as_written() == expr.as_written()).then_some(new)
}

/// The names of a catalog as version 7 has them, with no search path and no session's settings.
pub(crate) fn plain_names(catalog: &Rc<Catalog>) -> Namespace {
    Namespace {
        replication_role: catalog::ReplicationRole::Origin,
        catalog: catalog.clone(),
        path: Default::default(),
        actor: Default::default(),
        zone: Default::default(),
        dates: Default::default(),
        intervals: Default::default(),
        now: None,
        cluster_version: base::ClusterVersion::V7,
        vintage: types::Vintage::New,
    }
}

/// Part of what binding adds to an expression's text.
#[derive(PartialEq)]
enum Addition {
    Call(Option<Collation>),
    /// A value is held to a domain, by so many guards.
    Domain(Operation, usize),
    /// A column or a constant. A polymorphic call has one for each modifier that it carries.
    Leaf,
}

/// In the order of the text. Binding a printed expression may repeat a cast, which changes nothing here.
fn additions(expr: &Expr) -> Vec<Addition> {
    let Expr::Apply(operation, operands) = expr else {
        return vec![Addition::Leaf];
    };
    if let Operation::Guarded(..) = operation {
        let mut inner = additions(&operands[0]);
        if !matches!(inner.first(), Some(Addition::Domain(it, _)) if it == operation) {
            inner.insert(0, Addition::Domain(*operation, operands.len() - 1));
        }
        return inner;
    }
    let call = operation.routine().map(|it| Addition::Call(it.collation));
    (call.into_iter().chain(operands.iter().flat_map(additions))).collect()
}
