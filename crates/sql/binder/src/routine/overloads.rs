//! Which of a name's routines a call means, and which argument goes to which parameter.

use std::rc::Rc;

use base::ClusterVersion;
use catalog::{BoundName, Catalog, Oid, Parameter, ParameterMode, Routine, RoutineKind};
use parser::ast::{Call, QualifiedName};
use types::signature::{self, Pattern};

use crate::Bound;
use crate::coerce::types_of;
use crate::query::Views;
use crate::scope::{Scope, Typed};

/// One way to read a call.
pub(crate) struct Reading {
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
    pub fn new(routine: Rc<Routine>, call: &Call, count: usize) -> Option<Self> {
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

    /// For each argument, the domain that its parameter is of, if any.
    pub fn domains(&self) -> Vec<Option<types::Modifier>> {
        let parameters = passed(&self.routine);
        self.places
            .iter()
            .map(|it| parameters[*it].ty.modifier())
            .collect()
    }

    /// Whether it wants a domain, and the arguments are of just the types that it wants.
    fn matches_domains(&self, arguments: &[Typed]) -> bool {
        let types = arguments.iter().map(|it| it.ty.map(Pattern::Exactly));
        self.domains().iter().any(Option::is_some)
            && arguments.iter().map(domain_of).eq(self.domains())
            && types.eq(self.patterns.iter().copied().map(Some))
    }

    fn overload(&self) -> signature::Overload {
        let domains = self.domains();
        signature::Overload {
            patterns: self.patterns.clone(),
            domains: (0..domains.len())
                .filter(|it| domains[*it].is_some())
                .collect(),
        }
    }
}

pub(super) fn domain_of(value: &Typed) -> Option<types::Modifier> {
    value.modifier.filter(|it| it.as_domain().is_some())
}

impl Scope<'_> {
    /// A view or a standard body goes on calling the routines that it was made with.
    pub(crate) fn routines_named(&self, name: &QualifiedName) -> Bound<Vec<Rc<Routine>>> {
        let (schema, name) = (name.schema.as_deref(), &*name.name);
        Ok(match (&self.views, schema) {
            (Views::Running(bindings), _) => BoundName::find(&bindings.routines, schema, name)
                .filter_map(|it| self.resolver.routine(it).cloned())
                .collect(),
            (Views::Expanding(view), None) => {
                let all = self.resolver.routines_among(&view.mentions, name);
                let path = &view.search_path;
                let place = |it: &Rc<Routine>| path.iter().position(|schema| *schema == it.schema);
                let mut all = Vec::from_iter(all.into_iter().filter(|it| place(it).is_some()));
                all.sort_by_key(place);
                all
            }
            (_, Some(schema)) if self.resolver.is_closed(schema) => {
                return Err(catalog::denied_for("schema", schema));
            }
            (views, _) => {
                let mut all = self.resolver.routines_named(schema, name);
                if let Views::Expanding(view) = views {
                    all.retain(|it| view.mentions.contains(&it.oid));
                } else if let Some(known) = &self.made_with
                    // Otherwise its routine was renamed under an earlier release, and it has turned to another.
                    && (self.is_in_library(schema, name) || all.iter().any(|it| known.contains(&it.oid)))
                {
                    all.retain(|it| known.contains(&it.oid));
                }
                all
            }
        })
    }

    /// The cluster version whose built-in functions compete with users' routines in this text.
    pub(crate) fn library_version(&self) -> ClusterVersion {
        let sees_new_built_ins = match &self.views {
            Views::Expanding(view) => view.calls_new_built_ins,
            Views::Running(bindings) => bindings.calls_new_built_ins,
            Views::Outside | Views::Defining(_) => self.made_with.is_none(),
        };
        match sees_new_built_ins {
            true => self.resolver.cluster_version(),
            false => ClusterVersion::V7,
        }
    }

    /// As [`choose`], where a schema that the search path has before `pg_catalog` hides built-in functions.
    pub(super) fn choose_on_path(
        &self,
        call: &Call,
        routines: Vec<Rc<Routine>>,
        arguments: &[Typed],
        extension: Option<&str>,
    ) -> Bound<Option<Reading>> {
        // The text of a view or of a standard body was written under some other path.
        let heeds_path =
            matches!(self.views, Views::Outside | Views::Defining(_)) && self.made_with.is_none();
        let is_ahead = |it: &Routine| heeds_path && self.resolver.precedes_library(it.schema);
        let version = self.library_version();
        if !matches!(self.views, Views::Defining(_)) {
            return choose(call, routines, arguments, extension, version, &is_ahead);
        }
        // That text is stored, and there the bare name will mean the built-in function.
        let now = choose(
            call,
            routines.clone(),
            arguments,
            extension,
            version,
            &is_ahead,
        )?;
        let later = choose(call, routines, arguments, extension, version, &|_| false);
        let oid = |it: &Option<Reading>| it.as_ref().map(|it| it.routine.oid);
        if later.is_ok_and(|later| oid(&later) == oid(&now)) {
            return Ok(now);
        }
        let feature = format!(
            "a function that hides pg_catalog.{}, in a view or an SQL-standard function body,",
            call.function.name
        );
        Err(types::SqlError::unsupported(feature).with_hint("Name the function's schema."))
    }

    fn is_in_library(&self, schema: Option<&str>, name: &str) -> bool {
        let function = QualifiedName {
            schema: schema.map(str::to_owned),
            name: name.to_owned(),
        };
        let is_built_in = signature::is_built_in(name) || types::Type::built_in(name).is_some();
        (schema.is_none() && is_built_in) || self.extension_function(&function).is_some()
    }

    /// Notes that `call` is read in this way.
    pub(super) fn note_reading(&mut self, call: &Call, reading: &Reading, arguments: &[Typed]) {
        let (QualifiedName { schema, name }, oid) = (&call.function, reading.routine.oid);
        if self.views.defines_a_body() {
            (self.wording.routines).insert(BoundName::new(schema.as_deref(), name, oid));
        }
        let domains = reading.domains();
        let conversion = |(at, given): (usize, &Typed)| {
            let Pattern::Exactly(ty) = reading.patterns[at] else {
                return None;
            };
            let (domain, own) = (domains[at], domain_of(given));
            (ty != types::Type::Record && (given.ty, own) != (Some(ty), domain))
                .then_some((ty, domain))
        };
        if let Some(choices) = &mut self.choices {
            let printed = |(at, given): (usize, &Typed)| match conversion((at, given)) {
                Some((ty, modifier)) => Typed {
                    ty: Some(ty),
                    modifier,
                    ..given.clone()
                },
                None => given.clone(),
            };
            let printed = arguments.iter().enumerate().map(printed).collect();
            choices.routine_calls.push((oid, call.clone(), printed));
        }
        let gathered = reading.gathers.then(|| passed(&reading.routine).len() - 1);
        self.note_callee(
            call,
            oid,
            gathered,
            arguments.iter().enumerate().map(conversion),
        );
    }
}

/// The others in its schema beside which a call of `routine` with these arguments would not lead to it.
pub fn rivals_of(routine: Oid, call: &Call, arguments: &[Typed], catalog: &Catalog) -> Vec<Oid> {
    let Some(routine) = catalog.routine(routine) else {
        return Vec::new();
    };
    let mut call = call.clone();
    call.function.schema = catalog.schema(routine.schema).map(|it| it.name.clone());
    let mut arguments = arguments.to_vec();
    // Arguments that are gathered are printed as an array.
    if Reading::new(routine.clone(), &call, arguments.len()).is_some_and(|it| it.gathers) {
        arguments.truncate(passed(routine).len());
        let last = arguments.last_mut().expect("it has a variadic parameter");
        (last.ty, call.is_variadic) = (last.ty.unwrap_or(types::Type::Text).array(), true);
    }
    let prevails_over = |other: &Rc<Routine>| {
        let chosen = choose(
            &call,
            vec![routine.clone(), other.clone()],
            &arguments,
            None,
            base::VersionRange::THIS_BUILD.newest,
            &|_| false,
        );
        matches!(chosen, Ok(Some(it)) if it.routine.oid == routine.oid)
    };
    let namesakes = catalog.routines_named(&routine.name);
    let others = namesakes.filter(|it| it.schema == routine.schema && it.oid != routine.oid);
    others
        .filter(|it| !prevails_over(it))
        .map(|it| it.oid)
        .collect()
}

/// `None` if it means one of the library's functions. `routines` are in the order of the search path.
/// `extension` is what the library calls an extension's function that the name leads to as well.
/// Only the built-in functions of cluster `version` compete.
/// `is_ahead` says whether a routine hides a built-in function that takes the same types.
pub(super) fn choose(
    call: &Call,
    routines: Vec<Rc<Routine>>,
    arguments: &[Typed],
    extension: Option<&str>,
    version: ClusterVersion,
    is_ahead: &dyn Fn(&Routine) -> bool,
) -> Bound<Option<Reading>> {
    let mut readings: Vec<Reading> = Vec::new();
    for reading in routines
        .into_iter()
        .filter_map(|it| Reading::new(it, call, arguments.len()))
    {
        // Of two that want the same types, the earlier schema's wins, and then the one without VARIADIC.
        let (gathers, schema) = (reading.gathers, reading.routine.schema);
        let is_rival =
            |it: &Reading| it.patterns == reading.patterns && it.domains() == reading.domains();
        if !readings
            .iter()
            .any(|it| is_rival(it) && (it.routine.schema != schema || (gathers && !it.gathers)))
        {
            readings.retain(|it| !is_rival(it) || it.gathers == gathers);
            readings.push(reading);
        }
    }
    // A user's function that takes the same types as an extension's is there to stand in for it.
    let is_replaced = |function: &types::Function| {
        let patterns = Vec::from_iter(
            function
                .declaration()
                .parameters
                .iter()
                .map(|it| it.pattern),
        );
        readings.iter().any(|it| it.patterns == patterns)
    };
    let extension = extension.filter(|it| !types::Function::named(it).iter().any(is_replaced));
    let with_library = call.function.schema.is_none() || extension.is_some();
    if readings.is_empty() && with_library {
        return Ok(None);
    }
    let is_exact = readings.iter().any(|it| it.matches_domains(arguments));
    readings.retain(|it| !is_exact || it.matches_domains(arguments));
    let overloads = Vec::from_iter(readings.iter().map(Reading::overload));
    let with_library = with_library && call.names.is_empty() && !is_exact;
    let written = call.function.to_string();
    let name = extension.unwrap_or(&written);
    let ahead = (readings.iter().take_while(|it| is_ahead(&it.routine))).count();
    let types = types_of(arguments);
    let chosen = signature::choose_routine(
        name,
        with_library.then_some(version),
        &overloads,
        ahead,
        &types,
    );
    let chosen = chosen.map_err(|mut error| {
        error.message = error.message.replacen(name, &written, 1);
        error
    })?;
    Ok(chosen.map(|place| readings.swap_remove(place)))
}
