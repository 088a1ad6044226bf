//! Counts the versions of definitions that have been replaced, and that something still keeps.
//!
//! A cursor keeps its whole catalog, and a transaction the tables that it has written. Those cost
//! nothing until somebody else changes them, and many sessions may share one. So no session is
//! charged. Each version counts once towards the coordinator's [`Memory`], until its last keeper goes.

use std::any::Any;
use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{HashMap, Host, SharedCell};
use catalog::{Catalog, Oid};
use types::{SqlError, SqlState};

use crate::{Charge, Memory};

/// Nothing says when a version is freed, so they are looked over this often.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// So little is not worth that, and is not charged.
const SMALL_BYTES: usize = 1 << 20;

/// One version of a definition, and its weight.
type Version = (Weak<dyn Any>, usize);

/// The outdated definitions of one thread.
pub struct Outdated {
    host: Host,
    /// By address.
    versions: SharedCell<HashMap<usize, Version>>,
    charge: SharedCell<Charge>,
    is_sweeping: Cell<bool>,
}

impl Outdated {
    pub fn new(host: &Host, memory: &Memory) -> Self {
        Self {
            host: host.clone(),
            versions: SharedCell::default(),
            charge: SharedCell::new(memory.charge()),
            is_sweeping: Cell::new(false),
        }
    }

    /// Takes in those of `oids` that `old` does not share with the catalog that is kept in its place.
    pub fn note(
        self: &Rc<Self>,
        old: &Catalog,
        kept: Option<&Catalog>,
        oids: impl Iterator<Item = Oid>,
    ) {
        for oid in oids {
            let successor = kept.and_then(|it| it.object(oid)).map(|it| it.address());
            if let Some(address) = successor {
                // Of two loads at once, the later may bring back what the earlier replaced.
                self.versions.borrow_mut().remove(&address);
            }
            if let Some(object) = old.object(oid).filter(|it| Some(it.address()) != successor) {
                let version = (object.watch(), old.weight_of(oid));
                self.versions.borrow_mut().insert(object.address(), version);
            }
        }
        if self.sweep() > 0 && !self.is_sweeping.replace(true) {
            self.host.spawn(self.clone().keep_sweeping());
        }
    }

    pub fn note_all(self: &Rc<Self>, old: &Catalog, kept: Option<&Catalog>) {
        self.note(old, kept, old.weights().map(|(oid, _)| oid));
    }

    pub fn exceed(&self, max_bytes: usize) -> bool {
        let bytes = self.charge.borrow().bytes();
        bytes > max_bytes && self.sweep() > max_bytes
    }

    /// Fails with 53200 if they take more than `max_bytes`.
    pub fn check(&self, max_bytes: usize) -> Result<(), SqlError> {
        if !self.exceed(max_bytes) {
            return Ok(());
        }
        let detail = format!(
            "Open transactions and cursors keep over {max_bytes} bytes of definitions that have since changed."
        );
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .with_detail(detail)
            .with_hint(
                "End the oldest transactions at this coordinator, or give it more --memory.",
            ))
    }

    /// Forgets those that have been freed, and says what the rest are charged.
    fn sweep(&self) -> usize {
        let mut versions = self.versions.borrow_mut();
        versions.retain(|_, (version, _)| version.strong_count() > 0);
        let bytes = match versions.values().map(|(_, bytes)| bytes).sum() {
            ..=SMALL_BYTES => 0,
            bytes => bytes,
        };
        self.charge.borrow_mut().set(bytes);
        bytes
    }

    async fn keep_sweeping(self: Rc<Self>) {
        while self.sweep() > 0 {
            self.host.sleep(SWEEP_EVERY).await;
        }
        self.is_sweeping.set(false);
    }
}
