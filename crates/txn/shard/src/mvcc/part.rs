//! Names a prepared part, and says how one that is an addition becomes a version.

use base::{Key, Timestamp, TxnId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::versions::RowWrite;

/// Finishes a part that is a committed addition, by writing the version that it comes to.
#[derive(Serialize, Deserialize)]
pub struct Fold<Row = Bytes> {
    pub part: PartId,
    pub at: Timestamp,
    pub key: Key,
    pub write: RowWrite<Row>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId {
    pub txn: TxnId,
    pub number: u32,
}
