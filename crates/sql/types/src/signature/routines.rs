//! Choosing among the routines that users have defined, and the library's functions of the same name.

use super::choice::{Candidate, choose_best};
use super::polymorphism::Ties;
use super::{Pattern, candidates};
use crate::{SqlError, Type};

/// The place among `overloads` of the one that a call means, or `None` if it means the library's.
/// That has a say only if `library` gives its cluster version, and then hides
/// any overload that takes just the same types, except the first `ahead`, whose schemas the search
/// path has before `pg_catalog`.
pub fn choose_routine(
    name: &str,
    library: Option<base::ClusterVersion>,
    overloads: &[Overload],
    ahead: usize,
    arguments: &[Option<Type>],
) -> Result<Option<usize>, SqlError> {
    let candidate = |function, Overload { patterns, domains }| Candidate {
        function,
        patterns,
        domains,
    };
    let library = candidates(name, arguments)
        .into_iter()
        .filter(|it| library.is_some_and(|version| it.function.declaration().is_in(version)));
    let mut library = Vec::from_iter(library.map(|it| Overload {
        patterns: it.patterns,
        domains: it.domains,
    }));
    library.retain(|it| !overloads[..ahead].contains(it));
    let own = overloads
        .iter()
        .enumerate()
        .filter(|(_, it)| !library.contains(it));
    let mut all = Vec::from_iter(own.map(|(place, it)| candidate(Some(place), it.clone())));
    all.extend(library.into_iter().map(|it| candidate(None, it)));
    let chosen = choose_best(all, arguments).map_err(|it| it.in_call(name, arguments))?;
    Ok(chosen.function)
}

/// What `wanted` stands for, in a call that gives `arguments` to parameters with these `patterns`.
pub fn instantiate(
    wanted: Pattern,
    patterns: &[Pattern],
    arguments: &[Option<Type>],
) -> Result<Type, SqlError> {
    let ties = Ties::new(patterns, arguments).ok_or_else(|| {
        let message = "arguments declared as polymorphic are not all alike";
        SqlError::new(crate::SqlState::DATATYPE_MISMATCH, message)
    })?;
    ties.resolve(wanted, None)
}

/// What a user's routine wants of a call's arguments.
#[derive(Clone, PartialEq)]
pub struct Overload {
    pub patterns: Vec<Pattern>,
    /// The places at which it wants a domain over the pattern's type.
    pub domains: Vec<usize>,
}
