//! INSERT: from the rows that are given to those that are stored.

use std::rc::Rc;

use plan::{Batch, Given, Insert, Node, Target};
use schema::Table;
use value::Expr;

use super::Writer;
use crate::execute::{Context, Row, Stream};
use crate::{Failure, RowSink};

impl<S: RowSink> Writer<'_, '_, S> {
    pub(super) async fn insert(&mut self, insert: &Insert) -> Result<(), Failure> {
        let listed = match &insert.given {
            Given::Listed(listed) => listed,
            Given::Found(query) => return Box::pin(self.insert_found(insert, query)).await,
        };
        for listed in listed.chunks(self.cx.batch_rows()) {
            let mut rows = Vec::with_capacity(listed.len());
            for exprs in listed {
                rows.push(self.evaluate_listed(exprs).await?);
            }
            self.insert_given(insert, rows).await?;
        }
        Ok(())
    }

    async fn evaluate_listed(&self, exprs: &[Expr]) -> Result<Row, Failure> {
        if !exprs.iter().all(Expr::is_pure) {
            return Box::pin(self.cx.evaluate_alone(exprs, self.parameters)).await;
        }
        let values = exprs.iter().map(|it| it.evaluate_alone(self.parameters));
        Ok(values.collect::<Result<_, _>>()?)
    }

    async fn insert_found(&mut self, insert: &Insert, query: &Node) -> Result<(), Failure> {
        let mut found = Stream::open(query, self.parameters);
        while let Some(rows) = found.next(self.cx).await? {
            self.insert_given(insert, rows).await?;
        }
        Ok(())
    }

    async fn insert_given(&mut self, insert: &Insert, mut rows: Vec<Row>) -> Result<(), Failure> {
        if let Some(completion) = &insert.completion {
            rows = Box::pin(self.cx.evaluate(completion, &rows, self.parameters)).await?;
        }
        if let Some(upsert) = &insert.upsert {
            return Box::pin(self.upsert(upsert, rows)).await;
        }
        let target = &self.write.target;
        for values in rows {
            let row = target.admit(values)?;
            if self.write.overlap.is_written {
                self.cx.touch(&row.key)?;
            }
            let values = target.insert(row, &[], &mut self.effects.batch)?;
            self.count(values);
            if self.is_full() {
                Box::pin(self.flush()).await?;
            }
        }
        Ok(())
    }
}

impl Context<'_> {
    /// Fills a table that nobody else can see yet, and its indexes. Each row has a value for every
    /// stored column. Foreign keys are not looked into.
    pub async fn insert_rows(&self, table: &Rc<Table>, rows: Vec<Row>) -> Result<(), Failure> {
        let (target, mut batch) = (Target::unrelated(table), Batch::default());
        for values in rows {
            target.insert(target.admit(values)?, &[], &mut batch)?;
            if batch.is_full(self.batch_rows()) {
                self.send(table, std::mem::take(&mut batch)).await?;
            }
        }
        self.send(table, batch).await.map(drop)
    }
}
