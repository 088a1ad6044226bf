//! Keeps the readers and writers of wide rows from taking the node's thread all at once.
//!
//! Copying such a row takes milliseconds, and one frame may ask for it a hundred times. Its width is
//! learned by reading it, so the keys of those met lately are kept, and whoever wants one takes turns.

use std::cell::RefCell;

use base::{HashSet, Host, Key};

const MIN_WIDE_BYTES: usize = 128 << 10;
/// Past this many, all are forgotten.
const MAX_KEYS: usize = 1024;

#[derive(Default)]
pub struct WideRows(RefCell<HashSet<Key>>);

impl WideRows {
    pub fn has(&self, key: &Key) -> bool {
        self.0.borrow().contains(key)
    }

    pub async fn await_turn(&self, host: &Host, keys: &[Key]) {
        if keys.iter().any(|key| self.has(key)) {
            Box::pin(host.give_way()).await;
        }
    }

    pub fn note(&self, key: &Key, bytes: usize) {
        let mut keys = self.0.borrow_mut();
        if keys.len() >= MAX_KEYS {
            keys.clear();
        }
        if bytes >= MIN_WIDE_BYTES {
            keys.insert(key.clone());
        } else if !keys.is_empty() {
            keys.remove(key);
        }
    }
}
