//! What all of a coordinator's transactions share.

use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{
    ClusterVersion, Generation, HashMap, Host, ShardId, SharedCell, SlotRange, Timestamp, TxnId,
};
use futures_util::future::LocalBoxFuture;
use oracle::{Calendar, CatalogEpoch, Stamp, Unavailable};
use protocol::{BulkLane, KEEP_ALIVE_EVERY, KeepAlive, Router, ToShard};

use crate::acks::Acks;
use crate::change_log::LogNumbers;
use crate::doors::numbered::NumberedDoor;
use crate::doors::rows::RowDoors;
use crate::draws::DrawLane;
use crate::holds::Holds;
use crate::waves::Waves;
use crate::write_set::job::Lanes;
use crate::{Interruption, PageMemory, TxnError};

/// How long a transaction that holds locks waits for the oracle: time enough for a failover.
const LOCKED_TIMEOUT: Duration = Duration::from_secs(2);

/// What is left of [`LOCKED_TIMEOUT`] since the oracle was lost. Were it counted afresh, each
/// transaction in a row's queue would hold the row for as long again.
pub fn locked_timeout(oracle: &oracle::Client) -> Duration {
    if base::planted!("wait-afresh-for-a-lost-oracle") {
        return LOCKED_TIMEOUT;
    }
    let left = LOCKED_TIMEOUT.saturating_sub(oracle.lost_for());
    left.max(crate::commit_driver::KEEP_ALIVE_TIMEOUT)
}

/// Whoever knows what a thread's transactions have planned. See [`crate::epochs`].
pub trait Plans {
    /// Whether all that `txn` has planned since `epoch` suits the snapshot `later` as well.
    fn suit(&self, txn: TxnId, epoch: CatalogEpoch, later: Stamp) -> LocalBoxFuture<'_, bool>;
}

#[derive(Clone)]
pub struct Coordinator(pub(crate) Rc<Shared>);

pub struct Shared {
    pub host: Host,
    pub oracle: oracle::Client,
    pub router: Router,
    /// Where scans with large selections take turns.
    pub bulk_lane: BulkLane,
    pub page_memory: SharedCell<PageMemory>,
    pub holds: Rc<Holds>,
    pub plans: SharedCell<Option<Weak<dyn Plans>>>,
    /// The blind transactions that are about to go to this thread's commit queue.
    pub jobs: SharedCell<Option<Lanes>>,
    pub(crate) waves: Waves,
    pub(crate) numbered: Rc<NumberedDoor>,
    pub(crate) row_doors: RowDoors,
    pub(crate) log_numbers: LogNumbers,
    /// The draws that are about to go to that queue too.
    pub(crate) draw_lane: SharedCell<Option<Rc<DrawLane>>>,
    /// The slots in which each running transaction may hold locks or watches.
    pub writers: SharedCell<HashMap<TxnId, Vec<SlotRange>>>,
    pub(crate) acks: SharedCell<Acks>,
    pub(crate) xids: crate::xid_record::Xids,
}

impl Coordinator {
    /// See [`oracle::Client::crossing_time`].
    pub fn crossing_time(&self) -> std::time::Duration {
        self.0.oracle.crossing_time()
    }

    pub fn new(host: &Host, oracle: oracle::Client, router: Router) -> Self {
        router.introduce_primaries_of(oracle.clone());
        let shared = Rc::new(Shared {
            host: host.clone(),
            oracle,
            router,
            bulk_lane: BulkLane::new(host),
            page_memory: SharedCell::new(PageMemory::new(PageMemory::USUAL_BYTES)),
            holds: Rc::default(),
            plans: SharedCell::default(),
            jobs: SharedCell::default(),
            waves: Waves::default(),
            numbered: Rc::default(),
            row_doors: RowDoors::default(),
            log_numbers: LogNumbers::default(),
            draw_lane: SharedCell::default(),
            writers: SharedCell::default(),
            acks: SharedCell::default(),
            xids: Default::default(),
        });
        host.spawn(shared.clone().keep_writers_alive());
        let holds = shared.holds.clone();
        host.spawn(holds.keep_telling(host.clone(), shared.oracle.clone()));
        Self(shared)
    }

    /// Has later scans share `memory` with those of the node's other threads.
    pub fn use_page_memory(&self, memory: PageMemory) {
        self.0.page_memory.replace(memory);
    }

    /// The latest that this coordinator has heard of.
    pub fn generation(&self) -> Generation {
        self.0.oracle.generation()
    }

    /// The schema that is most likely in force.
    pub fn likely_catalog(&self) -> CatalogEpoch {
        self.0.oracle.likely_catalog()
    }

    pub fn router(&self) -> &Router {
        &self.0.router
    }

    pub async fn now(&self) -> Result<Timestamp, TxnError> {
        Ok(self.0.oracle.now().await?.timestamp)
    }

    /// Tells the times of the timestamps from `first` up to the present. It is empty before cluster version 9.
    pub async fn calendar(&self, first: Timestamp) -> Result<Calendar, TxnError> {
        match self.0.router.cluster_version() >= ClusterVersion::V9 {
            true => Ok(self.0.oracle.calendar(first).await?),
            false => Ok(Calendar::default()),
        }
    }

    /// Whether timestamps are above `moment`, once they have been asked to go there. Before cluster version 9
    /// they cannot be asked, and get there only as time goes by.
    pub async fn overtake(&self, moment: Timestamp) -> Result<bool, TxnError> {
        if self.now().await? <= moment && self.0.router.cluster_version() >= ClusterVersion::V9 {
            self.0.oracle.overtake(moment).await?;
        }
        Ok(self.now().await? > moment)
    }
}

impl Shared {
    /// Waits for the oracle, but not for long. It may be only this coordinator that cannot reach it,
    /// and then other coordinators' writers are waiting too.
    pub async fn while_holding_locks(
        &self,
        stamp: impl Future<Output = Result<Stamp, Unavailable>>,
    ) -> Result<Stamp, Unavailable> {
        let stamp = self.host.timeout(locked_timeout(&self.oracle), stamp).await;
        stamp.unwrap_or(Err(Unavailable))
    }

    /// Fails if a timestamp of `generation` may be below commits that came before it, or have been
    /// used to read a copy that was given up.
    pub fn check_generation(&self, generation: Generation) -> Result<(), TxnError> {
        if self.oracle.is_superseded(generation) && !base::planted!("outlive-a-generation") {
            return Err(TxnError::Interrupted(Interruption::Recovered));
        }
        Ok(())
    }

    async fn keep_writers_alive(self: Rc<Self>) {
        loop {
            self.host.sleep(KEEP_ALIVE_EVERY).await;
            (self.keep_alives().into_values()).for_each(|request| self.keep_alive(request));
        }
    }

    fn keep_alives(&self) -> BTreeMap<ShardId, ToShard<KeepAlive>> {
        let (writers, mut acks) = (self.writers.borrow(), self.acks.borrow_mut());
        acks.retain(|txn| writers.contains_key(txn));
        let mut by_shard = BTreeMap::new();
        for (txn, enlisted) in writers.iter() {
            for route in enlisted.iter().flat_map(|slots| self.router.routes(*slots)) {
                let (request, verb) = (by_shard.entry(route.shard), KeepAlive::default());
                let KeepAlive { txns, acks: acked } =
                    &mut request.or_insert(ToShard { route, verb }).verb;
                txns.push(*txn);
                acked.extend(acks.of(*txn, route.slots).map(|it| (*txn, it)));
            }
        }
        by_shard
    }

    pub fn keep_alive(self: &Rc<Self>, request: ToShard<KeepAlive>) {
        let shared = self.clone();
        self.host.spawn(async move {
            let call = shared.router.call(&request);
            let _repeated_soon = shared.host.timeout(KEEP_ALIVE_EVERY, call).await;
        });
    }
}
