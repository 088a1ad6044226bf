//! What the names in a `BEGIN ATOMIC` or `RETURN` body meant when its routine was made.
//!
//! As with a [view](crate::View), the text is bound again at each use, with those meanings. So no
//! later column, table, overload or change of name alters what the body does.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Column, Namespace, Object, Oid, View, ViewLiteral, ViewSource, ViewType};

/// Gives a view or a routine a text whose calls, operators and columns mean, under these names, what
/// they were bound to. `None` if its text can no longer be bound.
pub type Speller = fn(&Namespace, &Object) -> Option<Object>;

/// Gives the overloads that would take over one of its calls, or make it ambiguous, however it is spelled.
pub type RivalFinder = fn(&Namespace, Caller<'_>) -> std::collections::BTreeSet<Oid>;

/// Something stored that may call routines.
#[derive(Clone, Copy)]
pub enum Caller<'a> {
    /// A view, or a routine that has bindings.
    Text(&'a Object),
    Expression(&'a types::Expr),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bindings {
    /// What the text calls its own routine, before the name of a parameter.
    pub label: String,
    /// The relations that it reads or writes. A column that is written counts as read.
    pub sources: Vec<ViewSource>,
    pub types: Vec<ViewType>,
    pub literals: Vec<ViewLiteral>,
    pub rows: Vec<BoundRow>,
    /// The users' routines that it calls, once for each spelling. Any other call is of the library.
    pub routines: Vec<BoundName>,
    /// The extensions that it found, each by its own name and the schema that the text gave.
    pub extensions: Vec<BoundName>,
    /// See [`View::hidden_extensions`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden_extensions: Vec<Oid>,
    /// Whether the text was stored below cluster version 7. See [`View::tells_domains_apart`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_old_overloads: bool,
    /// See [`View::calls_new_built_ins`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub calls_new_built_ins: bool,
    /// Those of `ON CONFLICT ON CONSTRAINT`.
    pub constraints: Vec<BoundName>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BoundName {
    /// As the text spells it.
    pub schema: Option<String>,
    /// Likewise.
    pub name: String,
    pub oid: Oid,
}

/// A row type whose values the text takes apart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoundRow {
    /// The table, view or composite type.
    pub owner: Oid,
    /// The owner's [`column_names`](Catalog::column_names) as they were.
    pub columns: Vec<Option<String>>,
    /// The positions that the text reads, which can be neither dropped nor given another type.
    pub read: Vec<usize>,
}

/// What a view and a bound body have in common.
#[derive(Clone, Copy)]
pub struct Referents<'a> {
    pub sources: &'a [ViewSource],
    pub types: &'a [ViewType],
    pub literals: &'a [ViewLiteral],
}

impl Bindings {
    pub fn referents(&self) -> Referents<'_> {
        Referents {
            sources: &self.sources,
            types: &self.types,
            literals: &self.literals,
        }
    }

    /// Each column or field that the text reads or writes: its owner, and its position there.
    pub fn columns_used(&self) -> impl Iterator<Item = (Oid, usize)> {
        let sources = self.sources.iter().map(|it| (it.relation, &it.read));
        let all = sources.chain(self.rows.iter().map(|it| (it.owner, &it.read)));
        all.flat_map(|(owner, read)| read.iter().map(move |at| (owner, *at)))
    }

    /// The constraint of `table` that the text calls `name`.
    pub fn constraint<'t>(
        &self,
        table: &'t crate::Table,
        name: &str,
    ) -> Option<&'t crate::Constraint> {
        BoundName::find(&self.constraints, None, name)
            .find_map(|oid| table.constraints.iter().find(|it| it.oid == oid))
    }
}

impl BoundName {
    pub fn new(schema: Option<&str>, name: &str, oid: Oid) -> Self {
        let (schema, name) = (schema.map(str::to_owned), name.to_owned());
        Self { schema, name, oid }
    }

    /// What those of `all` meant that have this spelling.
    pub fn find(all: &[Self], schema: Option<&str>, name: &str) -> impl Iterator<Item = Oid> {
        let is_spelled = move |it: &&Self| it.schema.as_deref() == schema && it.name == name;
        all.iter().filter(is_spelled).map(|it| it.oid)
    }
}

impl View {
    pub fn referents(&self) -> Referents<'_> {
        Referents {
            sources: &self.sources,
            types: &self.types,
            literals: &self.literals,
        }
    }
}

impl<'a> Referents<'a> {
    pub fn source_spelled(self, schema: Option<&str>, name: &str) -> Option<&'a ViewSource> {
        (self.sources.iter()).find(|it| it.schema.as_deref() == schema && it.name == name)
    }

    pub fn type_spelled(self, schema: Option<&str>, name: &str) -> Option<crate::FullType> {
        let mut all = self.types.iter();
        let found = all.find(|it| it.schema.as_deref() == schema && it.name == name);
        found.map(|it| (it.ty, it.domain))
    }

    pub fn literal(self, text: &str, ty: types::Type) -> Option<&'a ViewLiteral> {
        (self.literals.iter()).find(|it| it.text == text && it.ty == ty)
    }
}

impl Catalog {
    /// By position, the name of each column that a table, a view or a composite type shows.
    pub fn column_names(&self, owner: Oid) -> Vec<Option<String>> {
        if let Some(view) = self.view(owner) {
            return view
                .columns
                .iter()
                .map(|it| Some(it.name.clone()))
                .collect();
        }
        let name = |it: &Column| it.is_visible().then(|| it.name.clone());
        self.stored_columns(owner).iter().map(name).collect()
    }

    /// Those of a table or a composite type, with the ones that are hidden or dropped.
    pub fn stored_columns(&self, owner: Oid) -> &[Column] {
        match self.table(owner) {
            Some(table) => &table.columns,
            None => (self.user_type(owner).and_then(|it| it.attributes())).unwrap_or_default(),
        }
    }
}
