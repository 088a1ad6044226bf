//! Pads, rewrites and indexes a table that nobody else can be writing.

use std::rc::Rc;

use base::{Key, KeySpan};
use binder::definition::{Alteration, Work};
use catalog::{Catalog, Index, IndexState, Object, Oid, Relation, Sequence, Source, Table};
use catalog_store::{Author, Entries, Settled, TableRows, duplicate_in};
use coordinator::{Change, Lot, Reader, Transaction, TxnError};
use planner::{PlanContext, Target};
use types::{SqlError, SqlState, key};

use crate::execute::{Context, Executor, Row, Run};
use crate::{Failure, SessionState};

/// A request is closed once it is this large, so that it fits in a frame.
const MAX_BATCH_BYTES: usize = 1 << 20;
const LOTS_INSERTED_AT_ONCE: usize = 4;

impl Executor {
    pub(super) async fn work_on_rows(
        &self,
        settled: &mut Settled,
        session_state: &SessionState,
        author: &mut Author<'_>,
    ) -> Result<(), Failure> {
        if settled.alteration.work.is_empty() {
            return Ok(());
        }
        let mut view = author.view_for_routines(settled).await?;
        let (alteration, txn) = (&mut settled.alteration, &mut *author.txn);
        for work in std::mem::take(&mut alteration.work) {
            // Whatever the snapshot, it must see what every writer before the gate has left.
            txn.peek().await?;
            let mut run = Run::for_upkeep(PlanContext::new(&alteration.catalog), txn);
            txn.end_peek();
            run.lent_catalog = Some(view.catalog.clone());
            let cx = Context::new(self, session_state, &run, txn);
            if let Some(padded) = cx.work(work, alteration).await? {
                if let Object::Sequence(carried) = &padded {
                    self.store_origin(carried, true, txn).await?;
                }
                view.put(padded.clone());
                Rc::make_mut(&mut alteration.catalog).put(padded);
            }
        }
        Ok(())
    }
}

impl Context<'_> {
    /// Returns the table or the sequence, if the work has added to its definition.
    async fn work(
        &self,
        work: Work,
        alteration: &mut Alteration,
    ) -> Result<Option<Object>, Failure> {
        let (catalog, reader) = (&self.run.catalog, self.run.reader()?);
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
                alteration
                    .warnings
                    .extend(self.rewrite(&from, to, &values).await?);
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
            Work::Unreferenced { constraint, key } => {
                self.validate_unreferenced(constraint, key).await?
            }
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
                    self.load(reader, table, index).await?;
                }
            }
            Work::Rebuild { index } => return self.rebuild(index, &mut alteration.warnings).await,
        }
        Ok(None)
    }

    pub(super) async fn store_rows(
        &self,
        table: &Rc<Table>,
        rows: Vec<Row>,
    ) -> Result<(), Failure> {
        let (target, mut changes) = (Target::unrelated(table, &self.run.catalog), Vec::new());
        for values in rows {
            let row = self.admit(&target, values, &[]).await?;
            changes.extend(row.oversize_mark());
            changes.push((row.key, Change::Insert(row.encoded)));
            for index in &table.indexes {
                changes.extend(self.entries_of(table, index, &row.values)?);
            }
            self.breathe(1);
        }
        self.write_all(table, changes).await
    }

    /// Returns the index's table, if the index is left unreadable.
    async fn rebuild(
        &self,
        oid: Oid,
        warnings: &mut Vec<SqlError>,
    ) -> Result<Option<Object>, Failure> {
        let Some(Relation::Index(table, index)) = self.run.catalog.relation(oid) else {
            return Ok(None);
        };
        // A right may be granted from another database, after which a row's key would be free to take.
        let needs_rights =
            index.is_unique() && self.session_state.variables.vintage() == types::Vintage::New;
        let excuses = |error: &SqlError| leaves_no_entry(error, needs_rights);
        let savepoint = self.txn().await.savepoints();
        let may_await_grants = self.may_await_grants(index);
        if may_await_grants {
            self.txn().await.set_savepoint();
        }
        let built = self.build(self.run.reader()?, table, index, excuses).await;
        if may_await_grants {
            let mut txn = self.txn().await;
            let txn = txn.live_mut()?;
            if (built.as_ref()).is_err_and(|it| it.error.state == SqlState::UNIQUE_VIOLATION) {
                txn.roll_back_to(savepoint).await?;
                txn.release_savepoint(savepoint);
                let built = Box::pin(self.build_as_granted(table, index, txn)).await?;
                let message = format!(
                    "index \"{}\" awaits a grant to its function's owner",
                    index.name
                );
                let detail =
                    "Its table cannot be written until that role may use the function's schemas.";
                warnings.push(SqlError::new(SqlState::WARNING, message).with_detail(detail));
                return Ok(Some(built));
            }
            txn.release_savepoint(savepoint);
        }
        let Some(error) = built? else {
            return Ok(None);
        };
        let message = format!(
            "index \"{}\" will not be read until its function is mended",
            index.name
        );

        warnings.push(SqlError::new(SqlState::WARNING, message).with_detail(error.message.clone()));
        let mut table = Table::clone(table);
        let same = table.indexes.iter_mut().filter(|it| it.oid == oid);
        same.for_each(|it| it.state = IndexState::Unreadable);
        Ok(Some(table.into()))
    }

    /// Whether a superuser is loading a dump, whose grants come last, and may change what the index's routines find.
    fn may_await_grants(&self, index: &Index) -> bool {
        let (role, vintage) = self.services().writer();
        vintage == types::Vintage::Restored
            && self.run.catalog.rights(role).is_superuser()
            && index
                .personal_schemas
                .as_ref()
                .is_some_and(|it| !it.is_empty())
    }

    /// Builds `index` as if every schema were open, and returns its table with a record of that.
    /// So it is neither read nor written until its routines truly find the same.
    async fn build_as_granted(
        &self,
        table: &Table,
        index: &Index,
        txn: &mut Transaction,
    ) -> Result<Object, Failure> {
        let open = Rc::new(self.run.catalog.with_open_schemas());
        let run = Run::for_upkeep(PlanContext::new(&open), txn);
        let cx = Context::new(self.executor, self.session_state, &run, txn);
        cx.build(self.run.reader()?, table, index, |_| false)
            .await?;
        let reach = binder::indexed::Reaches::new(&open).of(table, index);
        let mut table = table.clone();
        let same = table.indexes.iter_mut().filter(|it| it.oid == index.oid);
        same.for_each(|it| it.personal_schemas = Some(reach.personal_schemas().clone()));
        Ok(table.into())
    }

    /// Builds an index in bulk.
    async fn load(&self, reader: &Reader, table: &Rc<Table>, index: &Index) -> Result<(), Failure> {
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
                resources::room::check_growth(self.executor.placement.room())?;
                let mut txn = self.txn().await;
                let txn = txn.live_mut()?;
                let since = txn.id().start();
                for left in txn.load(&wave, since).await?.chunks(LOTS_INSERTED_AT_ONCE) {
                    insert_left(txn, table, index, left).await?;
                }
            }
        }
    }

    /// Passes over the rows whose errors it `excuses`, and returns the last of those errors.
    async fn build(
        &self,
        reader: &Reader,
        table: &Table,
        index: &Index,
        excuses: impl Fn(&SqlError) -> bool,
    ) -> Result<Option<SqlError>, Failure> {
        let (mut rows, mut excused) = (TableRows::any(reader, table, None), None);
        while let Some(rows) = rows.next().await? {
            let mut entries = Vec::new();
            for row in &rows {
                match self.entries_of(table, index, row) {
                    Err(error) if excuses(&error) => excused = Some(error),
                    found => entries.extend(found?),
                }
                self.breathe(1);
                if entries.len() > rows.len().max(self.batch_rows()) {
                    self.write_all(table, std::mem::take(&mut entries)).await?;
                }
            }
            self.write_all(table, entries).await?;
        }
        Ok(excused)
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
    pub(super) async fn write_all(
        &self,
        table: &Table,
        changes: Vec<(Key, Change)>,
    ) -> Result<(), Failure> {
        let mut changes = changes.into_iter().peekable();
        while changes.peek().is_some() {
            resources::room::check_growth(self.executor.placement.room())?;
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

/// Whether a row's `error` is of a class that only the row and the definitions can cause, so that
/// the row can have no entry until the index is built again.
fn leaves_no_entry(error: &SqlError, needs_rights: bool) -> bool {
    const CLASSES: [&str; 8] = ["20", "21", "22", "23", "2F", "3F", "42", "P0"];
    let is_denied = needs_rights && error.state == SqlState::INSUFFICIENT_PRIVILEGE;
    CLASSES.iter().any(|it| error.state.code().starts_with(it)) && !is_denied
}
