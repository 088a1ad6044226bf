//! Hands an admitted statement of a routine to the part of the executor that carries it out.
//!
//! A client's statements go through `Executor::run` instead. A routine's rows are collected rather than
//! sent, its query can stop after a few of them, and what it reads may be its caller's snapshot or a
//! trigger's transition tables.

use std::rc::{Rc, Weak};

use coordinator::Txn;
use parser::ast::Statement;
use planner::{Node, Operator, Root};
use types::SqlError;

use super::outcome::Outcome;
use super::rows::Collector;
use super::source::{Needed, Source};
use super::{Nest, Rows};
use crate::execute::write::Shift;
use crate::execute::{Admitted, Context, Parameters, Permitted, Run, Stream};
use crate::{CommandTag, Failure, RowSink};

impl<'a> Nest<'a> {
    /// Carries out one run of a statement that the runner has admitted.
    pub(super) async fn execute(
        &mut self,
        Admitted { plan, parameters }: &Admitted,
        source: &Source<'_>,
    ) -> Result<Outcome, Failure> {
        let (executor, session_state) = (self.executor, self.session_state);
        if let Some(outcome) = self.lock_unseen(plan, parameters)? {
            return Ok(outcome);
        }
        let mut sink = self.collector();
        self.refuse_if_a_shift_shows(plan, source)?;
        let tag = match (&plan.root, source.statement) {
            (_, Some(Statement::Session(statement))) => {
                return self.run_session_statement(statement, plan);
            }
            (_, Some(Statement::Do(body))) => self.inner().run_block(body).await?,
            (_, Some(statement)) if let Some(feature) = unsupported(statement) => {
                return Err(SqlError::unsupported(feature).into());
            }
            (Root::Utility, Some(statement)) => {
                Box::pin(executor.utility(
                    statement,
                    session_state,
                    self.txn.live_mut()?,
                    &mut sink,
                ))
                .await?
            }
            (Root::Explain(subject), Some(Statement::Explain(options))) => {
                Box::pin(executor.explain(
                    (plan, subject),
                    options,
                    (parameters, session_state),
                    self.txn.live_mut()?,
                    &mut sink,
                ))
                .await?
            }
            (Root::Query(query), _)
                if source.needed == Needed::AtFetch && !session_state.calls.are_confined() =>
            {
                return Box::pin(self.start_reading((plan, query), parameters)).await;
            }
            (Root::Query(query), _) if source.needed == Needed::ByLoop => {
                Box::pin(self.read_for_loop((plan, query), parameters, &mut sink)).await?
            }
            (root, _) => {
                let run = self.run_of(plan, parameters)(self.txn);
                Context::new(executor, session_state, &run, self.txn)
                    .run_up_to(source.wanted, root, &mut sink)
                    .await?
            }
        };
        if sink.rows.late.is_some() && source.needed.is_now() {
            return Err(Failure::needs_snapshot());
        }
        Ok(Outcome {
            description: plan.description.clone(),
            rows: sink.rows,
            tag,
            unread: None,
        })
    }

    pub(super) fn collector(&self) -> Collector<'a> {
        Collector::new(self.executor, self.session_state)
    }

    /// The shifts that do not show in what its statements read.
    fn unseen_shifts(&self) -> Vec<Weak<Shift>> {
        let lender = self.caller.filter(|_| self.sight.is_some());
        lender.map(Run::unseen_shifts).unwrap_or_default()
    }

    fn refuse_if_a_shift_shows(
        &self,
        plan: &Permitted,
        source: &Source<'_>,
    ) -> Result<(), SqlError> {
        for shift in self.session_state.watches.borrow().shifts() {
            // No plan tells what a utility reads, or what a cursor's stable routines will.
            let is_opaque = match source.statement {
                Some(Statement::Session(_) | Statement::Do(_)) => false,
                _ if matches!(plan.root, Root::Utility) => true,
                _ => source.needed == Needed::AtFetch && plan.plan_context.reentry.lends_snapshot,
            };
            let is_unseen = |it: &Weak<Shift>| it.as_ptr() == Rc::as_ptr(&shift);
            if (is_opaque || shift.shows_in(plan)) && !self.unseen_shifts().iter().any(is_unseen) {
                return Err(shift.fail());
            }
        }
        Ok(())
    }

    /// Makes the runs of one of its statements.
    fn run_of<'p>(
        &self,
        plan: &'p Permitted,
        parameters: &'p Parameters,
    ) -> impl Fn(&dyn Txn) -> Run + use<'a, 'p> {
        let (sight, firing) = (self.sight.as_ref().map(|it| it.0.clone()), self.firing);
        let (sponsor, shifts) = (self.sponsor, self.unseen_shifts());
        move |txn| {
            let mut run = Run::new(plan, parameters, txn);
            run.opener = sponsor;
            if let Some(reader) = &sight {
                (run.reader, run.callers_shifts) = (reader.clone().map(Into::into), shifts.clone());
            }
            run.transition_tables = firing.and_then(|it| it.transition_tables.clone());
            run
        }
    }

    /// Reads the whole query of a [loop](super::loop_rows).
    async fn read_for_loop(
        &mut self,
        (plan, query): (&Permitted, &Node),
        parameters: &Parameters,
        sink: &mut Collector<'_>,
    ) -> Result<CommandTag, Failure> {
        let run = self.run_of(plan, parameters)(self.txn);
        if gives_rows_as_locked(query) && !plan.plan_context.nests_effects() {
            run.kept.want_locked_rows();
        }
        let cx = Context::new(self.executor, self.session_state, &run, self.txn);
        let tag = cx.run_to_end(&plan.root, sink).await;
        self.has_failed_reading_ahead =
            plan.written.is_empty() && tag.as_ref().is_err_and(Failure::is_of_data);
        // An OFFSET leaves out the first.
        sink.rows.locked = run.kept.take_locked_rows().and_then(|mut all| {
            let left_out = all.len().checked_sub(sink.rows.as_slice().len())?;
            Some(all.split_off(left_out).into())
        });
        tag
    }

    async fn start_reading(
        &mut self,
        (plan, query): (&Permitted, &Node),
        parameters: &Parameters,
    ) -> Result<Outcome, Failure> {
        let new_run = self.run_of(plan, parameters);
        let reading =
            (self.executor).start_reading((plan, query), new_run, self.session_state, self.txn);
        let reading = Box::new(reading.await?);
        reading.date_now().await?;
        Ok(Outcome {
            description: plan.description.clone(),
            rows: Rows::default(),
            tag: CommandTag::Select(0),
            unread: Some(reading),
        })
    }
}

/// Whether it has one locking clause, and gives that one's rows in their order.
fn gives_rows_as_locked(query: &Node) -> bool {
    match &query.operator {
        Operator::Project(it) => gives_rows_as_locked(&it.input),
        Operator::Limit(it) => it.ties.is_none() && gives_rows_as_locked(&it.input),
        Operator::Lock(it) => !it.input.has_effects,
        Operator::Read(it) => it.lock.is_some(),
        _ => false,
    }
}

fn unsupported(statement: &Statement) -> Option<&'static str> {
    use Statement::{CopyIn, CopyOut, Cursor, Declare, Execute, Prepare};
    match statement {
        CopyIn(_) | CopyOut(_) => Some("COPY to or from the client, in a routine,"),
        Cursor(_) | Declare(_) | Prepare(_) | Execute(_) => {
            Some("an SQL cursor or prepared statement, in a routine,")
        }
        _ => None,
    }
}

impl Context<'_> {
    async fn run_up_to(
        &self,
        wanted: usize,
        root: &Root,
        sink: &mut Collector<'_>,
    ) -> Result<CommandTag, Failure> {
        let (Root::Query(query), ..usize::MAX) = (root, wanted) else {
            return self.run_to_end(root, sink).await;
        };
        let (mut stream, mut count) = (Stream::open(query, &self.run.parameters), 0);
        stream.will_stop_early(self, Some(wanted));
        let reading = async {
            while count < wanted
                && let Some(rows) = stream.take(self, wanted - count).await?
            {
                count += rows.len();
                sink.rows(rows).await?;
            }
            Ok(())
        };
        self.check_reads_after_locks(reading.await).await?;
        drop(stream);
        self.finish().await?;
        self.run.send_notices(sink);
        Ok(CommandTag::Select(count as u64))
    }
}
