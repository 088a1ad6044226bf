//! One commit's change log, as it is known once it has been read through.

use std::borrow::Cow;
use std::collections::BTreeSet;

use base::{HashMap, Key};
use bytes::Bytes;
use catalog::Oid;
use changes::Change;
use types::SqlError;

use crate::format::{Record, RecordReader, damaged};

#[derive(Default)]
pub struct Log {
    pub number: Option<u64>,
    pub records: u64,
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
                _ => {}
            }
            if let Some(kept) = &mut self.kept {
                kept.push(record);
            }
        }
        Ok(())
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
