//! The catalog in which a user's routine is bound, when a definition's work calls it.
//!
//! That work reads the latest rows under the altered definitions. A routine reads at its transaction's
//! snapshot, where new storage is empty and a new index has no entries. So it needs a catalog of its own.

use std::rc::Rc;

use catalog::{Catalog, Object};
use failure::Failure;

use super::draft::fit_to_snapshot;
use super::{Author, Settled};

pub struct RoutineView {
    pub catalog: Rc<Catalog>,
    /// What the transaction saw before the alteration. `None` if `catalog` is just that, as it is during a rewrite.
    unaltered: Option<Rc<Catalog>>,
}

impl RoutineView {
    /// Shows `object` as the alteration or its work has left it.
    pub fn put(&mut self, object: Object) {
        let Some(unaltered) = &self.unaltered else {
            return;
        };
        let fitted = match &object {
            Object::Table(table) => fit_to_snapshot(table, unaltered.table(table.oid)),
            _ => None,
        };
        Rc::make_mut(&mut self.catalog).put(fitted.map_or(object, Object::from));
    }
}

impl Author<'_> {
    /// If the snapshot has had to stay behind, the transaction goes on to the latest catalog now, as it would
    /// once the alteration is stored. Each statement of a routine is then checked against the snapshot's.
    pub async fn view_for_routines(&mut self, settled: &Settled) -> Result<RoutineView, Failure> {
        let mut draft = self.draft.borrow().clone();
        if !draft.may_move_snapshot(self.txn) {
            (self.catalogs.rebase(self.database, &mut draft, self.txn)).await?;
            self.draft.replace(draft.clone());
        }
        let catalog = (self.catalogs.visible(self.database, &draft, self.txn)).await?;
        let (after, changed) = (&settled.alteration.catalog, &settled.alteration.changed);
        let mut versions =
            (changed.iter()).filter_map(|it| catalog.table(*it).zip(after.table(*it)));
        if versions.any(|(old, new)| old.id != new.id) {
            let unaltered = None;
            return Ok(RoutineView { catalog, unaltered });
        }
        let unaltered = Some(catalog.clone());
        let mut view = RoutineView { catalog, unaltered };
        for &oid in changed {
            match after.object(oid) {
                Some(object) => view.put(object),
                None => Rc::make_mut(&mut view.catalog).remove(oid),
            }
        }
        Ok(view)
    }
}
