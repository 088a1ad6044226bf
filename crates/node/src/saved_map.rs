//! The version of the map that is on a data node's disk, which is the only one that it acts on.
//!
//! If the oracles have gone on from old disks, it may be the only record of a split or a move. The node
//! then keeps it, and opens nothing, until `ledgerline recover` has merged it into theirs.

use std::rc::Rc;
use std::time::Duration;

use base::{Host, NodeId, ShardId};
use placement::{ClusterMap, Reporter};
use storage::Log;

use crate::StartError;
use crate::identity::Identity;

/// The pause between looks at whether the maps have been merged.
const PAUSE: Duration = Duration::from_millis(100);

pub(crate) const MAP_IS_BEHIND: &str = "it has had a part in splits or moves that the oracles have lost, since \
    two oracles went on from old folders while it was away; run `ledgerline recover`";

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

    /// Waits until the oracles' map has all of the saved one that it is going to.
    pub async fn await_merge(&self, host: &Host, placement: &placement::Client) {
        while self.awaits_a_merge_into(&placement.map()) {
            self.reporter.waiting(MAP_IS_BEHIND);
            host.sleep(PAUSE).await;
        }
    }

    /// Saves the oracles' map, and offers that from now on.
    pub async fn catch_up(&mut self, placement: &placement::Client) -> Result<(), StartError> {
        self.advance(placement.map()).await?;
        let placement = placement.clone();
        self.reporter.offer_map(move || placement.map());
        Ok(())
    }

    /// The id of the node that has saved it.
    pub fn node(&self) -> NodeId {
        self.identity.membership.node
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
