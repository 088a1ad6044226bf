//! Logs DDL and truncations, so that a feed reads each later record under the definitions of its time.

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{Catalog, Table};
use catalog_store::{Draft, Settled};
use changefeed::{Record, TruncateOptions};
use coordinator::Transaction;
use failure::Failure;
use parser::ast::definition::{Behavior, Truncate};
use planner::KeyChanges;

/// Logs the objects that an alteration has changed. It must come before the alteration's work on rows.
pub async fn log_definitions(
    settled: &Settled,
    draft: &RefCell<Draft>,
    txn: &mut Transaction,
) -> Result<(), Failure> {
    let (before, after) = (&settled.before, &settled.alteration.catalog);
    let is_wanted = before.may_log_changes() || after.may_log_changes();
    let unlogged = draft.borrow_mut().take_unannounced();
    for record in unlogged {
        txn.log_change(&record.encode()).await?;
    }
    let due = draft.borrow_mut().definitions_to_log(settled, is_wanted);
    for oid in due {
        let record = Record::definition(after, oid)?;
        txn.log_change(&record.encode()).await?;
    }
    Ok(())
}

/// Logs the tables that a `TRUNCATE` has emptied, including those that it reached by `CASCADE`.
pub async fn log_truncation(
    truncate: &Truncate,
    settled: &Settled,
    draft: &RefCell<Draft>,
    txn: &mut Transaction,
) -> Result<(), Failure> {
    let (before, after) = (&settled.before, &settled.alteration.catalog);
    let is_emptied = |new: &Table| before.table(new.oid).is_some_and(|old| old.id != new.id);
    let changed = settled
        .alteration
        .changed
        .iter()
        .filter_map(|oid| after.table(*oid));
    let logged = changed.filter(|table| is_emptied(table) && is_logged(table, after, draft));
    let tables = Vec::from_iter(logged.map(|table| table.oid));
    for table in &tables {
        let draft = &mut draft.borrow_mut();
        draft.note_logged(*table);
        draft.note_publications(after);
    }
    if !tables.is_empty() {
        let options = TruncateOptions {
            restarts_identity: truncate.restarts_identity,
            cascades: truncate.behavior != Behavior::Restrict,
        };
        txn.log_change(&Record::Truncation { tables, options }.encode())
            .await?;
    }
    Ok(())
}

/// Whether what a definition does to this table's rows is to be logged. If not, `draft` notes the omission.
pub(crate) fn is_logged(table: &Rc<Table>, catalog: &Catalog, draft: &RefCell<Draft>) -> bool {
    let is_logged = catalog.logs_changes_to(table);
    if !is_logged {
        (draft.borrow_mut()).note_unlogged(table.oid, KeyChanges::default(), catalog);
    }
    is_logged
}
