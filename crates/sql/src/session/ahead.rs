//! Runs a statement without waiting for the oracle, if it names its rows by key.
//!
//! The transaction confirms the guess before it lets any answer through. If the guess is lost, the
//! client has been sent nothing, and the statement is simply run again.

use std::mem;

use plan::Keyed;
use syntax::ast::Statement;
use txn::{Isolation, Transaction, Verdict};

use super::{Block, Session};
use crate::catalog::shared_epoch;
use crate::execute::Parameters;
use crate::{CommandTag, Failure, Invocation, Origin, Prepared, RowSink};

/// What the client has sent behind the running statement, in the same batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookahead {
    /// Further statements, which may include a COMMIT.
    Statements,
    /// The end of the batch, where an implicit block commits.
    Sync,
    /// The client waits for the answer, and leaves any block open.
    Flush,
}

impl Session {
    /// Whether the transaction may end before its client must be answered.
    pub(super) fn may_arrive_whole(&self, lookahead: Lookahead) -> bool {
        lookahead == Lookahead::Statements || self.is_last_statement(lookahead)
    }

    fn is_last_statement(&self, lookahead: Lookahead) -> bool {
        lookahead == Lookahead::Sync && self.state.block == Block::Implicit
    }

    /// Readies the transaction for a statement without waiting, and says whether that could be done.
    pub(super) fn guess_snapshot(&mut self, prepared: &Prepared, lookahead: Lookahead) -> bool {
        let isolation = self.isolation();
        let is_read_committed = isolation == Isolation::ReadCommitted;
        let is_only_read = is_read_committed
            || self.is_last_statement(lookahead)
            || base::planted!("guess-at-one-of-several-reads");
        let epoch = self.engine.coordinator().likely_catalog();
        let must_wait = (self.transaction.as_ref()).is_some_and(Transaction::has_added_in_turn);
        let suits = || match self
            .engine
            .ready_plan(prepared, &self.caller, epoch)?
            .shortcuts
            .keyed?
        {
            Keyed::Writes => Some(isolation != Isolation::Serializable),
            Keyed::OneRow => Some(is_only_read && !must_wait),
        };
        let is_due = match &self.transaction {
            None => self.predecessor.is_none() && self.guess.agrees_with(epoch),
            Some(it) => is_read_committed && !self.is_snapshot_unused && shared_epoch(it).is_some(),
        };
        if !is_due
            || self.state.savepoints.len() > 0
            || matches!(prepared.statement(), Statement::CopyOut(_))
            || suits() != Some(true)
        {
            return false;
        }
        if let Some(transaction) = &mut self.transaction {
            return transaction.refresh_on_a_guess();
        }
        (self.caller.clearance.get_mut()).start(self.engine.host().now());
        let transaction = self.engine.coordinator().begin_on_a_guess();
        transaction.map(|it| self.adopt(it)).is_some()
    }

    /// Runs a statement whose snapshot is guessed. `None` means that it must be run again.
    pub(super) async fn execute_on_a_guess(
        &mut self,
        (prepared, origin, parameters): (&Prepared, Origin<'_>, &Parameters),
        is_first: bool,
        sink: &mut impl RowSink,
    ) -> Option<Result<CommandTag, Failure>> {
        let (caller, sequences) = (&self.caller, self.caller.sequences.borrow().clone());
        let draft = caller.draft.borrow().clone();
        let transaction = self.transaction.as_mut()?;
        transaction.set_lock_timeout(caller.variables.timeouts().lock);
        let invocation = Invocation {
            prepared,
            origin,
            parameters,
            caller,
        };
        // A description that was guessed is of the same epoch, so it stands or falls with this.
        let described = mem::take(&mut self.guess);
        let outcome = self.engine.execute(invocation, transaction, sink).await;
        if transaction.end_guess() == Verdict::Stands {
            return Some(outcome);
        }
        self.guess = described;
        sink.retract();
        caller.sequences.replace(sequences);
        caller.draft.replace(draft);
        caller.draws.borrow_mut().take_back();
        if is_first {
            self.predecessor = self.transaction.take();
        }
        None
    }
}
