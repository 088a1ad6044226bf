//! Joins what coordinators know, which is sessions, to what shards know, which is transactions.

use std::collections::BTreeSet;

use base::{HashMap, TxnId};
use stats::locks::Wait;
use stats::{Pid, SessionRow};

/// As PostgreSQL does for a prepared transaction, this stands for a holder that has no session.
const NOBODY: Pid = Pid(0);

#[derive(Default)]
pub struct Sessions {
    /// In order of their pids.
    pub(super) all: Vec<SessionRow>,
    owners: HashMap<TxnId, Pid>,
    waits: HashMap<Pid, Vec<Wait>>,
}

impl Sessions {
    pub fn new(all: Vec<SessionRow>, waits: Vec<Wait>) -> Self {
        let owned = all
            .iter()
            .flat_map(|it| it.transactions.iter().map(|txn| (*txn, it.pid)));
        let mut sessions = Self {
            owners: owned.collect(),
            all,
            waits: HashMap::default(),
        };
        for wait in waits {
            if let Some(pid) = sessions.waiter(&wait) {
                sessions.waits.entry(pid).or_default().push(wait);
            }
        }
        sessions
    }

    pub fn blockers_of(&self, pid: Pid) -> BTreeSet<Pid> {
        self.waits_of(pid)
            .iter()
            .flat_map(|it| self.blockers(it))
            .collect()
    }

    pub(super) fn find(&self, pid: Pid) -> Option<&SessionRow> {
        Some(&self.all[self.all.binary_search_by_key(&pid, |it| it.pid).ok()?])
    }

    pub(super) fn waits_of(&self, pid: Pid) -> &[Wait] {
        self.waits.get(&pid).map_or(&[], Vec::as_slice)
    }

    pub(super) fn owner(&self, txn: TxnId) -> Option<Pid> {
        self.owners.get(&txn).copied()
    }

    pub(super) fn waiter(&self, wait: &Wait) -> Option<Pid> {
        wait.waiters.iter().find_map(|it| self.owner(*it))
    }

    pub(super) fn blockers(&self, wait: &Wait) -> BTreeSet<Pid> {
        wait.blockers
            .iter()
            .map(|it| self.owner(*it).unwrap_or(NOBODY))
            .collect()
    }
}
