//! Once a client's statement writes or defines anything, its commit rests on every right that it uses.
//!
//! The write may be deep in a definer's routine, and need nothing of the client itself. Or it may store
//! what a call gave that has long returned. So the permits of all the statement's parts count together.

use std::rc::Rc;

use catalog::{Actor, Catalog, Extent, Need, Needs, Oid, Permit, Privileges, Terms, Use};

use crate::catalog::Draft;

/// The rights that the client's present statement has used.
#[derive(Clone, Default)]
pub(super) struct StatementRights {
    has_written: bool,
    /// Those that it has used before its first write.
    unrelied: Vec<Rc<Terms>>,
    /// Who has called which routine.
    calls: Vec<(Actor, Oid)>,
}

pub(super) fn is_among(terms: &Terms, all: &[Rc<Terms>]) -> bool {
    all.iter().any(|it| it.is_like(terms))
}

/// That of one call of `routine`.
pub fn permit_to_call(actor: Actor, routine: Oid, catalog: &Rc<Catalog>) -> Permit {
    let what = Use::Object(routine, Privileges::EXECUTE, Extent::Whole);
    let needs = Needs {
        uses: [Need { via: None, what }].into(),
        ..Needs::default()
    };
    Permit::new(actor, needs, catalog.clone())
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

    /// A default or a check may have made the call, of which no statement's permit says anything.
    pub fn note_call(&mut self, actor: Actor, routine: Oid, catalog: &Rc<Catalog>) {
        let calls = &mut self.premises.statement.calls;
        if !calls.contains(&(actor, routine)) && catalog.routine(routine).is_some() {
            calls.push((actor, routine));
            self.note_permit(&permit_to_call(actor, routine, catalog));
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
