//! One transaction's locks on their way to another leader, less what it has in the log.
//!
//! A lock keeps its mode in every form. A write's follows from the row and the version that it
//! replaces, so it is the same in memory, in a spill and in a prepared part. Whatever is held beyond
//! that is a row lock, and a row lock's mode goes with it into a range lock, a fingerprint, a part and
//! a handover state.

use std::rc::Rc;

use base::{Key, Slot};
use protocol::Mode;
use serde::{Deserialize, Serialize};
use types::Increment;

use super::participant::{Participant, Stage};
use super::{Adder, Escrow, Fingerprints, Holdings, Locks, RowLocks, Want};
use crate::mvcc::versions::RowWrite;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HandedLocks {
    /// A lock with no write is one that a failed transaction keeps for its retry.
    writes: Vec<(Key, Mode, Option<RowWrite>)>,
    row_locks: RowLocks,
    fingerprints: Option<Fingerprints>,
    additions: Vec<(Key, Increment, Adder)>,
}

impl HandedLocks {
    /// Those on the slots up to `last`, and those above. A fingerprint names no slot, so both keep all.
    pub fn split_at(self, last: Slot) -> [Self; 2] {
        let Self {
            writes,
            row_locks,
            fingerprints,
            additions,
        } = self;
        let half = |writes, row_locks, additions| Self {
            writes,
            row_locks,
            fingerprints: fingerprints.clone(),
            additions,
        };
        let writes = writes.into_iter().partition(|it| it.0.slot() <= last);
        let additions = additions.into_iter().partition(|it| it.0.slot() <= last);
        let (mut lower_row_locks, mut upper_row_locks) = (row_locks.clone(), row_locks);
        lower_row_locks.retain(|slot| slot <= last);
        upper_row_locks.retain(|slot| slot > last);
        [
            half(writes.0, lower_row_locks, additions.0),
            half(writes.1, upper_row_locks, additions.1),
        ]
    }

    pub fn writes(&self) -> impl Iterator<Item = (&Key, &RowWrite)> {
        (self.writes.iter()).filter_map(|(key, _, write)| Some((key, write.as_ref()?)))
    }
}

impl Locks {
    pub fn hand_over(&self, participant: &Participant) -> HandedLocks {
        let (
            txn,
            Holdings {
                keys,
                row_locked: _,
                additions,
            },
        ) = (participant.txn, &participant.holdings);
        let additions = additions.borrow();
        let unlogged = additions.iter().filter(|it| it.part.is_none());
        let unlogged = unlogged.map(|it| (it.key.clone(), self.increment(it).clone(), it.adder));
        let mut handed = HandedLocks {
            additions: unlogged.collect(),
            ..HandedLocks::default()
        };
        if participant.part().is_some() {
            return handed;
        }
        let has_failed = matches!(participant.stage(), Stage::Failed(_));
        let describe = |key: &Key| {
            let (mode, write) = (self.held(txn, key).write?, self.write(txn, key).cloned());
            (write.is_some() || has_failed).then(|| (key.clone(), mode, write))
        };
        handed.writes = keys.borrow().iter().filter_map(describe).collect();
        if !base::planted!("hand-over-no-row-locks") {
            handed.row_locks = self.row_locks(participant);
            handed.fingerprints = self.fingerprints.get(&txn).cloned();
        }
        handed
    }

    /// `open` makes the escrow of a row that has none yet.
    pub fn take_up(
        &mut self,
        participant: &Rc<Participant>,
        handed: HandedLocks,
        open: impl Fn(&Key) -> Escrow,
    ) {
        let HandedLocks {
            writes,
            row_locks,
            fingerprints,
            additions,
        } = handed;
        self.inherit_row_locks(participant, row_locks);
        (self.fingerprints).extend(fingerprints.map(|it| (participant.txn, it)));
        for (key, mode, write) in writes {
            self.seize(participant, &key, Want::Write(mode));
            if let Some(write) = write {
                self.set_write(&key, write);
            }
        }
        for addition in additions {
            self.inherit_addition(participant, addition, &open);
        }
    }
}
