//! Counts and sums of plain columns over all rows, taken straight from the encoded rows.
//!
//! That is what an audit asks for, and making a [`Value`] of each field costs more than reading the row.
//! A row with anything else than integers, or short decimals of one scale, is left to [`Groups`].

use base::effort;
use smallvec::SmallVec;

use crate::row::{self, Addend, EFFORT_FOR_A_SKIP};
use crate::{
    Accumulator, Aggregate, AggregateFunction, Duplicates, Expr, Groups, Numeric, Output,
    Selection, Value,
};

const MAX_TOTALS: usize = 8;
const EFFORT_FOR_A_TOTAL: usize = 8;

pub(crate) struct Totals {
    totals: SmallVec<[Total; 2]>,
    rows: u64,
    effort_for_a_row: usize,
}

/// Sums of 64-bit terms are kept in 128 bits, and so cannot overflow.
#[derive(Default)]
struct Total {
    /// The column that is summed. `None` for `count(*)`.
    column: Option<usize>,
    /// How many of its values were not null.
    count: u64,
    integers: i128,
    /// The sum of the decimals' coefficients, and their scale, once there has been one.
    decimals: Option<(i128, u16)>,
}

impl Total {
    fn of(aggregate: &Aggregate) -> Option<Self> {
        use AggregateFunction::{Average, Count, SumAsBigInt, SumAsNumeric};

        let column = match (aggregate.function, &aggregate.arguments[..]) {
            (Count, []) => None,
            (SumAsBigInt | SumAsNumeric | Average, [Expr::Column(column)]) => Some(*column),
            _ => return None,
        };
        let is_plain = aggregate.filter.is_none()
            && aggregate.order.is_empty()
            && aggregate.duplicates == Duplicates::Keep;
        is_plain.then(|| Self {
            column,
            ..Self::default()
        })
    }

    #[inline]
    fn addend(&self, row: &[u8]) -> Option<Addend> {
        let Some(column) = self.column else {
            return Some(Addend::Null);
        };
        match (row::addend(row, column)?, self.decimals) {
            (Addend::Decimal(_, scale), Some((_, usual))) if scale != usual => None,
            (addend, _) => Some(addend),
        }
    }

    #[inline]
    fn add(&mut self, addend: Addend) {
        match addend {
            Addend::Null => return,
            Addend::Integer(integer) => self.integers += i128::from(integer),
            Addend::Decimal(coefficient, scale) => {
                self.decimals.get_or_insert((0, scale)).0 += i128::from(coefficient);
            }
        }
        self.count += 1;
    }
}

impl Totals {
    /// `None` unless that is all that `selection` asks for.
    pub fn of(selection: &Selection) -> Option<Self> {
        let Output::Groups { keys, aggregates } = &selection.output else {
            return None;
        };
        let is_plain = keys.is_empty()
            && selection.filter.is_none()
            && selection.joins.is_empty()
            && selection.packing.is_none()
            && aggregates.len() <= MAX_TOTALS;
        let totals: SmallVec<_> =
            is_plain.then(|| aggregates.iter().map(Total::of).collect::<Option<_>>())??;
        let effort = |it: &Total| {
            EFFORT_FOR_A_TOTAL + EFFORT_FOR_A_SKIP * it.column.unwrap_or(0).min(u16::MAX.into())
        };
        Some(Self {
            effort_for_a_row: EFFORT_FOR_A_TOTAL + totals.iter().map(effort).sum::<usize>(),
            totals,
            rows: 0,
        })
    }

    /// Counts in the whole row and returns true, or else none of it.
    #[inline]
    pub fn add(&mut self, row: &[u8]) -> bool {
        effort::progress(self.effort_for_a_row);
        let mut addends = [Addend::Null; MAX_TOTALS];
        for (total, addend) in self.totals.iter().zip(&mut addends) {
            let Some(found) = total.addend(row) else {
                return false;
            };
            *addend = found;
        }
        for (total, addend) in self.totals.iter_mut().zip(&addends) {
            total.add(*addend);
        }
        self.rows += 1;
        true
    }

    /// What feeding the same rows to empty groups would have left.
    pub fn into_groups(self) -> Groups {
        let partial = |total: &Total| {
            let decimal = |(sum, scale): (i128, u16)| {
                Value::Numeric(Numeric::from(sum).with_places(scale.into()))
            };
            match total.column {
                None => Accumulator::of_count(self.rows),
                Some(_) => {
                    Accumulator::of_sum(total.count, total.integers, total.decimals.map(decimal))
                }
            }
        };
        match self.rows {
            0 => Groups::default(),
            _ => Groups::only(self.totals.iter().map(partial).collect()),
        }
    }
}

#[cfg(test)]
mod tests {
    use base::codec;
    use proptest::prelude::*;

    use super::*;
    use crate::Selector;

    fn values() -> impl Strategy<Value = Value> {
        let decimal = |(coefficient, scale): (i128, i32)| {
            Value::Numeric(Numeric::from(coefficient).with_places(scale))
        };
        prop_oneof![
            3 => Just(Value::Null),
            40 => (any::<i64>(), 0..64u32).prop_map(move |(it, shift)| decimal(((it >> shift).into(), 2))),
            1 => (any::<i128>(), 0..4).prop_map(decimal),
            1 => (-9..9i128, 0..4).prop_map(decimal),
            1 => Just(Value::Numeric(Numeric::nan())),
        ]
    }

    proptest! {
        #[test]
        fn totals_leave_the_same_partial_aggregates_as_the_plain_path(
            rows in prop::collection::vec((any::<Option<i64>>(), values()), 0..40),
        ) {
            let aggregate = |function, arguments| Aggregate {
                function,
                arguments,
                order: Vec::new(),
                duplicates: Duplicates::Keep,
                filter: None,
            };
            let aggregates = vec![
                aggregate(AggregateFunction::SumAsNumeric, vec![Expr::Column(1)]),
                aggregate(AggregateFunction::Count, Vec::new()),
                aggregate(AggregateFunction::Average, vec![Expr::Column(2)]),
            ];
            let selection = Selection::of(Output::Groups { keys: Vec::new(), aggregates });
            prop_assert!(Totals::of(&selection).is_some());
            let [mut fast, mut plain] = [(); 2].map(|()| Selector::new(&selection, &[]));
            for (integer, decimal) in rows {
                let row = row::encode(&[Value::from("note"), integer.map_or(Value::Null, Value::Integer), decimal]);
                fast.feed(&row).unwrap();
                plain.feed_whole(&row[..]).unwrap();
            }
            prop_assert_eq!(codec::encode(&fast.finish()), codec::encode(&plain.finish()));
        }
    }
}
