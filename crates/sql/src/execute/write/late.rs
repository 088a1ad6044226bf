//! The rows of a RETURNING that only a blind transaction's commit will bring back.

use std::rc::Rc;

use base::Key;
use bytes::Bytes;
use schema::Table;
use value::{Expr, SqlError, Type, Value, key};

use crate::execute::Row;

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
    pub(super) fn new(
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

    /// The rows, given all that the commit has brought back.
    pub fn resolve(&self, echoes: &[Bytes]) -> Result<Vec<Row>, SqlError> {
        let missing = || SqlError::internal("a commit brought back too few rows");
        let mut decoded = (usize::MAX, Row::new());
        let mut resolve = |field: &Field| match field {
            Field::Known(value) => Ok(value.clone()),
            Field::Late {
                table,
                echo,
                output,
            } => {
                if decoded.0 != *echo {
                    decoded = (*echo, table.decode(echoes.get(*echo).ok_or_else(missing)?)?);
                }
                output.evaluate(&decoded.1, &[])
            }
        };
        let rows = self.0.iter();
        rows.map(|row| row.iter().map(&mut resolve).collect())
            .collect()
    }
}
