//! The store's files, which RocksDB reads and compacts. Shared with the frozen views.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rocksdb::{
    ColumnFamily, ColumnFamilyDescriptor, DB, DBPinnableSlice, ErrorKind,
    IngestExternalFileOptions, ReadOptions, ReadTier, Snapshot, WriteOptions, properties,
};
use storage::{DiskError, Space};

use super::compaction_filters::CompactionFilters;
use super::damage::DamageNote;
use super::key::{Family, FiledKey, Prefix};
use super::options::{Tuning, USUAL_COMPACTION_BYTES};
use crate::failure::failure;

/// A space takes no more files while this many have yet to be compacted. A read looks in each.
const MAX_FRESH_FILES: u64 = 48;
const COMPACTION_POLL: Duration = Duration::from_millis(10);
/// RocksDB would rewrite each file that is put straight at the bottom, only to zero its sequence number.
/// That doubles what a refill writes. This puts it off by a year, and has no setter in the bindings.
const LEAVE_BOTTOM_FILES: (&str, &str) = ("bottommost_file_compaction_delay", "31536000");

pub fn reading(snapshot: &Snapshot<'_>) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_snapshot(snapshot);
    options
}

pub struct Database {
    path: PathBuf,
    pub rocks: DB,
    pub damage: DamageNote,
    pub compaction_filters: CompactionFilters,
    /// RocksDB's setting of that name, which it has no call to read.
    max_compaction_bytes: AtomicU64,
    /// Held while anything is added, so that a key which is found absent stays so until its marker is written.
    adding: Mutex<()>,
    pub concurrent_compactions: usize,
    only_cached: ReadOptions,
    flushes_stalled: Mutex<Duration>,
}

impl Database {
    pub fn open(path: &Path, tuning: &Tuning) -> Result<Self, DiskError> {
        let compaction_filters = CompactionFilters::default();
        let families = Family::all().map(|family| {
            let options = compaction_filters.fit(family, tuning.family(family));
            ColumnFamilyDescriptor::new(family.name(), options)
        });
        let rocks = DB::open_cf_descriptors(&tuning.database(), path, families);
        let mut only_cached = ReadOptions::default();
        only_cached.set_read_tier(ReadTier::BlockCache);
        let database = Self {
            concurrent_compactions: tuning.concurrent_compactions,
            only_cached,
            flushes_stalled: Mutex::default(),
            path: path.to_owned(),
            damage: DamageNote::read(path),
            rocks: rocks.map_err(|error| failure(path, error))?,
            compaction_filters,
            max_compaction_bytes: USUAL_COMPACTION_BYTES.into(),
            adding: Mutex::default(),
        };
        let rows = database.family(Family::Space(Space::Latest));
        database.checked(database.rocks.set_options_cf(rows, &[LEAVE_BOTTOM_FILES]))?;
        Ok(database)
    }

    pub fn get(
        &self,
        options: &ReadOptions,
        prefix: Prefix,
        key: &[u8],
    ) -> Result<Option<Bytes>, DiskError> {
        let family = self.family(prefix.family());
        let value = self
            .rocks
            .get_pinned_cf_opt(family, prefix.join(key), options);
        Ok(self
            .checked(value)?
            .map(|value| Bytes::copy_from_slice(&value)))
    }

    /// Reads the newest versions of rows together.
    pub fn get_all(&self, keys: &[FiledKey]) -> Result<Vec<Option<Bytes>>, DiskError> {
        let family = self.family(Family::Space(Space::Latest));
        let values = self.rocks.batched_multi_get_cf(family, keys, false);
        let copy = |value: DBPinnableSlice<'_>| Bytes::copy_from_slice(&value);
        (values.into_iter().map(|it| Ok(self.checked(it)?.map(copy)))).collect()
    }

    /// The newest version of a row, if the block cache is enough to tell.
    pub fn get_cached(
        &self,
        key: &FiledKey,
    ) -> Result<Option<Option<DBPinnableSlice<'_>>>, DiskError> {
        let family = self.family(Family::Space(Space::Latest));
        match self.rocks.get_pinned_cf_opt(family, key, &self.only_cached) {
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(None),
            value => self.checked(value).map(Some),
        }
    }

    pub fn snapshot(&self) -> Snapshot<'_> {
        self.rocks.snapshot()
    }

    /// Moves table files into `family`, durably, as its newest.
    pub fn ingest(&self, family: Family, files: Vec<&PathBuf>) -> Result<(), rocksdb::Error> {
        let _alone = self.adding.lock();
        // With no snapshot open, the first file would be numbered zero, as would a snapshot taken
        // next. Compaction takes that for no snapshot at all.
        let _any_snapshot = self.snapshot();
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        (self.rocks).ingest_external_file_cf_opts(self.family(family), &options, files)
    }

    /// Writes a tombstone for the first key after `after` that does not exist, and returns that key.
    /// See [`super::wide_files`].
    pub fn put_marker(&self, space: Space, after: &[u8]) -> Result<Vec<u8>, rocksdb::Error> {
        let (family, mut key) = (self.family(Family::Space(space)), [after, &[0]].concat());
        let _alone = self.adding.lock();
        while self.rocks.get_pinned_cf(family, &key)?.is_some() {
            key.push(0);
        }
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.rocks.delete_cf_opt(family, &key, &options)?;
        Ok(key)
    }

    pub fn pause_compactions(
        &self,
        families: impl IntoIterator<Item = Family>,
        is_paused: bool,
    ) -> Result<(), DiskError> {
        let setting = [("disable_auto_compactions", &*is_paused.to_string())];
        (families.into_iter())
            .try_for_each(|it| self.checked(self.rocks.set_options_cf(self.family(it), &setting)))
    }

    pub fn max_compaction_bytes(&self) -> u64 {
        self.max_compaction_bytes.load(Relaxed)
    }

    pub fn set_max_compaction_bytes(&self, bytes: u64) {
        self.max_compaction_bytes.store(bytes, Relaxed);
    }

    /// Blocks while compaction is too far behind, unless it has failed, which ingesting reports.
    pub fn wait_for_compaction(&self) -> Result<(), DiskError> {
        for family in Space::ALL.map(|space| self.family(Family::Space(space))) {
            let count = |name| self.checked(self.rocks.property_int_value_cf(family, name));
            let fresh_files = properties::num_files_at_level(0);
            while count(&*fresh_files)? >= Some(MAX_FRESH_FILES)
                && self.checked(self.rocks.property_int_value(properties::BACKGROUND_ERRORS))?
                    == Some(0)
            {
                thread::sleep(COMPACTION_POLL);
                *self.flushes_stalled.lock() += COMPACTION_POLL;
            }
        }
        Ok(())
    }

    pub fn flushes_stalled(&self) -> Duration {
        *self.flushes_stalled.lock()
    }

    pub fn property(&self, space: Space, name: &properties::PropName) -> Option<u64> {
        let family = self.family(Family::Space(space));
        self.rocks.property_int_value_cf(family, name).ok()?
    }

    pub fn family(&self, family: Family) -> &ColumnFamily {
        let family = self.rocks.cf_handle(family.name());
        family.expect("every family is opened with the database")
    }

    pub fn checked<T>(&self, result: Result<T, rocksdb::Error>) -> Result<T, DiskError> {
        result.map_err(|error| self.failure(error))
    }

    pub fn failure(&self, error: impl std::fmt::Display) -> DiskError {
        self.damage.consider(&error);
        failure(&self.path, error)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}
