//! One connection's standing with the engine: its transaction, variables and prepared statements.
//!
//! The states of a transaction block are PostgreSQL's. A transaction takes its snapshot at its first
//! statement that touches data. Until then the session can be saved in a [`Checkpoint`], from which
//! that transaction may be run afresh. Nothing here knows how the client speaks.

mod activity;
mod batch;
mod commit_effects;
mod control;
mod cursors;
pub(crate) mod definition_fence;
mod dumps;
mod early;
mod guess;
mod identity;
mod idle;
mod in_doubt;
mod lookahead;
mod relabelled;
mod replanning;
mod replication;
mod restore;
mod routing;
mod saved;
mod savepoint_stack;
mod savepoints;
mod show;
mod snapshot;
mod speculation;
mod statement;
mod statements;
mod templates;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::TxnId;
use bytes::Bytes;
use catalog_store::Occupant;
use coordinator::{CancelFlag, Predecessor, Timeouts, Transaction};
use types::time::Style;
use types::{SqlError, SqlState};

pub use crate::execute::SavepointNumber;
pub use control::Completion;
pub use cursors::Cursor;
pub use identity::Login;
pub use lookahead::Lookahead;
pub use replanning::Replanning;
pub use replication::NamedRow;
pub use restore::{Checkpoint, StatementStart, Undo};
pub use statements::Described;
pub use templates::{Pipeline, PipelineOutcome, Templated, WantedNumbers};

use crate::variables::Severity;
use crate::{Cause, Engine, Failure, Prepared, SessionState, SimpleStatement};
use cursors::Cursors;
use guess::Guess;
use parser::ast::{SessionStatement, Statement};
use savepoint_stack::Savepoints;
use savepoints::Recovery;
use speculation::SpeculationState;
use statements::Statements;

/// Where a session stands in its transaction block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Block {
    Idle,
    /// Statements have run without a BEGIN. They commit when the client next waits for an answer.
    Implicit,
    Explicit,
    /// An explicit block has met an error. The client has yet to end it, or go back to a savepoint.
    Failed,
}

pub struct Session {
    engine: Engine,
    session_state: SessionState,
    state: State,
    /// Present from the block's first statement that touches data. Dropping it rolls it back.
    transaction: Option<Transaction>,
    /// Or it is here, after an error under a savepoint.
    recovery: Option<Recovery>,
    cursors: Cursors,
    speculation_state: SpeculationState,
    /// The rows that a blind commit has brought back, until the connection takes them.
    echoes: Option<Vec<Bytes>>,
    guess: Guess,
    /// Present while the statements of a driver's batch are being answered.
    batch: Option<Box<batch::Batch>>,
    /// How often the templated transaction that comes next has drawn its numbers in vain.
    redraws: u32,
    /// Whether the last templated transaction that drew had a wave to itself, whose proxy may still hold its rows.
    was_alone_in_a_wave: bool,
    /// A transaction that has met a conflict or a deadlock, until its retry begins.
    predecessor: Option<Predecessor>,
    /// The first run of a transaction that is about to be run again, for whatever cause.
    first_run: Option<TxnId>,
    cancel: Arc<CancelFlag>,
    /// Keeps its database from being dropped.
    _occupant: Option<Rc<Occupant>>,
}

/// What the client has opened, by name or by BEGIN.
struct State {
    block: Block,
    statements: Statements,
    savepoints: Savepoints,
}

impl SessionState {
    pub(crate) fn new(
        executor: &crate::execute::Executor,
        login: Rc<catalog::Role>,
        database: catalog::Database,
        variables: crate::variables::Variables,
    ) -> Self {
        let now = types::time::Timestamp::from_unix(executor.host.wall_clock());
        Self {
            activity: stats::Activity::new(
                &executor.recorder,
                (login.oid.0, &login.name),
                database.oid.0,
            ),
            login,
            database: database.name,
            database_oid: database.oid,
            generation: executor.coordinator.router().generation().served(),
            connection_id: 0,
            placement: executor.placement.clone(),
            last_commit: Default::default(),
            calls: Default::default(),
            notices: Default::default(),
            unsolicited: Default::default(),
            listener: Default::default(),
            locks: Default::default(),
            locks_charge: executor.memory.room_for_locks().charge().into(),
            shield: Default::default(),
            effects: Default::default(),
            replication: Default::default(),
            sequences: Default::default(),
            draws: Default::default(),
            blind_draws: Default::default(),
            replanning: Default::default(),
            has_read_clock: Default::default(),
            deferred: Default::default(),
            is_in_block: false,
            began_read_only: false,
            arrival: Default::default(),
            watches: Default::default(),
            declared: Vec::new(),
            stores_in_use: Vec::new(),
            draft: executor.catalogs.sessions.enter(database.oid),
            block_time: now.into(),
            statement_time: now,
            clearance: Default::default(),
            temporary_owners: Default::default(),
            variables,
        }
    }
}

impl Session {
    /// A session whose variables start from, and are reset to, the settings of its database and its
    /// role, and over those `parameters`.
    pub async fn log_in(
        engine: Engine,
        user: &str,
        database: &str,
        parameters: &[(String, String)],
    ) -> Result<Self, SqlError> {
        let shared = engine.executor().catalogs.for_login().await?;
        let (login, database, variables) = identity::admit(&shared, user, database, parameters)?;
        let session_state = SessionState::new(engine.executor(), login, database, variables);
        let occupant = (engine
            .executor()
            .occupancy
            .enter(session_state.database_oid))
        .await;
        let state = State {
            block: Block::Idle,
            statements: Statements::default(),
            savepoints: Savepoints::default(),
        };
        let session = Self {
            engine,
            session_state,
            state,
            transaction: None,
            recovery: None,
            cursors: Cursors::default(),
            speculation_state: SpeculationState::Open,
            echoes: None,
            guess: Guess::Allowed,
            batch: None,
            redraws: 0,
            was_alone_in_a_wave: false,
            predecessor: None,
            first_run: None,
            cancel: Arc::default(),
            _occupant: occupant,
        };
        session.warn_a_dump();
        Ok(session)
    }

    /// Tells a new session which connection it is, and of how many at most.
    pub fn set_connection(&mut self, id: i32, max_connections: usize) -> Result<(), SqlError> {
        self.session_state.connection_id = id;
        let variables = &mut self.session_state.variables;
        variables.state_max_connections(max_connections)?;
        variables.share_with(self.engine.recent_logins());
        Ok(())
    }

    /// Gives it the flag by which a blind commit learns of a cancel, since that must not be dropped.
    pub fn set_cancel_flag(&mut self, cancel: Arc<CancelFlag>) {
        self.cancel = cancel;
    }

    pub fn set_encrypted(&mut self) -> Result<(), SqlError> {
        self.session_state.variables.state_encrypted()
    }

    /// Adds the memory outside itself that nearly every transaction touches.
    pub fn add_to_footprint(&self, footprint: &mut base::prefetch::Footprint) {
        let state = &self.session_state;
        state.activity.add_to_footprint(footprint);
        state.locks.add_to_footprint(footprint);
        state.unsolicited.add_to_footprint(footprint);
        state.variables.add_to_footprint(footprint);
        state.calls.client_cursors.add_to_footprint(footprint);
        footprint.add(&*state.draft);
        footprint.add_shared(&*state.sequences.borrow());
        footprint.add_shared(&self.state.savepoints.stack);
        footprint.add_shared(&self.cancel);
        self.state.statements.add_to_footprint(footprint);
    }

    /// The generation in which it logged in.
    pub fn generation(&self) -> base::Generation {
        self.session_state.generation
    }

    pub fn block(&self) -> Block {
        self.state.block
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        self.session_state.variables.timeouts().statement
    }

    /// What a cancel or a timeout of the next statement must wait for.
    pub fn shield(&self) -> crate::Shield {
        self.session_state.shield.reset();
        self.session_state.shield.clone()
    }

    /// The mildest kind of message that the client wants to hear.
    pub fn least_severity(&self) -> Severity {
        self.session_state.variables.least_severity()
    }

    /// What routines have had to say since this was last called.
    pub fn take_notices(&self) -> Vec<(Severity, SqlError)> {
        self.session_state.notices.take()
    }

    /// How dates and times are to be shown to the client.
    pub fn output_style(&self) -> Rc<Style> {
        self.session_state.variables.style()
    }

    /// How those that it sends are to be read.
    pub fn input_style(&self) -> Style {
        let mut style = self.session_state.input_style();
        if self.state.block == Block::Idle {
            style.now = Some(self.engine.wall_time());
        }
        style
    }

    /// Whether statements have been answered, or described, on a bet. The client must see nothing
    /// of those answers, and after any error the session must [`rewind`](Self::rewind).
    pub fn is_provisional(&self) -> bool {
        self.speculation_state.is_provisional() || self.guess.is_provisional()
    }

    /// Present until it is rewound, if it has a timeout.
    pub fn start_of_failed_blind_commit(&self) -> Option<base::Instant> {
        match self.speculation_state {
            SpeculationState::Lost { began, .. } => began,
            _ => None,
        }
    }

    /// Whether it is between transactions and has no advisory locks, so that nobody waits for it.
    pub fn holds_nothing(&self) -> bool {
        !self.has_transaction()
            && !self.speculation_state.is_provisional()
            && !self.session_state.locks.guard_commits()
    }

    fn has_transaction(&self) -> bool {
        self.transaction.is_some() || self.recovery.is_some()
    }

    /// Whether running the transaction again could help, and would do nothing twice.
    pub fn may_retry(&self, cause: Cause) -> bool {
        // The session's locks may be part of a deadlock, and would be again.
        let is_hopeless = cause == Cause::Deadlock && self.session_state.locks.guard_commits();
        !is_hopeless && self.session_state.effects.allow_transaction_retry(cause)
    }

    /// Fails if an error [of data](Failure::is_of_data) may have come only of a lost lock.
    pub async fn confirm_an_error(&self) -> Result<(), Failure> {
        match &self.transaction {
            Some(transaction) => Ok(transaction.confirm_locks_after_an_error().await?),
            None => Ok(()),
        }
    }

    /// Whether part of its block is durable, though its client has been told of no commit.
    pub fn has_committed_in_part(&self) -> bool {
        self.session_state.effects.has_committed()
    }

    /// The timestamp of its last commit that wrote anything.
    pub fn last_commit(&self) -> Option<base::Timestamp> {
        self.session_state.last_commit.get()
    }

    /// For a client that says goodbye, and so has had all of its answers.
    pub async fn log_out(&self) {
        self.session_state.before_rollback().await;
    }

    /// Has the transaction run in the ordinary way, in which a wait can be cancelled.
    pub fn forgo_blindness(&mut self) {
        let _already_gathering = self.speculation_state.turn_ordinary();
    }

    /// The client is being answered, so there is no going back to any checkpoint.
    pub fn note_answered(&mut self) {
        self.session_state.draws.take();
        self.session_state.calls.client_cursors.settle_held();
        self.predecessor = None;
        self.transaction
            .iter_mut()
            .for_each(Transaction::forgo_retry);
    }

    /// Undoes all since the checkpoint. Nothing may have committed since.
    pub fn rewind(&mut self, checkpoint: Checkpoint, cause: Cause) {
        self.session_state.activity.retry();
        self.restore(Undo::RetryTransaction(&checkpoint, cause));
    }

    /// The statements of a query, to be run once.
    pub async fn parse(&self, text: &str) -> Result<Rc<[SimpleStatement]>, SqlError> {
        let (engine, database) = (&self.engine, &self.session_state.database);
        match engine.prepare_simple(text).await {
            Err(error) => {
                let text = Box::pin(engine.without_database((text, error), database)).await?;
                Box::pin(engine.prepare_simple(&text)).await
            }
            statements => statements,
        }
    }

    /// The same, if statements of their shapes have been parsed lately.
    pub fn parse_at_once(&self, text: &str) -> Option<Rc<[SimpleStatement]>> {
        self.engine.recall_simple(text)
    }

    /// In a failed block, refuses any statement but one that ends it, or its failure.
    pub fn admit(&self, prepared: &Prepared) -> Result<(), SqlError> {
        use SessionStatement::{Commit, Rollback, RollbackTo};
        match prepared.statement() {
            Statement::Session(Commit(_) | Rollback(_) | RollbackTo(_)) => Ok(()),
            _ => self.refuse_if_failed(),
        }
    }

    /// The rows that the last blind commit brought back, for the [`LateRows`](crate::LateRows) of its
    /// statements.
    pub fn take_echoes(&mut self) -> Option<Vec<Bytes>> {
        self.echoes.take()
    }

    /// Makes the statements that follow one transaction, unless they are in one already.
    pub fn open_implicit_block(&mut self) {
        if self.state.block == Block::Idle {
            self.state.block = Block::Implicit;
            self.session_state.variables.open_block();
            self.session_state.effects.clear();
            self.session_state.block_time.set(self.engine.wall_time());
        }
    }

    /// Commits the statements that have run without a BEGIN. Drop this, and the outcome is unknown.
    pub async fn commit_implicit_block(&mut self) -> Result<(), Failure> {
        if self.state.block == Block::Idle {
            // The batch has only prepared statements, and its transaction is over.
            self.session_state.draft.borrow_mut().end();
        }
        match self.state.block {
            Block::Implicit => self.commit().await,
            Block::Idle | Block::Explicit | Block::Failed => Ok(()),
        }
    }

    /// Rolls back at once, after an error of which the client is being told.
    pub fn fail(&mut self, error: &SqlError) {
        self.batch = None;
        if error.state == SqlState::SERIALIZATION_FAILURE {
            self.session_state.calls.client_cursors.take_back_held();
        }
        if self.state.savepoints.len() > 0 {
            return self.fail_to_savepoint();
        }
        let was_explicit = matches!(self.state.block, Block::Explicit | Block::Failed);
        self.restore(Undo::Rollback);
        if was_explicit {
            self.state.block = Block::Failed;
        }
    }

    pub fn has_deferred_checks(&self) -> bool {
        self.state.block != Block::Failed && self.session_state.deferred.borrow().has_work()
    }

    /// The part of a commit that can wait for locks. Whoever wants to interrupt it runs it first.
    /// If it fails or is dropped, even before it is polled, so has the commit, and the block is at an end.
    pub fn check_deferred(&mut self) -> impl Future<Output = Result<(), Failure>> {
        let block = std::mem::replace(&mut self.state.block, Block::Idle);
        self.state.savepoints.clear();
        async move {
            let (executor, txn) = (self.engine.executor(), self.transaction.as_mut());
            self.session_state.do_deferred_work(executor, txn).await?;
            self.state.block = block;
            Ok(())
        }
    }

    /// Ends the block, even if the commit fails.
    async fn commit(&mut self) -> Result<(), Failure> {
        // A blind transaction commits only in its own epoch. If it does not, its speculation fails.
        self.guess.check(self.speculation_state.catalog_epoch())?;
        self.before_commit().await?;
        let timeout = self.blind_timeouts();
        let (engine, session_state) = (&self.engine, &self.session_state);
        let mut timestamp =
            (self
                .speculation_state
                .commit(engine, session_state, timeout, &mut self.echoes))
            .await?;
        if let Some(transaction) = self.transaction.take() {
            timestamp = Box::pin(engine.executor().commit(session_state, transaction)).await?;
        }
        self.after_commit(timestamp).await;
        Ok(())
    }

    /// Blind tries take a quarter of its timeout at most. It is then run in the ordinary way, in which it can time out.
    fn blind_timeouts(&self) -> Timeouts {
        let timeouts = self.session_state.variables.timeouts();
        let shortest = timeouts.statement.into_iter().chain(timeouts.lock).min();
        let may_try_again = shortest.is_none_or(|it| it >= speculation::TIME_FOR_BLIND_RETRIES);
        let tries = 1 + u32::from(may_try_again) * speculation::MAX_BLIND_RETRIES;
        Timeouts {
            at_most: shortest.map(|timeout| timeout / 4 / tries),
            may_try_again,
            cancel: self.cancel.clone(),
        }
    }

    pub fn refuse_if_failed(&self) -> Result<(), SqlError> {
        match self.state.block {
            Block::Failed => Err(SqlError::new(
                SqlState::IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block",
            )),
            _ => Ok(()),
        }
    }

    fn refuse_inside_block(&self, name: &str) -> Result<(), SqlError> {
        match self.state.block {
            Block::Idle => Ok(()),
            _ => Err(SqlError::new(
                SqlState::ACTIVE_SQL_TRANSACTION,
                format!("{name} cannot run inside a transaction block"),
            )),
        }
    }
}
