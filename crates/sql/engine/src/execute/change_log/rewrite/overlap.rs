//! Merge joins of a rewrite's old rows with its new ones, in bounded memory.

use std::cmp::Ordering;

use types::Value;

use super::{RewriteLog, Setback, push};
use crate::execute::Row;
use crate::execute::spill::{Sorted, Sorter};

/// A full outer join of old rows and new, in which each row has at most one partner.
pub struct Join {
    old: Sorted,
    new: Sorted,
    columns: Vec<usize>,
}

/// Finds out whether any old row is like any new one in some columns. An update of it would then
/// find a row in a converted copy.
pub struct Overlap {
    columns: Vec<usize>,
    sides: [Sorter; 2],
}

impl Join {
    /// Both sides must be sorted by `columns`.
    pub async fn of([old, new]: [Sorter; 2], columns: Vec<usize>) -> Result<Self, Setback> {
        Ok(Self {
            old: old.finish().await.map_err(Setback::of_sorter)?,
            new: new.finish().await.map_err(Setback::of_sorter)?,
            columns,
        })
    }

    pub async fn next(&mut self) -> Result<[Option<Row>; 2], Setback> {
        let old = self.old.peek().await.map_err(Setback::of_sorter)?;
        let new = self.new.peek().await.map_err(Setback::of_sorter)?;
        let order = (old.zip(new)).map_or(Ordering::Equal, |(old, new)| {
            let [old, new] = [old, new].map(|row| self.columns.iter().map(|at| &row[*at]));
            old.cmp(new)
        });
        let old = (self.old.next_if(|_| order.is_le()).await).map_err(Setback::of_sorter)?;
        let new = (self.new.next_if(|_| order.is_ge()).await).map_err(Setback::of_sorter)?;
        Ok([old, new])
    }
}

impl Overlap {
    pub fn new(log: &RewriteLog<'_, '_>, columns: Vec<usize>) -> Self {
        let sides = [(); 2].map(|()| log.sorter(0..columns.len()));
        Self { columns, sides }
    }

    pub async fn add(&mut self, rows: [Option<&[Value]>; 2]) -> Result<(), Setback> {
        for (side, row) in self.sides.iter_mut().zip(rows) {
            if let Some(row) = row {
                // The last value keeps a row with no such columns from being empty.
                let values = self.columns.iter().map(|at| row[*at].clone());
                push(side, values.chain([Value::Null]).collect()).await?;
            }
        }
        Ok(())
    }

    pub async fn exists(self, log: &RewriteLog<'_, '_>) -> Result<bool, Setback> {
        let mut join = Join::of(self.sides, (0..self.columns.len()).collect()).await?;
        loop {
            match join.next().await? {
                [Some(_), Some(_)] => return Ok(true),
                [None, None] => return Ok(false),
                _ => log.cx.breathe(1),
            }
        }
    }
}
