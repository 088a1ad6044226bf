//! What a node's reporter asks of its replicas, on whichever threads they run.

use std::future::ready;

use base::{GroupId, LocalFuture, Term};
use multiraft::{Commons, ForcedRecovery, ReplicaStatus, Replicas, VouchError};

use crate::ShardReport;

/// A shard's two entries are of one moment.
#[derive(Clone, Default)]
pub struct Inventory {
    pub replicas: Vec<ReplicaStatus>,
    pub shards: Vec<ShardReport>,
}

pub trait Holdings {
    fn commons(&self) -> &Commons;

    /// Each entry is of some moment after the call.
    fn inventory(&self) -> LocalFuture<'_, Inventory>;

    /// Has an outcome for each replica that was doubted.
    fn vouch_for_all(&self) -> LocalFuture<'_, Vec<Result<(), VouchError>>>;

    /// Returns whether the order is taken.
    fn recover(&self, group: GroupId, order: ForcedRecovery) -> LocalFuture<'_, bool>;

    /// For one of the oracles' own groups.
    fn last_applied(&self, _: GroupId) -> Option<(Term, u64)> {
        None
    }
}

/// An oracle has one thread, and no shards.
impl Holdings for Replicas {
    fn commons(&self) -> &Commons {
        self.commons()
    }

    fn inventory(&self) -> LocalFuture<'_, Inventory> {
        let (replicas, shards) = (self.statuses(), Vec::new());
        Box::pin(ready(Inventory { replicas, shards }))
    }

    fn vouch_for_all(&self) -> LocalFuture<'_, Vec<Result<(), VouchError>>> {
        Box::pin(ready(self.vouch_for_the_doubted()))
    }

    fn recover(&self, group: GroupId, order: ForcedRecovery) -> LocalFuture<'_, bool> {
        Box::pin(ready(self.forced_recovery(group, order)))
    }

    fn last_applied(&self, group: GroupId) -> Option<(Term, u64)> {
        self.last_applied(group)
    }
}
