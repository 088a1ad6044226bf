//! Parcels waiting for one connection, gathered into frames.
//!
//! Wide replies wait apart, and go one at a time between the other frames. So however many want a
//! wide row, the rest wait for one copy of it at most, and are never refused on its account. While
//! more wait, each is followed by a rest, so that the peer's thread has time for its other work.
//!
//! Long replies, such as the pages of scans, also wait apart and have a bound of their own. They need no rests,
//! but short parcels overtake them, and are never refused on their account.
//!
//! A frame bears the generation in which its parcels were queued, so none gets past a fence by waiting here.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use base::network::Outgoing;
use base::{Generation, Instant, Limits, Phase, SharedCell, Signal};
use futures_lite::future::or;

use crate::frame::{self, Body, HEADER_BYTES, Label};
use crate::wire::Endpoint;
use crate::{CallError, LatestGeneration};

/// A frame takes no more parcels once it is this fraction of the largest: 256 KiB.
pub const FULL_FRAMES_IN_LARGEST: usize = 256;
/// With this much unsent, further parcels are refused.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// A large request waits while more than this fraction of the largest frame is unsent: 1 MiB.
const BACKLOGS_IN_LARGEST: usize = 64;
/// A wide reply that calls for a longer rest was held up by something other than its width.
const MAX_REST: Duration = Duration::from_millis(200);
/// A new frame has room for twice what the last one held, within these bounds. To grow is to be copied.
const NEW_FRAME_BYTES: RangeInclusive<usize> = 2 << 10..=64 << 10;
/// A reply is wide if it is longer than this, which is more than a page of ordinary rows.
pub const WIDE_BYTES: usize = 2 << 20;
/// A reply is long if it is longer than this, and is not wide.
const LONG_BYTES: usize = 32 << 10;
/// With this much of long replies unsent, further ones are refused, and their callers ask again.
const MAX_LONG_BYTES: usize = 32 << 20;

/// Replies that are each a frame of their own.
#[derive(Default)]
struct Apart {
    frames: VecDeque<(Generation, Vec<u8>)>,
    bytes: usize,
}

impl Apart {
    fn pop(&mut self) -> Option<(Generation, Vec<u8>)> {
        (self.frames.pop_front()).inspect(|(_, frame)| self.bytes -= frame.len())
    }

    fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }
}

pub struct Outbox {
    limits: Limits,
    generation: LatestGeneration,
    frames: SharedCell<VecDeque<(Generation, Vec<u8>)>>,
    queued_bytes: Cell<usize>,
    last_frame_bytes: Cell<usize>,
    long_replies: SharedCell<Apart>,
    wide_replies: SharedCell<Apart>,
    /// The least time between two frames that carry relayed parcels. It takes the place of any other pacing.
    spacing: Cell<Duration>,
    filled: Signal,
    drained: Signal,
}

impl Outbox {
    pub fn new(limits: Limits, generation: LatestGeneration) -> Self {
        Self {
            limits,
            generation,
            frames: SharedCell::default(),
            queued_bytes: Cell::default(),
            last_frame_bytes: Cell::default(),
            long_replies: SharedCell::default(),
            wide_replies: SharedCell::default(),
            spacing: Cell::default(),
            filled: Signal::default(),
            drained: Signal::default(),
        }
    }

    pub fn push(&self, label: Label, body: &impl Body) -> Result<(), CallError> {
        if self.queued_bytes.get() > MAX_QUEUED_BYTES {
            return Err(CallError::Overloaded);
        }
        let mut frames = self.frames.borrow_mut();
        let full_bytes = self.limits.frame_bytes / FULL_FRAMES_IN_LARGEST;
        let generation = self.generation.get();
        if frames
            .back()
            .is_none_or(|(of, frame)| *of != generation || frame.len() >= full_bytes)
        {
            let (least, most) = NEW_FRAME_BYTES.into_inner();
            let mut frame =
                Vec::with_capacity((2 * self.last_frame_bytes.get()).clamp(least, most));
            frame.resize(HEADER_BYTES, 0);
            frames.push_back((generation, frame));
        }
        let (_, frame) = frames.back_mut().expect("there is a frame with room");
        let before = frame.len();
        frame::append(frame, label, body);
        // Whether a parcel fits must not depend on what happens to be ahead of it.
        if frame.len() - before > self.limits.frame_bytes - full_bytes {
            frame.truncate(before);
            frame.shrink_to_fit();
            return Err(CallError::TooLarge);
        }
        if matches!(label, Label::Reply(_)) && frame.len() - before > LONG_BYTES {
            let (mut queue, most_bytes) = match frame.len() - before > WIDE_BYTES {
                true => (self.wide_replies.borrow_mut(), MAX_QUEUED_BYTES),
                false => (self.long_replies.borrow_mut(), MAX_LONG_BYTES),
            };
            let earlier = frame[..before].to_vec();
            let mut own = std::mem::replace(frame, earlier);
            frames.pop_back_if(|_| before == HEADER_BYTES);
            if queue.bytes > most_bytes {
                return Err(CallError::Overloaded);
            }
            own.drain(HEADER_BYTES..before);
            queue.bytes += own.len();
            queue.frames.push_back((generation, own));
        } else {
            self.queued_bytes.update(|sum| sum + frame.len() - before);
        }
        self.filled.notify();
        Ok(())
    }

    pub fn set_spacing(&self, spacing: Duration) {
        self.spacing.set(spacing);
    }

    pub fn clear(&self) {
        self.frames.borrow_mut().clear();
        self.long_replies.take();
        self.wide_replies.take();
        self.queued_bytes.set(0);
        self.drained.notify();
    }

    pub async fn until_nearly_empty(&self) {
        let most_bytes = self.limits.frame_bytes / BACKLOGS_IN_LARGEST;
        let is_so = || self.queued_bytes.get() <= most_bytes;
        self.drained.wait_until(is_so).await;
    }

    /// Sends frames as they fill, until the connection fails.
    pub async fn pour_into(
        &self,
        mut connection: Box<dyn Outgoing>,
        endpoint: &Endpoint,
        await_slot: impl AsyncFn(Instant),
    ) -> io::Result<()> {
        let host = &endpoint.host;
        let (mut rests_until, mut last_sent) = (None, Instant::default());
        loop {
            let has_frames =
                || !self.frames.borrow().is_empty() || !self.long_replies.borrow().is_empty();
            let is_filled = || has_frames() || !self.wide_replies.borrow().is_empty();
            match rests_until {
                None => self.filled.wait_until(is_filled).await,
                Some(end) => or(self.filled.wait_until(has_frames), host.sleep_until(end)).await,
            }
            if self.spacing.get().is_zero() {
                await_slot(last_sent).await;
            } else if host.now() < last_sent + self.spacing.get() {
                host.sleep_until(last_sent + self.spacing.get()).await;
            }
            last_sent = host.now();
            host.end_of_turn(Phase::Send).await;
            for (generation, mut frame) in self.frames.take() {
                endpoint.seal(&mut frame, generation);
                connection.send(&frame).await?;
                let sent = frame.len() - HEADER_BYTES;
                self.last_frame_bytes.set(sent);
                self.queued_bytes.update(|sum| sum - sent);
                self.drained.notify();
            }
            self.send_long_replies(&mut *connection, endpoint).await?;
            rests_until.take_if(|end| host.now() >= *end);
            let wide = (rests_until.is_none()).then(|| self.wide_replies.borrow_mut().pop());
            if let Some((generation, mut frame)) = wide.flatten() {
                let began = host.now();
                endpoint.seal(&mut frame, generation);
                connection.send(&frame).await?;
                let (now, is_crowded) = (host.now(), !self.wide_replies.borrow().is_empty());
                rests_until = is_crowded.then(|| now + (2 * (now - began)).min(MAX_REST));
            }
        }
    }

    /// Sends as many as may go ahead of the next short parcels: about 1 MiB.
    async fn send_long_replies(
        &self,
        connection: &mut dyn Outgoing,
        endpoint: &Endpoint,
    ) -> io::Result<()> {
        let mut sent_bytes = 0;
        while sent_bytes < self.limits.frame_bytes / BACKLOGS_IN_LARGEST {
            let Some((generation, mut frame)) = self.long_replies.borrow_mut().pop() else {
                break;
            };
            endpoint.seal(&mut frame, generation);
            connection.send(&frame).await?;
            sent_bytes += frame.len();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Verbatim;

    #[test]
    fn pages_are_bounded_and_never_cause_a_small_reply_to_be_refused() {
        let outbox = Outbox::new(Limits::default(), LatestGeneration::default());
        let page = vec![0; 512 << 10];
        let is_taken = |id: &u64| outbox.push(Label::Reply(*id), &Verbatim(&page)).is_ok();
        assert_eq!((0..1000).filter(is_taken).count(), 64);
        assert_eq!(outbox.push(Label::Reply(1000), &()), Ok(()));
        assert!(outbox.queued_bytes.get() < 16);
    }

    #[test]
    fn wide_replies_neither_crowd_out_nor_go_ahead_of_a_small_one() {
        let (outbox, wide) = (
            Outbox::new(Limits::default(), LatestGeneration::default()),
            vec![0; 15 << 20],
        );
        let is_taken = |id: &u64| outbox.push(Label::Reply(*id), &Verbatim(&wide)).is_ok();
        assert_eq!((1..20).filter(is_taken).count(), 9);
        assert_eq!(outbox.push(Label::Reply(20), &()), Ok(()));
        let labels = |(generation, mut frame): (_, Vec<u8>)| {
            frame::seal(&mut frame, None, generation);
            Vec::from_iter(frame::labels(&frame))
        };
        let first = Vec::from_iter(outbox.frames.take().into_iter().flat_map(labels));
        assert_eq!(first, [Label::Reply(20)]);
        let later = outbox
            .wide_replies
            .take()
            .frames
            .into_iter()
            .flat_map(labels);
        assert!(later.eq((1..10).map(Label::Reply)));
    }
}
