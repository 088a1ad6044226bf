//! Tells whether a routine that is not volatile may call one that is, as PostgreSQL allows.
//!
//! A quoted body is bound only as it runs. So every word in it counts as a call of all the functions
//! and views of that name, built in or in any schema. A routine is cleared only if none of those is volatile,
//! and if it runs no query that is not in its text. A false alarm costs speed. A miss would let its calls be
//! hoisted or made ahead of their turn.

use std::collections::BTreeSet;

use catalog::{Body, Catalog, Oid, Routine, RoutineKind, Support};
use types::{Expr, Function, Operation, Type, Volatility};

/// As in PostgreSQL, a longer name is cut short.
const MAX_NAME_BYTES: usize = 63;
/// With these, PL/pgSQL runs a query that need not be in its body.
const INDIRECTIONS: [&str; 3] = ["execute", "fetch", "move"];

pub(crate) fn may_call_volatile(routine: Oid, catalog: &Catalog) -> bool {
    let (mut seen, mut unseen) = (BTreeSet::new(), vec![routine]);
    unseen.extend(calls_of_domains(catalog));
    while let Some(oid) = unseen.pop() {
        if !seen.insert(oid) {
            continue;
        }
        match used_by(oid, catalog) {
            Some(callees) if !is_volatile_itself(oid, catalog) => unseen.extend(callees),
            _ => return true,
        }
    }
    false
}

/// Whether a routine or a view is marked as volatile, or may call a built-in function that is.
fn is_volatile_itself(oid: Oid, catalog: &Catalog) -> bool {
    let is_volatile = |operation| matches!(operation, Operation::Service(it) if it.volatility() == Volatility::Volatile);
    let names_one = |text: &str| {
        words_of(&text.to_ascii_lowercase())
            .flat_map(Function::named)
            .any(|function| function.operation(Type::Record).is_some_and(is_volatile))
    };
    let Some(routine) = catalog.routine(oid) else {
        return catalog.view(oid).is_some_and(|it| names_one(&it.query));
    };
    let mut defaults = routine.parameters.iter().flat_map(|it| &it.default);
    routine.is_volatile()
        || defaults.any(|it| it.0.contains(&is_volatile))
        || match &routine.body {
            Body::PlPgSql(text) | Body::Sql(text) | Body::Standard { text, .. } => names_one(text),
            Body::Aggregate(_) => false,
        }
}

/// The objects that a routine or a view may use directly. `None` if it may use any, as a body in PL/pgSQL
/// may that has one of the [`INDIRECTIONS`].
fn used_by(oid: Oid, catalog: &Catalog) -> Option<Vec<Oid>> {
    match (catalog.routine(oid), catalog.view(oid)) {
        (Some(routine), _) => callees_of(routine, catalog),
        (_, Some(view)) => named_in(&view.query, &[], catalog).map(|mut named| {
            named.extend(&view.mentions);
            named.extend(view.sources.iter().map(|it| it.relation));
            named
        }),
        _ => Some(Vec::new()),
    }
}

/// The routines that domains' checks call. Those run wherever a value is converted, which takes no
/// mention of a domain's name.
pub(crate) fn calls_of_domains(catalog: &Catalog) -> Vec<Oid> {
    let domains = catalog.user_types().filter_map(|it| it.domain());
    calls_in(
        domains
            .flat_map(|it| &it.constraints)
            .filter_map(|it| it.condition()),
    )
}

/// The pieces of `text` that could be unquoted names.
pub(crate) fn words_of(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| it.is_ascii() && !it.is_alphanumeric() && !"_$".contains(it))
}

/// The routines that these call directly.
pub(crate) fn calls_in<'e>(exprs: impl IntoIterator<Item = &'e Expr>) -> Vec<Oid> {
    let (mut calls, mut unseen) = (Vec::new(), Vec::from_iter(exprs));
    while let Some(expr) = unseen.pop() {
        unseen.extend(expr.operands());
        if let Expr::Apply(operation, _) = expr {
            calls.extend(operation.routine().map(|it| Oid(it.oid)));
        }
    }
    calls
}

fn callees_of(routine: &Routine, catalog: &Catalog) -> Option<Vec<Oid>> {
    let defaults = routine.parameters.iter().flat_map(|it| &it.default);
    let mut callees = calls_in(defaults.map(|it| &it.0));
    match &routine.body {
        Body::PlPgSql(text) => callees.extend(named_in(text, &INDIRECTIONS, catalog)?),
        Body::Sql(text) => callees.extend(named_in(text, &[], catalog)?),
        Body::Standard {
            text,
            mentions,
            bindings,
            ..
        } => {
            callees.extend(named_in(text, &[], catalog)?.iter().chain(mentions));
            callees.extend(
                bindings
                    .iter()
                    .flat_map(|it| &it.sources)
                    .map(|it| it.relation),
            );
        }
        Body::Aggregate(it) => {
            for support in it.finish.iter().chain([&it.transition]) {
                if let Support::Routine(oid) = support {
                    callees.push(*oid);
                }
            }
        }
    }
    Some(callees)
}

/// The functions and views whose names are in `text`. `None` if it has a name with an escape, or any
/// of the `indirections`.
pub(crate) fn named_in(text: &str, indirections: &[&str], catalog: &Catalog) -> Option<Vec<Oid>> {
    let folded = text.to_ascii_lowercase();
    let mut names = BTreeSet::new();
    for name in words_of(&folded).chain(text.split('"')) {
        base::effort::progress(MAX_NAME_BYTES + name.len());
        names.insert(&name[..name.floor_char_boundary(MAX_NAME_BYTES)]);
    }
    let has_escape = folded.contains("\"\"") || folded.contains("u&\"");
    if has_escape || indirections.iter().any(|it| names.contains(it)) {
        return None;
    }
    let routines = names.iter().flat_map(|it| catalog.routines_named(it));
    let routines = routines.filter(|it| is_for_queries(it)).map(|it| it.oid);
    let views = (catalog.views()).inspect(|_| base::effort::progress(MAX_NAME_BYTES));
    let views = views.filter(|it| names.contains(&*it.name));
    Some(routines.chain(views.map(|it| it.oid)).collect())
}

fn is_for_queries(routine: &Routine) -> bool {
    routine.kind != RoutineKind::Procedure && !routine.returns.is_trigger()
}
