//! The rows that a statement has updated or deleted so far, which its locking clauses pass over.
//!
//! PostgreSQL runs a write in WITH only as far as its rows are read. Here it runs to its end at once,
//! unless routines run between its rows. So each of its rows counts as superseded only from when that row is read.

use std::collections::VecDeque;

use base::Key;
use planner::Home;
use types::{SqlError, Value};

use super::Writer;
use crate::RowSink;
use crate::execute::Context;

/// The keys of one write's superseded rows, each after its place among the rows that the write gives.
#[derive(Default)]
pub struct Superseded(VecDeque<(usize, Key)>);

impl Superseded {
    /// Has locks find all of these rows again.
    pub fn withhold(&self, cx: &Context<'_>) {
        for (_, key) in &self.0 {
            cx.run.after_statement.borrow_mut().superseded.remove(key);
        }
    }

    /// Has locks pass over the write's first `count` rows.
    pub fn reveal(&mut self, cx: &Context<'_>, count: usize) {
        let due = self.0.partition_point(|(place, _)| *place < count);
        let keys = self.0.drain(..due).map(|(_, key)| key);
        cx.run.after_statement.borrow_mut().superseded.extend(keys);
    }
}

impl<S: RowSink> Writer<'_, '_, S> {
    /// Notes that the next row to be counted replaces or deletes `old`.
    pub(super) fn supersede(&mut self, home: Home<'_>, old: &[Value]) -> Result<(), SqlError> {
        if !self.write.overlap.is_locked {
            return Ok(());
        }
        let (run, key) = (self.cx.run, home.table().key_of(old));
        (self.cx).retain(size_of::<(usize, Key)>() + key.as_bytes().len())?;
        if run.plan_context.goes_row_by_row {
            (run.after_statement.borrow_mut().superseded).insert(key.clone());
        }
        self.superseded.0.push_back((self.count as usize, key));
        Ok(())
    }
}

impl Context<'_> {
    pub(in crate::execute) fn has_superseded(&self, key: &Key) -> bool {
        self.run.after_statement.borrow().superseded.contains(key)
    }
}
