//! The requests that take and give back locks.

use std::sync::Arc;
use std::time::Duration;

use base::{Key, Limits, TableId, Timestamp, TxnId};
use bytes::Bytes;
use rpc::Method;
use serde::{Deserialize, Serialize};
use types::{Action, Mutation, Value};

use super::{Caller, HEAVY_BYTES, Progress, Search, Verb};

/// Locks rows and changes them, one after another, in the leader's memory. It stops early if the
/// rows that it sends back fill a page. The changes that it does not answer have not been made.
#[derive(Clone, Serialize, Deserialize)]
pub struct Write {
    pub caller: Caller,
    pub write_basis: WriteBasis,
    /// The transaction of which this is a retry, whose locks it may take over.
    pub predecessor: Option<TxnId>,
    /// The first of its runs, by whose age it is judged in a deadlock.
    pub seniority: TxnId,
    /// If its statement is being retried, the age by which that has [precedence](crate::Precede).
    pub retry_age: Option<Timestamp>,
    /// What found the rows of its locks, at READ COMMITTED.
    pub search: Option<Box<Search>>,
    /// Whether it only asks what an earlier copy had done before a split, and makes no further change.
    pub only_reports: bool,
    pub on_conflict: OnConflict,
    /// If not, a row that it would have to wait for fails it with [`Refusal::Busy`](crate::Refusal::Busy).
    pub may_wait: bool,
    /// How long it may wait for any one lock.
    pub lock_timeout: Option<Duration>,
    /// While there are any, a failure costs it none of its locks. It must [`Rewind`].
    pub savepoints: Option<Savepoints>,
    pub views: Option<Box<ReadViews>>,
    /// What else holds locks for its session. Their row locks do not keep it out, and whoever waits for
    /// them waits for it.
    pub companions: Option<Arc<[TxnId]>>,
    pub principals: Principals,
    /// If it may [evict](IfHeld::Evict) only the transactions of some principals, those.
    pub evictable: Option<Arc<[u32]>>,
    pub changes: Vec<(Key, Change)>,
}

/// On whose behalf a transaction takes its locks, by numbers that a shard only compares. Zero is nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principals(pub [u32; 2]);

/// A transaction numbers its savepoints in the order in which it sets them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Savepoint(pub u64);

/// The cursors that must go on reading a transaction's own writes at one shard as they were. Each is
/// known by the count of [`Progress::writes`] at which it was opened, and which its reads show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadViews {
    pub oldest: u32,
    pub newest: u32,
    /// The tables and indexes that any of them reads.
    pub tables: Vec<TableId>,
}

/// The first and last of those that are in force.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Savepoints {
    pub outermost: Savepoint,
    pub innermost: Savepoint,
}

/// Takes back all that was written and locked since a savepoint. That includes one more [`Write`]
/// than the caller's progress shows, whether that has failed, is waiting or is yet to arrive.
#[derive(Serialize, Deserialize)]
pub struct Rewind {
    pub caller: Caller,
    /// If this is the start, success also [attests](Attest) to the locks that it released.
    pub to: Savepoint,
}

/// Fails unless the transaction has held its locks without a break until after this was sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attest {
    pub txn: TxnId,
    pub progress: Progress,
}

/// What becomes of a transaction that meets a version newer than its snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnConflict {
    /// It may be run again, so it waits its turn even so, and keeps its locks for the retry.
    RetryTransaction,
    /// Its client has seen its snapshot. It fails as soon as that is certain, and holds up nobody.
    Fail,
    /// Its snapshot may yet move forward. It waits its turn, and is answered [`Written::Stale`].
    Refresh,
    /// Its statement will be retried, as at READ COMMITTED. It waits its turn, is answered
    /// [`Written::Outdated`] or [`Written::Departed`], and goes on to its other rows.
    RetryStatement,
}

/// Which version of a row a write starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteBasis {
    /// That of the transaction's snapshot. A newer one is a conflict.
    Snapshot,
    /// The newest, which is a conflict if it is to be changed and the snapshot does not show it. For
    /// rows that were found at a later timestamp, and must not be passed over.
    Peek,
    /// The newest, once it has the lock, as for a row that a statement at READ COMMITTED names.
    Newest,
    /// The newest too. The transaction reads nothing but the rows that it locks, so it needs no
    /// snapshot, and in effect runs at its commit timestamp.
    Blind,
    /// None. It only locks keys, for a session, and never prepares. So it may grow as old as it likes.
    Standing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Fails if the newest version is a row, whatever the write basis. Otherwise that may conflict.
    Insert(Bytes),
    /// The same, but answers [`Written::Existing`] instead, and locks that row if a mode is given.
    InsertOrFind(Bytes, Option<Mode>),
    Mutate(
        #[serde(with = "crate::mutations")] Arc<Mutation>,
        Arc<[Value]>,
    ),
    /// Writes or deletes, whatever is there and however new.
    Put(Option<Bytes>),
    /// Deletes the newest version, if that is just this row. If it is another, it keeps the key locked.
    /// If there is none, outside the catalog, it leaves a tombstone, so that an index's backfill cannot [load](crate::Load) the row there.
    Remove(Bytes),
    Lock(Lock),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub mode: Mode,
    pub aim: Aim,
    pub if_held: IfHeld,
}

/// PostgreSQL's row locks, weakest first. An update takes [`Mode::NoKeyUpdate`], and a deletion
/// [`Mode::Update`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// What a [`Lock`] is taken on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aim {
    /// The row, on the transaction's write basis. If there is none, no lock is kept.
    Row,
    /// The same, but the newest version whatever the write basis. On a snapshot's write basis, that is a
    /// conflict if the snapshot has no row at the key.
    NewestRow,
    /// The key, whether or not it has a row.
    Key,
}

/// What to do about a lock that a running transaction holds. One that is committing is waited for
/// even so, since its client may have been told already that it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfHeld {
    Wait,
    Fail,
    Skip,
    /// Waits for this long, and then takes all of the holder's locks at this shard from it.
    Evict {
        after_millis: u16,
    },
}

impl Lock {
    /// Whether it shares a key, as an advisory lock or a definition is shared. As in PostgreSQL, it
    /// then never goes ahead of a waiter that it would keep out. One that evicts may not wait so long.
    pub fn keeps_its_place(self) -> bool {
        self.aim == Aim::Key && self.mode <= Mode::Share && self.if_held.evicts_after().is_none()
    }
}

impl IfHeld {
    pub fn waits(self) -> bool {
        matches!(self, Self::Wait | Self::Evict { .. })
    }

    pub fn evicts_after(self) -> Option<Duration> {
        match self {
            Self::Evict { after_millis } => Some(Duration::from_millis(after_millis.into())),
            Self::Wait | Self::Fail | Self::Skip => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Written {
    /// There is no such row, or it failed the mutation's filter.
    Unmatched,
    /// Another holds it, and the lock said [`IfHeld::Skip`].
    Skipped,
    Inserted,
    /// The row that was in the way of a [`Change::InsertOrFind`].
    Existing(Bytes),
    /// Put, or else updated or deleted by a mutation that wants no echo.
    Mutated,
    /// The new row.
    Updated(Bytes),
    /// The old row, of an update.
    Replaced(Bytes),
    /// The old row.
    Deleted(Bytes),
    /// With the row, unless there is none, or the mode is [`Mode::KeyShare`] and so lets it change.
    Locked(Option<Bytes>),
    /// A [`Mode::KeyShare`] with [`Aim::Row`] has met this row, which committed after the snapshot.
    LockedNewer(Bytes),
    /// For [`OnConflict::RetryStatement`]: the row is newer than the snapshot, and the change has not
    /// been made. The next run may well want the row, so it is kept locked if it was to be changed or
    /// locked.
    Outdated,
    /// The row is newer than the snapshot, so neither this change nor any after it has been made. A
    /// row that was to be changed or locked is kept locked, so that it cannot change again.
    Stale,
    /// As [`Written::Outdated`], but the row is not kept: it has gone, no longer passes the filter, or
    /// was only wanted if it was free.
    Departed,
}

/// The key at which an update leaves a tombstone when it moves a row away from `key`.
///
/// Both kinds of marker tell an addition to a reservable column that the row at `key` is no longer
/// the one in its snapshot. They are at the row's own shard, and commit with its change.
pub fn move_marker(key: &Key) -> Key {
    Key::new(TableId::MOVE_MARKERS, key.as_bytes(), key.slot())
}

/// The key at which an insert leaves a tombstone when it succeeds a deleted row at `key`.
pub fn replacement_marker(key: &Key) -> Key {
    Key::new(TableId::REPLACEMENT_MARKERS, key.as_bytes(), key.slot())
}

/// The answer to a [`Write`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Wrote {
    pub progress: Progress,
    pub written: Vec<Written>,
    /// False only if it has worked on no version that is newer than its snapshot.
    pub has_met_newer: bool,
    /// No later leader commits anything until the oracle has passed this.
    pub lease: Timestamp,
}

/// By default, whether they take more than 64 KiB.
pub fn are_bulky<'a>(changes: impl IntoIterator<Item = &'a (Key, Change)>, limits: Limits) -> bool {
    let sizes = changes.into_iter().map(|(_, change)| change.size_bytes());
    sizes.sum::<usize>() > limits.frame_bytes / 1024
}

impl Write {
    /// When its statement began, by which it defers to those that have precedence.
    pub fn age(&self) -> Timestamp {
        self.retry_age.unwrap_or(self.caller.snapshot)
    }
}

impl Verb for Write {
    type Answer = Wrote;
    const METHOD: Method = Method::Write;
    const EVALUATES: bool = true;
    const WAITS_FOR_LOCKS: bool = true;

    fn is_bulky(&self, limits: Limits) -> bool {
        are_bulky(&self.changes, limits)
    }

    fn is_wide(&self) -> bool {
        let sizes = self.changes.iter().map(|(_, change)| change.held_bytes());
        sizes.sum::<usize>() > HEAVY_BYTES
    }

    fn is_heavy(&self) -> bool {
        let mut changes = self.changes.iter().map(|(_, change)| change);
        changes.any(|it| matches!(it, Change::Mutate(..)) && it.held_bytes() > HEAVY_BYTES)
    }

    /// Each leader counts the wait before an eviction or a timeout from when the request reaches it.
    fn after_waiting(&self, waited: Duration) -> Option<Self> {
        let evicts =
            |it: &Change| matches!(it, Change::Lock(lock) if lock.if_held.evicts_after().is_some());
        let is_timed = self.lock_timeout.is_some() || self.changes.iter().any(|it| evicts(&it.1));
        let mut write = is_timed.then(|| self.clone())?;
        write.lock_timeout = self.lock_timeout.map(|it| it.saturating_sub(waited));
        let waited_millis = u16::try_from(waited.as_millis()).unwrap_or(u16::MAX);
        for (_, change) in &mut write.changes {
            if let Change::Lock(lock) = change
                && let IfHeld::Evict { after_millis } = &mut lock.if_held
            {
                *after_millis = after_millis.saturating_sub(waited_millis);
            }
        }
        Some(write)
    }
}

impl Verb for Rewind {
    type Answer = Progress;
    const METHOD: Method = Method::Rewind;
    const WAITS_FOR_LOCKS: bool = true;
}

impl Verb for Attest {
    type Answer = ();
    const METHOD: Method = Method::Attest;
}

impl Savepoint {
    /// The transaction's own beginning.
    pub const START: Self = Self(0);
}

impl Change {
    /// What a child row takes on its parent.
    pub const KEY_SHARE: Self = Self::lock(Mode::KeyShare, Aim::NewestRow);

    /// A lock that is waited for.
    pub const fn lock(mode: Mode, aim: Aim) -> Self {
        let if_held = IfHeld::Wait;
        Self::Lock(Lock { mode, aim, if_held })
    }

    /// The lock that it takes on its row.
    pub fn mode(&self) -> Mode {
        match self {
            Self::Lock(lock) => lock.mode,
            Self::Mutate(mutation, _) if matches!(mutation.action, Action::Delete) => Mode::Update,
            Self::Put(None) | Self::Remove(_) | Self::InsertOrFind(_, Some(Mode::Update)) => {
                Mode::Update
            }
            _ => Mode::NoKeyUpdate,
        }
    }

    pub fn is_key_share(&self) -> bool {
        matches!(self, Self::Lock(lock) if lock.mode == Mode::KeyShare)
    }

    /// About how much it adds to a request, beyond its key.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Insert(row)
            | Self::InsertOrFind(row, _)
            | Self::Put(Some(row))
            | Self::Remove(row) => row.len(),
            Self::Mutate(_, parameters) => parameters.iter().map(Value::size_bytes).sum(),
            Self::Put(None) | Self::Lock(_) => 0,
        }
    }

    /// The same with its expressions, of which each change that is sent has its own copy.
    pub fn held_bytes(&self) -> usize {
        match self {
            Self::Mutate(mutation, _) => mutation.size_bytes() + self.size_bytes(),
            _ => self.size_bytes(),
        }
    }
}

impl Mode {
    pub const ALL: [Self; 4] = [Self::KeyShare, Self::Share, Self::NoKeyUpdate, Self::Update];

    pub fn conflicts_with(self, other: Self) -> bool {
        match (self.min(other), self.max(other)) {
            (_, Self::Update) => true,
            (Self::KeyShare, _) | (_, Self::Share) => false,
            _ => true,
        }
    }
}

impl Written {
    pub fn has_changed_row(&self) -> bool {
        use Written::{Deleted, Inserted, Mutated, Replaced, Updated};
        matches!(
            self,
            Inserted | Mutated | Updated(_) | Replaced(_) | Deleted(_)
        )
    }

    /// Whether the transaction may now hold a lock that guards no change.
    pub fn has_row_lock(&self) -> bool {
        matches!(
            self,
            Self::Locked(_) | Self::LockedNewer(_) | Self::Existing(_) | Self::Outdated
        )
    }

    /// The row that it carries back.
    pub fn row(&self) -> Option<&Bytes> {
        match self {
            Self::Existing(row)
            | Self::Updated(row)
            | Self::Replaced(row)
            | Self::Deleted(row)
            | Self::LockedNewer(row) => Some(row),
            Self::Locked(row) => row.as_ref(),
            Self::Unmatched | Self::Skipped | Self::Outdated | Self::Stale | Self::Departed => None,
            Self::Inserted | Self::Mutated => None,
        }
    }
}
