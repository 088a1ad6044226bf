//! The one place where a session is taken back: for a retry, to a savepoint, or by a rollback.
//!
//! [`Session::restore`] takes the session and its [`SessionState`] apart with no `..`, so a new field
//! does not compile until its fate in each kind of [`Undo`] has been decided.
//!
//! A *retry* is unseen, so it undoes all that it can. A rollback is one that the client knows of,
//! and leaves what PostgreSQL's does, such as `currval` and prepared statements.

use std::rc::Rc;

use catalog_store::{Draft, Preparations};
use coordinator::Transaction;

use super::guess::Guess;
use super::saved::Saved;
use super::savepoint_stack::Savepoints;
use super::speculation::SpeculationState;
use super::statements::Statements;
use super::{Block, Session};
use crate::effects::Mark;
use crate::execute::{Deferred, LogPlace, SavedCalls, Sequences};
use crate::replication::SlotPositions;
use crate::variables::Variables;
use crate::{Cause, Failure, SessionState};

/// How far back to go, and why.
#[derive(Clone, Copy)]
pub enum Undo<'a> {
    RetryStatement(&'a StatementStart),
    /// To the savepoint that was set with this state.
    Savepoint(&'a Saved),
    RetryTransaction(&'a Checkpoint, Cause),
    Rollback,
}

/// A session as it was before a statement that may be retried.
pub struct StatementStart {
    saved: Saved,
    effects: Mark,
    calls: SavedCalls,
    client_cursors: Option<LogPlace>,
    notices: usize,
    sequences: Rc<Sequences>,
}

/// A session as it was before a transaction took its snapshot.
pub struct Checkpoint {
    block: Block,
    statements: Statements,
    savepoints: Savepoints,
    variables: Variables,
    sequences: Rc<Sequences>,
    preparations: Preparations,
    /// A `LISTEN` takes no snapshot, and so may come before the checkpoint.
    deferred: Deferred,
    calls: SavedCalls,
}

impl StatementStart {
    pub fn into_draft(self) -> Draft {
        self.saved.draft
    }
}

impl Checkpoint {
    /// Whether going back to it would leave some statement of the transaction as it was prepared.
    pub fn follows_a_preparation(&self) -> bool {
        !self.preparations.is_empty()
    }
}

impl Session {
    /// `None` once data has been touched: there is no going back to the middle of a transaction.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let is_untouched = !self.has_transaction() && !self.is_provisional();
        is_untouched.then(|| Checkpoint {
            block: self.state.block,
            statements: self.state.statements.clone(),
            savepoints: self.state.savepoints.clone(),
            variables: self.session_state.variables.clone(),
            sequences: self.session_state.sequences.borrow().clone(),
            preparations: self.session_state.draft.borrow().preparations().clone(),
            deferred: self.session_state.deferred.borrow().clone(),
            calls: self.session_state.calls.save(),
        })
    }

    /// The state for a savepoint that is about to be set.
    pub(super) fn save_for_savepoint(&mut self) -> Saved {
        self.session_state.calls.client_cursors.settle_held();
        let saved = Saved {
            savepoints: self.state.savepoints.len() + 1,
            ..self.session_state.save()
        };
        self.state.savepoints.note_set(saved.number);
        saved
    }

    /// Puts back all that the session itself keeps. Within a transaction, whoever calls this also
    /// has the shards undo their part, which must be waited for.
    pub(super) fn restore(&mut self, undo: Undo<'_>) {
        let Self {
            session_state,
            state:
                super::State {
                    block,
                    statements,
                    savepoints,
                },
            transaction,
            recovery,
            cursors,
            speculation_state,
            guess,
            batch,
            redraws: _,
            was_alone_in_a_wave: _,
            predecessor,
            first_run,
            // The connection takes these straight after the commit that brought them.
            echoes: _,
            // These last as long as the connection.
            engine: _,
            cancel: _,
            _occupant,
        } = self;
        *batch = None;
        match undo {
            // A running statement can reach only the `SessionState`.
            Undo::RetryStatement(_) => {}
            Undo::Savepoint(saved) => {
                savepoints.truncate(saved.savepoints);
            }
            Undo::RetryTransaction(checkpoint, cause) => {
                cursors.close_all();
                *recovery = None;
                let mut failed = transaction.take();
                *first_run = (failed.as_ref().map(Transaction::first_run)).or(*first_run);
                if cause == Cause::Deadlock {
                    failed.iter_mut().for_each(Transaction::release);
                }
                let has_lost_a_race = matches!(cause, Cause::Conflict | Cause::Deadlock);
                *predecessor = failed.filter(|_| has_lost_a_race).map(Into::into);
                guess.rewind(speculation_state.is_provisional());
                speculation_state.rewind();
                *block = checkpoint.block;
                *statements = checkpoint.statements.clone();
                *savepoints = checkpoint.savepoints.clone();
            }
            Undo::Rollback => {
                cursors.close_all();
                (*recovery, *transaction) = (None, None);
                (*predecessor, *first_run) = (None, None);
                (*guess, *speculation_state) = (Guess::Allowed, SpeculationState::Open);
                *block = Block::Idle;
                savepoints.clear();
                session_state.effects.clear();
            }
        }
        session_state.restore(undo);
    }
}

impl SessionState {
    /// For a savepoint that is about to be set, by the client or by a routine.
    pub(crate) fn save(&self) -> Saved {
        let last = &mut self.watches.borrow_mut().last_savepoint;
        last.0 += 1;
        Saved {
            number: *last,
            savepoints: 0,
            variables: self.variables.clone(),
            deferred: self.deferred.borrow().clone(),
            draft: self.draft.borrow_mut().clone(),
            slots: self.replication.positions(),
        }
    }

    pub(crate) fn save_for_statement(&self) -> StatementStart {
        StatementStart {
            saved: self.save(),
            effects: self.effects.mark(),
            calls: self.calls.save(),
            client_cursors: self.calls.client_cursors.place(),
            notices: self.notices.count(),
            sequences: self.sequences.borrow().clone(),
        }
    }

    /// Whether all that a statement has done since its `start` can be undone.
    pub(crate) fn may_retry(&self, start: &StatementStart) -> bool {
        self.effects.allow_statement_retry(&start.effects)
            && start.calls.can_be_restored()
            && start.client_cursors.iter().all(LogPlace::can_be_restored)
    }

    /// The same, and a second run at the same snapshot would give the same result.
    pub(crate) fn may_repeat(&self, start: &StatementStart) -> bool {
        self.may_retry(start) && self.effects.allow_statement_repeat(&start.effects)
    }

    /// Whether it has taken locks for its session.
    pub(crate) fn has_taken_locks_since(&self, start: &StatementStart) -> bool {
        (self.effects.session_locks_since(&start.effects).next()).is_some()
    }

    /// The part of [`Undo::RetryStatement`] that must be waited for.
    pub(crate) async fn give_back_locks_since(
        &self,
        start: &StatementStart,
    ) -> Result<(), Failure> {
        (self.give_back_locks(self.effects.session_locks_since(&start.effects))).await
    }

    pub(crate) fn restore(&self, undo: Undo<'_>) {
        let Self {
            variables,
            sequences,
            draws,
            blind_draws,
            replanning: _,
            deferred: _,
            draft: _,
            watches: _,
            calls: _,
            replication: _,
            notices,
            listener: _,
            // Nothing takes these back.
            unsolicited: _,
            // No rollback undoes these. `effects` knows when that forbids a retry.
            locks: _,
            locks_charge: _,
            last_commit: _,
            effects: _,
            // An entry lives as long as its cursor.
            declared: _,
            // These are set afresh for each block, transaction or statement.
            block_time: _,
            statement_time: _,
            clearance: _,
            temporary_owners: _,
            is_in_block: _,
            began_read_only: _,
            arrival: _,
            stores_in_use: _,
            has_read_clock: _,
            shield: _,
            // These are fixed at login.
            login: _,
            database: _,
            database_oid: _,
            generation: _,
            connection_id: _,
            placement: _,
            activity: _,
        } = self;
        self.restore_subtransactional(&undo);
        self.restore_positions(undo);
        match undo {
            Undo::RetryStatement(start) => {
                variables.become_again(&start.saved.variables);
                notices.truncate(start.notices);
                *sequences.borrow_mut() = start.sequences.clone();
            }
            Undo::Savepoint(saved) => {
                variables.go_back_to(&saved.variables);
            }
            Undo::RetryTransaction(checkpoint, _) => {
                variables.become_again(&checkpoint.variables);
                notices.truncate(0);
                *sequences.borrow_mut() = checkpoint.sequences.clone();
                draws.borrow_mut().take_back();
            }
            Undo::Rollback => {
                variables.roll_back();
                draws.take();
                blind_draws.take();
            }
        }
    }

    /// The part of that which concerns routines' cursors, and replication slots.
    fn restore_positions(&self, undo: Undo<'_>) {
        match undo {
            Undo::RetryStatement(start) => {
                self.calls.restore(&start.calls);
                start.client_cursors.iter().for_each(LogPlace::restore);
                self.replication.go_back_to(&start.saved.slots);
            }
            Undo::Savepoint(saved) => {
                self.calls.close_cursors_since(saved.number);
                self.calls.client_cursors.settle_held();
                self.replication.go_back_to(&saved.slots);
            }
            Undo::RetryTransaction(checkpoint, _) => {
                self.calls.restore(&checkpoint.calls);
                self.replication.go_back_to(&SlotPositions::default());
            }
            Undo::Rollback => {
                self.calls.close_cursors();
                self.calls.client_cursors.settle_held();
                self.replication.abandon();
            }
        }
    }

    /// The part which a retry undoes just as a rollback does.
    fn restore_subtransactional(&self, undo: &Undo<'_>) {
        match *undo {
            Undo::RetryStatement(StatementStart { saved, .. }) | Undo::Savepoint(saved) => {
                *self.deferred.borrow_mut() = saved.deferred.clone();
                self.draft.borrow_mut().go_back_to(&saved.draft);
                self.watches.borrow_mut().go_back_to(saved.number);
            }
            Undo::RetryTransaction(..) | Undo::Rollback => {
                self.deferred.take();
                self.draft.borrow_mut().end();
                self.listener.roll_back();
                self.watches.borrow_mut().clear();
            }
        }
        if let Undo::Rollback = undo {
            self.replanning.end();
        }
        if let Undo::RetryTransaction(checkpoint, _) = undo {
            self.deferred.replace(checkpoint.deferred.clone());
            (self.draft.borrow_mut()).keep_preparations(&checkpoint.preparations);
            self.watches.borrow_mut().last_savepoint = checkpoint.savepoints.last_set();
        }
    }
}
