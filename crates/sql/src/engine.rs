//! The front door: prepare a statement, describe it, run it.

use std::cell::RefCell;
use std::rc::Rc;

use base::{Host, Timestamp};
use txn::{Blind, Coordinator, Transaction};
use value::{SqlError, SqlState, Type};

use crate::ast::Statement;
use crate::catalog::{Catalog, Table, shared_epoch};
use crate::execute::Executor;
use crate::parse::parse;
use crate::plan::{Plan, Root, plan};
use crate::prepared::{StatementCache, script};
use crate::{CommandTag, Description, Failure, Invocation, Loader, Prepared, RowSink, bind};

/// The version of PostgreSQL whose behaviour Ledgerline follows.
pub const POSTGRES_VERSION: &str = "15.0";

/// A longer text is mostly data. It seldom comes twice, so it is not cached, and parsing it could
/// hold up every other connection, so that is done on another thread.
const MAX_SHORT_TEXT_BYTES: usize = 8 << 10;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The most rows that a statement reads by key, writes, or hands on after sorting, in one go.
    pub max_batch_rows: usize,
    /// The most that one sort, one grouping or one search for keys may hold.
    pub max_held_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_batch_rows: 4096,
            max_held_bytes: 1 << 30,
        }
    }
}

/// Runs statements for all of one coordinator's connections.
#[derive(Clone)]
pub struct Engine {
    host: Host,
    executor: Rc<Executor>,
    statements: Rc<RefCell<StatementCache>>,
}

impl Engine {
    pub fn new(
        host: &Host,
        coordinator: Coordinator,
        placement: placement::Client,
        settings: Settings,
    ) -> Self {
        let catalog = Catalog::default();
        Self {
            host: host.clone(),
            executor: Rc::new(Executor {
                coordinator,
                placement,
                catalog,
                settings,
            }),
            statements: Rc::default(),
        }
    }

    /// The statements in `text`: none if it is empty. `declared` gives the types of the leading
    /// parameters, with `None` for any that is to be inferred.
    pub async fn prepare(
        &self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<Rc<[Rc<Prepared>]>, SqlError> {
        if text.len() <= MAX_SHORT_TEXT_BYTES {
            return self.statements.borrow_mut().prepare(text, declared);
        }
        let text = text.to_owned();
        let statements = self.host.offload(move || parse(&text)).await?;
        Ok(script(statements, declared))
    }

    pub async fn begin(&self) -> Result<Transaction, Failure> {
        Ok(self.executor.coordinator.begin().await?)
    }

    /// The commit timestamp, or `None` if the transaction wrote nothing.
    pub async fn commit(&self, txn: Transaction) -> Result<Option<Timestamp>, Failure> {
        Ok(txn.commit().await?)
    }

    /// Binds the statement to the schema that the transaction sees.
    pub async fn describe(
        &self,
        prepared: &Prepared,
        txn: &Transaction,
    ) -> Result<Rc<Description>, Failure> {
        Ok(self.plan(prepared, txn).await?.description.clone())
    }

    /// Runs any statement but a session statement or COPY FROM. After an error the transaction
    /// can only be dropped.
    pub async fn execute(
        &self,
        invocation: Invocation<'_>,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let mut plan = self.plan(invocation.prepared, txn).await?;
        match invocation.described {
            None if !plan.description.parameters.is_empty() => {
                return Err(SqlError::new(
                    SqlState::UNDEFINED_PARAMETER,
                    "there is no parameter $1",
                )
                .into());
            }
            Some(described) if *described != plan.description => {
                plan = self
                    .plan_as_described(invocation.prepared, described, txn)
                    .await?;
            }
            _ => {}
        }
        self.executor.run(&plan, invocation, txn, sink).await
    }

    /// Adds the statement's changes to `blind`, if it can be run so and has a plan already, and
    /// returns its table and the tag that it will have earned if it finds all its rows.
    pub(crate) fn gather(
        &self,
        invocation: Invocation<'_>,
        blind: &mut Blind,
    ) -> Option<(Rc<Table>, CommandTag)> {
        let plans = invocation.prepared.plans.borrow();
        let plan = plans.get(blind.catalog_epoch())?;
        let is_as_described = match invocation.described {
            Some(described) => *described == plan.description,
            None => plan.description.parameters.is_empty(),
        };
        let Root::Write(write) = &plan.root else {
            return None;
        };
        if !(is_as_described && plan.facts.is_empty() && write.is_blind()) {
            return None;
        }
        let changes = write.changes(invocation.parameters, Vec::new()).ok()?;
        let tag = (write.tag)(changes.len() as u64);
        blind.push(changes).then(|| (write.table.clone(), tag))
    }

    pub(crate) fn coordinator(&self) -> &Coordinator {
        &self.executor.coordinator
    }

    /// Starts a COPY FROM.
    pub async fn load(&self, prepared: &Prepared, txn: &Transaction) -> Result<Loader, Failure> {
        let Statement::CopyIn(copy) = prepared.statement() else {
            return Err(SqlError::internal("only COPY FROM loads rows").into());
        };
        let tables = self.executor.tables_of(prepared.statement(), txn).await?;
        Ok(Loader::new(
            bind::load(copy, &tables)?,
            self.executor.settings.clone(),
        ))
    }

    async fn plan(&self, prepared: &Prepared, txn: &Transaction) -> Result<Rc<Plan>, Failure> {
        let epoch = shared_epoch(txn);
        if let Some(plan) = epoch.and_then(|epoch| prepared.plans.borrow().get(epoch).cloned()) {
            return Ok(plan);
        }
        let plan = self
            .plan_afresh(prepared.statement(), &prepared.declared, txn)
            .await?;
        if let Some(epoch) = epoch {
            prepared
                .plans
                .borrow_mut()
                .get_or_insert_with(epoch, || plan.clone());
        }
        Ok(plan)
    }

    /// The schema has changed, but the client still sends and expects the types it was told.
    async fn plan_as_described(
        &self,
        prepared: &Prepared,
        described: &Description,
        txn: &Transaction,
    ) -> Result<Rc<Plan>, Failure> {
        let declared: Vec<_> = described.parameters.iter().copied().map(Some).collect();
        let plan = self
            .plan_afresh(prepared.statement(), &declared, txn)
            .await?;
        if plan.description.columns != described.columns {
            let message = "cached plan must not change result type";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).into());
        }
        Ok(plan)
    }

    async fn plan_afresh(
        &self,
        statement: &Statement,
        declared: &[Option<Type>],
        txn: &Transaction,
    ) -> Result<Rc<Plan>, Failure> {
        let tables = self.executor.tables_of(statement, txn).await?;
        Ok(Rc::new(plan(bind::bind(statement, &tables, declared)?)))
    }
}
