//! Reading the source's slot, a bounded way ahead of what has been applied.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::message::{backend, frontend};
use tokio::sync::Notify;

use crate::endpoint::Replication;
use crate::pgoutput::{self, Message};
use crate::retry::Transient;
use crate::{Endpoint, Lsn};

const READ_AHEAD_BYTES: usize = 16 << 20;
/// About what a message takes in memory beyond its text.
const MESSAGE_BYTES: usize = 200;
/// How often the progress of a source that has nothing to send is passed on. A cutover waits for that.
const TICK: Duration = Duration::from_millis(50);
const CONFIRM_EVERY: Duration = Duration::from_secs(1);
/// The source is asked to answer each confirmation, so this is the silence of one that has died.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Feed {
    /// Each with its size.
    queue: RefCell<VecDeque<(Message, usize)>>,
    queued_bytes: Cell<usize>,
    has_messages: Notify,
    has_room: Notify,
    /// The position that the cluster has stored. The source may drop its log below this.
    pub stored: Cell<Lsn>,
}

impl Feed {
    /// Reads the slot `name`, from the stored position, until that fails.
    pub async fn read(&self, name: &str, source: &Endpoint) -> Result<Infallible> {
        let mut connection = start(name, self.stored.get(), source).await?;
        let mut ticks = tokio::time::interval(TICK);
        let (mut confirmed_at, mut heard_at) = (Instant::now(), Instant::now());
        // The source has sent all below `sent`, and the queue has been told so up to `passed_on`.
        let (mut sent, mut passed_on, mut is_in_transaction) = (0, self.stored.get(), false);
        loop {
            let is_full = self.queued_bytes.get() >= READ_AHEAD_BYTES;
            tokio::select! {
                () = self.has_room.notified(), if is_full => heard_at = Instant::now(),
                message = connection.next_message(), if !is_full => {
                    heard_at = Instant::now();
                    let (messages, size) = unwrap(message?, &mut sent)?;
                    for message in messages {
                        match message {
                            Message::Begin(_) => is_in_transaction = true,
                            Message::Commit { end, .. } => (is_in_transaction, passed_on) = (false, end),
                            _ => {}
                        }
                        self.push(message, size);
                    }
                }
                _ = ticks.tick() => {
                    if !is_in_transaction && sent > passed_on {
                        passed_on = sent;
                        self.push(Message::Idle(sent), 0);
                    }
                    if confirmed_at.elapsed() >= CONFIRM_EVERY {
                        confirm(&mut connection, sent.max(passed_on), self.stored.get()).await?;
                        confirmed_at = Instant::now();
                    }
                    if !is_full && heard_at.elapsed() > LONGEST_SILENCE {
                        bail!(Transient("the source has fallen silent".to_owned()));
                    }
                }
            }
        }
    }

    fn push(&self, message: Message, size: usize) {
        self.queued_bytes.update(|it| it + size + MESSAGE_BYTES);
        self.queue
            .borrow_mut()
            .push_back((message, size + MESSAGE_BYTES));
        self.has_messages.notify_one();
    }

    pub async fn wait(&self) {
        while self.queue.borrow().is_empty() {
            self.has_messages.notified().await;
        }
    }

    /// Waits until a transaction has begun to arrive.
    pub async fn wait_for_changes(&self) {
        let is_idle = |(message, _): &(Message, usize)| matches!(message, Message::Idle(_));
        while self.queue.borrow().iter().all(is_idle) {
            self.has_messages.notified().await;
        }
    }

    /// Between transactions, the LSN below which all has been taken, if the next message has come.
    pub fn next_boundary(&self) -> Option<Lsn> {
        match self.queue.borrow().front()? {
            (Message::Begin(lsn) | Message::Idle(lsn), _) => Some(*lsn),
            _ => Some(0),
        }
    }

    /// The next message, and about how much memory it takes.
    pub async fn next(&self) -> (Message, usize) {
        self.wait().await;
        let (message, size) = self
            .queue
            .borrow_mut()
            .pop_front()
            .expect("it has been waited for");
        self.queued_bytes.update(|it| it - size);
        self.has_room.notify_one();
        (message, size)
    }
}

async fn start(name: &str, from: Lsn, source: &Endpoint) -> Result<Replication> {
    let mut connection = source.connect_for_replication().await?;
    connection.query("SET wal_sender_timeout = '60s'").await?;
    let (high, low) = (from >> 32, from as u32);
    let command = format!(
        "START_REPLICATION SLOT {name} LOGICAL {high:X}/{low:X} (proto_version '1', publication_names '{name}')"
    );
    connection
        .start_streaming(&command)
        .await
        .context("cannot read the source's slot")?;
    Ok(connection)
}

/// What a message of the replication protocol holds, and its size. A keepalive only moves `sent`.
fn unwrap(message: backend::Message, sent: &mut Lsn) -> Result<(Vec<Message>, usize)> {
    let mut data: Bytes = match message {
        backend::Message::CopyData(data) => data.into_bytes(),
        backend::Message::ErrorResponse(body) => return Err(pgclient::Error::decode(&body)?.into()),
        backend::Message::NoticeResponse(_) | backend::Message::ParameterStatus(_) => {
            return Ok((Vec::new(), 0));
        }
        _ => bail!(Transient("the source has ended its feed".to_owned())),
    };
    let (kind, lsn) = (data.try_get_u8()?, data.try_get_u64()?);
    if kind == b'k' {
        *sent = lsn.max(*sent);
        return Ok((Vec::new(), 0));
    }
    let (_end, _clock, size) = (data.try_get_u64()?, data.try_get_u64()?, data.len());
    Ok((
        pgoutput::decode(data).context("cannot read a message of the source's feed")?,
        size,
    ))
}

async fn confirm(connection: &mut Replication, received: Lsn, stored: Lsn) -> Result<()> {
    let mut status = BytesMut::from(&b"r"[..]);
    let (clock, wants_answer) = (0, 1);
    [received, stored, stored, clock]
        .into_iter()
        .for_each(|it| status.put_u64(it));
    status.put_u8(wants_answer);
    frontend::CopyData::new(status)?.write(connection.outgoing());
    Ok(connection.flush().await?)
}
