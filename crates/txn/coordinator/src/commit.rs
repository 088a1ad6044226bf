//! Commits a [`Transaction`]: gets a promise from each shard at which it has locks, and validates it
//! whenever the [commit machine](commit_machine) asks.
//!
//! A transaction's *premises* must hold at its commit timestamp: that its writes suit the schema, and
//! if it is serializable, that what it read has not changed. The oracle refuses to stamp it in another
//! epoch, or after its [watches](crate::watches) have run out. It is then checked again, and asks again.

use std::mem;
use std::pin::pin;

use base::{SharedCell, Timestamp};
use commit_machine::{Action, Commit, Doubt, Ending, Event, Premises, Promise, Terms};
use futures_util::future::try_join;
use oracle::{CatalogEpoch, Stamp, Ticket, Unavailable};
use protocol::{Reads, WriteBasis};

use crate::commit_driver::{CommitOwner, KEEP_ALIVE_TIMEOUT, ask_to_commit, drive, prepare};
use crate::coordinator::locked_timeout;
use crate::error::stale_read;
use crate::read_set::table_tombstones_of;
use crate::snapshot::read_tracker::ReadTracker;
use crate::transaction::parts::Reach;
use crate::transaction::promises::Promises;
use crate::watches::Watches;
use crate::{Interruption, Isolation, Transaction, TxnError};

/// A transaction that has a ticket. Dropping this tells its shards as much as may be said by then.
pub(crate) struct Committing<'a> {
    txn: &'a Transaction,
    pub commit: Commit,
}

/// The same with all that it needs to validate its premises.
struct Validator<'a, Check, E> {
    committing: Committing<'a>,
    /// Present if it is serializable, and has read anything. Boxed, so that a plain commit stays a small future.
    watches: Option<Box<Watches>>,
    /// See [`Transaction::commit_checked`].
    check: Check,
    /// Why it gave up, if it has.
    failure: Option<E>,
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
        if self.xid.get().is_some() {
            Box::pin(self.retire_xid()).await?;
        }
        if !self.has_changed_rows {
            self.end_unchanged().await?;
            return Ok(None);
        }
        if !base::planted!("commit-while-stale") {
            self.check_fresh()?;
        }
        if self.has_logged_changes() {
            Box::pin(self.write_change_log()).await?;
        }
        if let Some(locks) = self.company.guards() {
            Box::pin(self.take_up(locks)).await?;
        }
        let promises = self.take_promises();
        let is_awaited = promises.as_ref().is_some_and(|it| it.is_awaited());
        if is_awaited {
            self.shared.host.stay_awake();
        }
        let ticket = match &promises {
            Some(promises) => promises.ticket,
            None => self.take_ticket().await?,
        };
        let reads = self.take_reads();
        let terms = self.terms();
        let mut owner = Validator {
            committing: Committing::new(&self, Commit::new(self.id, ticket, terms)),
            watches: None,
            check,
            failure: None,
        };
        if base::planted!("decide-beside-the-prepares") && self.reach == Reach::Rows {
            drop(ask_to_commit(&self.shared.oracle, &owner.committing.commit));
        }
        let action = match (reads, promises) {
            (None, Some(promises)) => owner.committing.accept(*promises),
            (None, None) => owner.committing.prepare().await?,
            (Some(reads), _) => Box::pin(owner.prepare_and_watch(reads)).await?,
        };
        let reason = match drive(&self.shared.oracle, &mut owner, action).await {
            Ending::Committed(at) => {
                self.xid.get().inspect(|it| it.note_removed());
                drop(owner);
                if is_awaited {
                    // A whole queue waits for the shards to be told, and only one client for its answer.
                    Box::pin(self.shared.host.after_sending()).await;
                }
                return Ok(Some(at));
            }
            Ending::Unknown => return Err(TxnError::OutcomeUnknown.into()),
            Ending::Aborted => TxnError::Interrupted(Interruption::LocksLost),
            Ending::Invalidated => TxnError::Invalidated,
        };
        Err(owner.failure.take().unwrap_or(reason.into()))
    }

    /// The commit of a transaction that has changed no row.
    async fn end_unchanged(&mut self) -> Result<(), TxnError> {
        if (self.reads_to_check()).is_some_and(|it| it.borrow().read_set.has_seen_past_snapshot) {
            Box::pin(self.verify_now()).await?;
        }
        if self.has_row_locks && !base::planted!("commit-lost-locks") {
            // Nothing need be logged, but its client must not think that it held them all along.
            Box::pin(self.let_go()).await?;
        }
        Ok(())
    }

    fn terms(&self) -> Terms {
        Terms {
            planned: (self.reach == Reach::Rows).then(|| self.first_epoch()),
            changes_catalog: self.reach == Reach::Catalog,
            gap: self.log.gap(),
        }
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

    fn may_have_old_plans(&self, epoch: CatalogEpoch) -> bool {
        self.reach == Reach::Rows && (epoch != self.first_epoch() || self.has_imported_snapshot())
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

impl<'a> Committing<'a> {
    pub fn new(txn: &'a Transaction, commit: Commit) -> Self {
        Self { txn, commit }
    }

    /// Gets a promise from every shard at which it has locks, and returns the action that follows.
    pub async fn prepare(&mut self) -> Result<Action, TxnError> {
        let txn = self.txn;
        Ok(prepare(&txn.shared.router, self, txn.progress.iter()).await?)
    }

    /// The same, given the promises that came with the answers to its writes.
    fn accept(&mut self, promises: Promises) -> Action {
        let Self { txn, commit } = self;
        let mut action = commit.await_promises(txn.progress.iter().map(|(slots, _)| slots));
        for (slots, mark) in promises.into_marks() {
            action = commit.step(Event::Promised(slots, Promise::Carried(mark)));
        }
        action
    }
}

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        self.txn.delist(self.commit.finish());
    }
}

impl CommitOwner for Committing<'_> {
    fn with_commit<T>(&mut self, work: impl FnOnce(&mut Commit) -> T) -> T {
        work(&mut self.commit)
    }

    async fn await_oracle(&self, answer: impl Future<Output = Event>) -> Event {
        let (shared, mut answer) = (&self.txn.shared, pin!(answer));
        if let Ok(answer) = shared.host.timeout(KEEP_ALIVE_TIMEOUT, &mut answer).await {
            return answer;
        }
        let enlisted = shared.writers.borrow_mut().remove_entry(&self.txn.id);
        let answer = answer.await;
        shared.writers.borrow_mut().extend(enlisted);
        answer
    }
}

impl<Check: AsyncFn(&Transaction) -> Result<(), E>, E: From<TxnError>> Validator<'_, Check, E> {
    async fn prepare_and_watch(&mut self, mut reads: Reads) -> Result<Action, TxnError> {
        let Committing { txn, commit } = &self.committing;
        // No epoch guards one that changes the catalog, so it must watch the table tombstones too.
        if txn.reach == Reach::Catalog {
            reads.keys.extend(table_tombstones_of(&reads).keys);
        }
        let watching = Watches::set(txn, commit.ticket(), reads);
        let (action, watches) = try_join(self.committing.prepare(), watching).await?;
        self.watches = Some(watches.into());
        Ok(action)
    }

    /// Makes its premises hold again. Returns the epoch that its plans now suit, if it has checked those.
    async fn dispel(&mut self, doubt: Doubt) -> Result<Option<CatalogEpoch>, E> {
        let txn = self.committing.txn;
        let stamp = match doubt {
            Doubt::Unasked => txn.now().await?,
            Doubt::OtherEpoch(stamp) => {
                base::rare!("txn: the oracle finds a commit planned for another epoch");
                stamp
            }
            Doubt::PastDeadline => {
                base::rare!("txn: the oracle finds that a commit's watches have run out");
                let watches = self.watches.as_mut().ok_or(TxnError::Invalidated)?;
                watches.renew(txn).await?;
                return Ok(None);
            }
        };
        if txn.may_have_old_plans(stamp.catalog) {
            (self.check)(&Transaction::new(&txn.shared, stamp, WriteBasis::Snapshot)).await?;
            if let Some(watches) = &self.watches {
                (txn.verify(&table_tombstones_of(watches.reads()), stamp.timestamp)).await?;
            }
        }
        Ok(Some(stamp.catalog))
    }
}

impl<Check: AsyncFn(&Transaction) -> Result<(), E>, E: From<TxnError>> CommitOwner
    for Validator<'_, Check, E>
{
    fn with_commit<T>(&mut self, work: impl FnOnce(&mut Commit) -> T) -> T {
        self.committing.with_commit(work)
    }

    async fn prepare_after_all(&mut self) -> Option<Action> {
        let action = self.committing.prepare().await;
        action.map_err(|it| self.failure = Some(it.into())).ok()
    }

    async fn validate(&mut self, doubt: Doubt) -> Option<Premises> {
        let txn = self.committing.txn;
        // With old plans, the oracle would refuse it as it stands, or cannot tell that it is out of date.
        let is_sound =
            doubt == Doubt::Unasked && !txn.may_have_old_plans(txn.shared.oracle.likely_catalog());
        let epoch = match is_sound {
            true => Ok(None),
            false => Box::pin(self.dispel(doubt)).await,
        };
        Some(Premises {
            epoch: epoch.map_err(|it| self.failure = Some(it)).ok()?,
            reads: self.watches.as_deref().map(Watches::conditions),
        })
    }

    fn await_oracle(&self, answer: impl Future<Output = Event>) -> impl Future<Output = Event> {
        self.committing.await_oracle(answer)
    }
}
