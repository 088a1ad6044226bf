//! One index of a table.

use std::collections::BTreeSet;

use base::TableId;
use serde::{Deserialize, Serialize};
use types::terms::Class;
use types::{Direction, Expr, LabelName, Nulls, Type};

use crate::Oid;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub oid: Oid,
    pub name: String,
    /// Where its entries are. A primary index has none but the table's rows, and the table's id.
    pub id: TableId,
    pub keys: Vec<IndexKey>,
    /// The columns of `INCLUDE`.
    pub included: Vec<usize>,
    /// Only the rows for which this holds have entries.
    pub predicate: Option<Expr>,
    pub uniqueness: Uniqueness,
    pub state: IndexState,
    pub method: IndexMethod,
    /// Storage parameters, as `name=value`.
    pub options: Vec<String>,
    pub comment: Option<String>,
    /// Which value of an entry picks its shard: one of its keys, or after those the first of its row's.
    /// It is 0 if the index is unique.
    #[serde(default)]
    pub placed_by: usize,
    /// Where a routine that it may call owed the meaning of a name to who its owner was, when it was
    /// built: that routine, and the schema that was closed to the owner or that `$user` stood for.
    /// `None` if it calls no routine, or was built below cluster version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub personal_schemas: Option<BTreeSet<(Oid, Oid)>>,
    /// The names that its entries go on using for the enum labels that have been renamed since it was
    /// built, by the places of its keys. A unique index has none. It is set from cluster version 8.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stored_labels: Vec<LabelName>,
    /// The time zone in which its routines run: that of the session which created it, or `None` for UTC.
    /// It is set from cluster version 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexKey {
    /// Over the table's row. It is immutable.
    pub value: Expr,
    pub ty: Type,
    pub direction: Direction,
    pub nulls: Nulls,
    /// Unless it is its type's own. Every collation orders text by its bytes.
    pub collation: Option<String>,
    /// Unless it is the default. In an ordered index, every class orders values as their type does.
    pub operator_class: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Uniqueness {
    NotUnique,
    NullsDistinct,
    NullsNotDistinct,
}

/// An index that is built beside writers passes through each of these in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IndexState {
    /// Writers remove the entries of rows that they change, and add none.
    DeleteOnly,
    /// Writers keep it up, but older rows may lack entries, so nobody reads it.
    WriteOnly,
    /// The same, now that no writer is left who does not keep it up.
    Backfilling,
    /// A change has made its routine fail for some rows, which have no entries. A query must not use it.
    /// It is kept up, but if it is unique it takes no new entry, which could be a duplicate of such a row.
    #[serde(rename = "AheadOfSnapshot")]
    Unreadable,
    /// It is stored as ready, but was built from later rows than this transaction's snapshot shows, or on a
    /// column that only those keep free of nulls. It enforces uniqueness, but a query must not use it.
    #[serde(skip_deserializing)]
    AheadOfSnapshot,
    Ready,
}

/// As declared. `Gin` and `Gist` are [inverted](Index::is_inverted), and the others are stored in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexMethod {
    Btree,
    Hash,
    Brin,
    Gin,
    Gist,
}

impl IndexKey {
    /// How an inverted index takes its values apart.
    pub fn term_class(&self) -> Class {
        match (self.operator_class.as_deref(), self.ty) {
            (Some("jsonb_path_ops"), _) => Class::Paths,
            (Some(_), _) => Class::Trigrams,
            (None, Type::Jsonb) => Class::PathsAndKeys,
            (None, Type::TsVector) => Class::Lexemes,
            (None, Type::Array(_)) => Class::Elements,
            (None, _) => Class::Whole,
        }
    }

    pub fn column(&self) -> Option<usize> {
        match self.value {
            Expr::Column(position) => Some(position),
            _ => None,
        }
    }

    /// Whether it is a column with no cast. One that changes no value shows only in the key's type.
    pub fn is_column_of(&self, table: &crate::Table) -> bool {
        (self.column()).is_some_and(|position| table.columns[position].ty == self.ty)
    }
}

impl Index {
    pub fn is_unique(&self) -> bool {
        self.uniqueness != Uniqueness::NotUnique
    }

    /// Whether a row has an entry for each of its [terms](types::terms), in place of one for its values.
    pub fn is_inverted(&self) -> bool {
        matches!(self.method, IndexMethod::Gin | IndexMethod::Gist)
    }

    /// The name of that which gives `key` its operator class, if any does.
    pub fn extension_for(&self, key: &IndexKey) -> Option<&'static str> {
        match key.term_class() {
            Class::Trigrams if self.is_inverted() => Some("pg_trgm"),
            Class::Whole if self.is_inverted() => Some("btree_gin"),
            _ => None,
        }
    }

    /// Whether a query may use it.
    pub fn is_readable(&self) -> bool {
        self.state == IndexState::Ready
    }

    /// Whether every row whose entry can be worked out has it, as of now.
    pub fn is_complete(&self) -> bool {
        self.state >= IndexState::Unreadable
    }

    /// The columns that are its keys, unless one of those is an expression.
    pub fn columns(&self) -> Option<Vec<usize>> {
        self.keys.iter().map(IndexKey::column).collect()
    }

    /// The same index, with no domain's checks in its expressions. It gives the same entries, where both give any.
    pub fn without_guards(&self) -> Self {
        let mut bare = self.clone();
        let keys = bare.keys.iter_mut().map(|key| &mut key.value);
        (keys.chain(&mut bare.predicate)).for_each(|it| *it = it.without_guards());
        bare
    }

    /// What `compute` makes of it for a row that is stored already. That row may be older than some
    /// check of a domain to which the index converts it, and has its entries all the same.
    pub fn for_stored_row<T, E>(&self, compute: impl Fn(&Self) -> Result<T, E>) -> Result<T, E> {
        compute(self).or_else(|error| match self.without_guards() {
            bare if bare != *self && self.state == IndexState::Ready => compute(&bare),
            _ => Err(error),
        })
    }

    /// Whether two versions of a row differ in any column that it reads.
    pub fn reads_a_change(&self, old: &[types::Value], new: &[types::Value]) -> bool {
        let mut differs = false;
        for expression in self.expressions() {
            expression.each_column(&mut |at| differs |= !old[at].is_identical(&new[at]));
        }
        differs
    }

    /// Its keys and its predicate.
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        let keys = self.keys.iter().map(|key| &key.value);
        keys.chain(&self.predicate)
    }
}
