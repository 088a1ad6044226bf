//! The statements that a session has prepared, by name.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use base::HashMap;
use coordinator::{Isolation, Transaction};
use smallvec::SmallVec;
use types::{Operation, Service, SqlError, SqlState, Type, Value};

use super::definition_fence::Subject;
use super::guess::Guess;
use super::speculation::SpeculationState;
use super::{Block, Session, Templated, show};
use crate::execute::{Services, Unexpected};
use crate::{Charge, Description, Failure, Prepared, ResultColumn};
use binder::{Preparation, TimeLiterals};
use catalog::Namespace;
use parser::ast::{Execute, Prepare, Statement};
use planner::Plan;

/// The most statements that a session may keep under names. One more is refused with 54000.
const MAX_NAMED: usize = 10_000;
/// The most text, names included, that they may have between them.
const MAX_NAMED_BYTES: usize = 64 << 20;
/// About what each costs, beyond its name and the statement itself.
const NAMED_ENTRY_BYTES: usize = 256;

/// A prepared statement, with what its client was told of it.
pub struct Described {
    /// `None` if the text was empty.
    pub prepared: Option<Rc<Prepared>>,
    pub description: Rc<Description>,
    /// That of its name and its text.
    size_bytes: usize,
    /// For its name. The statement has a charge of its own, since sessions share it.
    charge: Charge,
}

impl Described {
    /// What keeping it would cost, if no other session shared it.
    fn held_bytes(&self) -> usize {
        self.charge.bytes() + self.prepared.as_ref().map_or(0, |it| it.size_bytes())
    }
}

/// Copied on write, so that a checkpoint costs nothing unless names change after it.
#[derive(Clone, Default)]
pub struct Statements {
    pub(super) unnamed: Option<Rc<Described>>,
    /// A short name is kept in place, which spares each Bind a cache miss.
    named: Rc<HashMap<SmallVec<[u8; 16]>, Rc<Described>>>,
    named_bytes: usize,
    named_held_bytes: usize,
}

impl Statements {
    fn insert(&mut self, name: &str, statement: Rc<Described>) -> Result<(), SqlError> {
        if name.is_empty() {
            self.unnamed = Some(statement);
            return Ok(());
        }
        if self.named.contains_key(name.as_bytes()) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(
                SqlState::DUPLICATE_PREPARED_STATEMENT,
                message,
            ));
        }
        let named_bytes = self.named_bytes + statement.size_bytes;
        if self.named.len() >= MAX_NAMED || named_bytes > MAX_NAMED_BYTES {
            let message = "this connection has too many prepared statements";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Close or DEALLOCATE those that are no longer needed."));
        }
        self.named_bytes = named_bytes;
        self.named_held_bytes += statement.held_bytes();
        Rc::make_mut(&mut self.named).insert(name.as_bytes().into(), statement);
        Ok(())
    }

    /// Only a session with few statements is likely to use each one next.
    pub fn add_to_footprint(&self, footprint: &mut base::prefetch::Footprint) {
        const FEW: usize = 8;
        footprint.add_shared(&self.named);
        if self.named.len() <= FEW {
            for statement in self.named.values() {
                footprint.add(statement);
                footprint.add_shared(statement);
            }
        }
    }

    pub fn close_named(&mut self) {
        self.named = Rc::default();
        (self.named_bytes, self.named_held_bytes) = (0, 0);
    }
}

impl Session {
    /// Whether the name of any of its prepared statements begins with `prefix`.
    pub fn has_statement_named_like(&self, prefix: &str) -> bool {
        (self.state.statements.named.keys()).any(|it| it.starts_with(prefix.as_bytes()))
    }

    /// Prepares and describes a statement, and keeps it under `name`, which may be empty.
    pub async fn prepare(
        &mut self,
        name: &str,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<(), Failure> {
        if name.is_empty() {
            self.close_statement(name);
        }
        let (prepared, (mut description, plan)) = match &*self.script_of(text, declared).await? {
            [] => (None, (describe_unbound(declared, None), None)),
            [prepared] => {
                self.admit(prepared)?;
                (
                    Some(prepared.clone()),
                    self.describe(prepared, declared).await?,
                )
            }
            _ => {
                let message = "cannot insert multiple commands into a prepared statement";
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message).into());
            }
        };
        if !name.is_empty() && description.time_literals != TimeLiterals::Absolute {
            self.open_implicit_block();
            Rc::make_mut(&mut description).preparation = Some(Preparation {
                style: self.session_state.variables.style_name(),
                now: self.session_state.block_time.get(),
            });
        }
        let infers = description.parameters.len() > declared.iter().flatten().count();
        if !name.is_empty() && infers && Box::pin(self.has_an_old_catalog()).await? {
            Rc::make_mut(&mut description).is_beside_a_migration = true;
        }
        let size_bytes = name.len() + text.len();
        let mut charge = self.engine.memory().charge();
        if !name.is_empty() {
            charge.set(NAMED_ENTRY_BYTES + name.len());
        }
        let statement = Described {
            prepared,
            description,
            size_bytes,
            charge,
        };
        if !name.is_empty() {
            let held_bytes = self.state.statements.named_held_bytes + statement.held_bytes();
            let room = self.engine.memory().check(0, held_bytes);
            room.map_err(|error| self.note_refusal(&statement, error))?;
        }
        let description = &statement.description;
        if let Some(plan) = plan
            && (!description.parameters.is_empty() || description.columns.is_some())
        {
            (self.session_state.draft.borrow_mut()).note_preparation(description, &plan);
        }
        let statement = Rc::new(statement);
        let outcome = self.state.statements.insert(name, statement.clone());
        Ok(outcome.map_err(|error| self.note_refusal(&statement, error))?)
    }

    /// What [`prepare`](Self::prepare) would keep as the unnamed statement, if `txn` goes on to commit.
    pub fn prepare_at_once(
        &self,
        txn: &Templated,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<Rc<Described>, Unexpected> {
        let script = self.engine.recall(text, declared);
        let [prepared] = &*script.ok_or(Unexpected)? else {
            return Err(Unexpected);
        };
        Unexpected::unless(Templated::may_have(prepared))?;
        let description = match prepared.statement() {
            Statement::Session(it) => describe_unbound(declared, show::columns(it)?),
            _ => {
                let plan = self.plan_for_fast_path(prepared, txn.epoch);
                plan.ok_or(Unexpected)?.description.clone()
            }
        };
        Ok(Rc::new(Described {
            prepared: Some(prepared.clone()),
            description,
            size_bytes: text.len(),
            charge: Charge::default(),
        }))
    }

    pub fn unnamed_statement(&self) -> Option<Rc<Described>> {
        self.state.statements.unnamed.clone()
    }

    /// Whether any definition has begun or ended since its transaction's snapshot, which it keeps.
    async fn has_an_old_catalog(&self) -> Result<bool, Failure> {
        let kept =
            (self.transaction.as_ref()).filter(|_| self.isolation() != Isolation::ReadCommitted);
        match kept.map(Transaction::catalog_epoch) {
            Some(epoch) => Ok(self.begin_aside().await?.catalog_epoch() != epoch),
            None => Ok(false),
        }
    }

    /// Runs PREPARE. If that `is_secret`, so is the statement that it prepares.
    pub async fn prepare_by_sql(
        &mut self,
        prepare: &Prepare,
        is_secret: bool,
    ) -> Result<(), Failure> {
        let names = self.names().await?;
        let declared =
            (prepare.types.iter()).map(|it| binder::parameter_type(&names, it).map(Some));
        let declared = declared.collect::<Result<Vec<_>, SqlError>>()?;
        let mut text = prepare.text.clone();
        if is_secret {
            parser::Wording::make_secret(&mut text);
        }
        self.prepare(&prepare.name, &text, &declared).await
    }

    /// The statement that EXECUTE names, and the parameters that it gives that.
    pub async fn resolve(
        &mut self,
        execute: &Execute,
    ) -> Result<(Rc<Described>, Arc<[Value]>), Failure> {
        let statement = self.statement(&execute.name)?.clone();
        self.note_statement_time();
        let mut names = self.names().await?;
        let mut arguments = binder::arguments(execute, &statement.description, &names);
        let is_lookup = |it| match it {
            Operation::Service(service) => service.reads_definitions(),
            _ => matches!(it, Operation::Function(function, _) if function.needs_labels()),
        };
        if let Some(txn) = (self.transaction.as_mut()).filter(|it| it.has_fences())
            && !(arguments.as_ref()).is_ok_and(|all| all.iter().all(|it| !it.contains(&is_lookup)))
        {
            // Arguments are part of no running statement that would note their lookups.
            let (executor, session_state) = (self.engine.executor(), &self.session_state);
            session_state.advance_snapshot(executor, txn).await?;
            Box::pin(session_state.hold_to_fence(Subject::Unknown, true, &executor.catalogs, txn))
                .await?;
            names = self.names().await?;
            arguments = binder::arguments(execute, &statement.description, &names);
        }
        self.session_state.clearance.get_mut().forget_judge();
        let arguments = arguments?;
        let is_clock = |it| {
            matches!(
                it,
                Operation::Service(Service::ClockTime | Service::StatementTime)
            )
        };
        if arguments.iter().any(|it| it.contains(&is_clock)) {
            // As in any statement, the time must follow the locks that come before it.
            self.speculation_state.turn_ordinary()?;
            if self.isolation() == Isolation::Serializable {
                self.take_snapshot().await?;
            }
        }
        let reader = self.transaction.as_ref().map(Transaction::reader);
        let services = Services {
            executor: self.engine.executor(),
            session_state: &self.session_state,
            catalog: &names.catalog,
            definer: None,
            reader: reader.as_ref(),
            is_speculative: false,
            catalog_reads: None,
        };
        let values = (arguments.iter()).map(|it| services.evaluate_at_once(it, &[], &[]));
        Ok((statement, values.collect::<Result<_, _>>()?))
    }

    /// A transaction that only reads the catalog, apart from the session's own.
    async fn begin_aside(&self) -> Result<Transaction, Failure> {
        match self.transaction.is_some() || self.predecessor.is_some() {
            true => Ok(self.engine.coordinator().begin_beside_locks().await?),
            false => self.engine.begin().await,
        }
    }

    /// What names mean now, without taking the snapshot of a transaction that has none.
    async fn names(&mut self) -> Result<Namespace, Failure> {
        self.refresh_snapshot().await?;
        let (executor, session_state) = (self.engine.executor(), &self.session_state);
        match &self.transaction {
            Some(transaction) => executor.names(session_state, transaction).await,
            None => {
                executor
                    .names(session_state, &self.begin_aside().await?)
                    .await
            }
        }
    }

    pub fn statement(&self, name: &str) -> Result<&Rc<Described>, SqlError> {
        let Statements { unnamed, named, .. } = &self.state.statements;
        let missing = |message| SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message);
        match name {
            "" => unnamed
                .as_ref()
                .ok_or_else(|| missing("unnamed prepared statement does not exist".to_owned())),
            _ => named
                .get(name.as_bytes())
                .ok_or_else(|| missing(format!("prepared statement \"{name}\" does not exist"))),
        }
    }

    /// The same, for a portal. An EXECUTE takes the columns of what its name means by now.
    pub fn statement_to_bind(&self, name: &str) -> Result<Rc<Described>, SqlError> {
        let statement = self.statement(name)?;
        let prepared = statement.prepared.as_ref();
        let Some(Statement::Execute(execute)) = prepared.map(|it| it.statement()) else {
            return Ok(statement.clone());
        };
        Ok(Rc::new(Described {
            prepared: prepared.cloned(),
            description: Rc::new(Description {
                columns: self.columns_of(execute),
                ..Description::clone(&statement.description)
            }),
            size_bytes: statement.size_bytes,
            charge: Charge::default(),
        }))
    }

    fn columns_of(&self, execute: &Execute) -> Option<Vec<ResultColumn>> {
        let named = self.statement(&execute.name).ok()?;
        named.description.columns.clone()
    }

    pub fn close_statement(&mut self, name: &str) {
        let statements = &mut self.state.statements;
        if name.is_empty() {
            statements.unnamed = None;
        } else if let Some(closed) = Rc::make_mut(&mut statements.named).remove(name.as_bytes()) {
            statements.named_bytes -= closed.size_bytes;
            statements.named_held_bytes -= closed.held_bytes();
        }
    }

    /// With the plan that gave it, if the binder has seen the statement.
    async fn describe(
        &mut self,
        prepared: &Prepared,
        declared: &[Option<Type>],
    ) -> Result<(Rc<Description>, Option<Rc<Plan>>), Failure> {
        let unbound = |columns| Ok((describe_unbound(declared, columns), None));
        match prepared.statement() {
            Statement::Session(statement) => return unbound(show::columns(statement)?),
            Statement::Cursor(_) | Statement::Prepare(_) => return unbound(None),
            Statement::Execute(execute) => return unbound(self.columns_of(execute)),
            _ => {}
        }
        let plan = match self.guess_plan(prepared) {
            Some(plan) => plan,
            None => Box::pin(self.plan_to_describe(prepared)).await?,
        };
        Ok((plan.description.clone(), Some(plan)))
    }

    async fn script_of(
        &self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<Rc<[Rc<Prepared>]>, SqlError> {
        let (engine, database) = (&self.engine, &self.session_state.database);
        match engine.prepare(text, declared).await {
            Err(error) => {
                let text = Box::pin(engine.without_database((text, error), database)).await?;
                Box::pin(engine.prepare(&text, declared)).await
            }
            script => script,
        }
    }

    async fn plan_to_describe(&mut self, prepared: &Prepared) -> Result<Rc<Plan>, Failure> {
        self.refresh_snapshot().await?;
        // A snapshot of its own sees every acknowledged change to the schema, and leaves that of the
        // session's transaction to be taken when the statement is run.
        let mut aside = match self.transaction {
            Some(_) => None,
            None => Some((
                self.begin_aside().await?,
                RefCell::new(catalog_store::Draft::new()),
            )),
        };
        let (engine, session_state) = (&self.engine, &self.session_state);
        let (txn, draft) = match &mut aside {
            Some((transaction, draft)) => {
                transaction.join(&session_state.locks);
                (transaction, &*draft)
            }
            None => (
                self.transaction.as_mut().expect("it has begun"),
                &*session_state.draft,
            ),
        };
        if self.state.block == Block::Explicit {
            let catalogs = &engine.executor().catalogs;
            catalogs.note_holder(&session_state.draft, txn, session_state.intent(true, txn));
        }
        txn.set_lock_timeout(session_state.variables.timeouts().lock);
        engine
            .plan_to_describe(prepared, session_state, (txn, draft))
            .await
    }

    fn guess_plan(&mut self, prepared: &Prepared) -> Option<Rc<Plan>> {
        // A replay could not be rewound: each of its answers is given only once.
        if self.transaction.is_some()
            || matches!(self.speculation_state, SpeculationState::Replaying(_))
        {
            return None;
        }
        let epoch = match self.guess {
            Guess::Allowed => self.engine.coordinator().likely_catalog(),
            Guess::Made(epoch) => epoch,
            Guess::Forbidden => return None,
        };
        let plan = self
            .engine
            .ready_plan(prepared, &self.session_state, epoch)?;
        self.guess = Guess::Made(epoch);
        Some(plan)
    }
}

/// The description of a statement that the binder never sees.
fn describe_unbound(
    declared: &[Option<Type>],
    columns: Option<Vec<ResultColumn>>,
) -> Rc<Description> {
    let parameters = declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect();
    Rc::new(Description {
        parameters,
        interval_fields: Default::default(),
        columns,
        time_literals: TimeLiterals::Absolute,
        preparation: None,
        is_beside_a_migration: false,
        field_modifiers: None,
    })
}
