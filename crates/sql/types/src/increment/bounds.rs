//! How far the granted increments can move a row, and whether one more fits beside them.
//!
//! Only amounts are kept, and never a row. A row's columns depend on its table's definition, which a
//! transaction can change and roll back while its additions stay open. So the two bounds are made anew
//! for each judgement, from the newest row as the judged mutation reads it.

use bytes::Bytes;
use smallvec::SmallVec;

use super::{Increment, reads};
use crate::row::{self, RowWriter};
use crate::{Mutation, Numeric, SqlError, Value};

/// No constraint is tried at the corners of more columns than this.
const MAX_JOINT_COLUMNS: usize = 4;

/// The totals of the increments that are granted, and neither added to their row nor cancelled.
#[derive(Default)]
pub struct Bounds {
    totals: SmallVec<[Total; 2]>,
}

/// All of one column's losses, or all of its gains.
struct Total {
    column: usize,
    is_loss: bool,
    /// How many terms it sums. It is removed with the last.
    terms: usize,
    amount: Amount,
}

/// Integers are summed in 128 bits, since a column can go from one end of its range to the other.
#[derive(Clone)]
enum Amount {
    Integer(i128),
    Numeric(Numeric),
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

impl Bounds {
    /// Judges an [additive](Mutation::is_additive) mutation. `row` is what has committed so far.
    pub fn judge(&self, row: &[u8], mutation: &Mutation, parameters: &[Value]) -> Reservation {
        let here = Increment::of(mutation, row, parameters);
        let Some(extremes) = self.extremes(row, mutation) else {
            return Reservation::Irregular;
        };
        let has_corners = extremes.len() > 2;
        let mut elsewhere =
            (extremes.iter().flatten()).map(|it| Increment::of(mutation, it, parameters));
        match here {
            Ok(Some(increment)) if elsewhere.all(|it| matches!(it, Ok(Some(_)))) => {
                Reservation::Granted(increment)
            }
            // With two columns, each bound could fail for a column of its own.
            Err(error)
                if mutation.additions().count() == 1
                    && !has_corners
                    && elsewhere.all(|it| it.is_err_and(|it| it.message == error.message)) =>
            {
                Reservation::Doomed(error)
            }
            Ok(None) => Reservation::Irregular,
            here => Reservation::Uncertain(here.err()),
        }
    }

    /// The lower bound, the upper bound, and then any other corners. A bound is `None` if it is `row` itself.
    /// There are none if the totals do not fit the row, or the corners are too many.
    fn extremes(&self, row: &[u8], mutation: &Mutation) -> Option<SmallVec<[Option<Bytes>; 2]>> {
        if self.totals.is_empty() {
            return Some([None, None].into());
        }
        let row = &*mutation.padding.fill(row).ok()?;
        let bound = |is_loss: bool| match self.totals.iter().any(|it| it.is_loss == is_loss) {
            true => self.shift(row, is_loss).map(Some),
            false => Some(None),
        };
        let (low, high) = (bound(true)?, bound(false)?);
        let corners = match mutation.has_joint_check() {
            true => corners(
                low.as_deref().unwrap_or(row),
                high.as_deref().unwrap_or(row),
                mutation,
            )?,
            false => Vec::new(),
        };
        Some(
            [low, high]
                .into_iter()
                .chain(corners.into_iter().map(Some))
                .collect(),
        )
    }

    /// `row` after all of the losses, or after all of the gains.
    fn shift(&self, row: &[u8], is_loss: bool) -> Option<Bytes> {
        let mut shifted = RowWriter::default();
        for (column, field) in row::fields(row).enumerate() {
            let field = field.ok()?;
            let is_its = |it: &&Total| (it.column, it.is_loss) == (column, is_loss);
            match self.totals.iter().find(is_its) {
                Some(total) => shifted.push(&total.amount.added_to(&field.value().ok()?)?),
                None => shifted.copy(field),
            }
        }
        Some(shifted.finish())
    }

    /// Makes room for an increment. After `None` the bounds are unknown, and must not be used again.
    #[must_use]
    pub fn reserve(&mut self, increment: &Increment) -> Option<()> {
        for (column, amount) in increment.terms() {
            let amount = Amount::of(amount)?;
            let is_loss = amount.is_negative();
            match self.position(column, is_loss) {
                Some(place) => {
                    let total = &mut self.totals[place];
                    total.amount = total.amount.plus(&amount)?;
                    total.terms += 1;
                }
                None => self.totals.push(Total {
                    column,
                    is_loss,
                    terms: 1,
                    amount,
                }),
            }
        }
        Some(())
    }

    /// Gives back the room of an increment that is cancelled, or has been added to the row. After `None`
    /// the bounds are unknown, and must not be used again.
    #[must_use]
    pub fn release(&mut self, increment: &Increment) -> Option<()> {
        for (column, amount) in increment.terms() {
            let amount = Amount::of(amount)?;
            let place = self.position(column, amount.is_negative())?;
            let total = &mut self.totals[place];
            total.terms -= 1;
            match total.terms {
                0 => drop(self.totals.swap_remove(place)),
                _ => total.amount = total.amount.plus(&amount.negated())?,
            }
        }
        Some(())
    }

    fn position(&self, column: usize, is_loss: bool) -> Option<usize> {
        (self.totals.iter()).position(|it| (it.column, it.is_loss) == (column, is_loss))
    }
}

/// The corners other than the bounds themselves. `None` if they are too many.
fn corners(low: &[u8], high: &[u8], mutation: &Mutation) -> Option<Vec<Bytes>> {
    let (low, high) = (row::decode(low).ok()?, row::decode(high).ok()?);
    let is_checked = |column| mutation.checks().any(|it| reads(column, it));
    let varying = (0..low.len().min(high.len())).filter(|&it| low[it] != high[it]);
    let varying = Vec::from_iter(varying.filter(|&it| is_checked(it)));
    let corner = |highs: usize| {
        let mut row = low.clone();
        let is_high = |(bit, _): &(usize, &usize)| highs >> bit & 1 == 1;
        for (_, &column) in varying.iter().enumerate().filter(is_high) {
            row[column] = high[column].clone();
        }
        row::encode(&row)
    };
    let count = varying.len() * usize::from(!base::planted!("judge-only-at-the-bounds"));
    (count <= MAX_JOINT_COLUMNS).then(|| (1..(1 << count) - 1).map(corner).collect())
}

impl Amount {
    fn of(value: &Value) -> Option<Self> {
        match value {
            Value::Integer(amount) => Some(Self::Integer((*amount).into())),
            Value::Numeric(amount) => Some(Self::Numeric(amount.clone())),
            _ => None,
        }
    }

    fn is_negative(&self) -> bool {
        match self {
            Self::Integer(amount) => *amount < 0,
            Self::Numeric(amount) => amount.sign().is_lt(),
        }
    }

    fn negated(&self) -> Self {
        match self {
            Self::Integer(amount) => Self::Integer(-amount),
            Self::Numeric(amount) => Self::Numeric(amount.negate()),
        }
    }

    /// `None` if the sum overflows, or the two are of different kinds.
    fn plus(&self, other: &Self) -> Option<Self> {
        match (self, other) {
            (Self::Integer(one), Self::Integer(other)) => {
                one.checked_add(*other).map(Self::Integer)
            }
            (Self::Numeric(one), Self::Numeric(other)) => one.add(other).ok().map(Self::Numeric),
            _ => None,
        }
    }

    fn added_to(&self, value: &Value) -> Option<Value> {
        match self.plus(&Self::of(value)?)? {
            Self::Integer(sum) => sum.try_into().ok().map(Value::Integer),
            Self::Numeric(sum) => Some(Value::Numeric(sum)),
        }
    }
}
