//! What a snapshot carries while its statement runs [early](crate::early), before it has a timestamp.

use std::cell::Cell;

use base::{Key, Timestamp};
use bytes::Bytes;
use oracle::{CatalogEpoch, Stamp};

/// A row that was read before its transaction had a snapshot.
pub struct EarlyRow {
    pub(crate) key: Key,
    pub(crate) row: Option<Bytes>,
    /// It was the same as of this.
    pub(crate) since: Stamp,
    pub(crate) lease: Timestamp,
}

/// What the proof of a running statement must show. While this lives, its transaction reads no row and
/// waits for no lock.
pub struct Unproven {
    pub(crate) epoch: CatalogEpoch,
    pub(crate) least_lease: Cell<Timestamp>,
}

impl Unproven {
    pub(crate) fn note_lease(&self, lease: Timestamp) {
        self.least_lease.update(|least| least.min(lease));
    }
}
