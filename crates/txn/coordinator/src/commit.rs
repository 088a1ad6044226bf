//! Two-phase commit: prepare everywhere, take a timestamp, have the home log the decision.
//!
//! The timestamp is asked for only once every prepare has been answered. A reader that passed one of
//! the rows before that had its snapshot already, so the commit is above it. A later reader meets the
//! prepared row, and asks the home.
//!
//! A transaction's *premises* must hold at that very timestamp: that its writes suit the schema, and
//! if it is serializable, that what it read has not changed.

use std::mem;
use std::sync::Arc;

use base::{SharedCell, Slot, Timestamp};
use futures_util::future::try_join_all;
use oracle::Stamp;
use protocol::{Decide, Footing, IfOlder, Outcome, Premises, Prepare, Reach, Reads, Refusal};

use crate::deal::tell_all;
use crate::ending::Ending;
use crate::notes::note_graves;
use crate::refresh::ReadSet;
use crate::{Interruption, Isolation, Transaction, TxnError};

/// How often a commit is proposed, when readers push it past the timestamp that it checked.
const MAX_ATTEMPTS: u32 = 16;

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
        if let Some(locks) = self.company.guards() {
            Box::pin(self.take_up(locks)).await?;
        }
        let early = base::planted!("stamp-before-the-prepares").then(|| self.shared.oracle.now());
        self.prepare(home).await?;
        let stamp = match early {
            Some(early) if self.reach == Reach::Rows => early.await.map_err(TxnError::from)?,
            _ => self.commit_stamp().await?,
        };
        self.decide(home, stamp, check).await.map(Some)
    }

    async fn prepare(&self, home: Slot) -> Result<(), TxnError> {
        let prepares = self.progress.iter().map(|(slots, progress)| {
            let prepare = Prepare {
                txn: self.id,
                progress,
                home,
            };
            tell_all(&self.shared.router, slots, prepare)
        });
        self.note_latest_seen(try_join_all(prepares).await?.into_iter().flatten());
        Ok(())
    }

    pub(crate) fn note_latest_seen(&self, seen: impl Iterator<Item = Timestamp>) {
        self.latest_seen.update(|last| seen.fold(last, Ord::max));
    }

    /// Commits a transaction that all of its shards had prepared before `stamp` was taken.
    pub(crate) async fn decide<E: From<TxnError>>(
        &mut self,
        home: Slot,
        mut stamp: Stamp,
        check: impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<Timestamp, E> {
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
                stamp = self.commit_stamp().await?;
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

    /// Oracles that were given up may still run, and a version must never go below the one it replaces,
    /// or below a snapshot that has been shown that one.
    pub(crate) async fn commit_stamp(&self) -> Result<Stamp, TxnError> {
        let stamp = self.reach.commit_stamp(&self.shared.oracle);
        let stamp = self.shared.while_holding_locks(stamp).await?;
        if stamp.timestamp <= self.latest_seen.get()
            && !base::planted!("commit-below-a-later-version")
        {
            return Err(TxnError::Interrupted(Interruption::OracleUnavailable));
        }
        Ok(stamp)
    }

    /// Checks the reads of a transaction that wrote nothing, but learned of a row that may be newer
    /// than its snapshot.
    async fn verify_now(&mut self) -> Result<(), TxnError> {
        let (mut reads, now) = (self.take_reads(), self.shared.oracle.now().await?);
        self.watch_graves(now, &mut reads);
        self.check_premises(now, &reads, &async |_| Ok(())).await
    }

    /// The read set, if the commit depends on it.
    pub(crate) fn reads_to_check(&self) -> Option<&SharedCell<ReadSet>> {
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
