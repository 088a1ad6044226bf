//! One transaction's index into the lock table. Only the lock table adds to it.

use std::cell::{Ref, RefCell};

use base::Key;
use smallvec::SmallVec;

use super::{Adder, Place, RowLockKeys};

/// Most transactions write one row at a shard.
pub type Keys = SmallVec<[Key; 1]>;

#[derive(Default)]
pub struct Holdings {
    /// The rows that it is the writer of and has not spilled, oldest first.
    pub(super) keys: RefCell<Keys>,
    pub(super) row_locked: RefCell<RowLockKeys>,
    /// The escrows that it has added to.
    pub(super) additions: RefCell<SmallVec<[Addition; 1]>>,
}

pub struct Addition {
    pub key: Key,
    pub place: Place,
    pub adder: Adder,
    /// Each addition is logged as a part of its own, since each is folded in its own time.
    pub part: Option<u32>,
}

impl Holdings {
    pub fn keys(&self) -> Ref<'_, [Key]> {
        Ref::map(self.keys.borrow(), |it| &it[..])
    }

    /// The rows stay locked, until whoever takes them [releases](super::Locks::release_spilled) them.
    pub fn take_keys(&self) -> Vec<Key> {
        self.keys.take().into_vec()
    }

    pub fn row_locked(&self) -> Ref<'_, RowLockKeys> {
        self.row_locked.borrow()
    }

    pub fn additions(&self) -> Ref<'_, [Addition]> {
        Ref::map(self.additions.borrow(), |it| &it[..])
    }

    /// Each is then to be committed or cancelled.
    pub fn take_additions(&self) -> SmallVec<[Addition; 1]> {
        self.additions.take()
    }

    /// Gives each addition that has no part yet the one in which `log` puts it.
    pub fn log_additions(&self, mut log: impl FnMut(&Addition) -> u32) {
        for addition in (self.additions.borrow_mut().iter_mut()).filter(|it| it.part.is_none()) {
            addition.part = Some(log(addition));
        }
    }

    pub fn adds_to(&self, key: &Key) -> bool {
        self.additions().iter().any(|it| it.key == *key)
    }

    pub fn has_open_addition(&self, key: &Key) -> bool {
        let is_open_there = |it: &Addition| it.adder != Adder::Committing && it.key == *key;
        self.additions().iter().any(is_open_there)
    }

    pub(super) fn additions_to(&self, key: &Key) -> usize {
        self.additions().iter().filter(|it| it.key == *key).count()
    }

    pub(super) fn note_addition(&self, key: Key, place: Place, adder: Adder) {
        let part = None;
        (self.additions.borrow_mut()).push(Addition {
            key,
            place,
            adder,
            part,
        });
    }
}
