//! Carries out plans in a transaction. This is the only part of the engine that waits.

mod activity;
mod batch;
mod catalog_reads;
mod context;
mod cursor;
mod define;
mod evaluate;
mod explain;
mod feeds;
mod fetcher;
mod firing;
mod firing_list;
mod gather;
mod kept;
mod locking;
mod memory;
mod permitted;
mod read_committed;
mod routine;
mod runner;
mod services;
mod stream;
mod subquery;
mod tailor;
mod template;
mod trigger;
mod tuplestore;
mod utility;
mod watch;
mod write;

use std::cell::Cell;

use base::Host;
use catalog_store::{Catalogs, Occupancy};
use coordinator::{Coordinator, Transaction, Txn};
use types::SqlError;

pub use batch::{MAX_BATCH_BYTES, MAX_BATCH_RUNS, MIN_BATCH_RUNS, RunResult};
pub use context::{Context, Parameters, Row, Run};
pub use cursor::{Bookmark, Held, Reading, Unfetched};
pub use permitted::Permitted;
pub use routine::{Calls, ClientCursor, Loan, LogPlace, Remainder, SavedCalls};
pub use runner::{Admitted, Holdback, Issuer, Runnable, Runner, Snapshot};
pub use services::{BlindDraws, Draws, Sequences, Services, Tally};

pub use stream::Stream;
pub use template::{Follower, Unexpected};
pub use watch::{SavepointNumber, Watches};
pub use write::{Deferred, LateRows, Loader};

use crate::{Audience, CommandTag, Failure, RowSink, SessionState, Settings};
use catalog::Namespace;
use parser::ast::Statement;
use planner::{Node, Picks, Root};

pub struct Executor {
    pub host: Host,
    pub memory: crate::Memory,
    /// What its statements need to put rows in temporary files.
    pub spill: resources::spill::Resources,
    pub coordinator: Coordinator,
    pub placement: placement::Client,
    pub recorder: std::rc::Rc<stats::Recorder>,
    pub catalogs: Catalogs,
    pub statistics: crate::statistics::Statistics,
    pub occupancy: Occupancy,
    /// Is replaced once a recovery may have taken the queue's end back.
    pub(crate) hub: std::cell::RefCell<crate::notifications::Hub>,
    pub mirrors: pg_catalog::Mirrors,
    pub settings: Settings,
    pub routines: routine::Routines,
    pub renewals: define::Renewals,
    /// The hidden key that was last given to a row.
    pub last_row_key: Cell<u128>,
}

impl Executor {
    /// Carries out one run of a client's `statement`, to its end.
    pub async fn run(
        &self,
        statement: &Statement,
        Admitted { plan, parameters }: &Admitted,
        session_state: &SessionState,
        txn: &mut dyn Txn,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        if let Some(columns) = &plan.description.columns {
            sink.columns(columns);
        }
        // What is rare is boxed, so that its size is not paid by every other statement's future.
        match (&plan.root, statement) {
            (Root::Utility, _) => {
                Box::pin(self.utility(statement, session_state, txn.live_mut()?, sink)).await
            }
            (Root::Explain(subject), Statement::Explain(options)) => {
                Box::pin(self.explain(
                    (plan, subject),
                    options,
                    (parameters, session_state),
                    txn.live_mut()?,
                    sink,
                ))
                .await
            }
            (_, Statement::Call(_)) => {
                Box::pin(self.call(plan, parameters, session_state, txn, sink)).await
            }
            (Root::Query(_), Statement::Select(_))
                if txn.write_set().is_some()
                    && let Some(picks) = &plan.picks =>
            {
                let run = Run::new(plan, parameters, txn);
                Box::pin(Context::new(self, session_state, &run, txn).run_picks(picks, sink)).await
            }
            (Root::Query(_), Statement::Select(_))
                if txn.write_set().is_some()
                    && let Some(call) = &plan.lone_call =>
            {
                let run = Run::new(plan, parameters, txn);
                Box::pin(Context::new(self, session_state, &run, txn).run_lone_call(call, sink))
                    .await
            }
            (root, _) => {
                let run = Run::new(plan, parameters, txn);
                let cx = Context::new(self, session_state, &run, txn);
                let writes = matches!(root, Root::Write(_)) || plan.plan_context.has_writes();
                if sink.audience() == Audience::ClientOfUtility
                    || writes && !matches!(statement, Statement::CopyOut(_))
                {
                    cx.start_storing();
                }
                Ok(match (cx.run_to_end(root, sink).await?, statement) {
                    (CommandTag::Select(count), Statement::CopyOut(_)) => CommandTag::Copy(count),
                    (tag, _) => tag,
                })
            }
        }
    }

    pub(crate) fn hub(&self) -> crate::notifications::Hub {
        self.hub.borrow().clone()
    }

    /// The commit timestamp, or `None` if the transaction wrote nothing.
    pub async fn commit(
        &self,
        session_state: &SessionState,
        txn: Transaction,
    ) -> Result<Option<base::Timestamp>, Failure> {
        let draft = session_state.draft.borrow_mut().for_commit();
        let catalogs = &self.catalogs;
        let outcome = match session_state.replication.has_taken_changes() {
            true => Box::pin(session_state.commit_with_slots(catalogs, draft, txn)).await,
            false => {
                catalogs
                    .commit(session_state.database_oid, draft, txn)
                    .await
            }
        };
        session_state.draft.borrow_mut().conclude(&outcome);
        outcome
    }

    /// What names mean to `session_state` in `txn`.
    pub async fn names(
        &self,
        session_state: &SessionState,
        txn: &dyn Txn,
    ) -> Result<Namespace, Failure> {
        let draft = session_state.draft.borrow().clone();
        Ok(session_state.names_in(
            self.catalogs
                .visible(session_state.database_oid, &draft, txn)
                .await?,
        ))
    }
}

impl Context<'_> {
    async fn run_picks(
        self,
        picks: &Picks,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        sink.rows_later(self.pick(picks).await?)?;
        self.finish().await?;
        self.run.send_notices(sink);
        Ok(CommandTag::Select(1))
    }

    /// Runs a query or a write to its end.
    async fn run_to_end(
        &self,
        root: &Root,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let tag = self.give_rows(root, sink).await;
        let tag = self.check_reads_after_locks(tag).await?;
        self.finish().await?;
        self.run.send_notices(sink);
        self.give_stored(sink).await?;
        Ok(tag)
    }

    async fn give_rows(&self, root: &Root, sink: &mut impl RowSink) -> Result<CommandTag, Failure> {
        let parameters = &self.run.parameters;
        Ok(match root {
            Root::Write(write) => {
                let (tag, mut superseded) = self.write(write, parameters, sink).await?;
                superseded.reveal(self, usize::MAX);
                tag
            }
            Root::Query(query) => CommandTag::Select(self.give_query_rows(query, sink).await?),
            _ => return Err(SqlError::internal("that is neither a query nor a write").into()),
        })
    }

    /// Kept apart from [`give_rows`](Self::give_rows), so that its stream shares its space with a write.
    async fn give_query_rows(&self, query: &Node, sink: &mut impl RowSink) -> Result<u64, Failure> {
        let (mut stream, mut count) = (Stream::open(query, &self.run.parameters), 0);
        while let Some(rows) = stream.next(self).await? {
            count += rows.len() as u64;
            self.give(sink, rows).await?;
        }
        Ok(count)
    }
}
