//! The default level: snapshot isolation in which no read is older than a lock.
//!
//! A program written for PostgreSQL's default locks an account, and then sums its entries. It expects
//! the sum to have all that the lock's last holder committed, and its snapshot may be from before that.
//!
//! Whatever tells a transaction of the present is a *sight*: a lock of any kind, taken or refused, and
//! so also a write, a collision or a skipped row. So is a position in the stream of changes, since its
//! client goes on to copy all that is below it. A sight raises a [`Fence`], which sends nothing. The
//! first read behind the fence takes a timestamp for it, and every read behind it is made at that
//! timestamp. Before its answer is used, one of two things must be shown:
//!
//! ```text
//!  snapshot      sight     fence
//!     |--- A ------|---------|--- B      A is unchanged at the fence: the snapshot moves there
//!                                        B was the same at the snapshot: the snapshot stays
//!                                        neither: a conflict
//! ```
//!
//! A read of a few keys first asks their shards whether B is still the newest, beside the trip for the
//! timestamp. If so, that is the second case, and it takes no further trip.
//!
//! Either way all of its reads are of one snapshot, and each is what READ COMMITTED could have given.
//! A transaction whose client named its level has no fences, and keeps PostgreSQL's meaning.
//!
//! Those are *lock fences*. A statement's arrival raises a [weaker kind](crate::freshness).

use std::rc::Rc;

use base::{Key, SharedCell, Timestamp};
use futures_util::future::{try_join, try_join_all};
use oracle::Stamp;
use protocol::{Aim, Change, Reads, Refusal, Written};
use types::ColumnSet;

use crate::column_read_set::ColumnReadSet;
use crate::coordinator::Shared;
use crate::read_set::{ReadSet, add_table_tombstones};
use crate::snapshot::Snapshot;
use crate::snapshot::arrival::{Arrival, Freshness};
use crate::snapshot::fence_state::{Fence, FenceKind, Sights};
use crate::snapshot::fenced_read::{FencedRead, Outcome};
use crate::transaction::fate::Fate;
use crate::{Reader, Transaction, TxnError, WriteBasis};

/// How many of its locked rows a transaction remembers, to read them back without a fence.
const MAX_HELD_KEYS: usize = 64;
/// Up to this many earlier reads by key are checked in preference to the new read, since a snapshot
/// that has moved needs no more checks. More, or any span, might be checked again after every write.
const MAX_KEYS_TO_CHECK_FIRST: usize = 64;

/// What a statement that takes explicit locks has read, other than to find the rows to lock.
///
/// Its author cannot tell in which order it reads and locks, so all these reads must hold at a fence
/// that follows its last lock.
#[derive(Default)]
pub struct LockingReads {
    pub(crate) read_set: Rc<SharedCell<ColumnReadSet>>,
    fence: SharedCell<Option<Rc<Fence>>>,
}

impl Reader {
    /// Promises that the transaction uses no column of a row of `table` that [`Change::InsertOrFind`]
    /// finds and does not lock.
    pub fn ignore_found_rows_of(&self, table: base::TableId) {
        (self.snapshot).with_sights(|it| it.ignores_found_rows.insert(table));
    }
}

impl Snapshot {
    pub fn ignores_found_rows_of(&self, table: base::TableId) -> bool {
        self.with_sights(|it| it.ignores_found_rows.contains(&table)) == Some(true)
    }

    /// Its fence of this kind. A stale transaction heeds no arrival fence.
    pub(crate) fn fence_of(&self, kind: FenceKind) -> Option<&Rc<Fence>> {
        let fence = self.fence.as_ref()?;
        match (kind, fence.kind) {
            (FenceKind::Lock, FenceKind::Lock) => Some(fence),
            (FenceKind::Lock, FenceKind::Arrival) => fence.lock_fence.as_ref(),
            (FenceKind::Arrival, FenceKind::Arrival) if !self.is_stale() => Some(fence),
            (FenceKind::Arrival, _) => None,
        }
    }

    /// That fence with its time.
    pub(crate) async fn stamped_fence(
        &self,
        shared: &Shared,
        kind: FenceKind,
    ) -> Result<Option<(&Fence, Stamp)>, TxnError> {
        let Some(fence) = self.fence_of(kind) else {
            return Ok(None);
        };
        let stamp = match kind {
            FenceKind::Lock => Some(fence.stamp(shared).await?),
            FenceKind::Arrival => self.stamp_or_go_stale(shared, fence).await,
        };
        Ok(stamp.map(|stamp| (&**fence, stamp)))
    }

    /// The same, unless the snapshot is past it already.
    async fn fence_ahead(
        &self,
        shared: &Shared,
        kind: FenceKind,
    ) -> Result<Option<(&Fence, Stamp)>, TxnError> {
        let stamped = self.stamped_fence(shared, kind).await?;
        Ok(stamped.filter(|(_, stamp)| stamp.timestamp > self.current()))
    }

    /// The later of its two fences, with its time.
    async fn last_fence(&self, shared: &Shared) -> Result<Option<(&Fence, Stamp)>, TxnError> {
        match self.stamped_fence(shared, FenceKind::Arrival).await? {
            None => self.stamped_fence(shared, FenceKind::Lock).await,
            on_arrival => Ok(on_arrival),
        }
    }

    /// The latest time that its reads can tell of. A fence that has no timestamp takes one now.
    pub async fn newest_shown(&self, shared: &Shared) -> Result<Timestamp, TxnError> {
        let fenced_at = self.last_fence(shared).await?.map(|(_, it)| it.timestamp);
        Ok(self.current().max(fenced_at.unwrap_or_default()))
    }

    /// Makes one read, of which these `columns` will be used, and notes it.
    pub(crate) async fn read_fenced<T>(
        &self,
        shared: &Rc<Shared>,
        columns: ColumnSet,
        read: &mut impl FencedRead<T>,
    ) -> Result<T, TxnError> {
        let outcome = match self.fence.as_deref() {
            None => read.at(self.current()).await,
            Some(fence) if fence.kind == FenceKind::Arrival => {
                Box::pin(self.read_after_arrival(shared, fence, read, columns)).await?
            }
            Some(_) => Box::pin(self.read_behind_lock(shared, columns, read)).await?,
        };
        let extent = |read_set: &mut ReadSet| read.note_extent(outcome.as_ref().ok(), read_set);
        self.note_columns(columns, extent);
        if let Ok(_) | Err(TxnError::Sql(_)) = outcome {
            self.check_cursors_read(shared, columns, extent).await?;
        }
        outcome
    }

    /// The outer result says whether the outcome may be used.
    async fn read_behind_lock<T>(
        &self,
        shared: &Rc<Shared>,
        columns: ColumnSet,
        read: &mut impl FencedRead<T>,
    ) -> Result<Outcome<T>, TxnError> {
        let Some((fence, stamp)) = self.fence_ahead(shared, FenceKind::Lock).await? else {
            return Ok(read.at(self.current()).await);
        };
        let suits = shared.may_read_at(fence.txn, self.epoch(), stamp).await;
        let move_to_fence =
            async || Ok::<_, TxnError>(suits && self.move_to_fence(shared, fence, stamp).await?);
        let at = match suits {
            true => stamp.timestamp,
            false => self.current(),
        };
        let moving = async { Ok(self.had_better_move(stamp) && move_to_fence().await?) };
        let (outcome, has_moved) = try_join(read.outcome_at(at), moving).await?;
        if !has_moved {
            let reads = read.reads(&outcome, columns, self.current());
            if let Some(key) = self.changed_among(shared, fence, stamp, reads).await?
                && !move_to_fence().await?
                && !base::planted!("read-past-a-fence-unchecked")
            {
                return Err(TxnError::ReadBehindLock(key));
            }
        }
        Ok(outcome)
    }

    /// Whether to try for a move that may prove needless: it is cheap, and no [cursor](crate::cursor) puts it off.
    fn had_better_move(&self, to: Stamp) -> bool {
        let read_tracker = self.read_tracker.as_ref().expect("it has a fence").borrow();
        let mut awaited = read_tracker.openings.awaited_before(to.timestamp);
        (self.takes_rows || awaited.next().is_none()) && self.has_read_few_keys()
    }

    /// Whether all that it has read is a few rows, by key.
    pub(crate) fn has_read_few_keys(&self) -> bool {
        let read_tracker = self.read_tracker.as_ref().expect("it has a fence").borrow();
        let by_column = read_tracker.sights.iter().flat_map(|it| it.read_set.each());
        let counts = by_column
            .chain([&read_tracker.read_set])
            .map(ReadSet::key_count);
        (counts.sum::<Option<usize>>()).is_some_and(|keys| keys <= MAX_KEYS_TO_CHECK_FIRST)
    }

    /// A key among `reads` that would be read otherwise at the fence, if there is one.
    pub(crate) async fn changed_among(
        &self,
        shared: &Shared,
        fence: &Fence,
        stamp: Stamp,
        mut reads: Vec<Reads>,
    ) -> Result<Option<Key>, TxnError> {
        reads.retain(|it| it.snapshot < stamp.timestamp);
        if stamp.catalog != self.catalog {
            add_table_tombstones(&mut reads);
        }
        let router = &shared.router;
        let verify = |reads| router.verify(fence.txn, reads, stamp.timestamp);
        let verdict = try_join_all(reads.iter().map(verify)).await;
        self.check_generation(shared)?;
        match verdict {
            Ok(_) => Ok(None),
            Err(Refusal::Conflict(key)) => Ok(Some(key)),
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Whether the snapshot is at the fence, once that has been tried.
    pub(crate) async fn move_to_fence(
        &self,
        shared: &Shared,
        fence: &Fence,
        stamp: Stamp,
    ) -> Result<bool, TxnError> {
        let attempt = || self.try_to_move(shared, fence, stamp);
        Ok(*fence.has_moved.get_or_try_init(attempt).await?)
    }

    async fn try_to_move(
        &self,
        shared: &Shared,
        fence: &Fence,
        stamp: Stamp,
    ) -> Result<bool, TxnError> {
        let (read_tracker, from) = (
            self.read_tracker.as_ref().expect("it has a fence"),
            self.current(),
        );
        // `None` if anything but a read behind this fence is using the snapshot.
        let other_reads_begun = || {
            let (read_tracker, own) = (read_tracker.borrow(), fence.reads.get());
            let is_free = !read_tracker.is_fixed && read_tracker.reads.under_way == own.under_way;
            is_free.then_some(read_tracker.reads.begun - own.begun)
        };
        let begun = other_reads_begun();
        fence.has_begun_a_move.set(true);
        if begun.is_none() {
            return Ok(false);
        }
        let reads = match base::planted!("move-to-a-fence-unchecked") {
            true => Vec::new(),
            false => read_tracker.borrow().to_reads(from),
        };
        let progress = self.with_sights(|sights| {
            sights.destination = stamp.timestamp;
            sights.progress.clone()
        });
        let progress = progress.expect("it has a fence");
        let changed = self.changed_among(shared, fence, stamp, reads);
        let (changed, ()) = try_join(changed, progress.confirm(shared, fence.txn)).await?;
        // The reads of a stale transaction are no longer checked against its arrival fence.
        let is_abandoned = fence.kind == FenceKind::Arrival && self.is_stale();
        if changed.is_some() || other_reads_begun() != begun || is_abandoned {
            base::rare!("txn: a snapshot cannot move to its fence");
            self.with_sights(|sights| sights.destination = from);
            return Ok(false);
        }
        base::rare!("txn: a snapshot moves to its fence");
        let moved_to = self.current().max(stamp.timestamp);
        let moved_into = self.epoch().max(stamp.catalog);
        let read_tracker = &mut *read_tracker.borrow_mut();
        (read_tracker.moved_to, read_tracker.moved_into) = (Some(moved_to), moved_into);
        Ok(true)
    }

    /// `None` unless its transaction is at the default level.
    pub fn with_sights<T>(&self, work: impl FnOnce(&mut Sights) -> T) -> Option<T> {
        self.read_tracker
            .as_ref()?
            .borrow_mut()
            .sights
            .as_mut()
            .map(work)
    }

    /// Whether nobody else can have changed any of these rows since the snapshot.
    pub fn holds_all(&self, keys: &[Key]) -> bool {
        self.with_sights(|sights| keys.iter().all(|key| sights.held.contains(key))) == Some(true)
    }
}

impl Transaction {
    /// Puts a REPEATABLE READ transaction that has yet to read or write at the default level.
    /// `arrival` is that of the statement for which its snapshot was requested, if it is known.
    pub fn fence_reads(&mut self, arrival: Option<Arrival>) {
        let read_tracker = self.snapshot.read_tracker.as_ref().expect("it is isolated");
        read_tracker.borrow_mut().sights = Some(Sights {
            freshness: Freshness::since(arrival),
            ..Sights::default()
        });
    }

    /// Whether its present statement follows a sight.
    pub fn is_behind_a_fence(&self) -> bool {
        self.snapshot.fence_of(FenceKind::Lock).is_some()
    }

    pub fn has_fences(&self) -> bool {
        self.snapshot.with_sights(|_| ()).is_some()
    }

    /// Puts the reads of the statement that is about to begin behind all sights so far, and behind
    /// its `arrival` if it is given. Returns whether that took a new lock fence.
    pub fn begin_statement(&mut self, arrival: Option<Arrival>) -> bool {
        let has_new = self.snapshot.with_sights(|sights| {
            // A rollback to a savepoint may have changed it.
            sights.progress.clone_from(&self.progress);
            std::mem::take(&mut sights.has_new) && !base::planted!("raise-no-fence")
        });
        if has_new == Some(true) {
            self.snapshot.fence = Some(Fence::on_lock(self.id));
        }
        self.fence_arrival(arrival);
        has_new == Some(true)
    }

    /// For whatever is about to tell it of the present.
    pub fn note_sight(&self) {
        self.own_snapshot().with_sights(|it| it.has_new = true);
    }

    /// What to tell the client of a duplicate key. That tells only of the present, so nothing is noted.
    ///
    /// Under a savepoint the client may go on to read the row. If it has already been told that there is
    /// none, no snapshot could show it both, and it had better hear so now.
    pub(crate) async fn collide_with(&self, key: &Key) -> TxnError {
        let has_looked = self
            .snapshot
            .with_sights(|it| it.read_set.columns_at(key).is_some());
        if self.savepoints() == 0 || has_looked != Some(true) {
            return TxnError::Duplicate(key.clone());
        }
        let reads = Reads {
            snapshot: self.snapshot(),
            keys: vec![key.clone()],
            spans: Vec::new(),
            columns: ColumnSet::NONE,
        };
        let has_come = async {
            let now = self
                .shared
                .while_holding_locks(self.shared.oracle.now())
                .await?;
            self.verify(&reads, now.timestamp).await
        };
        match has_come.await {
            Ok(()) => TxnError::Duplicate(key.clone()),
            Err(TxnError::StaleRead(key)) => TxnError::Conflict(key),
            Err(error) => error,
        }
    }

    /// Of these changes, those that will leave their rows locked to its end if they find them.
    pub(crate) fn keys_to_hold(&self, changes: &[(Key, Change)]) -> Vec<Option<Key>> {
        let room = self
            .snapshot
            .with_sights(|it| MAX_HELD_KEYS.saturating_sub(it.held.len()));
        let key_to_hold = |(key, change): &(Key, Change)| {
            let is_exclusive = match change {
                Change::Mutate(mutation, _) => !mutation.is_reservable(),
                Change::Lock(lock) => lock.aim == Aim::Row && !change.is_key_share(),
                Change::Insert(_) | Change::InsertOrFind(..) => true,
                Change::Put(_) | Change::Remove(_) => false,
            };
            is_exclusive.then(|| key.clone())
        };
        let room = room.filter(|_| self.savepoints() == 0).unwrap_or(0);
        changes.iter().take(room).map(key_to_hold).collect()
    }

    /// For a write that has succeeded, with its [`keys_to_hold`](Self::keys_to_hold).
    pub(crate) fn note_held(&self, keys: Vec<Option<Key>>, written: &[Written]) {
        let is_kept = |it: &Written| it.has_changed_row() || matches!(it, Written::Locked(Some(_)));
        let kept = keys.into_iter().zip(written).filter(|(_, it)| is_kept(it));
        (self.snapshot).with_sights(|it| it.held.extend(kept.filter_map(|(key, _)| key)));
    }

    /// Sees to it that one piece of a write, which was judged as of `judged_at`, is not behind a fence.
    /// A change that found no row to work on has only read, so it is made stale if its row has changed.
    pub(crate) async fn fence_piece(
        &self,
        judged_at: Timestamp,
        fates: &mut [Fate],
    ) -> Result<(), TxnError> {
        let destination = self.own_snapshot().with_sights(|sights| {
            sights.progress.clone_from(&self.progress);
            sights.destination
        });
        if destination > Some(self.own_snapshot().timestamp.max(judged_at)) {
            // A read has moved the snapshot meanwhile, and knew nothing of this piece's locks.
            Box::pin(self.confirm_locks()).await?;
        }
        if self.has_fences() && fates.iter().any(|it| columns_judged(it).is_some()) {
            Box::pin(self.fence_unmatched(judged_at, fates)).await?;
        }
        Ok(())
    }

    async fn fence_unmatched(
        &self,
        judged_at: Timestamp,
        fates: &mut [Fate],
    ) -> Result<(), TxnError> {
        let (snapshot, shared) = (&self.snapshot, &*self.shared);
        let _under_way = snapshot.begin_read();
        if let Some((fence, mut stamp)) = snapshot.last_fence(shared).await? {
            let mut read_set = ColumnReadSet::default();
            for (key, columns) in fates.iter().filter_map(columns_judged) {
                read_set.add(columns, |read_set| read_set.add_key(key));
            }
            stamp.timestamp = stamp.timestamp.max(snapshot.current());
            let changed =
                snapshot.changed_among(shared, fence, stamp, read_set.to_reads(judged_at));
            if changed.await?.is_some() && !base::planted!("pass-over-a-row-behind-a-fence") {
                base::rare!("txn: a write looks again at a row that it had passed over");
                fates.iter_mut().for_each(Fate::retry_if_unmatched);
                return Ok(());
            }
        }
        let judged = fates.iter().filter_map(columns_judged);
        for (key, columns) in judged.filter(|_| !base::planted!("leave-a-passed-row-unnoted")) {
            snapshot.note_columns(columns, |read_set| read_set.add_key(key));
        }
        Ok(())
    }
}

/// For a change that found no row of its snapshot to work on, its key and the columns that decided that.
fn columns_judged(fate: &Fate) -> Option<(&Key, ColumnSet)> {
    let Fate::Unmatched((key, change)) = fate else {
        return None;
    };
    let mut columns = ColumnSet::NONE;
    if let Change::Mutate(mutation, _) = change
        && let Some(filter) = &mutation.filter
    {
        filter.each_column(&mut |column| columns.insert(column));
    }
    Some((key, columns))
}

impl Reader {
    /// Moves the snapshot to its lock fence now, where that is cheap, for a caller that is about to fix it.
    /// Otherwise each later read of a row that has changed in between would be a conflict.
    pub(crate) async fn move_to_lock_fence(&self) -> Result<(), TxnError> {
        let (snapshot, shared) = (&self.snapshot, &self.shared);
        let _under_way = snapshot.begin_read();
        if let Some((fence, stamp)) = snapshot.fence_ahead(shared, FenceKind::Lock).await?
            && snapshot.had_better_move(stamp)
            && shared.may_read_at(fence.txn, snapshot.epoch(), stamp).await
        {
            snapshot.move_to_fence(shared, fence, stamp).await?;
        }
        Ok(())
    }

    /// A transaction that reads as of its fence of this kind, if definitions have changed between its
    /// snapshot and that.
    pub async fn in_epoch_of_fence(
        &self,
        kind: FenceKind,
    ) -> Result<Option<Transaction>, TxnError> {
        let ahead = self.snapshot.fence_ahead(&self.shared, kind).await?;
        let later = ahead.filter(|(_, stamp)| stamp.catalog != self.snapshot.epoch());
        Ok(later.map(|(_, stamp)| Transaction::new(&self.shared, stamp, WriteBasis::Snapshot)))
    }

    /// The same, even if a read has moved the snapshot there, as one may after its statement was planned.
    pub async fn in_later_epoch_of_fence(
        &self,
        kind: FenceKind,
    ) -> Result<Option<Transaction>, TxnError> {
        let Some((_, stamp)) = self.snapshot.stamped_fence(&self.shared, kind).await? else {
            return Ok(None);
        };
        let later = || Transaction::new(&self.shared, stamp, WriteBasis::Snapshot);
        Ok((stamp.catalog > self.snapshot.catalog).then(later))
    }
}

impl LockingReads {
    /// For each lock that the statement has just been given or refused.
    pub fn note_lock(&self, statement: &Reader) {
        if !base::planted!("lock-and-read-in-one-statement-unfenced") {
            self.fence.replace(Some(Fence::on_lock(statement.txn)));
        }
    }

    /// What to make one of these reads with, given the statement's own reader.
    pub fn reader(&self, statement: &Reader) -> Reader {
        let mut reader = statement.clone();
        reader.snapshot.statement_read_set = Some(self.read_set.clone());
        reader.snapshot.fence = self.fence.borrow().clone().or(reader.snapshot.fence);
        reader
    }

    /// Fails unless all of them hold after the statement's last lock.
    pub async fn check(&self, statement: &Reader) -> Result<(), TxnError> {
        let has_read = self.read_set.borrow().each().any(|it| !it.is_empty());
        if !has_read || self.fence.borrow().is_none() {
            return Ok(());
        }
        let Reader {
            snapshot, shared, ..
        } = &self.reader(statement);
        let Some((fence, stamp)) = snapshot.fence_ahead(shared, FenceKind::Lock).await? else {
            return Ok(());
        };
        let reads = self.read_set.borrow().to_reads(snapshot.current());
        match snapshot.changed_among(shared, fence, stamp, reads).await? {
            Some(key) => Err(TxnError::ReadBehindLock(key)),
            None => Ok(()),
        }
    }
}
