//! The version of the map that is on a data node's disk, which is the only one that it acts on.
//!
//! If the oracles have gone on from old disks, it may be the only record of a split or a move. The node
//! then keeps it, and opens nothing, until `ledgerline recover` has merged it into theirs.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host, NodeId, ShardId, Timestamp};
use placement::{ClusterMap, Reporter};
use rpc::Links;
use shard::{CopyName, SetAside};
use storage::{Disk, DiskError, Log};

use crate::StartError;
use crate::identity::Identity;
use crate::incarnation::SavedIncarnation;
use crate::positions::Witnessed;
use crate::rival_copies::{self, Rivals};

/// The pause between looks at whether the maps have been merged.
const PAUSE: Duration = Duration::from_millis(100);

pub(crate) const MAP_IS_BEHIND: &str = "it has had a part in splits or moves that the oracles have lost, since \
    two oracles went on from old folders while it was away; run `ledgerline recover`";

pub(crate) const SETTING_ASIDE: &str =
    "it is setting aside any copies from a history that the oracles have lost";

pub(crate) const MISSED_A_FORK: &str = "it is setting aside its copies if others have gone on, since it was away as two histories were joined";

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

        self.reporter.offer_map(move || saved.clone());
        Ok(())
    }

    /// Saves the oracles' map, once that has all of the saved one that it is going to. First it sets
    /// aside any replica that a lost history may have left.
    pub async fn catch_up(
        &mut self,
        host: &Host,
        links: &Links,
        (disk, set_aside): (&Disk, &SetAside),
        placement: &placement::Client,
        (incarnation, witnessed): (&SavedIncarnation, &Witnessed),
    ) -> Result<(), StartError> {
        while self.awaits_a_merge_into(&placement.map()) {
            self.reporter.waiting(MAP_IS_BEHIND);
            host.sleep(PAUSE).await;
        }
        let (map, parted) = (placement.map(), incarnation.missed_fork());
        set_aside.drop_unfinished().await?;
        let suspects = self.suspects(&map, disk, parted, witnessed)?;
        if !suspects.is_empty() && !base::planted!("open-a-lost-historys-copy") {
            let is_lost =
                witnessed.has_dissented() || map.has_merged(&self.get()) || parted.is_none();
            self.reporter.waiting(if is_lost {
                SETTING_ASIDE
            } else {
                MISSED_A_FORK
            });
            let rivals = rival_copies::find(host, links, disk, placement, is_lost).await?;
            let rivals_of = |it: &CopyName| rivals.get(&it.group).copied();
            for name in &suspects {
                // A recovery goes on from a copy that has no rivals, and lists its changes. Any other is
                // kept even if it is opened too, since a later leader may overwrite it.
                let is_needed = self.is_in_recovery(&map)
                    && is_held(&map, name.group, self.identity.membership.node)
                    && rivals_of(name).is_none_or(|it| it == Rivals::TooFew);
                if !is_needed && !base::planted!("erase-a-lost-historys-copy") {
                    set_aside.keep(*name, parted).await?;
                }
            }
            // These are refilled. Those that this node no longer holds are left for `old_copies` to discard.
            for name in (suspects.iter()).filter(|it| rivals_of(it) == Some(Rivals::GoneOn)) {
                multiraft::erase(disk, name.group).await?;
            }
            self.advance(map).await?;
        }
        incarnation.forget_missed_fork().await?;
        self.advance(placement.map()).await?;
        let placement = placement.clone();
        self.reporter.offer_map(move || placement.map());
        Ok(())
    }

    /// Names the replicas that may be of a lost history, which `parted` then if a recovery has said so.
    fn suspects(
        &self,
        map: &ClusterMap,
        disk: &Disk,
        parted: Option<Timestamp>,
        witnessed: &Witnessed,
    ) -> Result<Vec<CopyName>, DiskError> {
        let of_all = (parted.is_some() || map.has_merged(&self.get()))
            .then(|| self.get().version() ^ parted.unwrap_or_default().0);
        let tickets = witnessed.lost_tickets(disk)?;
        let name = |group| {
            let history = of_all.or(tickets.get(&group).map(|it| it.0.0))?;
            Some(CopyName { history, group })
        };
        let on_disk = BTreeSet::from_iter(multiraft::groups_on_disk(disk)?);
        Ok(on_disk.into_iter().filter_map(name).collect())
    }

    fn is_in_recovery(&self, map: &ClusterMap) -> bool {
        self.is_joining_histories() || map.has_merged(&self.get())
    }

    fn is_joining_histories(&self) -> bool {
        (self.reporter.bulletin().incarnation()).is_some_and(|it| it.fork().is_some())
    }

    /// A recovery that has gone on without this node's splits and moves has given them up, unless it is
    /// still joining two histories.
    pub fn awaits_a_merge_into(&self, map: &ClusterMap) -> bool {
        let saved = self.get();
        map.lacks_changes_for(&saved, self.identity.membership.node)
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

fn is_held(map: &ClusterMap, group: GroupId, node: NodeId) -> bool {
    (map.groups()).any(|it| group == it.id.into() && it.is_held_by(node))
}
