//! A view's query.

use schema::Oid;

use crate::Mirror;

impl Mirror {
    pub(crate) fn view_definition(&self, view: Oid) -> Option<String> {
        Some(format!(" {};", self.catalog().view(view)?.query))
    }
}
