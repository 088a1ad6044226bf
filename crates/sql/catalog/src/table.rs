//! What the catalog knows of one table.

use base::{Key, TableId, Timestamp, TxnId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{
    Check, Constraints, Expr, LabelName, NotNull, Padding, SqlError, SqlState, Value, Vintage, key,
    row,
};

use crate::{Acl, Column, Constraint, ForeignKey, Index, Oid, Rule, Source};

/// Keys are held in lock tables and named in every message about a row, so they must stay small.
pub const MAX_KEY_BYTES: usize = 8192;
const _: () = assert!(2 * MAX_KEY_BYTES < key::MAX_BOUND_BYTES);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    /// `None` until a GRANT or a REVOKE names it.
    pub acl: Option<Acl>,
    /// Where its rows are.
    pub id: TableId,
    pub version: Version,
    /// What was planned for an earlier version than this may not commit.
    pub oldest_writer: Version,
    /// Nor may the writes, to any table, of one who read an earlier version than this. It moves
    /// with each change or LOCK for which PostgreSQL would have waited until that reader ended,
    /// but for an extension.
    pub oldest_reader: Version,
    /// The versions before and after its last run of *extensions*: changes that only add columns or
    /// set defaults, and so leave true all that was read of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extended: Option<(Version, Version)>,
    /// Every position of a stored row, hidden and dropped ones too.
    pub columns: Vec<Column>,
    /// The columns by which rows are stored: the primary key, or else the hidden column.
    pub key: Vec<usize>,
    /// Describes the primary key, if it has one.
    pub primary_index: Option<Index>,
    /// Those with entries of their own.
    pub indexes: Vec<Index>,
    pub constraints: Vec<Constraint>,
    /// In the order of their names, in which they fire.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub triggers: Vec<crate::Trigger>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rewrite_rules: Vec<crate::RewriteRule>,
    /// The foreign keys, its own and those that refer to it, that `DISABLE TRIGGER ALL` has turned off
    /// for writes to it. It is set from cluster version 8.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disabled_foreign_keys: Vec<Oid>,
    /// The present names of the enum labels that have been renamed since its rows were first stored, for
    /// each column that may hold one. It is set from cluster version 8.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub renamed_labels: Vec<LabelName>,
    pub persistence: Persistence,
    /// Only a temporary table has any but the default, so it is never stored.
    #[serde(skip)]
    pub on_commit: crate::OnCommit,
    #[serde(default, skip_serializing_if = "crate::ReplicaIdentity::is_default")]
    pub replica_identity: crate::ReplicaIdentity,
    /// The storage that its last TRUNCATE gave it. By this a change feed tells one from a rewrite.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub emptied_into: Option<TableId>,
    /// Whether its calls of routines, and the values that they have generated, are known not to be from below
    /// cluster version 7. It is set from version 8, and only if it has such calls.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_renewed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partitioning: Option<crate::Partitioning>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partition: Option<crate::Partition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub materialized: Option<crate::Materialized>,
    /// Storage parameters, as `name=value`.
    pub options: Vec<String>,
    pub comment: Option<String>,
    /// The `NOT NULL`s and `CHECK`s above, as a shard takes them.
    #[serde(skip)]
    pub row_rules: Constraints,
    /// The columns' `missing` values, and the `renamed_labels`. Every program that reads stored rows must carry it.
    #[serde(skip)]
    pub padding: Padding,
}

/// Counts the changes to a table's definition.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);

/// As declared. Everything is logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Persistence {
    Permanent,
    Unlogged,
}

/// What kind of table something is, as far as its rows are concerned.
///
/// Templates, change feeds and backups each match on this with no wildcard. So a new kind does not compile
/// until each of them has said what it does with such a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    Permanent,
    /// Its rows are as durable as any, but no change feed gives them.
    Unlogged,
    /// It stores no rows of its own: its partitions do.
    Partitioned(Persistence),
    /// Only one session sees it, and its rows go with that. It may be partitioned too.
    Temporary,
    /// A materialized view. Only `REFRESH` writes its rows, and no change feed gives them.
    Materialized,
}

/// Holds a table's writers back while a transaction changes its definition. A second one, under
/// [`Oid::of_readers_gate`], holds back those who read a table or a view and write anywhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gate {
    pub keeper: TxnId,
    /// Tells it from any other.
    pub since: Timestamp,
    /// Until it is, those who had begun to write may go on and commit.
    pub is_closed: bool,
    /// Whether it stands for `LOCK`, whose keeper also waits for those who have only read so far.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_readers: bool,
}

impl Table {
    pub fn kind(&self) -> TableKind {
        match (&self.partitioning, self.persistence) {
            _ if self.schema.is_temporary() => TableKind::Temporary,
            _ if self.materialized.is_some() => TableKind::Materialized,
            (Some(_), persistence) => TableKind::Partitioned(persistence),
            (None, Persistence::Permanent) => TableKind::Permanent,
            (None, Persistence::Unlogged) => TableKind::Unlogged,
        }
    }

    /// One with no columns yet.
    pub fn new(oid: Oid, schema: Oid, name: &str, owner: Oid, id: TableId) -> Self {
        Self {
            oid,
            schema,
            name: name.to_owned(),
            owner,
            acl: None,
            id,
            version: Version::default(),
            oldest_writer: Version::default(),
            oldest_reader: Version::default(),
            extended: None,
            columns: Vec::new(),
            key: Vec::new(),
            primary_index: None,
            indexes: Vec::new(),
            constraints: Vec::new(),
            triggers: Vec::new(),
            rewrite_rules: Vec::new(),
            disabled_foreign_keys: Vec::new(),
            renamed_labels: Vec::new(),
            persistence: Persistence::Permanent,
            on_commit: crate::OnCommit::PreserveRows,
            replica_identity: crate::ReplicaIdentity::Default,
            emptied_into: None,
            is_renewed: false,
            partitioning: None,
            partition: None,
            materialized: None,
            options: Vec::new(),
            comment: None,
            row_rules: Constraints::default(),
            padding: Padding::default(),
        }
    }

    /// Brings what is derived from the rest up to date.
    pub fn derive(&mut self) {
        self.derive_materialized();
        let not_null = self.visible_columns().filter(|(_, it)| it.is_not_null);
        let not_null = not_null.map(|(column, definition)| NotNull {
            column,
            column_name: definition.name.clone(),
        });
        let checks = self.constraints.iter().filter_map(|it| match &it.rule {
            Rule::Check(condition) => Some(Check {
                name: it.name.clone(),
                condition: condition.unmarked(),
            }),
            _ => None,
        });
        let mut checks: Vec<_> = checks.collect();
        checks.sort_by(|a, b| a.name.cmp(&b.name));
        let belongs = self
            .partition
            .as_ref()
            .and_then(|it| Expr::all(it.conditions.clone()));
        checks.extend(belongs.map(|condition| Check {
            name: String::new(),
            condition,
        }));
        let positions = 0..self.columns.len();
        self.row_rules = Constraints {
            table: self.name.clone(),
            table_oid: self.oid.0,
            not_null: not_null.collect(),
            checks,
            unseen: (positions.filter(|&it| !self.columns[it].is_visible())).collect(),
        };
        let missing = self.columns.iter().filter_map(|it| it.missing.clone());
        self.padding = Padding::new(self.columns.len(), missing.collect())
            .renaming(self.renamed_labels.clone());
    }

    /// Whether a row that was read from `earlier` is still one of its own, with the same names for its labels.
    pub fn reads_rows_as(&self, earlier: &Self) -> bool {
        self.id == earlier.id && self.renamed_labels == earlier.renamed_labels
    }

    /// Whether a write that was planned for this version of it may commit.
    pub fn admits(&self, planned: Version) -> bool {
        self.oldest_writer <= planned
    }

    /// The oldest version since which it has only been extended, as far as its writers can tell.
    pub fn only_extended_since(&self) -> Version {
        let run = self.extended.filter(|(_, to)| *to == self.oldest_writer);
        run.map_or(self.oldest_writer, |(from, _)| from)
    }

    /// What `*` stands for, with their positions.
    pub fn visible_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        let columns = self.columns.iter().enumerate();
        columns.filter(|(_, column)| column.is_visible())
    }

    /// The position of a visible column.
    pub fn position_of(&self, name: &str) -> Option<usize> {
        let found = self.visible_columns().find(|(_, it)| it.name == name);
        found.map(|(position, _)| position)
    }

    /// The primary one, then the others.
    pub fn all_indexes(&self) -> impl Iterator<Item = &Index> {
        self.primary_index.iter().chain(&self.indexes)
    }

    pub fn all_indexes_mut(&mut self) -> impl Iterator<Item = &mut Index> {
        self.primary_index.iter_mut().chain(&mut self.indexes)
    }

    pub fn index(&self, oid: Oid) -> Option<&Index> {
        self.all_indexes().find(|index| index.oid == oid)
    }

    /// All that it keeps: those of its columns, its checks and its indexes.
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        let sources = self.columns.iter().filter_map(|it| match &it.source {
            Source::Default(value) | Source::Generated(value) => Some(value),
            Source::Null | Source::Identity(..) => None,
        });
        let checks = self.constraints.iter().filter_map(Constraint::condition);
        sources
            .chain(checks)
            .chain(self.indexes.iter().flat_map(Index::expressions))
    }

    pub fn constraint_named(&self, name: &str) -> Option<&Constraint> {
        self.constraints.iter().find(|it| it.name == name)
    }

    /// Those by which it refers to a parent. See also [`Catalog::referrers`](crate::Catalog).
    pub fn foreign_keys(&self) -> impl Iterator<Item = (&Constraint, &ForeignKey)> {
        let constraints = self.constraints.iter();
        constraints.filter_map(|constraint| Some((constraint, constraint.foreign_key()?)))
    }

    /// A stored row, with a value for each column.
    pub fn decode(&self, row: &[u8]) -> Result<Vec<Value>, SqlError> {
        let mut values = row::decode(&self.padding.fill(row)?)?;
        values.truncate(self.columns.len());
        Ok(values)
    }

    pub fn key_of(&self, values: &[Value]) -> Key {
        key::encode(self.id, self.key.iter().map(|&column| &values[column]))
    }

    /// The key and the encoding of a new row, if it meets the table's `NOT NULL`s and `CHECK`s.
    pub fn admit(
        &self,
        values: &[Value],
        vintage: Vintage,
        evaluate: impl Fn(&Expr, &[Value]) -> Result<Value, SqlError>,
    ) -> Result<AdmittedRow, SqlError> {
        let row = row::encode(values);
        let is_oversize = row::check_size(&row).is_err();
        if is_oversize {
            self.check_restorable(values, vintage)?;
        }
        self.row_rules
            .validate_by(&row, |check| evaluate(check, values))?;
        let key = self.key_of(values);
        let size = key.primary_key().len();
        if size > MAX_KEY_BYTES {
            let message =
                format!("primary key requires {size} bytes, maximum size is {MAX_KEY_BYTES}");
            return Err(
                SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_table(&self.name)
            );
        }
        let oversize_mark = is_oversize.then(|| self.oversize_mark());
        Ok(AdmittedRow {
            key,
            encoded: row,
            oversize_mark,
        })
    }

    /// Fails if a dump of a row with these values could not be made, or restored.
    pub fn check_restorable(&self, values: &[Value], vintage: Vintage) -> Result<(), SqlError> {
        let dumped = Vec::from_iter(self.visible_columns().map(|(at, _)| values[at].clone()));
        row::check_size_with_margin(&row::encode(&dumped), vintage)
            .map_err(|it| it.with_table(&self.name))
    }

    /// The key that has a row if this storage may have one beyond [`row::check_size`].
    pub fn oversize_mark(&self) -> Key {
        key::encode(
            TableId::OVERSIZE_MARKS,
            &[Value::Integer(self.id.0.cast_signed())],
        )
    }
}

pub struct AdmittedRow {
    pub key: Key,
    pub encoded: Bytes,
    /// Its table's [mark](Table::oversize_mark), if that must be written with it.
    pub oversize_mark: Option<Key>,
}
