//! Which of a name's routines a call means, and which argument goes to which parameter.

use std::rc::Rc;

use catalog::{Parameter, ParameterMode, Routine, RoutineKind};
use parser::ast::{Call, QualifiedName};
use types::signature::{self, Pattern};

use crate::Bound;
use crate::coerce::types_of;
use crate::query::Views;
use crate::scope::{Scope, Typed};

/// One way to read a call.
pub(super) struct Reading {
    pub routine: Rc<Routine>,
    /// For each argument, the place of its parameter among those that are [`passed`].
    pub places: Vec<usize>,
    /// Likewise, the type that it must have.
    pub patterns: Vec<Pattern>,
    /// Whether the last arguments are to be gathered into an array.
    pub gathers: bool,
}

/// The parameters that a call gives arguments for. CALL gives them for its outputs too.
pub(super) fn passed(routine: &Routine) -> Vec<&Parameter> {
    let is_passed = |it: &&Parameter| it.mode.is_input() || routine.kind == RoutineKind::Procedure;
    routine.parameters.iter().filter(is_passed).collect()
}

impl Reading {
    fn new(routine: Rc<Routine>, call: &Call, count: usize) -> Option<Self> {
        let parameters = passed(&routine);
        let gathers = !call.is_variadic
            && count >= parameters.len()
            && parameters
                .last()
                .is_some_and(|it| it.mode == ParameterMode::Variadic);
        if if gathers {
            !call.names.is_empty()
        } else {
            count > parameters.len()
        } {
            return None;
        }
        let mut places =
            Vec::from_iter((0..count - call.names.len()).map(|it| it.min(parameters.len() - 1)));
        for name in &call.names {
            let place = parameters.iter().position(|it| it.name == *name);
            places.push(place.filter(|it| !places.contains(it))?);
        }
        if (0..parameters.len()).any(|it| !places.contains(&it) && parameters[it].default.is_none())
        {
            return None;
        }
        let pattern = |&place: &usize| match parameters[place].ty.pattern() {
            whole if !gathers || place + 1 < parameters.len() => whole,
            Pattern::Exactly(array) => Pattern::Exactly(array.scalar()),
            Pattern::AnyArray => Pattern::AnyElement,
            _ => Pattern::AnyCompatible,
        };
        let patterns = places.iter().map(pattern).collect();
        Some(Self {
            routine,
            places,
            patterns,
            gathers,
        })
    }

    /// Decides between two that want the same types: by their domains, and then against VARIADIC.
    fn merit(&self, arguments: &[Typed]) -> (usize, bool) {
        let (parameters, pairs) = (passed(&self.routine), self.places.iter().zip(arguments));
        let domain = |it: &Typed| it.modifier.filter(|it| it.as_domain().is_some());
        (
            pairs
                .filter(|(place, it)| parameters[**place].ty.modifier() == domain(it))
                .count(),
            !self.gathers,
        )
    }
}

impl Scope<'_> {
    /// A view goes on calling the routines that it was made with.
    pub(crate) fn routines_named(&self, name: &QualifiedName) -> Bound<Vec<Rc<Routine>>> {
        match (&self.views, &name.schema) {
            (Views::Expanding(view), None) => {
                Ok(self.resolver.routines_among(&view.mentions, &name.name))
            }
            (_, Some(schema)) if self.resolver.is_closed(schema) => {
                Err(catalog::denied_for("schema", schema))
            }
            (views, schema) => {
                let mut all = self.resolver.routines_named(schema.as_deref(), &name.name);
                if let Views::Expanding(view) = views {
                    all.retain(|it| view.mentions.contains(&it.oid));
                }
                Ok(all)
            }
        }
    }

    fn precedes_library(&self, routine: &Routine) -> bool {
        let path = self.resolver.path().names();
        let ahead = &path[..path.iter().position(|it| it == "pg_catalog").unwrap_or(0)];
        !matches!(self.views, Views::Expanding(_))
            && ahead
                .iter()
                .any(|it| self.resolver.schema_name(routine.schema) == Some(it))
    }
}

/// `None` if it means one of the library's functions. `routines` are in the order of the search path.
pub(super) fn choose(
    scope: &Scope<'_>,
    call: &Call,
    routines: Vec<Rc<Routine>>,
    arguments: &[Typed],
) -> Bound<Option<Reading>> {
    let mut readings: Vec<Reading> = Vec::new();
    for reading in routines
        .into_iter()
        .filter_map(|it| Reading::new(it, call, arguments.len()))
    {
        let (merit, schema) = (reading.merit(arguments), reading.routine.schema);
        let is_rival = |it: &Reading| it.patterns == reading.patterns;
        if !readings
            .iter()
            .any(|it| is_rival(it) && (it.routine.schema != schema || it.merit(arguments) > merit))
        {
            readings.retain(|it| !is_rival(it) || it.merit(arguments) == merit);
            readings.push(reading);
        }
    }
    let with_library = call.function.schema.is_none();
    if readings.is_empty() && with_library {
        return Ok(None);
    }
    let overloads = Vec::from_iter(readings.iter().map(|it| it.patterns.clone()));
    let with_library = with_library && call.names.is_empty();
    let (name, types) = (call.function.to_string(), types_of(arguments));
    let choose = |ahead| signature::choose_routine(&name, with_library, &overloads, ahead, &types);
    let chosen = choose(
        readings
            .iter()
            .take_while(|it| scope.precedes_library(&it.routine))
            .count(),
    )?;
    // A view keeps its text, in which the name alone will mean the library's function.
    let is_kept = matches!(scope.views, Views::Defining { .. }) || scope.inputs.is_kept_as_text;
    if is_kept && choose(0).ok() != Some(chosen) {
        let feature =
            format!("a function that hides pg_catalog.{name}, in a view or an atomic body,");
        return Err(types::SqlError::unsupported(feature).with_hint("Name the function's schema."));
    }
    Ok(chosen.map(|place| readings.swap_remove(place)))
}
