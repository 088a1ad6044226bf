//! The bytes of the oracle's log and store. Variants and fields go by position, so none may move.

use base::{Generation, GroupId, Key, SlotRange, Timestamp, codec};
use bytes::Bytes;
use multiraft::Position;
use serde::{Deserialize, Serialize};

use crate::calendar::Lead;
use crate::{CarriedCommit, CatalogEpoch, Draw, Outcome, Succession, Tenure, Ticket};

pub const LIMITS_KEY: &[u8] = b"limits";
pub const LINEAGE_KEY: &[u8] = b"lineage";
pub const SUCCESSIONS_KEY: &[u8] = b"terms";
/// The value is a [`Calendar`](crate::Calendar). From cluster version 9.
pub const CALENDAR_KEY: &[u8] = b"years";
pub const RETENTION_KEY: &[u8] = b"retention";
pub const VOID_KEY: &[u8] = b"void";
pub const TENURES_KEY: &[u8] = b"tenures";
pub const LOGGED_KEY: &[u8] = b"logged";
/// Followed by the timestamp of the last commit in the value, which is a [`CarriedRecords`].
pub const CARRIED_PREFIX: u8 = b'c';
/// Followed by a [`PageNumber`].
const PAGE_PREFIX: u8 = b'p';
/// Followed by a shard's group. The value is a [`Position`].
pub const SHARD_PREFIX: u8 = b's';
/// Followed by a sequence's key.
pub const DRAW_PREFIX: u8 = b'd';
/// The most that one record or position takes in a command.
pub const MAX_ITEM_BYTES: usize = 25;

#[derive(Serialize, Deserialize)]
pub enum Command<'a> {
    Reserve(Timestamp),
    /// Adds this many to the epoch.
    ChangeCatalog(u64),
    /// The last command of a primary that hands over, with the last timestamp that it issued.
    Retire(Timestamp),
    /// The last copy goes on alone, and may have missed any of the above.
    ForcedRecovery {
        last_used: Timestamp,
    },
    /// Records for tickets that had none.
    Decide(Records),
    /// Shards have committed these entries.
    Report(Vec<(GroupId, Position)>),
    /// Raises the watermark.
    Forget(Ticket),
    /// Deletes the pages below this one, all of whose tickets are forgotten.
    DeletePages(PageNumber),
    /// Ends the commands of the request that bore this number.
    Receipt(u64),
    /// A shard has committed this state of a sequence.
    Draw(Key, Draw),
    /// A primary's first command, with a number that it drew at random.
    Lead(u64),
    /// Its second.
    Succeed(Succession),
    /// Records for tickets that had none, some of which carry rows. This and the next three wait for cluster version 8.
    DecideCarrying(#[serde(borrow)] CarriedRecords<'a>),
    /// A leader has taken over these slots.
    TakeOver(Generation, Tenure),
    /// Each leader's shard has logged all commits up to the timestamp, by that position.
    Logged(Vec<(Tenure, Timestamp)>),
    /// No ticket below this will commit, unless it already has.
    Void(Ticket),
    /// How far timestamps are ahead of the wall clock. From cluster version 9.
    Ahead(Lead),
}

impl Command<'_> {
    /// The number in an encoded [`Command::Receipt`]. No longer command is decoded.
    pub fn receipt_in(bytes: &[u8]) -> Option<u64> {
        const MAX_RECEIPT_BYTES: usize = 11;
        match (bytes.len() <= MAX_RECEIPT_BYTES).then(|| codec::decode(bytes))? {
            Ok(Command::Receipt(receipt)) => Some(receipt),
            _ => None,
        }
    }
}

/// No primary has issued anything above these.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Limits {
    pub ceiling: Timestamp,
    pub catalog: CatalogEpoch,
}

/// Which decisions are kept.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Retention {
    pub watermark: Ticket,
    /// No earlier page is stored.
    pub first_page: PageNumber,
    /// Of all stored pages, keys included.
    pub bytes: u64,
}

/// A commit timestamp, or one of two kinds of abort.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record(Timestamp);

impl Record {
    pub const ABORT: Self = Self(Timestamp::ZERO);
    pub const INVALIDATED: Self = Self(Timestamp(u64::MAX));

    pub fn commit(timestamp: Timestamp) -> Self {
        Self(timestamp)
    }

    pub fn outcome(self) -> Outcome {
        match self {
            Self::ABORT => Outcome::Aborted,
            Self::INVALIDATED => Outcome::Invalidated,
            Self(timestamp) => Outcome::Committed(timestamp),
        }
    }

    /// The distance from the previous commit, or for an abort one that no two commits have.
    fn to_step(self, previous: &mut u64) -> i64 {
        match self {
            Self::ABORT => 0,
            Self::INVALIDATED => i64::MIN,
            Self(timestamp) => step(previous, timestamp.0),
        }
    }

    fn from_step(step: i64, previous: &mut u64) -> Self {
        match step {
            0 => Self::ABORT,
            i64::MIN => Self::INVALIDATED,
            _ => Self(Timestamp(advance(previous, step))),
        }
    }
}

fn step(previous: &mut u64, next: u64) -> i64 {
    next.wrapping_sub(std::mem::replace(previous, next)) as i64
}

fn advance(previous: &mut u64, step: i64) -> u64 {
    *previous = previous.wrapping_add_signed(step);
    *previous
}

/// Tickets and their records, each as a step from the one before: about two bytes a decision.
#[derive(Serialize, Deserialize)]
pub struct Records(Vec<(i64, i64)>);

impl Records {
    pub fn new(records: &[(Ticket, Record)]) -> Self {
        let (mut last_ticket, mut last_commit) = (0, 0);
        let steps = records.iter().map(|(ticket, record)| {
            let ticket = step(&mut last_ticket, ticket.0.0);
            (ticket, record.to_step(&mut last_commit))
        });
        Self(steps.collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = (Ticket, Record)> {
        let (mut last_ticket, mut last_commit) = (0, 0);
        self.0.iter().map(move |&(ticket, commit)| {
            let ticket = Ticket(Timestamp(advance(&mut last_ticket, ticket)));
            (ticket, Record::from_step(commit, &mut last_commit))
        })
    }
}

/// Records, and the rows that some of them carry.
#[derive(Serialize, Deserialize)]
pub struct CarriedRecords<'a> {
    pub records: Records,
    /// In the order of their records.
    pub parts: Vec<PartHeader>,
    /// The rows of each part in turn.
    #[serde(serialize_with = "in_one_piece")]
    pub rows: &'a [u8],
}

/// Describes the rows that one commit carries for one shard.
#[derive(Serialize, Deserialize)]
pub struct PartHeader {
    /// The place of the commit among the records.
    pub record: u32,
    pub slots: SlotRange,
    pub bytes: u32,
}

pub fn in_one_piece<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl CarriedRecords<'_> {
    /// The timestamp of the last commit that carries rows.
    pub fn last_commit(&self) -> Option<Timestamp> {
        let place = self.parts.last()?.record as usize;
        self.records.iter().nth(place).map(|(_, record)| record.0)
    }

    pub fn slots(&self) -> impl Iterator<Item = SlotRange> {
        self.parts.iter().map(|it| it.slots)
    }

    /// Copies out the parts that are wanted, given their commit's timestamp and their slots.
    pub fn commits(
        &self,
        is_wanted: impl Fn(Timestamp, SlotRange) -> bool,
    ) -> impl Iterator<Item = CarriedCommit> {
        let (records, mut rest) = (Vec::from_iter(self.records.iter()), self.rows);
        self.parts.iter().filter_map(move |part| {
            let rows = rest.split_off(..part.bytes as usize)?;
            let &(ticket, Record(at)) = records.get(part.record as usize)?;
            is_wanted(at, part.slots).then(|| CarriedCommit {
                ticket,
                at,
                slots: part.slots,
                rows: Bytes::copy_from_slice(rows),
            })
        })
    }
}

/// Names 256 consecutive tickets, whose records are stored under one key.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PageNumber(u64);

impl PageNumber {
    pub const KEY_BYTES: usize = 9;
    /// Above the page of every ticket.
    pub const END: Self = Self(u64::MAX);

    /// The page of `ticket`, and its place there.
    pub fn locate(ticket: Ticket) -> (Self, u8) {
        (Self(ticket.0.0 >> u8::BITS), ticket.0.0 as u8)
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub fn key(self) -> [u8; Self::KEY_BYTES] {
        let mut key = [PAGE_PREFIX; _];
        key[1..].copy_from_slice(&self.0.to_be_bytes());
        key
    }

    pub fn from_key(key: &[u8]) -> Option<Self> {
        let number = key.strip_prefix(&[PAGE_PREFIX])?.try_into().ok()?;
        Some(Self(u64::from_be_bytes(number)))
    }
}

/// Encodes a page's records, each with its place.
pub fn encode_page(records: &[(u8, Record)]) -> Vec<u8> {
    let mut last_commit = 0;
    let steps = (records.iter()).map(|(place, record)| (*place, record.to_step(&mut last_commit)));
    codec::encode(&Vec::from_iter(steps))
}

pub fn decode_page(bytes: &[u8]) -> Result<Vec<(u8, Record)>, codec::Malformed> {
    let mut last_commit = 0;
    let steps = codec::decode::<Vec<(u8, i64)>>(bytes)?.into_iter();
    let records = steps.map(|(place, step)| (place, Record::from_step(step, &mut last_commit)));
    Ok(records.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commit(timestamp: u64) -> Record {
        Record::commit(Timestamp(timestamp))
    }

    #[test]
    fn commands_keep_their_bytes() {
        let ticket = |number| Ticket(Timestamp(number));
        let records = [
            (ticket(5), commit(20)),
            (ticket(4), Record::ABORT),
            (ticket(6), commit(21)),
        ];
        assert_eq!(Vec::from_iter(Records::new(&records).iter()), records);
        let last_used = Timestamp(7);
        let slots = SlotRange {
            first: base::Slot(1),
            last: base::Slot(2),
        };
        let tenure = Tenure {
            shard: GroupId(9),
            position: Position::new(2, 3),
            slots,
        };
        let carried = CarriedRecords {
            records: Records::new(&records[..1]),
            parts: vec![PartHeader {
                record: 0,
                slots,
                bytes: 2,
            }],
            rows: &[8, 9],
        };
        let golden: [(Command, &[u8]); _] = [
            (Command::Reserve(last_used), &[0, 7]),
            (Command::ChangeCatalog(7), &[1, 7]),
            (Command::Retire(last_used), &[2, 7]),
            (Command::ForcedRecovery { last_used }, &[3, 7]),
            (
                Command::Decide(Records::new(&records)),
                &[4, 3, 10, 40, 1, 0, 4, 2],
            ),
            (
                Command::Report(vec![(GroupId(9), Position::new(2, 3))]),
                &[5, 1, 9, 2, 3],
            ),
            (Command::Forget(ticket(7)), &[6, 7]),
            (Command::DeletePages(PageNumber(7)), &[7, 7]),
            (Command::Receipt(7), &[8, 7]),
            (Command::Lead(7), &[10, 7]),
            (
                Command::DecideCarrying(carried),
                &[12, 1, 10, 40, 1, 0, 1, 2, 2, 2, 8, 9],
            ),
            (
                Command::TakeOver(Generation(4), tenure),
                &[13, 4, 9, 2, 3, 1, 2],
            ),
            (
                Command::Logged(vec![(tenure, last_used)]),
                &[14, 1, 9, 2, 3, 1, 2, 7],
            ),
        ];
        for (command, bytes) in golden {
            assert_eq!(codec::encode(&command), bytes);
        }
    }

    #[test]
    fn a_lead_keeps_its_bytes() {
        let (from, ahead) = (Timestamp(7), std::time::Duration::new(2, 3));
        let command = Command::Ahead(Lead { from, ahead });
        assert_eq!(codec::encode(&command), [16, 7, 2, 3]);
    }

    #[test]
    fn pages_keep_their_bytes() {
        let records = [(0, commit(21)), (1, Record::ABORT), (255, commit(20))];
        let bytes = encode_page(&records);
        assert_eq!(bytes, [3, 0, 42, 1, 0, 255, 1]);
        assert_eq!(decode_page(&bytes).unwrap(), records);
        let (page, place) = PageNumber::locate(Ticket(Timestamp(0x1234)));
        assert_eq!((&page.key(), place), (b"p\0\0\0\0\0\0\0\x12", 0x34));
    }
}
