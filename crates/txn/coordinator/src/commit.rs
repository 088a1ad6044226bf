//! Two-phase commit, with the oracle as its log of decisions, as in Omid.
//!
//! ```text
//! coordinator                 shards                    oracle
//!      |---- Prepare(ticket) --->| log the writes          |
//!      |---- Watch(ticket) ----->| if it is serializable   |
//!      |<------------------------|                         |
//!      |---- Decision(ticket) ---------------------------->| check, stamp and log, in one step
//!      |<--------------------------------------------------|
//!      |---- Finish ------------>| stamp and unlock        |
//! ```
//!
//! The decision is asked for only once every prepare has been answered. A reader that passed one of
//! the rows before that had its snapshot already, so the commit is above it. A later reader meets the
//! prepared row, and asks the oracle.
//!
//! A transaction's *premises* must hold at its commit timestamp: that its writes suit the schema, and
//! if it is serializable, that what it read has not changed. The oracle refuses to stamp it in another
//! epoch, or after its [watches](crate::watches) have run out. It is then checked again, and asks again.
//!
//! A blind transaction takes the same steps in batches, and prepares as it writes.

use std::mem;
use std::pin::pin;
use std::time::Duration;

use base::{SharedCell, Timestamp};
use futures_util::future::{try_join, try_join_all};
use oracle::{CatalogEpoch, Decision, Stamp, Ticket, Unavailable, Verdict};
use protocol::{Outcome, Prepare, Prepared, Reads, Refusal, WriteBasis};

use crate::coordinator::locked_timeout;
use crate::ending::Phase;
use crate::read_set::table_tombstones_of;
use crate::refresh::ReadTracker;
use crate::scatter::tell_all;
use crate::watches::Watches;
use crate::{Interruption, Isolation, Transaction, TxnError};

/// How often a commit is asked for, if the oracle finds its premises out of date each time.
const MAX_ATTEMPTS: u32 = 16;
/// How long a transaction that awaits the oracle is kept alive. With the time that shards then take
/// to give it up and to find the primary, this comes to about [`locked_timeout`].
pub(crate) const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_millis(400);

/// What a transaction changed, which decides whether its commit starts an epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    Rows,
    Catalog,
}

/// A commit under way: all that the oracle is to be told.
struct Commit {
    decision: Decision,
    /// Boxed, so that a plain commit stays a small future.
    watches: Option<Box<Watches>>,
}

/// Takes in one shard's answer to its prepare.
pub(crate) fn note_prepared(decision: &mut Decision, prepared: Prepared) {
    let Prepared {
        latest_seen,
        logged,
        watchers,
    } = prepared;
    decision.above = decision.above.max(latest_seen);
    if !base::planted!("decide-without-positions") {
        decision.positions.push(logged);
    }
    decision.watchers.extend(watchers);
}

/// What the oracle's last word means: for the shards, unless it settles nothing, and for the client.
pub(crate) fn outcome_of(
    recorded: Result<oracle::Outcome, Unavailable>,
) -> (Option<Outcome>, Result<Timestamp, TxnError>) {
    let reason = match recorded {
        Ok(oracle::Outcome::Committed(at)) => return (Some(Outcome::Committed(at)), Ok(at)),
        Ok(oracle::Outcome::Aborted) => TxnError::Interrupted(Interruption::LocksLost),
        Ok(oracle::Outcome::Invalidated) => TxnError::Invalidated,
        Ok(oracle::Outcome::Forgotten) | Err(Unavailable) => {
            base::rare!("txn: the outcome is unknown");
            return (None, Err(TxnError::OutcomeUnknown));
        }
    };
    base::rare!("txn: a commit loses to an abort");
    (Some(Outcome::Aborted), Err(reason))
}

impl Commit {
    fn request(&self) -> Decision {
        Decision {
            reads: self.watches.as_deref().map(Watches::conditions),
            ..self.decision.clone()
        }
    }
}

impl Transaction {
    /// Returns the commit timestamp, or `None` if no row was changed. It heeds no change of schema.
    pub async fn commit(self) -> Result<Option<Timestamp>, TxnError> {
        self.commit_checked(async |_| Ok(())).await
    }

    /// Commits, unless the schema has changed since it began and `check` objects. That is given a
    /// transaction whose snapshot is in the epoch of the commit, and may be called more than once.
    ///
    /// One that itself changes the catalog is never checked, and must lock what it relies on.
    pub async fn commit_checked<E: From<TxnError>>(
        mut self,
        check: impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<Option<Timestamp>, E> {
        self.check_settled()?;
        if !self.has_changed_rows {
            if (self.reads_to_check()).is_some_and(|it| it.borrow().read_set.has_seen_past_snapshot)
            {
                Box::pin(self.verify_now()).await?;
            }
            if self.has_row_locks && !base::planted!("commit-lost-locks") {
                // Nothing need be logged, but its client must not think that it held them all along.
                Box::pin(self.let_go()).await?;
            }
            return Ok(None);
        }
        if self.has_logged_changes() {
            Box::pin(self.write_change_log()).await?;
        }
        if let Some(locks) = self.company.guards() {
            Box::pin(self.take_up(locks)).await?;
        }
        let ticket = self.take_ticket().await?;
        let mut commit = self.begin_commit(ticket);
        if base::planted!("decide-beside-the-prepares") && self.reach == Reach::Rows {
            drop(self.shared.oracle.decide(commit.request()));
        }
        match self.take_reads() {
            None => self.prepare(&mut commit).await?,
            Some(reads) => Box::pin(self.prepare_and_watch(&mut commit, reads)).await?,
        }
        self.decide(commit, check).await.map(Some)
    }

    async fn take_ticket(&self) -> Result<Ticket, TxnError> {
        let (host, oracle) = (&self.shared.host, &self.shared.oracle);
        match oracle.spare_ticket() {
            Some(ticket) => Ok(ticket),
            None => {
                let patience = locked_timeout(oracle);
                let ticket = Box::pin(host.timeout(patience, oracle.ticket())).await;
                Ok(ticket.or(Err(Unavailable))??)
            }
        }
    }

    fn begin_commit(&mut self, ticket: Ticket) -> Commit {
        self.enter(Phase::Preparing);
        let decision = Decision {
            planned: (self.reach == Reach::Rows).then(|| self.first_epoch()),
            changes_catalog: self.reach == Reach::Catalog,
            gap: self.log.gap(),
            ..Decision::new(ticket)
        };
        let watches = None;
        Commit { decision, watches }
    }

    async fn prepare(&self, commit: &mut Commit) -> Result<(), TxnError> {
        let (txn, ticket) = (self.id, commit.decision.ticket);
        let prepares = self.progress.iter().map(|(slots, progress)| {
            let prepare = Prepare {
                txn,
                ticket,
                progress,
            };
            tell_all(&self.shared.router, slots, prepare)
        });
        let answers = try_join_all(prepares).await?.into_iter().flatten();
        answers.for_each(|prepared| note_prepared(&mut commit.decision, prepared));
        Ok(())
    }

    /// Prepares its locks under its own name as the ticket. Returns what a decision that rests on them must say.
    pub(crate) async fn prepare_as_a_proxy(&mut self) -> Result<Decision, TxnError> {
        let mut commit = self.begin_commit(Ticket(self.id.start()));
        self.prepare(&mut commit).await?;
        Ok(commit.decision)
    }

    /// Gives up those locks, once the oracle would refuse such a decision.
    pub(crate) async fn abort_as_a_proxy(mut self) {
        self.enter(Phase::Deciding);
        let abort = self.shared.oracle.abort(Ticket(self.id.start()));
        if self.await_oracle(abort).await.is_ok() {
            self.enter(Phase::Decided(
                Outcome::Aborted,
                self.shared.oracle.position(),
            ));
        }
    }

    async fn prepare_and_watch(
        &self,
        commit: &mut Commit,
        mut reads: Reads,
    ) -> Result<(), TxnError> {
        // No epoch guards one that changes the catalog, so it must watch the table tombstones too.
        if self.reach == Reach::Catalog {
            reads.keys.extend(table_tombstones_of(&reads).keys);
        }
        let watching = Watches::set(self, commit.decision.ticket, reads);
        let ((), watches) = try_join(self.prepare(commit), watching).await?;
        commit.watches = Some(watches.into());
        Ok(())
    }

    /// Commits a transaction that all of its shards have prepared.
    async fn decide<E: From<TxnError>>(
        &mut self,
        mut commit: Commit,
        check: impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<Timestamp, E> {
        if self.may_have_old_plans(self.shared.oracle.likely_catalog()) {
            // The oracle would refuse it as it stands, or cannot tell that it is out of date.
            let checked = async {
                self.check_plans(&mut commit, self.now().await?, &check)
                    .await
            };
            Box::pin(checked).await?;
        }
        self.enter(Phase::Deciding);
        let verdict = self.shared.oracle.decide(commit.request());
        let (outcome, failure) = match self.await_oracle(verdict).await {
            Ok(Verdict::Decided(outcome)) => (Ok(outcome), None),
            refused => Box::pin(self.decide_again(&mut commit, refused, &check)).await,
        };
        let (outcome, committed) = outcome_of(outcome);
        let Some(outcome) = outcome else {
            return Ok(committed?);
        };
        // Dropping the transaction tells its shards.
        self.enter(Phase::Decided(outcome, self.shared.oracle.position()));
        committed.map_err(|reason| failure.unwrap_or(reason.into()))
    }

    /// Renews its premises and asks again, until the oracle has a record. Returns that, and why an
    /// abort was asked for if one was.
    async fn decide_again<E: From<TxnError>>(
        &self,
        commit: &mut Commit,
        mut verdict: Result<Verdict, Unavailable>,
        check: &impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> (Result<oracle::Outcome, Unavailable>, Option<E>) {
        let (oracle, mut attempts) = (&self.shared.oracle, 1);
        let failure = loop {
            let renewed = match (verdict, &mut commit.watches) {
                (Err(unavailable), _) => return (Err(unavailable), None),
                (Ok(Verdict::Decided(outcome)), _) => return (Ok(outcome), None),
                (Ok(Verdict::OtherEpoch(stamp)), _) if attempts < MAX_ATTEMPTS => {
                    base::rare!("txn: the oracle finds a commit planned for another epoch");
                    self.check_plans(commit, stamp, check).await
                }
                (Ok(Verdict::PastDeadline), Some(watches)) if attempts < MAX_ATTEMPTS => {
                    base::rare!("txn: the oracle finds that a commit's watches have run out");
                    watches.renew(self).await.map_err(E::from)
                }
                (Ok(_), _) => Err(TxnError::Invalidated.into()),
            };
            if let Err(failure) = renewed {
                break failure;
            }
            attempts += 1;
            verdict = self.await_oracle(oracle.decide(commit.request())).await;
        };
        // A refusal is no record, and only a record ends a transaction that has asked to commit.
        let abort = oracle.abort(commit.decision.ticket);
        (self.await_oracle(abort).await, Some(failure))
    }

    /// It may be only this coordinator that cannot reach the oracle. So after a while it stops keeping
    /// the transaction alive, and its shards ask the oracle themselves and free its rows.
    async fn await_oracle<T>(&self, answer: impl Future<Output = T>) -> T {
        let (shared, mut answer) = (&self.shared, pin!(answer));
        if let Ok(answer) = shared.host.timeout(KEEP_ALIVE_TIMEOUT, &mut answer).await {
            return answer;
        }
        let enlisted = shared.writers.borrow_mut().remove_entry(&self.id);
        let answer = answer.await;
        shared.writers.borrow_mut().extend(enlisted);
        answer
    }

    fn may_have_old_plans(&self, epoch: CatalogEpoch) -> bool {
        self.reach == Reach::Rows && (epoch != self.first_epoch() || self.has_imported_snapshot())
    }

    /// Has the commit planned for the epoch of `stamp`, if all that it has done suits that.
    async fn check_plans<E: From<TxnError>>(
        &self,
        commit: &mut Commit,
        stamp: Stamp,
        check: &impl AsyncFn(&Transaction) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.may_have_old_plans(stamp.catalog) {
            check(&Transaction::new(&self.shared, stamp, WriteBasis::Snapshot)).await?;
            if let Some(watches) = &commit.watches {
                (self.verify(&table_tombstones_of(watches.reads()), stamp.timestamp)).await?;
            }
        }
        commit.decision.planned = Some(stamp.catalog);
        Ok(())
    }

    /// Checks the reads of a transaction that wrote nothing, but learned of a row that may be newer
    /// than its snapshot.
    async fn verify_now(&mut self) -> Result<(), TxnError> {
        let Some(mut reads) = self.take_reads() else {
            return Ok(());
        };
        let now = self.shared.oracle.now().await?;
        if self.reach == Reach::Catalog || self.may_have_old_plans(now.catalog) {
            reads.keys.extend(table_tombstones_of(&reads).keys);
        }
        self.verify(&reads, now.timestamp).await
    }

    /// The read set, if the commit depends on it.
    pub(crate) fn reads_to_check(&self) -> Option<&SharedCell<ReadTracker>> {
        let read_tracker = self.snapshot.read_tracker.as_deref();
        read_tracker.filter(|_| self.isolation == Isolation::Serializable)
    }

    fn take_reads(&mut self) -> Option<Reads> {
        self.end_all_peeks();
        let read_set = mem::take(&mut self.reads_to_check()?.borrow_mut().read_set);
        read_set.into_reads(self.snapshot())
    }

    /// Fails unless `reads` would give the same at a later timestamp.
    pub(crate) async fn verify(&self, reads: &Reads, at: Timestamp) -> Result<(), TxnError> {
        (self.shared.router.verify(self.id, reads, at).await).map_err(stale_read)
    }

    pub(crate) async fn now(&self) -> Result<Stamp, TxnError> {
        Ok((self.shared.while_holding_locks(self.shared.oracle.now())).await?)
    }
}

/// What a shard's refusal means, if it was asked to check a read.
pub(crate) fn stale_read(refusal: Refusal) -> TxnError {
    match refusal {
        Refusal::Conflict(key) => TxnError::StaleRead(key),
        other => other.into(),
    }
}
