//! What the entries of an index on users' routines depend on, besides its table's rows.
//!
//! Such a routine runs confined: it can see nothing but its arguments, and the routines, types and
//! extensions that its names lead to. An index's [`Reach`] holds all of those that it could find. It is
//! worked out from one catalog alone, so no command needs to say what it may have changed:
//!
//! - A definition rebuilds each index whose reach differs afterwards.
//! - Its commit compares them again, under the lock that orders all definitions.
//! - A query reads the index only if its own session would give the calls the same meaning (`session`).
//! - A routine that computes its way into a stranger's schema fails: see [`Reach::leaves_out`].
//!
//! Rights matter only where a search path passes over a schema. A revocation must not wait for a
//! rebuild, and a role may be changed from another database. So the index records its
//! [`personal_schemas`](Index::personal_schemas), and is neither read nor written while those differ.

mod session;
mod walk;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use catalog::{Body, Catalog, Column, Extent, Index, Object, Oid, Privileges, Routine, Table};
use types::{Expr, SqlError, SqlState};

use crate::Bound;
use session::has_any;
pub use session::unsuited_indexes;
use walk::{Start, Visit, Walk};

/// All that the routines of one index could find in one catalog.
#[derive(Default)]
pub struct Reach {
    objects: BTreeMap<Oid, Reached>,
    /// See [`Index::personal_schemas`].
    personal_schemas: BTreeSet<(Oid, Oid)>,
    visits: BTreeSet<Visit>,
    /// Whether a routine may catch an error, and so give a result where a name leads nowhere.
    has_handlers: bool,
    /// Whether a routine could compute the name of something that this leaves out.
    is_partial: bool,
}

struct Reached {
    object: Object,
    schema_name: Option<String>,
    /// Those of its rows, if it is a relation or a composite type.
    fields: Option<Vec<Column>>,
}

/// The reaches of one catalog's indexes. Those that name the same things, as on partitions, share one.
pub struct Reaches<'a> {
    catalog: &'a Catalog,
    known: BTreeMap<(BTreeSet<Oid>, Vec<Start<'a>>), Rc<Reach>>,
}

impl<'a> Reaches<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        let known = BTreeMap::new();
        Self { catalog, known }
    }

    pub fn of(&mut self, table: &Table, index: &Index) -> Rc<Reach> {
        self.of_expressions(table, index.expressions())
    }

    pub(crate) fn of_expressions<'e>(
        &mut self,
        table: &Table,
        expressions: impl IntoIterator<Item = &'e Expr>,
    ) -> Rc<Reach> {
        let (catalog, mut named) = (self.catalog, BTreeSet::new());
        let mut starts = Vec::new();
        for expr in expressions {
            named.extend(catalog.mentions(expr));
            let routines = catalog.routines_in(expr);
            starts.extend(routines.iter().map(|it| (it.oid, catalog.path_for(it))));
            let read = crate::definition::columns_read(expr).into_iter();
            let read = read.filter_map(|at| table.columns.get(at));
            named.extend(read.filter_map(|it| catalog.type_owner(it.ty, it.modifier)));
        }
        let entry = self.known.entry((named, starts));
        (entry.or_insert_with_key(|(named, starts)| Walk::from(starts, named, catalog).into()))
            .clone()
    }

    /// That of the index in this catalog which has the same storage as `index`.
    pub fn of_earlier(&mut self, index: &Index) -> Option<Rc<Reach>> {
        match self.catalog.relation(index.oid)? {
            catalog::Relation::Index(table, it) if it.id == index.id => Some(self.of(table, it)),
            _ => None,
        }
    }
}

impl Reach {
    pub fn personal_schemas(&self) -> &BTreeSet<(Oid, Oid)> {
        &self.personal_schemas
    }

    /// Whether a routine could find `oid`, though no change to that would rebuild the index.
    pub fn leaves_out(&self, oid: Oid) -> bool {
        self.is_partial && !self.objects.contains_key(&oid)
    }

    /// Whether it holds this object, or anything in this schema.
    pub(crate) fn touches(&self, oid: Oid) -> bool {
        let mut schemas = self.objects.values().map(|it| it.object.schema());
        self.objects.contains_key(&oid) || schemas.any(|it| it == Some(oid))
    }

    /// Whether the owner of `table`, or of one of its routines, may not use one of its schemas.
    pub(crate) fn lacks_usage(&self, table: &Table, catalog: &Catalog) -> bool {
        let routines = self.objects.keys().filter_map(|it| catalog.routine(*it));
        let owners = BTreeSet::from_iter(routines.map(|it| it.owner).chain([table.owner]));
        let mut schemas =
            (self.objects.values()).filter_map(|it| catalog.object(it.object.schema()?));
        schemas.any(|schema| {
            let may_use = |it: &Oid| {
                catalog
                    .rights(*it)
                    .has(Privileges::USAGE, &schema, Extent::Whole)
            };
            !owners.iter().all(may_use)
        })
    }

    /// Whether `index`, whose entries were right under `earlier`, must be built again under this.
    pub fn outdates(&self, earlier: &Self, index: &Index, is_revocation: bool) -> bool {
        let is_recorded = (index.personal_schemas.as_ref())
            .is_some_and(|it| is_revocation || *it == self.personal_schemas);
        let heeds_checks = self.has_handlers || earlier.has_handlers;
        let is_kept = |(oid, was)| {
            self.objects
                .get(oid)
                .is_some_and(|is| is.is_like(was, heeds_checks))
        };
        let mut new = (self.objects.iter()).filter(|(oid, _)| !earlier.objects.contains_key(oid));
        (self.personal_schemas != earlier.personal_schemas && !is_recorded)
            || !earlier.objects.iter().all(is_kept)
            || new.any(|(_, it)| !(index.is_readable() && earlier.is_unmoved_by(&it.object)))
    }

    /// Whether a new relation could only take the place of an error, which no row has met. Without
    /// this, each `CREATE TABLE` would rebuild every index whose routine computes names.
    fn is_unmoved_by(&self, new: &Object) -> bool {
        matches!(new, Object::Table(_) | Object::View(_))
            && !self.has_handlers
            && (self.objects.values()).all(|it| it.object.name() != new.name())
    }

    /// Whether its routines use anything for which the rules below cluster version 7 gave another result.
    pub(crate) fn differs_by_old_rules(&self) -> bool {
        self.objects.values().any(|it| match &it.object {
            Object::Routine(routine) => match &routine.body {
                _ if walk::extensions_with(&routine.name).next().is_some() => true,
                Body::PlPgSql(text) => {
                    has_any(text, &["record", "cursor", "query", "interval", "collate"])
                }
                Body::Sql(text) | Body::Standard { text, .. } => has_any(text, &["collate"]),
                Body::Aggregate(_) => true,
            },
            Object::UserType(it) => !it.form.is_enum(),
            Object::Extension(it) => it.name == "citext",
            // A variable may take a collation, a domain or an interval's fields from a relation's column.
            _ => true,
        })
    }

    fn is_as_recorded_in(&self, index: &Index) -> bool {
        (index.personal_schemas.as_ref()).is_none_or(|it| *it == self.personal_schemas)
    }
}

impl Reached {
    /// A domain's checks can only turn a result into an error. So they matter only where that may be caught.
    fn is_like(&self, other: &Self, heeds_checks: bool) -> bool {
        let is_alike = match (&self.object, &other.object) {
            (Object::Routine(a), Object::Routine(b)) if a.owner == b.owner => a.is_like(b),
            (Object::Routine(a), Object::Routine(b)) => a.is_like(&Routine {
                owner: a.owner,
                ..Routine::clone(b)
            }),
            (Object::UserType(a), Object::UserType(b))
                if !heeds_checks && let Some((a, b)) = a.domain().zip(b.domain()) =>
            {
                (a.ty, a.modifier, &a.default) == (b.ty, b.modifier, &b.default)
            }
            (Object::UserType(a), Object::UserType(b)) => {
                (&a.labels, a.domain()) == (&b.labels, b.domain())
            }
            _ => true,
        };
        is_alike
            && self.object.name() == other.object.name()
            && (&self.schema_name, &self.fields) == (&other.schema_name, &other.fields)
    }
}

/// Fails unless the entries of each of the table's indexes can be worked out as they were when it was built.
pub fn check_upkeep(table: &Table, catalog: &Catalog) -> Bound<()> {
    let mut reaches = Reaches::new(catalog);
    let mut indexes = table.indexes_on_routines();
    let Some(index) = indexes.find(|it| !reaches.of(table, it).is_as_recorded_in(it)) else {
        return Ok(());
    };
    let message = format!("index \"{}\" must be built again", index.name);
    let detail =
        "The owner of one of its functions no longer finds the same schemas on its search path.";
    Err(
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail(detail)
            .with_hint("REINDEX builds it again."),
    )
}
