//! A cluster of production nodes on simulated machines.

mod member;
mod oracle_membership;
mod stores;
mod whereabouts;

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host};
use node::{Admin, Config, InitOptions, Role, Settings, ShardStatus};
use rpc::{Label, Method};
use send_wrapper::SendWrapper;
use simhost::{Conditions, Fate, Frame, Machine, Network, Sim, Stream};

pub use self::member::Member;
use crate::client::{Client, Failure, Transcript};

const ORACLES: usize = 3;
const SPARE_ORACLES: usize = 2;
const NEVER: Duration = Duration::from_secs(1 << 30);
const CATCH_UP_POLL: Duration = Duration::from_millis(20);

/// A cluster's size and settings.
#[derive(Clone, Debug)]
pub struct Layout {
    pub data_nodes: usize,
    pub coordinators: usize,
    pub shards: usize,
    /// Of each shard.
    pub copies: usize,
    pub settings: Settings,
    /// Without this, shards stay as they are laid out.
    pub balancing: Option<Balancing>,
}

/// For a cluster that may grow, shrink and heal.
#[derive(Clone, Debug)]
pub struct Balancing {
    /// Further data nodes, which do nothing until they are enlisted.
    pub spares: usize,
    /// How many zones the data nodes are dealt into.
    pub zones: usize,
    pub settings: placement::Settings,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            data_nodes: 3,
            coordinators: 2,
            shards: 3,
            copies: 3,
            settings: Settings::default(),
            balancing: None,
        }
    }
}

impl Layout {
    fn node_settings(&self) -> Settings {
        let fixed = placement::Settings {
            replace_after: NEVER,
            calm: NEVER,
            versions: self.settings.placement.versions,
            ..Default::default()
        };
        Settings {
            placement: (self.balancing.clone()).map_or(fixed, |it| it.settings),
            ..self.settings.clone()
        }
    }
}

/// Its members are named `oracle-1`, `data-1`, `coordinator-1` and so on.
#[derive(Clone)]
pub struct Cluster {
    /// The founders.
    pub oracles: Rc<[Member]>,
    spare_oracles: Rc<[Member]>,
    is_replacing_oracle: Rc<Cell<bool>>,
    /// With the spares, and any that are buried.
    pub data_nodes: Rc<[Member]>,
    pub coordinators: Rc<[Member]>,
    /// As they were laid out. Ask [`Cluster::map`] and [`Cluster::leader`] how they are now.
    pub shards: Rc<[ShardStatus]>,
    pub history: shard::gc::Settings,
    pub network: Network,
    /// Where clients and the operator sit.
    pub outside: Machine,
    pub(crate) transcript: Transcript,
    /// The balancer's, if it is on.
    calm: Option<Duration>,
}

impl Cluster {
    /// Starts every node and founds the cluster. Returns once all of them serve.
    pub async fn start(sim: &Sim, layout: &Layout) -> Self {
        let cluster = Self::assemble(sim, layout, |_| {}).found(layout).await;
        cluster.caught_up().await;
        cluster
    }

    /// Starts every node, each with what `vary` makes of the settings.
    pub(crate) fn assemble(sim: &Sim, layout: &Layout, vary: impl Fn(&mut Settings)) -> Self {
        let machines = |role: Role, count| -> Vec<_> {
            let machine = |number| sim.machine(&format!("{role}-{number}"));
            (1..=count).map(machine).collect()
        };
        let (balancing, settings) = (layout.balancing.as_ref(), layout.node_settings());
        let mut oracles = machines(Role::Oracle, ORACLES + SPARE_ORACLES);
        let spare_oracles = oracles.split_off(ORACLES);
        let join: Vec<_> = oracles.iter().map(Machine::address).collect();
        let members = |role, machines: Vec<Machine>| {
            let member = |(place, machine): (usize, Machine)| {
                let mut config = Config {
                    role,
                    name: machine.name().to_owned(),
                    listen: machine.address(),
                    advertise: machine.address(),
                    join: join.clone(),
                    sql_address: None,
                    zone: (balancing.filter(|_| role == Role::Data))
                        .map(|it| format!("zone-{}", place % it.zones)),
                    settings: settings.clone(),
                };
                vary(&mut config.settings);
                Member::new(machine, config)
            };
            machines.into_iter().enumerate().map(member).collect()
        };
        let coordinators = machines(Role::Coordinator, layout.coordinators);
        let data_nodes = layout.data_nodes + balancing.map_or(0, |it| it.spares);
        let cluster = Self {
            oracles: members(Role::Oracle, oracles),
            spare_oracles: members(Role::Oracle, spare_oracles),
            is_replacing_oracle: Rc::default(),
            data_nodes: members(Role::Data, machines(Role::Data, data_nodes)),
            coordinators: members(Role::Coordinator, coordinators),
            shards: Rc::default(),
            history: layout.settings.history.clone(),
            network: sim.network().clone(),
            outside: sim.machine("outside"),
            transcript: Transcript::default(),
            calm: balancing.map(|it| it.settings.calm),
        };
        let founders = cluster
            .oracles
            .iter()
            .chain(&cluster.data_nodes[..layout.data_nodes]);
        (founders.chain(&*cluster.coordinators)).for_each(Member::enlist);
        cluster
    }

    pub(crate) async fn found(mut self, layout: &Layout) -> Self {
        let options = InitOptions {
            data_nodes: Some(layout.data_nodes),
            shards: Some(layout.shards),
            copies: layout.copies,
            ..InitOptions::default()
        };
        let status = self.admin().init(options).await;
        self.shards = status.expect("the cluster is founded").shards.into();
        self
    }

    /// Waits until every member is up and has caught up.
    pub async fn caught_up(&self) {
        while self.is_replacing_oracle.get() || !self.members().all(Member::has_caught_up) {
            self.host().sleep(CATCH_UP_POLL).await;
        }
    }

    /// All but the spares and the buried.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        let durable = self.living_oracles().chain(self.living_data_nodes());
        durable.chain(&*self.coordinators)
    }

    /// With the spares and the buried.
    pub fn everyone(&self) -> impl Iterator<Item = &Member> {
        let durable = self.all_oracles().chain(&*self.data_nodes);
        durable.chain(&*self.coordinators)
    }

    pub fn living_data_nodes(&self) -> impl Iterator<Item = &Member> {
        self.data_nodes.iter().filter(|member| member.is_living())
    }

    /// The next data node that has yet to be enlisted.
    pub fn spare(&self) -> Option<&Member> {
        (self.data_nodes.iter()).find(|it| !it.is_living() && !it.is_buried())
    }

    /// Of the members that think they lead `group`, the one with the latest term.
    pub fn leader(&self, group: GroupId) -> Option<Member> {
        let claims = self.holders(group).into_iter().filter_map(|member| {
            let status = member.replica(group)?;
            (status.role == multiraft::Role::Leader).then_some((status.term, member))
        });
        Some(claims.max_by_key(|(term, _)| *term)?.1)
    }

    /// From now on a change finds no transaction that holds no row of its table, as if that one's
    /// coordinator were slow. So it waits for none, and only the check at their commits is left.
    pub fn lose_lock_inquiries(&self) {
        let is_inquiry = |it| matches!(it, rpc::Label::Request(rpc::Method::LockInquiry, _));
        (self.network).intercept(
            move |frame| match rpc::labels(frame.bytes).any(is_inquiry) {
                true => simhost::Fate::Lose,
                false => simhost::Fate::Deliver,
            },
        );
    }

    /// The host of [`Cluster::outside`].
    pub fn host(&self) -> Host {
        self.outside.host()
    }

    pub fn admin(&self) -> Admin {
        let oracles: Vec<_> = self.living_oracles().map(|it| it.address()).collect();
        Admin::new(&self.host(), &oracles)
    }

    /// Opens a connection to `self.coordinators[place]`.
    pub async fn connect(&self, place: usize) -> Result<Client, Failure> {
        self.connect_to(place, "ledgerline").await
    }

    pub async fn connect_to(&self, place: usize, database: &str) -> Result<Client, Failure> {
        self.log_in(place, "ledgerline", database).await
    }

    pub async fn log_in(
        &self,
        place: usize,
        user: &str,
        database: &str,
    ) -> Result<Client, Failure> {
        let stream = self.dial(place).ok_or(Failure::Disconnected)?;
        let life = self.coordinators[place].starts();
        let recorder = self.transcript.open(self.host(), place, life);
        Client::connect(stream, recorder, user, database).await
    }

    /// What is said on this one is not on the record.
    pub async fn connect_for_replication(
        &self,
        place: usize,
    ) -> Result<pgclient::Connection<Stream>, pgclient::Error> {
        let refused = || std::io::Error::from(std::io::ErrorKind::ConnectionRefused);
        let login = pgclient::Login {
            replicates: true,
            ..Default::default()
        };
        pgclient::Connection::open(self.dial(place).ok_or_else(refused)?, &login).await
    }

    /// A stream to the SQL port of `self.coordinators[place]`, unless nothing listens there.
    pub fn dial(&self, place: usize) -> Option<Stream> {
        let coordinator = &self.coordinators[place];
        let front = coordinator.node()?.front()?.clone();
        let (near, far) = self.network.stream(&self.outside, coordinator);
        let far = SendWrapper::new(far);
        coordinator.host().spawn(async move {
            front.deal(node::ClientKind::Sql, |service, headcount| {
                service.serve_watched(far.take(), headcount.beside(|| Box::pin(pending())), None);
            });
        });
        Some(near)
    }

    /// Cuts `member` off from every other node. Clients still reach it.
    pub fn isolate(&self, member: &Member) {
        self.network.isolate(member, self.members().map(|it| &**it));
    }

    /// Loses every frame that asks for a relay, so that a cut link has no way round it.
    pub fn forbid_detours(&self) {
        self.network.intercept(lose_relays);
    }

    /// The same, as part of a fault that is aimed at `victim`.
    pub fn forbid_detours_to(&self, victim: &Member) {
        self.network.intercept_for(victim, lose_relays);
    }

    /// Ends every fault, and starts every node that is down. Wall clocks stay as they were set.
    pub fn heal(&self) {
        self.network.heal();
        self.network.release();
        self.network.set_conditions(Conditions::default());
        for member in self.members().chain(&*self.data_nodes) {
            member.drive().mend();
            member.set_clock_rate(100);
            member.slow_network(Duration::ZERO);
            member.slow_processor(Duration::ZERO);
            member.resume();
            member.revive();
        }
    }

    /// What each member is doing, a line for each of its replicas.
    pub fn describe(&self) -> String {
        let mut lines = self.describe_map();
        for member in self.members() {
            let name = member.name();
            if member.node().is_none() {
                let halts = member.halts();
                lines.push(format!("{name} is not serving; its halts: {halts:?}"));
            }
            let replicas = member.replicas().into_iter();
            lines.extend(replicas.map(|it| format!("{name}, group {}: {it}", it.group)));
        }
        lines.join("\n")
    }
}

fn lose_relays(frame: &Frame<'_>) -> Fate {
    let is_relayed = |label| matches!(label, Label::Request(Method::Relay, _));
    match rpc::labels(frame.bytes).any(is_relayed) {
        true => Fate::Lose,
        false => Fate::Deliver,
    }
}
