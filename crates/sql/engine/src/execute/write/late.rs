//! The rows of a RETURNING that only a blind transaction's commit will bring back.

use std::rc::Rc;

use base::Key;
use bytes::Bytes;
use catalog::Table;
use types::{Expr, SqlError, Type, Value, key};

use crate::execute::Row;

/// Bounds on a late row: on its fields whose types have no fixed size, and on each constant.
const MAX_LONG_FIELDS: usize = 32;
const MAX_USES_OF_A_LONG_COLUMN: usize = 3;
const MAX_KNOWN_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct LateRows(pub(in crate::execute) Vec<Vec<Field>>);

#[derive(Clone)]
pub(in crate::execute) enum Field {
    Known(Value),
    Late {
        table: Rc<Table>,
        /// The place of the stored row among all those that the commit brings back.
        echo: usize,
        /// Reads that row, and cannot fail.
        output: Expr,
    },
}

impl Field {
    /// What `output` will be, for the row at `key`.
    pub(in crate::execute) fn new(
        table: &Rc<Table>,
        key: &Key,
        echo: usize,
        output: &Expr,
    ) -> Result<Self, SqlError> {
        // A key does not keep how a value of another type was written, as 1.0 or 1.00.
        let is_exact = |ty| matches!(ty, Type::Integer | Type::BigInt | Type::Uuid | Type::Text);
        if let &Expr::Column(column) = output
            && let Some(place) = table.key.iter().position(|it| *it == column)
            && is_exact(table.columns[column].ty)
        {
            return Ok(Self::Known(key::decode(key)?.swap_remove(place)));
        }
        Ok(match output {
            Expr::Constant(value) => Self::Known(value.clone()),
            _ => Self::Late {
                table: table.clone(),
                echo,
                output: output.clone(),
            },
        })
    }

    pub(in crate::execute) fn known(&self) -> Option<&Value> {
        match self {
            Self::Known(value) => Some(value),
            Self::Late { .. } => None,
        }
    }
}

impl LateRows {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Whether their text is sure to be of about the size of the stored rows. It is written after the
    /// commit, when the statement can no longer be paused or fail. An array or a `jsonb` may print
    /// thousands of times larger than it is stored, and any long value may be asked for many times.
    pub fn are_cheap_to_show(&self) -> bool {
        self.0.iter().all(|row| {
            let mut long = Vec::new();
            row.iter().all(|field| match field {
                Field::Known(value) => value.size_bytes() <= MAX_KNOWN_BYTES,
                Field::Late { table, output, .. } => is_cheap(output, table, &mut long),
            })
        })
    }

    /// The rows, given all that the commit has brought back.
    pub fn resolve(&self, echoes: &[Bytes]) -> Result<Vec<Row>, SqlError> {
        let missing = || SqlError::internal("a commit brought back too few rows");
        let resolve = |field: &Field| match field {
            Field::Known(value) => Ok(value.clone()),
            Field::Late {
                table,
                echo,
                output,
            } => {
                let row = table.padding.fill(echoes.get(*echo).ok_or_else(missing)?)?;
                output.evaluate(&*row, &[])
            }
        };
        let rows = self.0.iter();
        rows.map(|row| row.iter().map(resolve).collect()).collect()
    }
}

/// Adds to `long` the columns that `output` reads whose types have no fixed size.
fn is_cheap(output: &Expr, table: &Table, long: &mut Vec<usize>) -> bool {
    match output {
        &Expr::Column(place) => match table.columns[place].ty {
            Type::Array(_) | Type::Jsonb => false,
            ty if ty.size_bytes() > 0 => true,
            _ => {
                long.push(place);
                let uses = long.iter().filter(|it| **it == place).count();
                uses <= MAX_USES_OF_A_LONG_COLUMN && long.len() <= MAX_LONG_FIELDS
            }
        },
        Expr::Constant(value) => value.size_bytes() <= MAX_KNOWN_BYTES,
        _ => (output.operands().iter()).all(|it| is_cheap(it, table, long)),
    }
}
