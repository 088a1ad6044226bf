//! Changes to the cluster, made with the commands that an operator would use, and kills in the
//! middle of them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use placement::{ClusterStatus, Role, ShardStatus};

use super::errand::Errand;
use super::{POLL_PAUSE, Stage, TIMEOUT, is_changing};
use crate::record::Fault;

/// A node can leave only if this many are left to hold each shard.
const COPIES: usize = 3;
/// A kill comes up to this long after a move or a split is seen to have begun.
const MAX_AMBUSH_MS: u64 = 200;

impl Stage<'_> {
    pub(super) fn restart(&mut self, fault: &Fault) -> Result<()> {
        for node in &fault.nodes {
            self.operate(&format!(
                "node may-stop {node} --wait {}",
                TIMEOUT.as_secs()
            ))?;
            self.cluster.terminate(node)?;
            self.cluster.launch(node)?;
        }
        Ok(())
    }

    pub(super) fn grow(&mut self, fault: &mut Fault) -> Result<()> {
        fault.nodes = vec![self.add_data_node()?];
        Ok(())
    }

    pub(super) fn drain(&mut self, node: &str) -> Result<()> {
        self.make_room()?;
        self.remove(node)
    }

    /// Nobody tells the cluster until it has made its copies again.
    pub(super) fn lose(&mut self, fault: &mut Fault) -> Result<()> {
        self.make_room()?;
        let (node, began) = (&fault.nodes[0], Instant::now());
        self.cluster.bury(node)?;
        self.await_status(|status| {
            let is_whole = |it: &ShardStatus| {
                it.group.replicas.len() == COPIES && !it.group.replicas.contains(node)
            };
            let lacking = status.shards.iter().find(|it| !is_whole(it));
            lacking.map(|shard| format!("shard {} lacks a copy", shard.id))
        })?;
        let took = began.elapsed();
        fault.remark = Some(format!(
            "every shard had three copies again after {took:.1?}"
        ));
        self.operate(&format!("node remove {node}"))
    }

    pub(super) fn replace_oracle(&mut self, node: &str) -> Result<()> {
        self.add_spare_oracle()?;
        self.remove(node)
    }

    pub(super) fn add_spare_oracle(&mut self) -> Result<()> {
        let spare = self.cluster.add(Role::Oracle)?;
        self.await_status(|status| {
            let has_joined = status
                .nodes
                .iter()
                .any(|it| it.name == spare && it.id.is_some());
            (!has_joined).then(|| format!("{spare} has not joined"))
        })?;
        Ok(())
    }

    pub(super) fn kill_splitting(
        &mut self,
        fault: &mut Fault,
        status: &ClusterStatus,
    ) -> Result<()> {
        let mut shards = status.shards.iter();
        let led = shards.find(|it| it.group.leader.as_ref() == fault.nodes.first());
        let shard = led.context("the node leads no shard")?.id;
        let order = self.cluster.errand(&format!("split {shard}"))?;
        self.ambush(fault, order, |shard| shard.splitting.as_ref())
    }

    pub(super) fn kill_moving(&mut self, fault: &mut Fault) -> Result<()> {
        self.make_room()?;
        let leaver = fault.nodes[0].clone();
        let order = self.cluster.errand(&format!("node drain {leaver}"))?;
        self.ambush(fault, order, |shard| shard.moving.as_ref())?;
        self.remove(&leaver)
    }

    /// Kills a replica of a shard that `order` is changing: its leader as often as not. The order
    /// must succeed all the same.
    fn ambush(
        &mut self,
        fault: &mut Fault,
        mut order: Errand,
        change: fn(&ShardStatus) -> Option<&String>,
    ) -> Result<()> {
        let changing = self.poll(|stage| {
            let shards = stage.cluster.status().map_err(|it| it.to_string())?.shards;
            match shards.into_iter().find(|shard| change(shard).is_some()) {
                None if !order.has_ended() => Err("no shard is changing".into()),
                found => Ok(found),
            }
        })?;
        let Some(shard) = changing else {
            fault.remark = Some("the change was over before a node could be killed".into());
            return self.finish(order);
        };
        let leader = shard.group.leader.clone().filter(|_| self.random.bool());
        let victim = leader.or(self.random.choice(shard.group.replicas.clone()));
        fault.nodes = vec![victim.context("a shard has replicas")?];
        fault.remark = change(&shard).map(|it| format!("shard {} was last seen: {it}", shard.id));
        let pause = Duration::from_millis(self.random.u64(..MAX_AMBUSH_MS));
        self.stop.sleep(pause)?;
        self.kill(&fault.nodes)?;
        self.finish(order)
    }

    /// Adds a data node if none could leave otherwise.
    fn make_room(&mut self) -> Result<()> {
        let nodes = self.cluster.status()?.nodes;
        if nodes.iter().filter(|it| it.role == Role::Data).count() <= COPIES {
            self.add_data_node()?;
        }
        Ok(())
    }

    /// Returns its name once it has been given its share.
    pub(super) fn add_data_node(&mut self) -> Result<String> {
        let name = self.cluster.add(Role::Data)?;
        self.await_status(|status| {
            let is_used = status
                .nodes
                .iter()
                .any(|it| it.name == name && it.leaders > 0);
            let is_done = is_used && !status.shards.iter().any(is_changing);
            (!is_done).then(|| format!("{name} has not been given its share"))
        })?;
        Ok(name)
    }

    pub(super) fn remove(&mut self, node: &str) -> Result<()> {
        self.operate(&format!("node remove {node}"))?;
        self.cluster.bury(node)
    }

    pub(super) fn operate(&mut self, words: &str) -> Result<()> {
        self.finish(self.cluster.errand(words)?)
    }

    fn finish(&self, mut errand: Errand) -> Result<()> {
        let began = Instant::now();
        while !errand.has_ended() {
            ensure!(
                began.elapsed() < TIMEOUT,
                "after {TIMEOUT:?}, {errand} has not ended"
            );
            self.stop.sleep(POLL_PAUSE)?;
        }
        errand.outcome()
    }
}
