//! Blocks, and their EXCEPTION clauses. A block that has one runs under a savepoint.

use parser::ast::plpgsql::{Block, Handler};
use types::{SqlState, Type};

use super::{Flow, Interpreter};
use crate::execute::routine::confined::is_breach;
use crate::session::Undo;
use crate::{Cause, Failure};

/// A lost race is left to a retry unless the handler names it, since PostgreSQL at its default level
/// would have had none to catch. An outage is never caught.
fn catches(handler: &Handler, failure: &Failure) -> bool {
    let state = failure.error.state;
    handler
        .conditions
        .iter()
        .any(|condition| match (condition, failure.cause) {
            (_, Cause::Interrupted | Cause::Unavailable | Cause::Redefined) => false,
            (_, Cause::OutcomeUnknown | Cause::NumbersUnconfirmed) => false,
            (Some(named), _) => named.covers(state),
            (None, Cause::Refused) => {
                ![SqlState::QUERY_CANCELED, SqlState::ASSERT_FAILURE].contains(&state)
            }
            (None, Cause::Conflict | Cause::Deadlock) => false,
        })
}

impl<'i> Interpreter<'i, '_> {
    pub(super) async fn block(&mut self, block: &'i Block) -> Result<Flow<'i>, Failure> {
        for slot in &block.declared {
            if let Err(failure) = self.declare(*slot).await {
                return Err(self.place_error(
                    failure,
                    block.line,
                    "during statement block local variable initialization",
                ));
            }
        }
        let flow = match block.handlers.is_empty() {
            true => self.steps(&block.body).await?,
            false => Box::pin(self.guarded(block)).await?,
        };
        Ok(match flow {
            Flow::Exit(label @ Some(_)) if label == block.label.as_deref() => Flow::Next,
            flow => flow,
        })
    }

    async fn guarded(&mut self, block: &'i Block) -> Result<Flow<'i>, Failure> {
        // The caller's changes must be neither undone by this block nor blamed on it.
        self.nest.catch_up().await?;
        let session_state = self.nest.session_state;
        let (saved, depth) = (session_state.save(), self.nest.txn.savepoints());
        self.nest.txn.set_savepoint();
        self.guards += 1;
        let outcome = self.steps(&block.body).await;
        self.guards -= 1;
        let (handler, failure) = match outcome {
            Err(failure)
                if let Some(handler) = block.handlers.iter().find(|it| catches(it, &failure))
                    && !(session_state.calls.are_confined() && is_breach(&failure.error))
                    && !(session_state.watches.borrow().shifts()).any(|it| it.has_failed()) =>
            {
                (handler, failure)
            }
            outcome => {
                self.nest.txn.release_savepoint(depth);
                return outcome;
            }
        };
        // A speculation can take nothing back, and its error may rest on a wrong prediction. But a
        // confined routine has written nothing.
        if !session_state.calls.are_confined() {
            let txn = self.nest.txn.live_mut()?;
            if !base::planted!("keep-what-a-caught-block-wrote") {
                txn.roll_back_to(depth).await?;
            }
        }
        self.nest.txn.release_savepoint(depth);
        session_state.restore(Undo::Savepoint(&saved));
        let [state, message] = block.error_variables;
        self.give(state, failure.error.state.code().into(), Type::Text);
        self.give(message, failure.error.message.as_str().into(), Type::Text);
        self.is_error_placed = false;
        self.handling.push(failure);
        let flow = self.steps(&handler.body).await;
        self.handling.pop();
        flow
    }
}
