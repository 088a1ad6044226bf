//! The default level never acts on a stale read.
//!
//! A client may wait for a lock outside the database between two statements, and then expects to read
//! all that the lock's last holder committed. No coordinator can see such a lock. So every statement that
//! arrives after the latest timestamp was requested raises an *arrival fence*. That is a
//! [fence](crate::fence) like a lock's, but for what happens when a read cannot be held to it:
//!
//! ```text
//!  snapshot     arrival    fence
//!     |--- A ------|---------|--- B      B was the same at the snapshot: the snapshot stays
//!                                        A is unchanged at the fence: the snapshot moves there
//!                                        neither: B is as of the snapshot, and the transaction is stale
//! ```
//!
//! A stale transaction goes on reading its snapshot, with no more arrival fences. It can neither lock
//! nor write, nor commit what it has written, whatever savepoint it returns to. So one that only reads
//! never fails: even a check that cannot be made only leaves it stale.
//!
//! `testing/model/src/stale_reads.rs` is the model.

use std::rc::Rc;

use base::{Key, Timestamp};
use bytes::Bytes;
use futures_util::future::{join, try_join_all};
use oracle::Stamp;
use protocol::{Newest, ReadNewest, Refusal, ToShard};
use types::ColumnSet;

use crate::coordinator::Shared;
use crate::snapshot::Snapshot;
use crate::snapshot::arrival::Arrival;
use crate::snapshot::fence_state::{Fence, FenceKind};
use crate::snapshot::fenced_read::{FencedRead, Outcome};
use crate::{Reader, Transaction, TxnError};

/// Up to this many keys are read and shown to be fresh in one round trip, with a request for each.
const MAX_NEWEST_KEYS: usize = 16;

impl Transaction {
    /// Fails if it has made a stale read, and so must have no effect.
    pub fn check_fresh(&self) -> Result<(), TxnError> {
        self.own_snapshot().staleness().map_or(Ok(()), Err)
    }

    /// For a statement whose client has yet to send its data, which routines may act on.
    pub fn expect_more_input(&self) {
        (self.own_snapshot()).with_sights(|it| it.freshness.covered = None);
    }

    /// Puts the next statement's reads behind its `arrival`, which is `None` if they need not be.
    pub(crate) fn fence_arrival(&mut self, arrival: Option<Arrival>) {
        let is_late = (self.snapshot).with_sights(|sights| {
            let covered = &mut sights.freshness.covered;
            arrival.is_some_and(|it| covered.replace(it) != Some(it))
        });
        let lock_fence = self.snapshot.fence_of(FenceKind::Lock).cloned();
        if self.snapshot.is_stale() {
            self.snapshot.fence = lock_fence;
        } else if is_late == Some(true)
            // One that has yet to ask for its timestamp will serve for both.
            && lock_fence.as_ref().is_none_or(|it| it.is_requested())
            && !base::planted!("raise-no-fence-on-arrival")
        {
            self.snapshot.fence = Some(Fence::on_arrival(self.id, lock_fence));
        }
    }
}

impl Reader {
    /// Notes that something which it has told of was out of date, or could not be checked.
    pub fn mark_stale(&self, why: TxnError) {
        self.snapshot.mark_stale(why);
    }

    /// The rows at a few `keys`, if one round trip shows that they are fresh: each shard says that its
    /// newest row is that of the snapshot, while the fence's timestamp is fetched to prove its lease.
    /// That serves a lock fence too, since the shard is asked after the lock has been taken.
    pub(crate) async fn get_if_newest(
        &self,
        keys: &[Key],
    ) -> Result<Option<Vec<Option<Bytes>>>, TxnError> {
        let snapshot = &self.snapshot;
        let kinds = [FenceKind::Arrival, FenceKind::Lock].into_iter();
        let mut fences = kinds.filter_map(|kind| Some((kind, snapshot.fence_of(kind)?)));
        let Some((kind, fence)) = fences.next() else {
            return Ok(None);
        };
        if keys.len() > MAX_NEWEST_KEYS || fence.has_begun_a_move() {
            return Ok(None);
        }
        let reads = try_join_all(keys.iter().map(|key| self.read_newest(key)));
        let (rows, stamped) = join(reads, snapshot.stamped_fence(&self.shared, kind)).await;
        let stamp = stamped?.map(|(_, stamp)| stamp);
        let is_proven = |it: &Newest| snapshot.proves_newest(fence, stamp, it.lease);
        let rows = rows?.into_iter();
        Ok(rows.map(|it| Some(it.filter(is_proven)?.row)).collect())
    }

    async fn read_newest(&self, key: &Key) -> Result<Option<Newest>, TxnError> {
        let route = self.shared.router.route(key.slot());
        let verb = ReadNewest {
            caller: self.caller(route.slots, self.own_writes_to(key.table())),
            key: key.clone(),
        };
        let _trip = self.meter.leave_for([route.shard]);
        newest_unless_down(self.shared.router.call(&ToShard { route, verb }).await)
    }
}

/// `None` if the row must be read in the plain way.
pub(crate) fn newest_unless_down(
    answer: Result<Option<Newest>, Refusal>,
) -> Result<Option<Newest>, TxnError> {
    match answer {
        // To ask again would double the wait for a shard that is down.
        Err(refusal @ (Refusal::NotLeader(_) | Refusal::NoMajority)) => Err(refusal.into()),
        answer => Ok(answer.unwrap_or(None)),
    }
}

impl Snapshot {
    fn staleness(&self) -> Option<TxnError> {
        self.with_sights(|it| it.freshness.staleness.clone())?
    }

    pub(crate) fn is_stale(&self) -> bool {
        self.with_sights(|it| it.freshness.staleness.is_some()) == Some(true)
    }

    fn mark_stale(&self, why: TxnError) {
        base::rare!("txn: a transaction goes stale");
        self.with_sights(|it| it.freshness.staleness.get_or_insert(why).clone());
    }

    /// For a planted bug.
    pub(crate) fn forget_staleness(&self) {
        self.with_sights(|it| it.freshness.staleness = None);
    }

    /// The timestamp of an arrival fence. `None` if the transaction is stale, or now becomes so for want of it.
    pub(crate) async fn stamp_or_go_stale(&self, shared: &Shared, fence: &Fence) -> Option<Stamp> {
        if self.is_stale() {
            return None;
        }
        let stamp = fence.stamp(shared).await;
        stamp.map_err(|error| self.mark_stale(error)).ok()
    }

    /// Whether an answer is fresh that a leader with this `lease` has called its newest. Nothing says that
    /// it was the same at the fence, so it must be noted at once, for any move there to check.
    fn proves_newest(&self, fence: &Fence, stamp: Option<Stamp>, lease: Timestamp) -> bool {
        let is_proof = |stamp: Stamp| {
            (stamp.timestamp <= lease || base::planted!("trust-a-deposed-leader-as-fresh"))
                && stamp.catalog == self.catalog
        };
        stamp.is_some_and(is_proof) && !fence.has_begun_a_move()
    }

    /// Makes a read behind an arrival fence.
    pub(crate) async fn read_after_arrival<T>(
        &self,
        shared: &Rc<Shared>,
        fence: &Fence,
        read: &mut impl FencedRead<T>,
        columns: ColumnSet,
    ) -> Result<Outcome<T>, TxnError> {
        if self.is_move_to_arrival_cheap(fence)
            && let Some(stamp) = self.stamp_or_go_stale(shared, fence).await
            && stamp.catalog == self.epoch()
            && stamp.timestamp > self.current()
        {
            // Once the snapshot is there, none of this statement's other reads needs a check.
            let moving = self.move_to_arrival(shared, fence, stamp);
            let (outcome, has_moved) = join(read.outcome_at(stamp.timestamp), moving).await;
            if has_moved || base::planted!("answer-a-stale-read-at-its-fence") {
                return outcome;
            }
        }
        let from = self.current();
        let stamping = self.stamp_or_go_stale(shared, fence);
        let (answer, stamp) = join(read.newest_at(from), stamping).await;
        let (mut outcome, lease) = answer?;
        if lease.is_some_and(|it| self.proves_newest(fence, stamp, it)) && self.current() == from {
            base::rare!("txn: a page is fresh by its shard's word");
            return Ok(outcome);
        }
        if let Some(stamp) = stamp {
            match (self.freshen(
                shared,
                (fence, stamp),
                (read, columns),
                (from, &mut outcome),
            ))
            .await
            {
                Ok(()) => return Ok(outcome),
                Err(why) => self.mark_stale(why),
            }
        }
        // No move to an arrival fence succeeds from now on, but one may have before.
        if self.current() != from {
            outcome = read.outcome_at(self.current()).await?;
        }
        if let Some(lock_fence) = self.fence_of(FenceKind::Lock)
            && !base::planted!("only-mark-a-read-behind-a-lock")
        {
            let (stamp, reads) = (
                lock_fence.stamp(shared).await?,
                read.reads(&outcome, columns, self.current()),
            );
            if let Some(key) = self.changed_among(shared, lock_fence, stamp, reads).await? {
                return Err(TxnError::ReadBehindLock(key));
            }
        }
        Ok(outcome)
    }

    /// Shows that `outcome`, which is as of `from`, holds at the fence too. Or else moves the snapshot
    /// there, and replaces it. The error says why neither could be done.
    async fn freshen<T>(
        &self,
        shared: &Rc<Shared>,
        (fence, stamp): (&Fence, Stamp),
        (read, columns): (&mut impl FencedRead<T>, ColumnSet),
        (from, outcome): (Timestamp, &mut Outcome<T>),
    ) -> Result<(), TxnError> {
        if stamp.timestamp <= from {
            return Ok(());
        }
        let reads = read.reads(outcome, columns, from);
        if (self.changed_among(shared, fence, stamp, reads).await?).is_none() {
            return Ok(());
        }
        if shared.may_read_at(fence.txn, self.epoch(), stamp).await {
            let moving = self.move_to_arrival(shared, fence, stamp);
            let (newer, has_moved) = join(read.outcome_at(stamp.timestamp), moving).await;
            let newer = newer?;
            if has_moved {
                *outcome = newer;
                return Ok(());
            }
            // The check goes by ranges of keys, so it may have met a row that the filter drops.
            if matches!((&*outcome, &newer), (Ok(old), Ok(new)) if read.are_alike(old, new)) {
                return Ok(());
            }
        }
        Err(TxnError::ActsOnStaleRead)
    }

    /// Whether a move would check only a few keys, and no locks, and has not failed already.
    fn is_move_to_arrival_cheap(&self, fence: &Fence) -> bool {
        self.with_sights(|it| it.has_locks()) == Some(false)
            && self.has_read_few_keys()
            && !fence.has_failed_to_move()
            && !self.has_cursor_before(Timestamp(u64::MAX))
    }

    /// Whether the snapshot is at the fence, once that has been tried. Nobody has asked for this move,
    /// so it must not lead to an error: a cursor could not give its rows from there, and in another
    /// epoch an audit might find its tables gone.
    async fn move_to_arrival(&self, shared: &Shared, fence: &Fence, stamp: Stamp) -> bool {
        let is_audit = self.with_sights(|it| it.has_locks()) == Some(false);
        if is_audit && stamp.catalog != self.epoch()
            || self.has_cursor_before(stamp.timestamp)
                && !base::planted!("move-under-an-audits-cursor")
        {
            return false;
        }
        let has_moved = self.move_to_fence(shared, fence, stamp).await;
        has_moved.map_err(|error| self.mark_stale(error)) == Ok(true)
    }
}
