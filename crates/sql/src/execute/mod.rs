//! Carries out plans in a transaction. This is the only part of the engine that waits.

mod cursor;
mod load;
mod memory;
mod query;
mod system;
mod utility;
mod write;

use std::sync::Arc;

use base::{Host, Timestamp};
use txn::{Coordinator, Transaction};
use value::{SqlError, Value};

pub use cursor::Reading;
pub use load::Loader;
pub use memory::HeldRows;

use crate::catalog::Catalogs;
use crate::{Caller, CommandTag, Failure, Invocation, RowSink, Settings};
use bind::Fact;
use plan::{Plan, Root};
use schema::Namespace;
use syntax::ast::Statement;

pub struct Executor {
    pub host: Host,
    pub held_rows: HeldRows,
    pub coordinator: Coordinator,
    pub placement: placement::Client,
    pub catalogs: Catalogs,
    pub mirrors: ::system::Mirrors,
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
            Root::Declare(..) => Err(SqlError::internal("a cursor is opened, not run").into()),
            // Boxed, so that its size is not paid by every other statement's future.
            Root::Utility => Box::pin(self.utility(statement, invocation.caller, txn, sink)).await,
        }
    }

    /// What names mean to `caller` in `txn`.
    pub async fn names(&self, caller: &Caller, txn: &Transaction) -> Result<Namespace, Failure> {
        Ok(Namespace {
            zone: caller.variables.style().zone.clone(),
            catalog: self.catalogs.get(caller.database_oid, txn).await?,
            path: caller.variables.search_path().into(),
        })
    }

    pub async fn add_facts(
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

    fn hold(&self, share: &mut memory::Share, bytes: usize) -> Result<(), SqlError> {
        self.held_rows.resize(share, bytes, &self.settings)
    }
}
