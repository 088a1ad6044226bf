//! The rows of a RETURNING that only a blind transaction's commit will bring back.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use schema::Table;
use value::{Expr, SqlError};

use crate::execute::Row;

pub struct LateRows {
    pub(super) table: Rc<Table>,
    /// Only columns and constants.
    pub(super) outputs: Rc<[Expr]>,
    /// Where the stored rows are among all those that the commit brings back.
    pub(super) places: Range<usize>,
}

impl LateRows {
    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub(crate) fn width(&self) -> usize {
        self.outputs.len()
    }

    /// The rows, given all that the commit has brought back.
    pub fn resolve(&self, echoes: &[Bytes]) -> Result<Vec<Row>, SqlError> {
        let missing = || SqlError::internal("a commit brought back too few rows");
        let resolve = |stored: &Bytes| {
            let (row, mut values) = (self.table.decode(stored)?, Row::new());
            Expr::evaluate_each(&self.outputs, &row, &[], &mut values)?;
            Ok(values)
        };
        let stored = echoes.get(self.places.clone()).ok_or_else(missing)?;
        stored.iter().map(resolve).collect()
    }
}
