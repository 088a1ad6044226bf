//! One commit's change log, as it is known once it has been read through.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use base::{HashMap, Key, Timestamp};
use bytes::Bytes;
use catalog::Oid;
use changes::Change;
use types::SqlError;

use crate::format::{Overwritten, Record, RecordReader, damaged};
use crate::lsn;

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
    /// All of its records, unless they take too much.
    pub kept: Option<Vec<Record>>,
    /// The rows that it names only by their keys.
    pub named: HashMap<Key, NamedRow>,
    tables: BTreeSet<Oid>,
    reader: RecordReader,
    room_bytes: usize,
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
    pub fn keeping(room_bytes: usize) -> Self {
        Self {
            kept: Some(Vec::new()),
            room_bytes,
            ..Self::default()
        }
    }

    pub fn add_piece(&mut self, change: &Change) -> Result<(), SqlError> {
        let piece = piece_in(change)?;
        self.number = coordinator::change_log_number(&change.key);
        if !self.make_room(piece.len()) {
            self.kept = None;
        }
        self.reader.push(&piece);
        while let Some(record) = self.reader.pop()? {
            self.records += 1;
            self.tables.extend(record.written_table());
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
            if let Some(kept) = &mut self.kept {
                kept.push(record);
            }
        }
        Ok(())
    }

    /// The transactions of `commit`, in order. Each record has a timestamp of the commit's gap, and a
    /// boundary's stands for the commit of the transaction that it ends.
    ///
    /// `net_edits` are changes that only the commit's versions show. Those cannot be told by transaction, so
    /// with any of them a batch is given as one.
    pub fn members(&self, commit: Timestamp, net_edits: u64) -> VecDeque<Member> {
        if self.boundaries.is_empty() || net_edits > 0 {
            return VecDeque::from([Member {
                commit,
                xid: lsn::xid(commit, self.number),
                max_changes: self.records + 2 * net_edits + 1,
            }]);
        }
        let (last, mut begin) = (self.records + 1, 0);
        let member = |(end, place): (u64, u64)| Member {
            commit: Timestamp(commit.0 - (last - end)),
            xid: lsn::xid(commit, self.number.map(|it| it.wrapping_add(place))),
            max_changes: end - 1 - std::mem::replace(&mut begin, end),
        };
        let ends = self.boundaries.iter().copied().chain([last]);
        ends.zip(0..).map(member).collect()
    }

    pub fn check_whole(&self) -> Result<(), SqlError> {
        self.reader
            .is_empty()
            .then_some(())
            .ok_or_else(|| damaged("it ends within a record"))
    }

    /// Keeps the versions of a row that it names, if there is room.
    pub fn add_versions(&mut self, change: &Change) {
        if self.named.contains_key(&change.key) && self.make_room(change.size_bytes()) {
            let row = self.named.get_mut(&change.key).expect("it is named");
            // Or each would keep a whole page of the stream.
            let copy = |it: &Option<Bytes>| Some(it.as_deref().map(Bytes::copy_from_slice));
            (row.old, row.last) = (copy(&change.before), copy(&change.after));
        }
    }

    /// Whether it has all that is to be given of this table.
    pub fn covers(&self, table: Oid) -> bool {
        self.is_complete || self.tables.contains(&table)
    }

    fn make_room(&mut self, bytes: usize) -> bool {
        let left = self.room_bytes.checked_sub(bytes);
        left.inspect(|it| self.room_bytes = *it).is_some()
    }
}

pub fn piece_in(change: &Change) -> Result<Cow<'_, [u8]>, SqlError> {
    coordinator::change_log_piece(&change.key, change.after.as_deref().unwrap_or_default())
        .ok_or_else(|| damaged("a piece cannot be decompressed"))
}
