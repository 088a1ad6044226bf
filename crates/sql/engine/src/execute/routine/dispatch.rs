//! Hands an admitted statement of a routine to the part of the executor that carries it out.
//!
//! A client's statements go through `Executor::run` instead. A routine's rows are collected rather than
//! sent, its query can stop after a few of them, and what it reads may be its caller's snapshot or a
//! trigger's transition tables.

use std::rc::{Rc, Weak};

use coordinator::Txn;
use parser::ast::Statement;
use planner::{Node, Root};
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
        let (mut sink, is_confined) = (self.collector(), session_state.calls.are_confined());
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
            (Root::Query(query), _) if source.needed.is_by_a_cursor() && !is_confined => {
                return match source.needed {
                    Needed::FirstFetch(rows) => {
                        Box::pin(self.start_loop((plan, query, rows), parameters)).await
                    }
                    _ => Box::pin(self.start_reading((plan, query), parameters)).await,
                };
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
            rows: sink.rows,
            tag,
            ..Outcome::described_by(&plan.description)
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
                _ => source.needed.is_by_a_cursor() && plan.plan_context.reentry.lends_snapshot,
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

    /// Opens the cursor of a [loop](super::loop_rows), and makes its first fetch.
    async fn start_loop(
        &mut self,
        (plan, query, wanted): (&Permitted, &Node, usize),
        parameters: &Parameters,
    ) -> Result<Outcome, Failure> {
        let (session_state, mut sink) = (self.session_state, self.collector());
        let (new_run, start) = (self.run_of(plan, parameters), session_state.effects.mark());
        let within = (session_state, &mut *self.txn as &mut dyn Txn);
        let rest = (self.executor).start_loop((plan, query, wanted), new_run, within, &mut sink);
        let rest = rest.await;
        self.has_failed_reading_ahead = rest.as_ref().is_err_and(Failure::is_of_data)
            && session_state.effects.allow_statement_repeat(&start);
        Ok(Outcome {
            description: plan.description.clone(),
            tag: CommandTag::Select(sink.rows.as_slice().len() as u64),
            rows: sink.rows,
            unread: rest?.map(Box::new),
        })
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
