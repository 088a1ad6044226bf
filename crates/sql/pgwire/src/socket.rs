//! The two halves of a client's byte stream: batches of messages in, buffered replies out.
//!
//! Any read or write here may be dropped half-way and started again, with nothing lost.
//!
//! Once its client has logged in, each half is charged for its buffer, unless that is small.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::{pending, poll_fn};
use std::io;
use std::mem::{self, MaybeUninit};
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use base::LocalFuture;
use base::prefetch::Footprint;
use bytes::Bytes;
use engine::{Charge, Memory};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use types::{SqlError, SqlState};

use crate::error::Error;
use crate::wire::{Batch, Framer, Replies};

/// The most that one read takes.
const READ_BYTES: usize = 32 << 10;
/// The same before the login, so that a stranger cannot make us keep what follows its message.
const LOGIN_READ_BYTES: usize = 1 << 10;
/// How far ahead we read while a statement runs, to learn whether its client has gone.
const READ_AHEAD_BYTES: usize = 256 << 10;
/// Replies beyond this much are sent without waiting for the end of their batch.
const FULL_OUTPUT_BYTES: usize = 128 << 10;
/// The most that an idle connection keeps in each of its two buffers.
const IDLE_BUFFER_BYTES: usize = 2 << 10;

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

/// Waits, without reading, until the client of a stream has gone. Not every stream can tell.
pub type HangUp = Option<Box<dyn Fn() -> LocalFuture<'static, ()>>>;

/// Both halves are on one thread, so they share their stream with no lock.
#[derive(Clone)]
struct SharedStream(Rc<RefCell<dyn Stream>>);

impl SharedStream {
    async fn poll<T>(
        &self,
        mut operation: impl FnMut(Pin<&mut dyn Stream>, &mut Context<'_>) -> Poll<T>,
    ) -> T {
        poll_fn(|context| operation(Pin::new(&mut *self.0.borrow_mut()), context)).await
    }
}

pub fn split(stream: impl Stream + 'static, hang_up: HangUp) -> (Input, Output) {
    let stream = SharedStream(Rc::new(RefCell::new(stream)));
    let input = Input {
        stream: stream.clone(),
        hang_up,
        framer: Framer::default(),
        peeked: VecDeque::new(),
        receipts: 0,
        charge: Charge::default(),
    };
    let output = Output {
        stream,
        replies: Replies::default(),
        sent_bytes: 0,
        flushes: 0,
        gaps: Vec::new(),
        tentative: None,
        charge: Charge::default(),
    };
    (input, output)
}

/// Small buffers are left out, so that ordinary messages never touch the count that threads share.
pub fn chargeable(bytes: usize) -> usize {
    if bytes > Memory::FREE_BYTES { bytes } else { 0 }
}

pub struct Input {
    stream: SharedStream,
    hang_up: HangUp,
    framer: Framer,
    /// Batches that have been cut from the buffer ahead of their turn.
    peeked: VecDeque<Batch>,
    /// How many reads have brought bytes.
    receipts: u64,
    charge: Charge,
}

impl Input {
    pub fn charge_to(&mut self, memory: &Memory) {
        self.charge = memory.charge();
    }

    /// A count that rises whenever more of the client's bytes arrive.
    pub fn receipts(&self) -> u64 {
        self.receipts
    }

    /// One of the untagged packets that open a connection.
    pub async fn read_packet(&mut self) -> Result<Bytes, Error> {
        loop {
            match self.framer.take_packet().map_err(Error::Fatal)? {
                Some(packet) => return Ok(packet),
                None => self.read(LOGIN_READ_BYTES).await?,
            }
        }
    }

    pub async fn read_password_message(&mut self) -> Result<Bytes, Error> {
        loop {
            match self.framer.take_password_message().map_err(Error::Fatal)? {
                Some(body) => return Ok(body),
                None => self.read(LOGIN_READ_BYTES).await?,
            }
        }
    }

    /// The batch is charged for until the next is asked for. `on_pipeline` is called as soon as a
    /// message of the extended protocol is whole, though that is held back for the rest of its batch.
    pub async fn read_batch(&mut self, on_pipeline: impl Fn()) -> Result<Batch, Error> {
        if let Some(batch) = self.peeked.pop_front() {
            if batch.starts_with_a_pipeline() {
                on_pipeline();
            }
            return Ok(batch);
        }
        self.peeked.shrink_to_fit();
        self.framer.shrink(IDLE_BUFFER_BYTES);
        loop {
            if self.framer.starts_with_a_pipeline() {
                on_pipeline();
            }
            let mut batch = self.framer.take_batch().map_err(Error::Fatal)?;
            if batch.is_none() && !self.may_grow() {
                batch = self.framer.shed();
            }
            self.charge.set(chargeable(self.framer.held_bytes()));
            match batch {
                Some(batch) => return Ok(batch),
                None => self.read(READ_BYTES).await?,
            }
        }
    }

    /// The batch that would be read after `skipped` others, if it has arrived.
    pub fn peek_batch(&mut self, skipped: usize) -> Option<Batch> {
        if skipped == self.peeked.len() {
            // A fault in the framing is met again when its turn comes.
            self.peeked.push_back(self.framer.take_batch().ok()??);
        }
        self.peeked.get(skipped).cloned()
    }

    /// Drops batches that have been peeked at.
    pub fn skip_batches(&mut self, count: usize) {
        self.peeked.drain(..count);
    }

    /// Resolves if the client goes away. What it sends meanwhile is kept.
    pub async fn closed(&mut self) -> Error {
        while self.framer.buffered_bytes() < READ_AHEAD_BYTES && self.may_grow() {
            if let Err(error) = self.read(READ_BYTES).await {
                return error;
            }
        }
        match &self.hang_up {
            Some(hang_up) => hang_up().await,
            None => pending().await,
        }
        Error::Closed
    }

    fn may_grow(&mut self) -> bool {
        let bytes = chargeable(self.framer.held_bytes());
        self.charge.try_set(bytes).is_ok()
    }

    /// Reads through the stack, so that a connection needs no buffer while it waits.
    async fn read(&mut self, most_bytes: usize) -> Result<(), Error> {
        self.stream
            .poll(|stream, context| {
                let mut space = [MaybeUninit::uninit(); READ_BYTES];
                let mut space = ReadBuf::uninit(&mut space[..most_bytes]);
                ready!(stream.poll_read(context, &mut space))?;
                if space.filled().is_empty() {
                    return Poll::Ready(Err(Error::Closed));
                }
                self.framer.push(space.filled());
                self.receipts += 1;
                Poll::Ready(Ok(()))
            })
            .await
    }
}

pub struct Output {
    stream: SharedStream,
    pub replies: Replies,
    /// How much of the replies an unfinished flush has sent.
    sent_bytes: usize,
    flushes: u64,
    /// The places at which rows are missing, in order. Nothing is flushed until they are filled.
    gaps: Vec<(usize, Gap)>,
    /// Where an unsent reply is that may yet be retracted. It follows every gap.
    tentative: Option<Range<usize>>,
    charge: Charge,
}

/// Writes some rows of a blind transaction, given all that its commit has brought back.
pub type Gap = Box<dyn FnOnce(&[Bytes], &mut Replies) -> Result<(), SqlError>>;

/// A place in the output.
#[derive(Clone, Copy)]
pub struct Mark {
    flushes: u64,
    length: usize,
}

impl Output {
    pub fn charge_to(&mut self, memory: &Memory) {
        self.charge = memory.charge();
    }

    /// Adds the stream, and as much of the buffer as a short answer takes.
    pub fn add_to_footprint(&self, footprint: &mut Footprint) {
        const SHORT_ANSWER_BYTES: usize = 192;
        footprint.add(&*self.stream.0);
        footprint.add_room(&self.replies.bytes, SHORT_ANSWER_BYTES);
    }

    /// Takes back what follows `mark`, and fails, if there is no memory to hold it until it is sent.
    pub fn make_room_since(&mut self, mark: Mark) -> Result<(), SqlError> {
        let bytes = chargeable(self.replies.bytes.len()).max(self.charge.bytes());
        self.charge.try_set(bytes).inspect_err(|_| {
            self.replies.bytes.truncate(mark.length);
            self.replies.bytes.shrink_to_fit();
        })
    }

    pub fn mark(&self) -> Mark {
        Mark {
            flushes: self.flushes,
            length: self.replies.bytes.len(),
        }
    }

    /// Whether the client can have seen nothing of what follows `mark`.
    pub fn is_unseen_since(&self, mark: Mark) -> bool {
        self.flushes == mark.flushes
    }

    /// Takes back what follows `mark`.
    pub fn rewind(&mut self, mark: Mark) {
        assert!(
            self.is_unseen_since(mark),
            "a reply that was sent cannot be taken back"
        );
        self.replies.bytes.truncate(mark.length);
        self.gaps.retain(|(place, _)| *place < mark.length);
        self.tentative.take_if(|it| it.end > mark.length);
    }

    /// Takes back all that has not begun to be sent, since some of it may be provisional.
    pub fn discard_unsent(&mut self) {
        if self.sent_bytes == 0 {
            self.replies.bytes.clear();
            self.gaps.clear();
            self.tentative = None;
        }
    }

    /// Lets the reply that follows `mark` be retracted, until it is sent or confirmed.
    pub fn make_tentative(&mut self, mark: Mark) {
        self.tentative = Some(mark.length..self.replies.bytes.len());
    }

    pub fn has_tentative(&self) -> bool {
        self.tentative.is_some()
    }

    pub fn confirm_tentative(&mut self) {
        self.tentative = None;
    }

    /// Takes the tentative reply out from among the others, if there is one.
    pub fn retract_tentative(&mut self) {
        if let Some(reply) = self.tentative.take() {
            let bytes = &mut self.replies.bytes;
            bytes.copy_within(reply.end.., reply.start);
            bytes.truncate(bytes.len() - reply.len());
        }
    }

    /// Takes back what follows `mark`, but not a gap that is just there.
    pub fn take_back_tag(&mut self, mark: Mark) {
        assert!(self.is_unseen_since(mark), "the tag has been sent");
        self.replies.bytes.truncate(mark.length);
    }

    pub fn leave_gap(&mut self, gap: Gap) {
        self.gaps.push((self.replies.bytes.len(), gap));
    }

    /// Without `echoes`, or if they will not do, it takes back all from the first gap on, and fails.
    pub fn fill_gaps(&mut self, echoes: Option<&[Bytes]>) -> Result<(), SqlError> {
        let Some(&(first, _)) = self.gaps.first() else {
            return Ok(());
        };
        let (gaps, rest) = (
            mem::take(&mut self.gaps),
            self.replies.bytes.split_off(first),
        );
        let tentative = self.tentative.take();
        let echoes = echoes.ok_or_else(|| {
            let message = "the commit was asked for, but its outcome is unknown";
            SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        })?;
        let mut copied = 0;
        for (place, gap) in gaps {
            (self.replies.bytes).extend_from_slice(&rest[copied..place - first]);
            copied = place - first;
            gap(echoes, &mut self.replies)?;
        }
        self.replies.bytes.extend_from_slice(&rest[copied..]);
        let growth = self.replies.bytes.len() - first - rest.len();
        self.tentative = tentative.map(|it| it.start + growth..it.end + growth);
        Ok(())
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.flushes += 1;
        self.tentative = None;
        (self.charge).set(chargeable(self.replies.bytes.len()).max(self.charge.bytes()));
        while self.sent_bytes < self.replies.bytes.len() {
            let unsent = &self.replies.bytes[self.sent_bytes..];
            match (self
                .stream
                .poll(|it, context| it.poll_write(context, unsent)))
            .await?
            {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => self.sent_bytes += written,
            }
        }
        self.replies.bytes.clear();
        self.sent_bytes = 0;
        self.stream.poll(|it, context| it.poll_flush(context)).await
    }

    /// Ends the stream in good order.
    pub async fn close(&mut self) -> io::Result<()> {
        self.stream
            .poll(|it, context| it.poll_shutdown(context))
            .await
    }

    pub fn is_full(&self) -> bool {
        self.replies.bytes.len() >= FULL_OUTPUT_BYTES
    }

    /// Gives back the memory that a large answer took.
    pub fn shrink(&mut self) {
        self.replies.bytes.shrink_to(IDLE_BUFFER_BYTES);
        self.charge.set(0);
    }
}
