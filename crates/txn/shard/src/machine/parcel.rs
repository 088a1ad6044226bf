//! What a parent sends its child: numbered parcels, which go through the child's log as they came.

use std::time::Duration;

use base::{Term, Timestamp, codec};
use bytes::Bytes;
use protocol::Verb;
use rpc::Method;
use serde::{Deserialize, Serialize, Serializer};
use storage::Space;

use super::SplitState;
use crate::mvcc::part::PartId;

/// One try at copying, by one leader. Later ones compare higher.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    pub term: Term,
    pub number: u32,
}

/// A place between two of an attempt's parcels.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub attempt: Attempt,
    parcels: u64,
}

impl Position {
    pub fn start(attempt: Attempt) -> Self {
        let parcels = 0;
        Self { attempt, parcels }
    }

    pub fn is_start(self) -> bool {
        self.parcels == 0
    }

    #[must_use]
    pub fn next(self) -> Self {
        let parcels = self.parcels.saturating_add(1);
        Self { parcels, ..self }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Parcel {
    pub from: Position,
    /// [`Item`]s, one after another.
    pub items: Bytes,
}

impl Verb for Parcel {
    /// Whether the child has now received just as far as this. If not, the attempt is over.
    type Answer = bool;
    const METHOD: Method = Method::Parcel;
    const TIMEOUT: Duration = Duration::from_secs(1);
}

#[derive(Serialize, Deserialize)]
pub enum Item<'a> {
    Put(
        Space,
        #[serde(serialize_with = "whole")] &'a [u8],
        #[serde(serialize_with = "whole")] &'a [u8],
    ),
    Delete(Space, #[serde(serialize_with = "whole")] &'a [u8]),
    /// Replaces that of any earlier cut, and its parts.
    SplitState(SplitState),
    Part(PartId, #[serde(serialize_with = "whole")] &'a [u8]),
    /// Ends each parcel that is sent again, and overrules the split state: the child's slots may have
    /// gone on from a last copy so often.
    ForciblyRecovered(u32),
    /// Follows the split state: the ticket cutoff, and how far into the oracle's log its finishes reach.
    Tickets(Timestamp, Option<oracle::Position>),
    /// Follows the split state: the parent's resolved timestamp.
    Resolved(Timestamp),
    Met(Box<super::Met>),
    /// Follows the split state, if the parent has carried commits. From cluster version 8.
    Carried(super::carried::CarriedCommits),
}

impl Item<'_> {
    pub fn append_to(&self, items: &mut Vec<u8>) {
        codec::encode_into(self, items);
    }
}

/// Left to itself, `serde` writes a slice a byte at a time.
fn whole<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
