//! What clients ask of the primary, and of a standby.

use std::time::Duration;

use base::{Address, GroupId, Limits, SlotRange, Timestamp};
use multiraft::{LeadershipClaim, LeadershipConfirmation, Position, Witness};
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

use crate::carried::MAX_PART_OVERHEAD_BYTES;
use crate::lineage::TermId;
use crate::{
    Answer, Calendar, CarriedCommit, CatalogEpoch, Reads, Recorded, Stamp, Tenure, Ticket, Verdict,
};

/// Asks for `count` consecutive timestamps.
#[derive(Serialize, Deserialize)]
pub struct Timestamps {
    pub count: u32,
    /// The latest term that the caller has seen.
    pub seen: Option<TermId>,
}

/// The same, but the primary answers at once. The client must have its claim [seconded](Second).
#[derive(Serialize, Deserialize)]
pub struct UnconfirmedTimestamps {
    pub count: u32,
    pub seen: Option<TermId>,
}

/// Asks a standby for the latest term that it knows of.
#[derive(Serialize, Deserialize)]
pub struct Second;

/// Asks for the first timestamp of a new catalog epoch.
#[derive(Serialize, Deserialize)]
pub struct ChangeCatalog;

/// The same, for an epoch that [has leapt](crate::CatalogEpoch::has_leapt_since).
#[derive(Serialize, Deserialize)]
pub struct LeapCatalog;

/// Asks that timestamps skip ahead of this one. The reply says whether they have. From cluster version 8.
#[derive(Serialize, Deserialize)]
pub struct LeapPast(pub Timestamp);

/// Asks that timestamps go on above this one, however far ahead it is. From cluster version 9.
#[derive(Serialize, Deserialize)]
pub struct Overtake(pub Timestamp);

/// Asks any oracle what it knows of the times of the timestamps from this one on. From cluster version 9.
#[derive(Serialize, Deserialize)]
pub struct AskCalendar(pub Timestamp);

/// Asks another oracle what its wall clock says.
#[derive(Serialize, Deserialize)]
pub struct WallClock;

/// Asks another oracle whether its disk is short of room. From cluster version 8.
#[derive(Serialize, Deserialize)]
pub struct IsDiskFilling;

/// Consecutive timestamps.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Grant {
    pub first: Stamp,
    /// The oracle keeps its limit of decisions, so none of them should be used as a ticket.
    pub is_full: bool,
    /// That in which they were issued.
    pub term: Option<TermId>,
}

impl Grant {
    /// What is left of it after its first `count`.
    pub fn after(self, count: u32) -> Self {
        let first = self.first.plus(count);
        Self { first, ..self }
    }
}

/// Asks the primary to append to the log. A copy of this request changes nothing further, but for
/// what was refused the first time.
#[derive(Serialize, Deserialize)]
pub struct Decide {
    pub proposals: Vec<Proposal>,
    pub positions: Vec<(GroupId, Position)>,
    pub watermark: Ticket,
    /// How many timestamps to bring back, to serve as names and tickets.
    pub spares: u32,
    /// Drawn at random for each attempt, which the primary logs after the request's other commands.
    pub receipt: u64,
    /// The latest term that the caller has seen.
    pub seen: Option<TermId>,
}

/// The same from cluster version 7, with a [gap](crate::Decision::gap) for each of the first proposals.
#[derive(Serialize, Deserialize)]
pub struct DecideSpaced {
    pub decide: Decide,
    pub gaps: Vec<u32>,
}

/// The same from cluster version 8, with rows. The reply also says how many rows the oracle wants.
#[derive(Serialize, Deserialize)]
pub struct DecideCarrying {
    pub spaced: DecideSpaced,
    pub cargo: Cargo,
    /// Each leader's shard has logged all commits up to the timestamp.
    pub logged: Vec<(Tenure, Timestamp)>,
}

/// The rows that a request's proposals carry.
#[derive(Default, Serialize, Deserialize)]
pub struct Cargo {
    /// In the order of their proposals.
    pub parts: Vec<Part>,
    /// The rows of each part in turn.
    #[serde(serialize_with = "crate::format::in_one_piece")]
    #[serde(deserialize_with = "from_one_piece")]
    pub rows: Vec<u8>,
}

/// Describes the rows that one proposal carries for one shard.
#[derive(Serialize, Deserialize)]
pub struct Part {
    /// The place of the proposal in the request.
    pub proposal: u32,
    pub tenure: Tenure,
    pub bytes: u32,
}

fn from_one_piece<'a, D: serde::Deserializer<'a>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    <&[u8]>::deserialize(deserializer).map(<[u8]>::to_vec)
}

impl Cargo {
    /// The most that it takes in a request or a command.
    pub fn size(&self) -> usize {
        self.rows.len() + self.parts.len() * MAX_PART_OVERHEAD_BYTES
    }

    /// Whether its parts describe its rows, and fit in a command.
    pub fn is_sound(&self, limits: Limits) -> bool {
        let described = self.parts.iter().map(|it| u64::from(it.bytes)).sum::<u64>();
        described == self.rows.len() as u64
            && self.parts.is_sorted_by_key(|it| it.proposal)
            && self.size() <= limits.command_bytes() / 2
    }
}

/// How many transactions in 255 should carry their rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share(u8);

impl Share {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u8::MAX);

    /// The nearest share to a fraction, which may lie outside 0 to 1.
    pub fn of(fraction: f64) -> Self {
        Self((fraction * f64::from(u8::MAX)) as u8)
    }

    /// Whether a transaction is in the share. A number is drawn only if some are and some are not.
    pub fn includes(self, random: impl FnOnce() -> u64) -> bool {
        self == Self::ALL || self > Self::NONE && random() % u64::from(u8::MAX) < self.0.into()
    }
}

/// Asks for the carried commits above `after` that have rows in `slots`. From cluster version 8.
#[derive(Serialize, Deserialize)]
pub struct ReadCarried {
    pub slots: SlotRange,
    /// A leader that takes over those slots first. It gets no page if a later one has done so.
    pub leader: Option<(GroupId, Position)>,
    pub after: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct CarriedPage {
    /// Oldest first. A page never ends between two parts of one commit.
    pub commits: Vec<CarriedCommit>,
    pub has_more: bool,
    /// An entry that is committed, at or after the takeover and those commits.
    pub position: Position,
}

#[derive(Serialize, Deserialize)]
pub struct Proposal {
    pub ticket: Ticket,
    /// `None` asks for an abort.
    pub commit: Option<Commit>,
}

/// The conditions and effects of a [`Decision`](crate::Decision).
#[derive(Serialize, Deserialize)]
pub struct Commit {
    pub planned: Option<CatalogEpoch>,
    pub changes_catalog: bool,
    /// How far above its ticket the commit must be.
    pub clearance: u64,
    pub conflicts: Option<Box<Conflicts>>,
}

#[derive(Serialize, Deserialize)]
pub struct Conflicts {
    pub reads: Option<Reads>,
    pub watchers: Vec<Ticket>,
    pub proxies: smallvec::SmallVec<[Ticket; 2]>,
}

/// Counts for nothing until the entry is known to be committed.
#[derive(Serialize, Deserialize)]
pub struct Decided {
    /// One for each proposal.
    pub verdicts: Vec<Verdict>,
    pub spares: Grant,
    /// The entry that holds the request's receipt.
    pub position: Position,
    /// Present if the primary has only synced the entry, and has not seen it committed.
    pub claim: Option<LeadershipClaim>,
}

/// Asks the primary to say when the entry with this receipt is committed, or a standby when it has synced it.
#[derive(Serialize, Deserialize)]
pub struct AwaitReceipt(pub u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Progress {
    Synced(Witness),
    Committed(Position),
}

/// Asks about tickets, each for a reader at some snapshot.
#[derive(Default, Serialize, Deserialize)]
pub struct Ask(pub Vec<(Ticket, Timestamp)>);

#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// One for each question. `None` if its snapshot is later than any that has been issued.
    pub answers: Vec<Option<Answer>>,
    /// An entry that is committed, at or after the records in the answers.
    pub position: Position,
}

/// Asks what is [`Recorded`].
#[derive(Serialize, Deserialize)]
pub struct Summarize;

/// The same, once no more tickets below this one can commit. From cluster version 8.
#[derive(Serialize, Deserialize)]
pub struct VoidTickets(pub Ticket);

/// Logs a state of a sequence, if one is given, and asks for the latest that is logged.
#[derive(Serialize, Deserialize)]
pub struct LatestDraw(pub base::Key, pub Option<crate::Draw>);

/// Asks for the latest state of each counter of the sequence that has this one. From cluster version 7.
#[derive(Serialize, Deserialize)]
pub struct DrawsOfSequence(pub base::Key);

#[derive(Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// Names the oracle that most likely is the primary, if that is known.
    NotPrimary(Option<Address>),
    /// The log lacks the term that the caller has seen.
    Undone,
}

pub type Reply<T> = Result<T, Refusal>;

impl Message for Timestamps {
    const METHOD: Method = Method::Timestamps;
}

impl Request for Timestamps {
    type Reply = Reply<Grant>;
}

impl Message for ChangeCatalog {
    const METHOD: Method = Method::ChangeCatalog;
}

impl Request for ChangeCatalog {
    type Reply = Reply<Stamp>;
}

impl Message for LeapCatalog {
    const METHOD: Method = Method::LeapCatalog;
}

impl Request for LeapCatalog {
    type Reply = Reply<Stamp>;
}

impl Message for LeapPast {
    const METHOD: Method = Method::LeapPast;
}

impl Request for LeapPast {
    type Reply = Reply<bool>;
}

impl Message for Overtake {
    const METHOD: Method = Method::Overtake;
}

impl Request for Overtake {
    type Reply = Reply<()>;
}

impl Message for AskCalendar {
    const METHOD: Method = Method::Calendar;
}

impl Request for AskCalendar {
    type Reply = Calendar;
}

impl Message for UnconfirmedTimestamps {
    const METHOD: Method = Method::UnconfirmedTimestamps;
}

impl Request for UnconfirmedTimestamps {
    type Reply = Reply<(Grant, LeadershipClaim)>;
}

impl Message for Second {
    const METHOD: Method = Method::Second;
}

impl Request for Second {
    type Reply = Option<LeadershipConfirmation>;
}

impl Message for IsDiskFilling {
    const METHOD: Method = Method::IsDiskFilling;
}

impl Request for IsDiskFilling {
    type Reply = bool;
}

impl Message for WallClock {
    const METHOD: Method = Method::WallClock;
}

impl Request for WallClock {
    type Reply = Duration;
}

impl Message for DecideSpaced {
    const METHOD: Method = Method::LogSpacedDecisions;
}

impl Request for DecideSpaced {
    type Reply = Reply<Decided>;
}

impl Message for DecideCarrying {
    const METHOD: Method = Method::LogCarriedDecisions;
}

impl Request for DecideCarrying {
    type Reply = Reply<(Decided, Share)>;
}

impl Message for ReadCarried {
    const METHOD: Method = Method::ReadCarried;
}

impl Request for ReadCarried {
    type Reply = Reply<Option<CarriedPage>>;
}

impl Message for Decide {
    const METHOD: Method = Method::LogDecisions;
}

impl Request for Decide {
    type Reply = Reply<Decided>;
}

impl Message for Ask {
    const METHOD: Method = Method::AskDecisions;
}

impl Request for Ask {
    type Reply = Reply<Answers>;
}

impl Message for Summarize {
    const METHOD: Method = Method::SummarizeDecisions;
}

impl Request for Summarize {
    type Reply = Reply<Recorded>;
}

impl Message for VoidTickets {
    const METHOD: Method = Method::VoidTickets;
}

impl Request for VoidTickets {
    type Reply = Reply<Recorded>;
}

impl Message for AwaitReceipt {
    const METHOD: Method = Method::AwaitReceipt;
}

impl Request for AwaitReceipt {
    type Reply = Progress;
}

impl Message for DrawsOfSequence {
    const METHOD: Method = Method::DrawsOfSequence;
}

impl Request for DrawsOfSequence {
    type Reply = Reply<Vec<(base::Key, crate::Draw)>>;
}

impl Message for LatestDraw {
    const METHOD: Method = Method::LatestDraw;
}

impl Request for LatestDraw {
    type Reply = Reply<Option<crate::Draw>>;
}
