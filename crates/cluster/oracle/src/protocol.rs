//! What clients ask of the primary, and of a standby.

use std::time::Duration;

use base::{Address, GroupId, Timestamp};
use multiraft::{LeadershipClaim, LeadershipConfirmation, Position, Witness};
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

use crate::lineage::TermId;
use crate::{Answer, CatalogEpoch, Reads, Recorded, Stamp, Ticket, Verdict};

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

/// Asks another oracle what its wall clock says.
#[derive(Serialize, Deserialize)]
pub struct WallClock;

/// Consecutive timestamps.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Grant {
    pub first: Stamp,
    /// The oracle keeps its limit of decisions, so none of them should be used as a ticket.
    pub is_full: bool,
    /// That in which they were issued.
    pub term: Option<TermId>,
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
