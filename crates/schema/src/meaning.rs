//! Whether a statement that was bound in one catalog would mean the same in a later one.
//!
//! PostgreSQL locks whatever a statement uses, so that it cannot change until the transaction ends.
//! Here readers lock nothing, and this comparison stands in for those locks.

use crate::{Acl, Catalog, Object, Oid, SearchPath, View};

impl Catalog {
    /// Whether the object `oid` is found by the same name as in `earlier`, and is the same to one
    /// who reads it. That holds too if it is in neither, as a transaction's own new table is not.
    pub fn keeps_meaning(&self, earlier: &Self, oid: Oid, path: &SearchPath) -> bool {
        let (then, now) = match (earlier.object(oid), self.object(oid)) {
            (Some(then), Some(now)) => (then, now),
            (then, now) => return then.is_none() && now.is_none(),
        };
        let is_alike = match (&then, &now) {
            (Object::Table(then), Object::Table(now)) => now.oldest_reader <= then.version,
            (Object::View(then), Object::View(now)) => now.is_like(then),
            (Object::Sequence(then), Object::Sequence(now)) => now.id == then.id,
            (Object::Enum(then), Object::Enum(now)) => {
                then.labels.iter().all(|label| now.labels.contains(label))
            }
            _ => true,
        };
        is_alike
            && now.name() == then.name()
            && self.schema_name_of(&now) == earlier.schema_name_of(&then)
            && self.hider_of(&now, path) == earlier.hider_of(&then, path)
    }

    fn schema_name_of(&self, object: &Object) -> Option<&str> {
        Some(&self.schema(object.schema()?)?.name)
    }

    /// The namesake of `object` that `path` would lead to first, if the path leads to both.
    fn hider_of(&self, object: &Object, path: &SearchPath) -> Option<Oid> {
        let (own, names) = (self.schema_name_of(object)?, path.names());
        let ahead = &names[..names.iter().position(|it| it == own)?];
        let mut schemas = ahead.iter().filter_map(|it| self.schema_named(it));
        schemas.find_map(|schema| match object {
            Object::Enum(it) => Some(self.enum_in(schema.oid, &it.name)?.oid),
            _ => Some(self.relation_in(schema.oid, object.name())?.oid()),
        })
    }
}

impl View {
    /// Whether the two differ at most in their comments, and in who may use them.
    pub fn is_like(&self, other: &Self) -> bool {
        let essence = |view: &Self| {
            let mut view = view.clone();
            (view.owner, view.acl, view.comment) = (Oid(0), None, None);
            for column in &mut view.columns {
                (column.acl, column.comment) = (Acl::default(), None);
            }
            view
        };
        std::ptr::eq(self, other) || essence(self) == essence(other)
    }
}
