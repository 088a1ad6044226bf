//! Sends a change feed down a connection, and hears how far its consumer has got.

use std::cell::Cell;
use std::future::pending;
use std::time::Duration;

use base::{Host, Instant};
use bytes::BufMut;
use changefeed::{Chunk, Feed, Lease, lsn};
use engine::{Block, Failure, Session};
use futures_lite::future::or;
use types::time::Timestamp;
use types::wire::Format;
use types::{Lsn, SqlError, SqlState};

use crate::error::Error;
use crate::service::Seat;
use crate::socket::{Input, Output};
use crate::wire::{Batch, Direction, Replies, Request, violation};

/// The shortest and the longest pause between two keepalives.
const MIN_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// How long it waits for the slot to be released. That goes on without it.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct WalSender<'a> {
    host: &'a Host,
    session: &'a Session,
    seat: &'a Seat,
    lease: &'a Lease,
    heard_at: Cell<Instant>,
    /// A consumer that says nothing for this long is dropped. Half-way, it is asked to speak.
    timeout: Option<Duration>,
}

impl<'a> WalSender<'a> {
    pub fn new(host: &'a Host, session: &'a Session, seat: &'a Seat, lease: &'a Lease) -> Self {
        let heard_at = host.now().into();
        Self {
            host,
            session,
            seat,
            lease,
            heard_at,
            timeout: session.wal_sender_timeout(),
        }
    }

    /// Succeeds once the consumer says that it is done.
    pub async fn run(
        &self,
        feed: Feed<'_>,
        batch: &mut Batch,
        input: &mut Input,
        output: &mut Output,
    ) -> Result<(), Error> {
        output
            .replies
            .copy_response(Direction::Both, Format::Text, 0);
        let sending = async {
            self.host
                .contain(self.send(feed, output))
                .await
                .map_err(SqlError::from)?
        };
        let dismissal = async { Err(Error::Fatal(self.seat.dismissed(Block::Idle).await)) };
        let stop = async {
            Err(
                or(self.seat.cancelled(), or(self.lease.lost(), self.revoked()))
                    .await
                    .into(),
            )
        };
        let outcome = or(or(self.listen(batch, input), or(dismissal, stop)), sending).await;
        let _or_it_runs_out = self
            .host
            .timeout(RELEASE_TIMEOUT, self.lease.release())
            .await;
        outcome
    }

    async fn send(&self, mut feed: Feed<'_>, output: &mut Output) -> Result<(), Error> {
        let (mut position, mut kept_alive_at) = (self.lease.confirmed(), self.host.now());
        loop {
            feed.meanwhile(output.flush()).await?;
            if let Ok(chunk) = self.host.timeout(MAX_PAUSE, feed.next()).await {
                let chunk = chunk.map_err(Failure::from)?;
                self.put_chunk(&chunk, &mut output.replies)?;
                // A driver may confirm a keepalive's position by itself, if the last LSN that it saw is low.
                if !chunk.ends_within_a_transaction {
                    position = chunk.resolved;
                }
            }
            if self.host.now() - kept_alive_at >= MIN_PAUSE {
                kept_alive_at = self.host.now();
                self.put_keepalive(lsn::after(position), &mut output.replies)?;
            }
        }
    }

    fn put_chunk(&self, chunk: &Chunk, replies: &mut Replies) -> Result<(), SqlError> {
        let clock = Timestamp::from_unix(self.host.wall_clock());
        chunk.messages.iter().try_for_each(|message| {
            replies.copy_data(|out| {
                out.push(b'w');
                out.put_u64(message.lsn.0);
                out.put_u64(message.lsn.0);
                out.put_i64(clock.0);
                out.put_slice(&chunk.bytes[message.place.clone()]);
                Ok(())
            })
        })
    }

    fn put_keepalive(&self, position: Lsn, replies: &mut Replies) -> Result<(), SqlError> {
        replies.copy_data(|out| {
            out.push(b'k');
            out.put_u64(position.0);
            out.put_i64(Timestamp::from_unix(self.host.wall_clock()).0);
            let silence = self.host.now() - self.heard_at.get();
            out.push(self.timeout.is_some_and(|it| silence > it / 2).into());
            Ok(())
        })
    }

    async fn listen(&self, batch: &mut Batch, input: &mut Input) -> Result<(), Error> {
        loop {
            let Some(frame) = batch.next() else {
                let silence = async {
                    match self.timeout {
                        Some(timeout) => self.host.sleep(timeout).await,
                        None => pending().await,
                    }
                    Err(Error::Closed)
                };
                *batch = or(input.read_batch(|| ()), silence).await?;
                self.heard_at.set(self.host.now());
                continue;
            };
            match Request::decode(&frame)? {
                Request::CopyData([b'r', status @ ..])
                    if let ([_written, flushed, ..], _) = status.as_chunks() =>
                {
                    self.lease
                        .confirm(lsn::passed_by(Lsn(u64::from_be_bytes(*flushed))));
                }
                Request::CopyData([b'h', ..]) | Request::Flush | Request::Sync => {}
                Request::CopyDone => return Ok(()),
                Request::Terminate => return Err(Error::Closed),
                _ => return Err(Error::Fatal(violation("invalid standby message"))),
            }
        }
    }

    /// Resolves once the session's role has lost the right to replicate.
    async fn revoked(&self) -> SqlError {
        while self.session.revocable_login().is_some() {
            self.host.sleep(MAX_PAUSE).await;
            match self.session.check_may_replicate().await {
                Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => return error,
                _ => {}
            }
        }
        pending().await
    }
}
