//! All that happens just before and just after a transaction ends, whichever way it gets there.
//!
//! Three callers commit: [`Session::commit`] for a block, [`Session::commit_pipeline`] for whole
//! transactions that have followed their templates, and a procedure's COMMIT. Each runs the steps here
//! around its own way of storing the rows. So a feature that acts at a commit is added once, in this file.
//!
//! | when | what |
//! |---|---|
//! | before a commit | deferred checks and triggers run, which may write and may fail; notifications are queued, and new channels subscribed to; temporary tables obey their `ON COMMIT`; cursors that need the transaction close |
//! | after a commit | `SET` and `LISTEN` take lasting effect; cursors `WITH HOLD` go on alone; replication slots move |
//! | before a rollback that was asked for | replication slots move, as in PostgreSQL |
//! | after any rollback, or a failed commit | the session is put back by [`Undo::Rollback`](super::Undo), in `restore` |
//!
//! As in `restore`, each step has two halves. That of [`SessionState`] is for what a running statement
//! can reach, and is all that a procedure runs. That of [`Session`] adds what only a client has open.
//!
//! A commit can fail after `before_commit`, and its transaction may then be run again unseen. So whatever
//! that step does must be part of the transaction, or be undone in `restore`.

use base::Timestamp;
use coordinator::Transaction;

use super::{Block, Session};
use crate::execute::Executor;
use crate::{Failure, SessionState};

impl Session {
    /// Ends the block, even if this fails.
    pub(super) async fn before_commit(&mut self) -> Result<(), Failure> {
        self.state.block = Block::Idle;
        self.state.savepoints.clear();
        let executor = self.engine.executor();
        (self.session_state)
            .before_commit(executor, self.transaction.as_mut())
            .await?;
        self.cursors.stop_streaming();
        Ok(())
    }

    /// `timestamp` is `None` if the transaction wrote nothing.
    pub(super) async fn after_commit(&mut self, timestamp: Option<Timestamp>) {
        self.cursors.keep_held();
        (self.predecessor, self.first_run) = (None, None);
        self.session_state.after_commit(timestamp).await;
        self.session_state.effects.clear();
    }
}

impl SessionState {
    /// `txn` is `None` if the transaction has touched no data, or is blind.
    pub(crate) async fn before_commit(
        &self,
        executor: &Executor,
        mut txn: Option<&mut Transaction>,
    ) -> Result<(), Failure> {
        if self.deferred.borrow().has_work() {
            Box::pin(self.do_deferred_work(executor, txn.as_deref_mut())).await?;
        }
        if let Some(txn) = txn.filter(|_| self.draft.borrow().has_temporary()) {
            Box::pin(executor.settle_temporary(self, txn)).await?;
        }
        self.deferred.take();
        self.calls.close_cursors();
        Ok(())
    }

    /// The part of [`before_commit`](Self::before_commit) that can wait for locks.
    pub(super) async fn do_deferred_work(
        &self,
        executor: &Executor,
        mut txn: Option<&mut Transaction>,
    ) -> Result<(), Failure> {
        if let Some(txn) = &mut txn {
            executor.check_deferred(self, *txn).await?;
        }
        // Last, since a deferred trigger may notify, and since others that notify wait from here on.
        let outbox = std::mem::take(self.deferred.borrow_mut().outbox());
        outbox.send(executor, self, txn).await
    }

    /// This cannot fail, since the transaction has committed.
    pub(crate) async fn after_commit(&self, timestamp: Option<Timestamp>) {
        // Later transactions of a pipeline may have had their numbers drawn already.
        if self.blind_draws.borrow().is_empty() {
            (self.activity).close_draws(timestamp.max(self.last_commit.get()));
        }
        self.last_commit.update(|last| timestamp.or(last));
        self.variables.commit();
        self.listener.commit();
        self.draws.take();
        self.replanning.end();
        self.draft.borrow_mut().end();
        self.calls.client_cursors.settle_held();
        self.move_slots().await;
    }

    /// For a transaction that its client or its procedure gives up, and that has not failed.
    pub(crate) async fn before_rollback(&self) {
        self.move_slots_unless_it_failed().await;
    }
}
