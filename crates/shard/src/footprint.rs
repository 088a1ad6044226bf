//! How much memory the locked rows take, for each transaction and for the node as a whole.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use crate::protocol::Refusal;
use crate::shards::DataNode;

/// A transaction no larger than this is never refused for the sake of others.
const SMALL_BYTES: usize = 64 << 10;

/// One transaction's share of its node's total, which it gives back when dropped.
#[derive(Default)]
pub struct Footprint {
    bytes: Cell<usize>,
    node_bytes: OnceCell<Rc<Cell<usize>>>,
}

impl Footprint {
    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub fn grow(&self, node: &DataNode, bytes: usize) -> Result<(), Refusal> {
        let node_bytes = self.node_bytes.get_or_init(|| node.locked_bytes.clone());
        node_bytes.update(|held| held + bytes);
        self.bytes.update(|held| held + bytes);
        if self.bytes.get() > SMALL_BYTES && node_bytes.get() > node.settings.max_locked_bytes {
            return Err(Refusal::TooLarge);
        }
        Ok(())
    }
}

impl Drop for Footprint {
    fn drop(&mut self) {
        if let Some(node_bytes) = self.node_bytes.get() {
            node_bytes.update(|held| held - self.bytes.get());
        }
    }
}
