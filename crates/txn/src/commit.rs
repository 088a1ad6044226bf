//! Two-phase commit: prepare everywhere, take a timestamp, have the home log the decision.
//!
//! Most commits take the timestamp first and [stage](crate::staging) it, so that their clients need
//! not wait for the decision. The others ask for it as the prepares leave. Either way it serves
//! unless some shard had already seen a later one at those rows, and then another is taken.
//!
//! A transaction's *premises* must hold at that very timestamp: that its writes suit the schema, and
//! if it is serializable, that what it read has not changed.

use std::cell::RefCell;
use std::future::ready;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use base::{Slot, SlotRange, Timestamp};
use futures_util::future::try_join_all;
use oracle::{Stamp, Unavailable};
use shard::protocol::{
    Decide, Floor, Footing, Grounds, IfOlder, Outcome, Premises, Prepare, Progress, Reach, Reads,
    Refusal,
};

use crate::deal::tell_all;
use crate::ending::Ending;
use crate::notes::note_graves;
use crate::refresh::ReadSet;
use crate::{Interruption, Isolation, Transaction, TxnError};

/// How often a commit is proposed, when readers push it past the timestamp that it checked.
const MAX_ATTEMPTS: u32 = 16;
/// An older transaction takes two rounds. It would gain little by one, and may be so old that its
/// home could not say that it had aborted.
const MAX_STAGED_AGE: Duration = Duration::from_secs(1);

impl Transaction {
    /// Returns the commit timestamp, or `None` if no row was changed. It heeds no change of schema.
    pub async fn commit(self) -> Result<Option<Timestamp>, TxnError> {
        self.commit_checked(async |_| Ok(())).await
    }

    /// Commits, unless the schema has changed since it began and `check` objects. That is given a
    /// transaction whose snapshot is the commit timestamp.
    ///
    /// One that itself changes the catalog is never checked, and must lock what it relies on: its
    /// timestamp sends every coordinator to read the catalog, which would overtake it each time.
    pub async fn commit_checked<E: From<TxnError>>(
        mut self,
        check: impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<Option<Timestamp>, E> {
        self.check_settled()?;
        let Some(home) = self.home else {
            if (self.reads_to_check()).is_some_and(|it| it.borrow().notes.has_seen_past_snapshot) {
                Box::pin(self.verify_now()).await?;
            }
            if self.has_pins && !base::planted!("commit-lost-locks") {
                // Nothing need be logged, but its client must not think that it held them all along.
                Box::pin(self.let_go()).await?;
            }
            return Ok(None);
        };
        let home = self.contended.unwrap_or(home);
        if let Some(locks) = self.company.guards() {
            Box::pin(self.take_up(locks)).await?;
        }
        // A row's turn passes on at the prepare, which therefore must not wait for a timestamp.
        let may_stage = self.reach == Reach::Rows
            && self.reads_to_check().is_none()
            && !self.turns.are_pending();
        let committed = match may_stage {
            true => self.commit_staged(home, check).await,
            false => Box::pin(self.commit_in_two_rounds(home, check)).await,
        };
        match committed {
            Ok(at) => Ok(Some(at)),
            Err(error) => Box::pin(self.withdraw()).await?.map(Some).ok_or(error),
        }
    }

    async fn commit_staged<E: From<TxnError>>(
        &mut self,
        home: Slot,
        check: impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<Timestamp, E> {
        let stamp = self.shared.while_holding_locks(self.shared.oracle.now());
        let stamp = stamp.await.map_err(TxnError::from)?;
        let has_old_plans =
            self.may_have_old_plans(stamp) && !base::planted!("stage-under-a-new-schema");
        let floor = match has_old_plans || self.id.start() + MAX_STAGED_AGE < stamp.timestamp {
            true => Box::pin(self.prepare(home)).await?,
            false => self.stage(home, stamp.timestamp).await?,
        };
        match self.ending.committed_at() {
            Some(at) => Ok(at),
            None => Box::pin(self.decide(home, floor, ready(Ok(stamp)), check)).await,
        }
    }

    async fn commit_in_two_rounds<E: From<TxnError>>(
        &mut self,
        home: Slot,
        check: impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<Timestamp, E> {
        let early = self.shared.oracle.now();
        let floor = self.prepare(home).await?;
        self.decide(home, floor, early, check).await
    }

    pub(crate) async fn prepare(&self, home: Slot) -> Result<Floor, TxnError> {
        let prepares = self.progress.iter().map(|(slots, progress)| {
            let prepare = self.to_prepare(home, slots, progress);
            tell_all(&self.shared.router, slots, prepare)
        });
        let floors = try_join_all(prepares).await?.into_iter().flatten();
        Ok(floors.max().unwrap_or_default())
    }

    pub(crate) fn to_prepare(&self, home: Slot, slots: SlotRange, progress: Progress) -> Prepare {
        Prepare {
            txn: self.id,
            progress,
            home,
            buffered: self.buffer.dirty_rows(slots),
            staging: None,
        }
    }

    /// Commits a transaction that is prepared at all of its shards. If this fails, and it was
    /// staged, it must be [withdrawn](Self::withdraw).
    pub(crate) async fn decide<E: From<TxnError>>(
        &mut self,
        home: Slot,
        floor: Floor,
        early: impl Future<Output = Result<Stamp, Unavailable>>,
        check: impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<Timestamp, E> {
        let mut stamp = self.commit_stamp(floor, early).await?;
        let mut reads = self.take_reads();
        self.watch_graves(stamp, &mut reads);
        if !self.needs_no_check(stamp, &reads) {
            // Boxed, so that a plain commit stays a small future.
            Box::pin(self.check_premises(stamp, &reads, &check)).await?;
        }
        self.ending = Ending::unknown();
        let mut answer = self.propose(home, stamp, &reads, 0).await;
        let mut failure = None;
        for attempts in 1.. {
            let Err(Refusal::Overtaken) = answer else {
                break;
            };
            base::rare!("txn: readers send a commit back to its coordinator");
            let again = async {
                if attempts == MAX_ATTEMPTS {
                    return Err(TxnError::Overtaken.into());
                }
                stamp = self.commit_stamp(floor, self.shared.oracle.now()).await?;
                self.watch_graves(stamp, &mut reads);
                self.check_premises(stamp, &reads, &check).await?;
                Ok(self.propose(home, stamp, &reads, attempts).await)
            };
            answer = match Box::pin(again).await {
                Ok(answer) => answer,
                Err(error) => {
                    failure = Some(error);
                    // Another copy of the request may have fared better, so only the home can say.
                    Box::pin(self.shared.router.call_at(home, Decide::abort(self.id))).await
                }
            };
        }
        let Ok(outcome) = answer else {
            base::rare!("txn: the outcome is unknown");
            return Err(TxnError::OutcomeUnknown.into());
        };

        // Dropping the transaction tells its shards.
        self.ending = Ending::Finish(outcome);
        match outcome {
            Outcome::Committed(at) => Ok(at),
            Outcome::Aborted => {
                base::rare!("txn: a commit loses to an abort");
                Err(failure.unwrap_or(TxnError::Interrupted(Interruption::LocksLost).into()))
            }
        }
    }

    async fn commit_stamp(
        &self,
        floor: Floor,
        early: impl Future<Output = Result<Stamp, Unavailable>>,
    ) -> Result<Stamp, TxnError> {
        let stamp = async {
            if self.reach == Reach::Rows
                && let Ok(early) = early.await
            {
                if early.timestamp > floor.0 {
                    return Ok(early);
                }
                base::rare!("txn: an early commit timestamp is too low");
            }
            self.reach.commit_stamp(&self.shared.oracle).await
        };
        Ok(self.shared.while_holding_locks(stamp).await?)
    }

    /// Checks the reads of a transaction that wrote nothing, but learned of a row that may be newer
    /// than its snapshot.
    async fn verify_now(&mut self) -> Result<(), TxnError> {
        let (mut reads, now) = (self.take_reads(), self.shared.oracle.now().await?);
        self.watch_graves(now, &mut reads);
        self.check_premises(now, &reads, &async |_| Ok(())).await
    }

    /// The read set, if the commit depends on it.
    pub(crate) fn reads_to_check(&self) -> Option<&RefCell<ReadSet>> {
        let read_set = self.snapshot.read_set.as_deref();
        read_set.filter(|_| self.isolation == Isolation::Serializable)
    }

    fn take_reads(&mut self) -> Option<Arc<Reads>> {
        self.end_all_peeks();
        let notes = mem::take(&mut self.reads_to_check()?.borrow_mut().notes);
        notes.into_reads(self.snapshot()).map(Arc::new)
    }

    /// Nobody writes to storage that has been dropped or replaced, so its rows would seem unchanged.
    /// Only a new epoch can bring that about.
    fn watch_graves(&self, stamp: Stamp, reads: &mut Option<Arc<Reads>>) {
        if let Some(reads) = reads
            && (self.reach == Reach::Catalog || self.may_have_old_plans(stamp))
        {
            note_graves(Arc::make_mut(reads));
        }
    }

    fn needs_no_check(&self, stamp: Stamp, reads: &Option<Arc<Reads>>) -> bool {
        reads.is_none() && !self.may_have_old_plans(stamp)
    }

    fn may_have_old_plans(&self, stamp: Stamp) -> bool {
        self.reach == Reach::Rows
            && (stamp.catalog != self.first_epoch() || self.has_imported_snapshot())
    }

    async fn check_premises<E: From<TxnError>>(
        &self,
        stamp: Stamp,
        reads: &Option<Arc<Reads>>,
        check: &impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.may_have_old_plans(stamp) {
            check(&Transaction::new(&self.shared, stamp, Footing::Snapshot)).await?;
        }
        match reads {
            Some(reads) => Ok(self.verify(reads, stamp.timestamp).await?),
            None => Ok(()),
        }
    }

    /// Fails unless `reads` would give the same at a later timestamp.
    pub(crate) async fn verify(&self, reads: &Reads, at: Timestamp) -> Result<(), TxnError> {
        let router = &self.shared.router;
        match router.verify(self.id, reads, at, IfOlder::Wait).await {
            Err(Refusal::Conflict(key)) => Err(TxnError::StaleRead(key)),
            verdict => Ok(verdict?),
        }
    }

    fn propose(
        &self,
        home: Slot,
        stamp: Stamp,
        reads: &Option<Arc<Reads>>,
        attempts: u32,
    ) -> impl Future<Output = Result<Outcome, Refusal>> {
        let decide = Decide {
            txn: self.id,
            proposal: Outcome::Committed(stamp.timestamp),
            grounds: Grounds::Chosen,
            reach: self.reach,
            premises: Premises {
                catalog: (self.reach == Reach::Rows).then_some(stamp.catalog),
                reads: reads.clone(),
                attempts,
            },
        };
        self.shared.router.call_at(home, decide)
    }
}
