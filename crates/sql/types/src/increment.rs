//! Mutations that only add to a row, and so can be granted side by side, in an order not yet known.
//!
//! Whatever subset of the granted increments commits, and in whatever order, each column stays
//! between two [`Bounds`]: all the losses alone, and all the gains alone. If every constraint on a
//! column allows one unbroken range of values, a mutation that succeeds at both bounds succeeds
//! anywhere between them. A linear constraint on several columns, as `balance >= held` is, must be tried at
//! each *corner*: every mixture of its columns' bounds.
//!
//! An increment may also *stamp* its row with a time, as in `updated_at = now()`. The last commit's stays.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::row::{self, RowWriter};
use crate::{
    Action, Arithmetic, Assignment, Check, Columns, Comparison, Echo, Expr, Mutation, Operation,
    Padding, SqlError, Type, Value,
};

/// No constraint is tried at the corners of more columns than this.
const MAX_JOINT_COLUMNS: usize = 4;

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

/// The least and the most that each column of a row can come to.
pub struct Bounds {
    low: Bytes,
    high: Bytes,
}

pub enum Reservation {
    /// It succeeds, and lets every earlier one succeed, whatever commits before it.
    Granted(Increment),
    /// It fails for this reason, whatever commits before it.
    Doomed(SqlError),
    /// It depends on what commits before it. If nothing more does, it fails for this reason, if any.
    Uncertain(Option<SqlError>),
    /// What it adds is no fixed amount, so it must have the row to itself.
    Irregular,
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
        self.shift(row, Arithmetic::Add, |_| true)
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

    /// Adds or subtracts the terms that are `chosen`.
    fn shift(
        &self,
        row: &[u8],
        operator: Arithmetic,
        chosen: fn(&Term) -> bool,
    ) -> Result<Bytes, SqlError> {
        let mut shifted = RowWriter::default();
        for (column, field) in row::fields(&self.padding.fill(row)?).enumerate() {
            let field = field?;
            let mut terms = (self.terms.iter()).filter(|it| it.column == column && chosen(it));
            let apply = |sum: Value, term: &Term| match term.is_stamp() {
                true => Ok(term.amount.clone()),
                false => operator.apply(Type::BigInt, &sum, &term.amount),
            };
            match terms.next() {
                Some(first) => shifted.push(&terms.try_fold(apply(field.value()?, first)?, apply)?),
                None => shifted.copy(field),
            }
        }
        Ok(shifted.finish())
    }
}

impl Term {
    fn is_loss(&self) -> bool {
        match &self.amount {
            Value::Numeric(amount) => *amount < 0.into(),
            Value::Integer(amount) => *amount < 0,
            _ => false,
        }
    }

    fn is_gain(&self) -> bool {
        !self.is_loss() && !self.is_stamp()
    }

    fn is_stamp(&self) -> bool {
        !matches!(self.amount, Value::Integer(_) | Value::Numeric(_))
    }
}

impl Bounds {
    /// Those of a row with nothing reserved.
    pub fn exactly(row: &Bytes) -> Self {
        Self {
            low: row.clone(),
            high: row.clone(),
        }
    }

    /// Judges an [additive](Mutation::is_additive) mutation. `row` is what has committed so far.
    pub fn judge(&self, row: &[u8], mutation: &Mutation, parameters: &[Value]) -> Reservation {
        let here = Increment::of(mutation, row, parameters);
        let corners = match mutation.has_joint_check() && self.low != self.high {
            true => self.corners(mutation),
            false => Some(Vec::new()),
        };
        let Some(corners) = corners else {
            return Reservation::Irregular;
        };
        let mut elsewhere = ([&self.low, &self.high].into_iter().chain(&corners))
            .filter(|bound| **bound != row)
            .map(|bound| Increment::of(mutation, bound, parameters));
        match here {
            Ok(Some(increment)) if elsewhere.all(|it| matches!(it, Ok(Some(_)))) => {
                Reservation::Granted(increment)
            }
            // With two columns, each bound could fail for a column of its own.
            Err(error)
                if mutation.additions().count() == 1
                    && corners.is_empty()
                    && elsewhere.all(|it| it.is_err_and(|it| it.message == error.message)) =>
            {
                Reservation::Doomed(error)
            }
            Ok(None) => Reservation::Irregular,
            here => Reservation::Uncertain(here.err()),
        }
    }

    /// The corners other than the bounds themselves. `None` if they are too many.
    fn corners(&self, mutation: &Mutation) -> Option<Vec<Bytes>> {
        let decode = |bound| row::decode(&mutation.padding.fill(bound).ok()?).ok();
        let (low, high) = (decode(&self.low)?, decode(&self.high)?);
        let is_checked = |column| mutation.checks().any(|it| reads(column, it));
        let varying = (0..low.len().min(high.len())).filter(|&it| low[it] != high[it]);
        let varying = Vec::from_iter(varying.filter(|&it| is_checked(it)));
        let corner = |highs: usize| {
            let mut row = low.clone();
            for (_, &column) in varying
                .iter()
                .enumerate()
                .filter(|it| highs >> it.0 & 1 == 1)
            {
                row[column] = high[column].clone();
            }
            row::encode(&row)
        };
        let count = varying.len() * usize::from(!base::planted!("judge-only-at-the-bounds"));
        (count <= MAX_JOINT_COLUMNS).then(|| (1..(1 << count) - 1).map(corner).collect())
    }

    pub fn reserve(&mut self, increment: &Increment) -> Result<(), SqlError> {
        self.shift(increment, Arithmetic::Add, Term::is_loss, Term::is_gain)
    }

    pub fn cancel(&mut self, increment: &Increment) -> Result<(), SqlError> {
        self.shift(
            increment,
            Arithmetic::Subtract,
            Term::is_loss,
            Term::is_gain,
        )
    }

    /// From now on every new reservation can count on this one.
    pub fn commit(&mut self, increment: &Increment) -> Result<(), SqlError> {
        self.shift(increment, Arithmetic::Add, Term::is_gain, Term::is_loss)
    }

    fn shift(
        &mut self,
        increment: &Increment,
        operator: Arithmetic,
        of_low: fn(&Term) -> bool,
        of_high: fn(&Term) -> bool,
    ) -> Result<(), SqlError> {
        for (bound, chosen) in [(&mut self.low, of_low), (&mut self.high, of_high)] {
            if increment.terms.iter().any(chosen) {
                *bound = increment.shift(bound, operator, chosen)?;
            }
        }
        Ok(())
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
