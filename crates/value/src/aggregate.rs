//! Aggregates, kept as partial states that merge in any order.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Expr, Numeric, SqlError, Type, Value};

/// `bool_and` is the `Min` of booleans, and `bool_or` their `Max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    SumAsBigInt,
    SumAsNumeric,
    Average,
    Min,
    Max,
}

/// Whether an aggregate was called with `DISTINCT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duplicates {
    Keep,
    Drop,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: AggregateFunction,
    /// `None` for `count(*)`.
    pub argument: Option<Expr>,
    pub duplicates: Duplicates,
    pub filter: Option<Expr>,
}

impl Aggregate {
    /// What `row` contributes: null if nothing.
    pub(crate) fn input(&self, row: &[u8], parameters: &[Value]) -> Result<Value, SqlError> {
        if let Some(filter) = &self.filter
            && !filter.holds(row, parameters)?
        {
            return Ok(Value::Null);
        }
        match &self.argument {
            Some(argument) => argument.evaluate(row, parameters),
            None => Ok(Value::Boolean(true)),
        }
    }
}

/// What is known of one aggregate, in one group, after some of the rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Partial {
    Count(u64),
    Sum(Sum),
    Least(Value),
    Greatest(Value),
    /// Another shard may hold the same values, so nothing is computed until all are merged.
    Distinct {
        values: BTreeSet<Value>,
        size_bytes: usize,
    },
}

impl Partial {
    pub(crate) fn new(function: AggregateFunction, duplicates: Duplicates) -> Self {
        match (function, duplicates) {
            (AggregateFunction::Min, _) => Self::Least(Value::Null),
            (AggregateFunction::Max, _) => Self::Greatest(Value::Null),
            (_, Duplicates::Drop) => Self::Distinct {
                values: BTreeSet::new(),
                size_bytes: 0,
            },
            (AggregateFunction::Count, Duplicates::Keep) => Self::Count(0),
            (_, Duplicates::Keep) => Self::Sum(Sum::default()),
        }
    }

    pub(crate) fn add(&mut self, value: Value) -> Result<(), SqlError> {
        match self {
            _ if value.is_null() => {}
            Self::Count(count) => *count = count.saturating_add(1),
            Self::Sum(sum) => sum.add(&value)?,
            Self::Least(least) if least.is_null() || value <= *least => *least = value,
            Self::Greatest(greatest) if value >= *greatest => *greatest = value,
            Self::Least(_) | Self::Greatest(_) => {}
            Self::Distinct { values, size_bytes } => {
                let value_bytes = value.size_bytes();
                if values.insert(value) {
                    *size_bytes += value_bytes;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn merge(&mut self, other: Self) -> Result<(), SqlError> {
        match (self, other) {
            (Self::Count(count), Self::Count(more)) => {
                *count = count.saturating_add(more);
                Ok(())
            }
            (Self::Sum(sum), Self::Sum(more)) => sum.merge(&more),
            (this @ Self::Least(_), Self::Least(value))
            | (this @ Self::Greatest(_), Self::Greatest(value)) => this.add(value),
            (this @ Self::Distinct { .. }, Self::Distinct { values, .. }) => {
                values.into_iter().try_for_each(|value| this.add(value))
            }
            _ => Err(SqlError::ill_typed()),
        }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Count(_) => 0,
                Self::Sum(sum) => sum.numerics.as_ref().map_or(0, Numeric::heap_bytes),
                Self::Least(value) | Self::Greatest(value) => value.size_bytes(),
                Self::Distinct { size_bytes, .. } => *size_bytes,
            }
    }

    pub(crate) fn finish(self, function: AggregateFunction) -> Result<Value, SqlError> {
        match self {
            Self::Count(count) => Type::BigInt.narrow(count.into()),
            Self::Sum(sum) => sum.finish(function),
            Self::Least(value) | Self::Greatest(value) => Ok(value),
            Self::Distinct { values, .. } => {
                let mut plain = Self::new(function, Duplicates::Keep);
                values.into_iter().try_for_each(|value| plain.add(value))?;
                plain.finish(function)
            }
        }
    }
}

/// An exact total. Integers add up in 128 bits, which 2^64 rows cannot overflow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sum {
    count: u64,
    integers: i128,
    numerics: Option<Numeric>,
}

impl Sum {
    fn add(&mut self, value: &Value) -> Result<(), SqlError> {
        self.count = self.count.saturating_add(1);
        match value {
            Value::Integer(integer) => self.add_integer((*integer).into()),
            Value::Numeric(numeric) => self.add_numeric(numeric),
            _ => Err(SqlError::ill_typed()),
        }
    }

    fn merge(&mut self, other: &Self) -> Result<(), SqlError> {
        self.count = self.count.saturating_add(other.count);
        self.add_integer(other.integers)?;
        other
            .numerics
            .iter()
            .try_for_each(|more| self.add_numeric(more))
    }

    fn add_integer(&mut self, more: i128) -> Result<(), SqlError> {
        let total = self.integers.checked_add(more);
        self.integers = total.ok_or_else(|| Type::Numeric.out_of_range())?;
        Ok(())
    }

    fn add_numeric(&mut self, more: &Numeric) -> Result<(), SqlError> {
        self.numerics = Some(match &self.numerics {
            Some(total) => total.add(more)?,
            None => more.clone(),
        });
        Ok(())
    }

    fn finish(self, function: AggregateFunction) -> Result<Value, SqlError> {
        let total = self.numerics.unwrap_or_else(|| self.integers.into());
        match function {
            _ if self.count == 0 => Ok(Value::Null),
            AggregateFunction::SumAsBigInt => Type::BigInt.narrow(self.integers),
            AggregateFunction::SumAsNumeric => Ok(total.into()),
            AggregateFunction::Average => Ok(total.divide(&i128::from(self.count).into())?.into()),
            _ => Err(SqlError::ill_typed()),
        }
    }
}
