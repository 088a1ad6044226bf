//! Gives a table the rows of a query, for `CREATE TABLE AS` and for materialized views.

use std::rc::Rc;
use std::sync::Arc;

use binder::{BoundStatement, Inference};
use catalog::{Namespace, Table};
use catalog_store::TableRows;
use coordinator::{Change, Transaction};
use parser::ast::{Query, Statement};
use planner::Root;
use resources::spill::Sorter;
use types::{Expr, SqlError};

use crate::execute::{Context, Executor, Run, Stream};
use crate::{Failure, SessionState};

/// What a table has before it is filled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Contents {
    Empty,
    OldRows,
}

impl Executor {
    /// Fills a table that has just been made from `query`.
    pub(super) async fn fill_new_table(
        &self,
        table: &Rc<Table>,
        query: &Query,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<u64, Failure> {
        let statement = Statement::Select(query.clone().into());
        let bind = |names: &mut Namespace| {
            // The query is bound as any other would be now, but cannot name the table that it fills.
            names.catalog =
                (session_state.draft.borrow_mut()).for_filling(table.oid, &names.catalog);
            Ok(binder::bind(&statement, names, &[], Inference::FirstUse)?)
        };
        (self.fill(table, Contents::Empty, bind, session_state, txn)).await
    }

    /// Gives a table just the rows of the query that `bind` gives, and counts them.
    pub(super) async fn fill(
        &self,
        table: &Rc<Table>,
        contents: Contents,
        bind: impl Fn(&mut Namespace) -> Result<BoundStatement, Failure>,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<u64, Failure> {
        let _filling = session_state.calls.definitions.begin_fill(table)?;
        let plan = loop {
            let mut names = self.names(session_state, txn).await?;
            let plan = planner::plan(bind(&mut names)?, &names.catalog)?;
            if let Some(plan) = self.admit(plan.into(), session_state, txn).await? {
                break plan;
            }
        };
        session_state.audit_filling_if_nested(&plan);
        session_state.draft.borrow_mut().rely_on(&plan.permit);
        session_state.draft.borrow_mut().note_write();
        let given = plan.description.columns.iter().flatten();
        let made = table.visible_columns().map(|(_, it)| (it.ty, it.modifier));
        if !given.map(|it| (it.ty, it.lasting_modifier())).eq(made) {
            return Err(Failure::concurrent_definition(None));
        }
        let Root::Query(root) = &plan.root else {
            return Err(SqlError::internal("a table is filled from a query").into());
        };
        let run = Run::new(&plan, &Arc::default(), txn);
        let cx = Context::new(self, session_state, &run, txn);
        cx.evaluate_alone(&plan.input_checks, &[]).await?;
        let stored = cx.store_all(table, contents, Stream::open(root, &run.parameters));
        cx.check_reads_after_locks(stored.await).await
    }
}

impl Context<'_> {
    async fn store_all(
        &self,
        table: &Rc<Table>,
        contents: Contents,
        mut stream: Stream,
    ) -> Result<u64, Failure> {
        let given = (table.visible_columns()).map(|(position, _)| Expr::Column(position));
        let hidden = (table.columns.iter().filter(|it| !it.is_visible())).map(|it| it.default());
        let (values, mut count) = (Vec::from_iter(given.chain(hidden)), 0);
        // A function in the query may read the old rows, so they stay until it has ended.
        let mut held = (contents == Contents::OldRows)
            .then(|| Sorter::of_rows(&self.executor.spill, Vec::new()));
        while let Some(rows) = stream.next(self).await? {
            count += rows.len() as u64;
            let rows = self.evaluate(&values, &rows, &[]).await?;
            self.change_log().log_first_rows(table, &rows).await?;
            match &mut held {
                Some(held) => held.add_rows(rows).await?,
                None => self.store_rows(table, rows).await?,
            }
        }
        if let Some(held) = held {
            self.delete_all(table).await?;
            let mut held = held.finish().await?;
            while let Some(rows) = held.take(self.batch_rows()).await? {
                self.store_rows(table, rows).await?;
            }
        }
        Ok(count)
    }

    /// For a table that has no triggers, no foreign keys and no change feed.
    async fn delete_all(&self, table: &Table) -> Result<(), Failure> {
        let mut pages = TableRows::any(self.run.reader()?, table, None);
        while let Some(rows) = pages.next().await? {
            let mut keys = Vec::new();
            for row in &rows {
                keys.push(table.key_of(row));
                for index in &table.indexes {
                    let entries = table.entries(index, row, &self.run.catalog)?;
                    keys.extend(entries.into_iter().map(|it| it.key));
                }
                self.breathe(1);
            }
            let removals = keys.into_iter().map(|it| (it, Change::Put(None)));
            self.write_all(table, removals.collect()).await?;
        }
        Ok(())
    }
}
