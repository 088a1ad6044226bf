//! A local cluster that lasts only as long as this process, for the demo and `ledgerline local run`.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, bail};
use local::Cluster;
use tempfile::TempDir;
use tokio::sync::oneshot;

use crate::output::say;

const STOP_POLL: Duration = Duration::from_millis(25);
const WATCH_POLL: Duration = Duration::from_millis(500);

/// Its processes are killed when it is dropped, and its folder goes too if that is temporary.
pub struct Foreground {
    pub cluster: Cluster,
    starter: Option<JoinHandle<()>>,
    _folder: Option<TempDir>,
}

impl Foreground {
    pub fn new(cluster: Cluster, folder: Option<TempDir>) -> Self {
        Self {
            cluster,
            starter: None,
            _folder: folder,
        }
    }

    /// Returns once the cluster serves. It may be dropped at any point.
    pub async fn start(&mut self) -> anyhow::Result<()> {
        let (cluster, (report, outcome)) = (self.cluster.clone(), oneshot::channel());
        self.starter = Some(thread::spawn(move || drop(report.send(cluster.start()))));
        Ok(outcome.await??)
    }

    /// Reports each node that ends, and fails once all have. It restarts none, since a test may have killed it on purpose.
    pub async fn watch(&self) -> anyhow::Result<()> {
        let mut last = self.running();
        while !last.is_empty() {
            tokio::time::sleep(WATCH_POLL).await;
            let now = self.running();
            for name in last.iter().filter(|name| !now.contains(name)) {
                // Nobody need be listening.
                let _ = say(format_args!("{name} has ended"));
            }
            last = now;
        }
        bail!("every node has ended")
    }

    /// Lets open transactions end, and then stops every node.
    pub fn shut_down(self) -> anyhow::Result<()> {
        Ok(self.as_it_stands().shut_down()?)
    }

    fn running(&self) -> Vec<String> {
        let cluster = self.as_it_stands();
        let names = cluster.nodes().iter().map(|node| node.name.clone());
        names.filter(|name| cluster.pid(name).is_some()).collect()
    }

    /// With the nodes that `ledgerline local add` has brought meanwhile.
    fn as_it_stands(&self) -> Cluster {
        self.cluster.reopen().unwrap_or(self.cluster.clone())
    }
}

impl Drop for Foreground {
    fn drop(&mut self) {
        let cluster = self.as_it_stands();
        // An interrupted start goes on launching nodes until it sees one of them die.
        while self.starter.as_ref().is_some_and(|it| !it.is_finished()) && cluster.stop().is_ok() {
            thread::sleep(STOP_POLL);
        }
        if let Err(error) = cluster.stop() {
            let _ = say(format_args!("warning: a node is still running: {error}"));
        }
    }
}

pub fn temporary_folder(prefix: &str) -> anyhow::Result<TempDir> {
    TempDir::with_prefix(prefix).context("making a folder")
}
