//! A transaction's undo log at one shard: what it held of each row before each change that it may
//! yet take back.
//!
//! Nothing is noted outside savepoints, nor under one that was set before the transaction came
//! here: going back to that is letting go of everything. So a savepoint costs no message until it
//! is rolled back to, and a load that is wrapped in one costs no memory.
//!
//! The oldest records spill to the store, a [`Lot`] at a time. Each stored lot names the one before,
//! and memory keeps only the name of the last, so a log of any length takes bounded memory:
//!
//! ```text
//! store:  lot <- lot <- lot <-+
//! memory:                     +- record, record, record     (newest)
//! ```
//!
//! A record never changes once it is made. Lots come back newest first, and only when a rewind has
//! come down to them.

use std::collections::VecDeque;

use base::{Key, Slot, SlotRange, Timestamp, TxnId};
use protocol::{Savepoint, Savepoints};
use serde::{Deserialize, Serialize};

use super::Held;
use crate::mvcc::prefixes::UNDO_RECORDS;
use crate::mvcc::uncommitted::OwnVersion;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UndoLog {
    /// The savepoint under which the transaction came here. `None` while it holds nothing.
    arrived_under: Option<Savepoint>,
    /// The savepoint of the oldest record, while there is one.
    oldest_under: Savepoint,
    last_lot: Option<Lot>,
    /// Those that are in memory, which are the newest. Oldest first.
    records: VecDeque<UndoRecord>,
    bytes: usize,
}

/// Names some records that the store has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lot {
    /// It is drawn at random, and nothing else is ever stored under it.
    pub name: u64,
    /// The latest savepoint that any of them is under.
    latest: Savepoint,
    count: usize,
}

/// What the store has under a lot's name.
#[derive(Serialize, Deserialize)]
pub struct StoredLot<N = UndoRecord> {
    previous: Option<Lot>,
    records: Vec<N>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct UndoRecord {
    pub under: Savepoint,
    pub key: Key,
    /// As if nothing had been spilled.
    pub held: Held,
    pub version: OwnVersion,
}

/// What it takes to go back to a savepoint.
pub enum Way {
    LetGo,
    Retrace,
}

impl UndoRecord {
    fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.key.as_bytes().len() + self.version.heap_bytes()
    }
}

impl StoredLot {
    /// Whether no rewind can reach any lot that was stored before it.
    pub fn is_first(&self) -> bool {
        self.previous.is_none()
    }

    /// The rows that a rewind would write again, each with its size.
    pub fn rewritten(&self) -> impl Iterator<Item = (&Key, usize)> {
        let records = self.records.iter();
        let written = records.filter(|it| !matches!(it.version, OwnVersion::Unwritten));
        written.map(|it| (&it.key, it.version.heap_bytes()))
    }
}

impl UndoLog {
    /// Is told of each request. Returns the savepoint under which to note its changes, if any.
    pub fn open(&mut self, savepoints: Option<Savepoints>) -> Option<Savepoint> {
        let is_released = |under| savepoints.is_none_or(|live| under < live.outermost);
        if !self.is_empty() && is_released(self.oldest_under) {
            (self.last_lot, self.records, self.bytes) = Default::default();
        }
        let under = savepoints.map_or(Savepoint::START, |live| live.innermost);
        (under > *self.arrived_under.get_or_insert(under)).then_some(under)
    }

    pub fn note(&mut self, record: UndoRecord) {
        if self.is_empty() {
            self.oldest_under = record.under;
        }
        self.bytes += record.size_bytes();
        self.records.push_back(record);
    }

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The oldest records in memory: as many as fit in `max_bytes`, or else one.
    pub fn next_lot(&self, name: u64, max_bytes: usize) -> (Lot, StoredLot<&UndoRecord>) {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for record in &self.records {
            bytes += record.size_bytes();
            if bytes > max_bytes && !records.is_empty() {
                break;
            }
            records.push(record);
        }
        let lot = Lot {
            name,
            latest: (records.iter().map(|it| it.under).max()).unwrap_or_default(),
            count: records.len(),
        };
        let previous = (self.last_lot).filter(|_| !base::planted!("break-the-chain-of-lots"));
        (lot, StoredLot { previous, records })
    }

    /// The store has the [next lot](Self::next_lot), and the undo log has not changed meanwhile.
    pub fn note_stored(&mut self, lot: Lot) {
        let stored = self.records.drain(..lot.count);
        self.bytes -= stored.map(|record| record.size_bytes()).sum::<usize>();
        self.last_lot = Some(lot);
    }

    /// The newest lot, if it has records that were made since `savepoint`.
    pub fn lot_since(&self, savepoint: Savepoint) -> Option<Lot> {
        self.last_lot.filter(|lot| lot.latest >= savepoint)
    }

    /// Takes back the newest lot's records, but for those of slots that have been split off since.
    pub fn recall(&mut self, StoredLot { previous, records }: StoredLot, slots: SlotRange) {
        self.last_lot = previous;
        for record in (records.into_iter().rev()).filter(|record| slots.contains(record.key.slot()))
        {
            self.bytes += record.size_bytes();
            self.records.push_front(record);
        }
    }

    pub fn way_to(&self, savepoint: Savepoint) -> Way {
        match self.arrived_under {
            Some(arrival) if savepoint > arrival => Way::Retrace,
            _ => Way::LetGo,
        }
    }

    /// Up to `most` of the records in memory that were made since `savepoint`, newest first.
    pub fn since(&self, savepoint: Savepoint, most: usize) -> Vec<UndoRecord> {
        let newest = self.records.iter().rev().take(most);
        let since = newest.take_while(|record| record.under >= savepoint);
        since.cloned().collect()
    }

    /// Drops that many of the newest records, which have been acted on.
    pub fn strike(&mut self, count: usize) {
        let struck = self.records.drain(self.records.len() - count..);
        self.bytes -= struck.map(|record| record.size_bytes()).sum::<usize>();
    }

    /// The records on the slots up to `last`, and those above. Both halves go on naming every lot.
    pub fn split_at(self, last: Slot) -> [Self; 2] {
        let Self {
            arrived_under,
            oldest_under,
            last_lot,
            records,
            bytes: _,
        } = self;
        let (lower, upper) = records.into_iter().partition(|it| it.key.slot() <= last);
        [lower, upper].map(|records: VecDeque<_>| Self {
            arrived_under,
            oldest_under,
            last_lot,
            bytes: records.iter().map(UndoRecord::size_bytes).sum(),
            records,
        })
    }

    fn is_empty(&self) -> bool {
        self.records.is_empty() && self.last_lot.is_none()
    }
}

/// How the keys of `Space::State` begin that hold `txn`'s lots and its earlier versions.
pub fn key_prefix(txn: TxnId) -> [u8; 9] {
    let mut prefix = [UNDO_RECORDS; 9];
    prefix[1..].copy_from_slice(&txn.start().0.to_be_bytes());
    prefix
}

/// The key of `Space::State` that holds one of `txn`'s lots.
pub fn lot_key(txn: TxnId, name: u64) -> Vec<u8> {
    [&key_prefix(txn)[..], &name.to_be_bytes()].concat()
}

/// Whose [prefix](key_prefix) a key of `Space::State` has, if anyone's.
pub fn owner_of_records(key: &[u8]) -> Option<TxnId> {
    let start = key.strip_prefix(&[UNDO_RECORDS])?.first_chunk()?;
    Some(TxnId(Timestamp(u64::from_be_bytes(*start))))
}
