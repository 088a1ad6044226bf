//! Which changes a change feed gives, and by what it names a row.

use std::iter::successors;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use types::Expr;

use crate::{Acl, Catalog, Index, Oid, Persistence, Table, TableKind};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// Always `None`, since no GRANT can name it.
    pub acl: Option<Acl>,
    pub comment: Option<String>,
    pub publishes: Publishes,
    /// Whether a partition's changes are given as those of its highest ancestor that is published.
    pub is_via_root: bool,
    pub has_all_tables: bool,
    pub tables: Vec<PublishedTable>,
    pub schemas: Vec<PublishedSchema>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publishes {
    pub inserts: bool,
    pub updates: bool,
    pub deletes: bool,
    pub truncates: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublishedTable {
    /// That of the membership.
    pub oid: Oid,
    pub table: Oid,
    /// By position, in order. `None` stands for all, future ones too.
    pub columns: Option<Vec<usize>>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedSchema {
    /// That of the membership.
    pub oid: Oid,
    pub schema: Oid,
}

/// Which old values go with an update or a delete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaIdentity<Index = Oid> {
    /// Those of the primary key.
    #[default]
    Default,
    Nothing,
    Full,
    /// It may have been dropped since.
    Index(Index),
}

impl ReplicaIdentity {
    pub fn is_default(&self) -> bool {
        *self == Self::Default
    }

    /// As in `pg_class`.
    pub fn letter(self) -> char {
        match self {
            Self::Default => 'd',
            Self::Nothing => 'n',
            Self::Full => 'f',
            Self::Index(_) => 'i',
        }
    }
}

impl Publishes {
    pub const ALL: Self = Self::each(true);
    pub const NOTHING: Self = Self::each(false);

    const fn each(is_on: bool) -> Self {
        Self {
            inserts: is_on,
            updates: is_on,
            deletes: is_on,
            truncates: is_on,
        }
    }

    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self {
            inserts: self.inserts || other.inserts,
            updates: self.updates || other.updates,
            deletes: self.deletes || other.deletes,
            truncates: self.truncates || other.truncates,
        }
    }
}

impl Publication {
    pub fn entry_of(&self, table: Oid) -> Option<&PublishedTable> {
        self.tables.iter().find(|it| it.table == table)
    }

    /// Whether it has the table without naming it.
    fn takes_in(&self, table: &Table) -> bool {
        self.has_all_tables || self.schemas.iter().any(|it| it.schema == table.schema)
    }
}

impl PublishedTable {
    /// The positions that its list or its filter names.
    pub fn columns_used(&self) -> Vec<usize> {
        let mut used = self.columns.clone().unwrap_or_default();
        (self.filter.iter()).for_each(|it| it.each_column(&mut |at| used.push(at)));
        used
    }
}

impl Table {
    pub fn is_publishable(&self) -> bool {
        match self.kind() {
            TableKind::Permanent | TableKind::Partitioned(Persistence::Permanent) => true,
            TableKind::Unlogged | TableKind::Partitioned(Persistence::Unlogged) => false,
            TableKind::Temporary | TableKind::Materialized => false,
        }
    }

    /// The index by whose columns a feed names its rows, if there is one.
    pub fn identity_index(&self) -> Option<&Index> {
        match self.replica_identity {
            ReplicaIdentity::Default => self.primary_index.as_ref(),
            ReplicaIdentity::Index(oid) => self.index(oid),
            ReplicaIdentity::Nothing | ReplicaIdentity::Full => None,
        }
    }

    /// That by which a copy with the same definition finds a row. Without one it compares whole rows.
    pub fn finding_index(&self) -> Option<&Index> {
        self.identity_index().or(self.primary_index.as_ref())
    }
}

impl Catalog {
    pub fn publication_named(&self, name: &str) -> Option<&Rc<Publication>> {
        self.publications().find(|it| it.name == name)
    }

    /// Whether a feed may give this table's changes, so that its writers must keep a change log.
    pub fn logs_changes_to(&self, table: &Rc<Table>) -> bool {
        self.is_decoded_whole && table.is_publishable() || self.is_published(table)
    }

    /// Whether any publication has the table, or an ancestor of it.
    pub fn is_published(&self, table: &Rc<Table>) -> bool {
        (self.publications()).any(|it| self.published_as(it, table).is_some())
    }

    pub fn may_log_changes(&self) -> bool {
        self.is_decoded_whole || self.publications().next().is_some()
    }

    /// Each table that a publication names, with that publication.
    pub fn published_tables(&self) -> impl Iterator<Item = (&Publication, &PublishedTable)> {
        (self.publications()).flat_map(|it| it.tables.iter().map(move |entry| (&**it, entry)))
    }

    /// The table, then the one that it is a partition of, and so on.
    pub fn lineage<'a>(&'a self, table: &'a Rc<Table>) -> impl Iterator<Item = &'a Rc<Table>> {
        successors(Some(table), |it| self.table(it.partition.as_ref()?.parent))
    }

    /// The table under whose name `publication` gives the changes to `table`, and what narrows those.
    pub fn published_as<'a>(
        &'a self,
        publication: &'a Publication,
        table: &'a Rc<Table>,
    ) -> Option<(&'a Rc<Table>, Option<&'a PublishedTable>)> {
        let has =
            |it: &&Rc<Table>| publication.takes_in(it) || publication.entry_of(it.oid).is_some();
        let highest = self
            .lineage(table)
            .filter(has)
            .last()
            .filter(|_| table.is_publishable())?;
        let named = match publication.is_via_root {
            true => highest,
            false => Some(table).filter(|it| it.partitioning.is_none())?,
        };
        let entry = publication.entry_of(named.oid);
        Some((named, entry.filter(|_| !publication.takes_in(named))))
    }
}
