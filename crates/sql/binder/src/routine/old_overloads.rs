//! The choice among overloads below cluster version 7, which takes a domain for its base type.

use std::rc::Rc;

use catalog::Routine;
use parser::ast::Call;
use types::signature::{self, Overload};

use super::overloads::{Reading, domain_of};
use crate::Bound;
use crate::coerce::types_of;
use crate::query::Views;
use crate::scope::{Scope, Typed};

impl Scope<'_> {
    /// Whether to choose among `routines` in this way. A view or a standard body that was stored below
    /// cluster version 7 does so for good, and so goes on calling what it did.
    pub(super) fn chooses_as_of_old(&mut self, routines: &[Rc<Routine>]) -> bool {
        if !routines.iter().any(|it| it.takes_a_domain()) {
            return false;
        }
        match &self.views {
            Views::Expanding(view) => !view.tells_domains_apart,
            Views::Running(bindings) => bindings.has_old_overloads,
            Views::Outside => self.made_with.is_some(),
            Views::Defining(_) => {
                let is_old = self.made_with.is_some();
                self.wording.has_old_overloads |= is_old;
                is_old
            }
        }
    }

    /// Whether its text may choose an overload in this way, and so its values must keep the domains that they had.
    pub(crate) fn keeps_old_choices(&self) -> bool {
        let takes_a_domain =
            |oid: &_| (self.resolver.routine(*oid)).is_some_and(|it| it.takes_a_domain());
        match &self.views {
            Views::Expanding(view) => {
                !view.tells_domains_apart && view.mentions.iter().any(takes_a_domain)
            }
            Views::Running(bindings) => bindings.has_old_overloads,
            Views::Outside | Views::Defining(_) => self.made_with.is_some(),
        }
    }
}

/// See [`super::overloads::choose`].
pub(super) fn choose(
    call: &Call,
    routines: Vec<Rc<Routine>>,
    arguments: &[Typed],
    version: base::ClusterVersion,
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
    let library = with_library.then_some(version);
    let chosen = signature::choose_routine(&name, library, &overloads, 0, &types_of(arguments))?;
    Ok(chosen.map(|place| readings.swap_remove(place)))
}
