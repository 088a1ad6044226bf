//! A local cluster behind relays, which knows which of its nodes ought to be running.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, bail};
use local::relay::Network;
use local::{ClusterStatus, LocalNode, Regions, Signal, Wiring};
use placement::Role;
use workload::{Login, Target};

use super::errand::Errand;
use super::schedule::Schedule;

/// So that history is cleared away throughout, and a lost node is replaced while the drill waits.
const HASTE: [(&str, &str); 2] = [
    ("LEDGERLINE_RETENTION", "1s"),
    ("LEDGERLINE_REPLACE_AFTER", "20s"),
];

/// Those of a drill that loses one.
const REGIONS: [&str; 3] = ["east", "central", "west"];

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Shape {
    /// How many data nodes to start
    #[arg(long, default_value_t = 3)]
    data_nodes: usize,
    /// How many coordinators to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..))]
    coordinators: u8,
    /// The first coordinator's SQL port [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    /// For a drill that loses a region: the milliseconds from east to central, east to west, and central to west
    #[arg(
        long,
        value_name = "MS,MS,MS",
        value_delimiter = ',',
        default_value = "10,60,60"
    )]
    round_trips: Vec<u16>,
    /// Whether the cluster is stretched over [`REGIONS`].
    #[arg(skip)]
    has_regions: bool,
    /// Whether coordinators reach the data nodes through one of them, as in a large cluster.
    #[arg(skip)]
    has_relays: bool,
}

impl Shape {
    pub fn suited_to(self, schedule: &Schedule) -> Self {
        Self {
            has_relays: schedule.needs_relays(),
            has_regions: schedule.needs_regions(),
            ..self
        }
    }
}

/// Dropping it ends its nodes.
pub struct Cluster {
    /// Shared with the network, which must know of nodes that join.
    local: Arc<Mutex<local::Cluster>>,
    network: Network,
    /// The nodes that are not expected to run, though they may yet be launched.
    aside: Mutex<Vec<String>>,
}

impl Cluster {
    pub fn start(folder: &Path, shape: &Shape) -> Result<Self> {
        let has_relays = shape.has_relays;
        let regions = match shape.has_regions {
            true => Regions::new(REGIONS.map(String::from).into(), shape.round_trips.clone())?,
            false => Regions::default(),
        };
        let shape = local::Shape {
            data_nodes: shape.data_nodes,
            coordinators: shape.coordinators.into(),
            sql_port: shape.port,
            wiring: Wiring::Relayed,
            ..local::Shape::default()
        };
        let mut local =
            local::Cluster::create_in(&std::env::current_exe()?, folder, shape, &regions)?;
        // A drill means the same on any machine.
        local.set_default("LEDGERLINE_MEMORY", "1GiB");
        local.set_default("LEDGERLINE_THREADS", "2");
        if has_relays {
            local.set_default("LEDGERLINE_DIRECT_PEERS", "2");
        }
        for (variable, value) in HASTE {
            local.set_default(variable, value);
        }
        let local = Arc::new(Mutex::new(local));
        let shared = local.clone();
        let network = Network::of(move || lock(&shared).clone())?;
        let aside = Mutex::default();
        let cluster = Self {
            local,
            network,
            aside,
        };
        let local = cluster.local();
        local
            .nodes()
            .iter()
            .try_for_each(|it| cluster.network.relay_for(it))?;
        local.start()?;
        Ok(cluster)
    }

    /// Starts a new node, and returns its name.
    pub fn add(&self, role: Role) -> Result<String> {
        let node = lock(&self.local).add(role)?;
        self.network.relay_for(&node)?;
        self.launch(&node.name)?;
        Ok(node.name)
    }

    /// Kills a node, never to be started again.
    pub fn bury(&self, name: &str) -> Result<()> {
        Ok(lock(&self.local).forget(name)?)
    }

    /// Kills a node, and no longer minds whether it runs.
    pub fn set_aside(&self, name: &str) -> Result<()> {
        lock(&self.aside).push(name.into());
        self.kill(&[name])
    }

    pub fn bring_back(&self, name: &str) -> Result<()> {
        self.launch(name)?;
        lock(&self.aside).retain(|it| it != name);
        Ok(())
    }

    /// Runs `ledgerline WORDS` on this cluster.
    pub fn errand(&self, words: &str) -> Result<Errand> {
        Errand::start(words, self.local().dir())
    }

    pub fn dir(&self) -> PathBuf {
        self.local().dir().to_owned()
    }

    fn local(&self) -> local::Cluster {
        lock(&self.local).clone()
    }

    /// The name and the id of each that runs.
    pub fn processes(&self) -> Vec<(String, u32)> {
        self.local().processes()
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn coordinators(&self) -> Vec<String> {
        self.local().sql_addresses()
    }

    pub fn target(&self) -> Result<Target> {
        let login = Login::superuser(self.local().operator().as_ref())?;
        Ok(Target::new(self.coordinators(), login))
    }

    /// Of the coordinators among `names`.
    pub fn sql_addresses(&self, names: &[String]) -> Vec<String> {
        let local = self.local();
        let named = local
            .nodes()
            .iter()
            .filter(|node| names.contains(&node.name));
        named
            .filter_map(|it| Some(it.sql_address()?.to_string()))
            .collect()
    }

    pub fn folder(&self, name: &str) -> Result<PathBuf> {
        Ok(self.local().node(name)?.dir.clone())
    }

    pub fn status(&self) -> Result<ClusterStatus> {
        Ok(self.local().status()?)
    }

    /// All at the same moment.
    pub fn kill(&self, names: &[impl AsRef<str>]) -> Result<()> {
        for name in names {
            self.local().signal(name.as_ref(), Signal::KILL)?;
        }
        Ok(names
            .iter()
            .try_for_each(|it| self.local().kill(it.as_ref()))?)
    }

    pub fn terminate(&self, name: &str) -> Result<()> {
        let local = self.local();
        Ok(local.terminate(&[local.node(name)?.clone()])?)
    }

    pub fn launch(&self, name: &str) -> Result<()> {
        Ok(self.local().launch(name)?)
    }

    pub fn fill_disk(&self, name: &str) -> Result<()> {
        Ok(self.local().fill_disk(name)?)
    }

    pub fn freeze(&self, name: &str) -> Result<()> {
        Ok(self.local().signal(name, Signal::STOP)?)
    }

    pub fn thaw(&self, name: &str) -> Result<()> {
        Ok(self.local().signal(name, Signal::CONT)?)
    }

    /// Why the node has stopped, if it has.
    pub fn last_words(&self, name: &str) -> Option<String> {
        let local = self.local();
        let node = local
            .node(name)
            .ok()
            .filter(|_| local.pid(name).is_none())?;
        let log = format!("\n{}", fs::read_to_string(&node.log).unwrap_or_default());
        let words = log.rsplit_once("\nerror: ").map(|(_, words)| words);
        let lines: Vec<_> = words.unwrap_or("nothing").lines().take(2).collect();
        Some(lines.join("; "))
    }

    pub fn expect_running(&self) -> Result<()> {
        for LocalNode { name, .. } in self.local().nodes() {
            if let Some(words) = self.last_words(name)
                && !lock(&self.aside).contains(name)
            {
                bail!("{name} stopped, saying: {words}");
            }
        }
        Ok(())
    }

    /// Undoes what it can of a fault that was cut short, so that the last read has a chance.
    pub fn restore(&self) {
        self.network.heal();
        for LocalNode { name, .. } in self.local().nodes() {
            let _the_last_read_will_tell = self.thaw(name).and_then(|()| self.launch(name));
        }
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no relay panicked")
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = self.local().stop() {
            eprintln!("cannot stop the cluster: {error}");
        }
    }
}
