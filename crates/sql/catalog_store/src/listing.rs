//! What `pg_class` and its kin show to a transaction that has gone on to a later catalog than its
//! snapshot's. They are read like any table, so that is the snapshot's, with its own changes.

use std::rc::Rc;

use binder::definition::depended_on;
use catalog::{Catalog, Object, Oid, Relation};
use failure::Failure;

use super::Draft;
use super::draft::Viewpoint;

impl Draft {
    /// The catalog that is listed to a statement which was bound in `bound`. Fails if its own changes
    /// are so tied to others' later ones that neither can be shown without the other.
    pub fn listed(&self, bound: &Rc<Catalog>) -> Result<Rc<Catalog>, Failure> {
        let Some(view) = (self.view()).filter(|it| !Rc::ptr_eq(&it.then, &it.committed)) else {
            return Ok(bound.clone());
        };
        let filling = (view.filling.as_ref()).filter(|(_, catalog)| Rc::ptr_eq(catalog, bound));
        if filling.is_none() && !Rc::ptr_eq(&view.visible, bound) {
            return Ok(bound.clone());
        }
        let list = || (!self.is_tied_to_others(view)).then(|| self.over(&view.then));
        let listed = view.listed.get_or_init(list).clone();
        let mut listed = listed.ok_or_else(|| Failure::concurrent_definition(None))?;
        if let Some((table, _)) = filling {
            Rc::make_mut(&mut listed).remove(*table);
        }
        Ok(listed)
    }

    /// The catalog in which to bind the query of CREATE TABLE AS, which must not see its `table`.
    pub fn for_filling(&mut self, table: Oid, visible: &Rc<Catalog>) -> Rc<Catalog> {
        let mut catalog = visible.clone();
        Rc::make_mut(&mut catalog).remove(table);
        if let Some(view) = &mut self.own_mut().view
            && Rc::ptr_eq(&view.visible, visible)
        {
            view.filling = Some((table, catalog.clone()));
        }
        catalog
    }

    fn is_tied_to_others(&self, view: &Viewpoint) -> bool {
        let (Some(own), then, committed) = (&self.own, &view.then, &view.committed) else {
            return false;
        };
        let has_changed = |oid: Oid| then.object(oid) != committed.object(oid);
        // Whatever is in a schema or a database, or names a role, needs only that it exists.
        let is_container = |it| {
            matches!(
                it,
                Object::Schema(_) | Object::Database(_) | Object::Role(_)
            )
        };
        let is_stable = |oid: Oid| {
            then.object(oid).is_some_and(is_container) && view.visible.object(oid).is_some()
        };
        let was_taken = |it: &Relation<'_>| {
            let bearer =
                |catalog: &Catalog| Some(catalog.relation_in(it.schema(), it.name())?.oid());
            bearer(then) != bearer(committed)
        };
        let rests_on_theirs = |object: &Object| {
            let mut needed = depended_on(&view.visible, object)
                .into_iter()
                .chain(object.roles());
            needed.any(|oid| has_changed(oid) && !is_stable(oid))
                || Relation::all_in(object).iter().any(was_taken)
        };
        let rested_on_ours = |object: &Object| {
            let is_ours = |oid: Oid| own.objects.contains_key(&oid) && !is_stable(oid);
            has_changed(object.oid()) && depended_on(then, object).into_iter().any(is_ours)
        };
        own.objects.keys().copied().any(has_changed)
            || own.objects.values().flatten().any(rests_on_theirs)
            || then.objects().any(rested_on_ours)
    }
}
