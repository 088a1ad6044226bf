//! Bounds the snapshots that a node sends or receives at once.
//!
//! Each takes memory at both ends, and keeps its sender's log and old rows. And a few at a time give
//! the first shards their copies back long before the last.

use std::sync::{Arc, Mutex};

use base::NodeId;

use crate::commons::lock;

/// Less than the whole, so that no one peer holds up the rest.
const MAX_FOR_A_PEER: usize = 4;
const MAX_IN_ALL: usize = 12;

/// The peer of each that has been given out.
#[derive(Clone, Default)]
pub struct Permits(Arc<Mutex<Vec<NodeId>>>);

/// It is given back when dropped.
pub struct Permit {
    permits: Permits,
    peer: NodeId,
}

impl Permits {
    pub fn try_take(&self, peer: NodeId) -> Option<Permit> {
        let mut taken = lock(&self.0);
        let for_peer = taken.iter().filter(|it| **it == peer).count();
        (taken.len() < MAX_IN_ALL && for_peer < MAX_FOR_A_PEER)
            .then(|| self.issue(&mut taken, peer))
    }

    /// For a snapshot that goes on after a break. It holds its memory already.
    pub fn take_again(&self, peer: NodeId) -> Permit {
        self.issue(&mut lock(&self.0), peer)
    }

    pub fn are_any_taken(&self) -> bool {
        !lock(&self.0).is_empty()
    }

    fn issue(&self, taken: &mut Vec<NodeId>, peer: NodeId) -> Permit {
        taken.push(peer);
        let permits = self.clone();
        Permit { permits, peer }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut taken = lock(&self.permits.0);
        let place = taken.iter().position(|it| *it == self.peer);
        taken.swap_remove(place.expect("it was given out"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_peer_takes_all_the_permits_and_each_comes_back() {
        let permits = Permits::default();
        let take_all = |peer| Vec::from_iter(std::iter::from_fn(|| permits.try_take(NodeId(peer))));
        let mut taken = [1, 2, 3, 4].map(take_all);
        assert_eq!(taken.each_ref().map(Vec::len), [4, 4, 4, 0]);
        taken[1].pop();
        assert_eq!(take_all(4).len(), 1);
    }
}
