//! The statements that a session has prepared in its present transaction.
//!
//! PostgreSQL locks a statement's tables from its Parse to the end of that transaction, so its client
//! expects no change of their types in that time but its own. Nothing that the transaction does
//! meanwhile takes a statement off this list.

use std::rc::{Rc, Weak};

use binder::Description;
use catalog::{Catalog, Oid, Terms};
use planner::Plan;

use crate::Draft;

/// Cheap to clone. It is no longer than the list of the session's statements and portals.
#[derive(Clone, Default)]
pub struct Preparations(Option<Rc<Vec<Preparation>>>);

#[derive(Clone)]
struct Preparation {
    description: Weak<Description>,
    terms: Rc<Terms>,
    /// Those of its objects that the transaction had changed, and so has locked.
    own: Vec<Oid>,
}

impl Preparations {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn all(&self) -> impl Iterator<Item = &Preparation> {
        self.0.iter().flat_map(|it| it.iter())
    }

    /// Whether any was bound by `relation`, when no change to it was under way.
    pub(super) fn have_read(&self, relation: Oid) -> bool {
        self.all().any(|it| {
            it.terms.needs().resolved.contains_key(&relation)
                && (it.description.upgrade()).is_some_and(|it| !it.is_beside_a_migration)
        })
    }
}

impl Draft {
    /// For a transaction that begins again, having so far only prepared these statements.
    pub fn keep_preparations(&mut self, preparations: &Preparations) {
        self.premises.preparations = preparations.clone();
    }

    pub fn preparations(&self) -> &Preparations {
        &self.premises.preparations
    }

    /// Notes that the client is being given `description`, which comes of `plan`.
    pub fn note_preparation(&mut self, description: &Rc<Description>, plan: &Plan) {
        let is_own = |oid: &Oid| self.has_changed(*oid);
        let preparation = Preparation {
            description: Rc::downgrade(description),
            terms: plan.permit.terms().clone(),
            own: plan.permit.needs().objects().filter(is_own).collect(),
        };
        let all = Rc::make_mut(self.premises.preparations.0.get_or_insert_default());
        let is_another =
            |it: &Weak<_>| it.strong_count() > 0 && !it.ptr_eq(&preparation.description);
        all.retain(|it| is_another(&it.description));
        all.push(preparation);
    }

    /// Whether the transaction has prepared the statement that has `description`, and `committed` has
    /// another's change to what that was bound by.
    pub fn is_overtaken(&self, description: &Rc<Description>, committed: &Catalog) -> bool {
        let mut all = self.premises.preparations.all();
        let found = all.find(|it| it.description.as_ptr() == Rc::as_ptr(description));
        found.is_some_and(|Preparation { terms, own, .. }| {
            let mut others = (terms.needs().resolved.iter()).filter(|(oid, _)| !own.contains(oid));
            others.any(|(oid, then)| !committed.keeps_shape(then, *oid))
        })
    }
}
