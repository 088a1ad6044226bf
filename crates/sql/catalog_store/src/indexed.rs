//! Fails a definition that has missed an index on a routine, or a change to what such a routine finds.
//!
//! Each of two open transactions sees only its own half of that. No lock could stand for all the names
//! that a body might look up, so the later commit is checked instead. See [`binder::indexed`].

use std::rc::Rc;

use binder::definition::Alteration;
use binder::indexed::Reaches;
use catalog::Catalog;
use failure::Failure;

use super::Draft;

impl Draft {
    /// Keeps the reach under which each index that `alteration` builds was built.
    pub(super) fn note_built_indexes(&mut self, before: &Catalog, alteration: &Alteration) {
        let after = &alteration.catalog;
        let (mut earlier, mut reaches) = (Reaches::new(before), Reaches::new(after));
        for table in alteration.changed.iter().filter_map(|it| after.table(*it)) {
            for index in table.indexes_on_routines() {
                if earlier.of_earlier(index).is_none() {
                    (self.own_mut().built).insert(index.oid, reaches.of(table, index));
                }
            }
        }
    }

    /// `latest` must stay the latest catalog until the transaction has committed.
    pub(super) fn check_indexes(&self, latest: &Rc<Catalog>) -> Result<(), Failure> {
        let Some(own) = self.own.as_ref().filter(|_| self.has_changes()) else {
            return Ok(());
        };
        let after = self.over(latest);
        let (mut earlier, mut later) = (Reaches::new(latest), Reaches::new(&after));
        for table in after.tables() {
            for index in table.indexes_on_routines() {
                let built = || own.built.get(&index.oid).cloned();
                if let Some(then) = earlier.of_earlier(index).or_else(built)
                    && (later.of(table, index)).outdates(&then, index, own.has_revoked)
                {
                    return Err(Failure::concurrent_definition(Some(table)));
                }
            }
        }
        Ok(())
    }
}
