//! Picking one overload, by the steps of "Type Conversion" in PostgreSQL's manual.

use super::casts::is_implicit;
use super::polymorphism::Ties;
use crate::library::declaration::Pattern;
use crate::{Category, Function, Type};

/// An overload, with a pattern for each argument of the call.
#[derive(Clone)]
pub(super) struct Candidate<F = Function> {
    pub function: F,
    pub patterns: Vec<Pattern>,
    /// The places at which it wants a domain over the pattern's type. No domain is a preferred type.
    pub domains: Vec<usize>,
}

#[derive(Clone, Copy)]
pub(super) enum Failure {
    NoMatch,
    Ambiguous,
}

impl Candidate {
    /// `None` if the function cannot take `count` arguments.
    pub fn new(function: Function, count: usize) -> Option<Self> {
        let declaration = function.declaration();
        let parameters = &declaration.parameters;
        let has_defaults = parameters.iter().skip(count).all(|it| it.default.is_some());
        if !has_defaults || (count > parameters.len() && !declaration.is_variadic) {
            return None;
        }
        let pattern = |index: usize| parameters[index.min(parameters.len() - 1)].pattern;
        let patterns = (0..count).map(pattern).collect();
        Some(Self {
            function,
            patterns,
            domains: Vec::new(),
        })
    }
}

impl<F> Candidate<F> {
    fn accepts(&self, arguments: &[Option<Type>]) -> bool {
        let converts = |(pattern, argument): (&Pattern, &Option<Type>)| match (pattern, argument) {
            (Pattern::Exactly(to), Some(from)) => is_implicit(*from, *to),
            _ => true,
        };
        self.patterns.iter().zip(arguments).all(converts)
            && Ties::new(&self.patterns, arguments).is_some()
    }

    /// At how many of the known arguments it wants a type that passes `test`.
    fn score(&self, arguments: &[Option<Type>], test: fn(Type, Type) -> bool) -> usize {
        let passes = |index: &usize| match (self.patterns[*index], arguments[*index]) {
            (Pattern::Exactly(to), Some(from)) => !self.domains.contains(index) && test(from, to),
            _ => false,
        };
        (0..arguments.len()).filter(passes).count()
    }
}

pub(super) fn choose(
    candidates: Vec<Candidate>,
    arguments: &[Option<Type>],
) -> Result<Candidate, Failure> {
    // An operator's unknown side is first taken to be like its other side.
    if let [Some(ty), None] | [None, Some(ty)] = *arguments {
        let is_even =
            |it: &&Candidate| it.function.is_operator() && it.patterns == [Pattern::Exactly(ty); 2];
        if let Some(even) = candidates.iter().find(is_even) {
            return Ok(even.clone());
        }
    }
    choose_best(candidates, arguments)
}

/// The same among functions, whoever has defined them.
pub(super) fn choose_best<F: Clone>(
    mut candidates: Vec<Candidate<F>>,
    arguments: &[Option<Type>],
) -> Result<Candidate<F>, Failure> {
    candidates.retain(|candidate| candidate.accepts(arguments));
    let merit = |candidate: &Candidate<F>| {
        let is_preferred = |from: Type, to: Type| {
            from == to || (to.is_preferred() && to.category() == from.category())
        };
        (
            candidate.score(arguments, |from, to| from == to),
            candidate.score(arguments, is_preferred),
        )
    };
    let best = candidates.iter().map(merit).max().ok_or(Failure::NoMatch)?;
    candidates.retain(|candidate| merit(candidate) == best);
    if candidates.len() > 1 {
        guess_categories(&mut candidates, arguments);
    }
    if candidates.len() > 1 {
        guess_from_fellows(&mut candidates, arguments);
    }
    let [chosen] = candidates.try_into().map_err(|_| Failure::Ambiguous)?;
    Ok(chosen)
}

/// An unknown is a string if any candidate would have it so, or else what they all would.
fn guess_categories<F: Clone>(candidates: &mut Vec<Candidate<F>>, arguments: &[Option<Type>]) {
    let kind = |candidate: &Candidate<F>, index: usize| match candidate.patterns[index] {
        Pattern::Exactly(ty) => (
            ty.category(),
            ty.is_preferred() && !candidate.domains.contains(&index),
        ),
        _ => (Category::Pseudo, false),
    };
    let mut kept = candidates.clone();
    for index in (0..arguments.len()).filter(|index| arguments[*index].is_none()) {
        let kinds: Vec<_> = candidates.iter().map(|it| kind(it, index)).collect();
        let category = match kinds[0].0 {
            _ if kinds.iter().any(|it| it.0 == Category::String) => Category::String,
            first if kinds.iter().all(|it| it.0 == first) => first,
            _ => return,
        };
        let wanted = (category, kinds.contains(&(category, true)));
        kept.retain(|candidate| kind(candidate, index) == wanted);
    }
    if !kept.is_empty() {
        *candidates = kept;
    }
}

/// If the known arguments are of one type, the unknown ones may be too.
fn guess_from_fellows<F>(candidates: &mut Vec<Candidate<F>>, arguments: &[Option<Type>]) {
    let mut known = arguments.iter().flatten();
    if let Some(first) = known.next().filter(|first| known.all(|ty| ty == *first)) {
        candidates.retain(|candidate| candidate.accepts(&vec![Some(*first); arguments.len()]));
    }
}
