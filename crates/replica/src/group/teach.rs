//! Bringing a learner up to date without slowing anyone else.
//!
//! Its entries are a copy like any other: they wait their turn at the node's throttle, and travel
//! on the bulk link. It becomes a voter only when it keeps up even so.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use base::{LocalFuture, NodeId};

use super::{Group, MAX_APPENDS_IN_FLIGHT};
use crate::message::{Body, Envelope};

/// How many appends may wait for the throttle. Any more are lost.
const MAX_WAITING_LESSONS: usize = 2 * MAX_APPENDS_IN_FLIGHT;
/// A learner keeps up if it gets the whole log, as it stood at some moment, within this long.
const LAP_TICKS: u32 = 10;

/// Appends for one learner, each with its turn. A task sends them for as long as there are any.
#[derive(Default)]
pub struct Lessons(Rc<RefCell<Option<VecDeque<Lesson>>>>);

type Lesson = (LocalFuture<'static, ()>, Envelope);

/// A follower's pursuit of the end of the log, in laps.
#[derive(Default)]
pub struct Chase {
    /// Where the log ended when this lap began.
    finish: Option<u64>,
    ticks: u32,
    was_last_lap_quick: bool,
}

impl Chase {
    pub fn tick(&mut self, matched: u64, last_index: u64) {
        self.ticks = self.ticks.saturating_add(1);
        if self.finish.is_none_or(|finish| matched >= finish) {
            *self = Self {
                finish: Some(last_index),
                ticks: 0,
                was_last_lap_quick: self.finish.is_some() && self.ticks <= LAP_TICKS,
            };
        }
    }

    pub fn is_keeping_up(&self) -> bool {
        self.was_last_lap_quick && self.ticks <= LAP_TICKS
    }
}

impl Group {
    pub(super) fn send_lesson(&self, learner: NodeId, bytes: usize, body: Body) {
        let Some(follower) = (self.office.as_ref()).and_then(|it| it.followers.get(&learner))
        else {
            return;
        };
        let mut waiting = follower.lessons.0.borrow_mut();
        if waiting.is_none() {
            let lessons = follower.lessons.0.clone();
            let link = self.context.links.bulk_to(&self.peers[&learner].address);
            self.context.host.spawn(async move {
                let next = || lessons.borrow_mut().as_mut()?.pop_front();
                while let Some((turn, envelope)) = next() {
                    turn.await;
                    link.send(&envelope);
                }
                lessons.take();
            });
        }
        let waiting = waiting.get_or_insert_default();
        if waiting.len() < MAX_WAITING_LESSONS {
            waiting.push_back((self.context.throttle.admit(bytes), self.envelope(body)));
        }
    }
}
