//! Logs inserts, updates and deletes.
//!
//! A mutation is an update or a delete that a shard works out by itself. It is made to send back its old
//! row for the log, unless it would lose by that. A blind one cannot wait for the row, and an addition to a
//! reservable column would have to lock it. Those are logged by their keys, and a feed finds their rows
//! among the commit's versions.

use std::rc::Rc;
use std::sync::Arc;

use base::Key;
use catalog::{Oid, Table};
use changefeed::{Overwritten, Part, Record};
use coordinator::{Change, TxnError, WriteSet, Written};
use failure::Failure;
use planner::{Batch, Events, KeyChanges, Target};
use types::{Action, Constraints, Mutation, Value, row};

use crate::definitions::is_logged;
use crate::order::EventOrder;
use crate::statement::{StatementLog, record_of};

/// A feed keeps track of each row that is logged by its key. A transaction's further additions lock theirs.
const MAX_ADDITIONS: usize = 4096;

/// How a batch of mutations is accounted for, once the shards have said which rows it has changed.
pub enum Mutations {
    /// No feed may give their table, or the transaction has already left it out of its log.
    Unlogged {
        table: Oid,
        /// Whether they may free a key.
        frees: bool,
    },
    /// A record for each.
    ByKeys(Vec<Record>),
    /// They send back their old rows, which are logged like any others.
    Echoed,
}

impl StatementLog<'_, '_> {
    /// Logs the row changes of a batch that has been sent, as soon as their order is known.
    pub async fn log_events(&self, order: &EventOrder, events: Events) -> Result<(), Failure> {
        for (table, changes) in events.unlogged.iter() {
            self.note_unlogged(table, changes);
        }
        if !events.rows.is_empty() || events.arrivals > 0 {
            Box::pin(order.log(self, events)).await?;
        }
        Ok(())
    }

    /// Chooses how a batch of mutations will be logged, and has it send back its old rows if that needs them.
    pub async fn describe_mutations(&self, target: &Target, batch: &mut Batch) -> Mutations {
        let (txn, table) = (self.txn.lock().await, target.table.oid);
        let draft = &mut *self.draft.borrow_mut();
        if !target.is_logged || draft.leaves_unlogged(table) {
            let frees = batch
                .changes()
                .next()
                .is_some_and(|it| it.1.mode() == coordinator::Mode::Update);
            return Mutations::Unlogged { table, frees };
        }
        if txn.write_set().is_some() {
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

    /// Logs the mutations that the shards' `answers` say have changed a row.
    pub async fn log_mutations(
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
    pub async fn log_first_rows(
        &self,
        table: &Rc<Table>,
        rows: &[Vec<Value>],
    ) -> Result<(), Failure> {
        if is_logged(table, self.catalog, self.draft) {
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
}

/// Logs a template's batch, which frees no key and so needs no ordering. `target` stores the rows of its
/// mutations. Its new rows may be in several partitions, and each has an event if it is to be logged.
pub fn log_blind(target: &Target, batch: &mut Batch, blind: &mut WriteSet) -> Result<(), TxnError> {
    if !target.is_logged && batch.events.rows.is_empty() {
        return Ok(());
    }
    let inserts = std::mem::take(&mut batch.events.rows).into_iter();
    let mutations = batch
        .changes()
        .filter(|it| target.is_logged && matches!(it.1, Change::Mutate(..)));
    (inserts.map(|it| record_of(it, Part::Whole)))
        .chain(mutations.map(|(key, _)| stored(target.table.oid, key)))
        .try_for_each(|it| blind.log_change(&it.encode()))
}

/// The record between the logs of two members of a batch. See [`Record::Boundary`].
pub fn boundary(overwritten: &[(&Key, &Change)]) -> Vec<u8> {
    let describe = |&(key, change): &(&Key, &Change)| match change {
        Change::Mutate(mutation, parameters) => Some(Overwritten {
            key: key.clone(),
            mutation: Arc::new(unconstrained(mutation)),
            parameters: parameters.clone(),
        }),
        _ => None,
    };
    Record::Boundary(overwritten.iter().filter_map(describe).collect()).encode()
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
