//! How a backup reads a shard: rows as they are stored, with their keys, whatever their tables.

use base::codec::{self, Malformed};
use base::{Key, KeySpan, Timestamp};
use bytes::Bytes;
use rpc::Method;
use serde::{Deserialize, Serialize};

use crate::Verb;

/// Asks for the first page of a span, as of a snapshot. Only an operator may.
#[derive(Clone, Serialize, Deserialize)]
pub struct Export {
    pub snapshot: Timestamp,
    pub span: KeySpan,
}

#[derive(Serialize, Deserialize)]
pub struct Exported {
    /// Pairs of a key and its row, each [encoded](codec) as two strings of bytes.
    pub rows: Bytes,
    /// The keys of this page that others are changing. A [`Read`](crate::Read) says what each holds.
    pub unsettled: Vec<Key>,
    /// Where the next page starts, unless the span is finished.
    pub next: Option<Vec<u8>>,
}

impl Exported {
    pub fn rows(&self) -> impl Iterator<Item = Result<(Key, &[u8]), Malformed>> {
        let mut rest = &self.rows[..];
        std::iter::from_fn(move || (!rest.is_empty()).then(|| codec::take(&mut rest)))
    }
}

impl Verb for Export {
    type Answer = Exported;
    const METHOD: Method = Method::Export;
    const TIMEOUT: std::time::Duration = crate::Scan::TIMEOUT;
    const IS_CANCELLABLE: bool = true;
}
