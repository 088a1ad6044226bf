//! Statements that have no plan: definitions, SET CONSTRAINTS, NOTIFY, VACUUM and ANALYZE.

use std::collections::BTreeSet;

use coordinator::Transaction;
use futures_util::{StreamExt, TryStreamExt, stream};
use parser::ast::{Statement, Upkeep};
use types::SqlError;

use super::Executor;
use crate::{CommandTag, Failure, RowSink, SessionState};

const TABLES_AT_ONCE: usize = 16;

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
            Statement::Notify { channel, payload } => {
                session_state.notify(channel, payload, &self.memory)?;
                Ok(CommandTag::Plain("NOTIFY"))
            }
            Statement::Vacuum(named) => self.upkeep("VACUUM", named, session_state, txn).await,
            Statement::Analyze(named) => self.upkeep("ANALYZE", named, session_state, txn).await,
            _ => {
                let message = "the engine was given a statement that is the session's to run";
                Err(SqlError::internal(message).into())
            }
        }
    }

    /// Shards compact themselves, so either command only has tables sampled: those that the role owns.
    async fn upkeep(
        &self,
        command: &'static str,
        named: &[Upkeep],
        session_state: &SessionState,
        txn: &Transaction,
    ) -> Result<CommandTag, Failure> {
        let names = self.names(session_state, txn).await?;
        let mut tables = named
            .iter()
            .map(|it| binder::upkeep(it, &names))
            .collect::<Result<Vec<_>, _>>()?;
        tables.extend(names.catalog.tables().filter(|_| named.is_empty()).cloned());
        let rights = names.catalog.rights(names.actor.current);
        let database = names.catalog.cluster().database(names.catalog.database());
        let mut stores = BTreeSet::new();
        for table in tables.iter().filter(|it| {
            rights.acts_as(it.owner) || database.is_some_and(|it| rights.acts_as(it.owner))
        }) {
            match names.catalog.router(table) {
                Some(router) => stores.extend(router.leaves.iter().map(|it| it.table.id)),
                None => stores.extend([table.id]),
            }
        }
        let analyses = stream::iter(stores).map(|it| self.statistics.analyze(it));
        analyses
            .buffer_unordered(TABLES_AT_ONCE)
            .try_collect::<()>()
            .await?;
        Ok(CommandTag::Plain(command))
    }
}
