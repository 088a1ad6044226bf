//! How a node speaks for itself, from the moment it listens and whatever it is waiting for.

use std::cell::{Cell, OnceCell, RefCell};
use std::fmt::Display;
use std::rc::Rc;

use base::{Address, BootId, ClusterId, Generation, GroupId, Host, ShardId, Term};
use multiraft::{ReplicaStatus, Replicas, Sickness, VouchError};
use rpc::{LatestGeneration, Links, Outages, Server};
use serde::{Deserialize, Serialize};

use crate::messages::{AskMap, AskReport, Recover, Vouch};
use crate::{ClusterMap, Profile, ShardReport};

/// A node that is cut off from a whole cluster names only this many of its peers.
const MAX_UNREACHABLE: usize = 16;

/// For the oracle's group and the map's, the term and index of an entry that it has committed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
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
    /// `None` until its disk, or else an oracle, has told it.
    pub cluster: Option<ClusterId>,
    /// Of a data node's or a coordinator's copy of the map. Zero if it has none.
    pub map_version: u64,
    /// The latest that it has heard of, which may be later than its map's.
    pub generation: Generation,
    /// The latest that the answers to its heartbeats have told of.
    pub oracle_commits: OracleCommits,
    /// What the node is waiting for, until it has started.
    pub starting: Option<String>,
    pub replicas: Vec<ReplicaStatus>,
    pub shards: Vec<ShardReport>,
    pub sickness: Option<Sickness>,
    /// The peers that it has been trying, and failing, to reach directly.
    pub unreachable: Vec<Address>,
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

    pub(crate) fn leads_stranded_heir(&self, group: GroupId) -> bool {
        (self.shards.iter()).any(|it| it.is_stranded && group == it.shard.into())
    }
}

#[derive(Clone)]
pub struct Reporter(Rc<State>);

type MapSource = Box<dyn Fn() -> Rc<ClusterMap>>;

struct State {
    profile: Profile,
    boot: BootId,
    outages: Outages,
    generation: LatestGeneration,
    cluster: Cell<Option<ClusterId>>,
    oracle_commits: Cell<OracleCommits>,
    map: RefCell<Option<MapSource>>,
    starting: RefCell<Option<String>>,
    replicas: OnceCell<Replicas>,
    shards: RefCell<Box<dyn Fn() -> Vec<ShardReport>>>,
}

impl Reporter {
    pub fn serve(host: &Host, server: &Server, links: &Links, profile: Profile) -> Self {
        let reporter = Self(Rc::new(State {
            profile,
            boot: BootId(host.random()),
            outages: links.outages(),
            generation: links.generation().clone(),
            cluster: Cell::default(),
            oracle_commits: Cell::default(),
            map: RefCell::default(),
            starting: RefCell::new(Some("it is starting".into())),
            replicas: OnceCell::new(),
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
            let is_taken =
                replicas.is_some_and(|it| match this.report().leads_stranded_heir(group) {
                    true => it.log_order(group, order),
                    false => it.salvage(group, order),
                });
            responder.reply(&is_taken);
        });
        reporter
    }

    pub fn profile(&self) -> &Profile {
        &self.0.profile
    }

    /// Says why the node cannot start yet: to anyone who asks, and once in its log.
    pub fn waiting(&self, reason: impl Display) {
        let reason = reason.to_string();
        if self.0.starting.replace(Some(reason.clone())).as_ref() != Some(&reason) {
            tracing::info!("waiting: {reason}");
        }
    }

    pub fn note_cluster(&self, cluster: ClusterId) {
        self.0.cluster.set(Some(cluster));
    }

    pub(crate) fn note_oracle_commits(&self, heard: OracleCommits) {
        self.0.oracle_commits.update(|it| it.raised_to(heard));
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
        Report {
            profile: self.0.profile.clone(),
            boot: self.0.boot,
            cluster: self.0.cluster.get(),
            map_version: self.map().map_or(0, |map| map.version()),
            generation: self.0.generation.get(),
            oracle_commits: self.0.oracle_commits.get(),
            starting: self.0.starting.borrow().clone(),
            replicas: replicas.map(Replicas::statuses).unwrap_or_default(),
            shards: self.0.shards.borrow()(),
            sickness: replicas.and_then(Replicas::sickness),
            unreachable,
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
