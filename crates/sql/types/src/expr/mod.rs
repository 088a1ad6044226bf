//! Expressions, as the binder leaves them: names resolved, types agreed, casts spelled out.

mod arithmetic;
mod cast;
mod evaluate;
mod fold;
mod service;
mod subscript;
mod transport;
mod written;

use serde::{Deserialize, Serialize};

pub use self::arithmetic::Arithmetic;
pub(crate) use self::cast::{cast, style};
pub use self::service::{
    Advice, Advisory, Guarded, Inquiry, Replication, RoutineCall, Service, Sharing, Statistic,
    Volatility,
};
use crate::{Collation, Function, Modifier, SqlError, Type, Value};

/// Two are equal only if they always give the same answer, down to how it is shown. So constants
/// must be [identical](Value::is_identical): `'1 month'` is not `'30 days'`, nor 1.0 the same as 1.00.
#[derive(Clone, Debug)]
pub enum Expr {
    /// A column of the input row, counted from 0.
    Column(usize),
    /// A parameter, counted from 0.
    Parameter(usize),
    Constant(Value),
    Apply(Operation, Vec<Expr>),
}

impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Column(left), Self::Column(right))
            | (Self::Parameter(left), Self::Parameter(right)) => left == right,
            (Self::Constant(left), Self::Constant(right)) => left.is_identical(right),
            (Self::Apply(left, these), Self::Apply(right, those)) => {
                left == right && these == those
            }
            _ => false,
        }
    }
}

impl Eq for Expr {}

/// What to do with a list of operands. Negative forms, such as `NOT IN`, are wrapped in `Not`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Any number of operands, read from the left until one settles the answer.
    And,
    /// Likewise.
    Or,
    Not,
    IsNull,
    IsTrue,
    IsFalse,
    IsDistinctFrom,
    /// `[when, then, when, then, .., else]`
    Case,
    /// `[subject, equal, then, equal, then, .., else]`, for a subject that must be computed once.
    Switch,
    Coalesce,
    /// `[first, second]`, or `[local time, moment, zone]`.
    NullIf,
    Greatest,
    Least,
    /// `[needle, candidate, candidate, ..]`
    In,
    Compare(Comparison),
    /// On two operands, with a result of this type.
    Arithmetic(Arithmetic, Type),
    /// With a result of this type.
    Function(Function, Type),
    /// To this type: `[value]`, `[value, zone]` or `[value, now, zone]`. See [`Expr::cast`].
    Cast(Type),
    /// Rounds or pads a value to be stored. A string that is too long is an error.
    Fit(Type, Modifier),
    /// Likewise for an explicit cast, which cuts a string short.
    Cut(Type, Modifier),
    /// `[value, array]`: whether the test holds against some element.
    Any(Test),
    /// Likewise, against every element.
    All(Test),
    /// `ARRAY[..]`, of this type, from its elements.
    Array(Type),
    /// `ARRAY[..]`, of this type, from arrays that become its rows.
    Matrix(Type),
    /// `[array, subscript, ..]`
    Subscript,
    /// `[array, lower, upper, lower, upper, ..]`
    Slice,
    /// `[array, element, subscript, ..]`: the array or jsonb, of this type, with that element stored.
    Store(Type),
    /// `[value, .., record]`: those values, with the fields of that record. See [`Expr::record`].
    Record,
    /// Of a record, counted from 0.
    Field(usize),
    /// Only a coordinator can answer it. See [`Columns::ask`].
    Service(Service),
    /// One of the statement's subqueries, given the values that it reads from outside. Likewise.
    Subquery(usize),
    /// Gives its operand. In a definition it marks where a cast to this type was written, which must
    /// outlast a change of a column's type. See [`Expr::unmarked`].
    Written(Type),
    /// Gives its operand. In a definition it marks where `COLLATE` was written, to be printed back.
    Collate(Collation),
    /// `[value, guard, ..]`: the value, as one of this domain or composite type. Each guard raises an error if
    /// its [subject](Self::Subject) breaks a constraint. See [`Expr::guard`].
    Guarded(Type, Modifier),
    /// `[array, guard, ..]`: likewise, with each element in turn as the subject.
    EachGuarded,
    /// The value, of this type, that the nearest guard around it is judging: a domain's `VALUE`.
    Subject(Type),
    /// As [`In`](Self::In), among constants that are in order. Only [folding](Expr::folded) makes it.
    SortedIn,
    /// Likewise, for [`Switch`](Self::Switch).
    SortedSwitch,
    /// Gives its operand. In a definition it marks an argument that a call left out, and that is a copy
    /// of its parameter's default. It is stored only from cluster version 7.
    Omitted,
    /// `IS NULL` of a record: it is null, or all its fields are. It is stored only from cluster
    /// version 8, and is never sent to a shard.
    RowIsNull,
    /// `IS NOT NULL` of a record: neither it nor any field is null. It is stored and sent likewise.
    RowIsNotNull,
    /// Gives its operand. All its copies in the expressions that one operator evaluates for one row
    /// share one evaluation, made when the first is reached. It is never stored or sent to a shard.
    Once(OnceId),
}

/// Tells the copies of one [`Operation::Once`] from another that was written the same.
///
/// All ids compare equal, so that `GROUP BY` and `ORDER BY` match two expressions that are written
/// alike, as they do two calls of `random()`. Only the evaluator reads the number.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct OnceId(pub u32);

impl PartialEq for OnceId {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// An operator that gives a boolean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Test {
    Compare(Comparison),
    Function(Function),
}

impl Operation {
    /// The user's routine that it calls, if it calls one.
    pub fn routine(self) -> Option<RoutineCall> {
        match self {
            Self::Service(Service::Routine(call)) => Some(call),
            _ => None,
        }
    }

    pub fn returns_set(self) -> bool {
        match self {
            Self::Function(function, _) => function.returns_set(),
            Self::Service(Service::Routine(call)) => call.returns_set,
            Self::Service(Service::Replication(it)) => it.returns_set(),
            Self::Service(Service::TransitionRows | Service::ListeningChannels) => true,
            Self::Service(Service::DefinedObjects | Service::DroppedObjects) => true,
            _ => false,
        }
    }

    /// Whether a null among its operands always makes it null.
    pub fn is_strict(self) -> bool {
        use Operation::{Arithmetic, Cast, Compare, Cut, Field, Fit, Not, Slice, Subscript};
        match self {
            Not | Compare(_) | Arithmetic(..) | Cast(_) | Fit(..) | Cut(..) => true,
            Subscript | Slice | Field(_) => true,
            Self::Function(function, _) => function.is_strict(),
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub const ALL: [Self; 6] = [
        Self::Equal,
        Self::NotEqual,
        Self::Less,
        Self::LessOrEqual,
        Self::Greater,
        Self::GreaterOrEqual,
    ];

    pub fn symbol(self) -> &'static str {
        match self {
            Self::Equal => "=",
            Self::NotEqual => "<>",
            Self::Less => "<",
            Self::LessOrEqual => "<=",
            Self::Greater => ">",
            Self::GreaterOrEqual => ">=",
        }
    }
}

/// A row that an expression can read: a `[Value]`, or the `[u8]` of an encoded row.
pub trait Columns {
    fn column(&self, index: usize) -> Result<Value, SqlError>;

    /// Answers an [`Operation::Service`] or an [`Operation::Subquery`], given its operands' values.
    fn ask(&self, request: Operation, _operands: &[Value]) -> Result<Value, SqlError> {
        Err(SqlError::internal(format!(
            "{request:?} can be answered only by a coordinator"
        )))
    }

    /// Answers an [`Operation::Once`]: with what `operand` has given this row, or else by `evaluate`.
    fn once(
        &self,
        _id: OnceId,
        _operand: &Expr,
        _evaluate: &dyn Fn() -> Result<Value, SqlError>,
    ) -> Result<Value, SqlError> {
        Err(SqlError::internal(
            "a shared value can be evaluated only by a coordinator",
        ))
    }
}

impl Columns for [Value] {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.get(index).cloned().ok_or_else(SqlError::ill_typed)
    }
}

impl Columns for Vec<Value> {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self[..].column(index)
    }
}

impl Expr {
    /// Shards refuse anything deeper, so the binder must too. See [`Expr::depth`].
    pub const MAX_DEPTH: usize = 2500;

    /// The AND of `conditions`, if there are any.
    pub fn all(mut conditions: Vec<Self>) -> Option<Self> {
        match conditions.len() {
            0 | 1 => conditions.pop(),
            _ => Some(Self::Apply(Operation::And, conditions)),
        }
    }

    pub fn operands(&self) -> &[Expr] {
        match self {
            Self::Apply(_, operands) => operands,
            _ => &[],
        }
    }

    pub fn node_count(&self) -> usize {
        1 + self.operands().iter().map(Self::node_count).sum::<usize>()
    }

    /// About how much memory it takes once it has travelled, when its constants share nothing.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Constant(value) => value.size_bytes(),
                _ => self.operands().iter().map(Self::size_bytes).sum(),
            }
    }

    /// Fails if no shard would take it. Checks of domains and defaults of arguments make it deeper than its text.
    pub fn check_depth(&self) -> Result<(), SqlError> {
        if self.depth() <= Self::MAX_DEPTH {
            return Ok(());
        }
        let detail = format!(
            "An expression may be {} deep, with its domains' checks and its default arguments.",
            Self::MAX_DEPTH
        );
        Err(SqlError::new(
            crate::SqlState::STATEMENT_TOO_COMPLEX,
            "stack depth limit exceeded",
        )
        .with_detail(detail))
    }

    pub fn depth(&self) -> usize {
        1 + self.operands().iter().map(Self::depth).max().unwrap_or(0)
    }

    /// Whether the answer can differ from row to row.
    pub fn reads_columns(&self) -> bool {
        match self {
            Self::Column(_) | Self::Apply(Operation::Subject(_), _) => true,
            Self::Apply(Operation::Guarded(..) | Operation::EachGuarded, operands) => {
                operands.first().is_some_and(Self::reads_columns)
            }
            _ => self.operands().iter().any(Self::reads_columns),
        }
    }

    pub fn each_column(&self, visit: &mut impl FnMut(usize)) {
        match self {
            Self::Column(column) => visit(*column),
            _ => self.operands().iter().for_each(|it| it.each_column(visit)),
        }
    }

    /// Whether `test` holds for some operation in it.
    pub fn contains(&self, test: &impl Fn(Operation) -> bool) -> bool {
        let Self::Apply(operation, operands) = self else {
            return false;
        };
        test(*operation) || operands.iter().any(|operand| operand.contains(test))
    }

    /// Whether a shard could evaluate it.
    pub fn is_pure(&self) -> bool {
        use Operation::{Once, RowIsNotNull, RowIsNull, Service, Subquery};
        !self.contains(&|it| {
            matches!(
                it,
                Service(_) | Subquery(_) | Once(_) | RowIsNull | RowIsNotNull
            )
        })
    }

    /// The same without its marks of [written](Operation::Written) casts and collations, as a query would have it.
    pub fn unmarked(&self) -> Self {
        match self {
            Self::Apply(
                Operation::Written(_) | Operation::Collate(_) | Operation::Omitted,
                operands,
            ) if let [only] = &operands[..] => only.unmarked(),
            Self::Apply(operation, operands) => {
                Self::Apply(*operation, operands.iter().map(Self::unmarked).collect())
            }
            _ => self.clone(),
        }
    }

    pub fn time_zone() -> Self {
        Self::Apply(Operation::Service(Service::TimeZone), Vec::new())
    }

    pub fn now() -> Self {
        Self::Apply(Operation::Service(Service::Now), Vec::new())
    }
}
