//! What `anyelement` and its kin stand for in one call.

use super::common_type;
use crate::library::declaration::Pattern;
use crate::{SqlError, SqlState, Type};

pub(super) struct Ties {
    /// The `any..` patterns demand one type, and the `anycompatible..` ones a common type.
    element: Option<Type>,
    array: Option<Type>,
    compatible: Type,
}

impl Ties {
    /// `None` if the arguments contradict the patterns.
    pub fn new(patterns: &[Pattern], arguments: &[Option<Type>]) -> Option<Self> {
        let (mut element, mut array, mut compatibles) = (None, None, Vec::new());
        let tie = |slot: &mut Option<Type>, ty| (*slot.get_or_insert(ty) == ty).then_some(());
        for (pattern, argument) in patterns.iter().zip(arguments) {
            match (pattern, *argument) {
                (_, None) | (Pattern::Exactly(_) | Pattern::Any | Pattern::Printed, _) => {}
                (Pattern::AnyElement | Pattern::AnyNonArray | Pattern::AnyEnum, Some(ty)) => {
                    tie(&mut element, ty)?
                }
                (Pattern::AnyArray, Some(ty)) => {
                    tie(&mut array, ty).and(tie(&mut element, ty.element()?))?
                }
                (Pattern::AnyCompatible, Some(ty)) => compatibles.push(Some(ty)),
                (Pattern::AnyCompatibleArray, Some(ty)) => compatibles.push(Some(ty.element()?)),
            }
        }
        let is_array = element.is_some_and(|ty: Type| ty.element().is_some());
        let is_enum = matches!(element, Some(Type::Enum(_)));
        if (patterns.contains(&Pattern::AnyNonArray) && is_array)
            || (patterns.contains(&Pattern::AnyEnum) && !is_enum)
        {
            return None;
        }
        let compatible = common_type("a call", &compatibles).ok()?;
        Some(Self {
            element,
            array,
            compatible,
        })
    }

    /// The type that `argument` must be given in the place of `pattern`.
    pub fn resolve(&self, pattern: Pattern, argument: Option<Type>) -> Result<Type, SqlError> {
        let undetermined = || {
            let message = "could not determine polymorphic type because input has type unknown";
            SqlError::new(SqlState::DATATYPE_MISMATCH, message)
        };
        match pattern {
            Pattern::Exactly(ty) => Ok(ty),
            Pattern::Printed if argument.is_some_and(Type::is_shown_by_session) => Ok(Type::Text),
            Pattern::Any | Pattern::Printed => Ok(argument.unwrap_or(Type::Text)),
            Pattern::AnyElement | Pattern::AnyNonArray | Pattern::AnyEnum => {
                self.element.ok_or_else(undetermined)
            }
            Pattern::AnyArray => self
                .array
                .map_or_else(|| array_of(self.element.ok_or_else(undetermined)?), Ok),
            Pattern::AnyCompatible => Ok(self.compatible),
            Pattern::AnyCompatibleArray => array_of(self.compatible),
        }
    }
}

impl Pattern {
    /// Whether both are polymorphic, and stand for one type or for an array of it.
    pub fn is_tied_to(self, other: Self) -> bool {
        let is_compatible = |it| match it {
            Self::Exactly(_) | Self::Any | Self::Printed => None,
            Self::AnyElement | Self::AnyNonArray | Self::AnyEnum | Self::AnyArray => Some(false),
            Self::AnyCompatible | Self::AnyCompatibleArray => Some(true),
        };
        is_compatible(self).is_some() && is_compatible(self) == is_compatible(other)
    }
}

pub fn array_of(element: Type) -> Result<Type, SqlError> {
    element
        .array()
        .filter(|array| *array != element)
        .ok_or_else(|| {
            let message = format!("could not find array type for data type {element}");
            SqlError::new(SqlState::UNDEFINED_OBJECT, message)
        })
}
