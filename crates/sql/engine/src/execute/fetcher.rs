//! Keeps a cursor from giving one role what it has worked out for another.
//!
//! As in PostgreSQL, a cursor is evaluated with the rights and settings of whoever fetches. But it
//! reads ahead, and evaluates only once what is the same for all of its rows. So if it has consulted
//! the role, or a routine's `SET` clauses, it refuses to be fetched under others.

use std::cell::Cell;

use catalog::Oid;
use types::{Service, SqlError};

use crate::variables::Variables;

/// What a statement has consulted so far.
#[derive(Default)]
pub struct Fetcher {
    role: Cell<Option<Oid>>,
    clauses: Cell<Option<u64>>,
}

impl Fetcher {
    pub fn note(&self, service: Service, variables: &Variables) {
        let (by_role, by_clauses) = match service {
            Service::User | Service::NextValue | Service::SetValue => (true, false),
            Service::TimeZone | Service::Variable | Service::ChangingVariable => (false, true),
            Service::Routine(_) | Service::Catalog(_) | Service::Reference(_) => (true, true),
            _ => return,
        };
        if by_role {
            self.role.set(Some(variables.actor().current));
        }
        if by_clauses {
            self.clauses.set(Some(variables.clauses_hash()));
        }
    }

    pub fn forget(&self) {
        self.role.take();
        self.clauses.take();
    }

    pub fn check(&self, variables: &Variables) -> Result<(), SqlError> {
        if (self.role.get()).is_some_and(|it| it != variables.actor().current)
            || (self.clauses.get()).is_some_and(|it| it != variables.clauses_hash())
        {
            return Err(SqlError::unsupported(
                "fetching a cursor that has been read ahead as another role, or under other SET clauses,",
            ));
        }
        Ok(())
    }
}
