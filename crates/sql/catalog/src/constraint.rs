//! The named rules of a table. `NOT NULL` has no name, and belongs to its column.

use serde::{Deserialize, Serialize};
use types::Expr;

use crate::Oid;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Constraint {
    pub oid: Oid,
    pub name: String,
    pub rule: Rule,
    /// If not, it binds new rows, but older ones may break it.
    pub is_validated: bool,
    /// Whether a `CHECK` was declared `NO INHERIT`. No table has children, so that changes nothing.
    pub is_no_inherit: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rule {
    /// Kept by this index, which shares the constraint's name.
    PrimaryKey(Oid),
    /// Likewise.
    Unique(Oid),
    Check(Expr),
    ForeignKey(ForeignKey),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub columns: Vec<usize>,
    pub parent: Oid,
    /// In the order of `columns`, which need not be that of the index.
    pub parent_columns: Vec<usize>,
    /// The parent's primary or unique index on just those columns.
    pub parent_index: Oid,
    pub matching: Match,
    pub on_update: ReferentialAction,
    pub on_delete: ReferentialAction,
    /// Those of `columns` that `ON DELETE SET ..` names. With none, it sets them all.
    pub set_on_delete: Vec<usize>,
    pub deferral: Deferral,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Match {
    Simple,
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferral {
    NotDeferrable,
    InitiallyImmediate,
    InitiallyDeferred,
}

impl Constraint {
    /// That of a `CHECK`.
    pub fn condition(&self) -> Option<&Expr> {
        match &self.rule {
            Rule::Check(condition) => Some(condition),
            _ => None,
        }
    }

    pub fn foreign_key(&self) -> Option<&ForeignKey> {
        match &self.rule {
            Rule::ForeignKey(key) => Some(key),
            _ => None,
        }
    }

    /// The index that keeps it, and is dropped with it.
    pub fn index(&self) -> Option<Oid> {
        match self.rule {
            Rule::PrimaryKey(index) | Rule::Unique(index) => Some(index),
            Rule::Check(_) | Rule::ForeignKey(_) => None,
        }
    }
}
