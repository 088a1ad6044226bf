//! How a node speaks for itself, from the moment it listens and whatever it is waiting for.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::rc::Rc;

use base::{
    Address, BootId, ClusterId, ClusterVersion, Generation, GroupId, Host, ShardId, Term,
    Timestamp, VersionRange,
};
use multiraft::{Commons, ReplicaStatus, Sickness, VouchError};
use rpc::{LatestGeneration, Links, Outages, Server};
use serde::{Deserialize, Serialize};

use crate::messages::{AskMap, AskReport, Recover, Vouch};
use crate::{Bulletin, ClusterMap, Holdings, Inventory, Profile, ShardReport, Vitals};

/// A node that is cut off from a whole cluster names only this many of its peers.
const MAX_UNREACHABLE: usize = 16;
/// How many bytes of disk a byte of the log's entries may take: in the log, in the store, and as much to spare.
const ENTRY_GROWTH: u64 = 4;

/// For the oracle's group and the map's, the term and index of an entry that it has committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OracleCommits {
    pub oracle: Option<(Term, u64)>,
    pub map: Option<(Term, u64)>,
}

impl OracleCommits {
    #[must_use]
    pub fn raised_to(self, other: Self) -> Self {
        Self {
            oracle: self.oracle.max(other.oracle),
            map: self.map.max(other.map),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub profile: Profile,
    pub boot: BootId,
    /// Such as `0.3.0`.
    pub release: String,
    pub versions: VersionRange,
    /// The version with which its folder is marked, if it has one.
    pub format: Option<ClusterVersion>,
    /// How many threads it has for shards or for clients.
    pub threads: u8,
    /// `None` until its disk, or else an oracle, has told it.
    pub cluster: Option<ClusterId>,
    /// Of a data node's or a coordinator's copy of the map. Zero if it has none.
    pub map_version: u64,
    /// That in which it speaks.
    pub generation: Generation,
    /// The latest that it has saved, its shards have logged, or the answers to its heartbeats have told of.
    pub oracle_commits: OracleCommits,
    /// What the node is waiting for, until it has started.
    pub starting: Option<String>,
    pub replicas: Vec<ReplicaStatus>,
    pub shards: Vec<ShardReport>,
    pub sickness: Option<Sickness>,
    /// The peers that it has been trying, and failing, to reach directly.
    pub unreachable: Vec<Address>,
    pub vitals: Vitals,
}

impl Report {
    pub fn replica(&self, group: GroupId) -> Option<&ReplicaStatus> {
        self.replicas.iter().find(|replica| replica.group == group)
    }

    /// Whether either of the two fails to reach the other directly.
    pub fn is_cut_from(&self, other: &Self) -> bool {
        self.unreachable.contains(&other.profile.address)
            || other.unreachable.contains(&self.profile.address)
    }

    /// Whether it leads `shard`, and has its rows.
    pub fn serves(&self, shard: ShardId) -> bool {
        (self.replica(shard.into())).is_some_and(|it| it.role == multiraft::Role::Leader)
            && (self.shards.iter()).any(|it| it.shard == shard && it.slots.is_some())
    }

    /// Its replica of `shard`, if that has a log and cannot say which slots it holds. Its store may never
    /// have been flushed, and with no leader it applies none of its log.
    pub fn unread_copy(&self, shard: ShardId) -> Option<&ReplicaStatus> {
        let is_unread = (self.shards.iter()).any(|it| it.shard == shard && it.slots.is_none());
        (self.replica(shard.into())).filter(|it| it.remnant.is_some() && is_unread)
    }

    /// Whether it has an [unopened](ShardReport::unopened) copy of `shard`.
    pub fn keeps_old_copy(&self, shard: ShardId) -> bool {
        self.replica(shard.into()).is_none() && self.shards.iter().any(|it| it.shard == shard)
    }

    /// Whether it leads `group`, which has a majority and yet needs `ledgerline recover`.
    pub(crate) fn awaits_an_order(&self, group: GroupId) -> bool {
        (self.shards.iter()).any(|it| it.awaits_an_order() && group == it.shard.into())
    }
}

#[derive(Clone)]
pub struct Reporter(Rc<State>);

type MapSource = Box<dyn Fn() -> Rc<ClusterMap>>;

struct State {
    profile: Profile,
    boot: BootId,
    versions: VersionRange,
    format: Cell<Option<ClusterVersion>>,
    threads: u8,
    outages: Outages,
    generation: LatestGeneration,
    bulletin: Bulletin,
    cluster: Cell<Option<ClusterId>>,
    oracle_commits: Cell<OracleCommits>,
    resolved_in_logs: RefCell<BTreeMap<ShardId, Timestamp>>,
    map: RefCell<Option<MapSource>>,
    starting: RefCell<Option<String>>,
    vitals: RefCell<Vitals>,
    medium: OnceCell<Rc<dyn storage::Medium>>,
    holdings: OnceCell<Rc<dyn Holdings>>,
}

impl Reporter {
    pub fn serve(
        host: &Host,
        server: &Server,
        links: &Links,
        profile: Profile,
        versions: VersionRange,
        threads: u8,
    ) -> Self {
        let reporter = Self(Rc::new(State {
            profile,
            boot: BootId(host.random()),
            versions,
            format: Cell::default(),
            threads,
            outages: links.outages(),
            generation: links.generation().clone(),
            bulletin: Bulletin::default(),
            cluster: Cell::default(),
            oracle_commits: Cell::default(),
            resolved_in_logs: RefCell::default(),
            map: RefCell::default(),
            starting: RefCell::new(Some("it is starting".into())),
            vitals: RefCell::default(),
            medium: OnceCell::new(),
            holdings: OnceCell::new(),
        }));
        let this = reporter.clone();
        server.serve(move |AskReport| {
            let this = this.clone();
            async move { this.report().await }
        });
        let this = reporter.clone();
        server.on_request(move |AskMap { above }, responder| {
            responder.reply(&this.map().filter(|map| map.version() > above));
        });
        let this = reporter.clone();
        server.serve(move |Vouch { boot }| this.clone().vouch(boot));
        let this = reporter.clone();
        server.serve(move |order| this.clone().recover(order));
        reporter
    }

    pub fn profile(&self) -> &Profile {
        &self.0.profile
    }

    pub fn boot(&self) -> BootId {
        self.0.boot
    }

    pub fn bulletin(&self) -> &Bulletin {
        &self.0.bulletin
    }

    /// Says why the node cannot start yet: to anyone who asks, and once in its log.
    pub fn waiting(&self, reason: impl Display) {
        let reason = reason.to_string();
        if self.0.starting.replace(Some(reason.clone())).as_ref() != Some(&reason) {
            tracing::info!("waiting: {reason}");
        }
    }

    pub fn versions(&self) -> VersionRange {
        self.0.versions
    }

    pub fn format(&self) -> Option<ClusterVersion> {
        self.0.format.get()
    }

    pub fn note_format(&self, format: ClusterVersion) {
        self.0.format.update(|it| it.max(Some(format)));
    }

    pub fn note_vitals(&self, vitals: Vitals) {
        self.0.vitals.replace(vitals);
    }

    /// Each report will say how the node's disk is.
    pub fn watch(&self, medium: Rc<dyn storage::Medium>) {
        assert!(self.0.medium.set(medium).is_ok(), "a node has one disk");
    }

    /// `None` for a node with no store.
    pub fn compactions(&self) -> Option<storage::Compactions> {
        Some(self.0.medium.get()?.compactions())
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.0.cluster.get()
    }

    pub fn note_cluster(&self, cluster: ClusterId) {
        self.0.cluster.set(Some(cluster));
    }

    pub fn note_oracle_commits(&self, heard: OracleCommits) {
        self.0.oracle_commits.update(|it| it.raised_to(heard));
    }

    /// As the node starts. These count for as long as a replica has heard of no leader.
    pub fn note_resolved_in_logs(&self, resolved: BTreeMap<ShardId, Timestamp>) {
        self.0.resolved_in_logs.replace(resolved);
    }

    /// The latest entry that the map's group is known to have committed.
    pub fn map_position(&self) -> Option<(Term, u64)> {
        self.0.oracle_commits.get().map
    }

    /// What this node's own replicas have applied, if it is an oracle.
    pub(crate) fn own_commits(&self) -> OracleCommits {
        let applied = |group| self.0.holdings.get()?.last_applied(group);
        OracleCommits {
            oracle: applied(GroupId::ORACLE),
            map: applied(GroupId::MAP),
        }
    }

    /// Gives the reporter the way to the newest version of the map that this node has.
    pub fn offer_map(&self, map: impl Fn() -> Rc<ClusterMap> + 'static) {
        self.note_cluster(map().cluster());
        self.0.map.replace(Some(Box::new(map)));
    }

    pub(crate) fn map(&self) -> Option<Rc<ClusterMap>> {
        self.0.map.borrow().as_ref().map(|map| map())
    }

    pub fn started(&self, holdings: Option<Rc<dyn Holdings>>) {
        self.0.starting.take();
        if let Some(holdings) = holdings {
            assert!(self.0.holdings.set(holdings).is_ok(), "a node starts once");
        }
        self.heed_room();
        let Profile { name, role, .. } = self.profile();
        tracing::debug!(name, %role, "started");
    }

    /// Each replica is looked at after the node has been seen to be in the report's generation. So one
    /// that says that it is fenced has all that the replicas did before.
    pub async fn report(&self) -> Report {
        let (generation, starting) = (self.0.generation.get(), self.0.starting.borrow().clone());
        let map_version = self.map().map_or(0, |map| map.version());
        let Inventory { replicas, shards } = self.inventory().await;
        let mut unreachable = self.0.outages.peers();
        unreachable.truncate(MAX_UNREACHABLE);
        let mut report = Report {
            profile: self.0.profile.clone(),
            boot: self.0.boot,
            release: env!("CARGO_PKG_VERSION").into(),
            versions: self.versions(),
            format: self.format(),
            threads: self.0.threads,
            cluster: self.0.cluster.get(),
            map_version,
            generation,
            oracle_commits: self.0.oracle_commits.get().raised_to(relied_on_by(&shards)),
            starting,
            replicas,
            shards,
            sickness: self.commons().and_then(Commons::sickness),
            unreachable,
            vitals: self
                .bulletin()
                .with_warnings(self.0.vitals.borrow().clone()),
        };
        if let Some(medium) = self.0.medium.get() {
            report.add_state_of(&**medium);
            self.bulletin().note_disk(report.headroom());
        }
        self.heed_room();
        self.allow_log_tails(&report);
        report
    }

    /// Lets a data node that can watch its free space keep long logs for replicas that are away. A log that is
    /// larger than its shard's rows would take longer to send than they would.
    fn allow_log_tails(&self, report: &Report) {
        if let (Some(_), Some(commons)) = (report.vitals.disk, self.commons()) {
            let row_bytes = (report.shards.iter()).fold(0, |sum, it| it.bytes.saturating_add(sum));
            commons.allow_log_tails(row_bytes / report.shards.len().max(1) as u64);
        }
    }

    /// Keeps a data node's replicas from filling its disk. Claims do not count here, since only further
    /// entries could release them.
    fn heed_room(&self) {
        let (crate::Role::Data, Some(medium), Some(commons)) =
            (self.0.profile.role, self.0.medium.get(), self.commons())
        else {
            return;
        };
        let free_bytes = (medium.space_once_flushed()).map_or(u64::MAX, |it| it.free_bytes);
        let floor_bytes = storage::Floor::Last.bytes(medium.account().reserve_bytes()) / 2;
        // Once the cluster is full, every replica is needed for the drops and rollbacks that make room.
        commons.set_out_of_room(
            free_bytes < floor_bytes
                && self.bulletin().cluster_room() < crate::Room::Full
                && !base::planted!("follow-until-the-disk-is-full"),
        );
        commons.allow_catching_up(free_bytes.saturating_sub(floor_bytes / 2) / ENTRY_GROWTH);
    }

    pub fn commons(&self) -> Option<&Commons> {
        self.0.holdings.get().map(|it| it.commons())
    }

    async fn inventory(&self) -> Inventory {
        let Some(holdings) = self.0.holdings.get() else {
            return Inventory::default();
        };
        let mut inventory = holdings.inventory().await;
        for replica in inventory.replicas.iter().filter(|it| it.remnant.is_some()) {
            if let Some(shard) =
                (inventory.shards.iter_mut()).find(|it| replica.group == it.shard.into())
                && let Some(logged) = self.0.resolved_in_logs.borrow().get(&shard.shard)
            {
                shard.timeline.resolved = shard.timeline.resolved.max(*logged);
            }
        }
        inventory
    }

    async fn vouch(self, boot: BootId) -> Option<Vec<Result<(), VouchError>>> {
        match self.0.holdings.get() {
            _ if boot != self.0.boot => None,
            Some(holdings) => Some(holdings.vouch_for_all().await),
            None => Some(Vec::new()),
        }
    }

    async fn recover(self, Recover { boot, group, order }: Recover) -> bool {
        match self.0.holdings.get().filter(|_| boot == self.0.boot) {
            Some(holdings) => holdings.recover(group, order).await,
            None => false,
        }
    }
}

fn relied_on_by(shards: &[ShardReport]) -> OracleCommits {
    let oracle = shards.iter().filter_map(|it| it.oracle_position).max();
    let (oracle, map) = (oracle.map(|it| (it.term, it.index)), None);
    OracleCommits { oracle, map }
}
