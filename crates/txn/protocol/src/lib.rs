//! What can be asked of a shard's leader, in the order in which a transaction asks it.

pub mod changes;
mod commit;
pub mod deadlock;
mod export;
pub mod gc;
mod lane;
mod load;
mod marks;
mod mutations;
mod packed;
mod precedence;
mod router;
mod sequence;
mod survey;
mod write;

use std::sync::Arc;
use std::time::Duration;

use base::{Address, Direction, Key, KeySpan, Limits, ShardId, SlotRange, Timestamp, TxnId};
use bytes::Bytes;
use oracle::Ticket;
use rpc::{Message, Method, Request};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use types::{ColumnSet, Increment, Selected, SqlError, SqlState};

pub use commit_machine::{Finish, Mark, Outcome, Prepared, Promise};

pub use self::commit::{Backdated, FinishV7, Finishes, Fused, Prepare, RenewWatch, Watch, Watched};
pub use self::export::{Export, Exported};
pub use self::lane::{BulkLane, Room};
pub use self::load::{Load, PackedRow, pack_row, packed_rows};
pub use self::marks::{MAX_MARKED_ROWS, MarkedFused, MarkedWrite};
pub use self::packed::PackedSelection;
pub use self::precedence::{
    Allot, Availability, PRECEDENCE_LIFE, Precede, RowFilter, Search, TestLocks,
};
pub use self::router::{Meet, Router};
pub use self::sequence::{Advance, Advanced, Jump, Motion, Receipt, Retrace, Retraced};
pub use self::survey::{Survey, Surveyed};
pub use self::write::{
    Aim, Attest, Change, IfHeld, Lock, Mode, OnConflict, Principals, ReadViews, Rewind, Savepoint,
    Savepoints, Write, WriteBasis, Written, Wrote, are_bulky, move_marker, replacement_marker,
};

/// How often a coordinator says which of its transactions are still running.
pub const KEEP_ALIVE_EVERY: Duration = Duration::from_millis(200);

/// One kind of request to a shard.
pub trait Verb: Serialize + DeserializeOwned + 'static {
    type Answer: Serialize + DeserializeOwned + Send;
    const METHOD: Method;
    /// After this long with no answer, the request is sent again.
    const TIMEOUT: Duration = Duration::from_secs(2);
    /// Whether a healthy leader may take any time over it.
    const WAITS_FOR_LOCKS: bool = false;
    /// Whether it carries expressions that a client wrote.
    const EVALUATES: bool = false;
    /// Whether its work is dropped once its caller has stopped waiting. It must be safe to drop at
    /// any of its waits.
    const IS_CANCELLABLE: bool = false;
    /// Whether some of its kind [want a receipt](Self::wants_receipt).
    const HAS_RECEIPTS: bool = false;

    /// Whether it is so large that a node which falls silent may have done so on its account.
    fn is_heavy(&self) -> bool {
        false
    }

    /// Whether it takes so long to send that it goes by another connection. Other transactions'
    /// requests, and the [`KeepAlive`]s on which their locks depend, must not wait behind it.
    fn is_wide(&self) -> bool {
        self.is_heavy()
    }

    /// Whether it waits for its link to have little else to send.
    fn is_bulky(&self, _: Limits) -> bool {
        false
    }

    /// Whether its caller is told at once that it has arrived, and is waiting for its answer.
    fn wants_receipt(&self, _: Limits) -> bool {
        false
    }

    /// What to send in its place once it has waited for so long, if that differs.
    fn after_waiting(&self, _: Duration) -> Option<Self> {
        None
    }
}

/// A request is [heavy](Verb::is_heavy) if its expressions and parameters take more than this, and
/// [wide](Verb::is_wide) if all of it does.
const HEAVY_BYTES: usize = 4 << 20;

/// A shard, and all the slots that the caller takes it to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub shard: ShardId,
    pub slots: SlotRange,
}

/// A shard that another has handed slots to, as it was then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Child {
    pub route: Route,
    pub replicas: Vec<Address>,
}

impl Child {
    /// How to name a shard of `map` to routers that may not have that map.
    pub fn of(map: &placement::ClusterMap, child: &placement::ShardInfo) -> Self {
        let (shard, slots) = (child.id, child.slots);
        let nodes = child.holders().filter_map(|id| map.find_node(id));
        Self {
            route: Route { shard, slots },
            replicas: nodes.map(|node| node.address.clone()).collect(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ToShard<V> {
    pub route: Route,
    pub verb: V,
}

impl<V: Verb> Message for ToShard<V> {
    const METHOD: Method = V::METHOD;
}

impl<V: Verb> Request for ToShard<V> {
    type Reply = Result<V::Answer, Refusal>;
    const IS_CANCELLABLE: bool = V::IS_CANCELLABLE;
    const MAY_WAIT: bool = V::WAITS_FOR_LOCKS || V::HAS_RECEIPTS;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// Ask another replica, perhaps this one. The request may have taken effect.
    NotLeader(Option<Address>),
    /// This replica has started a new leader since the request came, which may have taken effect.
    /// Or the view from which it read a page was spoiled meanwhile.
    AskAgain,
    /// Some of the route's slots have gone to these. If an earlier copy of the request took effect,
    /// each of them knows.
    SplitOff(Vec<Child>),
    /// The transaction's locks went with an earlier leader, or it was taken for abandoned.
    LocksLost,
    /// A version newer than the snapshot has committed. The locks are kept, for a retry.
    Conflict(Key),
    Duplicate(Key),
    Deadlock,
    /// Another holds the row, and the lock said [`IfHeld::Fail`].
    Held(Key),
    LockTimeout(Key),
    /// A [`Fused`] request would have had to wait for a lock, or cannot have it [`Backdated`]; or a blind
    /// transaction would have had to spill.
    Busy,
    /// A blind write found no row to change, or found one where it would insert unless there was.
    /// Only a snapshot can vouch for that.
    /// Or it is too costly for a commit that cannot be cancelled.
    Unmatched,
    /// The snapshot is below the horizon, or the writer below the cutoff.
    TooOld,
    Sql(SqlError),
    /// The router's own: the shard has had no leader for so long that nobody waits for one.
    NoMajority,
}

/// The error for something that cannot be split, and is longer than `limit_bytes`.
pub fn too_large(what: &str, limit_bytes: usize) -> SqlError {
    let message = format!("{what} is too big: the limit is {limit_bytes} bytes");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

impl From<multiraft::Deposed> for Refusal {
    fn from(_: multiraft::Deposed) -> Self {
        Self::NotLeader(None)
    }
}

impl From<SqlError> for Refusal {
    fn from(error: SqlError) -> Self {
        Self::Sql(error)
    }
}

/// How far a transaction has got at one shard. Locks live in one leader's memory, so each later
/// request shows this to prove that none has been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub lock_incarnation: LockIncarnation,
    pub writes: u32,
}

/// Names one unbroken holding of a transaction's locks at a shard. If they are lost or released, and
/// a late copy of its first write takes some again, that is another lock incarnation. Each leader
/// counts from a random start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockIncarnation(pub u64);

/// A transaction, with its progress if it has written at this shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Caller {
    pub txn: TxnId,
    /// Its start, unless it has imported an earlier one.
    pub snapshot: Timestamp,
    pub progress: Option<Progress>,
}

/// A row that others have prepared changes to, which only the oracle can settle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InDoubtRow {
    pub before: Option<Bytes>,
    pub edits: Vec<Edit>,
    /// The [stamps](Increment::stamps) in `before` that may have committed after an edit, and when.
    pub stamps: Vec<(Timestamp, Increment)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edit {
    pub ticket: Ticket,
    pub effect: Effect,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Effect<Row = Bytes, Amount = Increment> {
    Replace(Option<Row>),
    Add(Amount),
}

impl InDoubtRow {
    /// The row, given the commit timestamps of those of its writers that the snapshot sees.
    pub fn settle(
        self,
        seen_at: impl Fn(Ticket) -> Option<Timestamp>,
    ) -> Result<Option<Bytes>, SqlError> {
        let seen = (self.edits.into_iter()).filter_map(|it| Some((seen_at(it.ticket)?, it.effect)));
        let stamps = (self.stamps.into_iter()).map(|(at, it)| (at, Effect::Add(it)));
        let mut effects = Vec::from_iter(stamps.chain(seen));
        if !base::planted!("stamp-in-order-of-arrival") {
            effects.sort_by_key(|(at, _)| *at);
        }
        effects
            .into_iter()
            .try_fold(self.before, |row, (_, effect)| match effect {
                Effect::Replace(new) => Ok(new),
                Effect::Add(increment) => row.map(|row| increment.add_to(&row)).transpose(),
            })
    }

    pub fn size_bytes(&self) -> usize {
        let rows = self.edits.iter().filter_map(|edit| match &edit.effect {
            Effect::Replace(row) => row.as_ref(),
            Effect::Add(_) => None,
        });
        let row_bytes: usize = rows.chain(&self.before).map(Bytes::len).sum();
        row_bytes + size_of_val(&self.edits[..])
    }
}

/// Reads rows by key: of as many of the leading keys as fill a page, and at least of one.
#[derive(Serialize, Deserialize)]
pub struct Read {
    pub caller: Caller,
    pub keys: Vec<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    Certain(Option<Bytes>),
    InDoubt(InDoubtRow),
}

impl Verb for Read {
    type Answer = Vec<Found>;
    const METHOD: Method = Method::Read;
}

/// Reads one row above every timestamp. There is no answer if the row is in doubt, or has a later
/// version than the caller's snapshot.
#[derive(Serialize, Deserialize)]
pub struct ReadNewest {
    pub caller: Caller,
    pub key: Key,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Newest {
    pub row: Option<Bytes>,
    /// See [`Wrote::lease`].
    pub lease: Timestamp,
}

impl Verb for ReadNewest {
    type Answer = Option<Newest>;
    const METHOD: Method = Method::ReadNewest;
}

/// Runs a selection over the first page of a span.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scan {
    pub caller: Caller,
    pub span: KeySpan,
    /// If present, only the keys that are also in one of these are read. They are in order, and apart.
    pub pieces: Option<Vec<KeySpan>>,
    pub direction: Direction,
    pub selection: PackedSelection,
    /// The page ends once it holds this much, if the shard would allow more.
    pub page_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub selected: Selected,
    /// Rows of this page that have not been through the selection.
    pub in_doubt: Vec<InDoubtRow>,
    pub end: PageEnd,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageEnd {
    /// With the span.
    Finished,
    /// The selection wants no rows from this key on.
    SatisfiedBefore(Vec<u8>),
    /// The next page starts with this key.
    FullBefore(Vec<u8>),
}

impl Verb for Scan {
    type Answer = Page;
    const METHOD: Method = Method::Scan;
    const EVALUATES: bool = true;
    const IS_CANCELLABLE: bool = true;
    const TIMEOUT: Duration = Duration::from_secs(8);
    const HAS_RECEIPTS: bool = true;

    fn is_heavy(&self) -> bool {
        self.selection.size_bytes() > HEAVY_BYTES
    }

    /// Large scans take turns to be sent: those of more than 256 KiB, by default.
    fn wants_receipt(&self, limits: Limits) -> bool {
        self.selection.size_bytes() > limits.frame_bytes / 256
    }
}

/// A [`Scan`] that also says whether its page is up to date, as [`ReadNewest`] does for a row. It needs
/// cluster version 8, and is only for a scan that is not [large](Verb::wants_receipt).
#[derive(Serialize, Deserialize)]
pub struct ScanNewest(pub Scan);

impl Verb for ScanNewest {
    /// The page, with the leader's [lease](Wrote::lease) if no key that the page has passed has a later
    /// version than the caller's snapshot, or a prepared one.
    type Answer = (Page, Option<Timestamp>);
    const METHOD: Method = Method::ScanNewest;
    const EVALUATES: bool = Scan::EVALUATES;
    const IS_CANCELLABLE: bool = Scan::IS_CANCELLABLE;
    const TIMEOUT: Duration = Scan::TIMEOUT;
}

/// What a serializable transaction has read, and as of when.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reads {
    pub snapshot: Timestamp,
    pub keys: Vec<Key>,
    pub spans: Vec<(SlotRange, KeySpan)>,
    pub columns: ColumnSet,
}

/// Fails with a conflict if another transaction has changed any of some rows since `snapshot`.
/// Whoever changes them afterwards must commit above `commit`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Verify {
    pub txn: TxnId,
    pub snapshot: Timestamp,
    pub commit: Timestamp,
    pub rows: Rows,
    /// With all of them, any new version is a change. Otherwise only one that differs in these is.
    pub columns: ColumnSet,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Rows {
    Keys(Vec<Key>),
    Span(SlotRange, KeySpan),
}

impl Verb for Verify {
    /// The key of a span from which it has yet to look.
    type Answer = Option<Vec<u8>>;
    const METHOD: Method = Method::Verify;
    const TIMEOUT: Duration = Scan::TIMEOUT;
}

/// Asks which other transactions that began before some time hold locks in these tables.
#[derive(Clone, Serialize, Deserialize)]
pub struct Holders {
    pub tables: Arc<[base::TableId]>,
    pub asker: TxnId,
    pub before: Timestamp,
}

impl Verb for Holders {
    /// The oldest few that are still writing, and whether any other is committing.
    type Answer = (Vec<TxnId>, bool);
    const METHOD: Method = Method::Holders;
}

/// Asks which transactions have written or locked users' rows, and may not have committed by `snapshot`.
/// From cluster version 9.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenWriters {
    pub snapshot: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct Writers {
    /// The oldest few that are committing. Their clients may have been told that they have committed.
    pub committing: Vec<(TxnId, Ticket)>,
    /// None of the others started before this.
    pub earliest_other: Option<Timestamp>,
}

impl Verb for OpenWriters {
    type Answer = Writers;
    const METHOD: Method = Method::OpenWriters;
}

impl Verb for stats::locks::Inspect {
    type Answer = stats::locks::Inspection;
    const METHOD: Method = Method::Inspect;
}

/// Says that these transactions' coordinator is still at work on them. It is answered, so that an
/// idle coordinator learns of a new leader.
#[derive(Default, Serialize, Deserialize)]
pub struct KeepAlive {
    pub txns: Vec<TxnId>,
    /// Writes whose answers have arrived, and will not be asked for again.
    pub acks: Vec<(TxnId, Progress)>,
}

impl KeepAlive {
    pub fn of(txn: TxnId) -> Self {
        let (txns, acks) = (vec![txn], Vec::new());
        Self { txns, acks }
    }
}

impl Verb for KeepAlive {
    type Answer = ();
    const METHOD: Method = Method::KeepAlive;
}

/// The error for a write that is refused with only this much `room`.
pub fn disks_are_full(room: placement::Room) -> types::SqlError {
    let message = "could not write: the cluster's disks are nearly full";
    types::SqlError::new(types::SqlState::DISK_FULL, message).with_hint(match room {
        placement::Room::Exhausted => {
            "Drop or truncate tables, or add data nodes. A large DELETE may fit in smaller batches."
        }
        _ => "Delete rows in batches, drop tables, or add data nodes.",
    })
}
