//! What a system relation is, and how to find one.

use std::fmt;

use placement::ClusterStatus;
use value::{Type, Value};

use crate::cluster;

/// All that the rows of any relation are computed from.
pub struct Context<'a> {
    pub cluster: &'a ClusterStatus,
}

/// A table or view whose rows are computed.
#[derive(Clone, Copy)]
pub struct Relation(&'static Definition);

pub struct Definition {
    pub name: &'static str,
    pub oid: u32,
    /// The name of each column, and the catalog's name for its type.
    pub columns: &'static [(&'static str, &'static str)],
    pub rows: fn(&Context<'_>) -> Vec<Vec<Value>>,
}

/// Defines a relation: what each of its rows shows, and how each column follows from that.
macro_rules! relation {
    (
        $name:ident $oid:literal, |$context:pat_param| for $shown:pat in $all:expr =>
        $($column:ident $ty:ident = $cell:expr,)*
    ) => {
        $crate::relation::Definition {
            name: stringify!($name),
            oid: $oid,
            columns: &[$((stringify!($column), stringify!($ty))),*],
            rows: |$context| {
                let all = $all.into_iter();
                all.map(|$shown| vec![$(value::Value::from($cell)),*]).collect()
            },
        }
    };
}

const SCHEMAS: [(&str, &[Definition]); 1] = [("ledgerline", cluster::RELATIONS)];

impl Relation {
    pub fn named(schema: &str, name: &str) -> Option<Self> {
        let (_, relations) = SCHEMAS.iter().find(|(known, _)| *known == schema)?;
        relations.iter().find(|it| it.name == name).map(Self)
    }

    /// This is also the value of the hidden column `tableoid`.
    pub fn oid(self) -> u32 {
        self.0.oid
    }

    pub fn name(self) -> &'static str {
        self.0.name
    }

    pub fn columns(self) -> impl Iterator<Item = (&'static str, Type)> {
        let ty = |name| Type::from_catalog_name(name).expect("a built-in type");
        (self.0.columns.iter()).map(move |&(column, name)| (column, ty(name)))
    }

    pub fn rows(self, context: &Context<'_>) -> Vec<Vec<Value>> {
        (self.0.rows)(context)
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
