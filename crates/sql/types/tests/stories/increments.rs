//! Additions granted side by side, against their plain twin: running the mutations one by one.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use types::{
    Action, Arithmetic, Assignment, Bounds, Check, Comparison, Constraints, Echo, Expr, Increment,
    Modifier, Mutation, Operation, Reservation, Type, Value, row,
};

use crate::{compare, constant, numeric};

const COLUMNS: usize = 2;
const INTEGERS: [Type; 3] = [Type::SmallInt, Type::Integer, Type::BigInt];

#[derive(Clone, Copy, Debug)]
struct Column {
    ty: Type,
    precision: Option<Modifier>,
}

#[derive(Clone, Debug)]
enum Event {
    Arrive(Box<Mutation>),
    Commit(Index),
    Abort(Index),
}

fn precision(digits: i32, scale: i32) -> Modifier {
    Modifier::new(Type::Numeric, &[digits, scale])
        .unwrap()
        .unwrap()
}

fn any_column() -> impl Strategy<Value = Column> {
    let integers = INTEGERS.map(|ty| (ty, None));
    let precisions = [None, Some(precision(3, 1)), Some(precision(2, -1))];
    let types = [integers, precisions.map(|it| (Type::Numeric, it))].concat();
    select(types).prop_map(|(ty, precision)| Column { ty, precision })
}

/// Mostly small, so that the checks matter; sometimes near the end of a type's range, or `NULL`.
fn any_value(ty: Type) -> BoxedStrategy<Value> {
    if ty == Type::Numeric {
        let fraction = select(vec!["", "", "", ".0", ".5", ".05", ".25", ".500"]);
        let whole = prop_oneof![6 => -12..=12, 1 => -99..=99];
        let number = (whole, fraction).prop_map(|(a, b)| numeric(&format!("{a}{b}")));
        return prop_oneof![30 => number, 1 => Just(Value::Null)].boxed();
    }
    let most = i64::MAX >> (64 - 8 * i64::from(ty.size_bytes()));
    let large = select(vec![most, most / 2, 30_000, -30_000, -most / 2, -most - 1]);
    let integer = prop_oneof![4 => -12..=12i64, 1 => large].prop_map(Value::Integer);
    prop_oneof![30 => integer, 1 => Just(Value::Null)].boxed()
}

/// Limits of every kind, some of which allow no one range or tie two columns together.
fn any_check(columns: [Column; COLUMNS]) -> impl Strategy<Value = Check> {
    use Comparison::*;
    let limit = (0..COLUMNS).prop_flat_map(move |place| {
        let limit = move |it: i64| match columns[place].ty {
            Type::Numeric => constant(numeric(&it.to_string())),
            _ => constant(it),
        };
        let limits = vec![
            (GreaterOrEqual, 0),
            (Greater, -15),
            (Less, 15),
            (NotEqual, 3),
        ];
        select(limits).prop_map(move |(how, it)| compare(Expr::Column(place), how, limit(it)))
    });
    let connective = select(vec![Operation::And, Operation::And, Operation::Or]);
    let joined = (connective, prop::collection::vec(limit.clone(), 2));
    let joined = joined.prop_map(|(connective, limits)| Expr::Apply(connective, limits));
    let negated = limit
        .clone()
        .prop_map(|it| Expr::Apply(Operation::Not, vec![it]));
    let tied = Just(compare(Expr::Column(0), LessOrEqual, Expr::Column(1)));
    let condition = prop_oneof![8 => limit, 4 => joined, 1 => negated, 1 => tied];
    condition.prop_map(|condition| Check {
        name: "check".into(),
        condition,
    })
}

/// `column ± amount`, either way round, perhaps under a cast of the statement's own.
fn any_assignment(place: usize, column: Column) -> impl Strategy<Value = Assignment> {
    let is_numeric = column.ty == Type::Numeric;
    let wide_enough = INTEGERS
        .into_iter()
        .filter(|it| it.size_bytes() >= column.ty.size_bytes());
    let (sum_types, own_cast) = match is_numeric {
        true => (
            vec![Type::Numeric],
            Operation::Fit(Type::Numeric, precision(2, 0)),
        ),
        false => (wide_enough.collect(), Operation::Cast(Type::SmallInt)),
    };
    let operator = select(vec![Arithmetic::Add, Arithmetic::Subtract]);
    let amount = select(sum_types).prop_flat_map(|ty| (Just(ty), any_value(ty)));
    let (is_swapped, has_own_cast) = (prop::bool::weighted(0.1), prop::bool::weighted(0.1));
    let parts = (operator, amount, is_swapped, has_own_cast);
    parts.prop_map(move |(operator, (ty, amount), is_swapped, has_own_cast)| {
        let mut operands = vec![Expr::Column(place), constant(amount)];
        operands.rotate_left(is_swapped.into());
        let sum = Expr::Apply(Operation::Arithmetic(operator, ty), operands);
        let mut value = match has_own_cast {
            true => Expr::Apply(own_cast, vec![sum]),
            false => sum.cast(ty, column.ty),
        };
        if let Some(precision) = column.precision {
            value = Expr::Apply(Operation::Fit(Type::Numeric, precision), vec![value]);
        }
        Assignment {
            column: place,
            value,
            target: (column.ty, column.precision),
        }
    })
}

fn update(assignments: Vec<Assignment>, checks: Vec<Check>) -> Mutation {
    let constraints = Constraints {
        unseen: Vec::new(),
        checks,
        ..Constraints::default()
    };
    Mutation {
        padding: types::Padding::default(),
        filter: None,
        action: Action::Update {
            assignments,
            constraints,
        },
        echo: Echo::Nothing,
        reservable: Vec::new(),
    }
}

/// A row that meets its table's checks, and what happens to it.
fn any_story() -> impl Strategy<Value = (Bytes, Vec<Event>)> {
    let table = [any_column(), any_column()].prop_flat_map(|columns| {
        let values = columns.map(|column| {
            any_value(column.ty).prop_map(move |value| match (value, column.precision) {
                (value, Some(precision)) => {
                    let fitted = Expr::Apply(
                        Operation::Fit(column.ty, precision),
                        vec![Expr::Constant(value)],
                    );
                    fitted.evaluate_alone(&[]).unwrap()
                }
                (value, _) => value,
            })
        });
        (
            Just(columns),
            values,
            prop::collection::vec(any_check(columns), 0..3),
        )
    });
    table.prop_flat_map(|(columns, values, mut checks)| {
        let row = row::encode(&values);
        checks.retain(|it| {
            update(Vec::new(), vec![it.clone()])
                .apply(&row, &[])
                .is_ok()
        });
        let both = [0, 1].map(|place| any_assignment(place, columns[place]));
        let arrival = (both, select(vec![0..1, 0..1, 1..2, 0..2]));
        let arrival =
            arrival.prop_map(move |(both, some)| update(both[some].into(), checks.clone()));
        let event = prop_oneof![
            4 => arrival.prop_map(|it| Event::Arrive(it.into())),
            1 => any::<Index>().prop_map(Event::Commit),
            1 => any::<Index>().prop_map(Event::Abort),
        ];
        (Just(row), prop::collection::vec(event, 1..10))
    })
}

/// Every row that can come of committing some of `granted` in some order. At each step the mutation
/// must succeed, and give the very bytes that its increment does.
fn outcomes(row: &Bytes, granted: &[(Mutation, Increment)]) -> Vec<Bytes> {
    let mut rows = vec![row.clone()];
    for place in 0..granted.len() {
        let mut rest = granted.to_vec();
        let (mutation, increment) = rest.remove(place);
        let next = increment.add_to(row).unwrap();
        let plain = mutation.apply(row, &[]).map(Option::unwrap);
        assert_eq!(plain, Ok(next.clone()), "on {:?}", row::decode(row));
        rows.extend(outcomes(&next, &rest));
    }
    rows
}

fn play(mut row: Bytes, events: Vec<Event>) {
    const MAX_GRANTED: usize = 4;
    let (mut bounds, mut granted) = (Bounds::default(), Vec::new());
    for event in events {
        match event {
            Event::Arrive(mutation) if mutation.is_additive() && granted.len() < MAX_GRANTED => {
                match bounds.judge(&row, &mutation, &[]) {
                    Reservation::Granted(increment) => {
                        bounds.reserve(&increment).unwrap();
                        granted.push((*mutation, increment));
                    }
                    Reservation::Doomed(error) => {
                        for row in outcomes(&row, &granted) {
                            let plain = mutation.apply(&row, &[]).map_err(|it| it.state);
                            assert_eq!(plain, Err(error.state));
                        }
                    }
                    Reservation::Uncertain(error) => {
                        assert_eq!(error, mutation.apply(&row, &[]).err());
                    }
                    Reservation::Irregular => {}
                }
            }
            Event::Commit(which) if !granted.is_empty() => {
                let (_, increment) = granted.remove(which.index(granted.len()));
                bounds.release(&increment).unwrap();
                row = increment.add_to(&row).unwrap();
            }
            Event::Abort(which) if !granted.is_empty() => {
                let (_, increment) = granted.remove(which.index(granted.len()));
                bounds.release(&increment).unwrap();
            }
            _ => {}
        }
        outcomes(&row, &granted);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn granted_additions_equal_running_them_one_by_one_in_any_order((row, events) in any_story()) {
        play(row, events);
    }
}
