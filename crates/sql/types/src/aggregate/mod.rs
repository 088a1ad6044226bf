//! Aggregates, kept as partial states that merge in any order, so that any can run on shards.

mod spread;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::spread::Moments;
pub use self::spread::Spread;
use crate::effort::BYTE;
use crate::{
    Arithmetic, Columns, Expr, Function, Held, Numeric, Operation, SortKey, SqlError, Type, Value,
    compare_rows, row,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    SumAsBigInt,
    SumAsNumeric,
    Average,
    Min,
    Max,
    Spread(Spread),
    /// Combines its values two at a time.
    Fold(Function),
    /// Needs all its rows at once, and gives this type.
    Collect(Function, Type),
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
    /// None for `count(*)`. The function's own come first, then one for each key of `order`.
    pub arguments: Vec<Expr>,
    /// Refers to `arguments`.
    pub order: Vec<SortKey>,
    pub duplicates: Duplicates,
    pub filter: Option<Expr>,
}

impl Aggregate {
    /// Whether its state stays small however many rows it is given.
    pub fn is_compact(&self) -> bool {
        !matches!(
            Accumulator::new(self).0,
            State::Distinct(..) | State::Rows(..)
        )
    }

    /// Makes the chosen arguments null for the rows that fail the filter, so that they can be
    /// computed beforehand for every row.
    pub fn heed_filter_in(&mut self, is_chosen: impl Fn(&Expr) -> bool) {
        let Some(filter) = &self.filter else {
            return;
        };
        for argument in self.arguments.iter_mut().filter(|it| is_chosen(it)) {
            let null = Expr::Constant(Value::Null);
            *argument = Expr::Apply(
                Operation::Case,
                vec![filter.clone(), argument.clone(), null],
            );
        }
    }
}

/// What is known of one aggregate, in one group, after some of the rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accumulator(State);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum State {
    Count(u64),
    Sum(Sum),
    Moments(Box<Moments>),
    Least(Value),
    Greatest(Value),
    Fold(Function, Value),
    /// Another shard may hold the same values, so nothing is computed until all are merged.
    /// With their size in bytes.
    Distinct(BTreeSet<Vec<Value>>, usize),
    Rows(Vec<Vec<Value>>, usize),
}

impl State {
    fn plain(function: AggregateFunction) -> Self {
        use AggregateFunction::{
            Average, Collect, Count, Fold, Max, Min, SumAsBigInt, SumAsNumeric,
        };
        match function {
            Count => Self::Count(0),
            SumAsBigInt | SumAsNumeric | Average => Self::Sum(Sum::default()),
            AggregateFunction::Spread(_) => Self::Moments(Box::new(Moments::Empty)),
            Min => Self::Least(Value::Null),
            Max => Self::Greatest(Value::Null),
            Fold(function) => Self::Fold(function, Value::Null),
            Collect(..) => Self::Rows(Vec::new(), 0),
        }
    }
}

impl Accumulator {
    pub fn new(aggregate: &Aggregate) -> Self {
        Self(
            match (State::plain(aggregate.function), aggregate.duplicates) {
                (state @ (State::Least(_) | State::Greatest(_)), _) => state,
                (_, Duplicates::Drop) => State::Distinct(BTreeSet::new(), 0),
                _ if !aggregate.order.is_empty() => State::Rows(Vec::new(), 0),
                (state, Duplicates::Keep) => state,
            },
        )
    }

    pub(crate) fn of_count(rows: u64) -> Self {
        Self(State::Count(rows))
    }

    /// For a sum or an average of `count` values, whose integers and other values add up to these.
    pub(crate) fn of_sum(count: u64, integers: i128, others: Option<Value>) -> Self {
        Self(State::Sum(Sum {
            count,
            integers,
            others,
        }))
    }

    /// Counts `row` in, if it passes the aggregate's filter.
    #[inline]
    pub fn feed<R: Columns + ?Sized>(
        &mut self,
        aggregate: &Aggregate,
        row: &R,
        parameters: &[Value],
    ) -> Result<(), SqlError> {
        if let Some(filter) = &aggregate.filter
            && !filter.holds(row, parameters)?
        {
            return Ok(());
        }
        match &aggregate.arguments[..] {
            [] => self.add(&[]),
            [only] => self.add(&[only.evaluate(row, parameters)?]),
            several => {
                let mut held = Held::default();
                let values = several.iter().map(|it| {
                    let value = it.evaluate(row, parameters)?;
                    held.add(value.size_bytes()).map(|()| value)
                });
                self.add(&values.collect::<Result<SmallVec<[_; 4]>, _>>()?)
            }
        }
    }

    /// Counts in the values that one row gives the aggregate's arguments.
    #[inline]
    pub fn add(&mut self, arguments: &[Value]) -> Result<(), SqlError> {
        match (&mut self.0, arguments) {
            (State::Distinct(rows, size_bytes), _) => {
                base::effort::progress(BYTE * row::held_bytes(arguments));
                if !rows.contains(arguments) {
                    *size_bytes += row::held_bytes(arguments);
                    rows.insert(arguments.to_vec());
                }
            }
            (State::Rows(rows, size_bytes), _) => {
                *size_bytes += row::held_bytes(arguments);
                rows.push(arguments.to_vec());
            }
            (_, [Value::Null, ..]) => {}
            (State::Count(count), _) => *count = count.saturating_add(1),
            (_, []) => return Err(SqlError::ill_typed()),
            (State::Sum(sum), [value, ..]) => sum.add(value)?,
            (State::Moments(moments), [value, ..]) => moments.merge(Moments::of(value)?)?,
            (State::Least(least), [value, ..]) if least.is_null() || value <= least => {
                *least = value.clone()
            }
            (State::Greatest(greatest), [value, ..]) if value >= greatest => {
                *greatest = value.clone()
            }
            (State::Least(_) | State::Greatest(_), _) => {}
            (State::Fold(_, first @ Value::Null), [value, ..]) => *first = value.clone(),
            (State::Fold(function, so_far), [value, ..]) => {
                *so_far = function.fold(so_far, value)?
            }
        }
        Ok(())
    }

    /// Whether merging it gives just what feeding its rows would. Floats are rounded at each step.
    pub fn merges_exactly(&self) -> bool {
        let is_exact = |value: &Value| !matches!(value, Value::Real(_) | Value::Double(_));
        match &self.0 {
            State::Count(_) | State::Least(_) | State::Greatest(_) => true,
            State::Sum(sum) => sum.others.as_ref().is_none_or(is_exact),
            State::Fold(_, value) => is_exact(value),
            State::Moments(moments) => !matches!(**moments, Moments::Rounded { .. }),
            State::Distinct(..) | State::Rows(..) => false,
        }
    }

    /// Counts in the rows of `other`, as if they came after its own.
    pub fn merge(&mut self, other: Self) -> Result<(), SqlError> {
        match (&mut self.0, other.0) {
            (State::Count(count), State::Count(more)) => {
                *count = count.saturating_add(more);
                Ok(())
            }
            (State::Sum(sum), State::Sum(more)) => sum.merge(&more),
            (State::Moments(moments), State::Moments(more)) => moments.merge(*more),
            (State::Least(_), State::Least(value))
            | (State::Greatest(_), State::Greatest(value))
            | (State::Fold(..), State::Fold(_, value)) => self.add(&[value]),
            (State::Distinct(..), State::Distinct(rows, _)) => {
                rows.iter().try_for_each(|row| self.add(row))
            }
            (State::Rows(..), State::Rows(rows, _)) => {
                rows.iter().try_for_each(|row| self.add(row))
            }
            _ => Err(SqlError::ill_typed()),
        }
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + match &self.0 {
                State::Count(_) => 0,
                State::Moments(_) => size_of::<Moments>(),
                State::Sum(sum) => sum.others.as_ref().map_or(0, Value::size_bytes),
                State::Least(value) | State::Greatest(value) | State::Fold(_, value) => {
                    value.size_bytes()
                }
                State::Distinct(_, size_bytes) | State::Rows(_, size_bytes) => *size_bytes,
            }
    }

    /// The answer for the rows so far.
    pub fn finish(&self, aggregate: &Aggregate) -> Result<Value, SqlError> {
        match &self.0 {
            State::Count(count) => Type::BigInt.narrow((*count).into()),
            State::Sum(sum) => sum.finish(aggregate.function),
            State::Moments(moments) => match aggregate.function {
                AggregateFunction::Spread(spread) => {
                    let owned = || {
                        let moments = moments.clone();
                        move || moments.finish(spread)
                    };
                    base::effort::isolate(|| moments.finish(spread), owned)
                }
                _ => Err(SqlError::ill_typed()),
            },
            State::Least(value) | State::Greatest(value) | State::Fold(_, value) => {
                Ok(value.clone())
            }
            State::Distinct(rows, _) => {
                let mut rows: Vec<_> = rows.iter().map(Vec::as_slice).collect();
                // PostgreSQL finds duplicates by sorting, and callers rely on that order.
                rows.sort_by(|left, right| {
                    let mut orders = left
                        .iter()
                        .zip(*right)
                        .map(|(l, r)| l.compare_nulls_last(r));
                    orders
                        .find(|it| it.is_ne())
                        .unwrap_or(std::cmp::Ordering::Equal)
                });
                finish_rows(aggregate, rows)
            }
            State::Rows(rows, _) => {
                finish_rows(aggregate, rows.iter().map(Vec::as_slice).collect())
            }
        }
    }
}

fn finish_rows(aggregate: &Aggregate, mut rows: Vec<&[Value]>) -> Result<Value, SqlError> {
    rows.sort_by(|left, right| compare_rows(&aggregate.order, left, right));
    for row in &mut rows {
        *row = &row[..row.len().saturating_sub(aggregate.order.len())];
    }
    if let AggregateFunction::Collect(function, returns) = aggregate.function {
        return function.collect(returns, &rows);
    }
    let mut plain = Accumulator(State::plain(aggregate.function));
    rows.iter().try_for_each(|row| plain.add(row))?;
    plain.finish(aggregate)
}

/// A total and a count. Integers add up in 128 bits, which 2^64 rows cannot overflow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sum {
    count: u64,
    integers: i128,
    /// Numerics, doubles or intervals.
    others: Option<Value>,
}

impl Sum {
    #[inline]
    fn add(&mut self, value: &Value) -> Result<(), SqlError> {
        self.count = self.count.saturating_add(1);
        match value {
            Value::Integer(integer) => self.add_integer((*integer).into()),
            _ => self.add_other(value),
        }
    }

    fn merge(&mut self, other: &Self) -> Result<(), SqlError> {
        self.count = self.count.saturating_add(other.count);
        self.add_integer(other.integers)?;
        other
            .others
            .iter()
            .try_for_each(|more| self.add_other(more))
    }

    fn add_integer(&mut self, more: i128) -> Result<(), SqlError> {
        let total = self.integers.checked_add(more);
        self.integers = total.ok_or_else(|| Type::Numeric.out_of_range())?;
        Ok(())
    }

    fn add_other(&mut self, more: &Value) -> Result<(), SqlError> {
        self.others = Some(match (&self.others, more) {
            (None, _) => more.clone(),
            (Some(Value::Interval(total)), Value::Interval(more)) => total.add(*more)?.into(),
            (Some(total), _) => Arithmetic::Add.apply(Type::Double, total, more)?,
        });
        Ok(())
    }

    fn finish(&self, function: AggregateFunction) -> Result<Value, SqlError> {
        let total = self
            .others
            .clone()
            .unwrap_or_else(|| Numeric::from(self.integers).into());
        Ok(match (function, total) {
            _ if self.count == 0 => Value::Null,
            (AggregateFunction::SumAsBigInt, _) => Type::BigInt.narrow(self.integers)?,
            (AggregateFunction::SumAsNumeric, total) => total,
            (_, Value::Numeric(total)) => total.divide(&i128::from(self.count).into())?.into(),
            // As in PostgreSQL, the total starts from zero, and so is never minus zero.
            (_, Value::Double(total)) => ((0.0 + total.0) / self.count as f64).into(),
            (_, Value::Interval(total)) => total.divide(self.count as f64)?.into(),
            _ => return Err(SqlError::ill_typed()),
        })
    }
}
