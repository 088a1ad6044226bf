//! Parcels waiting for one connection, gathered into frames.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;

use base::network::Outgoing;
use base::{ClusterId, Host, Limits, Phase, Signal};

use crate::CallError;
use crate::frame::{self, Body, HEADER_BYTES, Label};
use crate::pacer::Pacer;

/// A frame takes no more parcels once it is this fraction of the largest: 256 KiB.
const FULL_FRAMES_IN_LARGEST: usize = 256;
/// With this much unsent, further parcels are refused.
const MAX_QUEUED_BYTES: usize = 128 << 20;
const NEW_FRAME_BYTES: usize = 2 << 10;

pub struct Outbox {
    limits: Limits,
    frames: RefCell<VecDeque<Vec<u8>>>,
    queued_bytes: Cell<usize>,
    filled: Signal,
}

impl Outbox {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            frames: RefCell::default(),
            queued_bytes: Cell::default(),
            filled: Signal::default(),
        }
    }

    pub fn push(&self, label: Label, body: &impl Body) -> Result<(), CallError> {
        if self.queued_bytes.get() > MAX_QUEUED_BYTES {
            return Err(CallError::Overloaded);
        }
        let mut frames = self.frames.borrow_mut();
        let full_bytes = self.limits.frame_bytes / FULL_FRAMES_IN_LARGEST;
        if frames.back().is_none_or(|f| f.len() >= full_bytes) {
            let mut frame = Vec::with_capacity(NEW_FRAME_BYTES);
            frame.resize(HEADER_BYTES, 0);
            frames.push_back(frame);
        }
        let frame = frames.back_mut().expect("there is a frame with room");
        let before = frame.len();
        frame::append(frame, label, body);
        // Whether a parcel fits must not depend on what happens to be ahead of it.
        if frame.len() - before > self.limits.frame_bytes - full_bytes {
            frame.truncate(before);
            frame.shrink_to_fit();
            return Err(CallError::TooLarge);
        }
        self.queued_bytes.update(|sum| sum + frame.len() - before);
        self.filled.notify();
        Ok(())
    }

    pub fn clear(&self) {
        self.frames.borrow_mut().clear();
        self.queued_bytes.set(0);
    }

    /// Sends frames as they fill, until the connection fails.
    pub async fn pour_into(
        &self,
        mut connection: Box<dyn Outgoing>,
        host: &Host,
        cluster: &Cell<Option<ClusterId>>,
        pacer: Option<&Pacer>,
    ) -> io::Result<()> {
        loop {
            let is_filled = || !self.frames.borrow().is_empty();
            self.filled.wait_until(is_filled).await;
            if let Some(pacer) = pacer {
                pacer.await_slot(host).await;
            }
            host.end_of_turn(Phase::Send).await;
            for mut frame in self.frames.take() {
                frame::seal(&mut frame, cluster.get());
                connection.send(&frame).await?;
                let sent = frame.len() - HEADER_BYTES;
                self.queued_bytes.update(|sum| sum - sent);
            }
        }
    }
}
