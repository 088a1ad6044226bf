//! The store as it was at one moment: the runs of that moment, over a snapshot of RocksDB.

use std::sync::Arc;

use base::GroupId;
use bytes::Bytes;
use rocksdb::Snapshot;
use storage::{DiskError, Space, Stretch, View, Visitor};

use super::database::{Database, reading};
use super::key::{Prefix, Span, bare, filed};
use super::merge::{self, Merge};
use super::run::{self, Run};

self_cell::self_cell!(
    /// A snapshot that keeps its database open.
    struct OwnedSnapshot {
        owner: Arc<Database>,
        #[covariant]
        dependent: Snapshot,
    }
);

pub struct Frozen {
    /// Oldest first. The snapshot may show some of them too, which does no harm.
    runs: Vec<Arc<Run>>,
    snapshot: OwnedSnapshot,
}

impl Frozen {
    /// The runs are listed before the snapshot is taken, so none can slip into RocksDB unseen.
    pub fn new(runs: Vec<Arc<Run>>, database: Arc<Database>) -> Self {
        let snapshot = OwnedSnapshot::new(database, |database| database.snapshot());
        Self { runs, snapshot }
    }
}

impl View for Frozen {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let key = Prefix::new(group, space).join(key);
        match run::find(self.runs.iter().rev().map(Arc::as_ref), &key) {
            Some(update) => Ok(update.value.map(Bytes::copy_from_slice)),
            None => (self.snapshot).with_dependent(|database, it| database.get(&reading(it), &key)),
        }
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        let span = Span::of(stretch);
        let updates = Merge::new(&self.runs, Some(&span));
        if merge::clears(&self.runs, span.prefix) {
            let mut rows = updates.filter_map(|it| Some((bare(filed(it.key)), it.value?)));
            let _ended = rows.try_for_each(|(key, value)| visitor(key, value));
            return Ok(());
        }
        (self.snapshot).with_dependent(|database, it| database.scan(it, &span, updates, visitor))
    }
}
