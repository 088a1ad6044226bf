//! What a node's neighbours have lately said of themselves.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use base::{Instant, NodeId};

use super::Vitals;

/// How long a neighbour's word on itself stands.
const LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Neighbours(RefCell<BTreeMap<NodeId, (Instant, Vitals)>>);

impl Neighbours {
    pub fn note(&self, node: NodeId, now: Instant, vitals: Vitals) {
        self.0.borrow_mut().insert(node, (now, vitals));
    }

    pub fn recent(&self, now: Instant) -> Vec<Vitals> {
        let mut heard = self.0.borrow_mut();
        heard.retain(|_, (at, _)| now - *at < LIFE);
        heard.values().map(|(_, vitals)| *vitals).collect()
    }
}
