//! Counts the versions of definitions that have been replaced, and that something still keeps.
//!
//! A cursor keeps its whole catalog, and a transaction the tables that it has written. Those cost
//! nothing until somebody else changes them, and many sessions may share one. So no session is
//! charged. Each version counts once towards the coordinator's [`Memory`], until its last keeper goes.
//!
//! Past the bound, the role whose transactions keep the most epochs may keep no more. The others have a reserve.

use std::any::Any;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{HashMap, Host, SharedCell};
use catalog::{Catalog, Oid};
use coordinator::CatalogEpoch;
use resources::{Charge, Memory};
use types::{SqlError, SqlState};

/// Nothing says when a version is freed, so they are looked over this often.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// So little is not worth that, and is not charged.
const SMALL_BYTES: usize = 1 << 20;
/// The reserve is this fraction of the bound.
const SHARE_FOR_RESERVE: usize = 2;

/// A login role, and the epoch whose definitions it keeps. A transaction holds this for as long as it may.
pub type Keeper = Rc<(Oid, CatalogEpoch)>;

/// One version of a definition, and its weight.
type Version = (Weak<dyn Any>, usize);

/// The outdated definitions of one thread.
pub struct Outdated {
    host: Host,
    /// By address.
    versions: SharedCell<HashMap<usize, Version>>,
    charge: SharedCell<Charge>,
    is_sweeping: Cell<bool>,
    keepers: SharedCell<Vec<Weak<(Oid, CatalogEpoch)>>>,
}

impl Outdated {
    pub fn new(host: &Host, memory: &Memory) -> Self {
        Self {
            host: host.clone(),
            versions: SharedCell::default(),
            charge: SharedCell::new(memory.charge()),
            is_sweeping: Cell::new(false),
            keepers: SharedCell::default(),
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

    /// Lets `role` keep the definitions of `epoch`, or fails with 53200.
    pub fn admit(
        &self,
        role: Oid,
        epoch: CatalogEpoch,
        max_bytes: usize,
    ) -> Result<Keeper, SqlError> {
        let has_reserve = self.exceed(max_bytes) && !self.keeps_most(role, epoch);
        self.check(max_bytes + usize::from(has_reserve) * (max_bytes / SHARE_FOR_RESERVE))?;
        let mut keepers = self.keepers.borrow_mut();
        keepers.retain(|it| it.strong_count() > 0);
        let known = (keepers.iter().filter_map(Weak::upgrade)).find(|it| **it == (role, epoch));
        Ok(known.unwrap_or_else(|| {
            let keeper = Rc::new((role, epoch));
            keepers.push(Rc::downgrade(&keeper));
            keeper
        }))
    }

    /// Whether `role` keeps some epochs before `present`, and no other role keeps more.
    fn keeps_most(&self, role: Oid, present: CatalogEpoch) -> bool {
        let mut counts = BTreeMap::<Oid, usize>::new();
        for keeper in self
            .keepers
            .borrow()
            .iter()
            .filter_map(Weak::upgrade)
            .filter(|it| it.1 < present)
        {
            *counts.entry(keeper.0).or_default() += 1;
        }
        counts.contains_key(&role) && counts.get(&role) == counts.values().max()
    }

    /// Fails with 53200 if they take more than `max_bytes`.
    fn check(&self, max_bytes: usize) -> Result<(), SqlError> {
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
