//! A role's `CONNECTION LIMIT`. Coordinators share no state, so each one counts only its own clients.

use std::sync::{Mutex, MutexGuard, PoisonError};

use base::HashMap;
use engine::Role;
use types::{SqlError, SqlState};

/// How many connections each role has, by its OID, on all of a coordinator's threads.
#[derive(Default)]
pub struct Quotas(Mutex<HashMap<u32, u32>>);

/// Counts one connection against its role, until it is dropped.
pub struct Counted<'a> {
    quotas: &'a Quotas,
    role: u32,
}

impl Quotas {
    /// Counts a connection even if there is no limit, since one may be set while it lasts.
    pub fn count(&self, role: &Role) -> Result<Counted<'_>, SqlError> {
        let mut counts = self.counts();
        let count = counts.get(&role.oid.0).copied().unwrap_or(0);
        if role.connection_limit.is_some_and(|limit| count >= limit) && !role.is_superuser {
            let message = format!("too many connections for role \"{}\"", role.name);
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message));
        }
        counts.insert(role.oid.0, count + 1);
        Ok(Counted {
            quotas: self,
            role: role.oid.0,
        })
    }

    fn counts(&self) -> MutexGuard<'_, HashMap<u32, u32>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let mut counts = self.quotas.counts();
        if let Some(count @ 2..) = counts.remove(&self.role) {
            counts.insert(self.role, count - 1);
        }
    }
}
