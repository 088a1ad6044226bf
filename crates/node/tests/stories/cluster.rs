//! A simulated cluster whose nodes are called by name: `oracle-1`, `data-1`, `coordinator-1`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::panic::UnwindSafe;
use std::time::Duration;

use base::Address;
use node::{Admin, ClusterStatus, Config, InitError, InitOptions, Node, NodeState, NodeStatus};
use node::{Later, RecoverError, RecoveryPlan, Role, Settings, StartError};
use simhost::{Machine, Sim, Stream};
use workload::connection::{Connection, Error, Login};

pub const ORACLES: [&str; 3] = ["oracle-1", "oracle-2", "oracle-3"];
pub const DATA: [&str; 3] = ["data-1", "data-2", "data-3"];
/// Longer than any recovery takes.
pub const A_WHILE: Duration = Duration::from_secs(20);
const SEEDS: u64 = 12;
const POLL: Duration = Duration::from_millis(100);

pub struct Cluster<'a> {
    pub sim: &'a Sim,
    machines: RefCell<BTreeMap<String, Machine>>,
    has_sized_founder: Cell<bool>,
    oracle_settings: RefCell<oracle::Settings>,
}

/// One run of a coordinator, which keeps all that it has cached from one connection to the next.
pub struct Coordinator<'a> {
    sim: &'a Sim,
    node: Node,
    /// The clients' and its own.
    machines: [Machine; 2],
}

impl Coordinator<'_> {
    pub async fn connect(&self) -> Connection<Stream> {
        (Connection::open(self.dial(), &Login::default()).await).unwrap()
    }

    /// Replaces a connection that a recovery must have ended.
    pub async fn reconnect(&self, connection: &mut Connection<Stream>) {
        assert_ended(connection, "SELECT ledgerline.now()").await;
        *connection = self.connect().await;
    }

    fn dial(&self) -> Stream {
        let [client, server] = &self.machines;
        let (near, far) = self.sim.network().stream(client, server);
        self.node.sql().unwrap().serve(far);
        near
    }
}

/// The connection must be lost, with no answer to `sql`, and no error that says it left no trace.
pub async fn assert_ended(connection: &mut Connection<Stream>, sql: &str) {
    let outcome = connection.query(sql).await;
    assert!(matches!(outcome, Err(Error::Io(_))), "{outcome:?}");
}

/// Tells `story` under several seeds.
pub fn tell(story: impl AsyncFn(&Cluster)) {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let sim = &Sim::new(seed);
        sim.run(story(&Cluster::new(sim)));
    }
}

/// The story must pass, and must fail with each of `bugs` planted.
pub fn tell_catching(bugs: &[&'static str], story: impl AsyncFn(&Cluster) + Copy + UnwindSafe) {
    tell(story);
    for bug in bugs {
        base::probe::plant(Some(bug));
        let outcome = std::panic::catch_unwind(move || tell(story));
        base::probe::plant(None);
        assert!(outcome.is_err(), "{bug} went unnoticed");
    }
}

/// Three oracles, three data nodes and a coordinator.
pub fn everyone() -> Vec<&'static str> {
    [&ORACLES[..], &DATA, &["coordinator-1"]].concat()
}

pub fn node<'a>(status: &'a ClusterStatus, name: &str) -> &'a NodeStatus {
    let found = status.nodes.iter().find(|node| node.name == name);
    found.unwrap_or_else(|| panic!("no {name} in {status:#?}"))
}

pub fn has_leaders(status: &ClusterStatus) -> bool {
    let shards = status.shards.iter().map(|shard| &shard.group);
    let mut groups = shards.chain([&status.oracle, &status.map]);
    status.established && groups.all(|group| group.leader.is_some())
}

pub async fn integers<const N: usize>(connection: &mut Connection<Stream>, sql: &str) -> [i64; N] {
    connection.query(sql).await.unwrap().integers().unwrap()
}

fn boot(machine: Machine, config: Config) -> impl Future<Output = Result<Node, StartError>> {
    machine.restart();
    let (same_machine, same_config) = (machine.clone(), config.clone());
    machine.on_restart(move || drop(boot(same_machine, same_config)));
    let (host, disk) = (machine.host(), machine.disk());
    machine.run(async move { node::start(&host, config, Some(disk)).await })
}

impl<'a> Cluster<'a> {
    pub fn new(sim: &'a Sim) -> Self {
        let machines = RefCell::default();
        Self {
            sim,
            machines,
            has_sized_founder: Cell::default(),
            oracle_settings: RefCell::default(),
        }
    }

    /// The oracles that start from now on carry commits.
    pub fn carry_commits(&self) {
        self.oracle_settings.borrow_mut().carried_bytes_per_second =
            oracle::CARRIED_BYTES_PER_SECOND;
    }

    pub fn machine(&self, name: &str) -> Machine {
        let mut machines = self.machines.borrow_mut();
        let machine = machines.entry(name.into());
        machine.or_insert_with(|| self.sim.machine(name)).clone()
    }

    fn oracles(&self) -> Vec<Address> {
        ORACLES.map(|name| self.machine(name).address()).into()
    }

    /// Drawn at each start, since a folder must open with any number of cores. The smallest founder
    /// decides how many shards there are, and data-3 makes that one to a node.
    fn draw_threads(&self, name: &str) -> NonZeroU8 {
        let is_founder = name == DATA[2] && !self.has_sized_founder.replace(true);
        let threads = if is_founder {
            1
        } else {
            self.sim.random().pick(&[1, 2, 3])
        };
        NonZeroU8::new(threads).unwrap()
    }

    pub fn config(&self, name: &str) -> Config {
        let address = self.machine(name).address();
        Config {
            role: match name.split('-').next() {
                Some("oracle") => Role::Oracle,
                Some("data") => Role::Data,
                _ => Role::Coordinator,
            },
            name: name.into(),
            listen: address.clone(),
            advertise: address,
            join: self.oracles(),
            sql_address: None,
            zone: None,
            settings: Settings {
                threads: self.draw_threads(name),
                oracle: self.oracle_settings.borrow().clone(),
                ..Settings::default()
            },
        }
    }

    /// Restarts the machine `name` and runs a node on it, whether or not the result is awaited.
    pub fn launch(
        &self,
        name: &str,
        config: Config,
    ) -> impl Future<Output = Result<Node, StartError>> + use<> {
        boot(self.machine(name), config)
    }

    pub async fn refusal(&self, name: &str, config: Config) -> StartError {
        let started = self
            .sim
            .host()
            .timeout(A_WHILE, self.launch(name, config))
            .await;
        started
            .expect("it neither started nor was refused")
            .err()
            .expect("it started")
    }

    pub fn start(&self, names: &[&str]) {
        for name in names {
            drop(self.launch(name, self.config(name)));
        }
    }

    /// Starts the coordinator afresh, and connects to it.
    pub async fn connect(&self) -> Connection<Stream> {
        self.connect_through("coordinator-1").await
    }

    pub async fn connect_through(&self, name: &str) -> Connection<Stream> {
        self.log_in(name, &Login::default()).await
    }

    pub async fn connect_for_replication(&self) -> Connection<Stream> {
        let login = Login {
            replicates: true,
            ..Login::default()
        };
        self.log_in("coordinator-2", &login).await
    }

    async fn log_in(&self, name: &str, login: &Login) -> Connection<Stream> {
        let stream = self.dial(name).await;
        Connection::open(stream, login).await.unwrap()
    }

    /// Starts a coordinator afresh, and opens a stream to it.
    pub async fn dial(&self, name: &str) -> Stream {
        self.coordinator(name).await.dial()
    }

    /// Starts a coordinator afresh, for a story that connects to it more than once.
    pub async fn coordinator(&self, name: &str) -> Coordinator<'a> {
        Coordinator {
            sim: self.sim,
            node: self.launch(name, self.config(name)).await.unwrap(),
            machines: ["client", name].map(|it| self.machine(it)),
        }
    }

    pub fn crash(&self, names: &[&str]) {
        for name in names {
            self.machine(name).crash();
        }
    }

    pub fn wipe(&self, names: &[&str]) {
        self.crash(names);
        for name in names {
            self.machine(name).drive().wipe();
        }
    }

    pub fn admin(&self) -> Admin {
        Admin::new(&self.sim.host(), &self.oracles())
    }

    pub async fn init(&self) -> Result<ClusterStatus, InitError> {
        let options = InitOptions {
            timeout: A_WHILE,
            ..InitOptions::default()
        };
        self.admin().init(options).await
    }

    /// Starts [`everyone`], and founds the cluster.
    pub async fn found(&self) -> ClusterStatus {
        self.start(&everyone());
        self.init().await.unwrap();
        self.healthy().await
    }

    pub async fn status_when(&self, holds: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        let (admin, deadline) = (self.admin(), self.sim.now() + A_WHILE);
        loop {
            match admin.status().await {
                Ok(status) if holds(&status) => return status,
                other => assert!(self.sim.now() < deadline, "stuck at {other:#?}"),
            }
            self.sim.sleep(POLL).await;
        }
    }

    /// Waits until every node is up and every group has a leader. What nodes reported before this
    /// call is first left to expire.
    pub async fn healthy(&self) -> ClusterStatus {
        self.sim.sleep(Duration::from_secs(1)).await;
        let is_up = |node: &NodeStatus| node.state == NodeState::Up;
        self.status_when(|status| has_leaders(status) && status.nodes.iter().all(is_up))
            .await
    }

    /// The status once the cluster has had every chance to change it.
    pub async fn settled(&self) -> ClusterStatus {
        self.sim.sleep(A_WHILE).await;
        self.admin().status().await.unwrap()
    }
}

pub trait Recover {
    /// `ledgerline recover`, for a story that does not read what it discards.
    async fn go_back(
        &self,
        confirm: impl FnMut(&RecoveryPlan) -> bool,
    ) -> Result<RecoveryPlan, RecoverError>;
}

impl Recover for Admin {
    async fn go_back(
        &self,
        confirm: impl FnMut(&RecoveryPlan) -> bool,
    ) -> Result<RecoveryPlan, RecoverError> {
        self.recover(Later::Discard(&mut Vec::new()), confirm).await
    }
}
