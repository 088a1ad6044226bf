//! INSERT: from the rows that are given to those that are stored.

use std::mem;

use planner::{Given, Insert, Node};
use types::{Expr, row};

use super::Writer;
use crate::execute::{Row, Stream};
use crate::{Failure, RowSink};

/// Listed rows are sent on once they take this much.
const MAX_LISTED_BYTES: usize = 4 << 20;

impl<S: RowSink> Writer<'_, '_, S> {
    pub(super) async fn insert(&mut self, insert: &Insert) -> Result<(), Failure> {
        let listed = match &insert.given {
            Given::Listed(listed) => listed,
            Given::Found(query) => {
                // It must have an arbiter even if it has no rows.
                if let Some(upsert) = &insert.upsert {
                    upsert.idle_arbiters(self.parameters)?;
                }
                return Box::pin(self.insert_found(insert, query)).await;
            }
        };
        let (mut rows, mut bytes) = (
            Vec::with_capacity(listed.len().min(self.cx.batch_rows())),
            0,
        );
        for (place, exprs) in listed.iter().enumerate() {
            let values = self.evaluate_listed(exprs).await?;
            bytes += row::held_bytes(&values);
            rows.push(values);
            if place + 1 == listed.len()
                || rows.len() >= self.cx.step_rows()
                || bytes >= MAX_LISTED_BYTES
            {
                self.insert_given(insert, mem::take(&mut rows)).await?;
                bytes = 0;
            }
        }
        Ok(())
    }

    pub(super) async fn evaluate_listed(&self, exprs: &[Expr]) -> Result<Row, Failure> {
        if !exprs.iter().all(Expr::is_pure) {
            return Box::pin(self.cx.evaluate_alone(exprs, self.parameters)).await;
        }
        let mut values = Row::new();
        Expr::evaluate_each(exprs, &Row::new(), self.parameters, &mut values)?;
        Ok(values)
    }

    async fn insert_found(&mut self, insert: &Insert, query: &Node) -> Result<(), Failure> {
        let mut found = Stream::open(query, self.parameters);
        while let Some(rows) = found.take(self.cx, self.cx.step_rows()).await? {
            self.insert_given(insert, rows).await?;
        }
        Ok(())
    }

    pub(super) async fn insert_given(
        &mut self,
        insert: &Insert,
        mut rows: Vec<Row>,
    ) -> Result<(), Failure> {
        if let Some(completion) = &insert.completion {
            rows = Box::pin(self.cx.evaluate(completion, &rows, self.parameters)).await?;
        }
        if let Some(upsert) = &insert.upsert {
            return Box::pin(self.upsert(upsert, rows)).await;
        }

        for values in rows {
            if let Some(values) = self.insert_row(values).await? {
                self.count(values);
            }
            self.cx.breathe(1);
            if self.is_full() {
                Box::pin(self.flush()).await?;
            }
        }
        Ok(())
    }
}
