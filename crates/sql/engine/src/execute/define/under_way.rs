//! The definitions of a session that are waiting for a routine, such as a rewrite for its `USING`.
//!
//! Such a definition has been worked out but not stored, so the routine still sees the old catalog. Afterwards it
//! stores its own version of each object that it changes, over whatever the routine has done. So the routine may
//! not change those objects or what they rest on, make anything rest on them, or write their rows.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use binder::definition::{Claim, depended_on};
use catalog::{Catalog, Object, Oid, Table};
use catalog_store::Settled;
use planner::PlanContext;
use types::SqlError;

use super::in_use::{Leeway, in_use, suits_writers};

#[derive(Default)]
pub struct Definitions {
    /// The innermost is last.
    unstored: RefCell<Vec<Unstored>>,
    /// The tables that are being filled from queries, the innermost last.
    filled: RefCell<Vec<Oid>>,
    /// How many the session has begun.
    count: Cell<u64>,
}

struct Unstored {
    before: Rc<Catalog>,
    after: Rc<Catalog>,
    changed: BTreeSet<Oid>,
    /// The names that it is taking.
    names: BTreeSet<Claim>,
}

/// Takes the last item off a stack when it is dropped, even if its statement is cancelled.
pub(super) struct Guard<'a, T>(&'a RefCell<Vec<T>>);

impl<T> Drop for Guard<'_, T> {
    fn drop(&mut self) {
        self.0.borrow_mut().pop();
    }
}

impl Definitions {
    /// If this is the same after a call as before it, the routine has run no definition.
    pub fn count(&self) -> u64 {
        self.count.get()
    }

    /// For a definition that is about to work on rows. It counts as under way until the result is dropped.
    pub(super) fn begin(&self, settled: &Settled) -> impl Drop + use<'_> {
        self.count.update(|count| count + 1);
        let alteration = &settled.alteration;
        let names = alteration.claims.keys();
        self.unstored.borrow_mut().push(Unstored {
            before: settled.before.clone(),
            after: alteration.catalog.clone(),
            changed: alteration.changed.iter().copied().collect(),
            names: names
                .filter(|it| matches!(it, Claim::Name(..)))
                .cloned()
                .collect(),
        });
        Guard(&self.unstored)
    }

    /// `table` counts as being written until the result is dropped. Fails for a refresh inside its own refresh.
    pub(super) fn begin_fill(&self, table: &Table) -> Result<Guard<'_, Oid>, SqlError> {
        if self.fills(table.oid) {
            return Err(in_use("REFRESH MATERIALIZED VIEW", &table.name));
        }
        self.filled.borrow_mut().push(table.oid);
        Ok(Guard(&self.filled))
    }

    /// Whether a definition under way has a version of the object `oid` that it has yet to store.
    pub fn will_store(&self, oid: Oid) -> bool {
        (self.unstored.borrow().iter()).any(|it| it.changed.contains(&oid))
    }

    pub(super) fn fills(&self, table: Oid) -> bool {
        self.filled.borrow().contains(&table)
    }

    /// The name of something that both `inner` and a definition under way have a stake in.
    pub(super) fn find_clash(&self, inner: &Settled) -> Option<String> {
        (self.unstored.borrow().iter()).find_map(|outer| outer.find_clash(inner))
    }

    /// Fails if a statement would write rows that a definition under way has copied or checked already.
    pub fn refuse_writes(&self, plan_context: &PlanContext) -> Result<(), SqlError> {
        for outer in self.unstored.borrow().iter() {
            let is_altered = |old: &&Rc<Table>| {
                plan_context.targets.contains(&old.id)
                    && (outer.after.table(old.oid))
                        .is_none_or(|new| !suits_writers(old, new, Leeway::default()))
            };
            let mut tables = outer
                .changed
                .iter()
                .filter_map(|it| outer.before.table(*it));
            if let Some(table) = tables.find(is_altered) {
                return Err(in_use("write to", &table.name));
            }
        }
        Ok(())
    }
}

impl Unstored {
    fn find_clash(
        &self,
        Settled {
            before, alteration, ..
        }: &Settled,
    ) -> Option<String> {
        alteration.changed.first()?;
        let (after, grounds) = (&alteration.catalog, self.grounds());
        for &oid in &alteration.changed {
            let (old, new) = (before.object(oid), after.object(oid));
            let mut needed = new.iter().flat_map(|it| depended_on(after, it));
            let clash = match old {
                _ if self.changed.contains(&oid) => Some(oid),
                Some(old) if grounds.contains(&oid) && !is_same_ground(&old, new.as_ref()) => {
                    Some(oid)
                }
                _ => needed.find(|it| self.changed.contains(it)),
            };
            if let Some(object) = clash.and_then(|it| before.object(it)) {
                return Some(object.name().to_owned());
            }
        }
        alteration.claims.keys().find_map(|claim| match claim {
            Claim::Name(_, name) if self.names.contains(claim) => Some(name.clone()),
            _ => None,
        })
    }

    /// All that its new versions rest on, directly or by way of types.
    fn grounds(&self) -> BTreeSet<Oid> {
        let (mut grounds, mut ahead) = (BTreeSet::new(), Vec::from_iter(self.changed.clone()));
        while let Some(oid) = ahead.pop() {
            let Some(object) = self.after.object(oid) else {
                continue;
            };
            grounds.extend(object.roles());
            let needed = depended_on(&self.after, &object).into_iter();
            ahead.extend(
                needed.filter(|it| grounds.insert(*it) && self.after.user_type(*it).is_some()),
            );
        }
        grounds
    }
}

/// Whether whatever was defined on top of `old` stands as well on `new`.
fn is_same_ground(old: &Object, new: Option<&Object>) -> bool {
    match (old, new) {
        (Object::Table(old), Some(Object::Table(new))) => {
            suits_writers(old, new, Leeway::default())
        }
        (Object::View(old), Some(Object::View(new))) => old.is_like(new),
        (Object::Routine(old), Some(Object::Routine(new))) => old.is_like(new),
        (
            Object::Schema(_) | Object::Role(_) | Object::Database(_) | Object::Sequence(_),
            Some(_),
        ) => true,
        _ => false,
    }
}
