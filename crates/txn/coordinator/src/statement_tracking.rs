//! Ties a [`Statement`] to its transaction, and sets it aside while other statements run inside it.

use std::mem;
use std::rc::{Rc, Weak};

use crate::Transaction;
use crate::statement::Statement;

impl Transaction {
    /// Its writes are the statement's, for as long as that is kept.
    pub fn track_statement(&mut self) -> Rc<Statement> {
        let statement = Rc::new(Statement::new(&self.shared, self.id, self.snapshot()));
        self.statement = Rc::downgrade(&statement);
        statement
    }

    pub fn statement(&self) -> Option<Rc<Statement>> {
        self.statement.upgrade()
    }
}

/// What [`Transaction::suspend_statement`] has set aside.
pub struct Suspended {
    statement: Weak<Statement>,
    /// The snapshots of its peeks, outermost first.
    peeks: Vec<crate::snapshot::Snapshot>,
}

impl Transaction {
    /// Makes room for statements inside the running one. They are tracked apart from it, and read
    /// at the transaction's own snapshot even if it is in the middle of a peek.
    pub fn suspend_statement(&mut self) -> Suspended {
        let mut peeks = mem::take(&mut self.set_aside);
        if let Some(own) = peeks.first_mut() {
            mem::swap(own, &mut self.snapshot);
            peeks.rotate_left(1);
        }
        Suspended {
            statement: mem::take(&mut self.statement),
            peeks,
        }
    }

    pub fn resume_statement(&mut self, Suspended { statement, peeks }: Suspended) {
        self.statement = statement;
        for peek in peeks {
            self.set_aside.push(mem::replace(&mut self.snapshot, peek));
        }
    }
}
