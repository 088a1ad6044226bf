//! Logs rewrites once more for a unique index that follows a backfill.
//!
//! A plain copy that already has the index may refuse a backfilled row, whose new value another row there
//! still has as its old one. So feeds give this account [ahead of the backfill](Early). That converts the
//! copy, and the original account then changes nothing in it.

use std::rc::Rc;

use catalog::{Index, Table};
use catalog_store::Rewrites;
use changefeed::{Early, Record};

use super::{RewriteLog, Setback, key_columns};
use crate::Failure;
use crate::execute::Context;

/// A unique index that is new since a write followed the `rewrites`, and whose values those move between rows.
pub fn new_index<'a>(table: &'a Table, rewrites: &Rewrites) -> Option<&'a Index> {
    let (told, key) = (rewrites.told.as_ref()?, key_columns(table));
    let is_followed = told.is_followed || rewrites.restates && !told.distinguishes;
    let moves_rows = key.iter().any(|at| rewrites.changed.contains(at));
    // A copy that goes by whole rows, or has only some, may find only those that the backfill left alone.
    let is_filtered =
        (rewrites.publishing.iter().flat_map(|it| &it.3)).any(|it| it.filter.is_some());
    let may_be_half_moved = moves_rows && (is_filtered || table.identity_index().is_none());
    if !is_followed || key.is_empty() || key != rewrites.first_key || may_be_half_moved {
        return None;
    }
    table.all_indexes().find(|index| {
        let mut is_changed = moves_rows;
        for expr in index.expressions() {
            expr.each_column(&mut |at| is_changed |= rewrites.changed.contains(&at));
        }
        is_changed && index.is_unique() && !told.indexes.contains(&index.oid)
    })
}

impl Context<'_> {
    pub(super) async fn log_early_account(
        &self,
        table: &Rc<Table>,
        original: &Rewrites,
        index: &Index,
    ) -> Result<(), Failure> {
        // The index's storage names no other series.
        let rewrites = Rewrites {
            series: index.id,
            ..original.clone()
        };
        let log = RewriteLog::new(self, table, &rewrites)?;
        log.begin().await?;
        if Setback::unless_replacing(Box::pin(log.convert()).await)?.is_none() {
            // A replacement would cost a converted copy its own columns, so the account is left empty.
            log.begin().await?;
        }
        let early = Early {
            series: rewrites.series,
            original: original.series,
            precedes_original: !original.may_be_retold(table, &self.run.catalog),
            ordered_by: Vec::from_iter(log.audience.constraining_columns()),
        };
        let mut original = original.clone();
        if let Some(told) = &mut original.told {
            told.indexes.extend(table.all_indexes().map(|it| it.oid));
        }
        (self.session_state.draft.borrow_mut()).note_rewrites(table.oid, original);
        self.log(&Record::Early(early)).await
    }
}
