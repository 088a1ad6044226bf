//! The guards by which a domain's constraints are kept. See [`Operation::Guarded`].

use super::{Answer, Arguments, Library};
use crate::{Expr, Function, Modifier, Operation, SqlError, SqlState, Type, Value};

pub(super) fn define(library: &mut Library) {
    library.lenient("_domain_guard(bool, text, text) -> bool", judge);
}

fn judge(a: &Arguments<'_>) -> Answer<bool> {
    if a[0] != Value::Boolean(false) {
        return Ok(true);
    }
    let domain = &a[1];
    Err(match a[2].as_text() {
        Some(check) => {
            let message =
                format!("value for domain {domain} violates check constraint \"{check}\"");
            SqlError::new(SqlState::CHECK_VIOLATION, message).with_constraint(check)
        }
        None => {
            let message = format!("domain {domain} does not allow null values");
            SqlError::new(SqlState::NOT_NULL_VIOLATION, message)
        }
    })
}

impl Expr {
    /// This value of type `ty`, which is no domain, once it has passed `guards`.
    pub fn guarded(self, ty: Type, mut guards: Vec<Self>) -> Self {
        if guards.is_empty() {
            return self;
        }
        guards.insert(0, self);
        Self::Apply(Operation::Guarded(ty, Modifier::domain(0)), guards)
    }

    /// Marks a [guarded](Operation::Guarded) value as one that was of its domain already, by a first
    /// guard that is null. In a stored expression it then gains no check that is `NOT VALID`.
    pub fn mark_as_of_its_domain(&mut self) {
        if let Self::Apply(Operation::Guarded(..), operands) = self {
            operands.insert(1, Self::Constant(Value::Null));
        }
    }

    pub fn is_marked_as_of_its_domain(&self) -> bool {
        matches!(self, Self::Apply(Operation::Guarded(..), operands)
            if operands.get(1) == Some(&Self::Constant(Value::Null)))
    }

    /// Raises an error if this condition is false. It is the domain's `check`, or else its `NOT NULL`.
    pub fn guard(self, domain: &str, check: Option<&str>) -> Self {
        let operation = Operation::Function(Function::named("_domain_guard")[0], Type::Boolean);
        Self::Apply(
            operation,
            vec![
                self,
                Self::Constant(domain.into()),
                Self::Constant(check.into()),
            ],
        )
    }
}
