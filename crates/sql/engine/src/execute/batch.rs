//! Runs one write for many sets of parameters at once, as a driver's batch or a loop in a routine asks for.
//!
//! Each *run* is executed by the ordinary code. It is paused whenever it would ask a sequence for numbers or
//! send a round of changes, and once all runs are paused their requests go as one:
//!
//! ```text
//! run 1   draw ─┐ ┌─ row ─┐ ┌─ unique entry ─┐ ┌─ done
//! run 2   draw ─┼─┼─ row ─┼─┼─ unique entry ─┼─┼─ done
//! run 3   draw ─┘ └─ row ─┘ └─ unique entry ─┘ └─ done
//! ```
//!
//! That has the outcome of running them in turn, so long as no two touch the same key. A run whose first
//! round names an earlier run's key therefore starts the next *wave*, which follows when that one is done.
//!
//! Nothing else that could tell the difference is dealt with here. A batch never waits for a lock, and if it
//! meets one, or an error, or a missing parent, or outlasts its time limit, or takes much memory, it is undone under a
//! savepoint. Its caller then runs the statements one by one. So errors, the order of locks and timeouts are those of the plain way.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use base::effort::memory;
use base::{HashMap, Key};
use catalog::Oid;
use coordinator::{Isolation, Transaction, Written};
use planner::{Batchable, Changes, Root, Write};
use types::{SqlError, Value};

use super::routine::{Collector, Rows};
use super::services::oid_named;
use super::{Context, Executor, Parameters, Permitted, Row, Run};
use crate::session::Undo;
use crate::{CommandTag, Failure, SessionState};

/// Fewer runs than this would gain too little to risk being made twice.
pub const MIN_BATCH_RUNS: usize = 4;
/// These bound the memory that a batch holds, the time that its first statement takes, and what is wasted if it is undone.
pub const MAX_BATCH_RUNS: usize = 512;
pub const MAX_BATCH_BYTES: usize = 256 << 10;
/// Small parameters can make wide rows. Runs that take more than this between them gain little by sharing round trips.
const MAX_TAKEN_BYTES: usize = 16 << 20;

/// What one run has to tell its caller.
pub struct RunResult {
    pub tag: CommandTag,
    pub rows: Rows,
}

/// What a paused run is waiting for.
enum Request {
    /// The operands of some calls of `nextval`.
    Numbers(Vec<Row>),
    Changes(Changes),
}

/// Passes a request from the run that is being polled to its batch, and the answer back.
#[derive(Default)]
pub(super) struct Mailbox {
    request: Cell<Option<Request>>,
    numbers: Cell<Option<Vec<Value>>>,
    written: Cell<Option<Vec<Written>>>,
    /// The memory that all of the runs have taken so far, for their requests, their results or themselves.
    taken_bytes: Cell<usize>,
}

impl Mailbox {
    pub async fn draw(&self, calls: Vec<Row>) -> Vec<Value> {
        self.ask(Request::Numbers(calls), &self.numbers).await
    }

    pub async fn write(&self, changes: Changes) -> Vec<Written> {
        self.ask(Request::Changes(changes), &self.written).await
    }

    /// No waker is kept, because the batch polls the run again once it has the answer.
    async fn ask<T>(&self, request: Request, answer: &Cell<Option<T>>) -> T {
        let earlier = self.request.replace(Some(request));
        assert!(earlier.is_none(), "a run asks for one thing at a time");
        poll_fn(|_| answer.take().map_or(Poll::Pending, Poll::Ready)).await
    }
}

/// One run of the statement. It has a request unless it has a result.
struct PausedRun<'a> {
    work: Pin<Box<dyn Future<Output = Result<RunResult, Failure>> + 'a>>,
    request: Option<Request>,
    result: Option<RunResult>,
}

impl PausedRun<'_> {
    /// Lets it go on to its next request, or to its end.
    async fn resume(&mut self, mailbox: &Mailbox) -> Result<(), Failure> {
        poll_fn(|context| {
            let (poll, bytes) = memory::growth_of(|| self.work.as_mut().poll(context));
            mailbox.taken_bytes.update(|sum| sum + bytes);
            if !matches!(poll, Poll::Ready(Err(_))) && mailbox.taken_bytes.get() > MAX_TAKEN_BYTES {
                return Poll::Ready(Err(out_of_order()));
            }
            if let Poll::Ready(result) = poll {
                return Poll::Ready(result.map(|it| self.result = Some(it)));
            }
            self.request = mailbox.request.take();
            self.request
                .as_ref()
                .map_or(Poll::Pending, |_| Poll::Ready(Ok(())))
        })
        .await
    }
}

/// Why a batch is undone that has met no error. No client is shown it.
fn out_of_order() -> Failure {
    Failure::needs_snapshot()
}

impl Executor {
    /// The result of running `plan` with each set of parameters in turn. `None`, with nothing done, if they
    /// must be run one by one. The plan must have been admitted at the transaction's present snapshot.
    pub async fn run_batch(
        &self,
        plan: &Permitted,
        parameters: &[Parameters],
        time_limit: Option<Duration>,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<Option<Vec<RunResult>>, Failure> {
        let (Root::Write(write), Some(batchable)) = (&plan.root, plan.batchable) else {
            return Ok(None);
        };
        if parameters.len() < MIN_BATCH_RUNS
            || !parameters.iter().all(|it| plan.accepts_at_once(it))
            || session_state.watches.borrow().shifts().next().is_some()
        {
            return Ok(None);
        }
        let (start, depth) = (session_state.save_for_statement(), txn.savepoints());
        let draws = session_state.draws.borrow_mut().begin_batch();
        txn.set_savepoint();
        let tracker = (txn.isolation() == Isolation::ReadCommitted).then(|| txn.track_statement());
        let outcome = {
            let (run, mailbox) = (Run::new(plan, &parameters[0], txn), Mailbox::default());
            let mut cx = Context::new(self, session_state, &run, txn);
            cx.batch = Some(&mailbox);
            let work = cx.run_in_waves((write, batchable), parameters, &mailbox);
            match time_limit {
                Some(limit) => Box::pin(self.give_up_after(limit, work)).await,
                None => work.await,
            }
        };
        // One run may have missed a row of a commit that an earlier run has seen.
        let is_mixed = tracker.is_some_and(|it| it.is_mixed());
        let results = match outcome {
            Ok(results) if !is_mixed => Some(results),
            // To run the first statement again would double the wait for a shard that is down.
            Err(failure) if failure.is_of_an_outage() => {
                txn.release_savepoint(depth);
                return Err(failure);
            }
            _ => {
                base::rare!("sql: a batch is undone, and its statements are run one by one");
                let undone = txn.undo_unseen(depth).await;
                session_state.restore(Undo::RetryStatement(&start));
                undone.inspect_err(|_| txn.release_savepoint(depth))?;
                None
            }
        };
        txn.release_savepoint(depth);
        (session_state.draws.borrow_mut()).end_batch(draws, results.is_some());
        Ok(results)
    }

    /// `work` gets a stack of its own, so that it can be dropped in the middle of a computation too.
    async fn give_up_after<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let outcome = self.host.timeout(limit, self.host.contain(work)).await;
        outcome
            .map_err(|_| out_of_order())?
            .map_err(SqlError::from)?
    }
}

impl Context<'_> {
    async fn run_in_waves(
        &self,
        (write, batchable): (&Write, Batchable),
        parameters: &[Parameters],
        mailbox: &Mailbox,
    ) -> Result<Vec<RunResult>, Failure> {
        let mut runs = Vec::with_capacity(parameters.len());
        for parameters in parameters {
            let work = Box::pin(async move {
                let mut sink = Collector::new(self.executor, self.session_state);
                let (tag, _) = self.write(write, parameters, &mut sink).await?;
                let rows = sink.rows;
                Ok(RunResult { tag, rows })
            });
            let mut run = PausedRun {
                work,
                request: None,
                result: None,
            };
            run.resume(mailbox).await?;
            runs.push(run);
            self.breathe(1);
        }
        let (mut wave, mut last_drawers) = (0..runs.len(), HashMap::default());
        while !wave.is_empty() {
            let may_meet = batchable.may_share_rows || base::planted!("let-a-batchs-runs-meet");
            let mut owners = (!may_meet).then(Owners::default);
            let mut is_first_round = true;
            loop {
                while self.draw_for(&mut runs, &mut last_drawers, mailbox).await? {}
                if let Some(owners) = &mut owners
                    && let Some(place) = owners.first_intruder(&runs[wave.clone()])
                {
                    // A run that has made changes cannot be put off.
                    if !is_first_round {
                        return Err(out_of_order());
                    }
                    wave.end = wave.start + place;
                }
                if !self.write_for(&mut runs[wave.clone()], mailbox).await? {
                    break;
                }
                is_first_round = false;
            }
            if !self.end_wave() {
                return Err(out_of_order());
            }
            wave = wave.end..runs.len();
        }
        let results = runs
            .into_iter()
            .map(|it| it.result.expect("its wave has ended"));
        Ok(results.collect())
    }

    /// Answers the runs that want numbers, if there are any. `last_drawers` has the last run that
    /// has drawn from each sequence, since an earlier one must not draw after it.
    async fn draw_for(
        &self,
        runs: &mut [PausedRun<'_>],
        last_drawers: &mut HashMap<Option<Oid>, usize>,
        mailbox: &Mailbox,
    ) -> Result<bool, Failure> {
        let (mut all, mut counts) = (Vec::new(), Vec::new());
        for (place, run) in runs.iter_mut().enumerate() {
            let wants_numbers = |it: &mut Request| matches!(it, Request::Numbers(_));
            let Some(Request::Numbers(calls)) = run.request.take_if(wants_numbers) else {
                continue;
            };
            for call in &calls {
                if last_drawers.insert(oid_named(&call[0]), place) > Some(place) {
                    return Err(out_of_order());
                }
            }
            counts.push((place, calls.len()));
            all.extend(calls);
        }
        if counts.is_empty() {
            return Ok(false);
        }
        let mut numbers = Box::pin(self.next_values(&all)).await?.into_iter();
        for (place, count) in counts {
            mailbox
                .numbers
                .set(Some(numbers.by_ref().take(count).collect()));
            runs[place].resume(mailbox).await?;
            self.breathe(1);
        }
        Ok(true)
    }

    /// Sends the next round of each of `runs`, if any has one.
    async fn write_for(
        &self,
        runs: &mut [PausedRun<'_>],
        mailbox: &Mailbox,
    ) -> Result<bool, Failure> {
        let (mut all, mut counts) = (Vec::new(), Vec::new());
        for (place, run) in runs.iter_mut().enumerate() {
            if let Some(Request::Changes(changes)) = run.request.take() {
                counts.push((place, changes.len()));
                all.extend(changes);
            }
        }
        if counts.is_empty() {
            return Ok(false);
        }
        let written = self
            .txn()
            .await
            .live_mut()?
            .write_without_waiting(all)
            .await;
        let mut written = written?.into_iter();
        for (place, count) in counts {
            mailbox
                .written
                .set(Some(written.by_ref().take(count).collect()));
            runs[place].resume(mailbox).await?;
            self.breathe(1);
        }
        Ok(true)
    }
}

/// The keys that the runs of one wave have touched.
#[derive(Default)]
struct Owners(HashMap<Key, Owner>);

enum Owner {
    /// The run at this place in its wave.
    Run(usize),
    /// Any number of runs have locked it as a parent, and none has done more.
    Children,
}

impl Owners {
    /// Notes the keys of each run's next round, up to the first run that names another's. Returns its place.
    fn first_intruder(&mut self, runs: &[PausedRun<'_>]) -> Option<usize> {
        for (place, run) in runs.iter().enumerate() {
            let Some(Request::Changes(changes)) = &run.request else {
                continue;
            };
            let intrudes = |(key, change): &(Key, coordinator::Change)| match self.0.get(key) {
                None => false,
                Some(Owner::Run(owner)) => *owner != place,
                Some(Owner::Children) => !change.is_key_share(),
            };
            if changes.iter().any(intrudes) {
                return Some(place);
            }
            for (key, change) in changes {
                match change.is_key_share() {
                    true => drop(self.0.entry(key.clone()).or_insert(Owner::Children)),
                    false => drop(self.0.insert(key.clone(), Owner::Run(place))),
                }
            }
        }
        None
    }
}
