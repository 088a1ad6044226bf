//! What passes between a session and the engine for one statement.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use base::Timestamp;
use catalog::{Catalog, Namespace, Oid};
use catalog_store::{Draft, Intent, Outlook};
use coordinator::Transaction;
use parser::ast::{Access, IsolationLevel, Statement};
use planner::{Plan, Root};
use types::time::{self, Style};
use types::{SqlError, SqlState, Value};

use crate::authorization::Clearance;
use crate::effects::Effects;
use crate::execute::{Deferred, Draws, LateRows, Sequences, Watches};
use crate::variables::Variables;
use crate::{Description, Prepared, ResultColumn};

/// One request to run a statement.
#[derive(Clone, Copy)]
pub struct Invocation<'a> {
    pub prepared: &'a Prepared,
    pub origin: Origin<'a>,
    pub parameters: &'a Arc<[Value]>,
    pub session_state: &'a SessionState,
}

/// Where an invocation's parameters came from.
#[derive(Clone, Copy)]
pub enum Origin<'a> {
    /// There are none.
    Nowhere,
    /// The client sent one for each that it was told of, and what it was told must still hold.
    Bound(&'a Rc<Description>),
    /// They are the literals of this text.
    Lifted(&'a str),
}

/// The state of a session, as its statements see and change it. `session::restore` undoes it.
pub struct SessionState {
    /// The role that logged in, as it then was.
    pub login: Rc<catalog::Role>,
    pub database: String,
    pub database_oid: Oid,
    /// The generation in which it logged in.
    pub(crate) generation: base::Generation,
    /// What its client knows as its process ID.
    pub connection_id: i32,
    pub(crate) placement: placement::Client,
    pub(crate) last_commit: Cell<Option<Timestamp>>,
    pub(crate) variables: Variables,
    pub(crate) activity: Rc<stats::Activity>,
    pub(crate) locks: coordinator::SessionLocks,
    pub(crate) locks_charge: RefCell<crate::Charge>,
    pub(crate) shield: crate::Shield,
    pub(crate) effects: Effects,
    pub(crate) replication: crate::replication::ReplicationState,
    /// Whether its transaction was opened by BEGIN, and so may stay open for long.
    pub(crate) is_in_block: bool,
    /// Whether its transaction was READ ONLY when it took its snapshot, under no savepoint that could undo that.
    pub(crate) began_read_only: bool,
    /// How much its client had sent when the running statement began.
    pub(crate) arrival: coordinator::Arrival,
    pub(crate) sequences: RefCell<Rc<Sequences>>,
    pub(crate) draws: RefCell<Draws>,
    pub(crate) blind_draws: RefCell<crate::execute::BlindDraws>,
    pub(crate) replanning: crate::session::Replanning,
    /// Is set whenever a statement asks for a time later than its transaction's start.
    pub(crate) has_read_clock: Cell<bool>,
    pub(crate) deferred: RefCell<Deferred>,
    pub(crate) watches: RefCell<Watches>,
    pub(crate) calls: crate::execute::Calls,
    pub(crate) notices: crate::notices::Notices,
    /// What its client is to be told between transactions. No rollback or retry touches it.
    pub(crate) unsolicited: crate::UnsolicitedQueue,
    pub(crate) listener: crate::notifications::Listener,
    /// The cursors that it has declared, of which those that are open live.
    pub(crate) declared: Vec<Weak<pg_catalog::OpenCursor>>,
    /// The tables and indexes under its transaction's cursors, as of the start of a definition.
    pub(crate) stores_in_use: Vec<base::TableId>,
    /// Shared only with whoever asks its thread which transactions use a relation.
    pub(crate) draft: Rc<RefCell<Draft>>,
    pub(crate) clearance: RefCell<Clearance>,
    /// It forgets only owners whose objects are gone for good, so no rollback or retry touches it.
    pub(crate) temporary_owners: crate::temporary_owners::TemporaryOwners,
    /// When the block was opened, by this coordinator's wall clock: what `now()` gives.
    pub(crate) block_time: Cell<time::Timestamp>,
    pub(crate) statement_time: time::Timestamp,
}

impl SessionState {
    pub(crate) fn outlook(&self) -> Outlook {
        Outlook {
            database: self.database_oid,
            actor: self.variables.actor(),
            replication_role: self.variables.replication_role(),
            search_path: self.variables.search_path().into(),
            style: self.variables.style_name(),
            has_temporary: self.draft.borrow().has_temporary(),
            is_audited: self.is_audited(),
        }
    }

    /// What `txn` may go on to do, as far as a change to what it has read is concerned.
    pub(crate) fn intent(&self, is_in_block: bool, txn: &Transaction) -> Intent {
        if !is_in_block
            || self.variables.access() == Access::ReadOnly
            || txn.has_imported_snapshot()
        {
            return Intent::None;
        }
        match self.variables.isolation() {
            IsolationLevel::ReadUncommitted | IsolationLevel::ReadCommitted => {
                Intent::MayWriteWithoutRetry
            }
            IsolationLevel::RepeatableRead | IsolationLevel::Serializable => Intent::MayWrite,
        }
    }

    pub(crate) fn cluster_version(&self) -> base::ClusterVersion {
        self.placement.map().cluster_version()
    }

    /// What names mean to it in this catalog.
    pub(crate) fn names_in(&self, catalog: Rc<Catalog>) -> Namespace {
        Namespace {
            zone: self.variables.style().zone.clone(),
            dates: self.variables.style().dates,
            intervals: self.variables.style().intervals,
            now: None,
            vintage: self.variables.vintage(),
            cluster_version: self.cluster_version(),
            catalog,
            actor: self.variables.actor(),
            replication_role: self.variables.replication_role(),
            path: self.variables.search_path().into(),
        }
    }

    pub(crate) fn refuse_if_read_only(&self, command: &str) -> Result<(), SqlError> {
        if self.variables.access() != Access::ReadOnly {
            return Ok(());
        }
        let message = format!("cannot execute {command} in a read-only transaction");
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message))
    }

    /// Refuses what a read-only transaction may not run. It may write temporary tables, so if there
    /// are any, a write is judged [by its plan](Self::refuse_permanent_writes_if_read_only).
    pub(crate) fn check_access_for(&self, statement: &Statement) -> Result<(), SqlError> {
        use Statement::{CopyIn, Delete, Insert, Merge, Update};
        let may_be_temporary = || {
            matches!(
                statement,
                Insert(_) | Update(_) | Delete(_) | Merge(_) | CopyIn(_)
            ) && self.draft.borrow().has_temporary()
        };
        match statement.writes() {
            Some(name) if !may_be_temporary() => self.refuse_if_read_only(name),
            _ => Ok(()),
        }
    }

    pub(crate) fn refuse_permanent_writes_if_read_only(&self, plan: &Plan) -> Result<(), SqlError> {
        let writes = matches!(plan.root, Root::Write(_) | Root::Load(_));
        match writes && plan.written.iter().any(|it| !it.oid.is_temporary()) {
            true => self.refuse_if_read_only("a write to a permanent table"),
            false => Ok(()),
        }
    }

    /// How dates and times are read in the open block.
    pub(crate) fn input_style(&self) -> Style {
        Style {
            now: Some(self.block_time.get()),
            ..Style::clone(&self.variables.style())
        }
    }
}

/// Whom a [`RowSink`]'s rows are for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    /// They are not shown, but used.
    Engine,
    Client,
    /// The client of a FETCH or an EXECUTE, which shows its rows only once it has them all.
    ClientOfUtility,
}

/// Where a statement's results go.
pub trait RowSink {
    /// Called once, before any rows, by a statement that returns rows.
    fn columns(&mut self, columns: &[ResultColumn]);

    /// The statement reads no further until this returns, and fails if it fails.
    fn rows(&mut self, rows: Vec<Vec<Value>>) -> impl Future<Output = Result<(), SqlError>>;

    /// Says how to show the rows that follow, which the statement may have changed since it began.
    fn restyle(&mut self, _: Rc<Style>) {}

    /// Says what defines the composite types in the rows that follow.
    fn define_by(&mut self, _: &Rc<catalog::Catalog>) {}

    fn audience(&self) -> Audience {
        Audience::Engine
    }

    fn notice(&mut self, message: String);

    /// Leaves room for rows that the commit will bring, or fails if it cannot.
    fn rows_later(&mut self, _: LateRows) -> Result<(), SqlError> {
        Err(SqlError::internal("these rows are wanted at once"))
    }

    /// Says that nothing may reach the client yet. Rows that cannot be held fail the statement.
    fn withhold(&mut self) {}

    /// Says that the statement has done less than it was asked to.
    fn warning(&mut self, warning: &SqlError) {
        self.notice(warning.message.clone());
    }
}

/// Drops whatever it is given.
pub(crate) struct Nowhere;

impl RowSink for Nowhere {
    fn columns(&mut self, _: &[ResultColumn]) {}

    async fn rows(&mut self, _: Vec<Vec<Value>>) -> Result<(), SqlError> {
        Ok(())
    }

    fn notice(&mut self, _: String) {}
}
