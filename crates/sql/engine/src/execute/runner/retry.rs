//! The runner's steps 4, 6 and 7: how a run of a statement is taken back, and when another follows.
//!
//! A statement is run again only if nobody can tell. Its rows are [held back](super::holdback), the
//! session is put back by `session::restore`, and `effects` knows of whatever cannot be undone. How
//! the *transaction* goes back depends on the plan and the isolation level, and on nothing else:
//!
//! | [`Method`] | used when | another run follows if | the transaction |
//! |---|---|---|---|
//! | none | the statement takes no existing row, or its level allows no retry | never | |
//! | `Early` | at READ COMMITTED, it has begun before its snapshot came | the snapshot does not prove it, or it failed | rolls back to a savepoint |
//! | `Savepoint` | at READ COMMITTED, it may meet a [stale row](coordinator::Statement) | it has met one, or its result was too large to hold back | rolls back to a savepoint |
//! | `KeepLocks` | at the default level, it may read a row and then lock it | it has lost a race before changing any row, and the snapshot can move | [forgets its reads](coordinator::RetryPoint), but keeps its locks |
//!
//! Take `UPDATE accounts SET balance = 0 WHERE owner = 7` at READ COMMITTED. It sets a savepoint, finds
//! two rows at its snapshot, and changes the first. A rival has meanwhile committed the second, so the
//! run fails with a conflict. The statement is given precedence over younger ones, the first change is
//! rolled back, and it starts again at a later snapshot, as if its client had sent it then.

use std::rc::Rc;

use coordinator::{Isolation, RetryPoint, Transaction, TxnError};
use parser::ast::Statement;
use parser::ast::definition::Command;
use planner::{Basis, Plan, Root};

use super::Runner;
use super::holdback::{HeldRows, Holdback, IfTooLarge, Results};
use super::statement::Runnable;
use crate::session::{StatementStart, Undo};
use crate::{Cause, Failure, RowSink};

/// Past this many conflicts over anything but rows, the statement fails.
const MAX_OTHER_CONFLICTS: usize = 256;
/// Each run that keeps its locks holds at least one more row than the last.
const MAX_RUNS_KEEPING_LOCKS: usize = 16;

/// The way back to the start of a statement.
pub(super) struct Retry {
    /// The session as it was then.
    start: StatementStart,
    method: Method,
    /// What has become of the present run's rows.
    results: Results,
}

/// How the transaction goes back. See the table above.
enum Method {
    Early(Subtransaction),
    Savepoint(Subtransaction),
    KeepLocks(Rc<RetryPoint>),
}

/// A statement's own savepoint, and what is known of its runs so far.
struct Subtransaction {
    /// How many savepoints are outside it.
    depth: usize,
    /// How many tables the transaction had written before it.
    tables_written: usize,
    /// Knows which rows each run has locked or missed, and gives the next run precedence on those.
    tracker: Rc<coordinator::Statement>,
    /// How many runs have failed with a conflict that was not over a stale row.
    other_conflicts: usize,
    /// Whether the present run only repeats one whose result was too large to hold back.
    is_repeat: bool,
}

/// What follows a run.
pub(super) enum Verdict<T> {
    Final(Result<T, Failure>),
    RunAgain(Rerun),
}

/// The terms of a statement's next run.
pub(super) enum Rerun {
    /// As an ordinary statement, at the snapshot that came during its early run.
    AtProof,
    AtLaterSnapshot,
    /// At the same snapshot, now that it holds all of its locks. Its rows then stream.
    Repeat(IfTooLarge),
    /// At a later snapshot, with the locks that it has. If the snapshot cannot move, this conflict stands.
    KeepingLocks(Failure),
}

impl Retry {
    /// What one run needs of it: whoever tracks its locks, and where its rows are held.
    pub(super) fn for_run(&mut self) -> (Option<&coordinator::Statement>, &mut Results) {
        let tracker = self.method.subtransaction().map(|it| &*it.tracker);
        (tracker, &mut self.results)
    }
}

impl Method {
    fn subtransaction(&self) -> Option<&Subtransaction> {
        match self {
            Self::Early(subtransaction) | Self::Savepoint(subtransaction) => Some(subtransaction),
            Self::KeepLocks(_) => None,
        }
    }
}

impl Subtransaction {
    fn begin(txn: &mut Transaction) -> Self {
        let (depth, tables_written) = (txn.savepoints(), txn.tables_written());
        txn.set_savepoint();
        Self {
            depth,
            tables_written,
            tracker: txn.track_statement(),
            other_conflicts: 0,
            is_repeat: false,
        }
    }

    async fn roll_back(&self, txn: &mut Transaction) -> Result<(), TxnError> {
        txn.roll_back_to(self.depth).await?;
        txn.forget_tables_after(self.tables_written);
        Ok(())
    }
}

impl<S: Runnable> Runner<'_, S> {
    fn way_back(&self, method: Method) -> Box<Retry> {
        Box::new(Retry {
            start: self.session_state.save_for_statement(),
            method,
            results: Results::Unseen,
        })
    }

    /// An early run is saved before it is planned, since even its admission may have to be undone.
    pub(super) fn save_for_early_run(&mut self) -> Result<Box<Retry>, TxnError> {
        let subtransaction = Subtransaction::begin(self.statement.transaction().live_mut()?);
        Ok(self.way_back(Method::Early(subtransaction)))
    }

    /// Step 4. Gives the statement a way back, if it needs one and has none from an earlier run.
    pub(super) fn save(&mut self, retry: &mut Option<Box<Retry>>, plan: &Plan, runs: usize) {
        if retry.is_none() {
            *retry = self.method_for(plan, runs).map(|it| self.way_back(it));
        }
        let streams_rows = self.statement.issuer().rules().streams_rows;
        let Some(retry) = retry.as_mut().filter(|_| streams_rows) else {
            return;
        };
        let hold = || HeldRows::new(plan, self.executor, self.session_state);
        retry.results = match &retry.method {
            Method::Early(_) => Results::Held(hold().never_to_be_sent_early()),
            Method::Savepoint(it) if it.is_repeat => Results::Sent,
            Method::Savepoint(_) => Results::Held(hold()),
            Method::KeepLocks(_) => Results::Held(hold().never_to_be_dropped()),
        };
    }

    fn method_for(&mut self, plan: &Plan, runs: usize) -> Option<Method> {
        let fills_a_table = self.statement.syntax().is_some_and(fills_a_table);
        let may_move_snapshot = self.may_move_snapshot();
        let txn = self.statement.transaction().as_live_mut()?;
        if txn.isolation() == Isolation::ReadCommitted {
            (may_meet_stale_rows(plan) || fills_a_table)
                .then(|| Method::Savepoint(Subtransaction::begin(txn)))
        } else if may_move_snapshot && runs < MAX_RUNS_KEEPING_LOCKS && may_read_then_lock(plan) {
            txn.set_retry_point().map(Method::KeepLocks)
        } else {
            None
        }
    }

    /// Step 6, for a run that had its snapshot.
    pub(super) fn judge<T>(
        &mut self,
        retry: &mut Retry,
        outcome: Result<T, Failure>,
    ) -> Verdict<T> {
        let (session_state, start) = (self.session_state, &retry.start);
        let is_unseen = !matches!(retry.results, Results::Sent);
        let may_retry = is_unseen && session_state.may_retry(start);
        let subtransaction = match &mut retry.method {
            Method::Early(subtransaction) | Method::Savepoint(subtransaction) => subtransaction,
            Method::KeepLocks(point) => {
                return match outcome {
                    Err(conflict)
                        if conflict.cause == Cause::Conflict
                            && may_retry
                            && !session_state.has_taken_locks_since(start)
                            && (self.statement.transaction().as_live_mut())
                                .is_some_and(|it| it.return_to(point)) =>
                    {
                        Verdict::RunAgain(Rerun::KeepingLocks(conflict))
                    }
                    outcome => Verdict::Final(outcome),
                };
            }
        };
        let tracker = &subtransaction.tracker;
        let outcome = unless_mixed(outcome, tracker);
        let rerun = match (&outcome, retry.results.dropped()) {
            (Err(failure), _) if failure.cause == Cause::Conflict => {
                subtransaction.other_conflicts += usize::from(!tracker.is_stale());
                let may_help =
                    !tracker.is_hopeless() && subtransaction.other_conflicts <= MAX_OTHER_CONFLICTS;
                (may_help && may_retry).then_some(Rerun::AtLaterSnapshot)
            }
            (Err(_), _) => None,
            (Ok(_), Some(held)) if session_state.may_repeat(start) => {
                Some(Rerun::Repeat(held.if_too_large()))
            }
            (Ok(_), Some(held)) if let Err(error) = held.check_spooled() => {
                return Verdict::Final(Err(error.into()));
            }
            (Ok(_), _) => {
                (tracker.deserves_another_look() && may_retry).then_some(Rerun::AtLaterSnapshot)
            }
        };
        rerun.map_or(Verdict::Final(outcome), Verdict::RunAgain)
    }

    /// Step 6, for an early run. `prove` waits for the snapshot, and says if the shards' answers stand.
    pub(super) async fn judge_early_run<T>(
        &mut self,
        retry: &mut Retry,
        outcome: Result<T, Failure>,
        prove: impl AsyncFnOnce(&mut Transaction) -> Result<bool, TxnError>,
    ) -> Verdict<T> {
        let judging = async {
            // To run it again would double the wait for a shard that is down.
            let result = match outcome {
                Err(failure) if failure.is_of_an_outage() => return Err(failure),
                outcome => outcome.ok(),
            };
            let is_proven = prove(self.statement.transaction().live_mut()?).await?;
            let is_mixed = (retry.method.subtransaction()).is_some_and(|it| it.tracker.is_mixed());
            let result =
                result.filter(|_| is_proven && !is_mixed && retry.results.dropped().is_none());
            self.statement.note_proof(result.is_some())?;
            Ok(result)
        };
        match judging.await {
            Ok(Some(result)) => Verdict::Final(Ok(result)),
            Ok(None) => Verdict::RunAgain(Rerun::AtProof),
            Err(failure) => {
                retry.results = Results::Unseen;
                Verdict::Final(Err(failure))
            }
        }
    }

    /// Takes back a run, and readies the transaction for the next. Only a savepoint serves several runs,
    /// so any other way back is used up.
    pub(super) async fn undo(
        &mut self,
        retry: &mut Option<Box<Retry>>,
        rerun: Rerun,
    ) -> Result<(), Failure> {
        let (executor, session_state) = (self.executor, self.session_state);
        let way_back = retry.as_mut().expect("it has judged the run");
        way_back.results = Results::Unseen;
        let txn = self.statement.transaction().live_mut()?;
        if let Method::Early(subtransaction) | Method::Savepoint(subtransaction) =
            &mut way_back.method
        {
            subtransaction.is_repeat = matches!(rerun, Rerun::Repeat(_));
            // Precedence comes before the rollback, so that nobody gets the rows in between.
            match rerun {
                Rerun::AtLaterSnapshot => subtransaction.tracker.lose().await?,
                Rerun::Repeat(IfTooLarge::UndoAndRepeat) => {
                    subtransaction.tracker.hold_for_a_repeat().await?
                }
                _ => {}
            }
            match rerun {
                Rerun::Repeat(IfTooLarge::ReadAgain) => {}
                Rerun::AtProof if base::planted!("keep-an-unproven-run") => {}
                _ => subtransaction.roll_back(txn).await?,
            }
        }
        session_state.restore(Undo::RetryStatement(&way_back.start));
        session_state.give_back_locks_since(&way_back.start).await?;
        match rerun {
            Rerun::AtLaterSnapshot => {
                base::rare!("sql: a statement is run again at a later snapshot");
                if !session_state.calls.is_at_top() {
                    base::rare!("sql: a routine's statement is run again at a later snapshot");
                }
                self.advance_snapshot().await?;
            }
            Rerun::Repeat(_) => {
                base::rare!("sql: a large result is made a second time");
            }
            Rerun::AtProof => {
                base::rare!("sql: a statement that ran early is run again");
                let Retry { start, method, .. } = *retry.take().expect("it is being used");
                (method.subtransaction()).inspect(|it| txn.release_savepoint(it.depth));
                // Its plan may have been out of date, and nobody has seen what it read.
                session_state.draft.replace(start.into_draft());
            }
            Rerun::KeepingLocks(conflict) => {
                *retry = None;
                let lost_at = txn.snapshot();
                (session_state.refresh_across_epochs(&executor.catalogs, txn)).await?;
                if txn.snapshot() <= lost_at {
                    return Err(conflict);
                }
                base::rare!("sql: a statement keeps its locks, and is run again");
            }
        }
        Ok(())
    }

    /// Step 7. The last run's rows are sent even if it has failed, as PostgreSQL would have sent them.
    /// But those of a conflict are not, since they may show part of a commit.
    pub(super) async fn finish<T>(
        &mut self,
        retry: &mut Retry,
        outcome: Result<T, Failure>,
        sink: &mut impl RowSink,
    ) -> Result<T, Failure> {
        if let Some(subtransaction) = retry.method.subtransaction() {
            (self.statement.transaction()).release_savepoint(subtransaction.depth);
            subtransaction.tracker.end().await;
        }
        if (outcome.as_ref()).is_err_and(|it| it.cause == Cause::Conflict) {
            return outcome;
        }
        let results = Some(&mut retry.results);
        let mut sink = Holdback::new(sink, results, self.executor, self.session_state);
        let sent = sink.release().await;
        outcome.and_then(|result| Ok(sent.map(|()| result)?))
    }
}

fn may_meet_stale_rows(plan: &Plan) -> bool {
    plan.plan_context.takes_rows
        || plan.plan_context.basis == Basis::Snapshot && !plan.written.is_empty()
}

/// Whether it is a CREATE TABLE AS. Its query is planned only once it runs, and may lock or write.
fn fills_a_table(statement: &Statement) -> bool {
    matches!(statement, Statement::Definition(it)
        if matches!(&it.command, Command::CreateTable(it) if it.source.is_some()))
}

fn may_read_then_lock(plan: &Plan) -> bool {
    let plan_context = &plan.plan_context;
    matches!(plan.root, Root::Query(_) | Root::Write(_))
        && plan_context.takes_rows
        && (plan_context.basis == Basis::Snapshot || !plan_context.locked.is_empty())
}

/// The outcome of a run, or a conflict if it may have come of the rows of two moments.
fn unless_mixed<T>(
    outcome: Result<T, Failure>,
    tracker: &coordinator::Statement,
) -> Result<T, Failure> {
    match outcome {
        Err(failure) if !failure.is_of_data() => Err(failure),
        _ if tracker.is_mixed() => Err(Failure::mixed_keys()),
        outcome => outcome,
    }
}
