//! Writes many rows at once, at keys that nobody has touched.

use base::codec::{self, Raw};
use base::{Limits, Timestamp};
use bytes::Bytes;
use rpc::Method;
use serde::{Deserialize, Serialize};

use crate::{Caller, Verb};

/// Spills rows for a transaction that has written at the shard, with no lock for each. It waits for
/// no other transaction, and may be repeated. It needs cluster version 8.
///
/// A row is *left* if its key is locked, or has a version other than that very row. A tombstone is a version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Load {
    pub caller: Caller,
    /// It fails if a tombstone that is later than this may have been collected.
    pub since: Timestamp,
    /// [Packed](pack_row), in the order of their keys. Those of other shards are ignored.
    pub rows: Bytes,
}

impl Verb for Load {
    /// The places of the rows that are left. An earlier copy may have written some of them.
    type Answer = Vec<u32>;
    const METHOD: Method = Method::Load;
    const TIMEOUT: std::time::Duration = crate::Scan::TIMEOUT;

    fn is_bulky(&self, limits: Limits) -> bool {
        self.rows.len() > limits.frame_bytes / 1024
    }
}

pub fn pack_row(key: &[u8], row: &[u8], rows: &mut Vec<u8>) {
    codec::encode_into(&(Raw(key), Raw(row)), rows);
}

#[derive(Clone, Copy)]
pub struct PackedRow<'a> {
    pub key: &'a [u8],
    pub row: &'a [u8],
    /// Both, as they were packed.
    pub whole: &'a [u8],
}

/// It stops at anything that is malformed.
#[inline]
pub fn packed_rows(mut rows: &[u8]) -> impl Iterator<Item = PackedRow<'_>> {
    std::iter::from_fn(move || {
        let before = Some(rows).filter(|it| !it.is_empty())?;
        let (key, row) = codec::take(&mut rows).ok()?;
        let whole = &before[..before.len() - rows.len()];
        Some(PackedRow { key, row, whole })
    })
}
