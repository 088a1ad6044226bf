//! The latest generation that a node has heard of.
//!
//! Every frame bears its sender's, and a node notes that before it reads any parcel. So whoever is
//! answered knows all that the peer knew, even by way of a relay, and a leader's followers know it
//! before they acknowledge an entry.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use base::Generation;

/// All of a node's threads share one.
#[derive(Clone, Default)]
pub struct LatestGeneration(Arc<AtomicU8>);

impl LatestGeneration {
    pub fn get(&self) -> Generation {
        Generation(self.0.load(Ordering::SeqCst))
    }

    pub fn note(&self, generation: Generation) {
        self.0.fetch_max(generation.0, Ordering::SeqCst);
    }
}
