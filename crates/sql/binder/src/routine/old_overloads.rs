//! The choice among overloads under [`catalog::Rules::Version6`], which takes a domain for its base type.

use std::rc::Rc;

use catalog::Routine;
use parser::ast::Call;
use types::signature::{self, Overload};

use super::overloads::{Reading, domain_of};
use crate::Bound;
use crate::coerce::types_of;
use crate::scope::Typed;

/// See [`super::overloads::choose`].
pub(super) fn choose(
    call: &Call,
    routines: Vec<Rc<Routine>>,
    arguments: &[Typed],
) -> Bound<Option<Reading>> {
    // Of two that want the same types, the one with more of the right domains wins, and then the one without VARIADIC.
    let merit = |it: &Reading| {
        let pairs = it.domains().into_iter().zip(arguments);
        (
            pairs.filter(|it| it.0 == domain_of(it.1)).count(),
            !it.gathers,
        )
    };
    let mut readings: Vec<Reading> = Vec::new();
    for new in (routines.into_iter()).filter_map(|it| Reading::new(it, call, arguments.len())) {
        let is_rival = |it: &Reading| it.patterns == new.patterns;
        let wins =
            |it: &Reading| it.routine.schema != new.routine.schema || merit(it) > merit(&new);
        if !readings.iter().any(|it| is_rival(it) && wins(it)) {
            readings.retain(|it| !is_rival(it) || merit(it) == merit(&new));
            readings.push(new);
        }
    }
    let is_bare = call.function.schema.is_none();
    if readings.is_empty() && is_bare {
        return Ok(None);
    }
    let overloads = Vec::from_iter(readings.iter().map(|it| Overload {
        patterns: it.patterns.clone(),
        domains: Vec::new(),
    }));
    let (name, with_library) = (call.function.to_string(), is_bare && call.names.is_empty());
    let chosen = signature::choose_routine(&name, with_library, &overloads, &types_of(arguments))?;
    Ok(chosen.map(|place| readings.swap_remove(place)))
}
