//! Finds the overloads that no spelling can keep a stored call from.
//!
//! A call of `kind(anyelement)` on an integer can no longer be written once there is a `kind(int)`. So
//! a dump must make that rival only after whatever holds the call, as it was made in the first place.

use std::collections::BTreeSet;

use catalog::{Caller, Namespace, Object, Oid, ParameterMode};
use parser::ast::{Call, QualifiedName};
use types::signature::Pattern;
use types::{Expr, Value};

use super::Owner;
use crate::routine::{read_templates, rivals_of};
use crate::scope::Typed;

/// The [`catalog::RivalFinder`].
pub fn rivals(names: &Namespace, caller: Caller<'_>) -> BTreeSet<Oid> {
    let bound = match caller {
        Caller::Expression(expr) => return in_expression(names, expr),
        Caller::Text(Object::View(it)) => Owner::View(it).bind(&it.query, names),
        Caller::Text(Object::Routine(it)) => {
            (it.standard_text()).and_then(|text| Owner::Routine(it).bind(text, names))
        }
        Caller::Text(_) => None,
    };
    let calls = bound.iter().flat_map(|it| &it.1.routine_calls);
    let rivals = calls.flat_map(|(oid, call, given)| rivals_of(*oid, call, given, &names.catalog));
    rivals.collect()
}

/// Beside a namesake, an expression's call is printed with all of its arguments.
fn in_expression(names: &Namespace, expr: &Expr) -> BTreeSet<Oid> {
    let within = expr.operands().iter();
    let mut found = BTreeSet::from_iter(within.flat_map(|it| in_expression(names, it)));
    if let Expr::Apply(operation, operands) = expr
        && let Some(routine) =
            (operation.routine()).and_then(|it| names.catalog.routine(Oid(it.oid)))
    {
        let templates = operands.get(routine.inputs().count()..).unwrap_or_default();
        let templates = Vec::from_iter(templates.iter().flat_map(|it| it.evaluate_alone(&[])));
        let settled = read_templates(&templates).next().unwrap_or_default();
        let argument = |(place, it): (usize, &catalog::Parameter)| {
            let (ty, modifier) = match it.ty.pattern() {
                Pattern::Exactly(ty) => (ty, it.ty.modifier()),
                _ => settled.get(place).map(|it| (it.1.ty, it.1.modifier))?,
            };
            let value = Typed::new(Expr::Constant(Value::Null), ty);
            Some(Typed { modifier, ..value })
        };
        let given = Vec::from_iter(routine.inputs().enumerate().filter_map(argument));
        let (schema, name) = (None, routine.name.clone());
        let call = Call {
            is_variadic: routine
                .inputs()
                .any(|it| it.mode == ParameterMode::Variadic),
            ..Call::plain(QualifiedName { schema, name }, Vec::new())
        };
        found.extend(rivals_of(routine.oid, &call, &given, &names.catalog));
    }
    found
}
