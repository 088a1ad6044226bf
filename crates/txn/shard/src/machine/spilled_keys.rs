//! Which rows large transactions have spilled, for those who read the [tail](super::tail).
//!
//! A spill's spans would do. But with random keys a span is the whole table, however few rows it has
//! written. So while there is room, its keys are kept too. They may include rows that it has undone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use base::{Key, Timestamp, TxnId};

/// What a tree that is half full takes for each key.
const ENTRY_BYTES: usize = 2 * size_of::<Key>();

/// A transaction is listed with all of its keys, or not at all.
#[derive(Default)]
pub struct SpilledKeys {
    open: BTreeMap<TxnId, List>,
    committed: BTreeMap<Timestamp, List>,
    bytes: usize,
}

#[derive(Default)]
struct List {
    keys: Arc<BTreeSet<Key>>,
    bytes: usize,
}

impl List {
    /// Returns how much more it takes.
    fn add(&mut self, key: &Key) -> usize {
        let is_new = Arc::make_mut(&mut self.keys).insert(key.clone());
        let bytes = usize::from(is_new) * (ENTRY_BYTES + key.heap_bytes());
        self.bytes += bytes;
        bytes
    }
}

impl SpilledKeys {
    /// For one that has no spilled rows yet.
    pub fn begin(&mut self, txn: TxnId) {
        self.open.entry(txn).or_default();
    }

    pub fn add<'a>(&mut self, txn: TxnId, keys: impl Iterator<Item = &'a Key>) {
        if let Some(list) = self.open.get_mut(&txn) {
            self.bytes += keys.map(|key| list.add(key)).sum::<usize>();
        }
    }

    /// For a row that it changed without spilling it.
    pub fn add_to_commit(&mut self, commit: Timestamp, key: &Key) {
        self.bytes += self.committed.get_mut(&commit).map_or(0, |it| it.add(key));
    }

    /// `commit` is `None` if no reader will want its rows.
    pub fn end(&mut self, txn: TxnId, commit: Option<Timestamp>) {
        match (self.open.remove(&txn), commit) {
            (Some(list), Some(commit)) => drop(self.committed.insert(commit, list)),
            (list, _) => self.bytes -= list.map_or(0, |it| it.bytes),
        }
    }

    pub fn of(&self, commit: Timestamp) -> Option<Arc<BTreeSet<Key>>> {
        self.committed.get(&commit).map(|it| it.keys.clone())
    }

    pub fn forget_through(&mut self, commit: Timestamp) {
        let lists = self.committed.extract_if(..=commit, |_, _| true);
        self.bytes -= lists.map(|it| it.1.bytes).sum::<usize>();
    }

    /// Gives up the longest open lists if those alone take too much, and then the oldest that have
    /// committed. Returns the last such commit.
    pub fn limit_to(&mut self, max_bytes: usize) -> Option<Timestamp> {
        let mut last = None;
        while self.bytes > max_bytes {
            let open_bytes: usize = self.open.values().map(|it| it.bytes).sum();
            match self.committed.keys().next() {
                Some(&oldest) if open_bytes <= max_bytes => {
                    self.forget_through(oldest);
                    last = Some(oldest);
                }
                _ => {
                    let longest = self.open.iter().max_by_key(|it| it.1.bytes);
                    self.end(*longest.expect("they take something").0, None);
                }
            }
        }
        last
    }
}
