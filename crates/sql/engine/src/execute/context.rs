//! What the parts of one running statement share.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use catalog::{Catalog, Oid};
use change_log::{EventOrder, StatementLog};
use coordinator::{
    Interruption, Reader, Statement, StatementReader, Transaction, Txn, TxnError, WriteBasis,
};
use planner::PlanContext;
use resources::{Budget, Share};
use tokio::sync::{Mutex, MutexGuard};
use types::{Selected, Selector, SqlError, Value};

use super::gather::Gatherer;
use super::kept::Kept;
use super::locking::Locking;
use super::read_committed::write_basis_for;
use super::services::Services;
use super::tuplestore::Tuplestore;
use super::write::AfterStatementQueue;
use super::{Executor, Permitted};
use crate::{Failure, RowSink, SessionState};

pub type Row = Vec<Value>;
/// The client's, and then as many slots as have been filled.
pub type Parameters = Arc<[Value]>;

/// A selector's memory is claimed each time it has grown by this much.
const CLAIM_EVERY_BYTES: usize = 1 << 20;

/// One statement's surroundings. A cursor makes a new one for each fetch, around the same [`Run`].
pub struct Context<'a> {
    pub executor: &'a Executor,
    pub session_state: &'a SessionState,
    pub run: &'a Run,
    /// Lookups run side by side, and may each need it. A guard is held only for one call of the
    /// transaction, and never while rows are pulled or expressions evaluated.
    txn: Mutex<&'a mut dyn Txn>,
    pub(super) gatherer: Gatherer,
    /// Present if the statement is being run many times at once. Its draws and changes then go there.
    pub(super) batch: Option<&'a super::batch::Mailbox>,
}

/// What a statement keeps from its start to its end.
pub struct Run {
    pub catalog: Rc<Catalog>,
    /// What its transaction now sees, if it writes and one of its routines has run a definition.
    pub(super) redefined: RefCell<Option<Rc<Catalog>>>,
    pub plan_context: Rc<PlanContext>,
    /// As it began with them.
    pub parameters: Parameters,
    /// Shows its snapshot, and what its transaction had written before it began. A speculation has none.
    pub reader: Option<StatementReader>,
    /// The catalog for its routines that are not volatile, if its own does not suit the transaction's snapshot.
    pub(super) lent_catalog: Option<Rc<Catalog>>,
    /// If that reader is a calling statement's, the shifts that do not show in it.
    pub(super) callers_shifts: Vec<Weak<super::write::Shift>>,
    pub(super) write_basis: WriteBasis,
    pub(super) statement: Weak<Statement>,
    /// The role whose rights its expressions have in place of the session's: that of a table's
    /// owner, in a foreign key's action.
    pub(super) definer: Option<Oid>,
    /// The role that opened it, if it is a cursor's. That is who must be allowed to call its routines.
    pub(super) opener: Option<Oid>,
    /// The role in force when it last called a routine, which may have taken another.
    pub(super) calling_role: Cell<Option<Oid>>,
    pub(super) fetcher: super::fetcher::Fetcher,
    /// Present at the default level, if it takes explicit locks.
    pub(super) locking: Option<Box<Locking>>,
    pub(super) kept: Kept,
    _plan_in_use: Option<coordinator::PlanInUse>,
    pub(super) triggers: RefCell<super::trigger::TriggerQueue>,
    /// Keeps from its reader what its routines and triggers write, from when it starts.
    view: std::cell::OnceCell<Option<coordinator::ReadView>>,
    /// Those of the trigger that it is part of.
    pub(super) transition_tables: Option<Rc<super::firing::TransitionTables>>,
    pub(super) tuplestore: RefCell<Option<Box<Tuplestore>>>,
    pub(super) after_statement: RefCell<AfterStatementQueue>,
    pub(super) event_order: EventOrder,
    /// For the client, once the statement ends.
    pub notices: RefCell<Vec<String>>,
}

impl Run {
    pub fn new(plan: &Permitted, parameters: &Parameters, txn: &dyn Txn) -> Self {
        Self::around(&plan.plan_context, parameters, txn)
    }

    /// For the work that definitions call for, which no role has worded: constraints and their
    /// actions, deferred triggers and rewrites. No plan's context can be given, since those are shared.
    pub(super) fn for_upkeep(plan_context: PlanContext, txn: &dyn Txn) -> Self {
        Self::around(&plan_context.into(), &Parameters::default(), txn)
    }

    fn around(plan_context: &Rc<PlanContext>, parameters: &Parameters, txn: &dyn Txn) -> Self {
        let live = txn.as_live();
        Self {
            write_basis: write_basis_for(plan_context, live),
            statement: live
                .and_then(Transaction::statement)
                .as_ref()
                .map(Rc::downgrade)
                .unwrap_or_default(),
            catalog: plan_context.catalog.clone(),
            reader: live.map(|txn| txn.statement_reader(plan_context.takes_rows)),
            lent_catalog: None,
            redefined: RefCell::default(),
            plan_context: plan_context.clone(),
            parameters: parameters.clone(),
            callers_shifts: Vec::new(),
            definer: None,
            opener: None,
            calling_role: Cell::default(),
            fetcher: Default::default(),
            locking: live.and_then(|txn| Locking::of(plan_context, txn)),
            kept: Kept::default(),
            _plan_in_use: live.map(Transaction::use_plan),
            triggers: RefCell::default(),
            view: Default::default(),
            transition_tables: None,
            tuplestore: RefCell::default(),
            after_statement: RefCell::default(),
            event_order: EventOrder::default(),
            notices: RefCell::default(),
        }
    }

    /// For work that reads. In a speculation this fails, so that the statement is run again in earnest.
    pub fn reader(&self) -> Result<&Reader, TxnError> {
        (self.reader.as_deref()).ok_or(TxnError::Interrupted(Interruption::NeedsSnapshot))
    }

    /// As [`reader`](Self::reader), for a built-in function that a user's expression has called. It is never a peek's.
    pub fn own_reader(&self) -> Result<&Reader, TxnError> {
        let own = self.reader.as_ref().map(StatementReader::own);
        own.ok_or(TxnError::Interrupted(Interruption::NeedsSnapshot))
    }

    /// Whether its changes are only gathered, and it can read nothing.
    pub(super) fn is_speculative(&self) -> bool {
        self.reader.is_none()
    }

    pub(super) fn keep_view(&self, txn: &mut dyn Txn) -> Option<coordinator::ReadView> {
        let (txn, reader) = (txn.as_live_mut()?, self.reader.as_ref()?);
        match self.plan_context.reentry.lends_snapshot {
            true => txn.keep_whole_view(reader),
            false => txn.keep_view(reader, &self.plan_context.read),
        }
    }

    pub(super) fn send_notices(&self, sink: &mut impl RowSink) {
        (self.notices.take().into_iter()).for_each(|message| sink.notice(message));
    }
}

impl<'a> Context<'a> {
    pub fn new(
        executor: &'a Executor,
        session_state: &'a SessionState,
        run: &'a Run,
        txn: &'a mut dyn Txn,
    ) -> Self {
        if run.plan_context.reentry.happens {
            run.view.get_or_init(|| {
                (run.after_statement.borrow_mut()).watch_routines(&run.plan_context, session_state);
                run.keep_view(txn)
            });
        }
        Self {
            executor,
            session_state,
            run,
            txn: Mutex::new(txn),
            gatherer: Gatherer::default(),
            batch: None,
        }
    }

    /// The transaction, to write or lock with.
    pub async fn txn(&self) -> MutexGuard<'_, &'a mut dyn Txn> {
        self.txn.lock().await
    }

    /// Does what is left once the statement's own rows have all been given.
    pub async fn finish(&self) -> Result<(), Failure> {
        if !self.run.plan_context.common_tables.is_empty() {
            Box::pin(self.finish_common_writes()).await?;
        }
        self.settle().await?;
        Ok(self.run.event_order.check_all_logged()?)
    }

    /// Where this statement records its writes, for change feeds.
    pub(super) fn change_log(&self) -> StatementLog<'_, 'a> {
        StatementLog {
            txn: &self.txn,
            draft: &self.session_state.draft,
            catalog: &self.run.catalog,
            budget: self.budget(),
            batch_rows: self.batch_rows(),
        }
    }

    pub fn budget(&self) -> Budget<'_> {
        Budget {
            resources: &self.executor.spill,
            held: &self.run.kept.held_bytes,
        }
    }

    pub fn services(&self) -> Services<'_> {
        Services {
            executor: self.executor,
            session_state: self.session_state,
            catalog: &self.run.catalog,
            definer: self.run.definer,
            reader: self.run.own_reader().ok(),
            is_speculative: self.run.is_speculative(),
            catalog_reads: Some(&self.run.kept.catalog_reads),
        }
    }

    /// The most rows to handle in one go.
    pub fn batch_rows(&self) -> usize {
        self.executor.settings.max_batch_rows
    }

    /// The same, for a step that may have effects.
    pub fn step_rows(&self) -> usize {
        match self.run.plan_context.goes_row_by_row {
            true => 1,
            false => self.batch_rows(),
        }
    }

    /// Makes `share` as large as `bytes`, or fails with 53200.
    pub fn hold(&self, share: &mut Share, bytes: usize) -> Result<(), SqlError> {
        self.budget().hold(share, bytes)
    }

    /// Counts work on some rows. Now and then that lets other tasks run, or the statement be cancelled.
    pub fn breathe(&self, rows: usize) {
        resources::count_rows(rows);
    }

    /// What `selector` makes of `rows`, each given to it by `feed`.
    pub fn select<'s, R>(
        &self,
        mut selector: Selector<'s>,
        rows: impl IntoIterator<Item = R>,
        feed: impl Fn(&mut Selector<'s>, R) -> Result<(), SqlError>,
    ) -> Result<Selected, SqlError> {
        let (mut share, mut claimed_bytes) = (Share::default(), 0);
        for row in rows {
            feed(&mut selector, row)?;
            self.breathe(1);
            if selector.size_bytes() >= claimed_bytes + CLAIM_EVERY_BYTES {
                claimed_bytes = selector.size_bytes();
                self.hold(&mut share, claimed_bytes)?;
            }
        }
        Ok(selector.finish())
    }
}
