//! The shards of one data node: opens their replicas, and tells them what the map wants.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use base::{HashMap, Host, ShardId, Slot, SlotRange, codec};
use multiraft::{GroupSpec, Replicas};
use placement::{Bulletin, ClusterMap, ShardInfo, ShardReport};
use protocol::Router;
use protocol::{Heir, Route};
use rpc::Server;
use storage::Store;
use tokio::sync::Semaphore;

use crate::history::{self, Graves};
use crate::machine::Command;
use crate::page_turns::PageTurns;
use crate::seat::{Machine, Seat};
use crate::spill::BulkLane;
use crate::split::Step;
use crate::verbs::MAX_WIDE_PAGES;
use crate::wide_rows::WideRows;
use crate::{Settings, resolved};

/// What the last copy of a shard must apply, given any shard that holds the slots just above its own.
/// Its sequences leap once for each of `losses`.
pub fn salvage_commands(map: &ClusterMap, next: Option<&ShardInfo>, losses: usize) -> Vec<Vec<u8>> {
    let relinquish = next.map(|next| {
        let (shard, slots) = (next.id, next.slots);
        let replicas = next.holders().map(|id| map.node(id).address.clone());
        Command::Split(Step::Relinquish(Heir {
            route: Route { shard, slots },
            replicas: replicas.collect(),
        }))
    });
    let commands = relinquish
        .into_iter()
        .chain((0..losses).map(|_| Command::Salvage));
    commands.map(|command| codec::encode(&command)).collect()
}

/// What all the leaders on a data node share.
pub struct DataNode {
    pub host: Host,
    pub store: Rc<dyn Store>,
    pub replicas: Replicas,
    pub oracle: oracle::Client,
    pub router: Router,
    pub bulletin: Bulletin,
    pub settings: Settings,
    pub graves: Graves,
    /// The sum of all the participants' footprints.
    pub locked_bytes: Rc<Cell<usize>>,
    /// The part of that sum which is changed rows.
    pub unspilled_bytes: Rc<Cell<usize>>,
    /// And the part that small transactions hold.
    pub small_bytes: Rc<Cell<usize>>,
    /// The size of all the writes that are waiting for a lock.
    pub waiting_bytes: Cell<usize>,
    pub bulk_lane: BulkLane,
    /// For transactions that are not small, but too small to have spilled. No wide row delays them here.
    pub prepare_lane: BulkLane,
    pub wide_rows: WideRows,
    pub page_turns: PageTurns,
    /// The places for wide pages that are being read, or are not yet on their way.
    pub wide_pages: Semaphore,
    /// Those for wide pages that may take seconds, so that no others wait for them.
    pub costly_wide_pages: Semaphore,
}

#[derive(Clone)]
pub struct Shards {
    pub(crate) node: Rc<DataNode>,
    seats: Rc<RefCell<HashMap<ShardId, Rc<Seat>>>>,
}

impl Shards {
    pub fn start(
        host: &Host,
        replicas: &Replicas,
        store: Rc<dyn Store>,
        server: &Server,
        (router, oracle, bulletin): (Router, oracle::Client, Bulletin),
        settings: Settings,
    ) -> Self {
        let node = DataNode {
            host: host.clone(),
            store,
            replicas: replicas.clone(),
            oracle,
            router,
            bulletin,
            settings,
            graves: Graves::default(),
            locked_bytes: Rc::default(),
            unspilled_bytes: Rc::default(),
            small_bytes: Rc::default(),
            waiting_bytes: Cell::default(),
            bulk_lane: BulkLane::new(host),
            prepare_lane: BulkLane::new(host),
            wide_rows: WideRows::default(),
            page_turns: PageTurns::default(),
            wide_pages: Semaphore::new(MAX_WIDE_PAGES),
            costly_wide_pages: Semaphore::new(MAX_WIDE_PAGES),
        };
        let shards = Self {
            node: node.into(),
            seats: Rc::default(),
        };
        shards.listen(server);
        shards.serve_discards(server);
        let this = shards.clone();
        host.spawn(resolved::publish(shards.node.clone(), move || this.seats()));
        let this = shards.clone();
        host.spawn(history::go_round(shards.node.clone(), move || this.seats()));
        shards
    }

    /// Starts this node's replica of a shard, unless it is open. `slots` are those that the map gives
    /// it, which count only if its log is empty. An heir is given none.
    pub fn open(&self, group: GroupSpec, slots: Option<SlotRange>) {
        let shard = group.id.shard().expect("the group is a shard's");
        if self.seat(shard).is_none() {
            let seat = Rc::new(Seat::new(&self.node, shard, slots));
            self.seats.borrow_mut().insert(shard, seat.clone());
            self.node.replicas.open(group, Box::new(Machine(seat)));
        }
    }

    /// Has `source` hand the upper part of its slots to `heir`, whose group must be established.
    /// Only a leader acts, so this is to be repeated until a report shows how it ended.
    pub fn cede(&self, source: ShardId, heir: &ShardInfo) {
        if let Some(seat) = self.seat(source) {
            seat.cede(self.node.router.introduce(heir));
        }
    }

    /// Has `source` log that it will cede nothing to `heir`, unless it already has ceded. To be
    /// repeated likewise.
    pub fn call_off(&self, source: ShardId, heir: ShardId) {
        if let Some(seat) = self.seat(source) {
            seat.call_off(heir);
        }
    }

    /// Whether this node's replica of `shard` holds `slot`, or has yet to learn what it holds.
    pub fn may_hold(&self, shard: ShardId, slot: Slot) -> bool {
        let slots = self.seat(shard).map(|it| it.state.borrow().holding.slots());
        slots.is_some_and(|slots| slots.is_none_or(|it| it.contains(slot)))
    }

    /// One for each open replica, in order of shard.
    pub fn reports(&self) -> Vec<ShardReport> {
        let mut reports: Vec<_> = self.seats().iter().map(|seat| seat.report()).collect();
        reports.sort_unstable_by_key(|report| report.shard);
        reports
    }

    fn seats(&self) -> Vec<Rc<Seat>> {
        let mut seats = self.seats.borrow_mut();
        seats.retain(|_, seat| !seat.is_discarded.get());
        seats.values().cloned().collect()
    }

    pub(crate) fn seat(&self, shard: ShardId) -> Option<Rc<Seat>> {
        let seats = self.seats.borrow();
        seats
            .get(&shard)
            .filter(|it| !it.is_discarded.get())
            .cloned()
    }
}
