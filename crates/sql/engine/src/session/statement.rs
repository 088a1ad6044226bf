//! How a client's statement gets to the [statement runner](crate::execute::Runner).
//!
//! [`Session::execute`] first does what only a session can. It checks the state of the block, and opens
//! an implicit one if there is none. It has the statement's [route](crate::route) chosen, and answers it
//! provisionally if that is `speculation`. Otherwise it begins the transaction, if this is its first statement
//! (`early`, `snapshot`). From there on the runner treats the statement as it does any other.

use std::rc::Rc;
use std::sync::Arc;

use coordinator::{Speculation, Transaction, Txn};
use parser::ast::Statement;
use parser::ast::definition::{Command, Definition};
use planner::{Plan, Root};
use types::{SqlError, Value};

use super::guess::Guess;
use super::speculation::abandon_draws;
use super::{Block, Lookahead, Session};
use crate::execute::{Admitted, Holdback, Issuer, Parameters, Run, Runnable, Runner, Snapshot};
use crate::route::Route;
use crate::{CommandTag, Engine, Failure, Invocation, Loader, Origin, Prepared, RowSink};

/// A statement that a client has sent, in the transaction that is to run it.
pub(super) struct ClientStatement<'a> {
    pub engine: &'a Engine,
    pub invocation: Invocation<'a>,
    pub txn: &'a mut dyn Txn,
    /// The session's bet on the schema, which the snapshot of an early run must confirm. `None` in a
    /// speculative transaction, whose commit confirms it.
    guess: Option<&'a mut Guess>,
}

impl Runnable for ClientStatement<'_> {
    fn issuer(&self) -> Issuer {
        Issuer::Client
    }

    fn syntax(&self) -> Option<&Statement> {
        Some(self.invocation.prepared.statement())
    }

    fn transaction(&mut self) -> &mut dyn Txn {
        self.txn
    }

    fn plan(&mut self) -> impl Future<Output = Result<(Rc<Plan>, Parameters), Failure>> {
        self.engine.plan_for(self.invocation, self.txn)
    }

    fn note_tailored(&self, plan: &Rc<Plan>) {
        let (prepared, session_state) = (self.invocation.prepared, self.invocation.session_state);
        if prepared.turns_to(plan) {
            let scope = session_state.variables.scope(session_state.database_oid).0;
            (self.engine.recorder()).note_plan(&prepared.counted, scope, plan.footprint());
        }
    }

    fn note_proof(&mut self, run_stands: bool) -> Result<(), Failure> {
        if let Some(guess) = &mut self.guess {
            guess.check_snapshot(self.txn.live()?)?;
        }
        if !run_stands {
            self.invocation.prepared.early_record.note_miss();
        }
        Ok(())
    }
}

impl<'a> ClientStatement<'a> {
    fn into_runner(self) -> Runner<'a, Self> {
        Runner::new(self.engine.executor(), self.invocation.session_state, self)
    }

    /// One run, for a client that wants all the rows.
    fn run_to_end<K: RowSink>(
        &mut self,
        admitted: &Admitted,
        sink: &mut Holdback<'_, K>,
    ) -> impl Future<Output = Result<CommandTag, Failure>> {
        let (syntax, session_state) = (
            self.invocation.prepared.statement(),
            self.invocation.session_state,
        );
        (self.engine.executor()).run(syntax, admitted, session_state, self.txn, sink)
    }
}

impl Engine {
    /// Runs a client's statement in a speculation, which has no snapshot to take.
    pub(crate) fn speculate<'a>(
        &'a self,
        invocation: Invocation<'a>,
        txn: &'a mut Speculation,
        sink: &'a mut impl RowSink,
    ) -> impl Future<Output = Result<CommandTag, Failure>> {
        let statement = ClientStatement {
            engine: self,
            invocation,
            txn,
            guess: None,
        };
        let mut runner = statement.into_runner();
        async move { (runner.run(Snapshot::Present, sink, ClientStatement::run_to_end)).await }
    }
}

impl Session {
    /// Runs any statement but a session statement or COPY FROM. After an error, or if the future is
    /// dropped, the session must [`fail`](Self::fail) or [`rewind`](Self::rewind).
    pub async fn execute(
        &mut self,
        prepared: &Prepared,
        origin: Origin<'_>,
        parameters: &Arc<[Value]>,
        lookahead: Lookahead,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let is_alone = self.state.block == Block::Idle;
        self.start(prepared.statement())?;
        let is_procedure = matches!(prepared.statement(), Statement::Call(_) | Statement::Do(_));
        // As in PostgreSQL, a procedure may commit a pipeline's implicit block, but not a query string's.
        if is_procedure
            && matches!(origin, Origin::Bound(_))
            && self.state.block == Block::Implicit
            && self.cursors.is_empty()
        {
            self.session_state.calls.begin_statement(true);
        }
        if let Statement::Definition(definition) = prepared.statement()
            && is_alone
            && definition.commits_apart()
            // What follows it in a pipeline may yet fail, and must then take it back.
            && (lookahead == Lookahead::Sync || definition.stands_alone().is_some()) && !Box::pin(self.engine.executor().indexes_at_once(definition, &self.session_state)).await?
        {
            return Box::pin(self.define_apart(definition, sink)).await;
        }
        if self.speculation_state.has_left_draws(&self.session_state) {
            Box::pin(abandon_draws(&self.engine, &self.session_state)).await;
        }
        if let Some(answer) = self.speculation_state.replay() {
            self.batch = None;
            return answer;
        }
        if self.batch.is_some()
            && let Some(tag) =
                Box::pin(self.answer_in_batch((prepared, origin), (parameters, lookahead), sink))
                    .await?
        {
            return Ok(tag);
        }
        self.load_catalog_for(prepared, lookahead).await;
        let early_plan = match self.choose_route(prepared, lookahead) {
            (Route::Speculation, Some(plan)) => {
                let invocation = Invocation {
                    prepared,
                    origin,
                    parameters,
                    session_state: &self.session_state,
                };
                let state = &mut self.speculation_state;
                return state.answer(&self.engine, (invocation, plan), sink).await;
            }
            (route, plan) => plan.filter(|_| route == Route::Early),
        };
        self.speculation_state.turn_ordinary()?;
        self.session_state.draws.get_mut().keep();
        let snapshot = (self.snapshot_for((prepared, origin), parameters, early_plan)).await?;
        let tag = {
            let mut runner = self.runner((prepared, origin), parameters);
            // Boxed, so that a statement which is answered above does not pay for its size.
            Box::pin(runner.run(snapshot, sink, ClientStatement::run_to_end)).await?
        };
        if is_procedure && lookahead != Lookahead::Sync {
            Box::pin(self.take_over_from_procedure()).await?;
        }
        Ok(tag)
    }

    /// For a statement in the session's transaction, which must have begun.
    pub(super) fn runner<'a>(
        &'a mut self,
        (prepared, origin): (&'a Prepared, Origin<'a>),
        parameters: &'a Arc<[Value]>,
    ) -> Runner<'a, ClientStatement<'a>> {
        let statement = ClientStatement {
            engine: &self.engine,
            invocation: Invocation {
                prepared,
                origin,
                parameters,
                session_state: &self.session_state,
            },
            txn: self.transaction.as_mut().expect("it has begun"),
            guess: Some(&mut self.guess),
        };
        statement.into_runner()
    }

    /// Leaves the session between transactions, so that no retry can take it in.
    async fn define_apart(
        &mut self,
        definition: &Definition,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        self.guess.check(None)?;
        (self.transaction, self.predecessor) = (None, None);
        let executor = self.engine.executor();
        let committed = (executor.define_apart(definition, &self.session_state, sink)).await?;
        self.session_state
            .last_commit
            .update(|last| committed.or(last));
        Ok(CommandTag::Plain(definition.tag))
    }

    /// Starts a COPY FROM, and lends it the transaction into which it is to flush.
    pub async fn load(
        &mut self,
        prepared: &Prepared,
    ) -> Result<(Loader<'_>, &mut Transaction), Failure> {
        self.start(prepared.statement())?;
        self.speculation_state.turn_ordinary()?;
        self.take_snapshot().await?;
        let no_parameters = Arc::default();
        let mut runner = self.runner((prepared, Origin::Nowhere), &no_parameters);
        let Admitted { plan, parameters } = runner.admit().await?;
        let Root::Load(load) = &plan.root else {
            return Err(SqlError::internal("only COPY FROM loads rows").into());
        };
        let transaction = self.transaction.as_mut().expect("it has a snapshot");
        transaction.expect_more_input();
        let run = Run::new(&plan, &parameters, transaction);
        let executor = self.engine.executor();
        let loader = Loader::new(load.clone(), executor, &self.session_state, run);
        Ok((loader, transaction))
    }

    /// Checks that a statement which touches data may run here.
    pub(super) fn start(&mut self, statement: &Statement) -> Result<(), SqlError> {
        self.refuse_if_failed()?;
        // Any statement may call a routine, which may change a table.
        self.session_state.stores_in_use = self.cursors.stores();
        self.session_state
            .calls
            .begin_statement(self.state.block == Block::Idle);
        match statement {
            Statement::Vacuum(_) => self.refuse_inside_block("VACUUM")?,
            Statement::Definition(it) if let Some(name) = it.stands_alone() => {
                self.refuse_inside_block(name)?
            }
            Statement::Definition(it)
                if matches!(it.command, Command::Lock(_)) && self.state.block == Block::Idle =>
            {
                self.refuse_outside_block(it.tag)?
            }
            _ => {}
        }
        self.note_statement_time();
        self.session_state.check_access_for(statement)
    }

    /// Also opens a block, if the statement is in none.
    pub(super) fn note_statement_time(&mut self) {
        let is_first = self.state.block == Block::Idle;
        self.open_implicit_block();
        self.session_state.statement_time = match is_first {
            true => self.session_state.block_time.get(),
            false => self.engine.wall_time(),
        };
    }
}
