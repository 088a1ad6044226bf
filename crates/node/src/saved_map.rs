//! The version of the map that is on a data node's disk, which is the only one that it acts on.
//!
//! If the oracles have gone on from old disks, it may be the only record of a split or a move. The node
//! then keeps it, and opens nothing, until `ledgerline recover` has merged it into theirs.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, GroupId, Host, ShardId};
use futures_util::future::join_all;
use placement::{ClusterMap, Reporter, Stage};
use rpc::Links;
use shard::{CopyName, SetAside};
use storage::{Disk, DiskError, Log};

use crate::StartError;
use crate::identity::Identity;
use crate::old_copies::{is_every_slot_served, served_slots};

/// The pause between looks at whether the maps have been merged.
const PAUSE: Duration = Duration::from_millis(100);
/// Longer than a shard that is served goes without a leader.
const ELECTION: Duration = Duration::from_millis(1500);

pub(crate) const MAP_IS_BEHIND: &str = "it has had a part in splits or moves that the oracles have lost, since \
    two oracles went on from old folders while it was away; run `ledgerline recover`";

pub(crate) const SETTING_ASIDE: &str =
    "it is setting aside any copies from a history that the oracles have lost";

pub(crate) struct SavedMap {
    log: Rc<dyn Log>,
    identity: Identity,
    reporter: Reporter,
}

impl SavedMap {
    pub fn new(log: Rc<dyn Log>, identity: Identity, reporter: Reporter) -> Self {
        Self {
            log,
            identity,
            reporter,
        }
    }

    /// Saves the `map` with which the node has joined, if that is known to follow from the saved one.
    /// Otherwise the node goes on offering its own, until it [catches up](Self::catch_up).
    pub async fn join(&mut self, map: Rc<ClusterMap>) -> Result<(), StartError> {
        let Some(saved) = self
            .identity
            .map
            .clone()
            .filter(|it| !map.includes(it) || map.has_merged(it))
        else {
            return self.advance(map).await;
        };
        if map.cluster_version() < ClusterVersion::V7 {
            map.check_succeeds(&saved, self.identity.membership.node, |_| true)?;
        }
        self.reporter.offer_map(move || saved.clone());
        Ok(())
    }

    /// Saves the oracles' map, once that has all of the saved one that it is going to.
    pub async fn catch_up(
        &mut self,
        host: &Host,
        links: &Links,
        (disk, set_aside): (&Disk, &SetAside),
        placement: &placement::Client,
    ) -> Result<(), StartError> {
        while self.awaits_a_merge_into(&placement.map()) {
            self.reporter.waiting(MAP_IS_BEHIND);
            host.sleep(PAUSE).await;
        }
        let map = placement.map();
        let has_begun =
            !set_aside.unfinished()?.is_empty() && !base::planted!("forget-an-unfinished-copy");
        if (has_begun || self.may_be_of_a_lost_history(&map))
            && !base::planted!("open-a-lost-historys-copy")
        {
            self.reporter.waiting(SETTING_ASIDE);
            let superseded = superseded_copies(host, links, disk, placement).await?;
            self.make_way(&map, &superseded, disk, set_aside).await?;
            self.advance(map).await?;
        }
        self.advance(placement.map()).await?;
        let placement = placement.clone();
        self.reporter.offer_map(move || placement.map());
        Ok(())
    }

    /// A history that changed no map shows only as a fork. A node that starts behind that fence cannot tell
    /// which side it is on, since the oracles' log has leapt past both.
    fn may_be_of_a_lost_history(&self, map: &ClusterMap) -> bool {
        map.has_merged(&self.get())
            || map.cluster_version() >= ClusterVersion::V7 && self.is_joining_histories()
    }

    fn is_joining_histories(&self) -> bool {
        (self.reporter.bulletin().incarnation()).is_some_and(|it| it.fork().is_some())
    }

    /// Sets aside each copy that this node will not open under `map`. It then erases the
    /// `superseded`, so that they are refilled. The others are left for `old_copies` to discard.
    async fn make_way(
        &self,
        map: &ClusterMap,
        superseded: &BTreeSet<GroupId>,
        disk: &Disk,
        set_aside: &SetAside,
    ) -> Result<(), DiskError> {
        let (node, map_version) = (self.identity.membership.node, self.get().version());
        for group in BTreeSet::from_iter(multiraft::groups_on_disk(disk)?) {
            let is_held = map
                .groups()
                .any(|it| group == it.id.into() && it.is_held_by(node));
            if (superseded.contains(&group) || !is_held)
                && !base::planted!("erase-a-lost-historys-copy")
            {
                set_aside.keep(CopyName { map_version, group }).await?;
            }
        }
        for &group in superseded {
            multiraft::erase(disk, group).await?;
        }
        set_aside.drop_unfinished().await
    }

    /// A recovery that has gone on without this node's splits and moves has given them up, unless it is
    /// still joining two histories.
    pub fn awaits_a_merge_into(&self, map: &ClusterMap) -> bool {
        let saved = self.get();
        map.cluster_version() >= ClusterVersion::V7
            && map.lacks_changes_for(&saved, self.identity.membership.node)
            && (map.recovered_at() <= saved.recovered_at() || self.is_joining_histories())
    }

    /// Fails, and writes nothing, if to go by `map` might erase a replica that it never knew of.
    pub async fn advance(&mut self, map: Rc<ClusterMap>) -> Result<(), StartError> {
        if let Some(saved) = &self.identity.map {
            if *saved == map {
                return Ok(());
            }
            let has_copy =
                |id: ShardId| !map.has_merged(saved) || self.log.groups().contains(&id.into());
            map.check_succeeds(saved, self.identity.membership.node, has_copy)?;
        }
        self.identity.map = Some(map);
        Ok(self.identity.save(&*self.log).await?)
    }

    pub fn get(&self) -> Rc<ClusterMap> {
        let map = self.identity.map.clone();
        map.expect("a node saves the map with which it joins")
    }
}

/// The node's copy of each shard that others serve without it. Both histories may have used the same terms,
/// so that copy could win an election with its own slots and members.
async fn superseded_copies(
    host: &Host,
    links: &Links,
    disk: &Disk,
    placement: &placement::Client,
) -> Result<BTreeSet<GroupId>, DiskError> {
    let mut superseded = BTreeSet::new();
    let (node, deadline) = (placement.membership().node, host.now() + ELECTION);
    while host.now() < deadline {
        let (map, on_disk) = (placement.map(), multiraft::groups_on_disk(disk)?);
        let held = (map.shards().iter())
            .filter(|it| it.is_held_by(node) && on_disk.contains(&it.id.into()));
        let served = join_all(held.clone().map(|it| served_slots(links, &map, it))).await;
        for (shard, _) in held
            .zip(served)
            .filter(|(it, slots)| *slots == Some(it.slots))
        {
            superseded.insert(shard.id.into());
        }
        // A child that is being founded has no rows, so a copy with its id holds nothing of it.
        let children = map.splits().iter().filter(|it| it.stage == Stage::Founding);
        for child in children
            .map(|it| it.child.id.into())
            .filter(|it| on_disk.contains(it))
        {
            if is_every_slot_served(links, &map).await {
                superseded.insert(child);
            }
        }
        host.sleep(PAUSE).await;
    }
    Ok(superseded)
}
