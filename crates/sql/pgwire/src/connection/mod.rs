//! The loop of one connection: read a batch, run it step by step, answer with one write.
//!
//! A step is one message, or one statement of a simple query. When a step fails, its transaction is
//! either run again unseen (`retry`), or reported, and all is skipped up to the next Sync.
//!
//! A thread has hundreds of connections, so each finds its state and its code gone from the processor's caches.
//! It therefore asks for all of its state as it wakes. It also goes to the back of the run queue after it has read and
//! before it writes, so that the connections of one turn all read, then all run, and then all write.

mod answer;
mod cursor;
mod decode;
mod dismissal;
mod extended;
mod idle;
mod pipeline;
mod portal;
mod repeats;
mod replication;
mod retry;
mod simple;
mod statement;
mod template;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use base::prefetch::Footprint;
use base::waiting::{Observer, announced};
use base::{boxed, effort};
use engine::{Block, Cause, Charge, Failure, Lookahead, Reported, Session, Severity};
use futures_lite::future::{poll_once, yield_now};
use types::SqlError;

use crate::admission::Turn;
use crate::error::Error;
use crate::recoveries::{self, Verdict};
use crate::service::{Seat, Service};
use crate::socket::{Input, Output, chargeable};
use crate::wire::{Batch, Frame, Request};
pub use dismissal::Dismissal;
use pipeline::Window;
use portal::Portals;
use retry::{Attempt, Place};
use simple::Query;

const EFFORT_FOR_A_STEP: usize = 2048;
/// How often a connection looks again at where its state lies, since a buffer may move, or a statement be prepared.
const BATCHES_BETWEEN_SURVEYS: u64 = 16;

pub struct Connection<'a> {
    service: &'a Service,
    seat: Seat,
    /// Whether the running batch has been given a turn, though it may have given that up.
    is_admitted: bool,
    turn: Rc<Cell<Option<Turn<'a>>>>,
    input: &'a mut Input,
    output: &'a mut Output,
    session: Session,
    reported: Reported,
    progress: Progress,
    window: Window,
    /// Whether the last transaction that followed templates came with others, as the next is then expected to.
    is_pipelining: bool,
    /// How long the running step took in the earlier runs of its transaction that it failed.
    time_spent: Duration,
    blind_wait: Option<retry::BlindWait>,
    /// The client has been told that we are ready, and has begun no pipeline since. As in
    /// PostgreSQL, the idle timeouts count only then.
    is_idle: Cell<bool>,
    dismissal: Dismissal,
    /// For its variables, savepoints and portals.
    charge: Charge,
}

/// All that a step can change besides the session and the output. Cheap to clone.
#[derive(Clone, Default)]
struct Progress {
    /// The messages that have yet to be run.
    batch: Batch,
    /// The simple query that is being run, if it has statements left.
    query: Option<Query>,
    portals: Portals,
    /// An error has been reported since the client was last told that we are ready.
    has_failed: bool,
    /// The batch ends in a message that is answered by saying so.
    owes_ready: bool,
    /// The output holds the end of an earlier batch, for which the client may be waiting.
    owes_flush: bool,
    /// The last message was a Parse, a Bind or a Describe, none of which runs anything.
    is_preparing: bool,
}

impl Progress {
    fn has_steps(&self) -> bool {
        !self.batch.is_empty() || self.query.is_some()
    }

    /// Tells the next step from the others of its batch.
    fn place(&self) -> Place {
        (
            self.batch.bytes_left(),
            self.query.as_ref().map(|it| it.next),
        )
    }

    fn lookahead(&self) -> Lookahead {
        // Even a Parse, a Bind or a Describe may fail, and so undo the running statement.
        let next = (self.batch.tags()).find(|tag| b"PBDEQS".contains(tag));
        match next {
            _ if self.query.is_some() => Lookahead::Statements,
            Some(b'S') => Lookahead::Sync,
            Some(_) => Lookahead::Statements,
            None if self.owes_ready => Lookahead::Sync,
            None => Lookahead::Flush,
        }
    }
}

impl<'a> Connection<'a> {
    pub fn new(
        service: &'a Service,
        seat: Seat,
        (session, dismissal): (Session, Dismissal),
        input: &'a mut Input,
        output: &'a mut Output,
    ) -> Self {
        let (reported, progress) = Default::default();
        let memory = service.engine.memory();
        input.charge_to(memory);
        output.charge_to(memory);
        Self {
            service,
            seat,
            is_admitted: false,
            turn: Rc::default(),
            input,
            output,
            session,
            reported,
            progress,
            window: Window::default(),
            is_pipelining: false,
            time_spent: Duration::ZERO,
            blind_wait: None,
            is_idle: Cell::new(true),
            dismissal,
            charge: memory.charge(),
        }
    }

    /// Serves the client until it leaves. Whatever it has not committed is then rolled back.
    pub async fn serve(&mut self) -> Result<Infallible, Error> {
        let (observer, turn) = (Observer::default(), self.turn.clone());
        let footprint = RefCell::<Footprint>::default();
        let (recoveries, generation) = (&self.service.recoveries, self.session.generation());
        let wake_with_news = self.seat.waker_slot();
        let Err(mut ending) = {
            let serving = pin!(self.serve_batches(&footprint));
            let mut serving = pin!(observer.watch(serving, || turn.set(None)));
            poll_fn(|context| {
                // Hundreds of other connections have run since it was last woken.
                footprint.borrow().prefetch();
                match recoveries.verdict(generation) {
                    Verdict::Run => serving.as_mut().poll(context),
                    Verdict::Wait => {
                        wake_with_news(context.waker());
                        Poll::Pending
                    }
                    Verdict::End => Poll::Ready(Err(Error::Severed(recoveries::last_words()))),
                }
            })
            .await
        };
        match &mut ending {
            Error::Statement(Failure { error, .. }) | Error::Fatal(error) => self.make_true(error),
            Error::Severed(_) => self.output.discard_unsent(),
            Error::Closed => {}
        }
        Err(ending)
    }

    async fn serve_batches(&mut self, footprint: &RefCell<Footprint>) -> Result<Infallible, Error> {
        self.output.replies.names_arrays_of_domains = self.session.names_arrays_of_domains();
        if self.session.may_have_news() {
            Box::pin(self.tell_news()).await?;
        }
        self.say_ready();
        let mut batches = 0_u64;
        loop {
            self.seat.unless_expelled(self.output.flush()).await?;
            self.output.shrink();
            if batches.is_multiple_of(BATCHES_BETWEEN_SURVEYS) {
                self.survey(&mut footprint.borrow_mut());
            }
            batches += 1;
            self.progress.batch = self.next_batch().await?;
            self.seat.ignore_cancellation();
            self.session.activity().begin_batch();
            yield_now().await;
            self.commit_whole_transactions().await?;
            if self.progress.has_steps() {
                // Boxed, so that an idle connection does not hold the state of a running statement.
                boxed(|| self.run_steps()).await?;
            }
            self.end_batch().await?;
            yield_now().await;
        }
    }

    /// Finds where the state lies that a batch is likely to touch.
    fn survey(&self, footprint: &mut Footprint) {
        footprint.clear();
        footprint.add(self);
        footprint.add(&*self.input);
        footprint.add(&*self.output);
        footprint.add(&*self.turn);
        self.output.add_to_footprint(footprint);
        self.seat.add_to_footprint(footprint);
        self.progress.portals.add_to_footprint(footprint);
        self.session.add_to_footprint(footprint);
    }

    /// Goes on to the batch's end, or makes ready for the next step that must take the plain path.
    /// Returns whether it has dealt with any transaction on the way.
    async fn commit_whole_transactions(&mut self) -> Result<bool, Error> {
        let mut has_dealt = false;
        while self.progress.has_steps() {
            self.dismissal.end_statement();
            // A tag that may have to be taken back waits for one more step.
            let is_full = self.output.is_full() && !self.output.has_tentative();
            if std::mem::take(&mut self.progress.owes_flush) || is_full {
                let flush = self.seat.unless_expelled(self.output.flush());
                Box::pin(announced(&self.service.host, flush)).await?;
            }
            // A long pipeline may never have to wait for anything.
            effort::spend(EFFORT_FOR_A_STEP);
            if effort::is_slice_spent() {
                Box::pin(self.service.host.give_way()).await;
            }
            if let Some(following) = self.follow_templates()
                && following.await?
            {
                has_dealt = true;
            } else if !self.wants_to_catch_up() || !Box::pin(self.catch_up()).await? {
                break;
            }
        }
        Ok(has_dealt)
    }

    /// Runs the rest of the batch, whose next step takes the plain path.
    async fn run_steps(&mut self) -> Result<(), Error> {
        let mut attempt = Attempt::default();
        while self.progress.has_steps() {
            self.note_start(&mut attempt);
            self.note_step(&mut attempt);
            let outcome = match self.step().await {
                Err(Error::Statement(failure)) if failure.cause == Cause::NumbersUnconfirmed => {
                    self.take_back_answers(&mut attempt)?;
                    return Err(Error::Fatal(failure.error));
                }
                outcome => outcome,
            };
            if !self.session.is_provisional() {
                let echoes = self.session.take_echoes();
                (self.output.fill_gaps(echoes.as_deref())).map_err(Error::Fatal)?;
            }
            let must_answer =
                outcome.is_err() || !self.progress.has_steps() || self.output.is_full();
            match outcome {
                _ if must_answer && self.session.is_provisional() => {
                    // Nothing interrupts a blind commit, so one that failed may have outlived its client.
                    if outcome.is_err()
                        && let Some(gone) = poll_once(self.input.closed()).await
                    {
                        return Err(gone);
                    }
                    self.retrace(&mut attempt, outcome.err())?;
                }
                Ok(()) if self.session.block() == Block::Idle && !self.progress.is_preparing => {
                    self.blind_wait = None;
                }
                Ok(()) => {}
                Err(Error::Statement(failure)) if self.session.is_left_in_doubt_by(&failure) => {
                    self.output.retract_tentative();
                    let detail =
                        "The transaction also changed this session, so the connection ends.";
                    return Err(Error::Fatal(failure.error.with_detail(detail)));
                }
                Err(Error::Statement(failure)) => {
                    let mut failure = Box::pin(self.confirmed(failure)).await?;
                    if !self.retry(&mut attempt, failure.cause).await {
                        self.session.suggest_read_committed(&mut failure);
                        self.fail(failure.error);
                    }
                }
                Err(ending) => return Err(ending),
            }
            if self.commit_whole_transactions().await? {
                // What has committed must never be run again.
                attempt = Attempt::default();
            }
        }
        Ok(())
    }

    async fn end_batch(&mut self) -> Result<(), Error> {
        (self.is_admitted, self.blind_wait) = (false, None);
        self.turn.set(None);
        self.session.note_answered();
        self.session.note_batch_ended();
        // Even when empty, a batch shares the input's buffer, and would keep it from being reused.
        self.progress.batch = Batch::default();
        if self.progress.owes_ready {
            if self.session.may_have_news() {
                Box::pin(self.tell_news()).await?;
            }
            self.say_ready();
        }
        self.charge.set(self.held_bytes());
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        chargeable(self.session.held_bytes() + self.progress.portals.held_bytes())
    }

    async fn step(&mut self) -> Result<(), Error> {
        self.session.note_arrival(self.input.receipts());
        self.output.replies.encoding = self.session.encoding();
        if let Some(query) = self.progress.query.take() {
            return self.continue_query(query).await;
        }
        match self.progress.batch.next() {
            Some(frame) if !self.progress.has_failed || frame.is_heeded_after_error() => {
                self.answer(&frame).await
            }
            _ => Ok(()),
        }
    }

    async fn answer(&mut self, frame: &Frame) -> Result<(), Error> {
        self.progress.owes_ready |= frame.awaits_ready();
        self.progress.is_preparing = matches!(frame.tag, b'P' | b'B' | b'D');
        if frame.tag != b'S' {
            self.output.confirm_tentative();
        }
        // Data that is sent outside a COPY is ignored anyway.
        if frame.is_dropped && frame.tag != b'd' {
            return Err(self.service.engine.memory().exhausted().into());
        }
        let conversion = crate::encoding::Conversion::From(self.output.replies.encoding);
        let converted = conversion
            .is_needed()
            .then(|| conversion.frame(frame))
            .transpose()?;
        match Request::decode(converted.as_ref().unwrap_or(frame))? {
            Request::Query(text) => self.start_query(text).await?,
            Request::Parse(parse) => self.parse(&parse).await?,
            Request::Bind(bind) => self.bind(bind).await?,
            Request::Describe(target) => self.describe(&target)?,
            Request::Execute { portal, row_limit } => self.execute(portal, row_limit).await?,
            Request::Close(target) => self.close(&target),
            Request::Sync => self.commit_implicit_block().await?,
            // The output is flushed at the end of every batch.
            Request::Flush => {}
            // The rest of a COPY that has failed.
            Request::CopyData(_) | Request::CopyDone | Request::CopyFail(_) => {}
            Request::Terminate => {
                self.session.log_out().await;
                return Err(Error::Closed);
            }
            Request::FunctionCall => {
                return Err(SqlError::unsupported("the function call message").into());
            }
        }
        Ok(())
    }

    /// Every error passes through this on its way to the client. Whoever made it knew only of one
    /// transaction, but the client takes it to speak of all that it has asked for.
    fn make_true(&self, error: &mut SqlError) {
        if self.session.has_committed_in_part() || self.is_tidying_after_a_commit() {
            engine::own_up_to_a_commit(error);
        }
    }

    fn fail(&mut self, mut error: SqlError) {
        self.session.review(&mut error);
        self.make_true(&mut error);
        // A client that streams rows may read no error behind their tag. A broken constraint is
        // left where PostgreSQL puts it, but here a commit can also fail with a node.
        if !error.state.code().starts_with("23") {
            self.output.retract_tentative();
        }
        self.output.replies.report(Severity::Error, &error);
        self.session.fail(&error);
        self.session.note_failure(&error);
        self.session.note_error(&error);
        self.progress.query = None;
        self.progress.has_failed = true;
        self.blind_wait = None;
    }

    fn say_ready(&mut self) {
        self.close_portals_if_idle();
        self.output.replies.encoding = self.session.encoding();
        let replies = &mut self.output.replies;
        let report = |name: &str, text: &str| replies.parameter_status(name, text);
        self.session.report_variables(&mut self.reported, report);
        replies.ready(self.session.block());
        self.is_idle.set(true);
        self.progress.has_failed = false;
        self.progress.owes_ready = false;
    }

    /// A portal lasts no longer than its transaction, unless it is a cursor WITH HOLD.
    fn close_portals_if_idle(&mut self) {
        if self.session.block() == Block::Idle {
            self.progress.portals.close_all_but_held();
        }
    }
}
