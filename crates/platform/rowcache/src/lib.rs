//! Serves the newest versions of rows from memory: a write-through cache of key *ranges*, above any
//! [`Store`].
//!
//! ```text
//! one table of one group:   |== extent ==|   gap   |== extent ==|== extent ==|      gap      |
//!                             leaves of up to 32 rows          a Bloom filter of all its keys
//! ```
//!
//! An extent holds every row of its range, in order. So it answers for absent keys and for scans, as
//! a cache of single rows could not. In a gap, the table's filter answers for most absent keys, which
//! is what an insert asks about. Other rows are fetched from the store beneath on other threads,
//! and the busiest of those are kept singly.
//!
//! Extents and filters are built in the background, and only for those who read. So a follower holds nothing.
//!
//! Every write reaches the store beneath before it is applied here. So anything here may be dropped at
//! any moment, and flushes, whole frozen views and crashes need know nothing of it. It knows that a key
//! begins with its table, and what a tombstone is, but nothing else of versions or of files.

mod budget;
mod census;
mod extent;
mod fetcher;
mod filter;
mod ghosts;
mod group;
mod leaf;
mod loader;
mod pinned;
mod residents;
mod singles;
mod store;
mod tombstones;

use std::rc::Rc;

use base::{Host, TableId};
use smallvec::SmallVec;
use storage::Store;

#[derive(Clone, Debug)]
pub struct Settings {
    /// For the extents, the filters and the single rows of all groups.
    pub max_bytes: usize,
    /// An extent is loaded with this many rows, and splits at twice that.
    pub extent_rows: usize,
    /// No extent holds a larger row.
    pub max_row_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_bytes: 256 << 20,
            extent_rows: 16 << 10,
            max_row_bytes: leaf::MAX_ROW_BYTES,
        }
    }
}

/// Puts a cache above `store`, through which every later write must go. Its loads are tasks of `host`.
pub fn over(host: &Host, store: Rc<dyn Store>, settings: Settings) -> Rc<dyn Store> {
    let (cache, wants) = store::Cache::new(settings);
    host.spawn(loader::keep_loading(
        host.clone(),
        store.clone(),
        cache.clone(),
        wants,
    ));
    Rc::new(store::CachedStore::new(cache, store))
}

/// Where a range of keys starts or ends.
type Bound = SmallVec<[u8; 24]>;
/// A key and its value.
type Row<'a> = (&'a [u8], &'a [u8]);

const TABLE_BYTES: usize = size_of::<TableId>();

/// `None` for a key that is never cached: one too short, or of the last table, which has no end.
fn table_of(key: &[u8]) -> Option<TableId> {
    let id = u64::from_be_bytes(*key.first_chunk()?);
    (id < u64::MAX).then_some(TableId(id))
}

fn hash(key: &[u8]) -> u64 {
    std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, key)
}
