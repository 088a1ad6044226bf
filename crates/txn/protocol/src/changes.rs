//! Reading one shard's committed changes, in the order of their commits and then of their keys.

use std::sync::Arc;
use std::time::Duration;

use base::codec::{self, Malformed};
use base::{Generation, SlotRange, TableId, Timestamp};
use bytes::Bytes;
use rpc::Method;
use serde::{Deserialize, Serialize};

use crate::Verb;

/// A place in that order. Every change before it has been read, and none from it on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub commit: Timestamp,
    pub key: Vec<u8>,
}

impl Cursor {
    /// Just past all that committed at or below `moment`.
    pub fn after(moment: Timestamp) -> Self {
        let (commit, key) = (Timestamp(moment.0.saturating_add(1)), Vec::new());
        Self { commit, key }
    }

    /// The latest moment whose commits it has passed whole.
    pub fn resolved(&self) -> Timestamp {
        Timestamp(self.commit.0.saturating_sub(1))
    }

    /// The latest moment of which it has passed anything.
    pub fn touched(&self) -> Timestamp {
        match self.key.is_empty() {
            true => self.resolved(),
            false => self.commit,
        }
    }

    pub fn has_passed(&self, commit: Timestamp, key: &[u8]) -> bool {
        (commit, key) < (self.commit, &self.key[..])
    }
}

/// What one commit did to one row, as it is kept and sent.
#[derive(Clone, Copy, Deserialize)]
pub struct ChangeRef<'a> {
    pub commit: Timestamp,
    pub key: &'a [u8],
    pub before: Option<&'a [u8]>,
    pub after: Option<&'a [u8]>,
}

impl<'a> ChangeRef<'a> {
    /// A derived encoding would be the same, but go a byte at a time.
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        codec::encode_into(&(self.commit, self.key.len()), bytes);
        bytes.extend_from_slice(self.key);
        for row in [self.before, self.after] {
            codec::encode_into(&row.map(<[u8]>::len), bytes);
            bytes.extend_from_slice(row.unwrap_or_default());
        }
    }

    /// Decodes the first of some changes, and moves `bytes` past it.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        codec::take(bytes)
    }

    /// The place just before it.
    pub fn cursor(&self) -> Cursor {
        let (commit, key) = (self.commit, self.key.to_vec());
        Cursor { commit, key }
    }
}

/// Asks for the next changes. If there are none, the answer waits a little for the shard to resolve more.
#[derive(Serialize, Deserialize)]
pub struct ReadChanges {
    pub from: Cursor,
    pub slots: SlotRange,
    /// In order.
    pub skipped_tables: Arc<[TableId]>,
    pub omits_old_rows: bool,
    /// The page ends once it holds this much, if the shard would allow more.
    pub page_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct ChangePage {
    /// Each [`ChangeRef`] in turn.
    pub changes: Bytes,
    pub next: Cursor,
    /// Pages of different generations may be of different pasts.
    pub generation: Generation,
}

/// A forced recovery has discarded all that followed `cut`, and the cursor had passed some of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discarded {
    pub cut: Timestamp,
}

impl Discarded {
    /// A recovery has kept what survived of the later commits, so no earlier moment leads to the present.
    pub const IN_PART: Self = Self {
        cut: Timestamp::ZERO,
    };
}

impl Verb for ReadChanges {
    type Answer = Result<ChangePage, Discarded>;
    const METHOD: Method = Method::ReadChanges;
    const TIMEOUT: Duration = crate::Scan::TIMEOUT;
}
