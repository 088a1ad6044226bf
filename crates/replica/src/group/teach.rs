//! Bringing a learner up to date without slowing anyone else.
//!
//! Its entries travel on the bulk link, and wait their turn at the node's throttle like any other
//! copy. But as many bytes as the log grows by go at once, as they would to a voter. So a learner
//! gains on the log at the throttle's rate, however fast the group is written.
//!
//! A leader sends again what goes unanswered, and waiting makes that likely. So only a learner's next
//! append has a place at the throttle, and one that is sent again replaces those that it repeats.
//! Otherwise repeats would book the throttle far ahead, and no copy would ever end.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use base::NodeId;

use super::{Group, MAX_APPENDS_IN_FLIGHT};
use crate::message::{Body, Envelope};

/// How many appends may wait for the throttle. Any more are lost.
const MAX_WAITING_LESSONS: usize = 2 * MAX_APPENDS_IN_FLIGHT;
/// A learner keeps up if it gets the whole log, as it stood at some moment, within this long.
const LAP_TICKS: u32 = 10;

#[derive(Default)]
pub struct Lessons {
    /// Appends for one learner. A task sends them for as long as there are any.
    waiting: Rc<RefCell<Option<VecDeque<Lesson>>>>,
    /// How much may yet be sent without a turn at the throttle.
    allowance_bytes: usize,
}

struct Lesson {
    /// The index of the entry before its first.
    after: u64,
    /// How much of it must have a turn at the throttle.
    owed_bytes: usize,
    envelope: Envelope,
}

impl Lessons {
    pub fn allow(&mut self, bytes: usize) {
        self.allowance_bytes += bytes;
    }

    /// Returns how many of `bytes` the allowance does not cover.
    fn spend(&mut self, bytes: usize) -> usize {
        let covered = bytes.min(self.allowance_bytes);
        self.allowance_bytes -= covered;
        bytes - covered
    }
}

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
    pub(super) fn send_lesson(&mut self, learner: NodeId, after: u64, bytes: usize, body: Body) {
        let envelope = self.envelope(body);
        let Some(follower) = (self.office.as_mut()).and_then(|it| it.followers.get_mut(&learner))
        else {
            return;
        };
        let owed_bytes = follower.lessons.spend(bytes);
        let mut waiting = follower.lessons.waiting.borrow_mut();
        if waiting.is_none() {
            let lessons = follower.lessons.waiting.clone();
            let link = self
                .context
                .links
                .bulk_to(&self.peers[&learner].address)
                .direct();
            let context = self.context.clone();
            self.context.host.spawn(async move {
                let next = || lessons.borrow_mut().as_mut()?.pop_front();
                while let Some(lesson) = next() {
                    if lesson.owed_bytes > 0 {
                        context.throttle.admit(lesson.owed_bytes).await;
                    }
                    link.send(&lesson.envelope);
                }
                lessons.take();
            });
        }
        let waiting = waiting.get_or_insert_default();
        waiting.retain(|lesson| lesson.after < after);
        if waiting.len() < MAX_WAITING_LESSONS {
            waiting.push_back(Lesson {
                after,
                owed_bytes,
                envelope,
            });
        }
    }
}
