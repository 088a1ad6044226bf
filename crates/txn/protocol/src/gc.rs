//! What coordinators tell garbage collection: which snapshots they hold, and which tables they drop.

use std::time::Duration;

use base::{Key, Slot, TableId, Timestamp, codec};
use bytes::Bytes;
use oracle::CatalogEpoch;
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};
use types::{SqlError, Value, row};

/// The oldest snapshot in use on one of a coordinator's threads.
#[derive(Serialize, Deserialize)]
pub struct Hold {
    /// Drawn at random by that thread.
    pub holder: u64,
    pub oldest: Option<Timestamp>,
}

/// What a holder is told.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Terms {
    pub repeat_after: Duration,
    /// Snapshots below this are held no longer, so the holder should name its next oldest.
    pub expired: Timestamp,
}

impl Message for Hold {
    const METHOD: Method = Method::Hold;
}

impl Request for Hold {
    type Reply = Terms;
}

/// Keeps history from a moment on, until it is released or lapses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedHold {
    pub name: String,
    pub position: Timestamp,
    /// Until it is first advanced, its position is a little before the moment that it keeps.
    pub is_new: bool,
    /// It counts as released from then on, so its owner must keep putting that off.
    pub expires: Option<Timestamp>,
    /// Whatever its owner likes.
    pub detail: Vec<u8>,
}

impl NamedHold {
    /// That of the one row which has them all.
    pub fn key() -> Key {
        Key::new(TableId::HISTORY_HOLDS, &[0], Slot(0))
    }

    pub fn encode(holds: &[Self]) -> Bytes {
        row::encode(&[Value::Bytes(codec::encode(holds).into())])
    }

    pub fn decode(row: &[u8]) -> Result<Vec<Self>, SqlError> {
        let holds = match &row::decode(row)?[..] {
            [Value::Bytes(bytes)] => codec::decode(bytes).ok(),
            _ => None,
        };
        holds.ok_or_else(|| SqlError::internal("the holds on history are damaged"))
    }

    pub fn has_expired(&self, now: Timestamp) -> bool {
        self.expires.is_some_and(|it| it <= now)
    }

    pub fn advance(&mut self, to: Timestamp) {
        if to > self.position {
            (self.position, self.is_new) = (to, false);
        }
    }
}

/// Every table tombstone lies here.
pub const TABLE_TOMBSTONE_SLOT: Slot = Slot(0);

pub fn table_tombstone_key(table: TableId) -> Key {
    Key::new(
        TableId::TABLE_TOMBSTONES,
        &table.0.to_be_bytes(),
        TABLE_TOMBSTONE_SLOT,
    )
}

/// The key and the row that say that `table` is dropped, by a transaction that began in `epoch`. From cluster
/// version 7 the row also has that transaction's `start`.
pub fn table_tombstone(
    table: TableId,
    epoch: CatalogEpoch,
    start: Option<Timestamp>,
) -> (Key, Bytes) {
    let numbers = [table.0, epoch.0].into_iter().chain(start.map(|it| it.0));
    let values = Vec::from_iter(numbers.map(|it| it.cast_signed().into()));
    (table_tombstone_key(table), row::encode(&values))
}
