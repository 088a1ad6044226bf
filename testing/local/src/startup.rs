//! Starting nodes and seeing them through: until they serve, or one of them dies.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::net::TcpStream;
use std::time::Duration;

use base::Host;
use futures_lite::future;
use node::{Admin, InitError, InitOptions, NodeState, Refusal};

use crate::cluster::lock;
use crate::plan::Plan;
use crate::{Cluster, Error, LocalNode};

const POLL: Duration = Duration::from_millis(25);
/// How long a cluster may take to serve, or a node to open its folder.
const TIMEOUT: Duration = Duration::from_secs(120);
/// How long to wait for a node to take its full part. It may be waiting for others that are
/// down, or have a whole disk to refill.
const GRACE: Duration = Duration::from_secs(5);
/// How much of the end of a log is searched for a node's last words.
const LAST_WORDS_BYTES: u64 = 4 << 10;

impl Cluster {
    /// Starts whatever is not running, founds the cluster if it is new, and returns once every
    /// coordinator serves SQL. If a node dies meanwhile, all that this call started are stopped.
    pub fn start(&self) -> Result<(), Error> {
        self.administer(async |cluster, host, admin| {
            let mut startup = Startup::new(cluster, host, admin);
            let outcome = startup.start_all().await;
            if let Err(error) = &outcome
                && !matches!(error, Error::NotServing { .. })
            {
                let launched = startup.launched.into_iter().map(|launch| launch.node);
                cluster.kill_all(&launched.collect::<Vec<_>>())?;
            }
            outcome
        })
    }

    /// Starts one node afresh, stopping it first if need be. Returns once it takes its full part,
    /// or else, after a few seconds, with what it is waiting for.
    pub fn restart(&self, name: &str) -> Result<Option<String>, Error> {
        let node = self.node(name)?.clone();
        self.terminate(std::slice::from_ref(&node))?;
        self.administer(async move |cluster, host, admin| {
            let mut startup = Startup::new(cluster, host, admin);
            startup.launch(&node)?;
            future::or(startup.first_death(), startup.rejoin(&node)).await
        })
    }
}

struct Startup<'a> {
    cluster: Cluster,
    host: &'a Host,
    admin: &'a Admin,
    launched: Vec<Launch>,
}

struct Launch {
    node: LocalNode,
    /// Where this life begins in the node's log.
    log_offset: u64,
}

impl<'a> Startup<'a> {
    fn new(cluster: &Cluster, host: &'a Host, admin: &'a Admin) -> Self {
        Self {
            cluster: cluster.clone(),
            host,
            admin,
            launched: Vec::new(),
        }
    }

    async fn start_all(&mut self) -> Result<(), Error> {
        // The relay may be all that has stopped.
        lock(self.cluster.dir()).and_then(|_lock| self.cluster.launch_relay())?;
        for node in self.cluster.clone().nodes() {
            // A node that was killed a moment ago has a pid, but no longer answers.
            if self.cluster.pid(&node.name).is_some() {
                self.admin.report(&node.address()).await;
            }
            if self.cluster.pid(&node.name).is_none() {
                self.launch(node)?;
            }
        }
        loop {
            match future::or(self.first_death(), self.serve()).await {
                // Whoever removed it did not do so by way of this folder.
                Err(Error::Died {
                    name, last_words, ..
                }) if last_words == Refusal::Removed.to_string() => {
                    self.launched.retain(|launch| launch.node.name != name);
                    self.cluster.forget(&name)?;
                }
                outcome => return outcome,
            }
        }
    }

    fn launch(&mut self, node: &LocalNode) -> Result<(), Error> {
        self.launched.push(Launch {
            node: node.clone(),
            log_offset: fs::metadata(&node.log).map_or(0, |log| log.len()),
        });
        self.cluster.launch(&node.name)
    }

    async fn first_death<T>(&self) -> Result<T, Error> {
        loop {
            let is_dead = |launch: &&Launch| self.cluster.pid(&launch.node.name).is_none();
            if let Some(launch) = self.launched.iter().find(is_dead) {
                return Err(Error::Died {
                    name: launch.node.name.clone(),
                    last_words: launch.last_words().unwrap_or("it gave no reason".into()),
                    log: launch.node.log.clone(),
                });
            }
            self.host.sleep(POLL).await;
        }
    }

    async fn serve(&self) -> Result<(), Error> {
        self.found().await?;
        let served = self.persist(TIMEOUT, async || self.check_serving().await);
        served.await.map_err(|reason| self.not_serving(reason))?;
        // The cluster serves, whether or not its last replicas catch up in time.
        let _ = self
            .persist(GRACE, async || self.check_healthy().await)
            .await;
        Ok(())
    }

    async fn found(&self) -> Result<(), Error> {
        if Plan::load(self.cluster.dir())?.founded {
            return Ok(());
        }
        let options = InitOptions {
            shards: self.cluster.shards,
            copies: self.cluster.shape().copies,
            data_nodes: Some(self.cluster.shape().data_nodes),
            timeout: TIMEOUT,
        };
        let regions = self.cluster.regions().names();
        match self.admin.init_in(regions, options).await {
            // An earlier start may have been interrupted before it had listed the regions.
            Err(InitError::AlreadyFounded) if !regions.is_empty() => {
                self.admin.prefer_regions(regions).await?;
            }
            Ok(_) | Err(InitError::AlreadyFounded) => {}
            Err(error) => return Err(error.into()),
        }
        self.cluster.clone().revise(|plan| {
            plan.founded = true;
            Ok(())
        })
    }

    async fn rejoin(&self, node: &LocalNode) -> Result<Option<String>, Error> {
        let answers = async || match self.admin.report(&node.address()).await {
            Some(_) => Ok(()),
            None => Err(format!("{} does not answer", node.name)),
        };
        let answered = self.persist(TIMEOUT, answers).await;
        answered.map_err(|reason| self.not_serving(reason))?;
        // While an oracle or data node is down, this one may well have to wait for it.
        let mut holders = self
            .cluster
            .nodes()
            .iter()
            .filter(|it| it.sql_port.is_none());
        let has_peers = holders.all(|it| self.cluster.pid(&it.name).is_some());
        let grace = if has_peers || node.sql_port.is_some() {
            GRACE
        } else {
            GRACE / 10
        };
        let takes_part = async || self.check_taking_part(node).await;
        Ok(self.persist(grace, takes_part).await.err())
    }

    async fn check_serving(&self) -> Result<(), String> {
        let status = self.admin.status().await.map_err(|it| it.to_string())?;
        let shards = status.shards.iter().map(|shard| &shard.group);
        let mut groups = shards.chain([&status.oracle]);
        if let Some(group) = groups.find(|group| group.leader.is_none()) {
            return Err((group.waiting.clone()).unwrap_or("a leader is being elected".into()));
        }
        for node in self
            .cluster
            .nodes()
            .iter()
            .filter(|it| it.sql_port.is_some())
        {
            self.check_taking_part(node).await?;
        }
        Ok(())
    }

    async fn check_healthy(&self) -> Result<(), String> {
        for node in self.cluster.nodes() {
            self.check_taking_part(node).await?;
        }
        let status = self.admin.status().await.map_err(|it| it.to_string())?;
        match status.nodes.iter().find(|it| it.state != NodeState::Up) {
            Some(node) => Err(format!("{} is {}", node.name, node.state)),
            None => Ok(()),
        }
    }

    /// Asks the node itself, since the oracles may still remember its last life.
    async fn check_taking_part(&self, node: &LocalNode) -> Result<(), String> {
        let report = self.admin.report(&node.address()).await;
        let report = report.ok_or_else(|| format!("{} does not answer", node.name))?;
        let mut waits = report.replicas.iter().flat_map(|it| &it.waiting);
        if let Some(reason) = report.starting.or_else(|| Some(waits.next()?.to_string())) {
            return Err(format!("{}: {reason}", node.name));
        }
        match node.sql_address() {
            Some(address) if TcpStream::connect(address.as_str()).is_err() => {
                Err(format!("{} does not accept clients yet", node.name))
            }
            _ => Ok(()),
        }
    }

    /// Repeats `check` until it passes, or returns its last complaint.
    async fn persist(
        &self,
        timeout: Duration,
        check: impl AsyncFn() -> Result<(), String>,
    ) -> Result<(), String> {
        let deadline = self.host.now() + timeout;
        loop {
            match check().await {
                Err(_) if self.host.now() < deadline => self.host.sleep(POLL).await,
                outcome => return outcome,
            }
        }
    }

    fn not_serving(&self, reason: String) -> Error {
        let dir = self.cluster.dir().to_owned();
        Error::NotServing { reason, dir }
    }
}

impl Launch {
    /// The error with which the node ended this life.
    fn last_words(&self) -> Option<String> {
        let mut log = File::open(&self.node.log).ok()?;
        let tail = log.metadata().ok()?.len().saturating_sub(LAST_WORDS_BYTES);
        log.seek(SeekFrom::Start(tail.max(self.log_offset))).ok()?;
        let mut bytes = vec![b'\n'];
        log.read_to_end(&mut bytes).ok()?;
        let text = String::from_utf8_lossy(&bytes);
        Some(text.rsplit_once("\nerror: ")?.1.trim().to_owned())
    }
}
