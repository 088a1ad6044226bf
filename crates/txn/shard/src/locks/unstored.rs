//! Versions that have committed, and that the store does not have yet.
//!
//! An outcome is final when it arrives, so its locks are released then, a round of the log before it
//! is applied. Meanwhile each new version lies beside its row's lock, for readers and for the next
//! writer. Whatever that writer logs comes later in the same log, so it is never applied first.

use std::rc::Rc;

use base::{Key, Timestamp};
use protocol::Mode;

use super::participant::Participant;
use super::{Held, Hold, Keys, Lock, Locks};
use crate::mvcc::versions::Version;

impl Locks {
    /// Releases the rows that `writer` has committed. Each is to be [noted](Self::note_stored) once
    /// the store has it.
    pub fn release_committed(&mut self, writer: &Rc<Participant>, committed: Timestamp) -> Keys {
        let keys = writer.holdings.keys.take();
        for key in &keys {
            self.amend(key.clone(), |lock| {
                let Hold::Exclusive(_, _, Some(write)) = std::mem::take(&mut lock.holders.hold)
                else {
                    unreachable!("a prepared writer has a write");
                };
                let row = write.row;
                if !base::planted!("release-without-the-new-version") {
                    lock.unstored.push(Version { committed, row });
                }
            });
        }
        keys
    }

    /// The store has the versions of this row up to `committed`.
    pub fn note_stored(&mut self, key: Key, committed: Timestamp) {
        self.amend(key, |lock| {
            lock.unstored.retain(|it| it.committed > committed)
        });
    }

    /// Releases rows that have been spilled. The store has those, and so all that they replace.
    pub fn release_spilled(&mut self, writer: &Rc<Participant>, keys: Vec<Key>) {
        let (row_lock, write) = (Some(Mode::Update), None);
        for key in keys {
            self.amend(key, |lock| {
                lock.unstored.clear();
                lock.holders.lower(writer, Held { row_lock, write });
            });
        }
    }

    /// The newest of a row's unstored versions that `snapshot` shows.
    pub fn unstored(&self, key: &Key, snapshot: Timestamp) -> Option<Version> {
        self.get(key)?.unstored_by(snapshot)
    }
}

impl Lock {
    pub(super) fn unstored_by(&self, snapshot: Timestamp) -> Option<Version> {
        (self.unstored.iter().rfind(|it| it.committed <= snapshot)).cloned()
    }
}
