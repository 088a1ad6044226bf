//! A local cluster, and the faults done to it.
//!
//! One fault is over before the next begins: every node has caught up, and every shard commits.
//! That keeps the faults within the promises, and makes each recovery measurable by itself.

mod caller;
mod cluster;
mod folders;
mod harms;
mod relay;
mod schedule;

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use placement::{ClusterStatus, GroupStatus, NodeState, Role};

pub use self::cluster::{Cluster, Shape};
pub use self::schedule::Schedule;
use crate::record::{Fault, Harm, Victim};
use crate::recorder::Recording;
use crate::stop::Stop;

/// Calm before and after each fault, so that no recovery is blamed on the next.
const REST: Duration = Duration::from_secs(1);
const POLL_PAUSE: Duration = Duration::from_millis(100);
/// For anything that must happen sooner or later, on however slow a machine.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Stage<'a> {
    pub cluster: &'a Cluster,
    pub recording: &'a mut Recording,
    pub stop: &'a Stop,
    pub random: fastrand::Rng,
    /// How long each harm lasts.
    pub hold: Duration,
}

impl Stage<'_> {
    /// Causes one fault and sees the cluster over it. If it does not get over it, the fault says so.
    pub fn perform(&mut self, harm: Harm, victim: Victim) -> anyhow::Result<Fault> {
        self.stop.sleep(REST)?;
        let before = self.settle()?;
        let nodes = self.choose(victim, &before)?;
        let began = self.recording.clock().now();
        let mut fault = Fault::new(harm, victim, began.until(began));
        fault.nodes = nodes;
        let harmed = self.harm(&mut fault, &before);
        fault.ended = self.recording.clock().now();
        fault.coordinators = self.cluster.sql_addresses(&fault.nodes);
        match harmed.and_then(|()| self.settle()) {
            Ok(after) => {
                self.stop.sleep(REST)?;
                fault.settled = Some(self.recording.clock().now());
                fault.elections = Some(terms(&after).saturating_sub(terms(&before)));
            }
            Err(error) if self.stop.is_asked() => return Err(error),
            Err(error) => fault.failure = Some(format!("{error:#}")),
        }
        Ok(fault)
    }

    fn choose(&mut self, victim: Victim, status: &ClusterStatus) -> anyhow::Result<Vec<String>> {
        let nodes = status.nodes.iter().filter(|node| match victim {
            Victim::Coordinator => node.role == Role::Coordinator,
            Victim::Data => node.leaders > 0,
            Victim::Primary => node.primary,
            Victim::Standby => node.role == Role::Oracle && !node.primary,
            Victim::All => true,
        });
        let names: Vec<_> = nodes.map(|node| node.name.clone()).collect();
        match victim {
            Victim::All => Ok(names),
            _ => Ok(vec![
                self.random.choice(names).context("there is no such node")?,
            ]),
        }
    }

    /// Waits until every node has caught up and every shard commits.
    fn settle(&mut self) -> anyhow::Result<ClusterStatus> {
        self.await_status(trouble)?;
        self.await_commits()?;
        self.await_status(trouble)
    }

    fn await_commits(&mut self) -> anyhow::Result<()> {
        let before = self.recording.commits();
        self.poll(|stage| {
            let now = stage.recording.commits();
            // Each of a shard's two witnesses may have had a commit under way already.
            let idle = now
                .iter()
                .zip(&before)
                .position(|(now, before)| *now <= before + 2);
            idle.map_or(Ok(()), |shard| {
                Err(format!("shard {shard} commits nothing"))
            })
        })
    }

    /// Waits for a status against which there is no `complaint`.
    fn await_status(
        &mut self,
        complaint: impl Fn(&ClusterStatus) -> Option<String>,
    ) -> anyhow::Result<ClusterStatus> {
        self.poll(|stage| {
            let status = stage.cluster.status().map_err(|it| it.to_string())?;
            complaint(&status).map_or(Ok(status), Err)
        })
    }

    /// Gives up at once if a node that should be running has stopped.
    fn poll<T>(
        &mut self,
        mut look: impl FnMut(&mut Self) -> Result<T, String>,
    ) -> anyhow::Result<T> {
        let began = Instant::now();
        loop {
            self.cluster.expect_running()?;
            match look(self) {
                Ok(found) => return Ok(found),
                Err(why) if began.elapsed() > PATIENCE => bail!("after {PATIENCE:?}, {why}"),
                Err(_) => self.stop.sleep(POLL_PAUSE)?,
            }
        }
    }
}

fn groups(status: &ClusterStatus) -> impl Iterator<Item = &GroupStatus> {
    let shards = status.shards.iter().map(|shard| &shard.group);
    shards.chain([&status.oracle, &status.map])
}

fn terms(status: &ClusterStatus) -> u64 {
    groups(status).flat_map(|it| it.term).map(|it| it.0).sum()
}

fn trouble(status: &ClusterStatus) -> Option<String> {
    let unwell = status.nodes.iter().find(|it| it.state != NodeState::Up);
    let unwell = unwell.map(|node| match &node.waiting {
        Some(why) => format!("{} {why}", node.name),
        None => format!("{} is {}", node.name, node.state),
    });
    unwell.or_else(|| groups(status).find_map(|group| group.waiting.clone()))
}
