//! The publications under which a transaction has logged its writes.
//!
//! PostgreSQL judges a change by the publications of its own moment, and a feed here by those of its
//! commit. So a transaction may not commit if those would give another answer.

use std::rc::{Rc, Weak};

use catalog::{Catalog, Publication, Table};

#[derive(Clone, Default)]
pub struct SeenPublications {
    /// Every version of each.
    versions: Vec<Rc<Publication>>,
    last: Weak<Catalog>,
}

impl SeenPublications {
    pub fn has_seen(&self, catalog: &Rc<Catalog>) -> bool {
        self.last.as_ptr() == Rc::as_ptr(catalog)
    }

    /// A version that `is_own` is in the log, so feeds go by it.
    pub fn add(&mut self, catalog: &Rc<Catalog>, is_own: impl Fn(&Publication) -> bool) {
        let known = self.versions.len();
        for publication in catalog.publications().filter(|it| !is_own(it)) {
            let is_it = |it: &Rc<_>| Rc::ptr_eq(it, publication) || it == publication;
            if !self.versions[..known].iter().any(is_it) {
                self.versions.push(publication.clone());
            }
        }
        self.last = Rc::downgrade(catalog);
    }

    /// Whether any that had this table of `committed` no longer gives it in the same way. One that is
    /// gone does not count, since its feeds end.
    pub fn differ_for(&self, table: &Rc<Table>, committed: &Catalog) -> bool {
        let terms = |publication: &Publication| {
            let (named, entry) = committed.published_as(publication, table)?;
            let narrowing = entry.map(|it| (it.columns.clone(), it.filter.clone()));
            Some((
                publication.publishes,
                named.oid,
                narrowing.unwrap_or_default(),
            ))
        };
        self.versions.iter().any(|then| {
            let heirs = [
                committed.publication(then.oid),
                committed.publication_named(&then.name),
            ];
            let mut others = heirs
                .into_iter()
                .flatten()
                .filter(|it| !Rc::ptr_eq(it, then));
            others.any(|now| terms(then).is_some_and(|it| Some(it) != terms(now)))
        })
    }
}
