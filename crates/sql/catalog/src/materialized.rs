//! A materialized view is a table that keeps the query from which it is filled.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Object, Oid, Table, View};

/// What makes a table a materialized view. It is stored only from cluster version 8.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Materialized {
    /// Its query, as a view with the table's OID, name and owner. That is no object by itself.
    pub view: Rc<View>,
    /// False after `WITH NO DATA`, when no statement may read it.
    pub is_populated: bool,
}

impl Table {
    /// Whether it is a materialized view that no statement may read until it is refreshed.
    pub fn is_unpopulated(&self) -> bool {
        self.materialized
            .as_ref()
            .is_some_and(|it| !it.is_populated)
    }

    /// If it is a materialized view, passes on to its query whatever names and owner it now has.
    pub(crate) fn derive_materialized(&mut self) {
        let Some(materialized) = &mut self.materialized else {
            return;
        };
        let view = Rc::make_mut(&mut materialized.view);
        (view.schema, view.name, view.owner) = (self.schema, self.name.clone(), self.owner);
        for (column, stored) in view.columns.iter_mut().zip(&self.columns) {
            column.name.clone_from(&stored.name);
        }
    }
}

impl Object {
    /// Its query, if it is a view, materialized or not.
    pub fn query(&self) -> Option<&Rc<View>> {
        match self {
            Self::View(view) => Some(view),
            Self::Table(table) => Some(&table.materialized.as_ref()?.view),
            _ => None,
        }
    }

    /// The same view, materialized or not, with another query.
    pub fn with_query(&self, view: View) -> Self {
        let Self::Table(table) = self else {
            return view.into();
        };
        let mut table = Table::clone(table);
        if let Some(materialized) = &mut table.materialized {
            materialized.view = view.into();
        }
        table.into()
    }
}

impl Catalog {
    /// The query of each view, materialized or not.
    pub fn queries(&self) -> impl Iterator<Item = &Rc<View>> {
        self.objects().filter_map(Object::query)
    }

    pub fn query_of(&self, view: Oid) -> Option<&Rc<View>> {
        (self.view(view)).or_else(|| Some(&self.table(view)?.materialized.as_ref()?.view))
    }
}
