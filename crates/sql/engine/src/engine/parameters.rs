//! Whether a plan suits one invocation of its statement, and the parameters as that plan takes them.
//!
//! A client is told a statement's parameter and result types when it prepares it, and goes by those
//! ever after, while the schema may change. The literals that were lifted out of a simple query are
//! still text, and are read here by the types that the plan has inferred for them.

use std::rc::Rc;
use std::slice::from_ref;
use std::sync::Arc;

use planner::Plan;
use types::wire::Format;
use types::{Array, Type, Value, wire};

use crate::{Description, Invocation, Origin};

/// The invocation's parameters as `plan` takes them, if it can.
pub(crate) fn parameters_for(plan: &Plan, invocation: Invocation<'_>) -> Option<Arc<[Value]>> {
    let (types, mut parameters) = (&plan.description.parameters, invocation.parameters.clone());
    match invocation.origin {
        Origin::Nowhere => types.is_empty().then_some(parameters),
        Origin::Bound(described) => {
            let style = || invocation.session_state.variables.style_name();
            let shared = &plan.description;
            (Rc::ptr_eq(described, shared) || described.is_met_by(shared, style))
                .then_some(parameters)
        }
        Origin::Lifted(_) => {
            let style = invocation.session_state.input_style();
            for (place, (literal, &ty)) in invocation.parameters.iter().zip(types).enumerate() {
                if let Value::Text(text) = literal
                    && ty != Type::Text
                {
                    // Only the binder knows what the `3` of `'3'::interval day` counts.
                    let is_bare = || text.contains(':') || !text.ends_with(char::is_alphabetic);
                    if ty.scalar() == Type::Interval && is_bare() {
                        return None;
                    }
                    let value = wire::read(ty, Format::Text, text.as_bytes(), &style).ok()?;
                    // A label that is not there is refused even if no row is compared with it.
                    if let Type::Enum(oid) = ty.scalar() {
                        let labels = plan.plan_context.catalog.user_type(catalog::Oid(oid))?;
                        let names = value.as_array().map_or(from_ref(&value), Array::elements);
                        let mut names = names.iter().filter_map(Value::as_text);
                        names.try_for_each(|name| labels.label_named(name).map(drop))?;
                    }
                    Arc::make_mut(&mut parameters)[place] = value;
                }
            }
            Some(parameters)
        }
    }
}

/// The invocation's parameters as `plan` takes them, if that is all that its client was told it is,
/// and they are seen to pass its checks.
pub(crate) fn parameters_if_suited(
    plan: &Plan,
    invocation: Invocation<'_>,
) -> Option<Arc<[Value]>> {
    match invocation.origin {
        Origin::Bound(described) if !suits_its_client(&plan.description, described) => None,
        _ => parameters_for(plan, invocation).filter(|it| plan.accepts_at_once(it)),
    }
}

/// Whether a client that was told of the columns of one can read the rows of the other.
pub fn have_one_shape(one: &Description, other: &Description) -> bool {
    fn shapes(it: &Description) -> Option<Vec<impl PartialEq>> {
        let columns = it.columns.as_ref()?.iter();
        Some(columns.map(|it| (&it.name, it.ty, it.modifier)).collect())
    }
    shapes(one) == shapes(other)
}

/// Whether a client that was given `described` loses nothing if the statement is `now` another.
pub(super) fn suits_its_client(now: &Rc<Description>, described: &Rc<Description>) -> bool {
    Rc::ptr_eq(now, described) || (reads_alike(described, now) && have_one_shape(described, now))
}

/// Whether every parameter that is read by the types of `then` has the value that `now` would give it.
fn reads_alike(then: &Description, now: &Description) -> bool {
    let is_text = |it| matches!(it, Type::Text | Type::Varchar);
    (then.parameters.iter().zip(&now.parameters)).all(|(then, now)| {
        let (old, new) = (then.scalar(), now.scalar());
        then == now || old.is_integer() && new.is_integer() || is_text(old) && is_text(new)
    })
}

/// Whether it was described during a migration, by types that may now read a parameter as another value.
pub(super) fn misreads_parameters(invocation: Invocation<'_>, plan: &Plan) -> bool {
    matches!(invocation.origin, Origin::Bound(described) if described.is_beside_a_migration
        && !reads_alike(described, &plan.description))
}
