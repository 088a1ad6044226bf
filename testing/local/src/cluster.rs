//! A local cluster's folder, and what can be done to each of its processes.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, thread};

use base::{Address, Host};
use node::{Admin, ClusterStatus, Role};
use rustix::process::Signal;
use tls::OperatorFolder;

use crate::plan::Plan;
use crate::ports::Reservation;
use crate::process::{END_TIMEOUT, POLL, Process, State};
use crate::{Error, LocalNode, Regions, Shape};

const SHARING: &str = "LEDGERLINE_SHARING";
/// Longer than any node takes to wind down.
const STOP_TIMEOUT: Duration = Duration::from_secs(12);

/// A handle on a local cluster. Dropping it leaves the nodes running.
#[derive(Clone)]
pub struct Cluster {
    pub(crate) binary: PathBuf,
    dir: PathBuf,
    shape: Shape,
    regions: Regions,
    nodes: Vec<LocalNode>,
    /// Keeps the ports of the nodes that this handle planned their own, even while one is down.
    reservations: Vec<Arc<Reservation>>,
    /// Variables for the nodes that this handle launches.
    defaults: Vec<(String, String)>,
    pub(crate) shards: Option<usize>,
}

impl Cluster {
    /// Plans a cluster in `dir`, which must be empty or absent, and starts nothing. Its nodes will
    /// be run from `binary`.
    pub fn create(binary: &Path, dir: &Path, shape: Shape) -> Result<Self, Error> {
        Self::create_in(binary, dir, shape, &Regions::default())
    }

    /// The same, with the nodes of each role dealt among `regions` in turn.
    pub fn create_in(
        binary: &Path,
        dir: &Path,
        shape: Shape,
        regions: &Regions,
    ) -> Result<Self, Error> {
        let (plan, reservation) = Plan::draw(shape, regions)?;
        fs::create_dir_all(dir).map_err(Error::at(dir))?;
        let _lock = lock(dir)?;
        let mut contents = fs::read_dir(dir).map_err(Error::at(dir))?.flatten();
        if contents.any(|entry| entry.file_name() != "lost+found") {
            return Err(Error::Occupied(dir.to_owned()));
        }
        plan.save(dir)?;
        let cluster = Self {
            reservations: vec![Arc::new(reservation)],
            ..Self::open(binary, dir)?
        };
        cluster
            .operator()
            .as_ref()
            .map(OperatorFolder::furnish)
            .transpose()?;
        Ok(cluster)
    }

    pub fn open(binary: &Path, dir: &Path) -> Result<Self, Error> {
        let plan = Plan::load(dir)?;
        let dir = dir.canonicalize().map_err(Error::at(dir))?;
        Ok(Self {
            binary: binary.to_owned(),
            shape: plan.shape(),
            nodes: plan.nodes(&dir),
            regions: plan.regions,
            dir,
            reservations: Vec::new(),
            defaults: Vec::new(),
            shards: None,
        })
    }

    /// Another handle, which knows of the nodes that others have added or removed since.
    pub fn reopen(&self) -> Result<Self, Error> {
        Self::open(&self.binary, &self.dir)
    }

    /// Gives a variable to the nodes that this handle launches, unless they inherit it.
    pub fn set_default(&mut self, variable: &str, value: &str) {
        if env::var_os(variable).is_none() {
            self.defaults.push((variable.into(), value.into()));
        }
    }

    /// Has this handle found the cluster with so many shards, and not with one for each core.
    pub fn found_with(&mut self, shards: usize) {
        self.shards = Some(shards);
    }

    /// Plans one more node, which is not started.
    pub fn add(&mut self, role: Role) -> Result<LocalNode, Error> {
        self.add_in(role, self.regions.clone().names())
    }

    /// The same, in the first of `regions` that has the fewest nodes of that role.
    pub fn add_in(&mut self, role: Role, regions: &[String]) -> Result<LocalNode, Error> {
        let (name, reservation) = self.revise(|plan| plan.add(role, regions))?;
        self.reservations.push(Arc::new(reservation));
        self.node(&name).cloned()
    }

    /// Ends a node that the cluster has removed, and never starts it again. Its folder stays.
    pub fn forget(&mut self, name: &str) -> Result<(), Error> {
        self.kill(name)?;
        self.revise(|plan| {
            plan.remove(name);
            Ok(())
        })
    }

    /// Changes the plan as it now stands in the folder, and takes on the result.
    pub(crate) fn revise<T>(
        &mut self,
        change: impl FnOnce(&mut Plan) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let _lock = lock(&self.dir)?;
        let mut plan = Plan::load(&self.dir)?;
        let outcome = change(&mut plan)?;
        plan.save(&self.dir)?;
        (self.shape, self.nodes) = (plan.shape(), plan.nodes(&self.dir));
        Ok(outcome)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// The regions with which it was planned.
    pub fn regions(&self) -> &Regions {
        &self.regions
    }

    /// The round trip that the relays are to add between two nodes.
    pub fn round_trip(&self, one: &str, other: &str) -> Duration {
        let region = |name| self.node(name).ok()?.region();
        let regions = region(one).zip(region(other));
        regions.map_or(Duration::ZERO, |(one, other)| {
            self.regions.round_trip(one, other)
        })
    }

    /// The name and the pid of each node that is running.
    pub fn processes(&self) -> Vec<(String, u32)> {
        let named = |node: &LocalNode| Some((node.name.clone(), self.pid(&node.name)?));
        self.nodes.iter().filter_map(named).collect()
    }

    /// The oracles, then the data nodes, then the coordinators.
    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    pub fn node(&self, name: &str) -> Result<&LocalNode, Error> {
        let found = self.nodes.iter().find(|node| node.name == name);
        found.ok_or_else(|| {
            let known: Vec<_> = self.nodes.iter().map(|node| node.name.as_str()).collect();
            let (name, known) = (name.to_owned(), known.join(", "));
            Error::NoSuchNode { name, known }
        })
    }

    pub fn oracle_addresses(&self) -> Vec<Address> {
        self.oracles().map(LocalNode::address).collect()
    }

    /// One `host:port` for each coordinator.
    /// The address of the first web console.
    pub fn console(&self) -> Option<String> {
        let mut coordinators = self.nodes.iter().filter(|it| it.role == Role::Coordinator);
        Some(format!(
            "http://{}/",
            coordinators.find_map(LocalNode::http_address)?
        ))
    }

    pub fn sql_addresses(&self) -> Vec<String> {
        let addresses = self.nodes.iter().filter_map(LocalNode::sql_address);
        addresses.map(|address| address.to_string()).collect()
    }

    /// The node's pid, if it is running, restarting or frozen.
    pub fn pid(&self, name: &str) -> Option<u32> {
        let process = self.process(name).filter(|it| it.is_running());
        process.map(|process| process.pid)
    }

    /// What the oracles know of the cluster.
    pub fn status(&self) -> Result<ClusterStatus, Error> {
        self.administer(async |_, _, admin| Ok(admin.status().await?))
    }

    /// Starts a node that is not running, on whatever its folder holds, and does not wait for it.
    pub fn launch(&self, name: &str) -> Result<(), Error> {
        let node = self.node(name)?;
        let _lock = lock(&self.dir)?;
        self.launch_relay()?;
        if self.pid(name).is_some() {
            return Ok(());
        }
        let mut command = self.command(node);
        self.equip(node, &mut command)?;
        self.spawn(name, command, &node.log)
    }

    /// Runs `command` as the process `name`, once its last life has ended.
    pub(crate) fn spawn(&self, name: &str, command: Command, log: &Path) -> Result<(), Error> {
        self.await_end(name)?;
        let record = self.record(name);
        for folder in [log, &record].iter().filter_map(|it| it.parent()) {
            fs::create_dir_all(folder).map_err(Error::at(folder))?;
        }
        let opened = File::options().create(true).append(true).open(log);
        let log = opened.map_err(Error::at(log))?;
        Process::spawn(command, log, &record).map_err(Error::at(&self.binary))?;
        Ok(())
    }

    /// Does nothing to a node that is not running.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<(), Error> {
        self.node(name)?;
        Ok(self.process(name).map_or(Ok(()), |it| it.signal(signal))?)
    }

    /// Makes all of a node's writes to files fail, until it is started again. It needs no privilege.
    pub fn fill_disk(&self, name: &str) -> std::io::Result<()> {
        use rustix::process::{Pid, Resource, Rlimit, prlimit};
        let pid = self.pid(name).and_then(|it| Pid::from_raw(it as i32));
        let pid = pid.ok_or(std::io::ErrorKind::NotFound)?;
        let (current, maximum) = (Some(0), Some(0));
        prlimit(Some(pid), Resource::Fsize, Rlimit { current, maximum })?;
        Ok(())
    }

    /// Ends a node, even a frozen one, and waits until its ports and its folder are free.
    pub fn kill(&self, name: &str) -> Result<(), Error> {
        self.signal(name, Signal::KILL)?;
        self.await_end(name)
    }

    /// Ends every node. They are killed: whatever was acknowledged is already on their disks.
    pub fn stop(&self) -> Result<(), Error> {
        self.kill_all(&self.nodes).and(self.kill_relay())
    }

    /// Ends every node gently: first the coordinators, once their transactions have ended.
    pub fn shut_down(&self) -> Result<(), Error> {
        let nodes = self.nodes.iter().cloned();
        let (coordinators, rest): (Vec<_>, Vec<_>) =
            nodes.partition(|it| it.role == Role::Coordinator);
        let first = self.terminate(&coordinators);
        self.terminate(&rest).and(first).and(self.kill_relay())
    }

    /// Asks the nodes to wind down, waking any that is frozen, and kills those that do not.
    pub fn terminate(&self, nodes: &[LocalNode]) -> Result<(), Error> {
        for node in nodes {
            self.signal(&node.name, Signal::TERM)?;
            self.signal(&node.name, Signal::CONT)?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while nodes.iter().any(|node| self.pid(&node.name).is_some()) && Instant::now() < deadline {
            thread::sleep(POLL);
        }
        self.kill_all(nodes)
    }

    pub(crate) fn kill_all(&self, nodes: &[LocalNode]) -> Result<(), Error> {
        let signal = |node: &LocalNode| self.signal(&node.name, Signal::KILL);
        let signalled: Vec<_> = nodes.iter().map(signal).collect();
        signalled.into_iter().collect::<Result<(), _>>()?;
        nodes.iter().try_for_each(|node| self.await_end(&node.name))
    }

    pub(crate) fn oracles(&self) -> impl Iterator<Item = &LocalNode> {
        self.nodes.iter().filter(|node| node.role == Role::Oracle)
    }

    /// Runs `work` on a host of its own, with a line to the oracles.
    pub(crate) fn administer<T: Send + 'static>(
        &self,
        work: impl AsyncFnOnce(&Self, &Host, &Admin) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let cluster = self.clone();
        host::run(self.credentials()?, async move |host| {
            let admin = Admin::new(&host, &cluster.oracle_addresses());
            work(&cluster, &host, &admin).await
        })?
    }

    fn command(&self, node: &LocalNode) -> Command {
        let join = self.oracles().map(|it| it.advertised_address().to_string());
        let mut command = Command::new(&self.binary);
        command.envs(self.defaults.clone());
        command.args(["start", "--role", &node.role.to_string()]);
        command
            .args(["--name", &node.name])
            .arg("--dir")
            .arg(&node.dir);
        command.args(["--listen", node.address().as_str()]);
        command.args(["--advertise", node.advertised_address().as_str()]);
        command.args(["--join", &join.collect::<Vec<_>>().join(",")]);
        command.args(node.zone.iter().map(|it| format!("--zone={it}")));
        // As a variable, it means nothing to an earlier release.
        command.envs(
            node.http_address()
                .map(|it| ("LEDGERLINE_HTTP_LISTEN", it.to_string())),
        );
        if let Some(port) = node.sql_port {
            let host = match self.shape.is_public {
                true => Ipv4Addr::UNSPECIFIED,
                false => Ipv4Addr::LOCALHOST,
            };
            command.args(["--sql-listen", &format!("{host}:{port}")]);
        }
        let sharing = (SHARING, self.sharing(node.role).to_string());
        command.envs(env::var_os(SHARING).is_none().then_some(sharing));
        command
    }

    /// Into how many shares the nodes of a role divide the machine. One is left for the other roles,
    /// and for clients. Data nodes leave two, since they do under half of a transfer's work.
    fn sharing(&self, role: Role) -> usize {
        let left = if role == Role::Data { 2 } else { 1 };
        self.nodes.iter().filter(|node| node.role == role).count() + left
    }

    pub(crate) fn await_end(&self, name: &str) -> Result<(), Error> {
        let (process, deadline) = (self.process(name), Instant::now() + END_TIMEOUT);
        while process.is_some_and(|process| process.state() != State::Ended) {
            if Instant::now() > deadline {
                return Err(Error::Unkillable(name.to_owned()));
            }
            thread::sleep(POLL);
        }
        Ok(())
    }

    fn process(&self, name: &str) -> Option<Process> {
        Process::recorded(&self.record(name))
    }

    pub(crate) fn record(&self, name: &str) -> PathBuf {
        self.dir.join("pids").join(name)
    }
}

/// Waits for, and then keeps out, anyone else who is planning this cluster or launching a node.
pub(crate) fn lock(dir: &Path) -> Result<File, Error> {
    let locked = File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
    locked.map_err(Error::at(dir))
}
