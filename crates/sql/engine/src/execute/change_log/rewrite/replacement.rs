//! Logs a rewrite for which no updates suit every copy. Its rows are *replaced*, in three passes: each is
//! deleted as it was, deleted as it is, and inserted. That leaves both kinds with the published values.
//!
//! A publication may lack those kinds of change. If the table has no key, that is given each row's own
//! update, provided that a converted PostgreSQL passes over them all. That compares a row column by
//! column until one differs, and fails if it comes to two values of `json`.

use catalog_store::TableRows;
use changefeed::{OldRows, Part, Record, Telling};

use super::overlap::Overlap;
use super::{RewriteLog, Setback, are_identical};
use crate::Failure;

impl RewriteLog<'_, '_> {
    pub(super) async fn replace(&self, changed: &[usize]) -> Result<Telling, Failure> {
        let (cx, table) = (self.cx, self.table.oid);
        let (drawn, mut updates) = (self.visible(&self.rewrites.drawn), None);
        let left_out = (self.audience).left_out(Telling::Replacement(None), changed, &drawn);
        if !self.is_keyed && !left_out.is_empty() && !self.has_unique_numbers() {
            updates = Setback::unless_replacing(self.harmless_old_rows().await)?.flatten();
        }
        let header = Record::Replacement {
            table,
            changed: changed.to_vec(),
            drawn,
            updates,
        };
        cx.log(&header).await?;
        let mut pairs = self.pairs();
        while let Some(pairs) = pairs.next().await? {
            for (old, new) in &pairs {
                let new = updates.and(Some(new));
                cx.log_row(table, Some(old), new, Part::Unconverted).await?;
                cx.breathe(1);
            }
        }
        for is_insert in [false, true] {
            let mut pages = TableRows::any(&cx.run.reader, self.table, None);
            while let Some(rows) = pages.next().await? {
                for row in &rows {
                    let (old, new) = ((!is_insert).then_some(row), is_insert.then_some(row));
                    cx.log_row(table, old, new, Part::Replacement).await?;
                    cx.breathe(1);
                }
            }
        }
        Ok(Telling::Replacement(updates))
    }

    /// The fullest form of the changed rows in which a converted copy takes none for one of its own.
    async fn harmless_old_rows(&self) -> Result<Option<OldRows>, Setback> {
        if (self.rival_key.iter()).any(|at| self.rewrites.changed.contains(at)) {
            return Ok(None);
        }
        let is_ordered = |at: &usize| self.table.columns[*at].ty.is_ordered();
        let columns = self.identity.iter().copied();
        let (ordered, others): (Vec<_>, Vec<_>) = columns.clone().partition(is_ordered);
        let mut whole = Overlap::new(self, columns.take_while(is_ordered).collect());
        let mut searchable = Overlap::new(self, ordered.clone());
        let mut pairs = self.pairs();
        while let Some(pairs) = pairs.next().await? {
            for (old, new) in &pairs {
                let is_bare = |row: &[types::Value]| others.iter().all(|at| row[*at].is_null());
                let is_sent = !are_identical(old, new);
                // A row that only gains drawn values may find itself.
                let finds_itself =
                    is_bare(old) && is_bare(new) && ordered.iter().all(|at| old[*at] == new[*at]);
                let old = (is_sent && !finds_itself).then_some(&old[..]);
                whole.add([old, Some(new)]).await?;
                searchable.add([old, is_bare(new).then_some(new)]).await?;
                self.cx.breathe(1);
            }
        }
        Ok(if !whole.exists(self).await? {
            Some(OldRows::Whole)
        } else {
            (!searchable.exists(self).await?).then_some(OldRows::Searchable)
        })
    }
}
