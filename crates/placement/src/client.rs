//! A node's side of the map: it joins, and then its heartbeats keep its copy fresh.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, Host, NodeId, Signal};
use rpc::Links;

use crate::messages::{Heartbeat, JOIN_PATIENCE, Join, PATIENCE, Setback};
use crate::{ClusterMap, ClusterStatus, Membership, Refusal, Reporter, Survey, Unavailable};

pub(crate) const HEARTBEAT: Duration = Duration::from_millis(500);
/// The pause between tries while the node is kept waiting, to join or for founding to end.
const EAGER_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Client(Rc<State>);

struct State {
    id: NodeId,
    links: Links,
    map: RefCell<Rc<ClusterMap>>,
    changed: Signal,
}

impl Client {
    /// Asks to join for as long as it takes, through any of the oracles at `seeds`.
    pub async fn join(
        host: &Host,
        links: &Links,
        reporter: &Reporter,
        seeds: &[Address],
        membership: Option<Membership>,
    ) -> Result<Self, Refusal> {
        let mut oracles = seeds.to_vec();
        let (id, map) = loop {
            let report = reporter.report();
            match apply(links, &mut oracles, &Join { report, membership }).await {
                Ok(admitted) => break admitted,
                Err(Some(Setback::Refused(refusal))) => return Err(refusal),
                Err(Some(setback)) => reporter.waiting(setback),
                Err(None) => reporter.waiting(Unavailable),
            }
            host.sleep(EAGER_PAUSE).await;
        };
        links.set_cluster(map.cluster());
        let client = Self::of(links, id, map);
        host.spawn(client.clone().beat(host.clone(), reporter.clone()));
        Ok(client)
    }

    /// A copy for another thread of a node that has joined. It sends no heartbeats, and so keeps
    /// this version, which is enough for as long as shards stay where they are laid out.
    pub fn beside(links: &Links, id: NodeId, map: ClusterMap) -> Self {
        Self::of(links, id, map.into())
    }

    fn of(links: &Links, id: NodeId, map: Rc<ClusterMap>) -> Self {
        Self(Rc::new(State {
            id,
            links: links.clone(),
            map: RefCell::new(map),
            changed: Signal::default(),
        }))
    }

    pub fn membership(&self) -> Membership {
        Membership {
            cluster: self.map().cluster(),
            node: self.0.id,
        }
    }

    /// The newest version that this node has seen.
    pub fn map(&self) -> Rc<ClusterMap> {
        self.0.map.borrow().clone()
    }

    /// Waits for a version of which `holds` is true.
    pub async fn map_when(&self, holds: impl Fn(&ClusterMap) -> bool) -> Rc<ClusterMap> {
        let found = || Some(self.map()).filter(|map| holds(map));
        self.0.changed.wait_for(found).await
    }

    pub async fn status(&self) -> Result<ClusterStatus, Unavailable> {
        let survey = Survey::take(&self.0.links, &self.map().oracles()).await?;
        Ok(survey.status())
    }

    /// Sends heartbeats to one oracle for as long as it leads, and then tries the next.
    async fn beat(self, host: Host, reporter: Reporter) {
        for oracle in self.map().oracles().iter().cycle() {
            let link = self.0.links.to(oracle);
            loop {
                let (report, version) = (reporter.report(), self.map().version());
                let heartbeat = Heartbeat { report, version };
                let Ok(Ok(newer)) = link.call(&heartbeat, PATIENCE).await else {
                    break;
                };
                if let Some(map) = newer.filter(|map| map.version() > version) {
                    self.0.map.replace(map);
                    self.0.changed.notify();
                }
                let is_established = self.map().is_established();
                let pause = if is_established {
                    HEARTBEAT
                } else {
                    EAGER_PAUSE
                };
                host.sleep(pause).await;
            }
            host.sleep(EAGER_PAUSE).await;
        }
    }
}

/// Asks each oracle once, and learns of the others. Fails with the most telling answer, if any.
async fn apply(
    links: &Links,
    oracles: &mut Vec<Address>,
    join: &Join,
) -> Result<(NodeId, Rc<ClusterMap>), Option<Setback>> {
    let mut best = None;
    for oracle in oracles.clone() {
        let Ok(reply) = links.to(&oracle).call(join, JOIN_PATIENCE).await else {
            continue;
        };
        *oracles = reply.oracles;
        match reply.outcome {
            Ok(admitted) => return Ok(admitted),
            // One oracle that has lost its disk must not make the cluster look unfounded.
            Err(Setback::NotFounded) => best = best.or(Some(Setback::NotFounded)),
            Err(Setback::NotLeader) => best = Some(Setback::NotLeader),
            Err(from_the_leader) => return Err(Some(from_the_leader)),
        }
    }
    Err(best)
}
