//! Nodes that join, drain and die for good, alongside whatever other faults a run has.

use std::time::Duration;

use base::GroupId;
use multiraft::Wait;
use node::{Objection, Spread, VouchError};
use placement::Standing;

use super::Saboteur;
use crate::cluster::Member;

/// Longer than an election.
const STALL: Duration = Duration::from_secs(2);

impl Saboteur {
    pub(super) async fn churn(&self) {
        loop {
            self.idle(self.random.pick(&[100, 1000, 2500])).await;
            match self.random.below(6) {
                0 => self.bury(),
                1 | 2 => self.drain().await,
                _ => self.join(),
            }
        }
    }

    fn join(&self) {
        if let Some(spare) = self.cluster.spare() {
            tracing::info!("{} joins", spare.name());
            spare.enlist();
        }
    }

    /// The operator may give up, and then either leaves the node draining or takes it back.
    async fn drain(&self) {
        let living: Vec<_> = self.cluster.living_data_nodes().cloned().collect();
        let (victim, admin) = (self.random.pick(&living), self.cluster.admin());
        self.drains.borrow_mut().insert(victim.name().into());
        let drain = admin.drain(victim.name(), Spread::Forgo).await;
        tracing::info!("draining {}: {:?}", victim.name(), drain.as_ref().err());
        let Ok(drain) = drain else {
            return self.join();
        };
        let timeout = Duration::from_millis(self.random.pick(&[20, 300, 3000]));
        match self.host.timeout(timeout, drain.finish(|_| {})).await {
            Ok(Ok(()))
                if self.cluster.living_data_nodes().count() > self.cluster.map().copies() =>
            {
                tracing::info!("{} is switched off", victim.name());
                victim.bury();
                _ = admin.remove(victim.name(), Spread::Forgo, |_| {}).await;
            }
            _ if self.random.chance(0.7) && admin.undrain(victim.name()).await.is_ok() => {
                self.drains.borrow_mut().remove(victim.name());
            }
            _ => {}
        }
    }

    /// Two founders always stay, so that every `--join` still leads to the cluster.
    pub(super) fn begin_to_replace_an_oracle(&self) {
        let oracles: Vec<_> = self.cluster.living_oracles().cloned().collect();
        let is_first = self.cluster.oracles.iter().all(Member::is_living);
        let newest = &oracles[oracles.len() - 1..];
        let old = self.random.pick(if is_first { &oracles } else { newest });
        self.cluster.replace_oracle(&old);
    }

    pub(super) async fn replace_oracle(&self) {
        self.begin_to_replace_an_oracle();
        self.idle(2000).await;
        let victim = self.random.pick(&self.cluster.holders(GroupId::ORACLE));
        if self.random.chance(0.5) {
            self.damage(&victim);
        }
        self.crash(&[victim]).await;
    }

    /// Its disk is lost with it, so no other may lose data until all that it held is copied.
    fn bury(&self) {
        let living: Vec<_> = self.cluster.living_data_nodes().cloned().collect();
        let victim = self.random.pick(&living);
        let has_successor =
            living.len() > self.cluster.map().copies() || self.cluster.spare().is_some();
        if !has_successor || !self.bereave(&victim) {
            return;
        }
        tracing::info!("{} dies for good", victim.name());
        self.kill(&victim);
        victim.bury();
        if living.len() == self.cluster.map().copies() {
            self.join();
        }
    }

    /// Does what is left to an operator of a healed cluster, until the dead hold nothing.
    ///
    /// That is nothing, unless a shard has had a replica restart while another was dead. The restart
    /// rule then wants to hear from the dead one, or else the operator's word.
    pub async fn see_off_the_dead(&self) {
        let cluster = &self.cluster;
        let is_missed = |it: &&Member| it.is_buried() && cluster.is_holder(it);
        while let Some(dead) = cluster.data_nodes.iter().find(is_missed) {
            self.keep_enough_nodes().await;
            let mut stalled = self.stalled(dead);
            let deadline = self.host.now() + STALL;
            while self.host.now() < deadline && is_missed(&dead) {
                self.idle(100).await;
                let still = self.stalled(dead);
                stalled.retain(|group| still.contains(group));
            }
            self.unstall(&stalled, dead).await;
        }
        self.keep_enough_nodes().await;
    }

    /// A drain that was in the map's log when its leader fell takes effect only under the next.
    pub async fn watch_for_late_drains<T>(&self) -> T {
        loop {
            self.host.sleep(STALL).await;
            let map = self.cluster.map();
            let mut draining = map.members().filter(|it| it.standing == Standing::Draining);
            if draining.all(|it| self.drains.borrow().contains(&it.name)) {
                self.keep_enough_nodes().await;
            }
        }
    }

    /// Calls off the drains, if deaths have left too few other nodes.
    async fn keep_enough_nodes(&self) {
        let (cluster, map) = (&self.cluster, self.cluster.map());
        let standing = |member| cluster.id_of(member).map(|id| map.node(id).standing);
        let nodes = cluster.living_data_nodes();
        let (draining, others): (Vec<_>, Vec<_>) =
            nodes.partition(|it| standing(it) == Some(Standing::Draining));
        for member in draining
            .iter()
            .filter(|_| others.len() < self.cluster.map().copies())
        {
            while cluster
                .admin()
                .undrain(member.name())
                .await
                .is_err_and(|it| !matches!(it, Objection::NotDraining(_)))
            {
                self.idle(100).await;
            }
        }
    }

    /// The shards of `dead` that have no leader.
    fn stalled(&self, dead: &Member) -> Vec<GroupId> {
        let map = self.cluster.map();
        let id = self.cluster.id_of(dead);
        let held = map
            .shards()
            .iter()
            .filter(|it| id.is_some_and(|id| it.is_held_by(id)));
        let groups = held.map(|shard| shard.id.into());
        groups
            .filter(|&it| self.cluster.leader(it).is_none())
            .collect()
    }

    async fn unstall(&self, groups: &[GroupId], dead: &Member) {
        let is_doubted = |member: &&Member| {
            let replicas = member.replicas();
            replicas
                .iter()
                .any(|it| groups.contains(&it.group) && it.is_doubted())
        };
        let mut outcomes = Vec::new();
        for member in self.cluster.living_data_nodes().filter(is_doubted) {
            outcomes.push(self.cluster.admin().vouch(member.name()).await);
            tracing::info!("vouched for {}: {:?}", member.name(), outcomes.last());
        }
        // Two of three copies are then gone or partial, which is beyond the promises.
        let is_unfit = |it: &Result<_, _>| matches!(it, Err(VouchError::Unfit(..)));
        let restarted = self
            .cluster
            .living_data_nodes()
            .filter(|it| it.starts() > 1);
        let is_half_copied = (restarted.flat_map(Member::replicas))
            .any(|it| groups.contains(&it.group) && it.waiting == Some(Wait::Snapshot));
        if outcomes.iter().all(is_unfit) && (is_half_copied || !outcomes.is_empty()) {
            tracing::info!("{} is brought back after all", dead.name());
            dead.enlist();
        }
    }
}
