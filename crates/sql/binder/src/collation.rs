//! Derives each expression's collation, by the rules of PostgreSQL's manual (24.2.2).
//!
//! All collations order text by its bytes, so one matters only to a function that asks about cases
//! or classes. Such a function is bound as its twin for the collation's locale. As in PostgreSQL,
//! whatever compares text still needs its operands to agree on one.

use catalog::{Body, Routine};
use parser::ast::Expression;
use types::{Collation, Expr, Function, Locale, Operation, SqlError, SqlState, Type};

use crate::Bound;
use crate::coerce::mismatch;
use crate::scope::{Clause, Scope, Typed};

/// The functions and aggregates that compare text, and so need a collation though they have no locale.
const COMPARING: &str = "min max position strpos replace split_part string_to_array string_to_table \
    starts_with ^@ @> <@ && array_position array_positions array_remove array_replace";

/// An expression's collation, and how strong a claim it has on the expressions around it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Derivation {
    /// It is not text, or has no type yet.
    None,
    /// From a column or a type.
    Implicit(Collation),
    /// Two implicit ones met, and neither was the default.
    Conflict,
    /// From `COLLATE`.
    Explicit(Collation),
}

impl Derivation {
    /// That of a column of type `ty`, or of a constant.
    pub(crate) fn declared(ty: Type, name: Option<&str>) -> Self {
        Collation::of(ty, name).map_or(Self::None, Self::Implicit)
    }

    /// What the operands of one operation agree on.
    pub(crate) fn among<'a>(operands: impl IntoIterator<Item = &'a Typed>) -> Bound<Self> {
        let mut all = operands.into_iter().map(|it| it.collation);
        all.try_fold(Self::None, Self::merge)
    }

    /// Likewise, where an argument that has no type yet takes that of its parameter.
    pub(crate) fn of_call(arguments: &[Typed], parameters: &[Type]) -> Bound<Self> {
        let own = |(argument, &ty): (&Typed, _)| match argument.ty {
            Some(_) => argument.collation,
            None => argument.collation.for_result(ty),
        };
        let mut all = arguments.iter().zip(parameters).map(own);
        all.try_fold(Self::None, Self::merge)
    }

    pub(crate) fn merge(self, other: Self) -> Bound<Self> {
        use Derivation::{Conflict, Explicit, Implicit, None};
        Ok(match (self, other) {
            _ if self == other => self,
            (Explicit(one), Explicit(other)) => {
                let (one, other) = (one.name(), other.name());
                let message = format!(
                    "collation mismatch between explicit collations \"{one}\" and \"{other}\""
                );
                return Err(SqlError::new(SqlState::COLLATION_MISMATCH, message));
            }
            (it @ Explicit(_), _) | (_, it @ Explicit(_)) => it,
            (None, it) | (it, None) => it,
            (Implicit(Collation::Default), it) | (it, Implicit(Collation::Default)) => it,
            _ => Conflict,
        })
    }

    /// That of a result of type `ty`, whose operands agreed on this.
    pub(crate) fn for_result(self, ty: Type) -> Self {
        match self != Self::None && ty.is_collatable() {
            true => self,
            false => Self::declared(ty, None),
        }
    }

    /// Checks that operands which agreed on this can be compared.
    pub(crate) fn check_comparable(self) -> Bound<()> {
        match self {
            Self::Conflict => Err(indeterminate("string comparison")),
            _ => Ok(()),
        }
    }

    /// Likewise, if the function called `name` compares its arguments.
    pub(crate) fn check_call(self, name: &str) -> Bound<()> {
        match self == Self::Conflict && COMPARING.split(' ').any(|it| it == name) {
            true => self.check_comparable(),
            false => Ok(()),
        }
    }

    /// Checks that rows can be sorted or grouped by a value that has this.
    pub(crate) fn check_sortable(self) -> Bound<()> {
        if self != Self::Conflict {
            return Ok(());
        }
        let message = "collation mismatch between implicit collations";
        let hint = "You can choose the collation by applying the COLLATE clause to one or both expressions.";
        Err(SqlError::new(SqlState::COLLATION_MISMATCH, message).with_hint(hint))
    }

    /// As it is seen from outside its query.
    pub(crate) fn implicit(self) -> Self {
        match self {
            Self::Explicit(collation) => Self::Implicit(collation),
            other => other,
        }
    }

    /// What a new table's or view's column of type `ty` must declare, to have this collation.
    pub(crate) fn to_declare(self, column: &str, ty: Type) -> Bound<Option<String>> {
        match self {
            Self::None => Ok(None),
            Self::Implicit(it) | Self::Explicit(it) => Ok(it.declared_for(ty)),
            Self::Conflict => Err(indeterminate(&format!("column \"{column}\""))),
        }
    }
}

impl Typed {
    /// The same, as the result of operands that agreed on `collation`.
    pub fn deriving(self, collation: Derivation) -> Self {
        let collation = self.ty.map_or(collation, |ty| collation.for_result(ty));
        Self { collation, ..self }
    }
}

impl Scope<'_> {
    pub fn collate(&mut self, value: &Expression, name: &str) -> Bound<Typed> {
        let mut value = self.bind(value)?;
        if let Some(ty) = value.ty.filter(|ty| !ty.is_collatable()) {
            return Err(mismatch(format!(
                "collations are not supported by type {ty}"
            )));
        }
        let collation = Collation::named(name)?;
        if matches!(self.clause(), Clause::Stored(_)) {
            value.expr = Expr::Apply(Operation::Collate(collation), vec![value.expr]);
        }
        Ok(value.deriving(Derivation::Explicit(collation)))
    }

    /// `operation`, as it is done on operands that agreed on `collation`.
    pub fn collated(&self, operation: Operation, collation: Derivation) -> Bound<Operation> {
        match operation {
            Operation::Function(function, ty) if function.declaration().locale.is_some() => {
                let locale = self.locale_for(function, collation)?;
                Ok(Operation::Function(function.in_locale(locale), ty))
            }
            Operation::Function(it, _) => collation.check_call(it.name()).map(|()| operation),
            Operation::Compare(_) => collation.check_comparable().map(|()| operation),
            other => Ok(other),
        }
    }

    /// What the variables of `routine` have, if its arguments agreed on `collation` and that makes a
    /// difference. As in PostgreSQL, a standard body keeps the default, with which it was bound.
    pub(crate) fn collation_inside(
        &self,
        routine: &Routine,
        collation: Derivation,
    ) -> Option<Collation> {
        let (Derivation::Implicit(given) | Derivation::Explicit(given)) = collation else {
            return None;
        };
        (given.locale()? != self.resolver.locale()
            && !matches!(routine.body, Body::Standard { .. }))
        .then_some(given)
    }

    fn locale_for(&self, function: Function, collation: Derivation) -> Bound<Locale> {
        let named = match collation {
            // An extension's function follows the database, whatever its arguments say.
            _ if function.declaration().extension.is_some() => None,
            Derivation::None => None,
            Derivation::Implicit(it) | Derivation::Explicit(it) => it.locale(),
            Derivation::Conflict => return Err(indeterminate(function.name())),
        };
        Ok(named.unwrap_or_else(|| self.resolver.locale()))
    }
}

fn indeterminate(what: &str) -> SqlError {
    let message = format!("could not determine which collation to use for {what}");
    SqlError::new(SqlState::INDETERMINATE_COLLATION, message)
        .with_hint("Use the COLLATE clause to set the collation explicitly.")
}
