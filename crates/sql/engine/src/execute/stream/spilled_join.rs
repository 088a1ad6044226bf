//! A hash join whose right side does not fit in memory.
//!
//! Both sides are sorted by their keys on disk, and joined a range of keys at a time. What comes of
//! that is sorted back into the order of the left side, on which a plan may rely.

use planner::HashJoin;
use resources::spill::{Reordered, Reordering, Sorted, Sorter, by_columns};
use types::{Expr, Value};

use super::Stream;
use super::matching::{Hashed, Matching};
use crate::Failure;
use crate::execute::{Context, Parameters, Row};

/// Right rows with no partner come after all the left rows.
const LAST: Value = Value::Integer(i64::MAX);

pub struct SpilledJoin<'a, 'c> {
    pub cx: &'a Context<'c>,
    pub join: &'a HashJoin,
    pub parameters: &'a Parameters,
}

impl SpilledJoin<'_, '_> {
    pub async fn run(&self, left: &mut Stream, right: &mut Stream) -> Result<Reordered, Failure> {
        base::rare!("sql: a hash join spills");
        let mut right = self.sort(right, &self.join.right_key).await?;
        let mut left = self.sort(left, &self.join.left_key).await?;
        let mut output = Reordering::new(&self.cx.executor.spill);
        while right.peek().await?.is_some() {
            let matching = Matching::new(self.hash_some(&mut right).await?);
            let next_key = right.peek().await?.map(|row| self.key_of(row));
            self.match_below(next_key, matching, &mut left, &mut output)
                .await?;
        }
        drop((left, right));
        Ok(output.finish().await?)
    }

    /// Each row has its key before it, and its number after it.
    async fn sort(&self, input: &mut Stream, key: &[Expr]) -> Result<Sorted, Failure> {
        let mut sorter = Sorter::of_rows(&self.cx.executor.spill, by_columns(0..key.len()));
        let mut numbers = (0..).map(Value::Integer);
        while let Some(rows) = input.next(self.cx).await? {
            let keys = self.cx.evaluate(key, &rows, self.parameters).await?;
            let whole = |(key, row): (Row, Row)| key.into_iter().chain(row).chain(numbers.next());
            let rows = keys.into_iter().zip(rows).map(whole).map(Row::from_iter);
            sorter.add_rows(rows).await?;
        }
        Ok(sorter.finish().await?)
    }

    fn key_of<'r>(&self, sorted: &'r Row) -> &'r [Value] {
        &sorted[..self.join.right_key.len()]
    }

    /// Its key, the row itself, and its number.
    fn take_apart(&self, mut sorted: Row) -> (Row, Row, Option<Value>) {
        let number = sorted.pop();
        let key = sorted.drain(..self.join.right_key.len()).collect();
        (key, sorted, number)
    }

    /// The next right rows. Those of one key stay together, unless it has a null and so matches nothing.
    async fn hash_some(&self, right: &mut Sorted) -> Result<Hashed, Failure> {
        let (mut hashed, mut last_key) = (Hashed::default(), Row::new());
        let most_bytes = self.cx.executor.spill.run_bytes;
        loop {
            let belongs = |row: &Row| {
                hashed.reservation.bytes() < most_bytes
                    || (self.key_of(row) == last_key && !last_key.iter().any(Value::is_null))
            };
            let Some(row) = right.next_if(belongs).await? else {
                return Ok(hashed);
            };
            let (key, row, _) = self.take_apart(row);
            last_key.clone_from(&key);
            hashed.add(row, key);
            hashed.reservation.check(self.cx)?;
            self.cx.breathe(1);
        }
    }

    /// Joins the left rows whose keys come before `next_key`.
    async fn match_below(
        &self,
        next_key: Option<&[Value]>,
        mut matching: Matching,
        left: &mut Sorted,
        output: &mut Reordering,
    ) -> Result<(), Failure> {
        let (cx, join) = (self.cx, self.join);
        let is_below = |row: &Row| next_key.is_none_or(|next| self.key_of(row) < next);
        loop {
            while matching.waiting() < cx.batch_rows()
                && let Some(row) = left.next_if(is_below).await?
            {
                let (key, row, number) = self.take_apart(row);
                matching.add(row, &key, number);
            }
            if matching.waiting() == 0 {
                break;
            }
            for mut row in matching.step(cx, join, self.parameters).await? {
                output.add(row.pop().into(), row).await?;
            }
        }
        while let Some(rows) = matching.sweep(&join.pairing, cx.batch_rows()) {
            for row in rows {
                output.add(LAST, row).await?;
            }
        }
        Ok(())
    }
}
