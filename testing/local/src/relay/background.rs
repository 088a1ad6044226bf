//! The background process that delays a local cluster's links. It runs for as long as any node does.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use super::Network;
use crate::cluster::lock;
use crate::process::Process;
use crate::{Cluster, Error, Wiring};

/// Names its log and its process's record, as a node's name would.
const NAME: &str = "relay";
/// How often it looks for nodes that have been added, and whether any still runs.
const POLL: Duration = Duration::from_millis(200);

impl Cluster {
    /// Relays for every node, and returns once none runs. This is `ledgerline local relay`.
    pub fn relay(&self) -> Result<(), Error> {
        let planned = self.clone();
        let network = Network::of(move || planned.reopen().unwrap_or(planned.clone()))?;
        let mut relayed = BTreeSet::new();
        loop {
            for node in self.reopen()?.nodes() {
                // The relay that this one replaces may hold the port for a moment yet.
                if !relayed.contains(&node.name) {
                    match network.relay_for(node) {
                        Ok(()) => drop(relayed.insert(node.name.clone())),
                        Err(error) => eprintln!("{error}"),
                    }
                }
            }
            thread::sleep(POLL);
            // Whoever launches a node holds this lock, and starts another relay if there is no record of one.
            let _lock = lock(self.dir())?;
            if self.reopen()?.processes().is_empty() {
                let record = self.record(NAME);
                return fs::remove_file(&record).map_err(Error::at(&record));
            }
        }
    }

    /// Starts the relay, if the cluster has its own and that is not running. The caller holds the folder's lock.
    pub(crate) fn launch_relay(&self) -> Result<(), Error> {
        if self.shape().wiring == Wiring::Delayed && self.pid(NAME).is_none() {
            let mut command = Command::new(&self.binary);
            command.args(["local", "relay", "--dir"]).arg(self.dir());
            let log = self.dir().join("logs").join(format!("{NAME}.log"));
            self.spawn(NAME, command, &log)?;
        }
        Ok(())
    }

    pub(crate) fn kill_relay(&self) -> Result<(), Error> {
        if let Some(process) = Process::recorded(&self.record(NAME)) {
            process.signal(crate::Signal::KILL)?;
        }
        self.await_end(NAME)
    }
}
