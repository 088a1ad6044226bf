//! Commits a blind transaction a statement at a time, in a task of its own, so that it can wait for locks.

use std::cell::Cell;
use std::future::pending;
use std::ops::ControlFlow;
use std::pin::pin;
use std::time::Duration;

use base::waiting::{BRIEF_WAIT, announced, observed_by};
use base::{Instant, Key};
use futures_lite::future::or;
use protocol::{WriteBasis, Written};

use crate::doors::Place;
use crate::doors::rows::exclusive_row;
use crate::transaction::promises::Marks;
use crate::write_set::job::{Job, Queued};
use crate::write_set::outcome::{Timeouts, WriteSetCommit, WriteSetError, refuse_new_schema};
use crate::write_set::{WriteSet, echo_in};
use crate::{CancelFlag, Coordinator, Transaction, TxnError};

/// No statement's timer runs here. So one that has a timeout soon goes on to wait as an ordinary transaction.
const MAX_UNTIMED_WAIT: Duration = Duration::from_millis(50);
/// It must outlast the queue of a whole pool, since those who time out end on the plain route, which is slower still.
const MAX_WAIT_AT_A_DOOR: Duration = Duration::from_secs(60);

/// A place inside the [door](crate::doors::rows) of a row that it has yet to ask for.
struct Reserved {
    row: Key,
    _place: Place,
}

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
        let mut deadline = match timeouts.at_most {
            Some(_) => deadline.min(self.0.host.now() + MAX_UNTIMED_WAIT),
            None => deadline,
        };
        let (cancel, mut crowded) = (
            &timeouts.cancel,
            self.0.row_doors.busiest(&write_set.rounds),
        );
        let (transaction, written, _running) = loop {
            let mut reserved = None;
            if let Some(row) = crowded.take() {
                let began = self.0.host.now();
                reserved = Some(self.wait_at_the_door(row, timeouts).await?);
                deadline = deadline + (self.0.host.now() - began);
            }
            let beginning = self.before(deadline, cancel, self.begin_in_order(write_set));
            let mut transaction = beginning.await??;
            let running = cancel.note_running(transaction.id());
            let writing = self.write_in_order(&mut transaction, write_set, reserved);
            match self.before(deadline, cancel, writing).await?? {
                ControlFlow::Continue(written) => break (transaction, written, running),
                ControlFlow::Break(row) => crowded = Some(row),
            }
        };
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

    async fn wait_at_the_door(
        &self,
        row: Key,
        timeouts: &Timeouts,
    ) -> Result<Reserved, WriteSetError> {
        base::rare!("txn: a blind transaction waits at a row's door");
        let (host, door) = (&self.0.host, self.0.row_doors.of(&row));
        let deadline = host.now() + timeouts.at_most.unwrap_or(MAX_WAIT_AT_A_DOOR);
        let entering = announced(host, door.enter(false));
        let _place = self.before(deadline, &timeouts.cancel, entering).await?;
        Ok(Reserved { row, _place })
    }

    /// Breaks off before a row whose door is full, unless it has waited at a door already.
    async fn write_in_order(
        &self,
        transaction: &mut Transaction,
        write_set: &WriteSet,
        mut reserved: Option<Reserved>,
    ) -> Result<ControlFlow<Key, Vec<Written>>, WriteSetError> {
        let (mut written, has_waited) = (Vec::new(), reserved.is_some());
        for (round, changes) in write_set.rounds.iter().enumerate() {
            let row = exclusive_row(changes).filter(|_| !base::planted!("queue-without-a-bound"));
            let own = reserved.take_if(|it| Some(&it.row) == row);
            let _place = match row
                .filter(|_| own.is_none())
                .map(|it| (it, self.0.row_doors.of(it)))
            {
                Some((row, door)) if door.is_full() && !has_waited => {
                    return Ok(ControlFlow::Break(row.clone()));
                }
                other => other.map(|(_, door)| door.push_in()),
            };
            // Those behind it at the door may not need the row that holds it up here.
            let giving_up = async {
                if reserved.is_some() {
                    self.0.host.sleep(BRIEF_WAIT).await;
                    reserved = None;
                }
                pending().await
            };
            match or(transaction.write(changes.clone()), giving_up).await {
                Ok(answers) => written.extend(answers),
                Err(error @ (TxnError::Sql(_) | TxnError::Duplicate(_))) => {
                    return Err(WriteSetError::Round(round, error));
                }
                Err(_) => return Err(WriteSetError::NeedsSnapshot),
            }
        }
        Ok(ControlFlow::Continue(written))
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
