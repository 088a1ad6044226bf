//! Commits the transactions that have arrived whole and follow templates, several at a time.
//!
//! Their answers are written first, and taken back unless the commit succeeds. Several that are
//! refused together are tried again in halves, so only a lone transaction ever meets an error, and
//! does so on the plain path. Nothing else of the client's runs until the commit has ended.

use base::{boxed, effort};
use std::pin::Pin;

use base::waiting::announced;
use engine::{Cause, Failure, Pipeline, PipelineOutcome, WantedNumbers};
use futures_lite::future::{or, poll_once};
use types::SqlState;

use super::Connection;
use super::statement::{cancelled_if_deserted, interruptible, interruption};
use super::template::{First, Position, Reading};
use crate::error::Error;
use crate::socket::Mark;
use crate::wire::Batch;

/// Some transactions, how many they are, and where the last ends.
type Gathered = (Box<Pipeline>, usize, Position);

/// How many transactions a connection may commit together. It halves at a refusal, and then grows.
#[derive(Clone, Copy)]
pub struct Window(usize);

impl Window {
    const MAX: usize = 128;

    fn after_a_commit_of(self, count: usize) -> Self {
        Self((self.0 + count.div_ceil(4)).min(Self::MAX))
    }
}

impl Default for Window {
    fn default() -> Self {
        Self(Self::MAX / 4)
    }
}

impl Connection<'_> {
    /// Whether the next step may begin a transaction that follows templates.
    fn may_follow_templates(&self) -> bool {
        let progress = &self.progress;
        let begins = || matches!(progress.batch.tags().next(), Some(b'P' | b'B'));
        self.session.may_follow_templates()
            && !progress.has_failed
            && (progress.query.is_some() || !progress.is_preparing && begins())
            && !self.seat.is_cancelled()
    }

    /// Gathers the next transaction, and returns the work of committing it. If there is none, or it comes
    /// to false, that transaction must take the plain path.
    pub(super) fn follow_templates(
        &mut self,
    ) -> Option<Pin<Box<impl Future<Output = Result<bool, Error>>>>> {
        if !self.may_follow_templates() {
            return None;
        }
        let (mark, mut pipeline) = (self.output.mark(), None);
        let first = self.gather_first(&mut pipeline)?;
        Some(boxed(move || self.commit_from(first, pipeline, mark)))
    }

    /// `pipeline` has the `first` transaction if that is whole. Its answers follow `mark`.
    async fn commit_from(
        &mut self,
        first: First,
        pipeline: Option<Box<Pipeline>>,
        mark: Mark,
    ) -> Result<bool, Error> {
        self.time_spent = self.time_spent_blind();
        let began = (self.session.statement_timeout()).map(|_| self.service.host.now());
        let ready = match first {
            First::Whole(end) => {
                let gathered = self.gather_more(pipeline, end, self.window.0);
                self.make_ready(gathered, mark).await
            }
            First::Paused(paused) => boxed(|| self.draw_and_go_on(paused, mark)).await,
        };
        let (pipeline, count, end) = match ready {
            Ok(Some(gathered)) => gathered,
            Ok(None) => {
                began.inspect(|it| self.note_blind_wait(*it));
                return Ok(false);
            }
            Err(error) => {
                self.output.rewind(mark);
                return self.leave_to_the_plain_path(error);
            }
        };
        let unnamed = end.unnamed_statement.clone();
        let commit = self.session.commit_pipeline(pipeline, unnamed);
        let watch = (&self.service.host, &self.seat, &mut *self.input);
        let outcome = cancelled_if_deserted(commit, Some(watch)).await;
        match (&outcome, began) {
            (PipelineOutcome::Committed(_) | PipelineOutcome::Unknown(..), _) | (_, None) => {
                self.blind_wait = None;
            }
            (_, Some(began)) => self.note_blind_wait(began),
        }
        self.conclude_pipeline(outcome, (count, end), mark).await
    }

    /// Has the plain path meet a cancel or a timeout again, and report it.
    fn leave_to_the_plain_path(&self, error: Error) -> Result<bool, Error> {
        let Error::Statement(failure) = error else {
            return Err(error);
        };
        if !base::planted!("take-back-a-cancel") {
            self.seat.stop_again(failure.error);
        }
        Ok(false)
    }

    /// Whether the next transaction's templates were given up only because the catalog's epoch was new.
    pub(super) fn wants_to_catch_up(&self) -> bool {
        self.session.wants_to_catch_up() && self.may_follow_templates()
    }

    /// Waits for the new epoch's catalog. Returns whether templates are worth another try.
    pub(super) async fn catch_up(&mut self) -> Result<bool, Error> {
        self.time_spent = self.time_spent_blind();
        let (host, timeout) = (&self.service.host, self.time_left());
        let (began, stop) = (host.now(), interruption(host, &self.seat, timeout));
        let loading = async { Ok(self.session.catch_up().await) };
        let outcome = interruptible(host, loading, stop, self.input).await;
        timeout.inspect(|_| self.note_blind_wait(began));
        match outcome {
            Err(Error::Statement(failure)) if failure.error.state != SqlState::QUERY_CANCELED => {
                Ok(false)
            }
            outcome => outcome.or_else(|error| self.leave_to_the_plain_path(error)),
        }
    }

    /// For `count` transactions whose answers follow `mark`. Returns false if the first must take the plain path.
    async fn conclude_pipeline(
        &mut self,
        outcome: PipelineOutcome,
        (count, end): (usize, Position),
        mark: Mark,
    ) -> Result<bool, Error> {
        match outcome {
            PipelineOutcome::Committed(echoes) => {
                self.window = self.window.after_a_commit_of(count);
                self.skip_to(end);
                self.output.fill_gaps(Some(&echoes)).map_err(Error::Fatal)?;
            }
            // An error for the first would tell the client that the others were not run.
            PipelineOutcome::Unknown(_, Failure { error, .. }) if count > 1 => {
                base::rare!("postgres: the outcome of several transactions is unknown");
                self.output.rewind(mark);
                if !base::planted!("blame-the-first-of-a-group") {
                    return Err(Error::Fatal(error));
                }
                self.fail(error);
            }
            PipelineOutcome::Unknown(_, failure) if failure.cause == Cause::NumbersUnconfirmed => {
                self.output.rewind(mark);
                return Err(Error::Fatal(failure.error));
            }
            PipelineOutcome::Unknown(echoes, Failure { error, .. }) => {
                self.output.take_back_tag(end.before_commit);
                self.skip_to(end);
                self.output.fill_gaps(Some(&echoes)).map_err(Error::Fatal)?;
                self.fail(error);
            }
            PipelineOutcome::Refused => {
                base::rare!("postgres: several transactions are refused together");
                self.output.rewind(mark);
                self.window = Window(count / 2);
            }
            PipelineOutcome::TimedOut | PipelineOutcome::Failed => {
                let follows_again = matches!(outcome, PipelineOutcome::TimedOut);
                // A group has timed out, and each half of it might take as long.
                self.window = if count > 1 { Window(1) } else { self.window };
                self.output.rewind(mark);
                // Nothing interrupts a blind commit, so it may have outlived its client.
                return poll_once(self.input.closed())
                    .await
                    .map_or(Ok(follows_again), Err);
            }
        }
        Ok(true)
    }

    /// Draws the numbers that are forecast for a lone transaction, and gathers the rest of it.
    async fn draw_and_go_on(
        &mut self,
        mut paused: Box<(Reading, WantedNumbers)>,
        mark: Mark,
    ) -> Result<Option<Gathered>, Error> {
        self.take_turn().await?;
        if !self.draw(&mut paused.1).await? {
            self.output.rewind(mark);
            return Ok(None);
        }
        if self.session.is_outdated(&paused.1) {
            self.output.rewind(mark);
            return Ok(self.gather_with_numbers(&paused.1, 1, mark).await);
        }
        if let Some((pipeline, end)) = self.gather_rest(paused.0, mark) {
            self.is_pipelining = self.has_more_after(&end);
            return Ok(Some((pipeline, 1, end)));
        }
        base::rare!("postgres: a forecast of a template's numbers is wrong");
        paused.1.note_miss();
        self.session.give_back_numbers().await;
        let gathered = self.gather_all(1);
        self.make_ready(gathered, mark).await
    }

    /// Returns whether the session now has the numbers.
    async fn draw(&self, wanted: &mut WantedNumbers) -> Result<bool, Error> {
        let drawing = announced(&self.service.host, self.session.draw_for(wanted));
        let stop = interruption(&self.service.host, &self.seat, self.time_left());
        or(async { Ok(drawing.await.is_ok()) }, stop).await
    }

    /// Waits for its turn. If it lacks numbers, draws those and gathers again, with the answers from `mark` on.
    async fn make_ready(
        &mut self,
        gathered: Option<Gathered>,
        mark: Mark,
    ) -> Result<Option<Gathered>, Error> {
        self.take_turn().await?;
        let (pipeline, count) = match gathered {
            Some((pipeline, count, _)) if pipeline.lacks_numbers() => (pipeline, count),
            gathered => return Ok(gathered),
        };
        self.output.rewind(mark);
        let mut wanted = pipeline.into_wanted_numbers();
        if !Box::pin(self.draw(&mut wanted)).await? {
            return Ok(None);
        }
        Ok(self.gather_with_numbers(&wanted, count, mark).await)
    }

    /// Gathers at most `count` transactions, in the present epoch, with the numbers that have been drawn. If those
    /// do not serve it gives them back, and takes back the answers from `mark` on.
    async fn gather_with_numbers(
        &mut self,
        wanted: &WantedNumbers,
        count: usize,
        mark: Mark,
    ) -> Option<Gathered> {
        let gathered = self.gather_all(count);
        if (gathered.as_ref()).is_some_and(|it| self.session.has_numbers_for(&it.0, wanted)) {
            return gathered;
        }
        self.output.rewind(mark);
        Box::pin(self.session.give_back_numbers()).await;
        if self.session.is_outdated(wanted) {
            self.session.note_new_epoch();
        }
        None
    }

    fn gather_all(&mut self, most: usize) -> Option<Gathered> {
        let mut pipeline = None;
        let end = self.gather(self.position(), &mut pipeline)?;
        self.gather_more(pipeline, end, most)
    }

    /// Adds to a `pipeline` of one transaction, which ends at `end`, until it has `most`.
    fn gather_more(
        &mut self,
        mut pipeline: Option<Box<Pipeline>>,
        mut end: Position,
        most: usize,
    ) -> Option<Gathered> {
        let mut count = 1;
        while count < most
            && self.has_more_after(&end)
            && !effort::is_slice_spent()
            && let Some(next) = self.gather(end.clone(), &mut pipeline)
        {
            (end, count) = (next, count + 1);
        }
        self.is_pipelining = count > 1 || self.has_more_after(&end);
        Some((pipeline?, count, end))
    }

    fn has_more_after(&mut self, end: &Position) -> bool {
        end.query.is_some()
            || end.batch.tags().nth(1).is_some()
            || self.input.peek_batch(end.batches_ahead).is_some()
    }

    fn skip_to(&mut self, end: Position) {
        let Position {
            batches_ahead,
            batch,
            query,
            owes_ready,
            unnamed_statement: _,
            before_commit: _,
        } = end;
        self.input.skip_batches(batches_ahead);
        self.output.confirm_tentative();
        let progress = &mut self.progress;
        (progress.batch, progress.query, progress.owes_ready) = (batch, query, owes_ready);
        progress.is_preparing = false;
        progress.portals.close_all_but_held();
        // It has nothing left to commit, so it is not worth a step.
        if progress.batch.is_only_a_sync() {
            (progress.batch, progress.owes_ready) = (Batch::default(), true);
        }
        progress.owes_flush = batches_ahead > 0 && progress.has_steps();
    }
}
