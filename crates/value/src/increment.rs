//! Mutations that only add to a row, and so can be granted side by side, in an order not yet known.
//!
//! Whatever subset of the granted increments commits, and in whatever order, each column stays
//! between two [`Bounds`]: all the losses alone, and all the gains alone. If every constraint on a
//! column allows one unbroken range of values, a mutation that succeeds at both bounds succeeds
//! anywhere between them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::row::{self, RowWriter};
use crate::{
    Action, Arithmetic, Assignment, Columns, Comparison, Expr, Mutation, Operation, SqlError, Type,
    Value,
};

/// Amounts to add to some columns of a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Increment(SmallVec<[Term; 1]>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Term {
    column: usize,
    amount: Value,
}

/// The least and the most that each column of a row can come to.
pub struct Bounds {
    low: Bytes,
    high: Bytes,
}

pub enum Reservation {
    /// It succeeds, and lets every earlier one succeed, whatever commits before it.
    Granted(Increment),
    /// It fails, whatever commits before it.
    Doomed(SqlError),
    /// It must wait for the row to settle.
    Uncertain,
}

impl Increment {
    pub fn add_to(&self, row: &[u8]) -> Result<Bytes, SqlError> {
        self.shift(row, Arithmetic::Add, |_| true)
    }

    /// What `mutation` adds to `row`, or `None` if that is not an amount, as with `NULL`.
    fn of(mutation: &Mutation, row: &[u8], parameters: &[Value]) -> Result<Option<Self>, SqlError> {
        let Some(new) = mutation.apply(row, parameters)? else {
            return Ok(None);
        };
        let term = |&Assignment { column, .. }: &Assignment| {
            let (old, new) = (row.column(column).ok()?, new.column(column).ok()?);
            let amount = Arithmetic::Subtract.apply(Type::BigInt, &new, &old).ok()?;
            (!amount.is_null()).then_some(Term { column, amount })
        };
        let terms: Option<_> = mutation.assignments().iter().map(term).collect();
        Ok(terms.map(Self))
    }

    /// Adds or subtracts the terms that are `chosen`.
    fn shift(
        &self,
        row: &[u8],
        operator: Arithmetic,
        chosen: fn(&Term) -> bool,
    ) -> Result<Bytes, SqlError> {
        let mut shifted = RowWriter::default();
        for (column, field) in row::fields(row).enumerate() {
            let field = field?;
            match self.0.iter().find(|it| it.column == column && chosen(it)) {
                Some(term) => {
                    shifted.push(&operator.apply(Type::BigInt, &field.value()?, &term.amount)?);
                }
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
            amount => *amount < Value::Integer(0),
        }
    }

    fn is_gain(&self) -> bool {
        !self.is_loss()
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
        let mut elsewhere = [&self.low, &self.high]
            .into_iter()
            .filter(|bound| **bound != row)
            .map(|bound| Increment::of(mutation, bound, parameters));
        match here {
            // The amounts differ only if rounding does.
            Ok(Some(increment))
                if elsewhere.all(|it| it.is_ok_and(|it| it.as_ref() == Some(&increment))) =>
            {
                Reservation::Granted(increment)
            }
            // With two columns, each bound could fail for a column of its own.
            Err(error) if mutation.assignments().len() == 1 && elsewhere.all(|it| it.is_err()) => {
                Reservation::Doomed(error)
            }
            _ => Reservation::Uncertain,
        }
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
            if increment.0.iter().any(chosen) {
                *bound = increment.shift(bound, operator, chosen)?;
            }
        }
        Ok(())
    }
}

impl Mutation {
    /// Whether it does no more than add to columns whose constraints each allow one range.
    pub fn is_additive(&self) -> bool {
        let (None, Action::Update { constraints, .. }) = (&self.filter, &self.action) else {
            return false;
        };
        self.assignments()
            .iter()
            .all(|Assignment { column, value }| {
                let mut checks = constraints.checks.iter();
                adds_to(*column, value) && checks.all(|it| allows_one_range(*column, &it.condition))
            })
    }

    fn assignments(&self) -> &[Assignment] {
        match &self.action {
            Action::Update { assignments, .. } => assignments,
            Action::Delete => &[],
        }
    }
}

fn adds_to(column: usize, value: &Expr) -> bool {
    let Expr::Apply(operation, operands) = value else {
        return false;
    };
    let is_offset =
        |own: &Expr, amount: &Expr| *own == Expr::Column(column) && !amount.reads_columns();
    match (operation, &operands[..]) {
        (Operation::Arithmetic(Arithmetic::Add, _), [a, b]) => is_offset(a, b) || is_offset(b, a),
        (Operation::Arithmetic(Arithmetic::Subtract, _), [a, b]) => is_offset(a, b),
        (Operation::Fit(_), [sum]) => adds_to(column, sum),
        (Operation::Cast(narrower), [sum]) => narrower.is_integer() && adds_to(column, sum),
        _ => false,
    }
}

fn allows_one_range(column: usize, condition: &Expr) -> bool {
    let is_limit =
        |own: &Expr, limit: &Expr| *own == Expr::Column(column) && !limit.reads_columns();
    match (condition, condition.operands()) {
        (Expr::Apply(Operation::And, _), all) => all.iter().all(|it| allows_one_range(column, it)),
        (Expr::Apply(Operation::Compare(how), _), [a, b]) if is_limit(a, b) || is_limit(b, a) => {
            *how != Comparison::NotEqual
        }
        _ => !reads(column, condition),
    }
}

fn reads(column: usize, expr: &Expr) -> bool {
    *expr == Expr::Column(column) || expr.operands().iter().any(|it| reads(column, it))
}
