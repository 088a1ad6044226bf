//! Counts a statement's reads and writes of rows at the shards, for EXPLAIN ANALYZE and the statistics.

use std::cell::Cell;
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

/// Only the last of those, which costs next to nothing to count.
#[derive(Clone, Default)]
pub(crate) struct RoundTrips(Rc<Cell<usize>>);

#[derive(Clone, Default)]
pub(crate) struct Meter {
    /// Those of its session's running statement.
    round_trips: Option<RoundTrips>,
    /// Present only under EXPLAIN ANALYZE.
    traffic: Option<Rc<SharedCell<Traffic>>>,
}

/// Requests that are on their way, until this is dropped, and their place in each count's chain.
pub(crate) struct Trip {
    round_trips: Option<(RoundTrips, usize)>,
    traffic: Option<(Rc<SharedCell<Traffic>>, usize)>,
}

impl RoundTrips {
    pub fn take(&self) -> usize {
        self.0.take()
    }
}

impl Meter {
    pub fn counting(round_trips: &RoundTrips) -> Self {
        Self {
            round_trips: Some(round_trips.clone()),
            traffic: None,
        }
    }

    pub fn start(&mut self) {
        self.traffic = Some(Rc::default());
    }

    pub fn stop(&mut self) -> Traffic {
        (self.traffic.take()).map_or_else(Traffic::default, |traffic| traffic.borrow().clone())
    }

    pub fn leave_for(&self, shards: impl IntoIterator<Item = ShardId>) -> Trip {
        Trip {
            round_trips: self
                .round_trips
                .as_ref()
                .map(|it| (it.clone(), it.0.get() + 1)),
            traffic: self.traffic.as_ref().map(|shared| {
                let mut traffic = shared.borrow_mut();
                for shard in shards {
                    traffic.shards.insert(shard);
                    traffic.requests += 1;
                }
                (shared.clone(), traffic.round_trips + 1)
            }),
        }
    }
}

impl Drop for Trip {
    fn drop(&mut self) {
        if let Some((RoundTrips(count), place)) = &self.round_trips {
            count.update(|it| it.max(*place));
        }
        if let Some((traffic, place)) = &self.traffic {
            let traffic = &mut *traffic.borrow_mut();
            traffic.round_trips = traffic.round_trips.max(*place);
        }
    }
}
