//! Asks a shard for its statistics of one table.

use std::time::Duration;

use base::{TableId, Timestamp};
use bytes::Bytes;
use rpc::Method;
use serde::{Deserialize, Serialize};

use crate::{Scan, Verb};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Survey {
    pub table: TableId,
    /// How many rows to keep, if the table must be sampled.
    pub rows: u16,
    pub wants_sample: bool,
    /// The time of an ANALYZE. The table is sampled, however little it has changed, unless it has been for a later one.
    pub order: Option<Timestamp>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Surveyed {
    /// Differs if anything else here does.
    pub version: u64,
    /// Whether any ANALYZE has asked for the table.
    pub is_analyzed: bool,
    /// An encoded [`Sample`](types::statistics::Sample), if that was wanted.
    pub sample: Bytes,
}

impl Verb for Survey {
    /// `None` if the table is still being sampled, and the caller should ask again.
    type Answer = Option<Surveyed>;
    const METHOD: Method = Method::Survey;
    const TIMEOUT: Duration = Scan::TIMEOUT;
}
