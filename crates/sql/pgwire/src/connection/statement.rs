//! Runs one statement, however it was sent, and decides what may interrupt it.

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use base::{Host, boxed};
use engine::ast::{CopyOption, Discard, Execute, Prepare, Sequel, SessionStatement, Statement};
use engine::{Block, CommandTag, Failure, Origin, Prepared, Session, Severity};
use futures_lite::future::or;
use types::{SqlError, SqlState};

use super::Connection;
use super::answer::{Answer, Rows, Shape};
use super::decode::{BoundStatement, Call};
use crate::copy::{self, Dialect};
use crate::error::Error;
use crate::service::{Seat, Service};
use crate::socket::Input;
use crate::wire::Direction;

/// A client may send its last transactions and leave, so only a commit that waits for longer is cancelled for that.
const UNWATCHED_WAIT: Duration = Duration::from_millis(500);

impl Connection<'_> {
    /// Sends all that the statement has to say, but for its tag.
    pub(super) async fn run(
        &mut self,
        call: Call<'_>,
        rows: &mut Rows<'_>,
    ) -> Result<CommandTag, Error> {
        self.dismissal.begin_statement(call.prepared)?;
        self.session.note_begun(
            call.prepared,
            call.origin,
            call.parameters,
            call.has_secret_arguments,
        );
        self.session.admit(call.prepared)?;
        let statement = call.prepared.statement();
        if !matches!(statement, Statement::Session(_) | Statement::Cursor(_)) {
            self.take_turn().await?;
        }
        self.adopt_cursor(statement)?;
        rows.is_of_a_utility |= matches!(statement, Statement::Cursor(_) | Statement::Execute(_));
        let mark = self.output.mark();
        let tag = match statement {
            Statement::Session(statement) => self.control(statement, rows).await,
            // These are boxed so that they do not swell the future of every other statement.
            Statement::Declare(declare) => Box::pin(self.declare(&declare.name, call)).await,
            Statement::Cursor(statement) => Box::pin(self.use_cursor(statement, rows)).await,
            Statement::Prepare(prepare) => {
                Box::pin(self.prepare_by_sql(prepare, call.prepared.is_secret())).await
            }
            Statement::Execute(execute) => Box::pin(self.execute_by_sql(execute, call, rows)).await,
            Statement::CopyIn(copy) => Box::pin(self.copy_in(call.prepared, &copy.options)).await,
            Statement::CopyOut(copy) => Box::pin(self.copy_out(call, &copy.options)).await,
            _ => self.run_on_data(call, rows).await,
        };
        // A client that stops at the first row of a RETURNING must not miss the error behind it.
        if tag.is_err() && changes_rows(statement) && self.output.is_unseen_since(mark) {
            self.output.rewind(mark);
        }
        self.send_notices();
        let tag = tag?;
        // A failure undoes whatever the statement has set.
        if self.session.block() != Block::Idle && !ends_work(statement) {
            self.charge.try_set(self.held_bytes())?;
        }
        self.session.note_ended(call.prepared, tag);
        Ok(tag)
    }

    /// Waits to be let in, if the next statement to touch data will begin a transaction.
    pub(super) async fn take_turn(&mut self) -> Result<(), Error> {
        self.dismissal.begin_work()?;
        if !self.is_admitted && self.session.holds_nothing() {
            let Service {
                host, admission, ..
            } = self.service;
            let turn = match admission.free_turn() {
                Some(turn) => turn,
                None => {
                    let stop = interruption(host, &self.seat, self.time_left());
                    Box::pin(or(async { Ok(admission.turn(host).await?) }, stop)).await?
                }
            };
            self.turn.set(Some(turn));
            self.is_admitted = true;
        }
        Ok(())
    }

    pub(super) async fn commit_implicit_block(&mut self) -> Result<(), Error> {
        if self.session.block() == Block::Implicit && self.session.has_deferred_checks() {
            Box::pin(self.check_deferred()).await?;
        }
        let watch = self.session.is_provisional().then_some((
            &self.service.host,
            &self.seat,
            &mut *self.input,
        ));
        Ok(cancelled_if_deserted(self.session.commit_implicit_block(), watch).await?)
    }

    /// As in PostgreSQL, this can be cancelled, but the statement's timeout no longer counts.
    async fn check_deferred(&mut self) -> Result<(), Error> {
        let stop = interruption(&self.service.host, &self.seat, None);
        let checks = self.session.check_deferred();
        let outcome = interruptible(&self.service.host, checks, stop, self.input).await;
        self.send_notices();
        outcome
    }

    /// A retry of the transaction takes these back with its other replies.
    pub(super) fn send_notices(&mut self) {
        for (severity, notice) in self.session.take_notices() {
            self.output.replies.report(severity, &notice);
        }
    }

    /// Only deferred checks and a wait for a snapshot are interrupted, since this may be a COMMIT.
    async fn control(
        &mut self,
        statement: &SessionStatement,
        rows: &mut Rows<'_>,
    ) -> Result<CommandTag, Error> {
        if matches!(statement, SessionStatement::Commit(_)) && self.session.has_deferred_checks() {
            Box::pin(self.check_deferred()).await?;
        }
        let (host, timeout) = (&self.service.host, self.time_left());
        let mut answer = Answer::new(
            self.service,
            self.output,
            self.session.least_severity(),
            rows,
        );
        let is_blind = self.session.is_provisional();
        let completion = {
            let work = pin!(self.session.control(statement, &mut answer));
            match statement {
                SessionStatement::Commit(_) => {
                    let watch = is_blind.then_some((host, &self.seat, &mut *self.input));
                    cancelled_if_deserted(work, watch).await?
                }
                _ if Session::takes_a_snapshot(statement)
                    && !base::planted!("set-past-a-cancel") =>
                {
                    let stop = interruption(host, &self.seat, timeout);
                    Box::pin(interruptible(host, work, stop, self.input)).await?
                }
                _ => shielded(host, work, || true).await?,
            }
        };
        if let Some(warning) = completion.warning {
            answer.tell(Severity::Warning, &warning);
        }
        if let Some(savepoint) = completion.rolled_back_to {
            self.progress.portals.close_since(savepoint);
        }
        if matches!(statement, SessionStatement::Discard(Discard::All)) {
            self.progress.portals.close_all();
        }
        self.close_portals_if_idle();
        if let SessionStatement::Commit(Sequel::Chain) | SessionStatement::Rollback(Sequel::Chain) =
            statement
        {
            self.session.chain()?;
        }
        Ok(completion.tag)
    }

    async fn prepare_by_sql(
        &mut self,
        prepare: &Prepare,
        is_secret: bool,
    ) -> Result<CommandTag, Error> {
        let host = &self.service.host;
        let stop = interruption(host, &self.seat, self.time_left());
        interruptible(
            host,
            self.session.prepare_by_sql(prepare, is_secret),
            stop,
            self.input,
        )
        .await?;
        Ok(CommandTag::Plain("PREPARE"))
    }

    async fn execute_by_sql(
        &mut self,
        execute: &Execute,
        outer: Call<'_>,
        rows: &mut Rows<'_>,
    ) -> Result<CommandTag, Error> {
        let host = &self.service.host;
        let stop = interruption(host, &self.seat, self.time_left());
        let resolving = self.session.resolve(execute);
        let (statement, parameters) = interruptible(host, resolving, stop, self.input).await?;
        let bound = BoundStatement {
            statement,
            parameters,
        };
        // A driver can give any statement a name, even an EXECUTE of that name.
        let is_runnable = |it: &Call<'_>| !matches!(it.prepared.statement(), Statement::Execute(_));
        let Some(mut call) = bound.call().filter(is_runnable) else {
            return Err(SqlError::unsupported("EXECUTE of this kind of statement").into());
        };
        if let Origin::Bound(told) = outer.origin
            && !engine::have_one_shape(told, &bound.statement.description)
        {
            return Err(SqlError::result_type_changed().into());
        }
        call.has_secret_arguments = outer.prepared.is_secret();
        self.run(call, rows).await
    }

    async fn run_on_data(
        &mut self,
        call: Call<'_>,
        shape: &mut impl Shape,
    ) -> Result<CommandTag, Error> {
        let (timeout, shield) = (self.time_left(), self.session.shield());
        let stop = interruption(&self.service.host, &self.seat, timeout);
        let mut answer = Answer::new(
            self.service,
            self.output,
            self.session.least_severity(),
            shape,
        );
        let Call {
            prepared,
            origin,
            parameters,
            has_secret_arguments: _,
        } = call;
        let lookahead = self.progress.lookahead();
        // Boxed, since the futures around it are copied whole at every step, even one that runs nothing.
        let work =
            boxed(|| (self.session).execute(prepared, origin, parameters, lookahead, &mut answer));
        interruptible_past(&shield, &self.service.host, work, stop, self.input).await
    }

    async fn copy_in(
        &mut self,
        prepared: &Prepared,
        options: &[CopyOption],
    ) -> Result<CommandTag, Error> {
        let dialect = Dialect::new(options, Direction::In)?.for_client(self.session.encoding());
        let host = &self.service.host;
        let stop = interruption(host, &self.seat, self.time_left());
        self.session.open_implicit_block();
        let style = self.session.input_style();
        let work = async {
            let (loader, transaction) = self.session.load(prepared).await?;
            let (format, columns) = (dialect.format(), loader.columns().len());
            let source = copy::Source::new(
                dialect,
                style,
                &loader,
                &mut self.progress.batch,
                self.input,
                self.service,
            )?;
            self.output
                .replies
                .copy_response(Direction::In, format, columns);
            let flush = self.seat.unless_expelled(self.output.flush());
            base::waiting::announced(host, flush).await?;
            source.load(loader, transaction).await
        };
        or(stop, contained(host, work)).await
    }

    async fn copy_out(
        &mut self,
        call: Call<'_>,
        options: &[CopyOption],
    ) -> Result<CommandTag, Error> {
        let mut encoder = copy::Encoder::new(
            Dialect::new(options, Direction::Out)?.for_client(self.session.encoding()),
            self.session.output_style(),
        );
        let tag = self.run_on_data(call, &mut encoder).await?;
        encoder.finish(&mut self.output.replies)?;
        Ok(tag)
    }
}

fn changes_rows(statement: &Statement) -> bool {
    statement.writes().is_some() && !matches!(statement, Statement::Definition(_))
}

/// Whether it commits or rolls back. Neither may be reported to have failed once it is done.
fn ends_work(statement: &Statement) -> bool {
    use SessionStatement::{Commit, Rollback, RollbackTo};
    matches!(
        statement,
        Statement::Session(Commit(_) | Rollback(_) | RollbackTo(_))
    )
}

/// Runs a blind `commit`, which must not be dropped, and cancels it if it waits for long and its client has left.
pub fn cancelled_if_deserted<T>(
    commit: impl Future<Output = T>,
    watch: Option<(&Host, &Seat, &mut Input)>,
) -> impl Future<Output = T> {
    let watching = async {
        // Nearly every commit ends at its second poll. One that waits is woken before that, to give up its turn.
        let mut is_first_poll = true;
        poll_fn(|_| match std::mem::take(&mut is_first_poll) {
            true => Poll::Pending,
            false => Poll::Ready(()),
        })
        .await;
        if let Some((host, seat, input)) = watch {
            Box::pin(host.sleep(UNWATCHED_WAIT)).await;
            Box::pin(input.closed()).await;
            seat.cancel();
        }
        pending().await
    };
    or(commit, watching)
}

/// Runs `work` until it is stopped, or its client leaves.
pub async fn interruptible<T>(
    host: &Host,
    work: impl Future<Output = Result<T, Failure>>,
    stop: impl Future<Output = Result<T, Error>>,
    input: &mut Input,
) -> Result<T, Error> {
    let closed = async { Err(input.closed().await) };
    or(stop, or(contained(host, work), closed)).await
}

/// The same, but it is stopped only while `shield` is down.
pub fn interruptible_past<T>(
    shield: &engine::Shield,
    host: &Host,
    work: impl Future<Output = Result<T, Failure>>,
    stop: impl Future<Output = Result<T, Error>>,
    input: &mut Input,
) -> impl Future<Output = Result<T, Error>> {
    let stop = async {
        let stopped = stop.await;
        shield.strike().await;
        stopped
    };
    let work = shielded(host, work, || shield.is_raised());
    let closed = async { Err(input.closed().await) };
    or(stop, or(work, closed))
}

/// Runs `work` so that it takes turns with other connections however much it computes, and so that
/// a bug in it fails only its statement. A commit must not be run so: its outcome would be unknown.
pub fn contained<T, E: Into<Error>>(
    host: &Host,
    work: impl Future<Output = Result<T, E>>,
) -> impl Future<Output = Result<T, Error>> {
    shielded(host, work, || false)
}

/// The same, for work that must at times not be dropped, however short of memory the node is.
async fn shielded<T, E: Into<Error>>(
    host: &Host,
    work: impl Future<Output = Result<T, E>>,
    is_shielded: impl Fn() -> bool,
) -> Result<T, Error> {
    let outcome = host.contain_shielded(work, is_shielded).await;
    outcome.map_err(SqlError::from)?.map_err(Into::into)
}

/// Resolves when the client cancels its statement, or the statement has run too long.
pub async fn interruption<T>(
    host: &Host,
    seat: &Seat,
    timeout: Option<Duration>,
) -> Result<T, Error> {
    let expiry = async {
        match timeout {
            Some(timeout) if base::planted!("time-out-early") => host.sleep(timeout / 2).await,
            Some(timeout) => host.sleep(timeout).await,
            None => pending().await,
        }
        let message = "canceling statement due to statement timeout";
        SqlError::new(SqlState::QUERY_CANCELED, message)
    };
    Err(or(seat.cancelled(), expiry).await.into())
}
