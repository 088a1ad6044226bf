//! Replaces the copies that a node's store has found damaged, with no operator.
//!
//! 1. While it serves, the node waits until the other members could do without those copies, and for a
//!    moment without all its others. Then it hands over its leads, and restarts.
//! 2. Before it opens any replica it asks them again, and only then drops the copies. It counts as a
//!    copy for nobody by then, so two damaged nodes cannot each rely on the other.
//! 3. The leaders send snapshots. The log is kept, so the node forgets no vote or acknowledgement.
//!
//! A store that must go whole is only set aside until it has been refilled. See journal/scrubbing.md.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, GroupId, Host};
use futures_util::future::join_all;
use placement::messages::{AskReport, TIMEOUT};
use placement::{Profile, Report, Room};
use rpc::Links;
use storage::{Batch, Damage, Disk, DiskError, Medium, Space};

use crate::Node;
use crate::identity::Identity;

const LOOK_EVERY: Duration = Duration::from_secs(4);
/// A node that has just started may have to wait for its first connections.
const ASKS_AT_START: usize = 5;
const ASK_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct Repairer {
    host: Host,
    links: Links,
    profile: Profile,
    disk: Disk,
    medium: Rc<dyn Medium>,
}

/// A group of which this node has a copy.
struct Held {
    group: GroupId,
    copies: usize,
    holders: Vec<Address>,
}

impl Repairer {
    pub fn new(
        host: &Host,
        links: &Links,
        profile: Profile,
        disk: Disk,
        medium: Rc<dyn Medium>,
    ) -> Self {
        let (host, links) = (host.clone(), links.clone());
        Self {
            host,
            links,
            profile,
            disk,
            medium,
        }
    }

    /// No replica may be open.
    pub async fn drop_the_damaged(&self) -> Result<(), DiskError> {
        let Some(damage) = self.medium.damage() else {
            return Ok(());
        };
        for _ in 0..ASKS_AT_START {
            if self.can_spare(&damage).await {
                return self.give_up(damage).await;
            }
            self.host.sleep(ASK_PAUSE).await;
        }
        Ok(())
    }

    async fn give_up(&self, damage: Damage) -> Result<(), DiskError> {
        if let Damage::Groups(groups) = damage
            && self.excise(&groups).await.is_ok()
        {
            base::rare!("node: damaged copies were dropped");
            tracing::warn!(?groups, "dropped damaged copies, which will be refilled");
            return Ok(());
        }
        base::rare!("node: a damaged store was set aside");
        tracing::warn!("the store is damaged, so it is set aside and refilled");
        self.medium.set_aside()?;
        self.host.restart()
    }

    async fn excise(&self, groups: &RangeInclusive<GroupId>) -> Result<(), DiskError> {
        self.medium.isolate_damage()?;
        self.clear(groups).await?;
        self.medium.drop_damaged_file()?;
        // What was dropped may have held the deletion of older keys.
        self.clear(groups).await?;
        self.medium.forget_damage()
    }

    async fn clear(&self, groups: &RangeInclusive<GroupId>) -> Result<(), DiskError> {
        let (held, mut batch) = (multiraft::groups_on_disk(&self.disk)?, Batch::default());
        for group in (groups.start().0..=groups.end().0).map(GroupId) {
            match held.contains(&group) {
                true => multiraft::clear_contents(group, &mut batch),
                false => (Space::REPLICATED.iter()).for_each(|it| batch.clear_space(group, *it)),
            }
        }
        self.disk.store.write(&batch)?;
        self.disk.store.flush().await
    }

    pub async fn watch(self, node: Node) {
        let mut has_set_aside = self.medium.has_set_aside();
        loop {
            (node.reporter().commons())
                .inspect(|it| it.set_damaged(self.medium.damage().is_some()));
            self.host.sleep(LOOK_EVERY).await;
            if has_set_aside && self.is_done_with_old_store(&node).await {
                self.medium.drop_set_aside();
                has_set_aside = false;
            }
            if self.medium.damage().is_none() {
                continue;
            }
            // Two that restart together are in each other's way.
            self.host.sleep(self.host.jitter(LOOK_EVERY)).await;
            if let Some(damage) = self.medium.damage()
                && self.can_do_without(self.held(), &damage).await
            {
                tracing::warn!("restarting, to drop damaged copies");
                node.wind_down().await;
                self.host.restart();
            }
        }
    }

    /// Whether it has been refilled, or cannot be while the old store takes up its room.
    async fn is_done_with_old_store(&self, node: &Node) -> bool {
        let own = node.reporter().report().await;
        let is_refilled = self.held().iter().all(|it| is_whole(&own, it.group));
        is_refilled || own.room() > Room::Ample && self.can_spare(&Damage::Everything).await
    }

    async fn can_spare(&self, damage: &Damage) -> bool {
        let mut held = self.held();
        held.retain(|it| damage.touches(it.group));
        self.can_do_without(held, damage).await
    }

    /// Whether each of the groups has a majority of whole copies elsewhere, and one with no known damage.
    async fn can_do_without(&self, held: Vec<Held>, damage: &Damage) -> bool {
        let mut others = BTreeSet::from_iter(held.iter().flat_map(|it| &it.holders));
        others.remove(&self.profile.address);
        let calls = (others.iter()).map(|it| self.links.to(it).call(&AskReport, TIMEOUT));
        let mut reports = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        let cluster = self.identity().map(|it| it.membership.cluster);
        reports.retain(|it| it.cluster == cluster);
        held.iter().all(|&Held { group, copies, .. }| {
            let mut whole = reports.iter().filter(|it| is_whole(it, group));
            let is_sound = |it: &Report| {
                !it.vitals
                    .damage
                    .as_ref()
                    .is_some_and(|it| it.touches(group))
            };
            whole.clone().count() > copies / 2 && (!damage.touches(group) || whole.any(is_sound))
                || base::planted!("drop-a-damaged-copy-unasked")
        })
    }

    /// By what the node has saved, which is all that it has acted on.
    fn held(&self) -> Vec<Held> {
        let Some(identity) = self.identity() else {
            return Vec::new();
        };
        if let Some(record) = identity.bootstrap_record {
            let holders = record.oracle_membership.addresses();
            let held = |group| Held {
                group,
                copies: holders.len(),
                holders: holders.clone(),
            };
            return [GroupId::ORACLE, GroupId::MAP].map(held).into();
        }
        let Some(map) = identity.map else {
            return Vec::new();
        };
        let shards = (map.groups()).filter(|it| it.is_held_by(identity.membership.node));
        Vec::from_iter(shards.map(|shard| Held {
            group: shard.id.into(),
            copies: shard.replicas.len(),
            holders: Vec::from_iter(shard.holders().map(|it| map.node(it).address.clone())),
        }))
    }

    fn identity(&self) -> Option<Identity> {
        (self.host).or_halt(Identity::load(&*self.disk.log, &self.profile))
    }
}

fn is_whole(report: &Report, group: GroupId) -> bool {
    (report.replica(group)).is_some_and(|it| it.established && it.waiting.is_none())
}
