//! The three timestamps below which a shard no longer answers for things.

use base::Timestamp;
use serde::{Deserialize, Serialize};

/// Each only ever rises. A leader heeds them from when it proposes them, and a store only once
/// they are committed, so nothing is dropped that any leader, now or later, would rely on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// No snapshot below this is served. A version goes once its successor is below it.
    pub horizon: Timestamp,
    /// No transaction that began below this may prepare here.
    pub cutoff: Timestamp,
    /// No transaction that began below this is prepared anywhere, or ever will be, so what shards
    /// have stored of its locks may go.
    pub watermark: Timestamp,
}

impl Bounds {
    #[must_use]
    pub fn raised_to(self, other: Self) -> Self {
        Self {
            horizon: self.horizon.max(other.horizon),
            cutoff: self.cutoff.max(other.cutoff),
            watermark: self.watermark.max(other.watermark),
        }
    }
}
