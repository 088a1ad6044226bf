//! A drive in memory, which forgets in a crash whatever it never promised to keep.

mod log;
mod mark;
mod medium;
mod sifted;
mod store;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use base::{GroupId, LocalFuture};
use bytes::Bytes;
use storage::{CompactionFilter, Disk, DiskError, Space, View};
use tokio::sync::oneshot;

use self::log::LogState;
use self::mark::Mark;
use self::sifted::{Compactions, Sifted};
use self::store::StoreState;
use crate::Ailment;
use crate::world::World;

const USUAL_LATENCY: RangeInclusive<Duration> =
    Duration::from_micros(100)..=Duration::from_micros(600);

const FLUSH_LATENCY_IN_SYNCS: u32 = 8;

/// Ends the text of every error that a [`DiskFault`] causes.
pub const SIMULATED_FAULT: &str = "(simulated)";

/// A way for a drive to fail, until it is mended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Every write fails.
    Full,
    /// Syncs and flushes fail, and what they covered may or may not be kept.
    FailedSync,
    /// Every read finds a bad checksum.
    Unreadable,
}

/// A copy of a drive, as a crash would have left it.
#[derive(Clone, Default)]
pub struct DiskImage {
    log: LogState,
    store: StoreState,
    mark: Mark,
}

/// A handle on a machine's storage device.
#[derive(Clone)]
pub struct Drive(Rc<Device>);

struct Device {
    world: Rc<World>,
    machine: Rc<str>,
    log: RefCell<LogState>,
    store: RefCell<StoreState>,
    mark: RefCell<Arc<Mark>>,
    latency: RefCell<RangeInclusive<Duration>>,
    fault: Cell<Option<DiskFault>>,
    free_bytes: Cell<Option<u64>>,
    was_ever_filled: Cell<bool>,
    /// Unless this is set, the log claims to take no room.
    usual_log_bytes: Cell<Option<u64>>,
    damage: RefCell<Option<storage::Damage>>,
    has_set_aside: Cell<bool>,
    is_congested: Cell<bool>,
    is_compaction_put_off: Cell<bool>,
    /// Counts crashes, to tell the present process's handles from earlier ones.
    life: Cell<u64>,
    in_use: Cell<bool>,
    /// What is under way, in the order in which it will complete.
    operations: RefCell<BTreeMap<Slot, Box<dyn FnOnce()>>>,
    operations_begun: Cell<u64>,
    store_reads: Arc<AtomicU64>,
    flushes: Cell<u64>,
    compaction_filters: RefCell<BTreeMap<GroupId, Arc<dyn CompactionFilter>>>,
    newly_filtered: RefCell<Vec<GroupId>>,
    sifted: Sifted,
    compactions: Compactions,
}

/// When an operation is due, and how many began before it.
type Slot = (Duration, u64);

impl Device {
    /// Completes the operation in `slot` at `time`, unless it has completed by then.
    fn schedule(self: &Rc<Self>, slot: Slot, time: Duration) {
        let device = self.clone();
        self.world.at(time, move || {
            let complete = device.operations.borrow_mut().remove(&slot);
            if let Some(complete) = complete {
                complete();
            }
        });
    }
}

impl Drive {
    pub(crate) fn new(world: &Rc<World>, machine: &str) -> Self {
        Self(Rc::new(Device {
            world: world.clone(),
            machine: machine.into(),
            log: RefCell::default(),
            store: RefCell::default(),
            mark: RefCell::default(),
            latency: RefCell::new(USUAL_LATENCY),
            fault: Cell::default(),
            free_bytes: Cell::default(),
            was_ever_filled: Cell::default(),
            usual_log_bytes: Cell::default(),
            damage: RefCell::default(),
            has_set_aside: Cell::default(),
            is_congested: Cell::default(),
            is_compaction_put_off: Cell::default(),
            life: Cell::default(),
            in_use: Cell::default(),
            operations: RefCell::default(),
            operations_begun: Cell::default(),
            store_reads: Arc::default(),
            flushes: Cell::default(),
            compaction_filters: RefCell::default(),
            newly_filtered: RefCell::default(),
            sifted: Sifted::default(),
            compactions: Compactions::default(),
        }))
    }

    pub(crate) fn open(&self) -> Disk {
        self.0.in_use.set(true);
        let handle = Rc::new(Handle {
            account: storage::Account::default(),
            device: self.0.clone(),
            life: self.0.life.get(),
        });
        Disk {
            log: handle.clone(),
            store: handle,
            format: self.0.mark.borrow().clone(),
        }
    }

    pub(crate) fn lose_power(&self) {
        self.0.life.update(|life| life + 1);
        self.0.operations.take();
        self.0.compaction_filters.take();
        self.0.newly_filtered.take();
        if self.0.in_use.replace(false) {
            self.0.log.borrow_mut().lose_power(&self.0.world.random);
            self.0.store.borrow_mut().lose_power(&self.0.world.random);
        }
    }

    /// How long each sync of the log takes. A flush of the store takes several times that.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.record_fault();
        self.0.latency.replace(latency);
    }

    /// The store says that it has no room, as if its flushes were far behind.
    pub fn congest(&self) {
        self.record_fault();
        self.0.is_congested.set(true);
    }

    pub fn fail(&self, fault: DiskFault) {
        self.record_fault();
        self.0.fault.set(Some(fault));
    }

    fn record_fault(&self) {
        self.0.world.afflict(Ailment::Disk, &[&self.0.machine]);
    }

    /// Ends any fault or slowness, even for the syncs and flushes that have begun.
    pub fn mend(&self) {
        self.0.fault.set(None);
        self.0.free_bytes.take();
        self.0.damage.take();
        self.0.is_congested.set(false);
        self.0.is_compaction_put_off.set(false);
        self.0.latency.replace(USUAL_LATENCY);
        self.0.world.cure(Ailment::Disk, &[&self.0.machine]);
        let soon = self.0.world.now() + *USUAL_LATENCY.end() * FLUSH_LATENCY_IN_SYNCS;
        self.0.log.borrow_mut().free_by(soon);
        for (slot, _) in self.0.operations.borrow().range((soon, 0)..) {
            self.0.schedule(*slot, soon);
        }
    }

    /// How many lookups and seeks the store has served, plus the entries that scans have visited.
    pub fn store_reads(&self) -> u64 {
        self.0.store_reads.load(Ordering::Relaxed)
    }

    /// The size of all the entries that have been appended to the log.
    pub fn logged_bytes(&self) -> usize {
        self.0.log.borrow().appended_bytes
    }

    /// How many flushes the store has begun.
    pub fn flushes(&self) -> u64 {
        self.0.flushes.get()
    }

    /// The store as it is now, whatever faults the drive has.
    pub fn inspect(&self) -> Box<dyn View + Send + Sync> {
        Box::new(self.0.store.borrow().contents())
    }

    pub fn compaction_filter(&self, group: GroupId) -> Option<Arc<dyn CompactionFilter>> {
        self.0.compaction_filters.borrow().get(&group).cloned()
    }

    /// Until the drive is mended, only [`Drive::compact`] takes any garbage.
    pub fn put_off_compaction(&self) {
        self.0.is_compaction_put_off.set(true);
    }

    /// Takes all garbage at once.
    pub fn compact(&self) {
        for (group, compaction_filter) in &*self.0.compaction_filters.borrow() {
            (self.0.store.borrow_mut()).sift(*group, &**compaction_filter, &self.0.sifted, || true);
            self.0.compactions.add(*group, compaction_filter.clone());
        }
    }

    /// Every key and value that a compaction filter has ever taken from this drive.
    pub fn sifted(&self) -> Vec<(Space, Bytes, Bytes)> {
        self.0.sifted.obsolete()
    }

    pub fn format(&self) -> base::ClusterVersion {
        storage::FormatMark::get(&**self.0.mark.borrow())
    }

    pub fn copy(&self) -> DiskImage {
        let (mut log, mut store) = (self.0.log.borrow().clone(), self.0.store.borrow().clone());
        log.lose_power(&self.0.world.random);
        store.lose_power(&self.0.world.random);
        let mark = Mark::clone(&self.0.mark.borrow());
        DiskImage { log, store, mark }
    }

    /// Puts a copy back. The machine must be down.
    pub fn restore(&self, image: &DiskImage) {
        self.assert_idle();
        self.0.mark.replace(image.mark.clone().into());
        self.0.log.replace(image.log.clone());
        self.0.store.replace(image.store.clone());
    }

    /// Puts a copy's store beside this drive's own log. The machine must be down.
    pub fn restore_store(&self, image: &DiskImage) {
        self.assert_idle();
        self.0.store.replace(image.store.clone());
    }

    /// The machine must be down.
    pub fn wipe(&self) {
        self.restore(&DiskImage::default());
    }

    /// Loses the log's last few writes, even if synced. The machine must be down.
    pub fn tear_log(&self, writes: usize) {
        self.assert_idle();
        self.0.log.borrow_mut().tear(writes);
    }

    /// The same, but the log finds out as it opens.
    pub fn damage_end_of_log(&self, writes: usize) {
        self.tear_log(writes);
        self.0.log.borrow_mut().note_cut_short();
    }

    fn assert_idle(&self) {
        assert!(!self.0.in_use.get(), "crash the machine first");
    }
}

/// One process's access to a drive.
#[derive(Clone)]
struct Handle {
    device: Rc<Device>,
    life: u64,
    account: storage::Account,
}

impl Handle {
    fn is_stale(&self) -> bool {
        self.life != self.device.life.get()
    }

    /// Fails if the drive has `fault`.
    fn check(&self, fault: DiskFault) -> Result<(), DiskError> {
        if self.device.fault.get() != Some(fault) {
            return Ok(());
        }
        let reason = match fault {
            DiskFault::Full => "no space is left",
            DiskFault::FailedSync => "a sync failed",
            DiskFault::Unreadable => "a checksum does not match",
        };
        Err(DiskError(format!("{reason} {SIMULATED_FAULT}")))
    }

    fn latency(&self) -> Duration {
        let latency = self.device.latency.borrow().clone();
        self.device.world.random.span(latency)
    }

    /// Runs `complete` at `due` and resolves to its result, unless the process ends first.
    fn complete_at(
        &self,
        due: Duration,
        complete: impl FnOnce(&Self) -> Result<(), DiskError> + 'static,
    ) -> LocalFuture<'static, Result<(), DiskError>> {
        let (handle, (done, result)) = (self.clone(), oneshot::channel());
        if !self.is_stale() {
            let device = &self.device;
            device.operations_begun.update(|count| count + 1);
            let slot = (due, device.operations_begun.get());
            let complete = Box::new(move || _ = done.send(complete(&handle)));
            device.operations.borrow_mut().insert(slot, complete);
            device.schedule(slot, due);
        }
        Box::pin(async {
            match result.await {
                Ok(result) => result,
                Err(_) => pending().await,
            }
        })
    }
}
