//! The peers that a node has lately failed to reach directly, for its operator.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use base::Address;

/// For each such peer, how many wires to it are down. All of a node's threads share one list, and
/// take its lock only as an outage begins or ends.
#[derive(Clone, Default)]
pub struct Outages(Arc<Mutex<BTreeMap<Address, usize>>>);

/// Keeps a peer on the list until it is dropped.
pub(crate) struct Outage(Outages, Address);

impl Outages {
    /// The peers, in order of address.
    pub fn peers(&self) -> Vec<Address> {
        self.counts().keys().cloned().collect()
    }

    pub(crate) fn report(&self, peer: &Address) -> Outage {
        *self.counts().entry(peer.clone()).or_default() += 1;
        Outage(self.clone(), peer.clone())
    }

    fn counts(&self) -> MutexGuard<'_, BTreeMap<Address, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Outage {
    fn drop(&mut self) {
        let mut counts = self.0.counts();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1.clone(), count - 1);
        }
    }
}
