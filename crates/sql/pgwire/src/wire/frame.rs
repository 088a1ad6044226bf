//! Cuts the client's bytes into frames, and the frames into batches.
//!
//! A length is checked as soon as it arrives, and nothing is allocated on its word: the buffer
//! grows only by the bytes that really came.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use types::SqlError;

use super::violation;

/// A tag and a length.
const HEADER_BYTES: usize = 5;
/// The longest message of the extended protocol that may carry SQL or parameters. A longer one ends the connection.
const MAX_FRAME_BYTES: usize = 16 << 20;
/// The longest simple query, which is how `pg_dump --inserts` restores a row. The rest is for its names.
const MAX_QUERY_FRAME_BYTES: usize = types::row::MAX_RESTORED_TEXT_BYTES + (1 << 20);
/// The longest CopyData, as in PostgreSQL. `pg_restore` may send a whole row in one.
const MAX_COPY_FRAME_BYTES: usize = 1 << 30;
/// The longest of any other message, the startup packet included. PostgreSQL's own limit.
pub const MAX_SMALL_FRAME_BYTES: usize = 10_000;
/// The longest message of SCRAM. This too is PostgreSQL's limit.
const MAX_PASSWORD_FRAME_BYTES: usize = 1024;
/// A pipeline longer than this is run in several batches, without waiting for its Sync.
const FULL_BATCH_BYTES: usize = 1 << 20;
/// Marks the tag of a message that was dropped. No client can send such a tag.
const DROPPED: u8 = 0x80;

/// One message, not yet decoded. It shares the memory into which it was read.
pub struct Frame<Body = Bytes> {
    pub tag: u8,
    pub body: Body,
    /// There was no memory for it, and its body is empty.
    pub is_dropped: bool,
}

impl<Body> Frame<Body> {
    fn new(tag: u8, body: Body) -> Self {
        Self {
            tag: tag & !DROPPED,
            body,
            is_dropped: tag & DROPPED != 0,
        }
    }

    /// Whether the client waits to hear that the server is ready again, even if this is malformed.
    pub fn awaits_ready(&self) -> bool {
        matches!(self.tag, b'S' | b'Q' | b'F')
    }

    /// After an error, all but Sync and Terminate are skipped.
    pub fn is_heeded_after_error(&self) -> bool {
        matches!(self.tag, b'S' | b'X')
    }
}

/// The messages up to the next one that a client waits on: a Sync, a Flush or a simple query.
///
/// The client has seen no answer to any of them, so they may be looked over, and run again.
#[derive(Clone, Default)]
pub struct Batch {
    /// Whole frames, with sound headers.
    frames: Bytes,
}

/// What a client does next, once it has bound a portal.
pub enum NextAction {
    /// It executes that portal.
    OwnExecute,
    Sync,
    /// It sends something else that may read or write.
    Other,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn bytes_left(&self) -> usize {
        self.frames.len()
    }

    /// Whether the next message is one that no client waits on.
    pub fn starts_with_a_pipeline(&self) -> bool {
        self.tags().next().is_some_and(continues_a_batch)
    }

    pub fn is_only_a_sync(&self) -> bool {
        matches!(*self.frames, [b'S', 0, 0, 0, 4])
    }

    /// Takes off the next message, and lends it to `read`. That spares counting a reference to its bytes.
    pub fn lend_next<T>(&mut self, read: impl FnOnce(&Frame<&[u8]>) -> T) -> Option<T> {
        let (tag, body) = self.messages().next()?;
        let (length, outcome) = (HEADER_BYTES + body.len(), read(&Frame::new(tag, body)));
        self.frames.advance(length);
        Some(outcome)
    }

    /// The tag of each message that is left.
    pub fn tags(&self) -> impl Iterator<Item = u8> {
        self.messages().map(|(tag, _)| tag)
    }

    /// The first of those that runs a statement or may end a transaction, as it concerns `portal`.
    pub fn next_action(&self, portal: &str) -> Option<NextAction> {
        let is_named = |body: &[u8]| matches!(body.strip_prefix(portal.as_bytes()), Some([0, ..]));
        self.messages().find_map(|(tag, body)| match tag {
            b'P' | b'D' | b'C' | b'H' => None,
            b'E' if is_named(body) => Some(NextAction::OwnExecute),
            b'S' => Some(NextAction::Sync),
            // Another Bind counts, since it may open its own query.
            _ => Some(NextAction::Other),
        })
    }

    fn messages(&self) -> impl Iterator<Item = (u8, &[u8])> {
        let mut frames = &self.frames[..];
        std::iter::from_fn(move || {
            let tag = frames.try_get_u8().ok()?;
            let length = frames.get_u32() as usize;
            let body;
            (body, frames) = frames.split_at(length - size_of::<u32>());
            Some((tag, body))
        })
    }
}

impl Iterator for Batch {
    type Item = Frame;

    fn next(&mut self) -> Option<Frame> {
        let tag = self.frames.try_get_u8().ok()?;
        let length = self.frames.get_u32() as usize;
        let body = self.frames.split_to(length - size_of::<u32>());
        Some(Frame::new(tag, body))
    }
}

/// The bytes that have arrived and are not yet part of any batch.
#[derive(Default)]
pub struct Framer {
    buffer: BytesMut,
    /// How much of the buffer is known to be whole frames, none of which ends a batch.
    scanned: usize,
    /// The most that the buffer has held. It keeps that memory, even when batches are cut from it.
    peak_bytes: usize,
    /// How much of a dropped message has yet to arrive.
    unwanted_bytes: usize,
}

impl Framer {
    pub fn push(&mut self, bytes: &[u8]) {
        let skipped = self.unwanted_bytes.min(bytes.len());
        self.unwanted_bytes -= skipped;
        self.buffer.extend_from_slice(&bytes[skipped..]);
        self.peak_bytes = self.peak_bytes.max(self.buffer.len());
    }

    pub fn held_bytes(&self) -> usize {
        self.peak_bytes
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The body of a packet of the kind that opens a connection, which has no tag.
    pub fn take_packet(&mut self) -> Result<Option<Bytes>, SqlError> {
        let Some(length) = self.buffer.first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*length) as usize;
        if !(8..=MAX_SMALL_FRAME_BYTES).contains(&length) {
            return Err(violation("invalid length of startup packet"));
        }
        let is_whole = self.buffer.len() >= length;
        Ok(is_whole.then(|| self.buffer.split_to(length).freeze().slice(4..)))
    }

    /// The body of a message of the exchange that proves a password. No other may come first.
    pub fn take_password_message(&mut self) -> Result<Option<Bytes>, SqlError> {
        let Some(&[tag, ref length @ ..]) = self.buffer.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*length) as usize;
        if tag != b'p' || !(size_of::<u32>()..=MAX_PASSWORD_FRAME_BYTES).contains(&length) {
            return Err(violation("expected SASL response"));
        }
        let is_whole = self.buffer.len() > length;
        let frame = is_whole.then(|| self.buffer.split_to(length + 1).freeze());
        Ok(frame.map(|frame| frame.slice(HEADER_BYTES..)))
    }

    /// Whether the next message is whole, and is one that no client waits on.
    pub fn starts_with_a_pipeline(&self) -> bool {
        matches!(whole_frame_length(&self.buffer), Ok(Some(_))) && continues_a_batch(self.buffer[0])
    }

    pub fn take_batch(&mut self) -> Result<Option<Batch>, SqlError> {
        while let Some(length) = whole_frame_length(&self.buffer[self.scanned..])? {
            let continues = continues_a_batch(self.buffer[self.scanned]);
            self.scanned += length;
            if !continues || self.scanned >= FULL_BATCH_BYTES {
                return Ok(Some(self.take_scanned()));
            }
        }
        Ok(self.take_part_of_copy_data())
    }

    /// COPY's data may be cut anywhere, so a long CopyData is passed on as several, while it arrives.
    fn take_part_of_copy_data(&mut self) -> Option<Batch> {
        let arriving = &self.buffer[self.scanned..];
        let &[b'd', ref length @ ..] = arriving.first_chunk::<HEADER_BYTES>()? else {
            return None;
        };
        if arriving.len() < FULL_BATCH_BYTES {
            return None;
        }
        let arrived = (arriving.len() - HEADER_BYTES) as u32;
        let rest = u32::from_be_bytes(*length) - arrived;
        let part = arrived + size_of::<u32>() as u32;
        self.buffer[self.scanned + 1..][..size_of::<u32>()].copy_from_slice(&part.to_be_bytes());
        self.scanned = self.buffer.len();
        let batch = self.take_scanned();
        self.buffer.put_u8(b'd');
        self.buffer.put_u32(rest);
        Some(batch)
    }

    /// Makes room when no batch is whole and the buffer may not grow. The messages that are whole go
    /// without waiting for their Sync. If there are none, the one that is arriving is dropped.
    pub fn shed(&mut self) -> Option<Batch> {
        if self.scanned > 0 {
            return Some(self.take_scanned());
        }
        let &[tag, ref length @ ..] = self.buffer.first_chunk::<HEADER_BYTES>()?;
        let unwanted_bytes = u32::from_be_bytes(*length) as usize + 1 - self.buffer.len();
        *self = Self {
            unwanted_bytes,
            ..Self::default()
        };
        let frames = vec![tag | DROPPED, 0, 0, 0, 4].into();
        Some(Batch { frames })
    }

    /// Moves to a smaller buffer, if this one has grown past `kept_bytes` and is mostly unused.
    pub fn shrink(&mut self, kept_bytes: usize) {
        if self.peak_bytes > kept_bytes.max(2 * self.buffer.len()) {
            self.buffer = BytesMut::from(&self.buffer[..]);
            self.peak_bytes = self.buffer.len();
        }
    }

    fn take_scanned(&mut self) -> Batch {
        let length = std::mem::take(&mut self.scanned);
        let frames = self.buffer.split_to(length).freeze();
        Batch { frames }
    }
}

fn continues_a_batch(tag: u8) -> bool {
    matches!(tag, b'P' | b'B' | b'D' | b'E' | b'C')
}

/// The length, header included, of the frame that `bytes` start with, once all of it is there.
fn whole_frame_length(bytes: &[u8]) -> Result<Option<usize>, SqlError> {
    let Some(&[tag, ref length @ ..]) = bytes.first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    let limit = match tag {
        b'Q' => MAX_QUERY_FRAME_BYTES,
        b'P' | b'B' | b'F' => MAX_FRAME_BYTES,
        b'd' => MAX_COPY_FRAME_BYTES,
        b'D' | b'E' | b'C' | b'H' | b'S' | b'X' | b'c' | b'f' => MAX_SMALL_FRAME_BYTES,
        _ => return Err(violation(format!("invalid frontend message type {tag}"))),
    };
    let length = u32::from_be_bytes(*length) as usize;
    if !(size_of::<u32>()..=limit).contains(&length) {
        let message = format!("invalid message length {length}: the limit is {limit} bytes");
        return Err(violation(message));
    }
    Ok((bytes.len() > length).then_some(length + 1))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wire::Request;

    fn frame(tag: u8, body: &[u8]) -> Vec<u8> {
        [&[tag], &(body.len() as u32 + 4).to_be_bytes()[..], body].concat()
    }

    fn tags_of_next_batch(framer: &mut Framer) -> Option<String> {
        let batch = framer.take_batch().unwrap()?;
        Some(batch.map(|frame| char::from(frame.tag)).collect())
    }

    #[test]
    fn a_batch_is_held_back_until_the_last_byte_of_its_sync() {
        let bytes = [frame(b'B', b"bind"), frame(b'E', b"go"), frame(b'S', b"")].concat();
        let mut framer = Framer::default();
        for byte in bytes {
            assert_eq!(tags_of_next_batch(&mut framer), None);
            framer.push(&[byte]);
        }
        assert_eq!(tags_of_next_batch(&mut framer).unwrap(), "BES");
    }

    #[test]
    fn every_message_that_a_client_waits_on_ends_a_batch() {
        let mut framer = Framer::default();
        for tag in *b"PHBESQB" {
            framer.push(&frame(tag, b""));
        }
        let batches = std::iter::from_fn(|| tags_of_next_batch(&mut framer));
        assert_eq!(batches.collect::<Vec<_>>(), ["PH", "BES", "Q"]);
    }

    #[test]
    fn a_pipeline_without_end_is_cut_into_batches() {
        let mut framer = Framer::default();
        for _ in 0..3 {
            framer.push(&frame(b'B', &vec![0; FULL_BATCH_BYTES / 2]));
        }
        assert_eq!(tags_of_next_batch(&mut framer).unwrap(), "BB");
    }

    #[test]
    fn a_message_that_is_shed_is_skipped_to_its_end_wherever_it_was_cut() {
        let bytes = [frame(b'P', b""), frame(b'B', b"bind"), frame(b'S', b"")].concat();
        for cut in 2 * HEADER_BYTES..bytes.len() - HEADER_BYTES {
            let mut framer = Framer::default();
            framer.push(&bytes[..cut]);
            let mut shed = || {
                assert_eq!(tags_of_next_batch(&mut framer), None);
                let frame = framer.shed().unwrap().next().unwrap();
                (frame.tag, frame.is_dropped)
            };
            assert_eq!([shed(), shed()], [(b'P', false), (b'B', true)]);
            framer.push(&bytes[cut..]);
            assert_eq!(tags_of_next_batch(&mut framer).unwrap(), "S");
        }
    }

    #[test]
    fn copy_data_of_any_length_is_passed_on_while_it_arrives() {
        let data = Vec::from_iter((0..MAX_FRAME_BYTES + 9).map(|place| (place % 251) as u8));
        let bytes = [frame(b'E', b""), frame(b'd', &data), frame(b'c', b"")].concat();
        let (mut framer, mut frames) = (Framer::default(), Vec::new());
        for piece in bytes.chunks(30_000) {
            framer.push(piece);
            frames.extend(std::iter::from_fn(|| framer.take_batch().unwrap()).flatten());
        }
        assert!(framer.held_bytes() < 2 * FULL_BATCH_BYTES);
        let [first, parts @ .., last] = &frames[..] else {
            panic!("there are too few frames");
        };
        assert_eq!((first.tag, last.tag), (b'E', b'c'));
        assert!(parts.iter().all(|part| part.tag == b'd'));
        assert!(parts.iter().flat_map(|part| &part.body[..]).eq(&data));
    }

    #[test]
    fn an_impossible_header_is_refused_before_its_body_comes() {
        for header in [
            b"Q\x7f\xff\xff\xff",
            b"Q\0\0\0\x03",
            b"S\0\x01\0\0",
            b"GET /",
        ] {
            let mut framer = Framer::default();
            framer.push(header);
            assert!(framer.take_batch().is_err());
        }
    }

    proptest! {
        #[test]
        fn no_body_makes_decoding_panic(
            tag in prop::sample::select(b"QPBDECHSXdcfF".to_vec()),
            body in prop::collection::vec(prop::sample::select(vec![0, 0, 0, 1, 2, b'S', 255]), 0..40),
        ) {
            let _ = Request::decode(&Frame::new(tag, body));
        }
    }
}
