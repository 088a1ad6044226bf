//! Partitioned tables. Each partition is a table of its own, and their parent stores no rows.
//!
//! The parent keeps the bounds, so that adding or removing a partition fences its writers. A
//! partition keeps what follows from them, as a check on its own columns.

use serde::{Deserialize, Serialize};
use types::{Comparison, Expr, Operation, SqlError, Value};

use crate::{IndexKey, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partitioning {
    pub strategy: Strategy,
    pub keys: Vec<IndexKey>,
    /// In the order of their bounds, and so with any default last.
    pub partitions: Vec<(Bound, Oid)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    Range,
    List,
    Hash,
}

/// Which rows a partition takes. `T` is an expression until it has been worked out.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bound<T = Value> {
    /// From the first, up to but not including the second.
    Range(Vec<RangeEnd<T>>, Vec<RangeEnd<T>>),
    List(Vec<T>),
    Hash {
        modulus: i64,
        remainder: i64,
    },
    Default,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RangeEnd<T = Value> {
    Min,
    At(T),
    Max,
}

/// What a table knows of being a partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partition {
    pub parent: Oid,
    /// The ancestor that is no partition.
    pub root: Oid,
    /// All of these are true, and none is null, for just the rows that belong in it.
    pub conditions: Vec<Expr>,
    /// Each index, constraint and trigger that it has from its parent, with the parent's.
    pub inherited: Vec<(Oid, Oid)>,
}

impl Strategy {
    pub fn keyword(self) -> &'static str {
        match self {
            Self::Range => "RANGE",
            Self::List => "LIST",
            Self::Hash => "HASH",
        }
    }
}

impl Partition {
    /// Whether `row`, as the partition would store it, is within its bound.
    pub fn takes(&self, row: &[Value]) -> Result<bool, SqlError> {
        (self.conditions.iter()).try_fold(true, |so_far, it| Ok(so_far && it.holds(row, &[])?))
    }

    /// Its own counterpart of one of its parent's parts.
    pub fn copy_of(&self, original: Oid) -> Option<Oid> {
        self.inherited
            .iter()
            .find(|it| it.1 == original)
            .map(|it| it.0)
    }

    pub fn original_of(&self, copy: Oid) -> Option<Oid> {
        self.inherited.iter().find(|it| it.0 == copy).map(|it| it.1)
    }
}

impl Bound {
    pub fn overlaps(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Range(from, to), Self::Range(start, end)) => from < end && start < to,
            (Self::List(these), Self::List(those)) => these.iter().any(|it| those.contains(it)),
            (
                Self::Hash { modulus, remainder },
                Self::Hash {
                    modulus: other,
                    remainder: its,
                },
            ) => (remainder - its) % modulus.min(other) == 0,
            _ => self == other,
        }
    }
}

impl Partitioning {
    /// The place of the partition that takes a row whose keys have these values.
    pub fn place_for(&self, keys: &[Value]) -> Result<Option<usize>, SqlError> {
        let all = &self.partitions;
        let point = Vec::from_iter(keys.iter().cloned().map(RangeEnd::At));
        let below = all.partition_point(|it| matches!(&it.0, Bound::Range(_, to) if *to <= point));
        for (place, (bound, _)) in all.iter().enumerate().skip(below) {
            let takes_it = match bound {
                Bound::Range(from, _) => *from <= point && !keys.contains(&Value::Null),
                Bound::List(values) => values.contains(&keys[0]),
                Bound::Hash { modulus, remainder } => {
                    types::partition_remainder(keys, *modulus)? == *remainder
                }
                Bound::Default => true,
            };
            if takes_it {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// What `bound` says of `keys`, which stand for its own. See [`Partition::conditions`].
    pub fn conditions(&self, bound: &Bound, keys: &[Expr]) -> Vec<Expr> {
        let is_null = |key: &Expr| Expr::Apply(Operation::IsNull, vec![key.clone()]);
        let mut all = Vec::from_iter(keys.iter().map(|it| negated(is_null(it))));
        match bound {
            Bound::Range(from, to) => {
                all.extend([is_from(keys, from), negated(is_from(keys, to))]);
                all.retain(|it| *it != Expr::Constant(true.into()));
            }
            Bound::List(values) => {
                let listed = values
                    .iter()
                    .filter(|it| !it.is_null())
                    .cloned()
                    .map(Expr::Constant);
                let is_listed =
                    Expr::Apply(Operation::In, keys.iter().cloned().chain(listed).collect());
                all.push(is_listed);
                if values.contains(&Value::Null) {
                    all = vec![Expr::Apply(
                        Operation::Or,
                        vec![is_null(&keys[0]), Expr::Apply(Operation::And, all)],
                    )];
                }
            }
            Bound::Hash { modulus, remainder } => {
                all = vec![compare(
                    &Expr::partition_remainder(keys, *modulus),
                    Comparison::Equal,
                    &(*remainder).into(),
                )];
            }
            Bound::Default => {
                let others = self.partitions.iter().filter(|it| it.0 != Bound::Default);
                all = others
                    .map(|it| negated(Expr::Apply(Operation::And, self.conditions(&it.0, keys))))
                    .collect();
            }
        }
        all
    }
}

fn compare(key: &Expr, how: Comparison, value: &Value) -> Expr {
    Expr::Apply(
        Operation::Compare(how),
        vec![key.clone(), Expr::Constant(value.clone())],
    )
}

/// Whether `keys`, taken as a row, are at `start` or beyond it.
fn is_from(keys: &[Expr], start: &[RangeEnd]) -> Expr {
    match start {
        [RangeEnd::At(value)] => compare(&keys[0], Comparison::GreaterOrEqual, value),
        [RangeEnd::At(value), rest @ ..] => {
            let tied = vec![
                compare(&keys[0], Comparison::Equal, value),
                is_from(&keys[1..], rest),
            ];
            Expr::Apply(
                Operation::Or,
                vec![
                    compare(&keys[0], Comparison::Greater, value),
                    Expr::Apply(Operation::And, tied),
                ],
            )
        }
        _ => Expr::Constant((start.first() != Some(&RangeEnd::Max)).into()),
    }
}

/// With the NOT pushed down to the simplest tests, where pruning can read it.
fn negated(condition: Expr) -> Expr {
    use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    let each = |all: Vec<Expr>| all.into_iter().map(negated).collect();
    match condition {
        Expr::Constant(Value::Boolean(truth)) => Expr::Constant((!truth).into()),
        Expr::Apply(Operation::And, all) => Expr::Apply(Operation::Or, each(all)),
        Expr::Apply(Operation::Or, all) => Expr::Apply(Operation::And, each(all)),
        Expr::Apply(Operation::Not, mut only) => only.remove(0),
        Expr::Apply(Operation::Compare(how), sides) => {
            let opposite = match how {
                Equal => NotEqual,
                NotEqual => Equal,
                Less => GreaterOrEqual,
                GreaterOrEqual => Less,
                Greater => LessOrEqual,
                LessOrEqual => Greater,
            };
            Expr::Apply(Operation::Compare(opposite), sides)
        }
        other => Expr::Apply(Operation::Not, vec![other]),
    }
}
