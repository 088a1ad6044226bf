//! Has a transaction's change log tell of all that it does to the tables that feeds may give.
//!
//! A mutation is made to send back its old row for that, unless it would lose by it. A blind one cannot
//! wait for the row, and an addition to a reservable column would have to lock it. Those are logged by
//! their keys, and a feed finds their rows among the commit's versions.

mod order;
mod precedence;
mod spilled;

use std::rc::Rc;
use std::sync::Arc;

use base::Key;
use catalog::{Catalog, Oid, Table};
use catalog_store::Settled;
use changefeed::{Part, Record};
use coordinator::{Blind, Change, Transaction, TxnError, Written};
use parser::ast::definition::{Behavior, Truncate};
use planner::{Batch, Events, KeyChanges, RowEvent, Target};
use types::{Action, Constraints, Mutation, row};

pub(super) use self::order::EventOrder;
use super::{Context, Row};
use crate::{Failure, SessionState};

/// A feed keeps track of each row that is logged by its key. A transaction's further additions lock theirs.
const MAX_ADDITIONS: usize = 4096;

/// How a batch of mutations is accounted for, once the shards have said which rows it has changed.
pub(super) enum Mutations {
    Unlogged {
        table: Oid,
        frees: bool,
    },
    /// A record for each.
    ByKeys(Vec<Record>),
    /// They send back their old rows, which are logged like any others.
    Echoed,
}

impl Context<'_> {
    /// For a batch that has been sent.
    pub(super) async fn log_events(&self, events: Events) -> Result<(), Failure> {
        for (table, changes) in events.unlogged.iter() {
            self.note_unlogged(table, changes);
        }
        if !events.rows.is_empty() || events.arrivals > 0 {
            Box::pin(self.log_in_order(events)).await?;
        }
        Ok(())
    }

    async fn log_event(&self, event: RowEvent, part: Part) -> Result<(), Failure> {
        if (self.session_state.draft.borrow()).leaves_unlogged(event.table) {
            self.leave_out(&event);
            return Ok(());
        }
        self.log(&record_of(event, part)).await
    }

    fn leave_out(&self, event: &RowEvent) {
        let [takes, frees] = [&event.takes, &event.frees].map(|it| !it.is_empty());
        self.note_unlogged(event.table, KeyChanges { takes, frees });
    }

    /// Readies a batch of mutations.
    pub(super) async fn describe_mutations(&self, target: &Target, batch: &mut Batch) -> Mutations {
        let (txn, table) = (self.txn().await, target.table.oid);
        let draft = &mut *self.session_state.draft.borrow_mut();
        if !target.is_logged || draft.leaves_unlogged(table) {
            let frees = batch
                .changes()
                .next()
                .is_some_and(|it| it.1.mode() == coordinator::Mode::Update);
            return Mutations::Unlogged { table, frees };
        }
        if txn.is_speculative() {
            return Mutations::ByKeys(batch.keys().map(|key| stored(table, key)).collect());
        }
        // A feed finds the old row by replaying all earlier writes to it. A definition may have rewritten
        // the row, or published it only after some of those.
        if let Some((_, Change::Mutate(mutation, parameters))) = batch.changes().next()
            && mutation.may_be_reserved()
            && !draft.has_defined()
            && draft.count_additions(batch.keys().count()) <= MAX_ADDITIONS
        {
            let mutation = Arc::new(unconstrained(mutation));
            let addition = |key: &Key| Record::Addition {
                table,
                key: key.clone(),
                mutation: mutation.clone(),
                parameters: parameters.clone(),
            };
            return Mutations::ByKeys(batch.keys().map(addition).collect());
        }
        batch.echo_old_rows();
        Mutations::Echoed
    }

    /// A mutation that has matched no row is no write.
    pub(super) async fn log_mutations(
        &self,
        mutations: Mutations,
        answers: &[Written],
    ) -> Result<(), Failure> {
        match mutations {
            Mutations::Unlogged { table, frees } => {
                if answers.iter().any(Written::has_changed_row) {
                    let takes = false;
                    self.note_unlogged(table, KeyChanges { takes, frees });
                }
            }
            Mutations::ByKeys(records) => {
                for (record, _) in (records.iter().zip(answers)).filter(|it| it.1.has_changed_row())
                {
                    Box::pin(self.log(record)).await?;
                }
            }
            Mutations::Echoed => {}
        }
        Ok(())
    }

    /// For the rows with which a new table is filled.
    pub(super) async fn log_first_rows(
        &self,
        table: &Rc<Table>,
        rows: &[Row],
    ) -> Result<(), Failure> {
        if self.session_state.logs(table, &self.run.catalog) {
            for new in rows {
                let record = Record::Row {
                    table: table.oid,
                    old: None,
                    new: Some(row::encode(new)),
                    part: Part::Whole,
                };
                self.log(&record).await?;
            }
        }
        Ok(())
    }

    async fn log(&self, record: &Record) -> Result<(), Failure> {
        if let Some(table) = record.written_table() {
            let draft = &mut self.session_state.draft.borrow_mut();
            draft.note_logged(table);
            draft.note_publications(&self.run.catalog);
        }
        Ok(self.txn().await.log_change(&record.encode()).await?)
    }

    fn note_unlogged(&self, table: Oid, changes: KeyChanges) {
        (self.session_state.draft.borrow_mut()).note_unlogged(table, changes, &self.run.catalog);
    }
}

impl SessionState {
    /// Whether what a definition does to this table's rows is to be logged. If not, that is noted.
    fn logs(&self, table: &Rc<Table>, catalog: &Rc<Catalog>) -> bool {
        let is_logged = catalog.logs_changes_to(table);
        if !is_logged {
            (self.draft.borrow_mut()).note_unlogged(table.oid, KeyChanges::default(), catalog);
        }
        is_logged
    }

    /// Comes before the alteration's work on rows.
    pub(super) async fn log_definitions(
        &self,
        settled: &Settled,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let (before, after) = (&settled.before, &settled.alteration.catalog);
        let is_wanted = before.may_log_changes() || after.may_log_changes();
        let unlogged = self.draft.borrow_mut().take_unannounced();
        for record in unlogged {
            txn.log_change(&record.encode()).await?;
        }
        let due = (self.draft.borrow_mut()).definitions_to_log(settled, is_wanted);
        for oid in due {
            let record = Record::definition(after, oid)?;
            txn.log_change(&record.encode()).await?;
        }
        Ok(())
    }

    pub(super) async fn log_truncation(
        &self,
        truncate: &Truncate,
        settled: &Settled,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let after = &settled.alteration.catalog;
        let tables = settled
            .alteration
            .changed
            .iter()
            .filter_map(|it| after.table(*it));
        let is_emptied = |it: &&Rc<Table>| {
            settled
                .before
                .table(it.oid)
                .is_some_and(|old| old.id != it.id)
        };
        let tables = tables.filter(is_emptied).filter(|it| self.logs(it, after));
        let tables = Vec::from_iter(tables.map(|it| it.oid));
        for table in &tables {
            let draft = &mut self.draft.borrow_mut();
            draft.note_logged(*table);
            draft.note_publications(after);
        }
        if !tables.is_empty() {
            let options = changefeed::TruncateOptions {
                restarts_identity: truncate.restarts_identity,
                cascades: truncate.behavior != Behavior::Restrict,
            };
            txn.log_change(&Record::Truncation { tables, options }.encode())
                .await?;
        }
        Ok(())
    }
}

/// For a template's batch, which frees no key.
pub(super) fn log_blind(
    target: &Target,
    batch: &mut Batch,
    blind: &mut Blind,
) -> Result<(), TxnError> {
    if !target.is_logged {
        return Ok(());
    }
    let inserts = std::mem::take(&mut batch.events.rows).into_iter();
    let mutations = batch
        .changes()
        .filter(|it| matches!(it.1, Change::Mutate(..)));
    (inserts.map(|it| record_of(it, Part::Whole)))
        .chain(mutations.map(|(key, _)| stored(target.table.oid, key)))
        .try_for_each(|it| blind.log_change(&it.encode()))
}

fn record_of(
    RowEvent {
        table, old, new, ..
    }: RowEvent,
    part: Part,
) -> Record {
    Record::Row {
        table,
        old,
        new,
        part,
    }
}

fn stored(table: Oid, key: &Key) -> Record {
    let key = key.clone();
    Record::Stored { table, key }
}

fn unconstrained(mutation: &Mutation) -> Mutation {
    let mut mutation = mutation.clone();
    if let Action::Update { constraints, .. } = &mut mutation.action {
        *constraints = Constraints::default();
    }
    mutation
}
