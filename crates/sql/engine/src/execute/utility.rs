//! Statements that have no plan: definitions, SET CONSTRAINTS, VACUUM and ANALYZE.

use coordinator::Transaction;
use parser::ast::{Statement, Upkeep};
use types::SqlError;

use super::Executor;
use crate::{CommandTag, Failure, RowSink, SessionState};

impl Executor {
    pub(super) async fn utility(
        &self,
        statement: &Statement,
        session_state: &SessionState,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        match statement {
            Statement::Do(body) => Box::pin(self.run_block(body, session_state, txn)).await,
            Statement::Definition(definition)
                if let parser::ast::definition::Command::Truncate(truncate) =
                    &definition.command =>
            {
                Box::pin(self.truncate((definition, truncate), session_state, txn, sink)).await
            }
            Statement::Definition(definition) => {
                self.define(definition, session_state, txn, sink).await
            }
            Statement::SetConstraints(set) => self.set_constraints(set, session_state, txn).await,
            Statement::Vacuum(named) => self.upkeep("VACUUM", named, session_state, txn).await,
            Statement::Analyze(named) => self.upkeep("ANALYZE", named, session_state, txn).await,
            _ => {
                let message = "the engine was given a statement that is the session's to run";
                Err(SqlError::internal(message).into())
            }
        }
    }

    /// Shards compact themselves and plans need no statistics, so there are only names to check.
    async fn upkeep(
        &self,
        command: &'static str,
        named: &[Upkeep],
        session_state: &SessionState,
        txn: &Transaction,
    ) -> Result<CommandTag, Failure> {
        let names = self.names(session_state, txn).await?;
        (named.iter()).try_for_each(|table| binder::upkeep(table, &names))?;
        Ok(CommandTag::Plain(command))
    }
}
