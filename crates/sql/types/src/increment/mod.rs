//! Mutations that only add to a row, and so can be granted side by side, in an order not yet known.
//!
//! Whatever subset of the granted increments commits, and in whatever order, each column stays
//! between two [`Bounds`]: all the losses alone, and all the gains alone. If every constraint on a
//! column allows one unbroken range of values, a mutation that succeeds at both bounds succeeds
//! anywhere between them. A linear constraint on several columns, as `balance >= held` is, must be tried at
//! each *corner*: every mixture of its columns' bounds.
//!
//! An increment may also *stamp* its row with a time, as in `updated_at = now()`. The last commit's stays.

mod bounds;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::bounds::{Bounds, Reservation};
use crate::row::{self, RowWriter};
use crate::{
    Action, Arithmetic, Assignment, Check, Columns, Comparison, Echo, Expr, Mutation, Operation,
    Padding, SqlError, Type, Value,
};

/// Amounts to add to some columns of a row, and times to put in others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Increment {
    terms: SmallVec<[Term; 1]>,
    padding: Padding,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Term {
    column: usize,
    /// Anything but a number is a stamp, and replaces the column's value.
    amount: Value,
}

/// A row on which an addition to a numeric column comes to just its amount.
struct Zeros;

impl Columns for Zeros {
    fn column(&self, _: usize) -> Result<Value, SqlError> {
        Ok(Value::Numeric(0.into()))
    }
}

impl Increment {
    /// The place of each column that it adds to, and the amount.
    pub fn terms(&self) -> impl Iterator<Item = (usize, &Value)> {
        let sums = self.terms.iter().filter(|term| !term.is_stamp());
        sums.map(|term| (term.column, &term.amount))
    }

    /// The place of each column that it stamps, and the time.
    pub fn stamps(&self) -> impl DoubleEndedIterator<Item = (usize, &Value)> {
        let stamps = self.terms.iter().filter(|term| term.is_stamp());
        stamps.map(|term| (term.column, &term.amount))
    }

    /// One that does nothing but one of those.
    #[must_use]
    pub fn only_stamping(&self, column: usize, time: &Value) -> Self {
        let amount = time.clone();
        Self {
            terms: [Term { column, amount }].into(),
            padding: self.padding.clone(),
        }
    }

    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        let amounts = self.terms.iter().map(|term| term.amount.size_bytes());
        size_of::<Self>() + amounts.sum::<usize>() + self.padding.size_bytes()
    }

    pub fn add_to(&self, row: &[u8]) -> Result<Bytes, SqlError> {
        self.rewrite(row, |sum| sum.map(Some))
    }

    /// As [`add_to`](Self::add_to), for an increment that has committed and so cannot be refused. A column
    /// whose sum does not exist becomes a [lost value](row::lost).
    pub fn add_or_lose(&self, row: &[u8]) -> Bytes {
        (self.rewrite(row, |sum| Ok(sum.ok()))).unwrap_or_else(|_| row::lost())
    }

    /// The row with a [lost value](row::lost) in each column that this increment changes.
    pub fn lose_columns_of(&self, row: &[u8]) -> Bytes {
        (self.rewrite(row, |_| Ok(None))).unwrap_or_else(|_| row::lost())
    }

    /// This and then `later`, as one. It takes as much room within [`Bounds`] as the two did.
    #[must_use]
    pub fn then(mut self, later: Self) -> Self {
        self.terms.extend(later.terms);
        self.padding = later.padding;
        self
    }

    /// What `mutation` adds to `row`, or `None` if that is not a fixed amount: `NULL` is not, nor is
    /// one that has to be rounded, since which way a half goes depends on the sign of the sum.
    fn of(mutation: &Mutation, row: &[u8], parameters: &[Value]) -> Result<Option<Self>, SqlError> {
        let row = &*mutation.padding.fill(row)?;
        let Some(new) = mutation.apply(row, parameters)? else {
            return Ok(None);
        };
        let term = |assignment: &Assignment| {
            let column = assignment.column;
            let (old, new) = (row.column(column).ok()?, new.column(column).ok()?);
            // Nothing that is added to NaN or infinity can be taken away again.
            if new.is_special() {
                return None;
            }
            if assignment.only_stamps() {
                return Some(Term {
                    column,
                    amount: new,
                });
            }
            let may_round = assignment.target.1.is_some();
            if may_round && assignment.unfitted().evaluate(row, parameters).ok()? != new {
                return None;
            }
            let amount = match new {
                // A difference would have this version's scale, which an older one may lack.
                Value::Numeric(_) if !may_round => {
                    assignment.unfitted().evaluate(&Zeros, parameters)
                }
                _ => Arithmetic::Subtract.apply(Type::BigInt, &new, &old),
            };
            let amount = amount.ok()?;
            (!amount.is_null()).then_some(Term { column, amount })
        };
        let terms: Option<_> = mutation.assignments().iter().map(term).collect();
        let padding = mutation.padding.clone();
        Ok(terms.map(|terms| Self { terms, padding }))
    }

    /// `accept` is given the outcome for each column that has terms. It returns the value to store, or
    /// `None` for a lost value.
    fn rewrite(
        &self,
        row: &[u8],
        accept: impl Fn(Result<Value, SqlError>) -> Result<Option<Value>, SqlError>,
    ) -> Result<Bytes, SqlError> {
        let mut new_row = RowWriter::default();
        for (column, field) in row::fields(&self.padding.fill(row)?).enumerate() {
            let field = field?;
            let mut terms = (self.terms.iter().filter(|it| it.column == column)).peekable();
            if terms.peek().is_none() {
                new_row.copy(field);
                continue;
            }
            match accept(
                field
                    .value()
                    .and_then(|old| terms.try_fold(old, Term::apply)),
            )? {
                Some(value) => new_row.push(&value),
                None => new_row.push_lost(),
            }
        }
        Ok(new_row.finish())
    }
}

impl Term {
    fn apply(value: Value, term: &Self) -> Result<Value, SqlError> {
        match term.is_stamp() {
            true => Ok(term.amount.clone()),
            false => Arithmetic::Add.apply(Type::BigInt, &value, &term.amount),
        }
    }

    fn is_stamp(&self) -> bool {
        !matches!(self.amount, Value::Integer(_) | Value::Numeric(_))
    }
}

impl Mutation {
    /// Whether it does no more than add to columns whose constraints each allow one range, and stamp
    /// some that have none.
    pub fn is_additive(&self) -> bool {
        let is_fit = |it: &Assignment| match it.only_stamps() {
            true => !self.checks().any(|check| reads(it.column, check)),
            false => {
                it.only_adds()
                    && self
                        .checks()
                        .all(|check| allows_one_range(it.column, check))
            }
        };
        self.filter.is_none()
            && self.additions().count() > 0
            && self.assignments().iter().all(is_fit)
    }

    /// Whether it is an update of none but reservable columns, apart from its stamps.
    pub fn is_reservable(&self) -> bool {
        let is_reservable = |it: &Assignment| self.reservable.contains(&it.column);
        self.additions().count() > 0 && self.additions().all(is_reservable)
    }

    /// Whether it only adds to such columns and shows nothing of its row, and so needs no turn there.
    pub fn may_be_reserved(&self) -> bool {
        self.is_reservable() && self.echo == Echo::Nothing && self.is_additive()
    }

    /// Whether two versions of a row differ only in reservable columns and those that it stamps, so
    /// that an addition which was meant for one may be made to the other.
    pub fn may_pass(&self, old: &[u8], new: &[u8]) -> Result<bool, SqlError> {
        let (old, new) = (self.padding.fill(old)?, self.padding.fill(new)?);
        for (column, (old, new)) in row::fields(&old).zip(row::fields(&new)).enumerate() {
            let stamps = |it: &Assignment| it.column == column && it.only_stamps();
            if old? != new?
                && !self.reservable.contains(&column)
                && !self.assignments().iter().any(stamps)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Its assignments that are no stamps.
    fn additions(&self) -> impl Iterator<Item = &Assignment> {
        self.assignments().iter().filter(|it| !it.only_stamps())
    }

    fn checks(&self) -> impl Iterator<Item = &Expr> {
        let checks: &[Check] = match &self.action {
            Action::Update { constraints, .. } => &constraints.checks,
            Action::Delete => &[],
        };
        checks.iter().map(|it| &it.condition)
    }

    fn has_joint_check(&self) -> bool {
        self.checks().any(is_joint)
    }

    fn assignments(&self) -> &[Assignment] {
        match &self.action {
            Action::Update { assignments, .. } => assignments,
            Action::Delete => &[],
        }
    }
}

impl Assignment {
    /// Its value before that is made to fit the column.
    fn unfitted(&self) -> &Expr {
        let fitting = match self.target {
            (ty, Some(modifier)) => Operation::Fit(ty, modifier),
            (ty, None) => Operation::Cast(ty),
        };
        match (&self.value, self.value.operands()) {
            (Expr::Apply(operation, _), [inner]) if *operation == fitting => inner,
            (value, _) => value,
        }
    }

    fn only_stamps(&self) -> bool {
        matches!(
            self.target.0,
            Type::Date | Type::Timestamp | Type::TimestampTz
        ) && !self.value.reads_columns()
    }

    /// A cast of the statement's own would be a limit that other mutations know nothing of.
    fn only_adds(&self) -> bool {
        let Expr::Apply(Operation::Arithmetic(operator, _), operands) = self.unfitted() else {
            return false;
        };
        // A sum of floats depends on the order of its terms.
        if !self.target.0.is_integer() && self.target.0 != Type::Numeric {
            return false;
        }
        let is_offset = |own: &Expr, amount: &Expr| {
            *own == Expr::Column(self.column) && !amount.reads_columns()
        };
        match (operator, &operands[..]) {
            (Arithmetic::Add, [a, b]) => is_offset(a, b) || is_offset(b, a),
            (Arithmetic::Subtract, [a, b]) => is_offset(a, b),
            _ => false,
        }
    }
}

fn allows_one_range(column: usize, condition: &Expr) -> bool {
    match (condition, condition.operands()) {
        (Expr::Apply(Operation::And, _), all) => all.iter().all(|it| allows_one_range(column, it)),
        (Expr::Apply(Operation::Compare(how), _), sides) if *how != Comparison::NotEqual => {
            sides.iter().all(|it| is_linear(column, it))
        }
        _ => !reads(column, condition),
    }
}

/// Whether `expr` is a sum, in which the column occurs only as a term.
fn is_linear(column: usize, expr: &Expr) -> bool {
    use Arithmetic::{Add, Subtract};
    match expr {
        Expr::Column(_) => true,
        Expr::Apply(
            Operation::Cast(Type::Numeric) | Operation::Arithmetic(Add | Subtract, _),
            all,
        ) => all.iter().all(|it| is_linear(column, it)),
        _ => !reads(column, expr),
    }
}

/// Whether one of the conditions that make up `condition` may read two columns.
fn is_joint(condition: &Expr) -> bool {
    fn mentions(expr: &Expr) -> usize {
        let within: usize = expr.operands().iter().map(mentions).sum();
        within + usize::from(matches!(expr, Expr::Column(_)))
    }
    match condition {
        Expr::Apply(Operation::And, all) => all.iter().any(is_joint),
        _ => mentions(condition) > 1,
    }
}

fn reads(column: usize, expr: &Expr) -> bool {
    *expr == Expr::Column(column) || expr.operands().iter().any(|it| reads(column, it))
}
