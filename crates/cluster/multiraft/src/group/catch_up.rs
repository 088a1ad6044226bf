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
use std::mem;
use std::rc::{Rc, Weak};

use base::NodeId;
use rpc::Link;

use super::{Group, MAX_APPENDS_IN_FLIGHT};
use crate::context::Context;
use crate::message::{Body, Envelope};

/// How many appends may wait for the throttle. Any more are lost.
const MAX_WAITING_APPENDS: usize = 2 * MAX_APPENDS_IN_FLIGHT;
/// A learner keeps up if it gets the whole log, as it stood at some moment, within this long.
const LAP_TICKS: u32 = 10;

/// Appends for one learner. A task sends them for as long as there are any, and this is not dropped.
#[derive(Default)]
pub struct CatchUpQueue(Rc<RefCell<Queue>>);

#[derive(Default)]
struct Queue {
    waiting: VecDeque<CatchUpAppend>,
    has_task: bool,
    /// How much may yet be sent without a turn at the throttle.
    allowance_bytes: usize,
}

struct CatchUpAppend {
    /// The index of the entry before its first.
    after: u64,
    bytes: usize,
    envelope: Envelope,
}

impl CatchUpQueue {
    pub fn allow(&mut self, bytes: usize) {
        self.0.borrow_mut().allowance_bytes += bytes;
    }
}

impl Queue {
    fn add(&mut self, append: CatchUpAppend) {
        self.waiting.retain(|it| it.after < append.after);
        if self.waiting.len() < MAX_WAITING_APPENDS {
            self.waiting.push_back(append);
        }
    }

    /// The next to send, and how much of it the allowance does not cover. So an append that is
    /// replaced or lost has spent none.
    fn next(&mut self) -> Option<(Envelope, usize)> {
        self.has_task = !self.waiting.is_empty();
        let append = self.waiting.pop_front()?;
        let covered = append.bytes.min(self.allowance_bytes);
        self.allowance_bytes -= covered;
        Some((append.envelope, append.bytes - covered))
    }
}

/// A follower's pursuit of the end of the log, in laps.
#[derive(Default)]
pub struct Chase {
    /// Where the log ended when this lap began.
    finish: Option<u64>,
    ticks: u32,
    was_last_lap_quick: bool,
    /// It has been sent throttled appends, and has run no quick lap since.
    is_from_afar: bool,
}

impl Chase {
    pub fn tick(&mut self, matched: u64, last_index: u64) {
        self.ticks = self.ticks.saturating_add(1);
        if self.finish.is_none_or(|finish| matched >= finish) {
            let is_quick = self.finish.is_some() && self.ticks <= LAP_TICKS;
            *self = Self {
                finish: Some(last_index),
                ticks: 0,
                was_last_lap_quick: is_quick,
                is_from_afar: self.is_from_afar && !is_quick,
            };
        }
    }

    pub fn is_from_afar(&self) -> bool {
        self.is_from_afar
    }

    pub fn is_keeping_up(&self) -> bool {
        self.was_last_lap_quick && self.ticks <= LAP_TICKS
    }
}

impl Group {
    pub(super) fn send_append(&mut self, learner: NodeId, after: u64, bytes: usize, body: Body) {
        let envelope = self.envelope(body);
        let Some(follower) =
            (self.leader_state.as_mut()).and_then(|it| it.followers.get_mut(&learner))
        else {
            return;
        };
        follower.chase.is_from_afar = !follower.chase.is_keeping_up();
        let mut queue = follower.catch_up_queue.0.borrow_mut();
        queue.add(CatchUpAppend {
            after,
            bytes,
            envelope,
        });
        if !mem::replace(&mut queue.has_task, true) {
            let link = self.context.links.bulk_to(&self.peers[&learner].address);
            let task = catch_up(
                self.context.clone(),
                link.direct(),
                Rc::downgrade(&follower.catch_up_queue.0),
            );
            self.context.host.spawn(task);
        }
    }
}

async fn catch_up(context: Rc<Context>, link: Link, queue: Weak<RefCell<Queue>>) {
    let next = || queue.upgrade()?.borrow_mut().next();
    while let Some((envelope, owed_bytes)) = next() {
        if owed_bytes > 0 {
            context.throttle(owed_bytes).await;
        }
        link.send(&envelope);
    }
}

#[cfg(test)]
mod tests {
    use base::{BootId, GroupId};

    use super::*;
    use crate::message::Nonce;

    #[test]
    fn an_append_that_is_replaced_while_it_waits_spends_none_of_the_allowance() {
        let append = |after| {
            let (group, from) = (GroupId(16), NodeId(1));
            let body = Body::Question(BootId(1), Nonce(1), None);
            let (bytes, envelope) = (100, Envelope { group, from, body });
            CatchUpAppend {
                after,
                bytes,
                envelope,
            }
        };
        let mut catch_up_queue = CatchUpQueue::default();
        catch_up_queue.allow(150);
        let mut queue = catch_up_queue.0.borrow_mut();
        for after in [7, 8, 7, 8] {
            queue.add(append(after));
        }
        let owed = std::iter::from_fn(|| Some(queue.next()?.1));
        assert_eq!(Vec::from_iter(owed), [0, 50]);
    }
}
