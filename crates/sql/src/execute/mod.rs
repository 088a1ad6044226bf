//! Carries out plans in a transaction. This is the only part of the engine that waits.

mod load;
mod query;
mod utility;
mod write;

use std::sync::Arc;

use base::Timestamp;
use txn::{Coordinator, Transaction};
use value::{SqlError, SqlState, Value};

pub use load::Loader;

use crate::ast::Statement;
use crate::bind::{self, Fact};
use crate::catalog::{Catalog, Tables};
use crate::plan::{Plan, Root};
use crate::{CommandTag, Failure, Invocation, RowSink, Settings};

pub struct Executor {
    pub coordinator: Coordinator,
    pub placement: placement::Client,
    pub catalog: Catalog,
    pub settings: Settings,
}

impl Executor {
    pub async fn run(
        &self,
        plan: &Plan,
        invocation: Invocation<'_>,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let statement = invocation.prepared.statement();
        let with_facts;
        let parameters = if plan.facts.is_empty() {
            invocation.parameters
        } else {
            with_facts = self.add_facts(&plan.facts, invocation, txn).await?;
            &with_facts
        };
        if let Some(columns) = &plan.description.columns {
            sink.columns(columns);
        }
        match &plan.root {
            Root::Write(write) => self.write(write, parameters, txn, sink).await,
            Root::Query(query) => {
                let count = self.send(query, parameters, txn, sink).await?;
                Ok(match statement {
                    Statement::CopyOut(_) => CommandTag::Copy(count),
                    _ => CommandTag::Select(count),
                })
            }
            // Boxed, so that its size is not paid by every other statement's future.
            Root::Utility => Box::pin(self.utility(statement, txn, sink)).await,
        }
    }

    /// The tables that `statement` names, as `txn` sees them.
    pub async fn tables_of(
        &self,
        statement: &Statement,
        txn: &Transaction,
    ) -> Result<Tables, Failure> {
        self.catalog
            .tables(txn, &bind::table_names(statement))
            .await
    }

    async fn add_facts(
        &self,
        facts: &[Fact],
        invocation: Invocation<'_>,
        txn: &Transaction,
    ) -> Result<Arc<[Value]>, Failure> {
        let Invocation {
            parameters, caller, ..
        } = invocation;
        let bigint = |timestamp: Timestamp| Value::from(timestamp.0.cast_signed());
        let mut parameters = parameters.to_vec();
        for fact in facts {
            parameters.push(match fact {
                Fact::Now => bigint(self.coordinator.now().await?),
                Fact::Snapshot => bigint(txn.snapshot()),
                Fact::SnapshotName => txn.snapshot().to_string().into(),
                Fact::LastCommit => caller.last_commit.map(bigint).into(),
                Fact::User => caller.user.as_str().into(),
                Fact::Database => caller.database.as_str().into(),
            });
        }
        Ok(parameters.into())
    }

    fn check_memory(&self, held_bytes: usize) -> Result<(), SqlError> {
        let allowed = self.settings.max_held_bytes;
        if held_bytes <= allowed {
            return Ok(());
        }
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .with_detail(format!(
                "A statement may hold {allowed} bytes of rows to sort, group or change."
            ))
            .with_hint("Narrow it with WHERE or LIMIT."))
    }
}
