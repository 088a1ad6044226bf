//! Frames on a byte stream: `length ++ checksum ++ payload`, the first two as little-endian `u32`s.
//!
//! The checksum covers the length too, so that a run of zeros is not a valid frame.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use base::LocalFuture;
use base::network::{Connection, Incoming, MAX_FRAME_BYTES, Outgoing};
use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use crate::wide_frames::{self, Place};

const HEADER_BYTES: usize = 8;
/// What one read may bring in, unless a larger frame is arriving.
const BUFFER_BYTES: usize = 64 << 10;
/// A buffer with less room than this is not worth a system call.
const MIN_READ_BYTES: usize = 4 << 10;
/// A buffer that grew past this for one frame is not kept for the next.
const MAX_KEPT_BUFFER_BYTES: usize = 1 << 20;
/// A buffer grows by no more than this many times what it holds.
const MAX_GROWTH: usize = 32;

pub fn connection<S: AsyncRead + AsyncWrite + Unpin + 'static>(stream: S) -> Connection {
    let stream = Rc::new(RefCell::new(stream));
    Connection {
        incoming: Box::new(Reader {
            stream: stream.clone(),
            buffer: BytesMut::new(),
            place: None,
            taking: None,
        }),
        outgoing: Box::new(Writer {
            stream,
            mid_frame: false,
        }),
    }
}

fn header(payload: &[u8]) -> [u8; HEADER_BYTES] {
    let length = payload.len() as u32;
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&length.to_le_bytes());
    checksum.update(payload);
    (u64::from(length) | u64::from(checksum.finalize()) << 32).to_le_bytes()
}

struct Reader<S> {
    stream: Rc<RefCell<S>>,
    buffer: BytesMut,
    /// That of the frame which is arriving, if it is wide.
    place: Option<Rc<Place>>,
    taking: Option<LocalFuture<'static, Rc<Place>>>,
}

impl<S> Reader<S> {
    /// The length of the frame that is arriving, or zero if that is not yet known.
    fn claimed_bytes(&self) -> usize {
        let claimed = self.buffer.first_chunk();
        claimed.map_or(0, |it| u32::from_le_bytes(*it) as usize)
    }

    fn poll_place(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let bytes = self.claimed_bytes();
        if bytes > wide_frames::MIN_BYTES && self.place.is_none() {
            let taking = (self.taking).get_or_insert_with(|| Box::pin(Place::take(bytes)));
            self.place = Some(ready!(taking.as_mut().poll(context)));
            self.taking = None;
        }
        Poll::Ready(())
    }

    /// Each growth copies the buffer, so it goes to the end of a long frame in few steps.
    fn growth_bytes(&self) -> usize {
        let missing = (HEADER_BYTES + self.claimed_bytes()).saturating_sub(self.buffer.len());
        missing.min(MAX_GROWTH * self.buffer.len()) + BUFFER_BYTES
    }

    fn take_frame(&mut self) -> io::Result<Option<Bytes>> {
        let Some(&claimed) = self.buffer.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = (&claimed[..]).get_u32_le() as usize;
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidData, "oversized frame"));
        }
        if self.buffer.len() < HEADER_BYTES + length {
            return Ok(None);
        }
        self.place = None;
        self.buffer.advance(HEADER_BYTES);
        let payload = self.buffer.split_to(length).freeze();
        if header(&payload) != claimed {
            return Err(io::Error::new(ErrorKind::InvalidData, "damaged frame"));
        }
        if length > MAX_KEPT_BUFFER_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Some(payload))
    }
}

impl<S: AsyncRead + Unpin> Incoming for Reader<S> {
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        loop {
            if let Some(frame) = self.take_frame()? {
                return Poll::Ready(Ok(frame));
            }
            ready!(self.poll_place(context));
            // Memory follows the bytes that have come, never the length that a header claims.
            if self.buffer.capacity() - self.buffer.len() < MIN_READ_BYTES {
                let growth_bytes = self.growth_bytes();
                self.buffer.reserve(growth_bytes);
            }
            let mut stream = self.stream.borrow_mut();
            if ready!(pin!(stream.read_buf(&mut self.buffer)).poll(context))? == 0 {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
        }
    }
}

struct Writer<S> {
    stream: Rc<RefCell<S>>,
    /// Still set at the next send if the last was dropped or failed with its frame half written.
    mid_frame: bool,
}

impl<S: AsyncWrite + Unpin> Writer<S> {
    async fn write(&mut self, payload: &[u8]) -> io::Result<()> {
        if payload.len() > MAX_FRAME_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidInput, "oversized frame"));
        }
        if self.mid_frame {
            return Err(ErrorKind::BrokenPipe.into());
        }
        let header = header(payload);
        let mut unsent = &mut [IoSlice::new(&header), IoSlice::new(payload)][..];
        while !unsent.is_empty() {
            let sent = poll_fn(|context| {
                Pin::new(&mut *self.stream.borrow_mut()).poll_write_vectored(context, unsent)
            })
            .await?;
            IoSlice::advance_slices(&mut unsent, sent);
            self.mid_frame = !unsent.is_empty();
        }
        poll_fn(|context| Pin::new(&mut *self.stream.borrow_mut()).poll_flush(context)).await
    }
}

impl<S: AsyncWrite + Unpin> Outgoing for Writer<S> {
    fn send<'a>(&'a mut self, frame: &'a [u8]) -> LocalFuture<'a, io::Result<()>> {
        Box::pin(self.write(frame))
    }
}
