//! A view: the text of a query, and what its names meant when it was made.
//!
//! The text is bound again at each use, with those meanings. So renaming a table or a column, adding
//! a column or changing the search path changes nothing that a view shows.

use serde::{Deserialize, Serialize};
use types::{Modifier, Type, Value};

use crate::{Acl, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    /// `None` until a GRANT or a REVOKE names it.
    pub acl: Option<Acl>,
    /// One `SELECT`, `VALUES` or `TABLE` statement, in which each `*` is spelled out if it can be.
    pub query: String,
    pub columns: Vec<ViewColumn>,
    pub sources: Vec<ViewSource>,
    /// The one relation whose rows it shows one for one, if its query only filters and sorts them.
    pub base: Option<Oid>,
    pub types: Vec<ViewType>,
    pub literals: Vec<ViewLiteral>,
    /// The schemas in which to look for a relation of the system's.
    pub search_path: Vec<Oid>,
    /// The enums, and the relations outside FROM, that its text spells.
    pub mentions: Vec<Oid>,
    /// `None` if it has neither these nor mentions, or was stored by a release that did not note them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows: Option<Vec<ViewRow>>,
    /// The extensions among its mentions that were off its path, so that no bare name meant anything
    /// of theirs. None is noted below cluster version 7.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden_extensions: Vec<Oid>,
    /// Whether it calls a routine that takes a domain, and was made at cluster version 7 or later.
    /// An older one chooses among overloads as if each domain were its base type.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tells_domains_apart: bool,
    /// Whether it calls a built-in function that is new in cluster version 8. If not, none of those
    /// competes with its routines, so a view from before that version goes on calling what it did.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub calls_new_built_ins: bool,
    /// Present if it has triggers or rules. See [`to_facade`](Self::to_facade).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub facade: Option<std::rc::Rc<crate::Table>>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewColumn {
    pub name: String,
    /// What the query itself calls it.
    pub name_in_query: String,
    pub ty: Type,
    pub modifier: Option<Modifier>,
    /// Unless it is its type's own.
    pub collation: Option<String>,
    /// The number of the column of the view's `base` that it shows unchanged, if there is one.
    pub base_column: Option<i16>,
    /// What has been granted on this column alone.
    pub acl: Acl,
    pub comment: Option<String>,
}

/// A table, view or sequence that a view's query reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSource {
    /// As the query spells it.
    pub schema: Option<String>,
    /// Likewise.
    pub name: String,
    pub relation: Oid,
    /// By position, what the query calls each column that the relation then had and showed.
    pub columns: Vec<Option<String>>,
    /// The positions that the query reads, which can be neither dropped nor given another type.
    pub read: Vec<usize>,
    /// Whether the query groups by its primary key, and on the strength of that reads other columns.
    pub relies_on_key: bool,
}

/// A row type whose values a view's query takes apart, as it does those that a function in FROM returns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewRow {
    /// The table, view or composite type.
    pub owner: Oid,
    /// The fields that the query reads, which keep their names and their types.
    pub read: Vec<String>,
    /// How many of the leading fields it knows by their places, through a list of aliases.
    pub aliased: usize,
}

/// A type that is not built in, or an array of one, that a view's query names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewType {
    /// As the query spells it.
    pub schema: Option<String>,
    /// Likewise.
    pub name: String,
    pub ty: Type,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain: Option<Modifier>,
}

/// A quoted text that a view's query reads as something in the catalog: a label, or a `regclass` or
/// its like, or an array of those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewLiteral {
    pub text: String,
    pub ty: Type,
    pub value: Value,
    /// Whether the query reads that text as nothing else, so that it can be respelled throughout.
    pub is_sole: bool,
}

impl View {
    pub fn row_of(&self, owner: Oid) -> Option<&ViewRow> {
        self.rows.iter().flatten().find(|it| it.owner == owner)
    }
}

impl ViewRow {
    /// The positions of the fields that are read, among all of their owner's `columns`.
    pub fn positions_in(&self, columns: &[crate::Column]) -> Vec<usize> {
        let is_read =
            |at: &usize| columns[*at].is_visible() && self.read.contains(&columns[*at].name);
        (0..columns.len()).filter(is_read).collect()
    }
}
