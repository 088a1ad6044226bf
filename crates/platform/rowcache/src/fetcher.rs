//! Reads rows from the disk on other threads, so that a serving thread never waits for it.
//!
//! The rows that one thread's requests lack gather until the end of its turn, and go in small batches.
//! Each batch is read by one job, a row after another, so many small ones keep the disk's queue full.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use base::host::Pool;
use base::{GroupId, Host, Phase, Signal};
use storage::Store;

use crate::singles::Lease;
use crate::store::Cache;

const MAX_BATCH_ROWS: usize = 8;
/// A batch takes no more rows once they are likely to come to this much.
const MAX_BATCH_BYTES: usize = 256 << 10;

/// A row that is to be read.
pub struct Miss {
    pub key: Vec<u8>,
    pub lease: Lease,
    pub likely_bytes: usize,
}

pub struct Fetcher {
    cache: Arc<Cache>,
    store: Rc<dyn Store>,
    newest: RefCell<Option<Rc<Batch>>>,
}

#[derive(Default)]
pub struct Batch {
    /// Empty once it is being read.
    misses: RefCell<Vec<(GroupId, Miss)>>,
    has_arrived: Cell<bool>,
    arrived: Signal,
}

impl Batch {
    fn has_room(&self) -> bool {
        let misses = self.misses.borrow();
        (1..MAX_BATCH_ROWS).contains(&misses.len())
            && misses.iter().map(|it| it.1.likely_bytes).sum::<usize>() < MAX_BATCH_BYTES
    }

    pub async fn arrival(&self) {
        self.arrived.wait_until(|| self.has_arrived.get()).await;
    }
}

impl Fetcher {
    pub fn new(cache: Arc<Cache>, store: Rc<dyn Store>) -> Rc<Self> {
        let newest = RefCell::default();
        Rc::new(Self {
            cache,
            store,
            newest,
        })
    }

    /// Returns the batch that will bring the row. It does so whether or not anybody waits for it.
    pub fn add(self: &Rc<Self>, host: &Host, group: GroupId, miss: Miss) -> Rc<Batch> {
        let mut newest = self.newest.borrow_mut();
        newest.take_if(|it| !it.has_room());
        let batch = newest.get_or_insert_with(|| {
            let batch = Rc::<Batch>::default();
            host.spawn(self.clone().read(host.clone(), batch.clone()));
            batch
        });
        batch.misses.borrow_mut().push((group, miss));
        batch.clone()
    }

    async fn read(self: Rc<Self>, host: Host, batch: Rc<Batch>) {
        host.end_of_turn(Phase::Act).await;
        let misses = batch.misses.take();
        let keys = misses.iter().map(|(group, it)| (*group, it.key.clone()));
        let reading = host.offload_to(Pool::Reads, self.store.read_elsewhere(keys.collect()));
        let values = host.or_halt(reading.await);
        for ((group, miss), value) in misses.into_iter().zip(values) {
            (self.cache.group(group).lock()).end_fetch(&miss, value.as_deref());
        }
        self.cache.evict();
        batch.has_arrived.set(true);
        batch.arrived.notify();
    }
}
