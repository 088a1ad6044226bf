//! The row that registers a transaction's id, and what a thread remembers of such rows. [`crate::xid`] has the protocol.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use base::{Key, TableId, Timestamp};
use bytes::Bytes;
use protocol::{Aim, Change, IfHeld, Lock, Mode};
use tokio::sync::oneshot;
use types::{Value, key, row};

/// Begins every key, which puts them all in one slot. So a snapshot asks one shard.
pub(crate) const PREFIX: &str = "xid";

/// What one thread remembers.
#[derive(Default)]
pub struct Xids {
    /// The average of the leads that would have suited its latest registrations.
    pub(crate) usual_lead: Cell<Duration>,
    /// The latest snapshot that it has looked at, and the ids that were open then, in order.
    pub(crate) latest: RefCell<(Timestamp, Vec<Record>)>,
    pub(crate) is_reaping: Cell<bool>,
}

/// The row of one registration.
#[derive(Clone, Copy)]
pub(crate) struct Record {
    pub(crate) xid: Timestamp,
    /// The start of its side transaction. Two registrations may try for one id.
    pub(crate) tag: Timestamp,
}

/// A transaction's id. Dropping this removes its row, unless its commit has.
pub struct Xid {
    pub(crate) value: Timestamp,
    /// `None` below cluster version 8.
    pub(crate) record: Option<Record>,
    /// Is sent a word once the row has gone.
    pub(crate) keeper: Cell<Option<oneshot::Sender<()>>>,
}

pub(crate) fn integer(timestamp: Timestamp) -> Value {
    timestamp.0.cast_signed().into()
}

impl Record {
    pub(crate) fn key(self) -> Key {
        key::encode(
            TableId::TRANSACTION_IDS,
            &[PREFIX.into(), integer(self.xid)],
        )
    }

    pub(crate) fn row(self) -> Bytes {
        row::encode(&[integer(self.xid), integer(self.tag)])
    }

    pub(crate) fn of(row: &[Value]) -> Option<Self> {
        let timestamp =
            |place: usize| Some(Timestamp(row.get(place)?.as_integer()?.cast_unsigned()));
        Some(Self {
            xid: timestamp(0)?,
            tag: timestamp(1)?,
        })
    }

    pub(crate) fn removal(self) -> Vec<(Key, Change)> {
        vec![(self.key(), Change::Remove(self.row()))]
    }

    /// On a key that has no row, since the owner's commit must not wait for it.
    pub(crate) fn sign_of_life(self, if_held: IfHeld) -> Vec<(Key, Change)> {
        let key = key::encode(
            TableId::TRANSACTION_IDS,
            &[PREFIX.into(), integer(self.xid), integer(self.tag)],
        );
        let (mode, aim) = (Mode::Update, Aim::Key);
        vec![(key, Change::Lock(Lock { mode, aim, if_held }))]
    }
}

impl Xid {
    pub(crate) fn note_removed(&self) {
        let _unless_the_thread_is_ending = self.keeper.take().map(|keeper| keeper.send(()));
    }
}
