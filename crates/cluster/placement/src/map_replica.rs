//! An oracle node's part in the map: one replica of it, and the answers to other nodes.
//!
//! A map replica listens before the cluster is founded, so that `init` and `status` can see who waits.

mod broadcast;
mod door;
mod forward;
mod leader;
mod machine;
mod roll;
mod rounds;
mod upgrade;

use std::cell::{Cell, RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use base::{Address, ClusterVersion, Host, KeyId, ShardId, Signal};
use multiraft::{Founding, GroupSpec, Leadership, Replicas};
use rpc::{Links, Server};

use self::broadcast::Audience;
use self::door::Door;
use self::forward::Arrival;
pub(crate) use self::forward::ForwardedJoin;
use self::leader::Leader;
use self::machine::Machine;
use self::roll::Roll;
use crate::edition::Edition;
use crate::map::MAX_WITNESSES;
use crate::messages::{
    AskReport, AskView, Divide, Heartbeat, HeartbeatReply, Join, JoinReply, LayOut, SetRegions,
    Setback, Stand, TIMEOUT, Upgrade, View,
};
use crate::{ClusterMap, OracleMembership, Refusal, Report, Reporter, Role, Settings, Standing};

/// The pause between looks at whether every group has started. Each reads every report.
const ESTABLISH_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct MapReplica(Rc<State>);

struct State {
    host: Host,
    links: Links,
    reporter: Reporter,
    oracles: RefCell<Vec<Address>>,
    /// The latest that this node has synced, which its replica may have yet to apply.
    oracle_membership: RefCell<Option<OracleMembership>>,
    /// What this replica has applied. `None` until the node knows its cluster.
    edition: RefCell<Option<Edition>>,
    /// As it stood when the replica opened.
    founding: Cell<Founding>,
    leadership: RefCell<Option<Leadership>>,
    roll: RefCell<Roll>,
    /// As of its last round, while it leads.
    room: Cell<Option<crate::Room>>,
    door: Door,
    audience: Audience,
    /// Notified when the map changes or a heartbeat arrives.
    news: Signal,
}

impl MapReplica {
    pub fn serve(
        host: &Host,
        links: &Links,
        server: &Server,
        reporter: &Reporter,
        oracles: Vec<Address>,
    ) -> Self {
        let state = Rc::new(State {
            host: host.clone(),
            links: links.clone(),
            reporter: reporter.clone(),
            oracles: oracles.into(),
            oracle_membership: RefCell::default(),
            edition: RefCell::default(),
            founding: Cell::new(Founding::Allowed),
            leadership: RefCell::default(),
            roll: RefCell::default(),
            room: Cell::default(),
            door: Door::default(),
            audience: Audience::default(),
            news: Signal::default(),
        });
        let this = state.clone();
        server.on_request(move |join: Join, responder| {
            let reply = this.clone().join(join, responder.caller_key());
            (this.host).spawn(async move { responder.reply(&reply.await) });
        });
        let this = state.clone();
        server.on_request(move |request, responder| {
            let reply = this
                .clone()
                .admit_forwarded(request, responder.caller_key());
            (this.host).spawn(async move { responder.reply(&reply.await) });
        });
        let this = state.clone();
        server.serve(move |request| this.clone().lay_out(request));
        let this = state.clone();
        server.serve(move |request| this.clone().stand(request));
        let this = state.clone();
        server.serve(move |request| this.clone().divide(request));
        let this = state.clone();
        server.serve(move |request| this.clone().set_regions(request));
        let this = state.clone();
        server.serve(move |request| this.clone().upgrade(request));
        let (this, own) = (state.clone(), reporter.clone());
        server.on_request(move |beat, responder| responder.reply(&this.heartbeat(beat, &own)));
        let (this, reporter) = (state.clone(), reporter.clone());
        server.serve(move |AskView| {
            let (this, reporter) = (this.clone(), reporter.clone());
            async move { this.view(reporter.report().await) }
        });
        Self(state)
    }

    /// Opens this node's replica of the map, whose log starts from the version `first`.
    pub fn open(
        &self,
        replicas: &Replicas,
        group: GroupSpec,
        first: ClusterMap,
        settings: Settings,
    ) {
        self.0.founding.set(group.founding);
        let machine = Machine::new(self.0.clone(), first);
        replicas.open(group, Box::new(machine));
        let establishing = self.0.clone().establish(replicas.clone());
        self.0.host.spawn(establishing);
        self.0
            .host
            .spawn(self.0.clone().seat_oracles(replicas.clone()));
        self.0.host.spawn(self.0.clone().make_rounds(settings));
        self.0.host.spawn(self.0.clone().fill_vacancies());
        self.0.host.spawn(self.0.clone().broadcast());
        self.0.host.spawn(self.0.clone().seek_strays());
    }

    /// A few of the data nodes that have lately spoken to this oracle, whether or not its map has them.
    pub fn witnesses(&self) -> Vec<Address> {
        let roll = self.0.roll.borrow();
        let mut heard = Vec::from_iter(roll.fresh(self.0.host.now()).map(|(_, report)| report));
        heard.retain(|it| it.profile.role == Role::Data);
        heard.sort_by_key(|it| std::cmp::Reverse(it.generation));
        let addresses = heard.into_iter().map(|it| it.profile.address.clone());
        let listed = self.0.map().map_or(Vec::new(), |map| map.witnesses());
        Vec::from_iter(addresses.take(MAX_WITNESSES).chain(listed))
    }

    pub fn applied_map(&self) -> Option<Rc<ClusterMap>> {
        self.0.map().ok()
    }

    /// Waits for this replica to apply a version of which `holds` is true.
    pub async fn map_when(&self, holds: impl Fn(&ClusterMap) -> bool) -> Rc<ClusterMap> {
        let found = || self.0.map().ok().filter(|map| holds(map));
        self.0.news.wait_for(found).await
    }

    /// From now on, sends whoever asks to these.
    pub fn note_oracle_membership(&self, oracle_membership: OracleMembership) {
        self.0.oracles.replace(oracle_membership.addresses());
        self.0.oracle_membership.replace(Some(oracle_membership));
    }
}

impl State {
    fn map(&self) -> Result<Rc<ClusterMap>, Setback> {
        let edition = self.edition.borrow();
        Ok(edition.as_ref().ok_or(Setback::NotFounded)?.map().clone())
    }

    fn edition(&self) -> RefMut<'_, Edition> {
        let edition = self.edition.borrow_mut();
        RefMut::map(edition, |it| it.as_mut().expect("the replica is open"))
    }

    fn publish(&self, edition: Edition) {
        edition.map().enforce(&self.host);
        self.edition.replace(Some(edition));
        self.news.notify();
    }

    fn is_established(&self) -> bool {
        self.map().is_ok_and(|map| map.is_established())
    }

    fn leader(&self) -> Result<Leader<'_>, Setback> {
        self.map()?;
        let leadership = self
            .leadership
            .borrow()
            .clone()
            .filter(Leadership::is_current);
        Ok(Leader {
            map_replica: self,
            leadership: leadership.ok_or(Setback::NotLeader)?,
        })
    }

    async fn join(self: Rc<Self>, join: Join, key: Option<KeyId>) -> JoinReply {
        let outcome = match self.leader() {
            Ok(leader) => leader.admit(&join, key, Arrival::Direct).await,
            Err(_) => self.forward(&join, key).await,
        };
        // An oracle that is a member has come only to show its key. It sends no heartbeats.
        let is_followed = join.report.profile.role != Role::Oracle || join.membership.is_none();
        if is_followed && !matches!(outcome, Err(Setback::Refused(_))) {
            self.roll.borrow_mut().note(join.report, self.host.now());
        }
        if is_followed && let Ok((id, map)) = &outcome {
            self.audience.note(*id, map.version());
        }
        JoinReply {
            oracles: self.oracles.borrow().clone(),
            spacing: self.roll.borrow().spacing(),
            outcome,
        }
    }

    /// Checks that an applicant's address leads to that very process, and not to a namesake.
    async fn call_back(&self, applicant: &Report) -> Result<(), Setback> {
        let address = &applicant.profile.address;
        let link = self.links.to(address);
        match link.call(&AskReport, TIMEOUT).await {
            Ok(found) if found.boot == applicant.boot => Ok(()),
            Ok(found) => Err(Refusal::taken(&applicant.profile, found.profile).into()),
            Err(_) => Err(Setback::Unreachable(address.clone())),
        }
    }

    async fn lay_out(self: Rc<Self>, request: LayOut) -> Result<usize, Setback> {
        self.leader()?.lay_out(request).await
    }

    async fn stand(self: Rc<Self>, request: Stand) -> Result<Standing, Setback> {
        self.leader()?.stand(request).await
    }

    async fn divide(self: Rc<Self>, request: Divide) -> Result<Option<ShardId>, Setback> {
        self.leader()?.divide(request).await
    }

    async fn set_regions(self: Rc<Self>, request: SetRegions) -> Result<Vec<String>, Setback> {
        self.leader()?.set_regions(request).await
    }

    async fn upgrade(self: Rc<Self>, request: Upgrade) -> Result<ClusterVersion, Setback> {
        self.leader()?.upgrade(request.0).await
    }

    fn heartbeat(&self, beat: Heartbeat, own: &Reporter) -> Result<HeartbeatReply, Setback> {
        let role = beat.report.profile.role;
        let is_listed = (self.map()?.find_node(beat.node))
            .is_some_and(|it| it.profile() == beat.report.profile);
        // Even a map replica that does not lead notes it, so that an operator can find the node with no
        // map to go by. But a node that has been removed may have a namesake by now.
        if !self.map()?.has_removed(beat.node) {
            let shards = beat.report.shards.iter();
            shards.for_each(|it| own.bulletin().want(it.timeline.last_commit));
            self.roll.borrow_mut().note(beat.report, self.host.now());
        }
        // A node that has missed a change of oracles may never have heard of the one that leads.
        if self.map()?.oracle_membership_version() <= beat.version {
            self.leader()?;
        }
        self.news.notify();
        self.audience.note(beat.node, beat.version);
        let steps = self.edition().steps_for(role, beat.version);
        Ok(HeartbeatReply {
            update: steps.or_else(|| self.edition().update_for(beat.version)),
            commits: own.own_commits(),
            is_listed,
            room: self.room.get(),
            generation: self.links.generation().get(),
            last_commit: own.bulletin().wanted(),
            spacing: self.roll.borrow().spacing(),
        })
    }

    fn view(&self, own: Report) -> View {
        let mut reports = vec![(Duration::ZERO, own)];
        let roll = self.roll.borrow();
        let heard = roll.fresh(self.host.now());
        reports.extend(heard.map(|(age, report)| (age, report.clone())));
        let mut map = self.map().ok();
        if let (Some(map), Some(oracle_membership)) = (&mut map, &*self.oracle_membership.borrow())
            && oracle_membership.version() > map.oracle_membership_version()
            && !base::planted!("show-the-oracles-as-last-flushed")
        {
            Rc::make_mut(map).adopt_oracle_membership(oracle_membership);
        }
        View {
            oracles: self.oracles.borrow().clone(),
            map,
            established: self.is_established() || self.founding.get() == Founding::Over,
            reports,
        }
    }

    /// Ends the founding, if this map replica is the one that leads when every group has started.
    async fn establish(self: Rc<Self>, replicas: Replicas) {
        while !self.is_established() {
            match self.leader() {
                Ok(leader) if leader.may_establish(&replicas) => leader.establish().await,
                _ => self.host.sleep(ESTABLISH_PAUSE).await,
            }
        }
    }
}
