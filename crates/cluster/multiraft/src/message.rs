//! What replicas say to each other. These are our own types, so that no byte from the network
//! reaches the parser behind `raft`'s messages.

use std::rc::Rc;
use std::time::Duration;

use base::{Address, BootId, GroupId, NodeId, Term, codec};
use bytes::Bytes;
use rpc::Method;
use serde::{Deserialize, Serialize};
use storage::{Entry, Space};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::configuration::Configuration;

/// No real term or index comes near this, and no arithmetic on a smaller one overflows.
pub const MAX_COUNT: u64 = 1 << 62;

/// The place of an entry in a log. Of two logs, the one whose last position is greater is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub term: Term,
    pub index: u64,
}

impl Default for Position {
    fn default() -> Self {
        Self::ORIGIN
    }
}

impl Position {
    /// Before the first entry.
    pub const ORIGIN: Self = Self::new(0, 0);

    pub const fn new(term: u64, index: u64) -> Self {
        let term = Term(term);
        Self { term, index }
    }

    /// Whether every log that holds this entry is known to hold `other` too.
    pub fn covers(self, other: Self) -> bool {
        self.term == other.term && self.index >= other.index
    }
}

/// A random number that a replica gives to one boot of one peer, to show on all that it sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// A random number that ties an answer to its question, or a chunk to its shipment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub group: GroupId,
    pub from: NodeId,
    pub body: Body,
}

impl rpc::Message for Envelope {
    const METHOD: Method = Method::Raft;
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    /// With the asker's address, for a peer that has never heard of it.
    Question(BootId, Nonce, Option<Address>),
    Answer(Answer),
    /// A message was dropped because it showed this ticket.
    Void(Ticket),
    Ticketed(Ticket, Term, Message),
    /// From a leader to a learner. The reply will count for nothing, so any replica may give it.
    CatchUpAppend(Ticket, Term, Message),
    /// From a replica that has yet to recover, and so may have forgotten entries. It waits until
    /// [inquiries are allowed](crate::Inquiry::allow).
    UnsureAnswer(Answer),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    pub boot: BootId,
    pub nonce: Nonce,
    pub ticket: Ticket,
    pub report: Report,
}

/// How far a replica had got, durably, at some time after it was asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub term: Term,
    pub last: Position,
    /// The latest in its log.
    pub configuration: Rc<Configuration>,
    /// A replica set that it was told the group has reached. It may have discarded what came before.
    pub reached: Option<u64>,
}

impl Report {
    /// Whether a sound replica could have made this.
    pub fn is_sound(&self) -> bool {
        self.term.0 < MAX_COUNT && self.configuration.is_sound()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Append {
        after: Position,
        entries: Vec<Entry>,
        commit: u64,
    },
    Appended {
        index: u64,
    },
    Rejected {
        index: u64,
        hint: Position,
    },
    Heartbeat {
        commit: u64,
        /// No member needs the log up to here.
        held_by_all: u64,
    },
    Alive(Condition),
    Canvass(Ballot, Position),
    Vote {
        ballot: Ballot,
        granted: bool,
    },
    Confirm {
        round: u64,
    },
    Confirmed {
        round: u64,
    },
    /// The leader asks a follower that has its whole log to stand for election now.
    TakeOver,
    /// The leader can commit nothing, and has stepped down.
    Resigned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ballot {
    /// Would the sender win? Nobody's term changes.
    PreVote,
    Election,
    /// An election that the leader asked for, so loyalty to it is no reason to refuse.
    Handover,
}

/// What a follower tells its leader about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It could lead at once.
    Fit,
    Behind,
    NeedsSnapshot,
    /// Its node is stopping.
    Leaving,
    /// It could lead at once, but its node is slow or cut off.
    Sick,
}

/// A piece of a snapshot, or else the question where its next should begin.
#[derive(Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub label: Label,
    /// The group's as of the snapshot.
    pub configuration: Rc<Configuration>,
    pub page: Option<Page>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// Of all that comes before it.
    pub after: Digest,
    /// For each key: its space, then the key and the value as [`push_bytes`] writes them.
    pub records: Bytes,
    pub end: Bookmark,
}

/// A place in a snapshot. The receiver stores this with the records that lead up to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub digest: Digest,
    /// The next record's space and key, unless there is none.
    pub next: Option<(Space, Vec<u8>)>,
}

impl Bookmark {
    pub fn start() -> Self {
        let (digest, next) = (Digest::default(), Some((Space::REPLICATED[0], Vec::new())));
        Self { digest, next }
    }
}

/// The count and the hash of the records in a run of chunks. Each end works out its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    count: u64,
    hash: u64,
}

impl Digest {
    /// Takes in one more chunk, of `count` records.
    pub fn then(self, count: u64, records: &[u8]) -> Self {
        Self {
            count: self.count + count,
            hash: xxh3_64_with_seed(records, self.hash),
        }
    }
}

/// What all the chunks of one shipment have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub group: GroupId,
    pub from: NodeId,
    /// Names the sender's frozen view. The chunks of two views must never be joined.
    pub nonce: Nonce,
    pub ticket: Ticket,
    pub term: Term,
    /// The last entry that the snapshot includes.
    pub position: Position,
    /// The sender still has the entries after this.
    pub log_base: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    SendFrom(Bookmark),
    /// The page is stored. No other may take its place in the sender's window for this long.
    Taken(Duration),
    /// The receiver has as many snapshots coming as it takes at once.
    Busy,
    /// The receiver waits for its disk, or the page is not the next.
    AskAgain,
    /// The receiver can go on from the sender's log.
    Done,
    /// The receiver has cut its log at this committed entry, which is past the snapshot.
    TooOld(Position),
    /// The receiver does not know the sender for its leader, or the chunk is unsound.
    Refused,
}

impl rpc::Message for Chunk {
    const METHOD: Method = Method::Snapshot;
}

impl rpc::Request for Chunk {
    type Reply = Receipt;
}

/// Appends `bytes` so that [`codec::take`] reads them back as a slice.
pub fn push_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    codec::encode_into(&bytes.len(), buffer);
    buffer.extend_from_slice(bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(chunks: &[&str]) -> Digest {
        let add = |digest: Digest, chunk: &&str| digest.then(1, chunk.as_bytes());
        chunks.iter().fold(Digest::default(), add)
    }

    #[test]
    fn a_digest_tells_a_chunk_that_is_lost_changed_or_out_of_place() {
        let whole = digest(&["a", "b", "c"]);
        assert_eq!(whole, digest(&["a", "b", "c"]));
        for other in [&["a", "c"][..], &["x", "b", "c"], &["b", "a", "c"]] {
            assert_ne!(whole, digest(other));
        }
    }
}
