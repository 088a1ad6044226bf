//! Chooses between a routine that takes a `refcursor` and one that takes text.
//!
//! A cursor's name is text here, so an argument's type does not tell the two apart. Only its syntax can, and
//! not always. A call is refused if its meaning depends on an argument that could be either.

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{Oid, Routine, RoutineType};
use parser::ast::{Call, CallArguments, Expression};
use types::signature::{self, Pattern};
use types::{Expr, SqlError, SqlState, Type};

use super::overloads::{Reading, passed};
use crate::Bound;
use crate::scope::{Scope, Typed};

/// What is known of whether an argument is a `refcursor`.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Cursor,
    NoCursor,
    /// It takes the type of its parameter, as a quoted literal does.
    Untyped,
    /// It is text or a cursor, and nothing has recorded which.
    Either,
}

impl Kind {
    fn suits(self, wants_cursor: bool) -> bool {
        match self {
            Self::Cursor => wants_cursor,
            Self::NoCursor => !wants_cursor,
            Self::Untyped | Self::Either => true,
        }
    }
}

impl Scope<'_> {
    /// What `choose` makes of those of `routines` that want a `refcursor` just where the call gives one.
    /// The others are tried if none of those will do, so that a name in text reaches a lone routine for cursors.
    pub(super) fn choose_minding_cursors(
        &self,
        (call, arguments): (&Call, &[Typed]),
        routines: Vec<Rc<Routine>>,
        choose: impl Fn(Vec<Rc<Routine>>) -> Bound<Option<Reading>>,
    ) -> Bound<Option<Reading>> {
        let takes_cursor =
            |it: &Rc<Routine>| (it.parameters.iter()).any(|it| it.ty == RoutineType::Cursor);
        if !routines.iter().any(takes_cursor) {
            return choose(routines);
        }
        let written = match &call.arguments {
            CallArguments::Star => &[][..],
            CallArguments::All(all) | CallArguments::Distinct(all) => all,
        };
        let kind = |(at, argument)| self.kind_of_argument(written.get(at), argument);
        let kinds = Vec::from_iter(arguments.iter().enumerate().map(kind));

        // Each group is keyed by which of the doubtful arguments it takes for cursors.
        let mut groups = BTreeMap::<Vec<bool>, Vec<Reading>>::new();
        let read = |it: &Rc<Routine>| Reading::new(it.clone(), call, arguments.len());
        for reading in routines.iter().filter_map(read) {
            let pairs = kinds.iter().zip(cursors_wanted(&reading));
            if pairs.clone().all(|(kind, wanted)| kind.suits(wanted)) {
                let key = pairs.map(|(kind, wanted)| *kind == Kind::Either && wanted);
                groups.entry(key.collect()).or_default().push(reading);
            }
        }
        let choose_in = |group: &Vec<Reading>| choose_for_untyped(group, arguments, &choose);
        let mut chosen = groups.values().filter_map(choose_in);
        match (chosen.next(), chosen.next()) {
            (Some(reading), None) => Ok(Some(reading)),
            (Some(_), Some(_)) => {
                let message = format!("a call of {} is not unique", call.function);
                Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, message)
                    .with_hint("Cast the argument to text, or pass a variable of type refcursor."))
            }
            (None, _) => {
                let suited = groups.values().flatten().map(|it| it.routine.clone());
                let is_built_in = signature::is_built_in(&call.function.name)
                    && !kinds.contains(&Kind::Cursor)
                    && matches!(choose(suited.collect()), Ok(None));
                if is_built_in {
                    Ok(None)
                } else {
                    choose(routines)
                }
            }
        }
    }

    fn kind_of_argument(&self, written: Option<&Expression>, argument: &Typed) -> Kind {
        let is_cursor = match (argument.ty, written, &argument.expr) {
            (None, ..) => return Kind::Untyped,
            (Some(ty), ..) if ty != Type::Text => Some(false),
            (_, Some(Expression::Cast(..)), _) => Some(false),
            // An operator gives no cursor, except by a user's routine.
            (_, Some(Expression::Operator(..)), Expr::Apply(operation, _))
                if operation.routine().is_none() =>
            {
                Some(false)
            }
            (_, _, Expr::Parameter(index)) => (self.inputs.variables.get(*index))
                .zip(self.inputs.environment.as_ref())
                .map(|(slot, environment)| environment.types[*slot].is_cursor)
                // A value that `EXECUTE` is given by `USING` has a number, and is not marked.
                .filter(|is_cursor| *is_cursor || matches!(written, Some(Expression::Column(_)))),
            (_, _, Expr::Apply(operation, _)) => (operation.routine())
                .and_then(|call| self.resolver.routine(Oid(call.oid)))
                .filter(|routine| matches!(routine.returns.pattern(), Pattern::Exactly(_)))
                .map(|routine| routine.returns == RoutineType::Cursor),
            (_, _, Expr::Column(_) | Expr::Constant(_)) => None,
        };
        match is_cursor {
            Some(true) => Kind::Cursor,
            Some(false) => Kind::NoCursor,
            None => Kind::Either,
        }
    }
}

/// For each argument, whether its parameter is a `refcursor`.
fn cursors_wanted(reading: &Reading) -> Vec<bool> {
    let parameters = passed(&reading.routine);
    let is_cursor = |place: &usize| parameters[*place].ty == RoutineType::Cursor;
    reading.places.iter().map(is_cursor).collect()
}

/// As in PostgreSQL, the most exact matches win, and after that an untyped argument is a string rather than a cursor.
fn choose_for_untyped(
    readings: &[Reading],
    arguments: &[Typed],
    choose: &impl Fn(Vec<Rc<Routine>>) -> Bound<Option<Reading>>,
) -> Option<Reading> {
    let makes_no_cursor = |reading: &&Reading| {
        let mut pairs = arguments.iter().zip(cursors_wanted(reading));
        pairs.all(|(argument, wanted)| argument.ty.is_some() || !wanted)
    };
    let exact_matches = |reading: &Reading| {
        let pairs = arguments.iter().zip(&reading.patterns);
        pairs
            .filter(|(argument, pattern)| argument.ty.map(Pattern::Exactly) == Some(**pattern))
            .count()
    };
    let routine = |reading: &Reading| reading.routine.clone();
    let among_all = choose(readings.iter().map(routine).collect());
    let among_strings = choose(
        readings
            .iter()
            .filter(makes_no_cursor)
            .map(routine)
            .collect(),
    );
    // Of two that are equal, this gives the second.
    [among_all, among_strings]
        .into_iter()
        .filter_map(|it| it.ok().flatten())
        .max_by_key(exact_matches)
}
