//! COPY FROM, once its rows have been decoded.

use std::mem;
use std::rc::Rc;

use coordinator::Transaction;
use planner::{Batch, Load};
use types::{SqlError, row};

use crate::execute::services::Services;
use crate::execute::{Context, Executor, Row, Run};
use crate::{CommandTag, Failure, ResultColumn, SessionState};

/// The most that may be waiting for defaults.
const MAX_WAITING_BYTES: usize = 1 << 20;

/// Inserts the rows of one COPY FROM.
pub struct Loader<'a> {
    shared: Rc<Shared<'a>>,
    batch: Batch,
    /// Rows, as they were sent, with a default that must be waited for; and their lines.
    waiting: (Vec<Row>, Vec<u64>),
    waiting_bytes: usize,
    count: u64,
}

/// What a flush needs, which goes on while more rows are pushed.
struct Shared<'a> {
    executor: &'a Executor,
    session_state: &'a SessionState,
    run: Run,
    load: Rc<Load>,
    /// How many rows triggers have kept from being inserted.
    left_out: std::cell::Cell<u64>,
}

impl<'a> Loader<'a> {
    pub(crate) fn new(
        load: Rc<Load>,
        executor: &'a Executor,
        session_state: &'a SessionState,
        run: Run,
    ) -> Self {
        let shared = Shared {
            executor,
            session_state,
            run,
            load,
            left_out: 0.into(),
        };
        Self {
            shared: Rc::new(shared),
            batch: Batch::default(),
            waiting: Default::default(),
            waiting_bytes: 0,
            count: 0,
        }
    }

    pub fn table_name(&self) -> &str {
        &self.shared.load.write.target.table.name
    }

    /// The columns that each row must have.
    pub fn columns(&self) -> &[ResultColumn] {
        &self.shared.load.sent
    }

    /// Fills in the row's defaults, checks its constraints, and holds it for [`Loader::flush`].
    pub fn push(&mut self, sent: Row, line: u64) -> Result<(), SqlError> {
        let shared = &*self.shared;
        let services = shared.services();
        self.count += 1;
        if self.waiting.0.is_empty()
            && !shared.needs_a_writer()
            && let Ok(values) = services.row_at_once(&shared.load.completion, &sent, &[])
        {
            return shared.add(values, line, &mut self.batch);
        }
        self.waiting_bytes += row::held_bytes(&sent);
        self.waiting.0.push(sent);
        self.waiting.1.push(line);
        Ok(())
    }

    /// Whether to flush before pushing more.
    pub fn is_full(&self) -> bool {
        let rows = self.shared.executor.settings.max_batch_rows;
        self.batch.is_full(rows)
            || self.waiting.0.len() >= rows
            || self.waiting_bytes >= MAX_WAITING_BYTES
    }

    /// Takes the rows pushed so far, and writes them. More may be pushed meanwhile.
    pub fn flush<'t>(
        &mut self,
        txn: &'t mut Transaction,
    ) -> impl Future<Output = Result<(), Failure>> + use<'a, 't> {
        let (shared, mut batch) = (self.shared.clone(), mem::take(&mut self.batch));
        let (waiting, lines) = mem::take(&mut self.waiting);
        self.waiting_bytes = 0;
        async move {
            let (cx, table) = (shared.context(txn), &shared.load.write.target.table);
            if shared.needs_a_writer() {
                return Box::pin(shared.insert_each(&cx, waiting, lines)).await;
            }
            let rows = cx.evaluate(&shared.load.completion, &waiting, &[]).await;
            let rows = rows.map_err(|failure| shared.locate(failure, &waiting, &lines))?;
            for (values, line) in rows.into_iter().zip(lines) {
                shared.add(values, line, &mut batch)?;
                if batch.is_full(cx.batch_rows()) {
                    cx.send(table, mem::take(&mut batch)).await?;
                }
            }
            cx.send(table, batch).await.map(drop)
        }
    }

    /// Flushes what is left, and ends the statement.
    pub async fn finish(mut self, txn: &mut Transaction) -> Result<CommandTag, Failure> {
        self.flush(txn).await?;
        let cx = self.shared.context(txn);
        cx.check_definitions_after_locks(Ok(())).await?;
        cx.finish().await?;
        Ok(CommandTag::Copy(self.count - self.shared.left_out.get()))
    }
}

impl Shared<'_> {
    fn services(&self) -> Services<'_> {
        Services {
            executor: self.executor,
            session_state: self.session_state,
            catalog: &self.run.catalog,
            definer: None,
            reader: self.run.own_reader().ok(),
            is_speculative: false,
            catalog_reads: Some(&self.run.kept.catalog_reads),
        }
    }

    fn context<'c>(&'c self, txn: &'c mut Transaction) -> Context<'c> {
        Context::new(self.executor, self.session_state, &self.run, txn)
    }

    fn needs_a_writer(&self) -> bool {
        self.run.plan_context.reentry.happens
    }

    /// For a table with triggers, or whose defaults or checks call routines.
    async fn insert_each(
        &self,
        cx: &Context<'_>,
        sent: Vec<Row>,
        lines: Vec<u64>,
    ) -> Result<(), Failure> {
        let mut sink = crate::interface::Nowhere;
        let mut writer = super::Writer::new(cx, &self.load.write, &self.run.parameters, &mut sink);
        writer.begin_events().await?;
        for (sent, line) in sent.into_iter().zip(lines) {
            let values = cx
                .evaluate(&self.load.completion, &[sent], &[])
                .await?
                .remove(0);
            let place = |it| {
                crate::execute::routine::in_context(
                    it,
                    format!("COPY {}, line {line}", self.load.write.target.table.name),
                )
            };
            let is_left_out = writer.insert_row(values).await.map_err(place)?.is_none();
            self.left_out.update(|it| it + u64::from(is_left_out));
            if writer.is_full() {
                writer.flush().await?;
            }
        }
        writer.send_all().await?;
        writer.end_events().await
    }

    /// Finds the line and the column at which completing `rows` has failed, by trying each alone.
    fn locate(&self, failure: Failure, rows: &[Row], lines: &[u64]) -> Failure {
        let Load {
            write,
            sent,
            completion,
            ..
        } = &*self.load;
        let (target, services) = (&write.target, self.services());
        for (row, line) in rows.iter().zip(lines) {
            let fails_so = |it| {
                services
                    .evaluate_at_once(it, row, &[])
                    .is_err_and(|it| it == failure.error)
            };
            let Some(column) = completion
                .iter()
                .position(fails_so)
                .map(|it| &target.table.columns[it].name)
            else {
                continue;
            };
            let place = format!("COPY {}, line {line}", target.table.name);
            let error = match sent.iter().position(|it| it.name == *column) {
                Some(field) => (failure
                    .error
                    .with_context(format!("{place}, column {column}")))
                .quoting(row[field].to_string().as_bytes()),
                None => failure.error.with_context(place),
            };
            return Failure { error, ..failure };
        }
        failure
    }

    fn add(&self, values: Row, line: u64, batch: &mut Batch) -> Result<(), SqlError> {
        let write = &self.load.write;
        let admitted = super::ChangeBuilder { write }.admit(self.services(), values);
        let added = admitted.and_then(|it| it.insert(&[], batch));
        let place = || format!("COPY {}, line {line}", write.target.table.name);
        added.map(drop).map_err(|error| error.with_context(place()))
    }
}
