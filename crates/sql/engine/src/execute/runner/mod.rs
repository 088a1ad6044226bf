//! The statement runner: the one road by which a statement gets from its syntax to its result.
//!
//! A client's statement takes this road. So does one in a function, a procedure or a trigger, and so
//! does the query of a cursor. Each goes through the same steps, in [`Runner::run`]:
//!
//! | step | what happens | where |
//! |---|---|---|
//! | 1. snapshot | the transaction's snapshot moves, if its isolation level says so | `admission` |
//! | 2. plan | the statement is bound to the catalog of that snapshot, or a cached plan is found | `admission` |
//! | 3. admit | privileges are checked, migrations are waited for, and inputs are checked against their domains | `admission` |
//! | 4. save | if the run could lose a race, a way back is kept, and the client's rows are held back | `retry`, `holdback` |
//! | 5. execute | the plan is carried out | the caller's closure |
//! | 6. judge | the run stands, or it is undone and the statement goes back to step 2 | `retry` |
//! | 7. finish | the way back is given up, and the rows that were held back are sent | `retry`, `holdback` |
//!
//! ```text
//! Session::execute ──────┐
//! Session::open ─────────┼──> Runner::run ──> executor ──> a function or a trigger
//! Nest::run (a routine) ─┘                                   └──> Nest::run ──> Runner::run ...
//! ```
//!
//! Whoever has a statement to run implements [`Runnable`], which says only how to plan it, and passes a
//! closure that executes an admitted plan. Neither decides about snapshots or retries. The few rules
//! that really do depend on where a statement comes from are one table, in `rules`. Add a new rule to
//! a step, and it holds inside functions too.
//!
//! A whole *transaction* is retried elsewhere, by the connection that still has its messages.

mod admission;
mod holdback;
mod retry;
mod rules;
mod statement;

use std::pin::{Pin, pin};

use coordinator::Transaction;

pub use holdback::Holdback;
pub use rules::Issuer;
pub use statement::{Admitted, Runnable};

use self::retry::{Retry, Verdict};
use super::Executor;
use crate::{Failure, RowSink, SessionState};

/// Takes one statement through its steps.
pub struct Runner<'a, S> {
    executor: &'a Executor,
    session_state: &'a SessionState,
    statement: S,
}

/// Where the first run of a statement gets its snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Snapshot {
    /// The transaction's will do: it has just been taken, or the statement touches no data.
    Present,
    /// The transaction moves on to the snapshot for its next statement.
    Next,
    /// The same, but the statement runs while that snapshot is on its way from the oracle. Only for
    /// one at READ COMMITTED that names all of its rows. `coordinator`'s `early` has the rule.
    Early,
}

impl<'a, S: Runnable> Runner<'a, S> {
    pub fn new(executor: &'a Executor, session_state: &'a SessionState, statement: S) -> Self {
        Self {
            executor,
            session_state,
            statement,
        }
    }

    /// Runs the statement, as often as it takes. `execute` carries out one run, and `sink` gets the
    /// rows of only one. After an error, or if the future is dropped, the transaction must be rolled
    /// back, wholly or to a savepoint.
    pub async fn run<K: RowSink, T>(
        &mut self,
        snapshot: Snapshot,
        sink: &mut K,
        execute: impl AsyncFn(&mut S, &Admitted, &mut Holdback<'_, K>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        // The way back is boxed, so that a statement which needs none does not pay for its size.
        let (mut retry, mut proof) = (None::<Box<Retry>>, None);
        match snapshot {
            Snapshot::Present => {}
            Snapshot::Next => self.advance_snapshot().await?,
            Snapshot::Early => {
                let (unproven, stamp) = self.statement.transaction().live_mut()?.run_early();
                proof = Some(async move |txn: &mut Transaction| txn.prove(unproven, stamp).await);
                retry = Some(self.save_for_early_run()?);
            }
        }
        let gives_back_locks = self.statement.issuer().rules().gives_back_session_locks;
        let locks = gives_back_locks.then(|| self.session_state.locks.holdings());
        let mut runs = 0;
        let mut outcome = loop {
            runs += 1;
            let admitted = self.admit().await;
            let outcome = match admitted {
                Ok(admitted) => {
                    self.save(&mut retry, &admitted.plan, runs);
                    let (tracker, results) = retry.as_deref_mut().map(Retry::for_run).unzip();
                    let mut sink = Holdback::new(sink, results, self.executor, self.session_state);
                    let run = pin!(execute(&mut self.statement, &admitted, &mut sink));
                    supervise(tracker.flatten(), run).await
                }
                // An early run may have been planned in a catalog that its proof will show to be old.
                Err(failure) if proof.is_some() => Err(failure),
                Err(failure) => break Err(failure),
            };
            let Some(way_back) = &mut retry else {
                break outcome;
            };
            let verdict = match proof.take() {
                Some(proof) => self.judge_early_run(way_back, outcome, proof).await,
                None => self.judge(way_back, outcome),
            };
            let undoing = match verdict {
                Verdict::Final(outcome) => break outcome,
                Verdict::RunAgain(rerun) => Box::pin(self.undo(&mut retry, rerun)),
            };
            if let Err(failure) = undoing.await {
                break Err(failure);
            }
        };
        if let Some(retry) = &mut retry {
            outcome = self.finish(retry, outcome, sink).await;
        }
        match locks {
            Some(locks) => self.session_state.leave_no_lock(outcome, locks).await,
            None => outcome,
        }
    }
}

/// Awaits a run, under its tracker if it has one. Were `run` awaited at two places in [`Runner::run`],
/// the compiler would not let it share its space with the other steps.
async fn supervise<F: Future>(
    tracker: Option<&coordinator::Statement>,
    run: Pin<&mut F>,
) -> F::Output {
    match tracker {
        Some(tracker) => tracker.supervise(run).await,
        None => run.await,
    }
}
