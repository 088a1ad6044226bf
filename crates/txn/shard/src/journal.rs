//! What a transaction held at one shard before each change that it may yet take back.
//!
//! Nothing is noted outside savepoints, nor under one that was set before the transaction came
//! here: going back to that is letting go of everything. So a savepoint costs no message until it
//! is rolled back to, and a load that is wrapped in one costs no memory.
//!
//! At a node that holds much, the oldest notes spill to the store, a [`Lot`] at a time. A journal is
//! a stack, so they come back newest first, and only when a rewind has come down to them.

use base::{Key, Slot, SlotRange, Timestamp, TxnId};
use bytes::Bytes;
use protocol::{ALWAYS_UNDOABLE, Mode, Savepoint, Savepoints};
use serde::{Deserialize, Serialize};

use crate::locks::Held;
use crate::machine::NOTES;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Journal {
    past: Past,
    /// The notes under this one and all before it are gone, for want of room.
    forgotten: Savepoint,
    /// Those that are in memory, which are the newest.
    notes: Vec<Note>,
    bytes: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "HandedPast", into = "HandedPast")]
struct Past {
    /// The savepoint under which the transaction came here. `None` while it holds nothing.
    arrived_under: Option<Savepoint>,
    /// Oldest first.
    lots: Vec<Lot>,
    /// The size of them all.
    lot_bytes: usize,
}

/// The first two variants read as the option that an earlier version logged here.
#[derive(Serialize, Deserialize)]
enum HandedPast {
    None,
    Arrived(Savepoint),
    Spilled(Savepoint, Vec<Lot>),
}

/// What memory keeps of some notes that the store has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lot {
    /// It is drawn at random, and nothing else is ever stored under it.
    pub name: u64,
    /// The latest savepoint that any of them is under.
    latest: Savepoint,
    count: usize,
    bytes: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Note {
    pub under: Savepoint,
    pub key: Key,
    /// As if nothing had been spilled.
    pub held: Held,
    /// What it had made of the row, if it was the row's writer.
    pub row: Option<Bytes>,
    /// Or how many open additions it had made to it.
    pub additions: usize,
}

/// What it takes to go back to a savepoint.
pub enum Way {
    LetGo,
    Retrace,
    Forgotten,
}

impl Note {
    fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.key.as_bytes().len() + self.row.as_ref().map_or(0, Bytes::len)
    }
}

impl Journal {
    /// Is told of each request. Returns the savepoint under which to note its changes, if any.
    pub fn open(&mut self, savepoints: Option<Savepoints>) -> Option<Savepoint> {
        let is_released = |under| savepoints.is_none_or(|live| under < live.outermost);
        if self.savepoints().next().is_some_and(is_released) {
            self.clear();
        }
        let under = savepoints.map_or(Savepoint::START, |live| live.innermost);
        let arrived_under = *self.past.arrived_under.get_or_insert(under);
        (under > arrived_under.max(self.forgotten)).then_some(under)
    }

    pub fn note(&mut self, note: Note) {
        if note.under > self.forgotten {
            self.bytes += note.size_bytes();
            self.notes.push(note);
        }
    }

    /// Open additions to a row have become a write. `sums` has the row as it was after each.
    /// No note may be in the store.
    pub fn note_sums(&mut self, key: &Key, sums: &[Bytes]) {
        let is_of_additions = |note: &&mut Note| note.additions > 0 && note.key == *key;
        for note in self.notes.iter_mut().filter(is_of_additions) {
            let sum = &sums[std::mem::take(&mut note.additions) - 1];
            self.bytes += sum.len();
            (note.held.write, note.row) = (Some(Mode::NoKeyUpdate), Some(sum.clone()));
        }
    }

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How much more it would take if nothing had spilled.
    pub fn spilled_bytes(&self) -> usize {
        self.past.lot_bytes
    }

    /// The oldest notes in memory: as many as fit in `max_bytes`, or else one.
    pub fn next_lot(&self, name: u64, max_bytes: usize) -> (Lot, &[Note]) {
        let mut lot = Lot {
            name,
            latest: Savepoint::START,
            count: 0,
            bytes: 0,
        };
        for note in &self.notes {
            if lot.count > 0 && lot.bytes + note.size_bytes() > max_bytes {
                break;
            }
            lot.latest = lot.latest.max(note.under);
            (lot.count, lot.bytes) = (lot.count + 1, lot.bytes + note.size_bytes());
        }
        (lot, &self.notes[..lot.count])
    }

    /// The store has the [next lot](Self::next_lot), and the journal has not changed meanwhile.
    pub fn note_stored(&mut self, lot: Lot) {
        let stored = self.notes.drain(..lot.count);
        self.bytes -= stored.map(|note| note.size_bytes()).sum::<usize>();
        self.past.lots.push(lot);
        self.past.lot_bytes += lot.bytes;
    }

    /// The newest lot, if it has notes that were made since `savepoint`.
    pub fn lot_since(&self, savepoint: Savepoint) -> Option<Lot> {
        (self.past.lots.last().copied()).filter(|lot| lot.latest >= savepoint)
    }

    /// Takes back the newest lot's notes, but for those of slots that have been ceded since.
    pub fn recall(&mut self, mut notes: Vec<Note>, slots: SlotRange) {
        self.past.lot_bytes -= self.past.lots.pop().expect("a lot was read").bytes;
        notes.retain(|note| slots.contains(note.key.slot()));
        self.bytes += notes.iter().map(Note::size_bytes).sum::<usize>();
        self.notes.splice(..0, notes);
    }

    /// Drops the notes for want of room, unless they are very few.
    pub fn forget(&mut self) {
        let spilled: usize = self.past.lots.iter().map(|lot| lot.count).sum();
        if spilled + self.notes.len() <= ALWAYS_UNDOABLE
            && !base::planted!("forget-a-short-journal")
        {
            return;
        }
        base::rare!("shard: a journal outgrows its room");
        self.forgotten = self.savepoints().fold(self.forgotten, Ord::max);
        self.clear();
    }

    pub fn way_to(&self, savepoint: Savepoint) -> Way {
        match self.past.arrived_under {
            Some(arrival) if savepoint > arrival && savepoint > self.forgotten => Way::Retrace,
            Some(arrival) if savepoint > arrival => Way::Forgotten,
            _ => Way::LetGo,
        }
    }

    /// Up to `most` of the notes in memory that were made since `savepoint`, newest first.
    pub fn since(&self, savepoint: Savepoint, most: usize) -> Vec<Note> {
        let newest = self.notes.iter().rev().take(most);
        let since = newest.take_while(|note| note.under >= savepoint);
        since.cloned().collect()
    }

    /// Drops that many of the newest notes, which have been acted on.
    pub fn strike(&mut self, count: usize) {
        self.truncate(self.notes.len() - count);
    }

    pub fn retain(&mut self, is_kept: impl Fn(Slot) -> bool) {
        self.notes.retain(|note| is_kept(note.key.slot()));
        self.bytes = self.notes.iter().map(Note::size_bytes).sum();
    }

    /// That of each lot, and of each note in memory.
    fn savepoints(&self) -> impl Iterator<Item = Savepoint> {
        let spilled = self.past.lots.iter().map(|lot| lot.latest);
        spilled.chain(self.notes.iter().map(|note| note.under))
    }

    fn clear(&mut self) {
        (self.past.lots, self.past.lot_bytes) = (Vec::new(), 0);
        self.truncate(0);
    }

    fn truncate(&mut self, length: usize) {
        let dropped = self.notes.drain(length..);
        self.bytes -= dropped.map(|note| note.size_bytes()).sum::<usize>();
    }
}

impl From<Past> for HandedPast {
    fn from(past: Past) -> Self {
        match past.arrived_under {
            None => Self::None,
            Some(under) if past.lots.is_empty() => Self::Arrived(under),
            Some(under) => Self::Spilled(under, past.lots),
        }
    }
}

impl From<HandedPast> for Past {
    fn from(handed: HandedPast) -> Self {
        let (arrived_under, lots) = match handed {
            HandedPast::None => (None, Vec::new()),
            HandedPast::Arrived(under) => (Some(under), Vec::new()),
            HandedPast::Spilled(under, lots) => (Some(under), lots),
        };
        Self {
            arrived_under,
            lot_bytes: lots
                .iter()
                .map(|lot| lot.bytes)
                .fold(0, usize::saturating_add),
            lots,
        }
    }
}

/// The key of `Space::State` that holds the notes of one of `txn`'s lots.
pub fn lot_key(txn: TxnId, name: u64) -> [u8; 17] {
    let mut key = [NOTES; 17];
    key[1..9].copy_from_slice(&txn.start().0.to_be_bytes());
    key[9..].copy_from_slice(&name.to_be_bytes());
    key
}

/// Whose notes a key of `Space::State` holds, if anyone's.
pub fn notes_of(key: &[u8]) -> Option<TxnId> {
    let start = key.strip_prefix(&[NOTES])?.first_chunk()?;
    Some(TxnId(Timestamp(u64::from_be_bytes(*start))))
}
