//! The form in which two bindings of one text are equal, though a dump or an earlier release made one.

use super::{Expr, Operation};
use crate::Value;

impl Expr {
    /// It is only for comparing. It lacks what the binder adds to a call of a routine for its arguments'
    /// domains and collation, and the length that a dump repeats inside a cast to a domain.
    pub fn as_written(&self) -> Self {
        self.unmarked().without_guards().without_additions()
    }

    /// Likewise only for comparing. Guards change no value, and one that has its domain already may lack them.
    pub fn without_guards(&self) -> Self {
        let Self::Apply(operation, operands) = self else {
            return self.clone();
        };
        let kept = match operation {
            Operation::Guarded(..) => &operands[..1],
            _ => operands,
        };
        Self::Apply(*operation, kept.iter().map(Self::without_guards).collect())
    }

    fn without_additions(self) -> Self {
        let Self::Apply(mut operation, operands) = self else {
            return self;
        };
        let mut operands = Vec::from_iter(operands.into_iter().map(Self::without_additions));
        if let Operation::Service(crate::Service::Routine(call)) = &mut operation {
            call.collation = None;
            // A polymorphic call ends with a record of nulls, and perhaps a modifier for each field.
            let is_number = |it: &Self| matches!(it, Self::Constant(Value::Integer(_)));
            if let Some(last) = operands.iter().rposition(|it| !is_number(it))
                && matches!(&operands[last], Self::Constant(Value::Record(it)) if it.values() == vec![Value::Null; last])
            {
                operands.truncate(last + 1);
            }
            operands = operands.into_iter().map(Self::unfitted).collect();
        }
        Self::Apply(operation, operands).with_plain_casts()
    }

    /// The same value, in which no length is applied twice over, and none to a constant.
    pub fn with_plain_casts(&self) -> Self {
        let Self::Apply(operation, operands) = self else {
            return self.clone();
        };
        let (Operation::Guarded(..) | Operation::Fit(..) | Operation::Cut(..)) = operation else {
            return self.clone();
        };
        let (mut operands, length) = (operands.clone(), length_of(*operation));
        operands[0] = operands[0].with_plain_casts();
        match &operands[0] {
            Self::Apply(inner, _) if length.is_some() && length_of(*inner) == length => {
                operands.swap_remove(0)
            }
            Self::Constant(_)
                if length.is_some()
                    && let Ok(value) = self.evaluate_alone(&[]) =>
            {
                Self::Constant(value)
            }
            _ => Self::Apply(*operation, operands),
        }
    }

    fn unfitted(self) -> Self {
        match self {
            Self::Apply(Operation::Guarded(..), mut operands) => match operands.swap_remove(0) {
                Self::Apply(Operation::Fit(..), mut operands) => operands.swap_remove(0),
                value => value,
            },
            Self::Apply(array @ Operation::Array(_), elements) => {
                Self::Apply(array, elements.into_iter().map(Self::unfitted).collect())
            }
            other => other,
        }
    }
}

fn length_of(operation: Operation) -> Option<(crate::Type, crate::Modifier)> {
    match operation {
        Operation::Fit(ty, length) | Operation::Cut(ty, length) => Some((ty, length)),
        _ => None,
    }
}
