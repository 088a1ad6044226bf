//! The hash joins that a [`Selection`](crate::Selection) makes as it reads, with tables that it is given.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Columns, Expr, SqlError, Value, packed, row};

const EFFORT_FOR_A_PARTNER: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
    /// Each left row that has a partner, once.
    Semi,
    /// Each left row that has none.
    Anti,
}

impl JoinKind {
    pub fn gives_pairs(self) -> bool {
        !matches!(self, Self::Semi | Self::Anti)
    }
}

/// The right rows are only searched, so it is never a right or a full join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    /// The parameter that holds the right rows, as a [`HashTable`](packed::HashTable).
    pub slot: usize,
    /// What their first columns must equal.
    pub key: Vec<Expr>,
    /// From here on, expressions read a right row as the columns that are numbered from this.
    pub first_column: usize,
    /// What else a partner must meet.
    pub condition: Option<Expr>,
    /// Filters the joined rows.
    pub after: Option<Expr>,
}

/// A row that has been read, with the partners that it has so far.
pub(crate) struct Joined<'a, R: ?Sized> {
    row: &'a R,
    partners: SmallVec<[Partner<'a>; 8]>,
}

/// The number of its first column, and its row. One that is absent is all nulls.
type Partner<'a> = (usize, Option<&'a [u8]>);

impl<R: Columns + ?Sized> Columns for Joined<'_, R> {
    #[inline]
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        match self.partners.iter().rfind(|(first, _)| *first <= index) {
            None => self.row.column(index),
            Some((first, Some(partner))) => partner.column(index - first),
            Some((_, None)) => Ok(Value::Null),
        }
    }
}

impl<'a, R: Columns + ?Sized> Joined<'a, R> {
    pub(crate) fn new(row: &'a R) -> Self {
        Self {
            row,
            partners: SmallVec::new(),
        }
    }

    /// Calls `keep` with each row that `joins` make of this one.
    pub(crate) fn extend(
        &mut self,
        joins: &[Join],
        parameters: &'a [Value],
        keep: &mut impl FnMut(&Self) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        let Some((join, later)) = joins.split_first() else {
            return keep(self);
        };
        let holds = |row: &Self, it: &Option<Expr>| {
            it.as_ref().map_or(Ok(true), |it| it.holds(row, parameters))
        };
        let mut go_on = |row: &mut Self| match holds(row, &join.after)? {
            true => row.extend(later, parameters, keep),
            false => Ok(()),
        };
        let mut key = SmallVec::<[Value; 2]>::new();
        for expr in &join.key {
            key.push(expr.evaluate(self, parameters)?);
        }
        let Some(Value::Bytes(table)) = parameters.get(join.slot) else {
            return Err(SqlError::ill_typed());
        };
        let (own, mut has_partner) = (self.partners.len(), false);
        self.partners.push((join.first_column, None));
        for partner in packed::search(table, packed::hash(&key)).ok_or_else(SqlError::ill_typed)? {
            base::effort::progress(EFFORT_FOR_A_PARTNER);
            self.partners[own].1 = Some(partner);
            if starts_with(partner, &key)? && holds(self, &join.condition)? {
                has_partner = true;
                match join.kind.gives_pairs() {
                    true => go_on(self)?,
                    false => break,
                }
            }
        }
        self.partners[own].1 = None;
        match (join.kind, has_partner) {
            (JoinKind::Left | JoinKind::Anti, false) | (JoinKind::Semi, true) => go_on(self)?,
            (JoinKind::Right | JoinKind::Full, _) => return Err(SqlError::ill_typed()),
            _ => {}
        }
        self.partners.pop();
        Ok(())
    }
}

fn starts_with(row: &[u8], key: &[Value]) -> Result<bool, SqlError> {
    for (value, field) in key.iter().zip(row::fields(row)) {
        if field?.value()? != *value {
            return Ok(false);
        }
    }
    Ok(true)
}
