//! A local cluster behind relays, which knows which of its nodes ought to be running.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use local::{ClusterStatus, LocalNode, Signal, Wiring};

use super::relay::Network;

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
}

/// Dropping it ends its nodes.
pub struct Cluster {
    local: local::Cluster,
    network: Network,
}

impl Cluster {
    pub fn start(folder: &Path, shape: &Shape) -> Result<Self> {
        let shape = local::Shape {
            data_nodes: shape.data_nodes,
            coordinators: shape.coordinators.into(),
            sql_port: shape.port,
            wiring: Wiring::Relayed,
        };
        let local = local::Cluster::create(&std::env::current_exe()?, folder, shape)?;
        let known = local.clone();
        let network = Network::new(move || {
            let named = |node: &LocalNode| Some((node.name.clone(), known.pid(&node.name)?));
            known.nodes().iter().filter_map(named).collect()
        })?;
        for node in local.nodes() {
            let (front, back) = (node.advertised_address(), node.address());
            network.relay(&node.name, front.as_str(), back.as_str())?;
        }
        let cluster = Self { local, network };
        cluster.local.start()?;
        Ok(cluster)
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn coordinators(&self) -> Vec<String> {
        self.local.sql_addresses()
    }

    /// Of the coordinators among `names`.
    pub fn sql_addresses(&self, names: &[String]) -> Vec<String> {
        let nodes = self.local.nodes().iter();
        let named = nodes.filter(|node| names.contains(&node.name));
        named
            .filter_map(|it| Some(it.sql_address()?.to_string()))
            .collect()
    }

    pub fn folder(&self, name: &str) -> Result<PathBuf> {
        Ok(self.local.node(name)?.dir.clone())
    }

    pub fn status(&self) -> Result<ClusterStatus> {
        Ok(self.local.status()?)
    }

    /// All at the same moment.
    pub fn kill(&self, names: &[impl AsRef<str>]) -> Result<()> {
        for name in names {
            self.local.signal(name.as_ref(), Signal::KILL)?;
        }
        Ok(names
            .iter()
            .try_for_each(|it| self.local.kill(it.as_ref()))?)
    }

    pub fn launch(&self, name: &str) -> Result<()> {
        Ok(self.local.launch(name)?)
    }

    pub fn freeze(&self, name: &str) -> Result<()> {
        Ok(self.local.signal(name, Signal::STOP)?)
    }

    pub fn thaw(&self, name: &str) -> Result<()> {
        Ok(self.local.signal(name, Signal::CONT)?)
    }

    /// Why the node has stopped, if it has.
    pub fn last_words(&self, name: &str) -> Option<String> {
        let node = self.local.node(name).ok();
        let node = node.filter(|_| self.local.pid(name).is_none())?;
        let log = fs::read_to_string(&node.log).unwrap_or_default();
        let words = log.rsplit_once("\nerror: ").map(|(_, words)| words);
        let lines: Vec<_> = words.unwrap_or("nothing").lines().take(2).collect();
        Some(lines.join("; "))
    }

    pub fn expect_running(&self) -> Result<()> {
        for LocalNode { name, .. } in self.local.nodes() {
            if let Some(words) = self.last_words(name) {
                bail!("{name} stopped, saying: {words}");
            }
        }
        Ok(())
    }

    /// Undoes what it can of a fault that was cut short, so that the last read has a chance.
    pub fn restore(&self) {
        self.network.heal();
        for LocalNode { name, .. } in self.local.nodes() {
            let _the_last_read_will_tell = self.thaw(name).and_then(|()| self.launch(name));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = self.local.stop() {
            eprintln!("cannot stop the cluster: {error}");
        }
    }
}
