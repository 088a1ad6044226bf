//! SAVEPOINT, RELEASE and ROLLBACK TO, and what an error does to a block that has savepoints.
//!
//! As in PostgreSQL, an error at once gives up what was locked since the innermost savepoint, so
//! that nobody waits for a client that has yet to roll back. Its client is told without waiting for
//! that: the transaction is *recovered* in the background, and ROLLBACK TO takes it back.

use std::rc::Rc;

use coordinator::{Transaction, TxnError};
use futures_lite::future::or;
use tokio::sync::oneshot;
use types::{SqlError, SqlState};

use super::restore::Undo;
use super::savepoint_stack::{Savepoint, Shortage};
use super::{Block, Session};
use crate::execute::SavepointNumber;
use crate::{Described, Failure};
use parser::ast::{SessionStatement, Statement};

/// The most savepoints that are in force at once. Some drivers never release theirs.
const MAX_SAVEPOINTS: usize = 250_000;

/// Where the transaction of a failed block is.
pub enum Recovery {
    /// Dropping this rolls it back.
    UnderWay(oneshot::Receiver<Result<Transaction, TxnError>>),
    Lost(TxnError),
}

impl Session {
    /// About how much memory its variables, savepoints and old definitions take. Its connection
    /// is charged for that.
    pub fn held_bytes(&self) -> usize {
        self.session_state.variables.bytes_apart_from(None)
            + self.state.savepoints.held_bytes()
            + self.session_state.draft.borrow().kept_bytes()
            + self.cursors.definition_bytes()
    }

    /// Called after [`fail`](Self::fail), with the error of which the client is being told.
    pub fn note_failure(&mut self, error: &SqlError) {
        if self.state.block == Block::Failed && error.state == SqlState::OUT_OF_MEMORY {
            let (error, refused) = (error.clone(), None);
            (self.state.savepoints.shortage).get_or_insert(Rc::new(Shortage { error, refused }));
        }
    }

    /// Passes on the error for which a statement could not be prepared or bound. A SAVEPOINT that
    /// there was no room for is then as refused as if it had been run.
    pub fn note_refusal(&mut self, statement: &Described, error: SqlError) -> SqlError {
        let lacks = [SqlState::OUT_OF_MEMORY, SqlState::PROGRAM_LIMIT_EXCEEDED];
        match statement.prepared.as_ref().map(|it| it.statement()) {
            Some(Statement::Session(SessionStatement::Savepoint(name)))
                if self.state.block == Block::Explicit && lacks.contains(&error.state) =>
            {
                self.state.savepoints.refuse(name, error)
            }
            _ => error,
        }
    }

    /// A rollback to this one, or to any before it, closes the portals that are opened now.
    pub fn last_savepoint(&self) -> SavepointNumber {
        self.state.savepoints.last_set()
    }

    pub(super) fn set_savepoint(&mut self, name: &str) -> Result<&'static str, Failure> {
        self.refuse_if_failed()?;
        self.refuse_outside_block("SAVEPOINT")?;
        self.speculation_state.turn_ordinary()?;
        let savepoints = &self.state.savepoints;
        if savepoints.len() >= MAX_SAVEPOINTS {
            let message =
                format!("a transaction cannot have more than {MAX_SAVEPOINTS} savepoints");
            let error = SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
            let error = error.with_hint("Release those that are done with.");
            return Err(self.state.savepoints.refuse(name, error).into());
        }
        let (variables, deferred) = (
            &self.session_state.variables,
            self.session_state.deferred.get_mut(),
        );
        let last = savepoints.stack.last().map(|it| &it.saved);
        let bytes = 2 * size_of::<Savepoint>()
            + name.len()
            + variables.bytes_apart_from(last.map(|it| &it.variables))
            + deferred.bytes_apart_from(last.map(|it| &it.deferred))
            + (self.session_state.draft.borrow_mut()).bytes_apart_from(last.map(|it| &it.draft));
        let total_bytes = savepoints.held_bytes() + bytes;
        let room = self.engine.memory().check(bytes, total_bytes);
        room.map_err(|error| self.state.savepoints.refuse(name, error))?;
        let saved = self.save_for_savepoint();
        Rc::make_mut(&mut self.state.savepoints.stack).push_back(Savepoint {
            name: name.into(),
            saved,
            total_bytes,
        });
        (self.transaction.iter_mut()).for_each(Transaction::set_savepoint);
        Ok("SAVEPOINT")
    }

    pub(super) fn release_savepoint(&mut self, name: &str) -> Result<(), SqlError> {
        self.refuse_if_failed()?;
        self.refuse_outside_block("RELEASE SAVEPOINT")?;
        let depth = self.state.savepoints.depth_of(name)?;
        let stack = Rc::make_mut(&mut self.state.savepoints.stack);
        (self.session_state.variables).restore_access(&stack[depth].saved.variables);
        stack.truncate(depth);
        if let Some(transaction) = &mut self.transaction {
            transaction.release_savepoint(depth);
        }
        Ok(())
    }

    /// Undoes a `READ ONLY` that was set under any savepoint, so that `ROLLBACK AND CHAIN` does not pass it on.
    pub(super) fn end_savepoints_access(&self) {
        if let Some(outermost) = self.state.savepoints.stack.front() {
            (self.session_state.variables).restore_access(&outermost.saved.variables);
        }
    }

    pub(super) async fn roll_back_to(&mut self, name: &str) -> Result<SavepointNumber, Failure> {
        self.refuse_outside_block("ROLLBACK TO SAVEPOINT")?;
        if let Some(shortage) = &self.state.savepoints.shortage
            && shortage.refused.as_deref() == Some(name)
        {
            return Err(shortage.error.clone().into());
        }
        let depth = self.state.savepoints.depth_of(name)?;
        if let Err(error) = self.rewind_transaction(depth).await {
            base::rare!("sql: a transaction is lost, savepoints and all");
            self.transaction = None;
            self.recovery = Some(Recovery::Lost(error.clone()));
            return Err(error.into());
        }
        self.go_back_to(depth);
        self.state.block = Block::Explicit;
        self.state.savepoints.shortage = None;
        Ok(self.state.savepoints.stack[depth].saved.number)
    }

    /// Fails the block, but keeps all that it did before its innermost savepoint.
    pub(super) fn fail_to_savepoint(&mut self) {
        let depth = self.state.savepoints.len() - 1;
        self.go_back_to(depth);
        self.state.block = Block::Failed;
        self.session_state.replication.note_error();
        let Some(mut transaction) = self.transaction.take() else {
            return;
        };
        transaction.forgo_retry();
        let (mut back, recovery) = oneshot::channel();
        self.recovery = Some(Recovery::UnderWay(recovery));
        self.engine.host().spawn(async move {
            let rewinding = async { Some(transaction.roll_back_to(depth).await) };
            let unwanted = async {
                back.closed().await;
                None
            };
            if let Some(outcome) = or(unwanted, rewinding).await {
                let _unwanted = back.send(outcome.map(|()| transaction));
            }
        });
    }

    async fn rewind_transaction(&mut self, depth: usize) -> Result<(), TxnError> {
        match self.recovery.take() {
            Some(Recovery::UnderWay(recovery)) => {
                self.transaction = Some(recovery.await.expect("a recovery runs to its end")?);
            }
            Some(Recovery::Lost(error)) => return Err(error),
            None => {}
        }
        match &mut self.transaction {
            Some(transaction) => transaction.roll_back_to(depth).await,
            None => Ok(()),
        }
    }

    fn go_back_to(&mut self, depth: usize) {
        let saved = self.state.savepoints.stack[depth].saved.clone();
        self.restore(Undo::Savepoint(&saved));
    }

    pub(super) fn refuse_outside_block(&self, name: &str) -> Result<(), SqlError> {
        match self.state.block {
            Block::Explicit | Block::Failed => Ok(()),
            Block::Idle | Block::Implicit => Err(SqlError::new(
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                format!("{name} can only be used in transaction blocks"),
            )),
        }
    }
}
