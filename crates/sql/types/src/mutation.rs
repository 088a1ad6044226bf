//! The program that changes one row on a shard, under that row's lock.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::row::{self, RowWriter};
use crate::{Constraints, Expr, Held, Modifier, Padding, SqlError, Type, Value};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
// One thread counts its references while another reads it, so an `Arc` must keep those in a cache line apart.
#[repr(align(64))]
pub struct Mutation {
    pub padding: Padding,
    pub filter: Option<Expr>,
    pub action: Action,
    pub echo: Echo,
    /// The table's columns that are declared to take additions side by side.
    pub reservable: Vec<usize>,
}

/// What the sender of a mutation wants back for each row that it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Echo {
    Nothing,
    /// The new row, or the old one if it is deleted.
    Row,
    /// The old row.
    Before,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Every assignment reads the old row. None may touch the primary key.
    Update {
        assignments: Vec<Assignment>,
        constraints: Constraints,
    },
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub column: usize,
    /// Already cast to the column's type.
    pub value: Expr,
    /// The column's type and modifier, by which that cast is told from one that the statement made.
    pub target: (Type, Option<Modifier>),
}

impl Mutation {
    /// About how much memory it takes at a shard.
    pub fn size_bytes(&self) -> usize {
        self.padding.size_bytes() + self.exprs().map(Expr::size_bytes).sum::<usize>()
    }

    /// All those that it evaluates.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let (assignments, checks) = match &self.action {
            Action::Update {
                assignments,
                constraints,
            } => (&assignments[..], &constraints.checks[..]),
            Action::Delete => (&[][..], &[][..]),
        };
        let values = assignments.iter().map(|it| &it.value);
        values
            .chain(checks.iter().map(|it| &it.condition))
            .chain(&self.filter)
    }

    pub fn matches(&self, row: &[u8], parameters: &[Value]) -> Result<bool, SqlError> {
        let filter = self.filter.as_ref();
        filter.map_or(Ok(true), |filter| {
            filter.holds(&*self.padding.fill(row)?, parameters)
        })
    }

    /// What becomes of a row that [matches](Self::matches): `None` if it is deleted.
    pub fn apply(&self, row: &[u8], parameters: &[Value]) -> Result<Option<Bytes>, SqlError> {
        let Action::Update {
            assignments,
            constraints,
        } = &self.action
        else {
            return Ok(None);
        };
        let row = &*self.padding.fill(row)?;
        base::effort::spend(row.len() / 2);
        let (mut new_row, mut held) = (RowWriter::default(), Held::default());
        let mut unused_assignments = assignments.len();
        for (column, field) in row::fields(row).enumerate() {
            let field = field?;
            base::effort::spend(row::EFFORT_FOR_A_SKIP + assignments.len());
            match assignments.iter().find(|it| it.column == column) {
                Some(assignment) => {
                    let value = assignment.value.evaluate(row, parameters)?;
                    held.add(value.size_bytes())?;
                    new_row.push(&value);
                    unused_assignments -= 1;
                }
                None => new_row.copy(field),
            }
        }
        if unused_assignments > 0 {
            return Err(SqlError::internal("an assignment has no column of its own"));
        }
        let new_row = new_row.finish();
        constraints.validate(&new_row)?;
        Ok(Some(new_row))
    }
}
