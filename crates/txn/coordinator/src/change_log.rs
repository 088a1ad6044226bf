//! A transaction's own account of what it did, in order, for change feeds. MySQL's binlog is the like.
//!
//! The log is a string of bytes, which is cut into *pieces*. Those are ordinary rows, so they commit,
//! roll back, spill and move with the transaction's others. Each goes to a shard at which it is writing
//! anyway. Shards drop them as they do old versions.
//!
//! ```text
//! key: CHANGE_LOG ++ the log's number ++ the piece's number ++ [COMPRESSED] ++ slot
//! ```
//!
//! A log repeats rows that are stored beside it, an update's twice. The store compresses nothing that is
//! recent, so pieces are compressed here.

use std::borrow::Cow;
use std::cell::Cell;
use std::mem;

use base::{Host, Instant, Key, Signal, Slot, TableId};
use bytes::Bytes;
use protocol::Change;

/// A piece takes at most this part of a frame, which is 256 KiB.
const PIECES_TO_A_FRAME: usize = 256;
/// A shorter piece would gain too little.
const MIN_COMPRESSED_BYTES: usize = 512;
/// Room for that of a transfer, so that it does not grow record by record.
const USUAL_LOG_BYTES: usize = 256;
/// Ends the name of a piece that is stored as its length and an LZ4 block.
const COMPRESSED: u8 = 1;
const NUMBERS_BYTES: usize = size_of::<[u64; 2]>();

#[derive(Clone)]
pub(crate) struct ChangeLog {
    /// That of the latest write.
    pub slot: Slot,
    pub records: u64,
    /// See [`crate::log_numbers`]. It has one before its first piece is written.
    pub number: Option<u64>,
    /// How many transactions it is of. Those of a batch have consecutive numbers.
    pub transactions: u64,
    pieces: u64,
    pub unwritten: Vec<u8>,
}

/// How far a log had got at a savepoint.
pub(crate) struct LogPosition {
    records: u64,
    pieces: u64,
    pub unwritten_bytes: usize,
    /// Begins with those bytes, if they have been written since. A rollback undoes that write.
    pub written_since: Option<Bytes>,
}

impl Default for ChangeLog {
    fn default() -> Self {
        Self {
            slot: Slot(0),
            records: 0,
            number: None,
            transactions: 1,
            pieces: 0,
            unwritten: Vec::new(),
        }
    }
}

impl ChangeLog {
    pub fn append(&mut self, record: &[u8]) {
        if self.unwritten.capacity() == 0 {
            self.unwritten.reserve(USUAL_LOG_BYTES);
        }
        self.records += 1;
        self.unwritten.extend_from_slice(record);
    }

    /// Adds the log of a batch's next member. `boundary` is the record between the two, if both have any.
    pub fn join(&mut self, boundary: &[u8], next: &Self) {
        if self.records > 0 && next.records > 0 {
            self.append(boundary);
            self.transactions += 1;
        }
        self.records += next.records;
        self.unwritten.extend_from_slice(&next.unwritten);
    }

    /// The changes that write all that is unwritten.
    pub fn take_pieces(&mut self, host: &Host) -> Vec<(Key, Change)> {
        let bytes = Bytes::from(mem::take(&mut self.unwritten));
        let put = |piece: &[u8]| {
            let number = self.number.expect("it has been numbered");
            self.pieces += 1;
            let mut name = [COMPRESSED; NUMBERS_BYTES + 1];
            let numbers = [number, self.pieces].map(u64::to_be_bytes);
            name[..NUMBERS_BYTES].copy_from_slice(numbers.as_flattened());
            let (name, stored) = match compress(piece) {
                Some(shorter) => (&name[..], shorter),
                None => (&name[..NUMBERS_BYTES], bytes.slice_ref(piece)),
            };
            let key = Key::new(TableId::CHANGE_LOG, name, self.slot);
            (key, Change::Put(Some(stored)))
        };
        bytes.chunks(piece_bytes(host)).map(put).collect()
    }

    /// A feed needs a position for each record, and one for the beginning.
    pub fn gap(&self) -> u32 {
        match self.records {
            0 => 0,
            records => u32::try_from(records + 1).unwrap_or(u32::MAX),
        }
    }

    pub fn position(&self) -> LogPosition {
        LogPosition {
            records: self.records,
            pieces: self.pieces,
            unwritten_bytes: self.unwritten.len(),
            written_since: None,
        }
    }

    pub fn go_back_to(&mut self, position: &mut LogPosition) {
        if base::planted!("keep-the-log-of-what-was-undone") {
            return;
        }
        let LogPosition {
            records,
            pieces,
            unwritten_bytes,
            written_since,
        } = position;
        (self.records, self.pieces) = (*records, *pieces);
        if let Some(bytes) = written_since.take() {
            self.unwritten = bytes.into();
        }
        self.unwritten.truncate(*unwritten_bytes);
    }
}

/// That of the log which has a piece at `key`.
pub fn change_log_number(key: &Key) -> Option<u64> {
    key.primary_key()
        .first_chunk()
        .copied()
        .map(u64::from_be_bytes)
}

/// The piece that is `stored` at `key`, unless that is damaged.
pub fn change_log_piece<'a>(key: &Key, stored: &'a [u8]) -> Option<Cow<'a, [u8]>> {
    match key.primary_key().get(NUMBERS_BYTES..)? {
        [] => Some(stored.into()),
        [COMPRESSED] => Some(
            lz4_flex::block::decompress_size_prepended(stored)
                .ok()?
                .into(),
        ),
        _ => None,
    }
}

/// `None` unless that makes it shorter.
fn compress(piece: &[u8]) -> Option<Bytes> {
    (piece.len() >= MIN_COMPRESSED_BYTES).then_some(())?;
    let compressed = lz4_flex::block::compress_prepend_size(piece);
    (compressed.len() < piece.len()).then(|| compressed.into_boxed_slice().into())
}

pub(crate) fn piece_bytes(host: &Host) -> usize {
    host.limits().frame_bytes / PIECES_TO_A_FRAME
}

/// A thread's block of [numbers for logs](crate::log_numbers).
#[derive(Default)]
pub(crate) struct LogNumbers {
    /// The first and the end of what is left of its block.
    pub unused: Cell<(u64, u64)>,
    /// While the next block is being drawn, until when that is waited for.
    pub deadline: Cell<Option<Instant>>,
    pub drawn: Signal,
}

impl LogNumbers {
    /// The first of `count` consecutive numbers. If fewer are left, those are never used.
    pub fn take(&self, count: u64) -> Option<u64> {
        let (first, end) = self.unused.get();
        self.unused.set((end.min(first + count), end));
        (first + count <= end).then_some(first)
    }
}
