//! What coordinators tell garbage collection: which snapshots they hold, and which tables they drop.

use std::time::Duration;

use base::{Key, Slot, TableId, Timestamp};
use bytes::Bytes;
use oracle::CatalogEpoch;
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};
use types::row;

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

/// Every table tombstone lies here.
pub const TABLE_TOMBSTONE_SLOT: Slot = Slot(0);

pub fn table_tombstone_key(table: TableId) -> Key {
    Key::new(
        TableId::TABLE_TOMBSTONES,
        &table.0.to_be_bytes(),
        TABLE_TOMBSTONE_SLOT,
    )
}

/// The key and the row that say that `table` is dropped, by a transaction that began in `epoch`.
pub fn table_tombstone(table: TableId, epoch: CatalogEpoch) -> (Key, Bytes) {
    let values = [table.0, epoch.0].map(|it| it.cast_signed().into());
    (table_tombstone_key(table), row::encode(&values))
}
