//! A node's side of the map: it joins, and then its heartbeats keep its copy fresh.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, Generation, Host, NodeId, SharedCell, Signal};
use futures_util::future::select_ok;
use rpc::{CallError, Links, Server};

use crate::edition::{Edition, Update};
use crate::map::MAX_WITNESSES;
use crate::messages::{
    AskIncarnation, AskMap, Heartbeat, JOIN_TIMEOUT, Join, News, Setback, TIMEOUT,
};
use crate::room::{Room, SharedRoom};
use crate::{
    ClusterMap, ClusterStatus, Incarnation, Membership, NodeInfo, Refusal, Reporter, Role, Survey,
    Unavailable,
};

pub(crate) const HEARTBEAT: Duration = Duration::from_millis(500);
/// The pause between tries while the node is kept waiting: to join, for founding to end, or for
/// the next step of a move or split.
const EAGER_PAUSE: Duration = Duration::from_millis(100);
/// With no heartbeat answered for this long, the oracles may all have been replaced.
const LOST_TOUCH: Duration = Duration::from_secs(3);
/// More heartbeats than a leader answers between being deposed and finding out.
const MAX_DENIALS: u32 = 4;
/// The same for a data node, whose heartbeats may be eager, and whose restart costs more.
const MAX_OLDER_ANSWERS: u32 = 20;

#[derive(Clone)]
pub struct Client(Rc<State>);

struct State {
    id: NodeId,
    host: Host,
    links: Links,
    edition: SharedCell<Edition>,
    changed: Signal,
    direct_peers: Cell<usize>,
    room: SharedRoom,
}

impl Client {
    /// Asks to join for as long as it takes, through any of the oracles at `seeds`.
    pub async fn join(
        host: &Host,
        links: &Links,
        server: &Server,
        reporter: &Reporter,
        seeds: &[Address],
        membership: Option<Membership>,
    ) -> Result<Self, Refusal> {
        let (mut oracles, mut pause) = (seeds.to_vec(), EAGER_PAUSE);
        let (id, map) = loop {
            let report = reporter.report().await;
            let join = Join { report, membership };
            match apply(links, &mut oracles, &mut pause, &join).await {
                Ok((id, map)) => match superseding(links, reporter, &map).await {
                    Some(restored) => oracles = restored.oracles(),
                    None => break (id, map),
                },
                Err(Some(Setback::Refused(refusal))) => return Err(refusal),
                Err(Some(setback)) => reporter.waiting(setback),
                Err(None) => reporter.waiting(Unavailable),
            }
            host.sleep(pause).await;
        };
        links.set_cluster(map.cluster());
        let client = Self::of(host, links, id, map, SharedRoom::default());
        let this = client.clone();
        server.on_request(move |News { update }, responder| {
            this.absorb(update);
            responder.reply(&this.map().version());
        });
        let this = client.clone();
        reporter.offer_map(move || this.map());
        host.spawn(client.clone().beat(reporter.clone()));
        if reporter.profile().role == Role::Coordinator {
            host.spawn(client.clone().confirm_admission());
        }
        Ok(client)
    }

    pub(crate) fn of(
        host: &Host,
        links: &Links,
        id: NodeId,
        map: Rc<ClusterMap>,
        room: SharedRoom,
    ) -> Self {
        map.enforce(host);
        let state = Rc::new(State {
            id,
            host: host.clone(),
            links: links.clone(),
            edition: SharedCell::new(Edition::new(map)),
            changed: Signal::default(),
            direct_peers: Cell::new(usize::MAX),
            room,
        });
        let client = Rc::downgrade(&state);
        links.set_relays(move |peer| {
            (client.upgrade()).map_or(Vec::new(), |it| Self(it).map().relays(id, peer))
        });
        let client = Self(state);
        client.shape_links();
        client
    }

    /// From now on, a coordinator's links go through their [usual relays](ClusterMap::usual_relays).
    pub fn use_relays(&self, direct_peers: usize) {
        self.0.direct_peers.set(direct_peers);
        self.shape_links();
    }

    fn shape_links(&self) {
        let (map, links) = (self.map(), &self.0.links);
        links.set_data_nodes(map.active(Role::Data).count());
        links.set_stretched(!map.regions().is_empty());
        links.set_usual_relays(map.usual_relays(self.0.id, self.0.direct_peers.get()));
    }

    pub fn membership(&self) -> Membership {
        Membership {
            cluster: self.map().cluster(),
            node: self.0.id,
        }
    }

    /// The newest version that this node has seen.
    pub fn map(&self) -> Rc<ClusterMap> {
        self.0.edition.borrow().map().clone()
    }

    /// How near the cluster's disks are to full, as last heard.
    pub fn room(&self) -> Room {
        self.0.room.get()
    }

    pub(crate) fn shared_room(&self) -> SharedRoom {
        self.0.room.clone()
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

    /// What the last recovery decided, from the first oracle to answer that has reached the `present`
    /// generation and is not fenced. `None` if none answers so.
    pub async fn incarnation(&self, present: Generation) -> Option<Incarnation> {
        let map = self.map();
        let is_current = |it: &Incarnation| {
            it.cluster == map.cluster() && it.generation >= present && !it.generation.is_fenced()
        };
        let ask = |oracle| {
            let call = self.0.links.to(&oracle).call(&AskIncarnation, TIMEOUT);
            Box::pin(async move { call.await.ok().flatten().filter(is_current).ok_or(()) })
        };
        let answer = select_ok(map.oracles().into_iter().map(ask)).await;
        answer.ok().map(|(incarnation, _slower)| incarnation)
    }

    pub(crate) fn absorb(&self, update: Update) {
        if matches!(&update, Update::StepsFrom(from, _) if self.map().contradicts(*from))
            && !base::planted!("apply-steps-to-any-map")
        {
            self.leave_a_lost_map();
        }
        let before = self.map().version();
        if let Err(error) = self.0.edition.borrow_mut().absorb(update) {
            tracing::warn!(%error, "cannot follow a change to the cluster map");
        }
        if let Some(refusal) = self.map().find_node(self.0.id).and_then(Refusal::of) {
            self.0.host.halt(refusal);
        }
        if self.map().version() > before {
            self.map().enforce(&self.0.host);
            self.shape_links();
            self.0.changed.notify();
        }
    }

    /// Waits until this copy is newer than `version`, and returns what that one lacks.
    pub(crate) async fn update_for(&self, version: u64) -> Update {
        let update = || self.0.edition.borrow().update_for(version);
        self.0.changed.wait_for(update).await
    }

    /// The oracles that admitted a coordinator may be cut off, and then be given up. The restored map
    /// would not list it, and nobody would come to tell it. So it asks the data nodes in turn until one
    /// has the version that admitted it, which a recovery will find there, or else a restored one.
    async fn confirm_admission(self) {
        let above = self.map().version().saturating_sub(1);
        for turn in 0.. {
            self.0.host.sleep(HEARTBEAT).await;
            let map = self.map();
            let count = map.nodes_of(Role::Data).count().max(1);
            let Some(witness) = map.nodes_of(Role::Data).nth(turn % count) else {
                continue;
            };
            let link = self.0.links.to(&witness.address);
            if let Ok(Some(theirs)) = link.call(&AskMap { above }, TIMEOUT).await
                && theirs.cluster() == map.cluster()
            {
                let is_restored = theirs.recovered_at() > self.map().recovered_at();
                if is_restored && !base::planted!("take-admission-on-trust") {
                    self.absorb(Update::Whole(Rc::unwrap_or_clone(theirs).into()));
                }
                return;
            }
        }
    }

    /// A node may know of no oracles but those that a recovery gave up, or that were replaced while it was
    /// away. So it asks the data nodes which are left.
    async fn fetch_restored_map(&self) {
        let map = self.map();
        let (ours, above) = (&map, map.version());
        let ask = |witness: &NodeInfo| {
            let link = self.0.links.to(&witness.address);
            let call = link.call(&AskMap { above }, TIMEOUT);
            Box::pin(async move {
                let theirs = call.await.ok().flatten();
                let theirs = theirs.filter(|it| it.cluster() == ours.cluster());
                let oracles = |it: &ClusterMap| (it.recovered_at(), it.oracle_membership_version());
                (theirs.filter(|it| oracles(it) > oracles(ours))).ok_or(())
            })
        };
        let mut witnesses = Vec::from_iter(map.nodes_of(Role::Data));
        let first = self.0.host.random() as usize % witnesses.len().max(1);
        witnesses.rotate_left(first);
        let calls = Vec::from_iter(witnesses.into_iter().take(MAX_WITNESSES).map(ask));
        if !calls.is_empty()
            && let Ok((restored, _slower)) = select_ok(calls).await
        {
            self.absorb(Update::Whole(Rc::unwrap_or_clone(restored).into()));
        }
    }

    /// Sends heartbeats to one oracle for as long as it leads, and then tries the next.
    async fn beat(self, reporter: Reporter) {
        let (mut spacing, generation) = (Duration::ZERO, self.0.links.generation());
        // The last generation in which an oracle was found to be.
        let (mut confirmed, mut denials) = (generation.get(), 0);
        let mut last_answer = self.0.host.now();
        for turn in 0.. {
            if self.0.host.now() - last_answer > LOST_TOUCH
                && !base::planted!("ask-only-the-known-oracles")
            {
                self.fetch_restored_map().await;
                last_answer = self.0.host.now();
            }
            let oracles = self.map().oracles();
            // The last is the likeliest to lead the map.
            let link = self
                .0
                .links
                .to(&oracles[oracles.len() - 1 - turn % oracles.len()]);
            let mut older_answers = 0;
            loop {
                if confirmed < generation.get() {
                    self.fetch_restored_map().await;
                }
                let heartbeat = self.heartbeat(&reporter).await;
                let reply = match link.call(&heartbeat, TIMEOUT).await {
                    Ok(Ok(reply)) => reply,
                    Err(CallError::Barred) => self.0.host.halt(Refusal::Removed),
                    _ => break,
                };
                (spacing, last_answer) = (reply.spacing, self.0.host.now());
                reporter.note_oracle_commits(reply.commits);
                self.count_if_older(&mut older_answers, &heartbeat, reply.update.as_ref());
                if let Some(update) = reply.update {
                    self.absorb(update);
                }
                confirmed = reply.generation;
                if confirmed < generation.get() {
                    break;
                }
                reporter.bulletin().want(reply.last_commit);
                denials = if reply.is_listed { 0 } else { denials + 1 };
                if denials >= MAX_DENIALS {
                    self.leave_a_lost_past(reporter.profile().role);
                }
                let is_awaited = !self.map().is_established() || self.map().is_busy(self.0.id);
                reply.room.into_iter().for_each(|it| self.0.room.set(it));
                reporter.bulletin().note_cluster_room(self.room());
                let is_tight = self.room().max(heartbeat.report.room()) > Room::Ample;
                let pause = if is_awaited || is_tight {
                    EAGER_PAUSE
                } else {
                    HEARTBEAT
                };
                self.0.host.sleep(pause.max(spacing)).await;
            }
            // A crowd must not fall upon oracles that are holding an election.
            let pause = spacing / oracles.len() as u32;
            self.0.host.sleep(pause.max(EAGER_PAUSE)).await;
        }
    }

    /// Keeps the `count` of answers in a row from a leader that lacks the version of the `heartbeat`.
    /// Oracles that a recovery has given up do not count.
    fn count_if_older(&self, count: &mut u32, heartbeat: &Heartbeat, answer: Option<&Update>) {
        let older = self.map().recovered_at().unwrap_or(0)..heartbeat.version;
        *count = match answer {
            Some(Update::StepsFrom(from, _)) if older.contains(&from.version) => *count + 1,
            _ => 0,
        };
        if *count >= MAX_OLDER_ANSWERS {
            self.leave_a_lost_map();
        }
    }

    /// As a data node starts, it compares the map that it has saved with one that a leader confirms.
    pub fn leave_a_lost_map(&self) -> ! {
        tracing::error!(
            "restarting, since the oracles lack this node's version of the cluster map"
        );
        self.0.host.restart()
    }

    /// The oracles have been put back from a backup that is older than this node's admission. A coordinator
    /// would go on with OIDs and definitions from the time that was undone.
    fn leave_a_lost_past(&self, role: Role) {
        if role == Role::Coordinator
            && self.map().find_node(self.0.id).is_some()
            && !base::planted!("outlive-a-restore")
        {
            tracing::warn!("restarting, since the cluster has no record of this coordinator");
            self.0.host.restart();
        }
    }

    async fn heartbeat(&self, reporter: &Reporter) -> Heartbeat {
        Heartbeat {
            node: self.0.id,
            report: reporter.report().await,
            version: self.map().version(),
        }
    }
}

/// Oracles that were given up may still run, and admit a node to a map that has since been restored
/// without them. A data node's own disk would say so. A coordinator has none, and asks the data nodes.
async fn superseding(
    links: &Links,
    reporter: &Reporter,
    map: &ClusterMap,
) -> Option<Rc<ClusterMap>> {
    let is_coordinator = reporter.profile().role == Role::Coordinator;
    let witnesses = map.nodes_of(Role::Data).filter(|_| is_coordinator);
    let above = map.version();
    let ask = |it: &NodeInfo| Box::pin(links.to(&it.address).call(&AskMap { above }, TIMEOUT));
    let calls = Vec::from_iter(witnesses.take(MAX_WITNESSES).map(ask));
    let later = match calls.is_empty() {
        true => reporter.map()?,
        false => select_ok(calls).await.ok()?.0?,
    };
    let is_superseded =
        later.cluster() == map.cluster() && later.recovered_at() > map.recovered_at();
    (is_superseded && !base::planted!("join-through-the-evicted")).then_some(later)
}

/// Asks once that an oracle be admitted as a spare, or with its `membership` only that its key be
/// recorded. Fails with the most telling answer, if any.
pub async fn enrol(
    links: &Links,
    reporter: &Reporter,
    membership: Option<Membership>,
    mut oracles: Vec<Address>,
) -> Result<(), Option<Setback>> {
    let report = reporter.report().await;
    let (join, mut pause) = (Join { report, membership }, EAGER_PAUSE);
    apply(links, &mut oracles, &mut pause, &join)
        .await
        .map(drop)
}

/// Asks each oracle once, and learns of the others and of how long to pause before asking again.
/// Fails with the most telling answer, if any.
async fn apply(
    links: &Links,
    oracles: &mut Vec<Address>,
    pause: &mut Duration,
    join: &Join,
) -> Result<(NodeId, Rc<ClusterMap>), Option<Setback>> {
    let mut best = None;
    for oracle in oracles.clone() {
        let reply = match links.to(&oracle).call(join, JOIN_TIMEOUT).await {
            Ok(reply) => reply,
            Err(CallError::Barred) => return Err(Some(Refusal::Removed.into())),
            Err(_) => continue,
        };
        // The one that answers may itself have been replaced, and know less than the seeds.
        oracles.retain(|known| !reply.oracles.contains(known));
        oracles.splice(..0, reply.oracles);
        *pause = reply.spacing.max(*pause);
        match reply.outcome {
            Ok(admitted) => return Ok(admitted),
            // One oracle that has lost its disk must not make the cluster look unfounded.
            Err(Setback::NotFounded) => best = best.or(Some(Setback::NotFounded)),
            Err(Setback::NotLeader) => best = Some(Setback::NotLeader),
            Err(unreachable @ Setback::Unreachable(_))
                if !base::planted!("await-the-leaders-call") =>
            {
                return (apply_through_others(links, oracles, &oracle, join).await)
                    .ok_or(Some(unreachable));
            }
            Err(from_the_leader) => return Err(Some(from_the_leader)),
        }
    }
    Err(best)
}

/// The `leader` hears the node, but cannot call it back. An oracle that can will pass the application on.
async fn apply_through_others(
    links: &Links,
    oracles: &[Address],
    leader: &Address,
    join: &Join,
) -> Option<(NodeId, Rc<ClusterMap>)> {
    let mut join = join.clone();
    join.report.unreachable = vec![leader.clone()];
    for oracle in oracles.iter().filter(|it| *it != leader) {
        if let Ok(reply) = links.to(oracle).call(&join, JOIN_TIMEOUT).await
            && let Ok(admitted) = reply.outcome
        {
            return Some(admitted);
        }
    }
    None
}
