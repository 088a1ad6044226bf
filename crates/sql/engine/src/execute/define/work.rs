//! Pads, rewrites, fills and indexes a table that nobody else can be writing.

use std::rc::Rc;
use std::sync::Arc;

use base::{Key, KeySpan};
use binder::definition::{Alteration, Work};
use binder::{BoundStatement, Inference};
use catalog::{Catalog, Index, Namespace, Object, Oid, Relation, Sequence, Source, Table};
use coordinator::{Change, Lot, Reader, Transaction, TxnError};
use parser::ast::{Query, Statement};
use planner::{PlanContext, Root, Target};
use types::{Expr, SqlError, key};

use crate::catalog::{Admission, Entries, TableRows, duplicate_in};
use crate::execute::spill::Sorter;
use crate::execute::{Context, Executor, Row, Run, Stream};
use crate::{Failure, SessionState};

/// A request is closed once it is this large, so that it fits in a frame.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// What a table has before it is filled.
#[derive(PartialEq, Eq)]
pub(super) enum Contents {
    Empty,
    OldRows,
}
const LOTS_INSERTED_AT_ONCE: usize = 4;

impl Executor {
    pub(super) async fn work_on_rows(
        &self,
        alteration: &mut Alteration,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        for work in std::mem::take(&mut alteration.work) {
            // Whatever the snapshot, it must see what every writer before the gate has left.
            txn.peek().await?;
            let run = Run::new(
                &PlanContext::new(&alteration.catalog).into(),
                &Arc::default(),
                txn,
            );
            txn.end_peek();
            let cx = Context::new(self, session_state, &run, txn);
            if let Some(padded) = cx.work(work).await? {
                if let Object::Sequence(carried) = &padded {
                    self.store_origin(carried, txn).await?;
                }
                Rc::make_mut(&mut alteration.catalog).put(padded);
            }
        }
        Ok(())
    }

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
        self.fill(table, Contents::Empty, bind, session_state, txn)
            .await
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
        let plan = loop {
            let mut names = self.names(session_state, txn).await?;
            let bound = bind(&mut names)?;
            let plan = planner::plan(bound, &names.catalog)?;
            if self.admit(&plan, session_state, txn).await? == Admission::Granted {
                break plan;
            }
        };
        session_state.draft.borrow_mut().rely_on(&plan.permit);
        let given = plan.description.columns.iter().flatten();
        let made = table.visible_columns().map(|(_, it)| (it.ty, it.modifier));
        if !given.map(|it| (it.ty, it.lasting_modifier())).eq(made) {
            return Err(Failure::concurrent_definition(None));
        }
        let Root::Query(root) = &plan.root else {
            return Err(SqlError::internal("a table is filled from a query").into());
        };
        let run = Run::new(&plan.plan_context, &Arc::default(), txn);
        let cx = Context::new(self, session_state, &run, txn);
        let given = table
            .visible_columns()
            .map(|(position, _)| Expr::Column(position));
        let hidden = table
            .columns
            .iter()
            .filter(|it| !it.is_visible())
            .map(|it| it.default());
        let values: Vec<_> = given.chain(hidden).collect();
        let (mut stream, mut count) = (Stream::open(root, &run.parameters), 0);
        // A function in the query may read the old rows, so they stay until it has ended.
        let mut spool = (contents == Contents::OldRows)
            .then(|| Sorter::of_rows(&self.spill_resources(), Vec::new()));
        while let Some(rows) = stream.next(&cx).await? {
            count += rows.len() as u64;
            let rows = cx.evaluate(&values, &rows, &[]).await?;
            match &mut spool {
                Some(spool) => spool.add_rows(rows).await?,
                None => cx.store_rows(table, rows).await?,
            }
        }
        if let Some(spool) = spool {
            cx.delete_all(table).await?;
            let mut spooled = spool.finish().await?;
            while let Some(rows) = spooled.take(cx.batch_rows()).await? {
                cx.store_rows(table, rows).await?;
            }
        }
        cx.check_reads_after_locks(Ok(count)).await
    }
}

impl Context<'_> {
    /// Returns the table or the sequence, if the work has added to its definition.
    async fn work(&self, work: Work) -> Result<Option<Object>, Failure> {
        let (catalog, reader) = (&self.run.catalog, &self.run.reader);
        match work {
            Work::Pad {
                table,
                column,
                value,
            } => {
                let mut table = Table::clone(table_in(catalog, table));
                table.columns[column].missing = self.evaluate_alone(&[value], &[]).await?.pop();
                self.validate_added_column(&table, column).await?;
                return Ok(Some(table.into()));
            }
            Work::Rewrite {
                from,
                table,
                values,
                kept,
            } => {
                let mut to = Table::clone(table_in(catalog, table));
                (kept.into_iter()).for_each(|it| to.columns[it].source = Source::Null);
                self.rewrite(&from, to, &values).await?
            }
            Work::NotNull { table, column } => {
                self.validate_not_null(table_in(catalog, table), column)
                    .await?
            }
            Work::Guard { table, value } => {
                self.run_guards(table_in(catalog, table), value).await?
            }
            Work::Confine { table } => self.validate_bound(table_in(catalog, table)).await?,
            Work::Validate { constraint } => self.validate(constraint).await?,
            Work::Carry { from, sequence } => {
                let new = catalog.sequence(sequence).expect("it is the catalog's");
                let origin = self.executor.position_of(&from).await?;
                return Ok(Some(
                    Sequence {
                        origin,
                        ..Sequence::clone(new)
                    }
                    .into(),
                ));
            }
            Work::Bound { sequence } => self.validate_position(sequence).await?,
            Work::Build { index } => {
                if let Some(Relation::Index(table, index)) = catalog.relation(index) {
                    self.build(reader, table, index).await?;
                }
            }
        }
        Ok(None)
    }

    async fn rewrite(&self, from: &Table, mut to: Table, values: &[Expr]) -> Result<(), Failure> {
        // Old rows need not meet a rule that has never been validated.
        let unvalidated = |name: &str| to.constraint_named(name).is_some_and(|it| !it.is_validated);
        let mut rules = to.row_rules.clone();
        rules.checks.retain(|check| !unvalidated(&check.name));
        to.row_rules = rules;
        let (to, mut rows) = (Rc::new(to), TableRows::any(&self.run.reader, from, None));
        while let Some(rows) = rows.next().await? {
            self.store_rows(&to, self.evaluate(values, &rows, &[]).await?)
                .await?;
        }
        Ok(())
    }

    async fn store_rows(&self, table: &Rc<Table>, rows: Vec<Row>) -> Result<(), Failure> {
        let (target, mut changes) = (Target::unrelated(table, &self.run.catalog), Vec::new());
        for values in rows {
            let row = self.admit(&target, values).await?;
            changes.extend(row.oversize_mark());
            changes.push((row.key, Change::Insert(row.encoded)));
            for index in &table.indexes {
                changes.extend(self.entries_of(table, index, &row.values)?);
            }
            self.breathe(1);
        }
        self.write_in_batches(table, changes).await
    }

    async fn build(
        &self,
        reader: &Reader,
        table: &Rc<Table>,
        index: &Index,
    ) -> Result<(), Failure> {
        let (subject, start) = (
            (&self.run.catalog, table, index),
            KeySpan::table(table.id).start,
        );
        let mut entries = Entries::new(&self.executor.catalogs, subject, reader, start);
        loop {
            let waves = entries.next().await?;
            if waves.is_empty() {
                return Ok(());
            }
            for wave in waves {
                crate::room::check_growth(self.executor.placement.room())?;
                let mut txn = self.txn().await;
                let since = txn.id().start();
                for left in txn.load(&wave, since).await?.chunks(LOTS_INSERTED_AT_ONCE) {
                    insert_left(&mut txn, table, index, left).await?;
                }
            }
        }
    }

    fn entries_of(
        &self,
        table: &Table,
        index: &Index,
        row: &Row,
    ) -> Result<impl Iterator<Item = (Key, Change)>, SqlError> {
        let entries = table.entries(index, row, &self.run.catalog)?.into_iter();
        Ok(entries.map(|it| (it.key, Change::Insert(it.row))))
    }

    /// Nobody else writes that storage, so any clash is between two of the table's rows.
    pub(super) async fn write_in_batches(
        &self,
        table: &Table,
        changes: Vec<(Key, Change)>,
    ) -> Result<(), Failure> {
        let mut changes = changes.into_iter().peekable();
        while changes.peek().is_some() {
            crate::room::check_growth(self.executor.placement.room())?;
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < MAX_BATCH_BYTES
                && batch.len() < self.batch_rows()
                && let Some((key, change)) = changes.next()
            {
                bytes += key.as_bytes().len() + change.size_bytes();
                batch.push((key, change));
            }
            match self.txn().await.write(batch).await {
                Err(TxnError::Duplicate(key))
                    if let Some(index) = table.all_indexes().find(|it| it.id == key.table()) =>
                {
                    return Err(duplicate_in(table, index, &key::decode(&key)?).into());
                }
                written => drop(written?),
            }
        }
        Ok(())
    }
}

/// Inserts the entries that a load has left, unless they are there.
async fn insert_left(
    txn: &mut Transaction,
    table: &Table,
    index: &Index,
    left: &[Lot],
) -> Result<(), Failure> {
    let each = || left.iter().flat_map(Lot::each);
    let changes = each().map(|(key, row)| (key, Change::InsertOrFind(row, None)));
    for ((_, row), found) in each().zip(txn.write(changes.collect()).await?) {
        if found.row().is_some_and(|other| *other != row) {
            return Err(duplicate_in(table, index, &types::row::decode(&row)?).into());
        }
    }
    Ok(())
}

fn table_in(catalog: &Catalog, oid: Oid) -> &Rc<Table> {
    catalog.table(oid).expect("references are whole")
}
