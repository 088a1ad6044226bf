//! Walks an expression. The forms that treat null specially, or skip operands, are all here.

use std::cmp::Ordering;
use std::mem::discriminant;

use smallvec::SmallVec;

use super::{cast, text};
use crate::{Columns, Comparison, Expr, Operation, SqlError, Value};

impl Expr {
    #[inline]
    pub fn evaluate<R: Columns + ?Sized>(
        &self,
        row: &R,
        parameters: &[Value],
    ) -> Result<Value, SqlError> {
        match self {
            Self::Column(index) => row.column(*index),
            Self::Parameter(index) => parameters.column(*index),
            Self::Constant(value) => Ok(value.clone()),
            Self::Apply(operation, operands) => {
                Scope { row, parameters }.apply(*operation, operands)
            }
        }
    }

    /// Evaluates an expression that reads no column.
    pub fn evaluate_alone(&self, parameters: &[Value]) -> Result<Value, SqlError> {
        self.evaluate::<[Value]>(&[], parameters)
    }

    /// Whether this condition is true, rather than false or null.
    pub fn holds<R: Columns + ?Sized>(
        &self,
        row: &R,
        parameters: &[Value],
    ) -> Result<bool, SqlError> {
        Ok(self.evaluate(row, parameters)?.truth()? == Some(true))
    }
}

struct Scope<'a, R: ?Sized> {
    row: &'a R,
    parameters: &'a [Value],
}

impl<R: Columns + ?Sized> Scope<'_, R> {
    fn apply(&self, operation: Operation, operands: &[Expr]) -> Result<Value, SqlError> {
        let truths = || operands.iter().map(|operand| self.truth(operand));
        match (operation, operands) {
            (Operation::And, _) => settle(false, truths()),
            (Operation::Or, _) => settle(true, truths()),
            (Operation::Case, _) => self.case(operands),
            (Operation::Coalesce, _) => self.present(operands).next().unwrap_or(Ok(Value::Null)),
            (Operation::Greatest, _) => self.extreme(Ordering::Greater, operands),
            (Operation::Least, _) => self.extreme(Ordering::Less, operands),
            (Operation::In, [needle, candidates @ ..]) => {
                let needle = self.value(needle)?;
                let is_needle = |it| Comparison::Equal.test(&needle, &self.value(it)?);
                settle(true, candidates.iter().map(is_needle))
            }
            (Operation::ConcatAll, _) => {
                text::join(self.present(operands).map(|value| Ok(value?.to_string())))
            }
            (Operation::Function(function, ty), _) => {
                let arguments = operands.iter().map(|operand| self.value(operand));
                function.call(ty, &arguments.collect::<Result<SmallVec<[_; 3]>, _>>()?)
            }
            (_, [operand]) => unary(operation, self.value(operand)?),
            (_, [left, right]) => binary(operation, &self.value(left)?, &self.value(right)?),
            _ => Err(SqlError::ill_typed()),
        }
    }

    fn value(&self, expr: &Expr) -> Result<Value, SqlError> {
        expr.evaluate(self.row, self.parameters)
    }

    fn truth(&self, expr: &Expr) -> Result<Option<bool>, SqlError> {
        self.value(expr)?.truth()
    }

    /// The values of `operands` that are not null, each evaluated when it is asked for.
    fn present(&self, operands: &[Expr]) -> impl Iterator<Item = Result<Value, SqlError>> {
        let values = operands.iter().map(|operand| self.value(operand));
        values.filter(|value| !matches!(value, Ok(Value::Null)))
    }

    fn case(&self, operands: &[Expr]) -> Result<Value, SqlError> {
        let (arms, [otherwise]) = operands.as_chunks() else {
            return Err(SqlError::ill_typed());
        };
        for [when, then] in arms {
            if self.truth(when)? == Some(true) {
                return self.value(then);
            }
        }
        self.value(otherwise)
    }

    fn extreme(&self, direction: Ordering, operands: &[Expr]) -> Result<Value, SqlError> {
        self.present(operands).try_fold(Value::Null, |best, value| {
            let value = value?;
            let is_better = compare(&value, &best)?.is_none_or(|order| order == direction);
            Ok(if is_better { value } else { best })
        })
    }
}

/// Three-valued `OR` if `decisive` is true, and `AND` if it is false.
fn settle(
    decisive: bool,
    truths: impl Iterator<Item = Result<Option<bool>, SqlError>>,
) -> Result<Value, SqlError> {
    let mut otherwise = Some(!decisive);
    for truth in truths {
        match truth? {
            Some(truth) if truth == decisive => return Ok(decisive.into()),
            Some(_) => {}
            None => otherwise = None,
        }
    }
    Ok(otherwise.into())
}

fn unary(operation: Operation, value: Value) -> Result<Value, SqlError> {
    Ok(match (operation, value) {
        (Operation::Not, value) => value.truth()?.map(|truth| !truth).into(),
        (Operation::IsNull, value) => value.is_null().into(),
        (Operation::IsTrue, value) => (value.truth()? == Some(true)).into(),
        (Operation::IsFalse, value) => (value.truth()? == Some(false)).into(),
        (Operation::Cast(to), value) => cast::cast(value, to)?,
        (Operation::Fit(_), Value::Null) => Value::Null,
        (Operation::Fit(precision), Value::Numeric(numeric)) => precision.fit(&numeric)?.into(),
        _ => return Err(SqlError::ill_typed()),
    })
}

fn binary(operation: Operation, left: &Value, right: &Value) -> Result<Value, SqlError> {
    match operation {
        Operation::Arithmetic(arithmetic, ty) => arithmetic.apply(ty, left, right),
        Operation::Compare(comparison) => Ok(comparison.test(left, right)?.into()),
        Operation::IsDistinctFrom => {
            let differ = Comparison::NotEqual.test(left, right)?;
            Ok(differ.unwrap_or(left.is_null() != right.is_null()).into())
        }
        Operation::NullIf => match Comparison::Equal.test(left, right)? {
            Some(true) => Ok(Value::Null),
            _ => Ok(left.clone()),
        },
        _ => Err(SqlError::ill_typed()),
    }
}

/// `None` if either is null.
fn compare(left: &Value, right: &Value) -> Result<Option<Ordering>, SqlError> {
    if left.is_null() || right.is_null() {
        return Ok(None);
    }
    if discriminant(left) != discriminant(right) {
        return Err(SqlError::ill_typed());
    }
    Ok(Some(left.cmp(right)))
}

impl Comparison {
    fn test(self, left: &Value, right: &Value) -> Result<Option<bool>, SqlError> {
        Ok(compare(left, right)?.map(|order| match self {
            Self::Equal => order.is_eq(),
            Self::NotEqual => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::LessOrEqual => order.is_le(),
            Self::Greater => order.is_gt(),
            Self::GreaterOrEqual => order.is_ge(),
        }))
    }
}
