//! Counts and sums over all rows, taken straight from the encoded rows.
//!
//! That is what an audit asks for, and making a [`Value`] of each field costs more than reading the row.
//! What is summed may be a column, or a sum, difference or product of such, as `account * amount` is.
//! A row with anything else than integers, or short decimals of one scale, is left to [`Groups`]. So is
//! one whose arithmetic overflows, which may be an error.

use base::effort;
use smallvec::SmallVec;

use crate::row::{self, Addend, EFFORT_FOR_A_SKIP};
use crate::{
    Accumulator, Aggregate, AggregateFunction, Arithmetic, Duplicates, Expr, Groups, Numeric,
    Operation, Output, Selection, Type, Value,
};

/// Of the operations in one term.
const MAX_DEPTH: usize = 4;
/// No decimal that is worked out here has more places. It is far below what a `numeric` allows.
const MAX_SCALE: u16 = 64;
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
    /// What is summed. `None` for `count(*)`.
    term: Option<Term>,
    /// How many of its values were not null.
    count: u64,
    integers: i128,
    /// The sum of the decimals' coefficients, and their scale, once there has been one.
    decimals: Option<(i128, u16)>,
}

/// An expression that can be evaluated in machine words.
enum Term {
    Column(usize),
    Constant(Addend),
    ToNumeric(Box<Self>),
    Arithmetic(Arithmetic, Type, Box<[Self; 2]>),
}

impl Term {
    fn of(expr: &Expr, parameters: &[Value], depth: usize) -> Option<Self> {
        let operand = |it| Self::of(it, parameters, depth.checked_sub(1)?);
        Some(match (expr, expr.operands()) {
            (Expr::Column(column), _) => Self::Column(*column),
            (Expr::Constant(value), _) => Self::Constant(Addend::of(value)?),
            (Expr::Parameter(index), _) => Self::Constant(Addend::of(parameters.get(*index)?)?),
            (Expr::Apply(Operation::Cast(Type::Numeric), _), [only]) => {
                Self::ToNumeric(operand(only)?.into())
            }
            (Expr::Apply(Operation::Arithmetic(how, ty), _), [left, right]) => {
                Self::Arithmetic(*how, *ty, [operand(left)?, operand(right)?].into())
            }
            _ => return None,
        })
    }

    fn effort(&self) -> usize {
        EFFORT_FOR_A_TOTAL
            + match self {
                Self::Column(column) => EFFORT_FOR_A_SKIP * *column.min(&u16::MAX.into()),
                Self::Constant(_) => 0,
                Self::ToNumeric(operand) => operand.effort(),
                Self::Arithmetic(.., operands) => operands.iter().map(Self::effort).sum(),
            }
    }

    #[inline]
    fn evaluate(&self, row: &[u8]) -> Option<Addend> {
        match self {
            Self::Column(column) => row::addend(row, *column),
            _ => self.compute(row),
        }
    }

    fn compute(&self, row: &[u8]) -> Option<Addend> {
        use Addend::{Decimal, Integer, Null};
        match self {
            Self::Column(column) => row::addend(row, *column),
            Self::Constant(addend) => Some(*addend),
            Self::ToNumeric(operand) => match operand.evaluate(row)? {
                Integer(integer) => Some(Decimal(integer, 0)),
                same => Some(same),
            },
            Self::Arithmetic(how, ty, operands) => {
                match (operands[0].evaluate(row)?, operands[1].evaluate(row)?) {
                    (Null, _) | (_, Null) => Some(Null),
                    (Integer(left), Integer(right)) => on_integers(*how, *ty, left, right),
                    (Decimal(a, a_scale), Decimal(b, b_scale)) => {
                        on_decimals(*how, (a, a_scale), (b, b_scale))
                    }
                    _ => None,
                }
            }
        }
    }
}

fn checked(how: Arithmetic, left: i64, right: i64) -> Option<i64> {
    match how {
        Arithmetic::Add => left.checked_add(right),
        Arithmetic::Subtract => left.checked_sub(right),
        Arithmetic::Multiply => left.checked_mul(right),
        _ => None,
    }
}

fn on_integers(how: Arithmetic, ty: Type, left: i64, right: i64) -> Option<Addend> {
    let result = checked(how, left, right)?;
    let fits = ty == Type::BigInt || ty == Type::Integer && i32::try_from(result).is_ok();
    fits.then_some(Addend::Integer(result))
}

/// Each operand is a coefficient and a scale.
fn on_decimals(how: Arithmetic, left: (i64, u16), right: (i64, u16)) -> Option<Addend> {
    let (result, scale) = if how == Arithmetic::Multiply {
        (checked(how, left.0, right.0)?, left.1.checked_add(right.1)?)
    } else {
        let scale = left.1.max(right.1);
        let aligned = |(coefficient, own): (i64, u16)| {
            coefficient.checked_mul(10_i64.checked_pow((scale - own).into())?)
        };
        (checked(how, aligned(left)?, aligned(right)?)?, scale)
    };
    (scale <= MAX_SCALE).then_some(Addend::Decimal(result, scale))
}

impl Total {
    fn of(aggregate: &Aggregate, parameters: &[Value]) -> Option<Self> {
        use AggregateFunction::{Average, Count, SumAsBigInt, SumAsNumeric};

        let term = match (aggregate.function, &aggregate.arguments[..]) {
            (Count, []) => None,
            (SumAsBigInt | SumAsNumeric | Average, [only]) => {
                Some(Term::of(only, parameters, MAX_DEPTH)?)
            }
            _ => return None,
        };
        let is_plain = aggregate.filter.is_none()
            && aggregate.order.is_empty()
            && aggregate.duplicates == Duplicates::Keep;
        is_plain.then(|| Self {
            term,
            ..Self::default()
        })
    }

    #[inline]
    fn addend(&self, row: &[u8]) -> Option<Addend> {
        let Some(term) = &self.term else {
            return Some(Addend::Null);
        };
        match (term.evaluate(row)?, self.decimals) {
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
    /// `None` unless that is all that `selection` asks for, of the rows that pass its filter.
    pub fn of(selection: &Selection, parameters: &[Value]) -> Option<Self> {
        let Output::Groups { keys, aggregates } = &selection.output else {
            return None;
        };
        let is_plain = keys.is_empty()
            && selection.joins.is_empty()
            && selection.packing.is_none()
            && aggregates.len() <= MAX_TOTALS;
        let total = |it| Total::of(it, parameters);
        let totals: SmallVec<_> =
            is_plain.then(|| aggregates.iter().map(total).collect::<Option<_>>())??;
        let effort = |it: &Total| it.term.as_ref().map_or(EFFORT_FOR_A_TOTAL, Term::effort);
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
            match total.term {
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

    /// Of columns 1 and 2, which are an integer and a decimal, and of one parameter of each kind.
    fn terms() -> impl Strategy<Value = Expr> {
        use Arithmetic::{Add, Divide, Multiply, Subtract};
        let operators = || prop::sample::select(vec![Add, Subtract, Multiply, Multiply, Divide]);
        let apply =
            |(how, ty, left, right)| Expr::Apply(Operation::Arithmetic(how, ty), vec![left, right]);
        let constants = (-9..9_i64).prop_map(|it| Expr::Constant(it.into()));
        let integers =
            prop_oneof![3 => Just(Expr::Column(1)), 1 => Just(Expr::Parameter(0)), 1 => constants]
                .prop_recursive(2, 4, 2, move |inner| {
                    let types = prop::sample::select(vec![
                        Type::BigInt,
                        Type::BigInt,
                        Type::Integer,
                        Type::SmallInt,
                    ]);
                    (operators(), types, inner.clone(), inner).prop_map(apply)
                })
                .boxed();
        let casts =
            (integers.clone()).prop_map(|it| Expr::Apply(Operation::Cast(Type::Numeric), vec![it]));
        let decimals =
            prop_oneof![3 => Just(Expr::Column(2)), 1 => Just(Expr::Parameter(1)), 2 => casts]
                .prop_recursive(2, 4, 2, move |inner| {
                    (operators(), Just(Type::Numeric), inner.clone(), inner).prop_map(apply)
                });
        prop_oneof![integers, decimals]
    }

    fn integers() -> impl Strategy<Value = Value> {
        prop_oneof![
            3 => Just(Value::Null),
            40 => (-999..999_i64).prop_map(Value::Integer),
            2 => (any::<i64>(), 0..64u32).prop_map(|(it, shift)| Value::Integer(it >> shift)),
        ]
    }

    fn selection_of(terms: [Expr; 2], filter: Option<Expr>) -> Selection {
        let aggregate = |function, arguments| Aggregate {
            function,
            arguments,
            order: Vec::new(),
            duplicates: Duplicates::Keep,
            filter: None,
        };
        let [summed, averaged] = terms;
        let aggregates = vec![
            aggregate(AggregateFunction::SumAsNumeric, vec![summed]),
            aggregate(AggregateFunction::Count, Vec::new()),
            aggregate(AggregateFunction::Average, vec![averaged]),
        ];
        let keys = Vec::new();
        Selection {
            filter,
            ..Selection::of(Output::Groups { keys, aggregates })
        }
    }

    /// Feeds the rows to totals and to plain groups. Each must fail alike, or leave the same bytes.
    fn compare(selection: &Selection, parameters: &[Value], rows: Vec<(Value, Value)>) {
        let [mut fast, mut plain] = [(); 2].map(|()| Selector::new(selection, parameters));
        for (integer, decimal) in rows {
            let row = row::encode(&[Value::from("note"), integer, decimal]);
            let outcome = plain.feed_whole(&row[..]).map_err(|it| it.state);
            assert_eq!(fast.feed(&row).map_err(|it| it.state), outcome);
            if outcome.is_err() {
                return;
            }
        }
        assert_eq!(
            codec::encode(&fast.finish()),
            codec::encode(&plain.finish())
        );
    }

    #[test]
    fn a_weighted_sum_of_filtered_rows_is_kept_in_machine_words() {
        let account = Expr::Apply(Operation::Cast(Type::Numeric), vec![Expr::Column(0)]);
        let multiply = Operation::Arithmetic(Arithmetic::Multiply, Type::Numeric);
        let weighted = Expr::Apply(multiply, vec![account, Expr::Column(1)]);
        let selection = selection_of([weighted, Expr::Column(0)], Some(Expr::Parameter(0)));
        let amount = Value::Numeric(Numeric::from(-1999_i128).with_places(2));
        let mut totals = Totals::of(&selection, &[]).unwrap();
        assert!(totals.add(&row::encode(&[Value::Integer(7), amount])));
        assert_eq!(totals.totals[0].decimals, Some((-13_993, 2)));
    }

    proptest! {
        #[test]
        fn totals_leave_the_same_partial_aggregates_as_the_plain_path(
            rows in prop::collection::vec((any::<Option<i64>>(), values()), 0..40),
        ) {
            let selection = selection_of([1, 2].map(Expr::Column), None);
            prop_assert!(Totals::of(&selection, &[]).is_some());
            let rows = rows.into_iter().map(|it| (it.0.map_or(Value::Null, Value::Integer), it.1));
            compare(&selection, &[], rows.collect());
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        #[test]
        fn totals_of_arithmetic_and_under_a_filter_agree_with_the_plain_path(
            terms in [terms(), terms()],
            parameters in (integers(), values()),
            is_filtered in any::<bool>(),
            rows in prop::collection::vec((integers(), values()), 0..40),
        ) {
            let is_positive = Expr::Apply(
                Operation::Compare(crate::Comparison::Greater),
                vec![Expr::Column(1), Expr::Constant(Value::Integer(0))],
            );
            let selection = selection_of(terms, is_filtered.then_some(is_positive));
            compare(&selection, &<[Value; 2]>::from(parameters), rows);
        }
    }
}
