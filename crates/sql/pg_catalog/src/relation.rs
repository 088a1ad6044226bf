//! What a system relation is, and how to find one.

use std::rc::Rc;

use std::fmt;

use base::HashMap;
use catalog::{Oid, Role};
use types::Type;
use types::sequence::Position;

use crate::{Mirror, OpenCursor, Row, Setting, cluster, information_schema, pg_catalog};

/// A table or view whose rows are computed.
#[derive(Clone, Copy)]
pub struct Relation {
    pub(crate) schema: &'static BuiltInSchema,
    definition: &'static Definition,
}

/// What a relation's rows are computed from, and how.
#[derive(Clone, Copy)]
pub enum Source {
    /// Ask [`Mirror::rows`], which remembers them.
    Catalog(fn(&Mirror) -> Vec<Row>),
    /// The same, of the catalog by which privileges are judged, since it says what the role may do.
    Rights(fn(&Mirror) -> Vec<Row>),
    Sequences(fn((&Mirror, &Positions)) -> Vec<Row>),
    Settings(fn(&[Setting]) -> Vec<Row>),
    Cursors(fn(&[Rc<OpenCursor>]) -> Vec<Row>),
    Cluster(fn(&cluster::Cluster) -> Vec<Row>),
    Slots(fn(&[crate::SlotRow]) -> Vec<Row>),
    Statistics(crate::Need, fn(&crate::Observed) -> Vec<Row>),
}

/// Where each of a database's sequences stands.
pub type Positions = HashMap<Oid, Position>;

pub struct Definition {
    pub name: &'static str,
    pub oid: u32,
    /// The name of each column, and the catalog's name for its type.
    pub columns: &'static [(&'static str, &'static str)],
    pub source: Source,
}

/// Defines a relation: what each of its rows shows, and how each column follows from that. A column
/// with no expression is null. A relation with only columns is empty.
macro_rules! relation {
    (
        $name:ident $oid:literal, $source:ident $(($need:expr))? |$given:pat_param| for $shown:pat in $all:expr =>
        $($column:ident $ty:ident $(= $cell:expr)?,)*
    ) => {
        relation!(@ $name $oid, $($column $ty)*, $crate::Source::$source($($need,)? |$given| {
            let mut types = [$($crate::cell::type_named(stringify!($ty))),*].into_iter().cycle();
            let mut ty = || types.next().expect("a relation has columns");
            let rows = $all.into_iter().map(|$shown| vec![$(relation!(@ ty(), $($cell)?)),*]);
            rows.inspect(|row| base::effort::progress(size_of_val(&row[..]))).collect()
        }))
    };
    ($name:ident $oid:literal: $($column:ident $ty:ident),*) => {
        relation!(@ $name $oid, $($column $ty)*, $crate::Source::Catalog(|_| Vec::new()))
    };
    (@ $name:ident $oid:literal, $($column:ident $ty:ident)*, $source:expr) => {
        $crate::relation::Definition {
            name: stringify!($name),
            oid: $oid,
            columns: &[$((stringify!($column), stringify!($ty))),*],
            source: $source,
        }
    };
    (@ $ty:expr, $cell:expr) => { $crate::cell::Cell::value($cell, $ty) };
    (@ $ty:expr,) => { $crate::cell::Cell::value(None::<bool>, $ty) };
}

pub struct BuiltInSchema {
    pub oid: Oid,
    pub name: &'static str,
    relations: &'static [&'static [Definition]],
}

pub const PG_CATALOG: Oid = Oid(11);

/// Those that the catalogs list.
pub static SCHEMAS: [BuiltInSchema; 2] = [
    BuiltInSchema {
        oid: PG_CATALOG,
        name: "pg_catalog",
        relations: pg_catalog::RELATIONS,
    },
    BuiltInSchema {
        oid: Oid(13000),
        name: "information_schema",
        relations: information_schema::RELATIONS,
    },
];

/// The catalogs leave this one out, or every dump would try to create it.
static LEDGERLINE: BuiltInSchema = BuiltInSchema {
    oid: Oid(15000),
    name: crate::OWN_SCHEMA,
    relations: &[cluster::RELATIONS, crate::statistics::own::RELATIONS],
};

impl Definition {
    /// The rows of each of `parts`, which have some of its columns. The others are null.
    pub(crate) fn union_of(&self, parts: &[Self], mirror: &Mirror) -> Vec<Row> {
        let mut rows = Vec::new();
        for part in parts {
            let Source::Catalog(compute) = part.source else {
                unreachable!("only the catalog's rows come in parts")
            };
            let places = Vec::from_iter(
                self.columns
                    .iter()
                    .map(|it| part.columns.iter().position(|own| own == it)),
            );
            let widen = |row: Row| {
                places
                    .iter()
                    .map(|it| it.map(|at| row[at].clone()).into())
                    .collect()
            };
            rows.extend(compute(mirror).into_iter().map(widen));
        }
        rows
    }
}

impl BuiltInSchema {
    fn relations(&'static self) -> impl Iterator<Item = Relation> {
        let definitions = self.relations.iter().copied().flatten();
        definitions.map(move |definition| Relation {
            schema: self,
            definition,
        })
    }
}

impl Relation {
    pub fn named(schema: &str, name: &str) -> Option<Self> {
        let mut schemas = SCHEMAS.iter().chain([&LEDGERLINE]);
        let schema = schemas.find(|it| it.name == schema)?;
        schema.relations().find(|it| it.name() == name)
    }

    pub(crate) fn listed() -> impl Iterator<Item = Self> {
        SCHEMAS.iter().flat_map(BuiltInSchema::relations)
    }

    pub fn exists(oid: Oid) -> bool {
        Self::listed().any(|it| it.oid() == oid.0)
    }

    /// This is also the value of the hidden column `tableoid`.
    pub fn oid(self) -> u32 {
        self.definition.oid
    }

    pub fn name(self) -> &'static str {
        self.definition.name
    }

    pub fn columns(self) -> impl Iterator<Item = (&'static str, Type)> {
        (self.definition.columns.iter()).map(|&(name, ty)| (name, crate::cell::type_named(ty)))
    }

    /// The roles that may read this besides superusers, unless anyone may.
    pub fn reserved_for(self) -> Option<&'static [Oid]> {
        match self.name() {
            // These show the verifiers of passwords.
            "pg_authid" | "pg_shadow" => Some(&[]),
            _ if self.schema.oid == LEDGERLINE.oid => Some(&[Role::MONITOR, Role::READ_ALL_DATA]),
            _ => None,
        }
    }

    /// That of its text, where PostgreSQL declares one: in its tables, and in the standard's views.
    pub fn collation(self) -> Option<&'static str> {
        (!self.is_view() || self.schema.name == "information_schema").then_some("C")
    }

    /// Whether its rows rest on the definitions of the statement's snapshot.
    pub fn lists_definitions(self) -> bool {
        use crate::Need::{Counts, HotKeys, Locks, Profiles, Sessions, Statements};
        match self.source() {
            Source::Catalog(_) | Source::Rights(_) | Source::Sequences(_) => true,
            Source::Statistics(Counts | Profiles, _) => true,
            Source::Statistics(Sessions | Statements | Locks | HotKeys, _) => false,
            Source::Settings(_) | Source::Cursors(_) | Source::Cluster(_) | Source::Slots(_) => {
                false
            }
        }
    }

    pub fn source(self) -> Source {
        self.definition.source
    }

    /// PostgreSQL numbers its tables by hand, and its views from here up.
    pub fn is_view(self) -> bool {
        self.oid() >= 12000
    }
}

impl PartialEq for Relation {
    fn eq(&self, other: &Self) -> bool {
        self.oid() == other.oid()
    }
}

impl Eq for Relation {}

impl fmt::Debug for Relation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relation_has_an_oid_of_its_own_and_columns_of_known_types() {
        let mut oids = base::HashSet::default();
        for relation in Relation::listed().chain(LEDGERLINE.relations()) {
            assert!(oids.insert(relation.oid()), "{relation:?}");
            assert!(relation.columns().count() > 0);
        }
    }
}
