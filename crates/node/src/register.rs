//! Keeps the register of reinstatements: the oracles for the shards, and the data nodes for the oracles.
//!
//! A group needs the register when it has no leader, and the map may have none either. So it is no Raft
//! group's state. A candidacy is written to *every* keeper, and read from *most of one group's* nodes:
//!
//! - With one node down, which is a member of the group, all of its keepers are up, so it can write.
//! - While any of the keepers' own groups can serve, as with a zone down, a replica that restarts can read.
//! - A keeper's own disk may be old, but not the disks of most of a group, so some answer has the entry.
//!
//! Entries only rise. A node reads them all when it starts, and passes them on now and then, for keepers
//! that had been given up for lost.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{ClusterId, GroupId, Host, NodeId, Signal, codec};
use futures_util::future::join;
use futures_util::stream::{FuturesUnordered, StreamExt};
use multiraft::{Candidacy, Commons, Errand};
use placement::messages::TIMEOUT;
use placement::{ClusterMap, NodeInfo, Reporter, Role, Standing, Survey};
use rpc::{Links, Method, Server};
use serde::{Deserialize, Serialize};
use storage::{DiskError, Durability, Log, LogChange};

use crate::founding::Notary;

/// The pause before errands that are left are tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const CATCH_UP_PAUSE: Duration = Duration::from_secs(1);
const GOSSIP_PAUSE: Duration = Duration::from_secs(10);

/// The greatest candidacy of each group that has had one.
type Entries = BTreeMap<GroupId, Candidacy>;

/// Has a keeper sync these entries. It replies with all that it has synced, if it is of that cluster.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Merge(ClusterId, Entries);

impl rpc::Message for Merge {
    const METHOD: Method = Method::Reinstatements;
}

impl rpc::Request for Merge {
    type Reply = Option<Entries>;
}

/// Who keeps the register for this node's groups.
pub(crate) enum Keepers {
    Oracles(placement::Client),
    /// Those of the newest map that a survey finds, since this oracle's own may be far behind.
    DataNodes(Rc<Notary>),
}

pub(crate) struct Register {
    host: Host,
    links: Links,
    log: Rc<dyn Log>,
    known: RefCell<Entries>,
    synced: RefCell<Entries>,
    grown: Signal,
    /// A new data node may be named for a shard at once, so it answers nobody until it has caught up.
    is_new: Cell<bool>,
}

impl Register {
    /// Answers from now on, since a data node cannot join until the oracles have read from it.
    pub fn serve(
        host: &Host,
        links: &Links,
        server: &Server,
        reporter: &Reporter,
        log: Rc<dyn Log>,
        is_new: bool,
    ) -> Result<Rc<Self>, DiskError> {
        let damaged = |error| DiskError(format!("the register of reinstatements holds {error}"));
        let entries: Entries = match log.recover(GroupId::REINSTATEMENTS)?.record {
            Some(record) => codec::decode(&record).map_err(damaged)?,
            None => Entries::new(),
        };
        let register = Rc::new(Self {
            host: host.clone(),
            links: links.clone(),
            log,
            known: entries.clone().into(),
            synced: entries.into(),
            grown: Signal::default(),
            is_new: is_new.into(),
        });
        let (this, reporter) = (register.clone(), reporter.clone());
        server.serve(move |Merge(cluster, entries)| {
            let may_answer = reporter.cluster() == Some(cluster) && !this.is_new.get();
            let this = may_answer.then(|| this.clone());
            async move { Some(this?.merge(entries).await) }
        });
        Ok(register)
    }

    /// Reads what this node's disk may lack, being new, wiped or old.
    pub async fn catch_up(self: Rc<Self>, keepers: Keepers) {
        while !base::planted!("tell-no-new-keeper") && self.visit(&keepers, &[]).await.is_none() {
            self.host.sleep(CATCH_UP_PAUSE).await;
        }
        self.is_new.set(false);
    }

    /// Runs the errands of this node's replicas, and passes on what it keeps for others.
    pub async fn run(self: Rc<Self>, commons: Arc<Commons>, keepers: Keepers) {
        let errands = async {
            loop {
                self.visit(&keepers, &commons.errands().unfinished().await)
                    .await;
                self.host.sleep(RETRY_PAUSE).await;
            }
        };
        let gossip = async {
            self.grown
                .wait_until(|| !self.synced.borrow().is_empty())
                .await;
            while !base::planted!("tell-no-new-keeper") {
                self.host.sleep(GOSSIP_PAUSE).await;
                self.visit(&keepers, &[]).await;
            }
        };
        join(errands, gossip).await.0
    }

    /// Exchanges entries with each keeper, and finishes the errands for which enough have answered.
    /// Returns `None` if too few did for a read.
    async fn visit(&self, keepers: &Keepers, errands: &[Arc<Errand>]) -> Option<()> {
        let (map, role) = match keepers {
            Keepers::Oracles(placement) => (placement.map(), Role::Oracle),
            Keepers::DataNodes(notary) => {
                let survey = Survey::take(&self.links, &notary.oracles()).await.ok()?;
                (survey.map.filter(|it| it.is_established())?, Role::Data)
            }
        };
        let (keepers, groups) = (keepers_of(&map, role), groups_of(&map, role));
        let mut found = self.known.borrow().clone();
        let wanted = errands
            .iter()
            .filter_map(|it| Some((it.group, it.candidacy?)));
        raise(&mut found, wanted);
        let request = Merge(map.cluster(), found.clone());
        let ask = async |it: &NodeInfo| {
            (
                it.id,
                self.links
                    .to(&it.address)
                    .call(&request, TIMEOUT)
                    .await
                    .ok()
                    .flatten(),
            )
        };
        let mut replies = FuturesUnordered::from_iter(keepers.iter().map(|it| ask(it)));
        let (mut heard, mut is_read) = (Vec::new(), false);
        while let Some((keeper, reply)) = replies.next().await {
            heard.extend(reply.is_some().then_some(keeper));
            raise(&mut found, reply.into_iter().flatten());
            let is_most = 2 * heard.len() > keepers.len();
            // Fewer than most are enough, but the rest are given their time, in case more disks are old.
            is_read = groups.iter().any(|it| has_most_of(&heard, it))
                && (is_most || replies.is_empty() && !base::planted!("read-from-most-keepers"));
            let is_done = |it: &&Arc<Errand>| match it.candidacy {
                Some(_) if !base::planted!("register-with-most-keepers") => {
                    heard.len() == keepers.len()
                }
                _ => is_read,
            };
            for errand in errands.iter().filter(is_done) {
                errand.finish(found.get(&errand.group).copied());
            }
        }
        self.merge(found).await;
        is_read.then_some(())
    }

    async fn merge(&self, entries: Entries) -> Entries {
        raise(&mut self.known.borrow_mut(), entries);
        let known = self.known.borrow().clone();
        if known != *self.synced.borrow() {
            let record = LogChange::SetRecord(codec::encode(&known).into());
            let changes = vec![(GroupId::REINSTATEMENTS, record)];
            self.host
                .or_halt(self.log.write(changes, Durability::Synced).await);
            raise(&mut self.synced.borrow_mut(), known.clone());
            self.grown.notify();
        }
        known
    }
}

/// A node that has been given up keeps nothing, and nor does a spare oracle.
fn keepers_of(map: &ClusterMap, role: Role) -> Vec<&NodeInfo> {
    let oracles = map.oracle_membership();
    let keepers = map.nodes_of(role).filter(|it| {
        matches!(it.standing, Standing::Active | Standing::Draining)
            && (role == Role::Data || oracles.is_holder(it.id))
    });
    keepers.collect()
}

/// The nodes of each group that `role` holds. A new oracle counts once its groups have moved to it.
fn groups_of(map: &ClusterMap, role: Role) -> Vec<Vec<NodeId>> {
    let mut groups = if role == Role::Data {
        Vec::from_iter(map.shards().iter().map(|it| it.replicas.clone()))
    } else {
        let oracles = map.oracle_membership();
        let is_settled = |id: &NodeId| oracles.newcomers().all(|it| it.id != *id);
        vec![Vec::from_iter(
            oracles.holders().map(|it| it.id).filter(is_settled),
        )]
    };
    for group in &mut groups {
        group.retain(|it| map.node(*it).standing != Standing::Evicted);
    }
    groups
}

fn has_most_of(nodes: &[NodeId], group: &[NodeId]) -> bool {
    2 * group.iter().filter(|it| nodes.contains(it)).count() > group.len()
}

fn raise(entries: &mut Entries, others: impl IntoIterator<Item = (GroupId, Candidacy)>) {
    for (group, other) in others {
        let entry = entries.entry(group).or_insert(other);
        *entry = other.max(*entry);
    }
}
