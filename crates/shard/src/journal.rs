//! What a transaction held at one shard before each change that it may yet take back.
//!
//! Nothing is noted outside savepoints, nor under one that was set before the transaction came
//! here: going back to that is letting go of everything. So a savepoint costs no message until it
//! is rolled back to, and a load that is wrapped in one costs no memory.

use base::{Key, Slot};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::locks::Held;
use crate::protocol::{ALWAYS_UNDOABLE, Mode, Savepoint, Savepoints};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Journal {
    /// The savepoint under which the transaction came here. `None` while it holds nothing.
    arrived_under: Option<Savepoint>,
    /// The notes under this one and all before it are gone, for want of room.
    forgotten: Savepoint,
    notes: Vec<Note>,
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
        let is_released = |note: &Note| savepoints.is_none_or(|live| note.under < live.outermost);
        if self.notes.first().is_some_and(is_released) {
            self.truncate(0);
        }
        let under = savepoints.map_or(Savepoint::START, |live| live.innermost);
        let arrived_under = *self.arrived_under.get_or_insert(under);
        (under > arrived_under.max(self.forgotten)).then_some(under)
    }

    pub fn note(&mut self, note: Note) {
        if note.under > self.forgotten {
            self.bytes += note.size_bytes();
            self.notes.push(note);
        }
    }

    /// Open additions to a row have become a write. `sums` has the row as it was after each.
    pub fn note_sums(&mut self, key: &Key, sums: &[Bytes]) {
        let is_of_additions = |note: &&mut Note| note.additions > 0 && note.key == *key;
        for note in self.notes.iter_mut().filter(is_of_additions) {
            let sum = &sums[std::mem::take(&mut note.additions) - 1];
            self.bytes += sum.len();
            (note.held.write, note.row) = (Some(Mode::NoKeyUpdate), Some(sum.clone()));
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of the keys and rows in its notes.
    pub fn content_bytes(&self) -> usize {
        self.bytes
            .saturating_sub(self.notes.len() * size_of::<Note>())
    }

    /// Drops the notes for want of room, unless they are very few.
    pub fn forget(&mut self) {
        if self.notes.len() <= ALWAYS_UNDOABLE && !base::planted!("forget-a-short-journal") {
            return;
        }
        base::rare!("shard: a journal outgrows its room");
        let noted = self.notes.iter().map(|note| note.under);
        self.forgotten = noted.fold(self.forgotten, Ord::max);
        self.truncate(0);
    }

    pub fn way_to(&self, savepoint: Savepoint) -> Way {
        match self.arrived_under {
            Some(arrival) if savepoint > arrival && savepoint > self.forgotten => Way::Retrace,
            Some(arrival) if savepoint > arrival => Way::Forgotten,
            _ => Way::LetGo,
        }
    }

    /// Up to `most` of the notes made since `savepoint`, newest first.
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

    fn truncate(&mut self, length: usize) {
        let dropped = self.notes.drain(length..);
        self.bytes -= dropped.map(|note| note.size_bytes()).sum::<usize>();
    }
}
