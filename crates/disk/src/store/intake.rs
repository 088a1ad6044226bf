//! Hands runs to RocksDB through its own write buffer: one sorted batch, inserted with hints so that
//! the skip list is hardly searched, and flushed at once with all the spaces as one.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rocksdb::{FlushOptions, WriteBatch, WriteOptions};
use storage::{DiskError, Space};

use super::database::Database;
use super::key::{Prefix, Span, filed};
use super::merge::{self, Merge};
use super::options::Tuning;
use super::run::Run;
use crate::failure::failure;

pub struct Intake(Arc<Database>, PathBuf);

impl Intake {
    pub fn open(folder: &Path, database: Arc<Database>, _: &Tuning) -> Result<Self, DiskError> {
        Ok(Self(database, folder.to_owned()))
    }

    /// Blocks until `runs` are durable, and RocksDB shows them.
    pub fn file(&self, runs: &[Arc<Run>]) -> Result<(), DiskError> {
        let families = Space::ALL.map(|space| self.0.family(space));
        let mut batch =
            WriteBatch::with_capacity_bytes(runs.iter().map(|it| it.size_bytes()).sum());
        for prefix in merge::cleared(runs) {
            let (family, span) = (
                families[prefix.space() as usize],
                Span::new(prefix, &[], None),
            );
            batch.delete_range_cf(family, filed(&span.start), filed(&span.end));
        }
        for update in Merge::new(runs, None) {
            let family = families[Prefix::of(update.key).space() as usize];
            match update.value {
                Some(value) => batch.put_cf(family, filed(update.key), value),
                None => batch.delete_cf(family, filed(update.key)),
            }
        }
        let (mut writing, mut flushing) = (WriteOptions::default(), FlushOptions::default());
        writing.disable_wal(true);
        writing.set_memtable_insert_hint_per_batch(true);
        flushing.set_wait(true);
        let written = self.0.rocks.write_opt(batch, &writing);
        let flushed = written.and_then(|()| self.0.rocks.flush_cfs_opt(&families, &flushing));
        flushed.map_err(|error| failure(&self.1, error))
    }
}
