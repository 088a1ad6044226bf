//! Counts a statement's reads and writes of rows at the shards, for EXPLAIN ANALYZE.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::{ShardId, SharedCell};

#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub shards: BTreeSet<ShardId>,
    pub requests: usize,
    /// The longest chain of requests in which each left only after the one before was answered.
    pub round_trips: usize,
}

/// Usually absent, and then it costs nothing.
#[derive(Clone, Default)]
pub(crate) struct Meter(Option<Rc<SharedCell<Traffic>>>);

/// Requests that are on their way, until this is dropped, and their place in a chain.
pub(crate) struct Trip(Option<(Rc<SharedCell<Traffic>>, usize)>);

impl Meter {
    pub fn running() -> Self {
        Self(Some(Rc::default()))
    }

    pub fn reading(&self) -> Traffic {
        (self.0.as_ref()).map_or_else(Traffic::default, |traffic| traffic.borrow().clone())
    }

    pub fn leave_for(&self, shards: impl IntoIterator<Item = ShardId>) -> Trip {
        Trip(self.0.as_ref().map(|shared| {
            let mut traffic = shared.borrow_mut();
            for shard in shards {
                traffic.shards.insert(shard);
                traffic.requests += 1;
            }
            (shared.clone(), traffic.round_trips + 1)
        }))
    }
}

impl Drop for Trip {
    fn drop(&mut self) {
        if let Some((traffic, place)) = &self.0 {
            let traffic = &mut *traffic.borrow_mut();
            traffic.round_trips = traffic.round_trips.max(*place);
        }
    }
}
