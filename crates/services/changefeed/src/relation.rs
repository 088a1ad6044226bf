//! How one table's rows are published: under which name, with which columns, and which of its changes.

use std::cell::Cell;
use std::rc::Rc;

use base::Timestamp;
use catalog::{
    Catalog, Oid, Publication, PublishedTable, Publishes, ReplicaIdentity, Source, Table,
};
use changes::Change;
use types::identifier::quote;
use types::{Columns, Expr, Modifier, SqlError, SqlState, Type, Value};

/// PostgreSQL takes the types below this to be the same everywhere.
const FIRST_DESCRIBED_TYPE: u32 = 10_000;

pub struct Relation {
    /// The table that has the rows. A partition may be published as one of its ancestors.
    pub stored: Rc<Table>,
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    /// Never [`ReplicaIdentity::Nothing`]: a row with no key is known by all of its values.
    pub identity: ReplicaIdentity,
    pub columns: Vec<Column>,
    pub publishes: Publishes,
    /// What each publication gives, and of which rows. Empty if none has a condition.
    filters: Vec<(Publishes, Option<Expr>)>,
    /// Where a stored row has each column that a condition may read.
    positions: Vec<usize>,
    /// Those that any unique index reads, but for the key by which rows are stored.
    unique_positions: Vec<usize>,
    is_announced: Cell<bool>,
}

pub struct Column {
    pub name: String,
    /// In a stored row.
    pub position: usize,
    pub ty: Type,
    pub type_oid: Oid,
    pub modifier: i32,
    /// Its type's schema and name, beneath any domains, if its OID does not tell those.
    pub type_name: Option<(String, String)>,
    /// As SQL spells it.
    pub shown_type: String,
    pub is_key: bool,
}

/// A change to a published row. An update has its old row only if that is needed.
pub enum Edit {
    Insert(Vec<Value>),
    Update(Option<Vec<Value>>, Vec<Value>),
    Delete(Vec<Value>),
}

impl Relation {
    /// `None` if none of `publications` has the table. Without publications, every table is wanted whole.
    pub fn of(
        catalog: &Catalog,
        stored: &Rc<Table>,
        publications: Option<&[Rc<Publication>]>,
    ) -> Result<Option<Self>, SqlError> {
        let Some(publications) = publications else {
            let is_wanted = stored.is_publishable() && stored.partitioning.is_none();
            return Ok(is_wanted.then(|| Self::new(catalog, stored, stored, &|_| true)));
        };
        let mut ways = Vec::from_iter(
            publications
                .iter()
                .filter_map(|it| Some((it, catalog.published_as(it, stored)?))),
        );
        let publishes = ways
            .iter()
            .fold(Publishes::NOTHING, |all, it| all.or(it.0.publishes));
        let is_named = |table: &&Rc<Table>| ways.iter().any(|(_, it)| it.0.oid == table.oid);
        let Some(named) = catalog.lineage(stored).filter(is_named).last() else {
            return Ok(None);
        };
        ways.retain(|(_, it)| it.0.oid == named.oid);
        let is_listed = |entry: Option<&PublishedTable>, at: usize| {
            !matches!(named.columns[at].source, Source::Generated(_))
                && entry
                    .and_then(|it| it.columns.as_ref())
                    .is_none_or(|it| it.contains(&at))
        };
        let is_wanted = |at| is_listed(ways[0].1.1, at);
        let agree = |(at, _)| {
            ways.iter()
                .all(|(_, it)| is_listed(it.1, at) == is_wanted(at))
        };
        if !named.visible_columns().all(agree) {
            let message = format!(
                "cannot use different column lists for table \"{}\" in different publications",
                named.name
            );
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let mut relation = Self::new(catalog, stored, named, &is_wanted);
        let filters = (ways.iter()).map(|(it, (_, entry))| {
            (
                it.publishes,
                entry.and_then(|it| it.filter.as_ref()).map(Expr::unmarked),
            )
        });
        if filters.clone().any(|it| it.1.is_some()) {
            relation.filters = filters.collect();
        }
        relation.publishes = publishes;
        Ok(Some(relation))
    }

    fn new(
        catalog: &Catalog,
        stored: &Rc<Table>,
        named: &Table,
        is_wanted: &dyn Fn(usize) -> bool,
    ) -> Self {
        let position = |(at, column): (usize, &catalog::Column)| match stored.oid == named.oid {
            true => at,
            false => stored.position_of(&column.name).unwrap_or_default(),
        };
        let positions = Vec::from_iter(named.columns.iter().enumerate().map(position));
        let key = named.identity_index().and_then(|it| it.columns());
        let key = key.filter(|it| it.iter().all(|at| is_wanted(*at)));
        let column = |(at, column): (usize, &catalog::Column)| Column {
            name: column.name.clone(),
            position: positions[at],
            ty: column.ty,
            type_oid: catalog.type_oid(column.ty, column.modifier),
            modifier: column.modifier.map_or(-1, Modifier::number),
            type_name: type_name(catalog, column),
            shown_type: shown_type(catalog, column),
            is_key: key.as_ref().is_none_or(|it| it.contains(&at)),
        };
        let columns = named
            .visible_columns()
            .filter(|it| is_wanted(it.0))
            .map(column)
            .collect();
        let mut unique_positions = Vec::new();
        let unique = stored.indexes.iter().filter(|it| it.is_unique());
        (unique.flat_map(|it| it.expressions()))
            .for_each(|it| it.each_column(&mut |at| unique_positions.push(at)));
        Self {
            stored: stored.clone(),
            oid: named.oid,
            schema: schema_name(catalog, Some(named.schema)),
            name: named.name.clone(),
            identity: key.map_or(ReplicaIdentity::Full, |_| named.replica_identity),
            columns,
            publishes: Publishes::ALL,
            filters: Vec::new(),
            positions,
            unique_positions,
            is_announced: Cell::default(),
        }
    }

    /// Whether the consumer has yet to be told of its columns. It is taken to be told now.
    pub fn must_announce(&self) -> bool {
        !self.is_announced.replace(true)
    }

    /// Whether an update that leaves the primary key alone is published with its old row, or filtered by that.
    pub fn needs_old_rows(&self) -> bool {
        self.identity != ReplicaIdentity::Default
            || self.gives_whole_old_rows()
            || !self.filters.is_empty()
    }

    /// An update whose old row is not [needed](Self::needs_old_rows).
    pub fn update_to(&self, new: Vec<Value>) -> Option<Edit> {
        self.publishes.updates.then_some(Edit::Update(None, new))
    }

    pub fn decode(&self, change: &Change) -> Result<Option<Edit>, SqlError> {
        let decode = |row: Option<&[u8]>| row.map(|it| self.stored.decode(it)).transpose();
        let needs_old = self.needs_old_rows() || !self.unique_positions.is_empty();
        match (change.before.as_deref(), decode(change.after.as_deref())?) {
            (Some(_), Some(new)) if !needs_old => Ok(self.update_to(new)),
            (old, new) => self.edit(decode(old)?, new),
        }
    }

    /// As in PostgreSQL, an update that takes a row into a publication is an insert, and one out of it a delete.
    pub fn edit(
        &self,
        old: Option<Vec<Value>>,
        new: Option<Vec<Value>>,
    ) -> Result<Option<Edit>, SqlError> {
        let gives: fn(Publishes) -> bool = match (&old, &new) {
            (Some(_), Some(_)) => |it| it.updates,
            (Some(_), None) => |it| it.deletes,
            (None, _) => |it| it.inserts,
        };
        if !gives(self.publishes) {
            return Ok(None);
        }
        let rows = match self.filters.is_empty() {
            true => (old, new),
            false => (self.filtered(gives, old)?, self.filtered(gives, new)?),
        };
        Ok(match rows {
            (old @ Some(_), Some(new)) => Some(Edit::Update(old, new)),
            (old, new) => old.map(Edit::Delete).or(new.map(Edit::Insert)),
        })
    }

    fn filtered(
        &self,
        gives: fn(Publishes) -> bool,
        row: Option<Vec<Value>>,
    ) -> Result<Option<Vec<Value>>, SqlError> {
        let is_given = row
            .as_deref()
            .map_or(Ok(false), |it| self.passes(gives, it))?;
        Ok(row.filter(|_| is_given))
    }

    /// Whether the row is in any of the publications that `gives` picks.
    fn passes(&self, gives: fn(Publishes) -> bool, row: &[Value]) -> Result<bool, SqlError> {
        for (_, filter) in self.filters.iter().filter(|it| gives(it.0)) {
            let holds = |it: &Expr| it.holds(&Rearranged(row, &self.positions), &[]);
            if filter.as_ref().map_or(Ok(true), holds)? {
                return Ok(true);
            }
        }
        Ok(self.filters.is_empty())
    }

    /// Whether this is an update that may take a unique value which another gives up.
    pub fn may_collide(&self, edit: &Edit) -> bool {
        matches!(edit, Edit::Update(Some(old), new)
            if self.unique_positions.iter().any(|&at| !old[at].is_identical(&new[at])))
    }

    /// A partition's is not published under its ancestor's name.
    pub fn publishes_truncation(&self) -> bool {
        self.publishes.truncates && self.oid == self.stored.oid
    }

    /// Whether an update leaves alone the primary key, and any other that is the replica identity.
    pub fn keeps_key(&self, old: &[Value], new: &[Value]) -> bool {
        self.stored.key.iter().all(|at| old[*at] == new[*at])
            && (self.identity == ReplicaIdentity::Full || !self.changes_identity(old, new))
    }

    fn changes_identity(&self, old: &[Value], new: &[Value]) -> bool {
        (self.columns.iter())
            .any(|it| it.is_key && !old[it.position].is_identical(&new[it.position]))
    }

    /// Fails unless a delete and an insert can stand for an update.
    pub fn check_may_split(&self, commit: Timestamp, deed: &str) -> Result<(), SqlError> {
        let Publishes {
            inserts,
            updates,
            deletes,
            ..
        } = self.publishes;
        if inserts == updates && deletes == updates {
            return Ok(());
        }
        let cause =
            format!("{deed}, which only a publication of inserts, updates and deletes can express");
        Err(self.unsendable(commit, &cause))
    }

    /// Ends a feed that has no right way to tell of `commit`.
    pub fn unsendable(&self, commit: Timestamp, cause: &str) -> SqlError {
        unsendable(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            &self.name,
            commit,
            cause,
        )
    }

    /// As in PostgreSQL, a partition's `FULL` counts even if it is published as an ancestor that has a key.
    pub fn gives_whole_old_rows(&self) -> bool {
        [self.identity, self.stored.replica_identity].contains(&ReplicaIdentity::Full)
    }

    /// The old row of an update, if the consumer needs it to find the row.
    pub fn old_identity<'a>(&self, old: Option<&'a [Value]>, new: &[Value]) -> Option<&'a [Value]> {
        old.filter(|old| self.gives_whole_old_rows() || self.changes_identity(old, new))
    }
}

pub fn unsendable(state: SqlState, table: &str, commit: Timestamp, cause: &str) -> SqlError {
    let message = format!("cannot send the changes to table \"{table}\": {cause}");
    let hint = format!(
        "Start again from a new slot's snapshot, or read up to {}, repair the subscriber, and advance the slot to {}, which passes over this whole transaction.",
        crate::lsn::of_commit(commit),
        crate::lsn::after(commit)
    );
    SqlError::new(state, message)
        .with_table(table)
        .with_hint(hint)
}

struct Rearranged<'a>(&'a [Value], &'a [usize]);

impl Columns for Rearranged<'_> {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.0.column(self.1[index])
    }
}

fn type_name(catalog: &Catalog, column: &catalog::Column) -> Option<(String, String)> {
    (catalog.type_oid(column.ty, column.modifier).0 >= FIRST_DESCRIBED_TYPE).then_some(())?;
    // An array of a domain is no domain.
    let is_of_elements = |it: &Modifier| {
        (catalog.domain_of(column.ty, Some(*it))).is_some_and(|it| it.1.ty != column.ty)
    };
    let maker = (catalog.type_owner(column.ty, column.modifier.filter(is_of_elements)))
        .and_then(|it| catalog.object(it));
    let name = maker
        .as_ref()
        .map_or(column.ty.catalog_name(), |it| it.name());
    let prefix = if matches!(column.ty, Type::Array(_)) {
        "_"
    } else {
        ""
    };
    Some((
        schema_name(catalog, maker.as_ref().and_then(|it| it.schema())),
        format!("{prefix}{name}"),
    ))
}

fn shown_type(catalog: &Catalog, column: &catalog::Column) -> String {
    let maker = (catalog.type_owner(column.ty, column.modifier)).and_then(|it| catalog.object(it));
    match maker {
        Some(it) if it.own_type().is_some_and(|own| own.0 == column.ty) => quote(it.name()).into(),
        Some(it) => format!("{}[]", quote(it.name())),
        None => column.ty.to_string(),
    }
}

/// That of `pg_catalog` is sent empty.
fn schema_name(catalog: &Catalog, schema: Option<Oid>) -> String {
    (schema.and_then(|it| catalog.schema(it))).map_or(String::new(), |it| it.name.clone())
}
