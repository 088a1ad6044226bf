//! Once a client's statement writes or defines anything, its commit rests on every right that it uses.
//!
//! The write may be deep in a definer's routine, and need nothing of the client itself. Or it may store
//! what a call gave that has long returned. So the permits of all the statement's parts count together.

use std::rc::Rc;

use catalog::{Actor, Catalog, Need, Needs, Permit, Terms, Use};

use crate::Draft;

/// The rights that the client's present statement has used.
#[derive(Clone, Default)]
pub(super) struct StatementRights {
    has_written: bool,
    /// Those that it has used before its first write.
    unrelied: Vec<Rc<Terms>>,
    /// Those that no plan has foreseen, each with who has used it.
    unplanned: Vec<(Actor, Use)>,
}

pub(super) fn is_among(terms: &Terms, all: &[Rc<Terms>]) -> bool {
    all.iter().any(|it| it.is_like(terms))
}

impl Draft {
    pub fn begin_statement(&mut self) {
        self.premises.statement = StatementRights::default();
    }

    /// For the client's statement, and for each one that its routines run.
    pub fn note_permit(&mut self, permit: &Permit) {
        let statement = &mut self.premises.statement;
        if permit.needs().uses.is_empty() {
            return;
        }
        if statement.has_written {
            self.rely_on(permit);
        } else if !is_among(permit.terms(), &statement.unrelied) {
            statement.unrelied.push(permit.terms().clone());
        }
    }

    /// For a right of which its statement's permit may say nothing, as when a default calls a routine.
    pub fn note_use(&mut self, actor: Actor, what: Use, catalog: &Rc<Catalog>) {
        let unplanned = &mut self.premises.statement.unplanned;
        if !unplanned.contains(&(actor, what)) {
            unplanned.push((actor, what));
            let needs = Needs {
                uses: [Need { via: None, what }].into(),
                ..Needs::default()
            };
            self.note_permit(&Permit::new(actor, needs, catalog.clone()));
        }
    }

    /// For a write or a definition.
    pub fn note_write(&mut self) {
        self.premises.statement.has_written = true;
        for terms in self.premises.statement.unrelied.drain(..) {
            if !is_among(&terms, &self.premises.permits) {
                self.premises.permits.push(terms);
            }
        }
    }
}
