//! One commit's change log, as it is known once it has been read through.

use std::borrow::Cow;
use std::collections::VecDeque;

use base::{HashMap, Key, Timestamp};
use bytes::Bytes;
use catalog::Oid;
use changes::Change;
use types::SqlError;

use crate::format::{Overwritten, Record, RecordReader, damaged};
use crate::lsn;

/// A log that names more rows than this copies their versions, or each would keep a whole page of the stream.
const MAX_UNCOPIED_ROWS: usize = 16;
/// A log's collections are used again for the next commit, unless it had more records than this.
const MAX_REUSED_RECORDS: u64 = 64;
/// Or unless it took more than this.
const MAX_REUSED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Log {
    pub number: Option<u64>,
    pub records: u64,
    /// For each [`Record::Boundary`], how many records there are up to it, and with it.
    boundaries: Vec<u64>,
    /// See [`Record::Complete`].
    pub is_complete: bool,
    /// Whether its commit changes the catalog of any database.
    pub has_definitions: bool,
    /// Those of its records that have yet to be given. It is empty if they take too much.
    pub kept: VecDeque<Record>,
    /// Whether they do.
    pub is_too_large: bool,
    /// The rows that it names only by their keys.
    pub named: HashMap<Key, NamedRow>,
    /// In order.
    tables: Vec<Oid>,
    reader: RecordReader,
    /// How much of its records and rows it keeps, and may keep.
    kept_bytes: usize,
    max_bytes: usize,
}

#[derive(Default)]
pub struct NamedRow {
    /// How many of the records that name it have yet to be given.
    pub uses: usize,
    /// The row before the next of those. `None` if that is to be read as of just before the commit.
    pub old: Option<Option<Bytes>>,
    /// What the commit left, likewise.
    pub last: Option<Option<Bytes>>,
    /// What the next of those records did, for as long as later transactions of a batch write it again.
    pub overwritten: VecDeque<Overwritten>,
}

/// One transaction, as a consumer is told of it.
#[derive(Clone, Copy)]
pub struct Member {
    /// Only the last of a batch has the real timestamp. The others have some from the gap below that.
    pub commit: Timestamp,
    pub xid: u32,
    pub max_changes: u64,
}

impl Log {
    pub fn keeping(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            ..Self::default()
        }
    }

    /// Empties it for the next commit.
    pub fn clear(&mut self) {
        if self.records > MAX_REUSED_RECORDS
            || self.kept_bytes > MAX_REUSED_BYTES
            || self.is_too_large
        {
            *self = Self::keeping(self.max_bytes);
        }
        let Self {
            number,
            records,
            boundaries,
            is_complete,
            has_definitions,
            kept,
            is_too_large: _,
            named,
            tables,
            reader,
            kept_bytes,
            max_bytes: _,
        } = self;
        assert!(reader.is_empty(), "the last log was whole");
        (*number, *records, *kept_bytes) = (None, 0, 0);
        (*is_complete, *has_definitions) = (false, false);
        boundaries.clear();
        kept.clear();
        named.clear();
        tables.clear();
    }

    pub fn add_piece(&mut self, change: &Change) -> Result<(), SqlError> {
        let piece = piece_in(change)?;
        self.number = coordinator::change_log_number(&change.key);
        match self.kept_bytes + piece.len() <= self.max_bytes {
            true => self.kept_bytes += piece.len(),
            false => (self.kept, self.is_too_large) = (VecDeque::new(), true),
        }
        self.reader.push(&piece);
        while let Some(record) = self.reader.pop()? {
            self.records += 1;
            if let Some(table) = record.written_table()
                && let Err(place) = self.tables.binary_search(&table)
            {
                self.tables.insert(place, table);
            }
            match &record {
                Record::Complete => self.is_complete = true,
                Record::Stored { key, .. } | Record::Addition { key, .. } => {
                    self.named.entry(key.clone()).or_default().uses += 1;
                }
                Record::Boundary(overwritten) => {
                    self.boundaries.push(self.records);
                    for change in overwritten {
                        // A row of a table that is not logged is not named.
                        if let Some(row) = self.named.get_mut(&change.key) {
                            row.overwritten.push_back(change.clone());
                        }
                    }
                }
                _ => {}
            }
            if !self.is_too_large {
                self.kept.push_back(record);
            }
        }
        Ok(())
    }

    /// The transaction at a `place` among those of `commit`. Each record has a timestamp of the commit's gap, and a
    /// boundary's stands for the commit of the transaction that it ends.
    ///
    /// `net_edits` are changes that only the commit's versions show. Those cannot be told by transaction, so
    /// with any of them a batch is given as one.
    pub fn member(&self, commit: Timestamp, net_edits: u64, place: usize) -> Option<Member> {
        if self.boundaries.is_empty() || net_edits > 0 {
            return (place == 0).then(|| Member {
                commit,
                xid: lsn::xid(commit, self.number),
                max_changes: self.records + 2 * net_edits + 1,
            });
        }
        let last = self.records + 1;
        let begin = place
            .checked_sub(1)
            .map_or(Some(&0), |it| self.boundaries.get(it))?;
        let end = self.boundaries.get(place).copied().unwrap_or(last);
        Some(Member {
            commit: Timestamp(commit.0 - (last - end)),
            xid: lsn::xid(commit, self.number.map(|it| it.wrapping_add(place as u64))),
            max_changes: end - 1 - begin,
        })
    }

    pub fn check_whole(&self) -> Result<(), SqlError> {
        self.reader
            .is_empty()
            .then_some(())
            .ok_or_else(|| damaged("it ends within a record"))
    }

    /// Keeps the versions of a row that it names, if there is room.
    pub fn add_versions(&mut self, change: Change) {
        let (bytes, must_copy) = (change.size_bytes(), self.named.len() > MAX_UNCOPIED_ROWS);
        if self.kept_bytes + bytes <= self.max_bytes
            && let Some(row) = self.named.get_mut(&change.key)
        {
            self.kept_bytes += bytes;
            let keep = |row: Option<Bytes>| match must_copy {
                true => row.as_deref().map(Bytes::copy_from_slice),
                false => row,
            };
            (row.old, row.last) = (Some(keep(change.before)), Some(keep(change.after)));
        }
    }

    /// Whether it has all that is to be given of this table.
    pub fn covers(&self, table: Oid) -> bool {
        self.is_complete || self.tables.binary_search(&table).is_ok()
    }
}

pub fn piece_in(change: &Change) -> Result<Cow<'_, [u8]>, SqlError> {
    coordinator::change_log_piece(&change.key, change.after.as_deref().unwrap_or_default())
        .ok_or_else(|| damaged("a piece cannot be decompressed"))
}
