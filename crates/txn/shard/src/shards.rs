//! The shards of one of a data node's cores: opens their replicas, and tells them what the map wants.

use std::cell::RefCell;
use std::rc::Rc;

use base::{HashMap, Host, ShardId, Slot, SlotRange, codec};
use multiraft::{GroupSpec, Replicas};
use placement::{Bulletin, ClusterMap, ShardInfo, ShardReport};
use protocol::{BulkLane, Child, Router};
use rpc::{Links, Server};
use storage::{Medium, Store};
use tokio::sync::Semaphore;

use crate::disk_room::{self, IfFull};
use crate::gc::{self, TableTombstones};
use crate::locks::footprint::NodeFootprint;
use crate::machine::Command;
use crate::machine::holding::Step;
use crate::page_turns::PageTurns;
use crate::replica::{Machine, Replica};
use crate::surveys::Surveys;
use crate::verbs::{MAX_BRIEF_PAGES, MAX_WIDE_PAGES};
use crate::wide_rows::WideRows;
use crate::{Settings, resolved};

/// What the last copy of a shard must apply, given any shard that holds the slots just above its own.
/// Its sequences leap once for each of `losses`.
pub fn forced_recovery_commands(
    map: &ClusterMap,
    next: Option<&ShardInfo>,
    losses: usize,
) -> Vec<Vec<u8>> {
    let relinquish = next.map(|next| Command::Split(Step::Relinquish(Child::of(map, next))));
    let commands = relinquish
        .into_iter()
        .chain((0..losses).map(|_| Command::ForcedRecovery));
    commands.map(|command| codec::encode(&command)).collect()
}

/// What all the leaders on one of a data node's cores share.
pub struct DataNode {
    pub host: Host,
    pub links: Links,
    pub store: Rc<dyn Store>,
    pub medium: Rc<dyn Medium>,
    pub replicas: Replicas,
    pub oracle: oracle::Client,
    pub router: Router,
    pub bulletin: Bulletin,
    pub settings: Settings,
    pub table_tombstones: TableTombstones,
    pub footprint: NodeFootprint,
    pub bulk_lane: BulkLane,
    /// For transactions that are not small, but too small to have spilled. No wide row delays them here.
    pub prepare_lane: BulkLane,
    pub wide_rows: WideRows,
    pub page_turns: PageTurns,
    pub surveys: Surveys,
    /// The places for ordinary pages that are being read, or wait to be sent.
    pub brief_pages: Semaphore,
    /// The places for wide pages that are being read, or are not yet on their way.
    pub wide_pages: Semaphore,
    /// Those for wide pages that may take seconds, so that no others wait for them.
    pub costly_wide_pages: Semaphore,
}

impl DataNode {
    pub fn are_disks_exhausted(&self) -> bool {
        disk_room::is_exhausted(self.bulletin.cluster_room(), &*self.medium)
    }

    /// Is called before a request takes room on disk.
    pub fn check_disks(&self, if_full: IfFull) -> Result<(), protocol::Refusal> {
        match if_full == IfFull::Refuse && self.are_disks_exhausted() {
            true => Err(protocol::disks_are_full(placement::Room::Exhausted).into()),
            false => Ok(()),
        }
    }
}

#[derive(Clone)]
pub struct Shards {
    pub(crate) node: Rc<DataNode>,
    replicas: Rc<RefCell<HashMap<ShardId, Rc<Replica>>>>,
}

impl Shards {
    pub fn start(
        host: &Host,
        replicas: &Replicas,
        store: Rc<dyn Store>,
        (links, server): (&Links, &Server),
        (router, oracle, bulletin): (Router, oracle::Client, Bulletin),
        settings: Settings,
    ) -> Self {
        let footprint = NodeFootprint::new(settings.max_locked_bytes, settings.max_waiting_bytes);
        let node = DataNode {
            host: host.clone(),
            links: links.clone(),
            medium: store.medium(),
            store,
            replicas: replicas.clone(),
            oracle,
            router,
            bulletin,
            settings,
            table_tombstones: TableTombstones::default(),
            footprint,
            bulk_lane: BulkLane::new(host),
            prepare_lane: BulkLane::new(host),
            wide_rows: WideRows::default(),
            page_turns: PageTurns::default(),
            surveys: Surveys::default(),
            brief_pages: Semaphore::new(MAX_BRIEF_PAGES),
            wide_pages: Semaphore::new(MAX_WIDE_PAGES),
            costly_wide_pages: Semaphore::new(MAX_WIDE_PAGES),
        };
        let shards = Self {
            node: node.into(),
            replicas: Rc::default(),
        };
        shards.listen(server);
        shards.serve_discards(server);
        shards.serve_requests_to_resolve(server);
        shards.serve_changes(server);
        let this = shards.clone();
        host.spawn(resolved::publish(shards.node.clone(), move || {
            this.replicas()
        }));
        let this = shards.clone();
        host.spawn(gc::go_round(shards.node.clone(), move || this.replicas()));
        shards
    }

    /// Starts this node's replica of a shard, unless it is open. `slots` are those that the map gives
    /// it, which count only if its log is empty. A child is given none.
    pub fn open(&self, group: GroupSpec, slots: Option<SlotRange>) {
        let shard = group.id.shard().expect("the group is a shard's");
        if self.replica(shard).is_none() {
            let replica = Rc::new(Replica::new(&self.node, shard, slots));
            self.replicas.borrow_mut().insert(shard, replica.clone());
            self.node.replicas.open(group, Box::new(Machine(replica)));
        }
    }

    /// Has `parent` hand the upper part of its slots to `child`, whose group must be established.
    /// Only a leader acts, so this is to be repeated until a report shows how it ended.
    pub fn split_off(&self, parent: ShardId, child: Child) {
        if let Some(replica) = self.replica(parent) {
            replica.split_off(child);
        }
    }

    /// Has `parent` log that it will hand nothing to `child`, unless it already has split. To be
    /// repeated likewise.
    pub fn call_off(&self, parent: ShardId, child: ShardId) {
        if let Some(replica) = self.replica(parent) {
            replica.call_off(child);
        }
    }

    /// Logs the [`forced_recovery_commands`], if this node leads `shard` behind the fence, and holds
    /// slots that they give up. Returns whether it does.
    pub fn relinquish_as_leader(&self, shard: ShardId, commands: &[Vec<u8>]) -> bool {
        let replica = self.replica(shard);
        self.node.bulletin.is_fenced()
            && replica.is_some_and(|it| it.relinquish_as_leader(commands))
    }

    /// Whether this node's replica of `shard` holds `slot`, or has yet to learn what it holds.
    pub fn may_hold(&self, shard: ShardId, slot: Slot) -> bool {
        let slots = self
            .replica(shard)
            .map(|it| it.state.borrow().holding.slots());
        slots.is_some_and(|slots| slots.is_none_or(|it| it.contains(slot)))
    }

    /// One for each open replica, in order of shard.
    pub fn reports(&self) -> Vec<ShardReport> {
        let mut reports: Vec<_> = self
            .replicas()
            .iter()
            .map(|replica| replica.report())
            .collect();
        reports.sort_unstable_by_key(|report| report.shard);
        reports
    }

    fn replicas(&self) -> Vec<Rc<Replica>> {
        let mut replicas = self.replicas.borrow_mut();
        replicas.retain(|_, replica| !replica.is_discarded());
        replicas.values().cloned().collect()
    }

    pub(crate) fn replica(&self, shard: ShardId) -> Option<Rc<Replica>> {
        let replicas = self.replicas.borrow();
        replicas
            .get(&shard)
            .filter(|it| !it.is_discarded())
            .cloned()
    }
}
