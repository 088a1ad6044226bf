//! The store's files, which RocksDB reads and compacts. Shared with the frozen views.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use base::Direction;
use bytes::Bytes;
use rocksdb::{
    ColumnFamily, ColumnFamilyDescriptor, DB, IngestExternalFileOptions, ReadOptions, Snapshot,
    properties,
};
use storage::{DiskError, Space, Visitor};

use super::compaction_filters::CompactionFilters;
use super::key::{Prefix, Span, bare, filed};
use super::merge::Merge;
use super::options::Tuning;
use crate::failure::failure;

/// A space takes no more files while this many have yet to be compacted. A read looks in each.
const MAX_FRESH_FILES: u64 = 48;
const COMPACTION_POLL: Duration = Duration::from_millis(10);
/// Only the start of a scan is cached: an audit must not push out the transfers' rows.
const CACHED_SCAN_KEYS: usize = 256;

pub fn reading(snapshot: &Snapshot<'_>) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_snapshot(snapshot);
    options
}

pub fn family_name(space: Space) -> &'static str {
    match space {
        Space::Latest => "latest",
        Space::History => "history",
        Space::State => "state",
        Space::Local => "local",
    }
}

pub struct Database {
    path: PathBuf,
    pub rocks: DB,
    pub compaction_filters: CompactionFilters,
}

impl Database {
    pub fn open(path: &Path, tuning: &Tuning) -> Result<Self, DiskError> {
        let compaction_filters = CompactionFilters::default();
        let options = |space| compaction_filters.fit(space, tuning.family(space));
        let families =
            Space::ALL.map(|space| ColumnFamilyDescriptor::new(family_name(space), options(space)));
        let rocks = DB::open_cf_descriptors(&tuning.database(), path, families);
        Ok(Self {
            path: path.to_owned(),
            rocks: rocks.map_err(|error| failure(path, error))?,
            compaction_filters,
        })
    }

    pub fn get(&self, options: &ReadOptions, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let family = self.family(Prefix::of(key).space());
        let value = self.rocks.get_pinned_cf_opt(family, filed(key), options);
        Ok(self
            .checked(value)?
            .map(|value| Bytes::copy_from_slice(&value)))
    }

    /// Visits the span as it will be after `updates`.
    pub fn scan(
        &self,
        snapshot: &Snapshot<'_>,
        span: &Span,
        updates: Merge<'_>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let direction = span.direction;
        let open = |from: Option<&[u8]>, fills_cache| {
            let (mut options, family) = (reading(snapshot), self.family(span.prefix.space()));
            options.set_iterate_upper_bound(filed(&span.end));
            options.fill_cache(fills_cache);
            if direction == Direction::Descending {
                options.set_iterate_lower_bound(filed(&span.start));
            }
            let mut cursor = self.rocks.raw_iterator_cf_opt(family, options);
            match (direction, from) {
                (Direction::Ascending, _) => cursor.seek(from.unwrap_or(filed(&span.start))),
                (Direction::Descending, Some(key)) => cursor.seek_for_prev(key),
                (Direction::Descending, None) => cursor.seek_to_last(),
            }
            cursor
        };
        let (mut cursor, mut passed) = (open(None, true), 0);
        let mut updates = updates.map(|it| (filed(it.key), it.value)).peekable();
        loop {
            let stored = cursor.item();
            if stored.is_none() {
                self.checked(cursor.status())?;
            }
            let update = updates.next_if(|(key, _)| {
                stored.is_none_or(|(next, _)| direction.orient((*key).cmp(next)).is_le())
            });
            let Some((key, value)) = update.or(stored.map(|(key, value)| (key, Some(value))))
            else {
                return Ok(());
            };
            if value.is_some_and(|value| visitor(bare(key), value).is_break()) {
                return Ok(());
            }
            if update.is_none() || stored.is_some_and(|(next, _)| next == key) {
                match direction {
                    Direction::Ascending => cursor.next(),
                    Direction::Descending => cursor.prev(),
                }
                passed += 1;
                if passed == CACHED_SCAN_KEYS
                    && let Some(key) = cursor.key()
                {
                    cursor = open(Some(key), false);
                }
            }
        }
    }

    pub fn snapshot(&self) -> Snapshot<'_> {
        self.rocks.snapshot()
    }

    /// Moves a table file into `space`, durably, as its newest.
    pub fn ingest(&self, space: Space, file: &Path) -> Result<(), rocksdb::Error> {
        // With no snapshot open, the first file would be numbered zero, as would a snapshot taken
        // next. Compaction takes that for no snapshot at all.
        let _any_snapshot = self.snapshot();
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        (self.rocks).ingest_external_file_cf_opts(self.family(space), &options, vec![file])
    }

    /// Blocks while compaction is too far behind, unless it has failed, which ingesting reports.
    pub fn wait_for_compaction(&self) -> Result<(), DiskError> {
        for family in Space::ALL.map(|space| self.family(space)) {
            let count = |name| self.checked(self.rocks.property_int_value_cf(family, name));
            let fresh_files = properties::num_files_at_level(0);
            while count(&*fresh_files)? >= Some(MAX_FRESH_FILES)
                && self.checked(self.rocks.property_int_value(properties::BACKGROUND_ERRORS))?
                    == Some(0)
            {
                thread::sleep(COMPACTION_POLL);
            }
        }
        Ok(())
    }

    pub fn family(&self, space: Space) -> &ColumnFamily {
        let family = self.rocks.cf_handle(family_name(space));
        family.expect("every space is opened with the database")
    }

    fn checked<T>(&self, result: Result<T, rocksdb::Error>) -> Result<T, DiskError> {
        result.map_err(|error| failure(&self.path, error))
    }
}
