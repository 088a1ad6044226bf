//! Appends one statement's records to its transaction's log, and notes what that has and lacks.

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{Catalog, Oid};
use catalog_store::Draft;
use changefeed::{Part, Record};
use coordinator::Txn;
use failure::Failure;
use planner::{KeyChanges, RowEvent};
use resources::Budget;
use tokio::sync::Mutex;

/// One statement's access to its transaction's change log.
#[derive(Clone, Copy)]
pub struct StatementLog<'a, 't> {
    /// The statement's parts run side by side, so each takes this for one call at a time.
    pub txn: &'a Mutex<&'t mut dyn Txn>,
    /// Remembers which tables the transaction has logged and left out, for the check at its commit.
    pub draft: &'a RefCell<Draft>,
    /// The catalog that the statement was planned under.
    pub catalog: &'a Rc<Catalog>,
    pub budget: Budget<'a>,
    /// The most rows to handle in one go.
    pub batch_rows: usize,
}

impl StatementLog<'_, '_> {
    /// Logs one row's change, unless the transaction has already left its table out of the log.
    pub(crate) async fn log_event(&self, event: RowEvent, part: Part) -> Result<(), Failure> {
        if self.draft.borrow().leaves_unlogged(event.table) {
            let [takes, frees] = [&event.takes, &event.frees].map(|keys| !keys.is_empty());
            self.note_unlogged(event.table, KeyChanges { takes, frees });
            return Ok(());
        }
        self.log(&record_of(event, part)).await
    }

    pub(crate) async fn log(&self, record: &Record) -> Result<(), Failure> {
        if let Some(table) = record.written_table() {
            let draft = &mut self.draft.borrow_mut();
            draft.note_logged(table);
            draft.note_publications(self.catalog);
        }
        Ok(self.txn.lock().await.log_change(&record.encode()).await?)
    }

    pub(crate) fn note_unlogged(&self, table: Oid, changes: KeyChanges) {
        (self.draft.borrow_mut()).note_unlogged(table, changes, self.catalog);
    }
}

pub(crate) fn record_of(event: RowEvent, part: Part) -> Record {
    let RowEvent {
        table, old, new, ..
    } = event;
    Record::Row {
        table,
        old,
        new,
        part,
    }
}
