//! What a transaction remembers of its rewrites of a logged table, so that its log can tell of them as one.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::TableId;
use catalog::{Catalog, Column, Index, Oid, Publication, PublishedTable, Publishes, Source, Table};

/// Some rewrites of one table, with no write between them that relies on their new values.
#[derive(Clone)]
pub struct Rewrites {
    /// Names them in the log.
    pub series: TableId,
    /// Where the last one has put the rows.
    pub storage: TableId,
    /// Has, under each row's key, whatever differs in a copy that was altered plainly.
    pub differences: TableId,
    /// The columns by which a copy found a row before the transaction. Empty if it had no key.
    pub first_key: Vec<usize>,
    /// Whether those still tell all rows apart, even if they are no key any more.
    pub is_first_key_unique: bool,
    /// The columns that have differed in any row.
    pub changed: BTreeSet<usize>,
    /// Those of which, in some row, nothing says what a copy has.
    pub unknown: BTreeSet<usize>,
    /// The new ones that have volatile defaults.
    pub drawn: BTreeSet<usize>,
    /// Those of them that come from a sequence, or were drawn as the key.
    pub numbered: BTreeSet<usize>,
    /// Whether a copy may have other values than the plain ones, in a row for which those are right.
    pub restates: bool,
    pub publishing: Publishing,
    /// `None` until the log has the last rewrite.
    pub told: Option<Told>,
}

/// Each publication of a table: what it gives, as which table or ancestor, and what narrows that.
pub type Publishing = Vec<(Oid, Publishes, Oid, Option<PublishedTable>)>;

/// How some rewrites were last logged.
#[derive(Clone)]
pub struct Told {
    pub table: Rc<Table>,
    /// Whether a copy needs their values to find its rows, or to keep those apart.
    pub distinguishes: bool,
    /// Whether the log has a write to the table after them.
    pub is_followed: bool,
    /// The indexes that it suits, or that an early account has been logged for since.
    pub indexes: BTreeSet<Oid>,
}

/// Whom others had made the database's consumers, when a transaction first logged a rewrite.
#[derive(Clone)]
pub struct Consumers {
    publications: Vec<Rc<Publication>>,
    is_decoded_whole: bool,
    /// Whether any of its rewrites has been logged to suit a row filter.
    pub heeds_filters: bool,
}

impl Consumers {
    pub fn of(committed: &Catalog) -> Self {
        Self {
            publications: committed.publications().cloned().collect(),
            is_decoded_whole: committed.is_decoded_whole,
            heeds_filters: false,
        }
    }

    /// Whether rewrites that were logged for them suit those of a later catalog.
    pub fn stand_for(&self, committed: &Catalog) -> bool {
        let are_all_known = (self.is_decoded_whole || !committed.is_decoded_whole)
            && committed
                .publications()
                .all(|it| self.publications.contains(it));
        are_all_known || !(self.heeds_filters || Self::have_filters(committed))
    }

    pub fn have_filters(catalog: &Catalog) -> bool {
        catalog.published_tables().any(|it| it.1.filter.is_some())
    }
}

impl Rewrites {
    pub fn publishing_of(table: &Rc<Table>, catalog: &Catalog) -> Publishing {
        let way = |it: &Rc<Publication>| {
            let (named, entry) = catalog.published_as(it, table)?;
            Some((it.oid, it.publishes, named.oid, entry.cloned()))
        };
        catalog.publications().filter_map(way).collect()
    }

    /// Whether feeds may pass over what the log says of them, for a later account.
    pub fn may_be_retold(&self, table: &Rc<Table>, catalog: &Catalog) -> bool {
        let is_relied_on = |it: &Told| it.distinguishes && it.is_followed;
        !self.told.as_ref().is_some_and(is_relied_on) && self.still_describe(table, catalog)
    }

    /// Whether the table's rows are still where they put them, and are published as they were.
    pub fn still_describe(&self, table: &Rc<Table>, catalog: &Catalog) -> bool {
        self.storage == table.id
            && catalog.logs_changes_to(table)
            && self.publishing == Self::publishing_of(table, catalog)
    }

    /// Whether a copy that has this definition can follow what the log says of them.
    pub fn suit(&self, table: &Table) -> bool {
        self.told.as_ref().is_some_and(|told| {
            let is_known = |it: &Index| !it.is_unique() || told.table.index(it.oid).is_some();
            let is_kept = |(at, _): (usize, _)| table.columns[at].is_visible();
            // A generated column is not sent, and a domain's new rule may refuse a spare value.
            let is_alike = |(old, new): (&Column, &Column)| {
                let is_generated = |it: &Column| matches!(it.source, Source::Generated(_));
                is_generated(old) == is_generated(new) && old.domain_default == new.domain_default
            };
            table.all_indexes().all(is_known)
                && told.table.columns.iter().zip(&table.columns).all(is_alike)
                && told.table.finding_index().map(|it| it.oid) == table.finding_index().map(|it| it.oid)
                // With no key, rows may have become equal.
                && (table.finding_index().is_some() || told.table.visible_columns().all(is_kept))
                && told.table.replica_identity == table.replica_identity
                // A new rule may refuse a spare value, or a row that a write has mended since.
                && told.table.row_rules.implies(&table.row_rules)
        })
    }
}
