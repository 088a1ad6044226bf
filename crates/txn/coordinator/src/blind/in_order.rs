//! Commits a blind transaction a statement at a time, in a task of its own, so that it can wait for locks.

use std::cell::Cell;
use std::mem;
use std::pin::pin;
use std::time::Duration;

use base::Instant;
use base::waiting::observed_by;
use futures_lite::future::or;
use protocol::{WriteBasis, Written};

use crate::transaction::promises::Marks;
use crate::write_set::job::{Job, Queued};
use crate::write_set::outcome::{WriteSetCommit, WriteSetError, refuse_new_schema};
use crate::write_set::{WriteSet, echo_in};
use crate::{CancelFlag, Coordinator, Transaction, TxnError};

/// No statement's timer runs here. So one that has a timeout soon goes on to wait as an ordinary transaction.
const MAX_UNTIMED_WAIT: Duration = Duration::from_millis(50);

impl Coordinator {
    /// Takes over one that could not be committed at once, and has left no trace.
    pub(super) fn run_in_order(&self, mut queued: Queued, deadline: Instant) {
        let coordinator = self.clone();
        self.0.host.spawn(async move {
            let observer = queued.job.observer.take();
            let commit = coordinator.commit_in_order(&mut queued.job, deadline);
            let outcome = observed_by(observer, pin!(commit)).await;
            queued.answer(outcome);
        });
    }

    async fn commit_in_order(
        &self,
        Job {
            write_set,
            timeouts,
            ..
        }: &mut Job,
        deadline: Instant,
    ) -> Result<WriteSetCommit, WriteSetError> {
        base::rare!("txn: a blind transaction is run in order");
        let deadline = match timeouts.at_most {
            Some(_) => deadline.min(self.0.host.now() + MAX_UNTIMED_WAIT),
            None => deadline,
        };
        let cancel = &timeouts.cancel;
        let beginning = self.before(deadline, cancel, self.begin_in_order(write_set));
        let mut transaction = beginning.await??;
        let _running = cancel.note_running(transaction.id());
        let writing = write_in_order(&mut transaction, write_set);
        let written = self.before(deadline, cancel, writing).await??;
        let has_other_epoch = Cell::new(false);
        let committed = transaction.commit_checked(async |at_commit| {
            has_other_epoch.set(at_commit.catalog_epoch() != write_set.catalog);
            refuse_new_schema()
        });
        let echoes = || written.into_iter().filter_map(echo_in).collect();
        match committed.await {
            Ok(Some(timestamp)) => Ok(WriteSetCommit {
                timestamp,
                echoes: echoes(),
            }),
            Err(TxnError::OutcomeUnknown) => Err(WriteSetError::OutcomeUnknown(echoes())),
            Err(_) if has_other_epoch.get() => Err(WriteSetError::OtherEpoch),
            Ok(None) | Err(_) => Err(WriteSetError::NeedsSnapshot),
        }
    }

    /// An error is confirmed by no commit, so it rests on a fresh timestamp: that checks the
    /// schema, and makes each leader show by its lease that it is not out of date.
    async fn begin_in_order(&self, write_set: &WriteSet) -> Result<Transaction, WriteSetError> {
        let start = self.0.oracle.now().await.ok();
        let start = start.ok_or(WriteSetError::NeedsSnapshot)?;
        if start.catalog != write_set.catalog {
            return Err(WriteSetError::OtherEpoch);
        }
        let mut transaction = Transaction::new(&self.0, start, WriteBasis::Blind);
        (transaction.log, transaction.marks) = (write_set.log.clone(), Marks::Unbegun);
        Ok(transaction)
    }

    pub(super) async fn before<F: Future>(
        &self,
        deadline: Instant,
        cancel: &CancelFlag,
        work: F,
    ) -> Result<F::Output, WriteSetError> {
        let expiry = async {
            or(self.0.host.sleep_until(deadline), cancel.raised()).await;
            Err(WriteSetError::TimedOut)
        };
        or(async { Ok(work.await) }, expiry).await
    }
}

async fn write_in_order(
    transaction: &mut Transaction,
    write_set: &mut WriteSet,
) -> Result<Vec<Written>, WriteSetError> {
    let mut written = Vec::new();
    for (place, changes) in mem::take(&mut write_set.rounds).into_iter().enumerate() {
        match transaction.write(changes).await {
            Ok(answers) => written.extend(answers),
            Err(error @ (TxnError::Sql(_) | TxnError::Duplicate(_))) => {
                return Err(WriteSetError::Round(place, error));
            }
            Err(_) => return Err(WriteSetError::NeedsSnapshot),
        }
    }
    Ok(written)
}
