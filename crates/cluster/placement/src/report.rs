//! How a node speaks for itself, from the moment it listens and whatever it is waiting for.

use std::cell::{Cell, OnceCell, RefCell};
use std::fmt::Display;
use std::rc::Rc;

use base::{Address, BootId, ClusterId, Generation, GroupId, Host, ShardId, Term, VersionRange};
use multiraft::{ReplicaStatus, Replicas, Sickness, VouchError};
use rpc::{LatestGeneration, Links, Outages, Server};
use serde::{Deserialize, Serialize};

use crate::messages::{AskMap, AskReport, Recover, Vouch};
use crate::{Bulletin, ClusterMap, Profile, ShardReport, Vitals};

/// A node that is cut off from a whole cluster names only this many of its peers.
const MAX_UNREACHABLE: usize = 16;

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
    pub versions: VersionRange,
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
        (self.shards.iter())
            .any(|it| (it.is_stranded || it.lacks_outcome) && group == it.shard.into())
    }
}

#[derive(Clone)]
pub struct Reporter(Rc<State>);

type MapSource = Box<dyn Fn() -> Rc<ClusterMap>>;

struct State {
    profile: Profile,
    boot: BootId,
    versions: VersionRange,
    outages: Outages,
    generation: LatestGeneration,
    bulletin: Bulletin,
    cluster: Cell<Option<ClusterId>>,
    oracle_commits: Cell<OracleCommits>,
    map: RefCell<Option<MapSource>>,
    starting: RefCell<Option<String>>,
    replicas: OnceCell<Replicas>,
    vitals: RefCell<Vitals>,
    shards: RefCell<Box<dyn Fn() -> Vec<ShardReport>>>,
}

impl Reporter {
    pub fn serve(
        host: &Host,
        server: &Server,
        links: &Links,
        profile: Profile,
        versions: VersionRange,
    ) -> Self {
        let reporter = Self(Rc::new(State {
            profile,
            boot: BootId(host.random()),
            versions,
            outages: links.outages(),
            generation: links.generation().clone(),
            bulletin: Bulletin::default(),
            cluster: Cell::default(),
            oracle_commits: Cell::default(),
            map: RefCell::default(),
            starting: RefCell::new(Some("it is starting".into())),
            replicas: OnceCell::new(),
            vitals: RefCell::default(),
            shards: RefCell::new(Box::new(Vec::new)),
        }));
        let this = reporter.clone();
        server.on_request(move |AskReport, responder| responder.reply(&this.report()));
        let this = reporter.clone();
        server.on_request(move |AskMap { above }, responder| {
            responder.reply(&this.map().filter(|map| map.version() > above));
        });
        let this = reporter.clone();
        server.on_request(move |Vouch { boot }, responder| {
            responder.reply(&(boot == this.0.boot).then(|| this.vouch()));
        });
        let this = reporter.clone();
        server.on_request(move |Recover { boot, group, order }, responder| {
            let replicas = this.0.replicas.get().filter(|_| boot == this.0.boot);
            let is_taken = replicas.is_some_and(|it| match this.report().awaits_an_order(group) {
                true => it.log_order(group, order),
                false => it.forced_recovery(group, order),
            });
            responder.reply(&is_taken);
        });
        reporter
    }

    pub fn profile(&self) -> &Profile {
        &self.0.profile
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

    pub fn note_vitals(&self, vitals: Vitals) {
        self.0.vitals.replace(vitals);
    }

    pub fn note_cluster(&self, cluster: ClusterId) {
        self.0.cluster.set(Some(cluster));
    }

    pub fn note_oracle_commits(&self, heard: OracleCommits) {
        self.0.oracle_commits.update(|it| it.raised_to(heard));
    }

    /// How far the oracles' logs must reach, to hold all that this data node has acted on.
    pub fn positions_relied_on(&self) -> OracleCommits {
        OracleCommits {
            map: self.0.oracle_commits.get().map,
            ..relied_on_by(&self.0.shards.borrow()())
        }
    }

    /// What this node's own replicas have applied, if it is an oracle.
    pub(crate) fn own_commits(&self) -> OracleCommits {
        let applied = |group| self.0.replicas.get()?.last_applied(group);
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

    /// Gives a data node's reporter the way to ask its shards how they are.
    pub fn report_shards(&self, reports: impl Fn() -> Vec<ShardReport> + 'static) {
        *self.0.shards.borrow_mut() = Box::new(reports);
    }

    pub fn started(&self, replicas: Option<Replicas>) {
        self.0.starting.take();
        if let Some(replicas) = replicas {
            assert!(self.0.replicas.set(replicas).is_ok(), "a node starts once");
        }
        let Profile { name, role, .. } = self.profile();
        tracing::debug!(name, %role, "started");
    }

    pub fn report(&self) -> Report {
        let replicas = self.0.replicas.get();
        let mut unreachable = self.0.outages.peers();
        unreachable.truncate(MAX_UNREACHABLE);
        let shards = self.0.shards.borrow()();
        Report {
            profile: self.0.profile.clone(),
            boot: self.0.boot,
            versions: self.0.versions,
            cluster: self.0.cluster.get(),
            map_version: self.map().map_or(0, |map| map.version()),
            generation: self.0.generation.get(),
            oracle_commits: self.0.oracle_commits.get().raised_to(relied_on_by(&shards)),
            starting: self.0.starting.borrow().clone(),
            replicas: replicas.map(Replicas::statuses).unwrap_or_default(),
            shards,
            sickness: replicas.and_then(Replicas::sickness),
            unreachable,
            vitals: self.0.vitals.borrow().clone(),
        }
    }

    fn vouch(&self) -> Vec<Result<(), VouchError>> {
        let Some(replicas) = self.0.replicas.get() else {
            return Vec::new();
        };
        let mut doubted = replicas.statuses();
        doubted.retain(ReplicaStatus::is_doubted);
        let groups = doubted.iter().map(|replica| replica.group);
        groups.map(|group| replicas.vouch(group)).collect()
    }
}

fn relied_on_by(shards: &[ShardReport]) -> OracleCommits {
    let oracle = shards.iter().filter_map(|it| it.oracle_position).max();
    let (oracle, map) = (oracle.map(|it| (it.term, it.index)), None);
    OracleCommits { oracle, map }
}
