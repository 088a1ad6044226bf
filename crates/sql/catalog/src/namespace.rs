//! What names mean to one connection.

use std::rc::Rc;

use crate::{Actor, Catalog, Extent, Object, Oid, Privileges, Relation, Schema};

/// A catalog, and where in it to look for an unqualified name.
#[derive(Clone, Debug)]
pub struct Namespace {
    pub catalog: Rc<Catalog>,
    pub path: SearchPath,
    pub actor: Actor,
    /// Decides which triggers, rules and foreign keys a write heeds.
    pub replication_role: crate::ReplicationRole,
    /// That of a literal which names none.
    pub zone: types::time::Zone,
    pub dates: types::time::DateOrder,
    /// How the session shows intervals, which decides only whether an index suits it.
    pub intervals: types::time::IntervalStyle,
    /// What the literal `'now'` means, if that is settled. Otherwise it is read as a plan runs.
    pub now: Option<types::time::Timestamp>,
    /// Definitions and plans may use nothing that a later version introduced.
    pub cluster_version: base::ClusterVersion,

    pub vintage: types::Vintage,
}

impl Namespace {
    /// Refuses `feature` until the cluster has reached `version`.
    pub fn require_version(
        &self,
        version: base::ClusterVersion,
        feature: impl std::fmt::Display,
    ) -> Result<(), types::SqlError> {
        types::SqlError::unless_upgraded(self.cluster_version, version, feature)
    }

    /// Those of the path's schemas that exist and may be used, but for the temporary one.
    pub fn schemas(&self) -> impl Iterator<Item = &Rc<Schema>> {
        let names = self.path.names().iter();
        let found = names.filter_map(|name| self.catalog.schema_named(name));
        found.filter(|schema| !schema.oid.is_temporary() && self.may_search(schema))
    }

    /// Whether names are looked for in `schema`. A snapshot that is older than the role cannot say,
    /// and leaves that to the [`Permit`](crate::Permit), which is judged under a newer catalog.
    pub fn may_search(&self, schema: &Rc<Schema>) -> bool {
        let (role, schema) = (self.actor.current, Object::Schema(schema.clone()));
        self.catalog.cluster().role(role).is_none()
            || (self.catalog.rights(role)).has(Privileges::USAGE, &schema, Extent::Whole)
    }

    /// Whether the path names `schema` before `pg_catalog`, so that its functions hide built-in ones.
    /// A path that does not name `pg_catalog` has it first. Nodes below cluster version 8 always do.
    pub fn precedes_library(&self, schema: Oid) -> bool {
        let names = self.path.names();
        let ahead = &names[..names.iter().position(|it| it == "pg_catalog").unwrap_or(0)];
        self.cluster_version >= base::ClusterVersion::V8
            && (self.catalog.schema(schema)).is_some_and(|it| ahead.contains(&it.name))
    }

    /// What `schema.name` means, or `name` alone.
    pub fn relation(&self, schema: Option<&str>, name: &str) -> Option<Relation<'_>> {
        self.find(schema, |schema| self.catalog.relation_in(schema, name))
    }

    /// Likewise.
    pub fn type_named(&self, schema: Option<&str>, name: &str) -> Option<Object> {
        self.find(schema, |schema| self.catalog.type_in(schema, name))
    }

    /// The overloads of `schema.name`, or of `name` alone, in the order of the path. One is left out if
    /// an earlier schema has another that takes the same types.
    pub fn routines(&self, schema: Option<&str>, name: &str) -> Vec<&Rc<crate::Routine>> {
        let mut found: Vec<&Rc<crate::Routine>> = Vec::new();
        if self.catalog.routines_named(name).next().is_none() {
            return found;
        }
        let schemas = match schema {
            Some(schema) => Vec::from_iter(self.catalog.schema_named(schema)),
            None => self.schemas().collect(),
        };
        for schema in schemas {
            for routine in self
                .catalog
                .routines_named(name)
                .filter(|it| it.schema == schema.oid)
            {
                if found.iter().all(|it| it.signature() != routine.signature()) {
                    found.push(routine);
                }
            }
        }
        found
    }

    fn find<T>(&self, schema: Option<&str>, look_in: impl Fn(Oid) -> Option<T>) -> Option<T> {
        match schema {
            Some(schema) => look_in(self.catalog.schema_named(schema)?.oid),
            None => (self.path.implicit_temporary().into_iter())
                .chain(self.path.names().iter().map(String::as_str))
                .filter_map(|name| self.catalog.schema_named(name))
                .filter(|schema| self.may_search(schema))
                .find_map(|schema| look_in(schema.oid)),
        }
    }
}

/// Names of schemas, with `$user` already replaced. Any that does not exist is passed over.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SearchPath(Rc<[String]>);

impl SearchPath {
    pub fn names(&self) -> &[String] {
        &self.0
    }
}

impl From<Rc<[String]>> for SearchPath {
    fn from(names: Rc<[String]>) -> Self {
        Self(names)
    }
}

impl Default for SearchPath {
    fn default() -> Self {
        Self(["public".to_owned()].into())
    }
}
