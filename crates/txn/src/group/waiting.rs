//! The blind transactions that wait for a coordinator's next group, and the rows known to need one.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use base::{HashSet, Instant, Key, Signal, Timestamp};
use tokio::sync::oneshot;

use crate::{Blind, BlindError};

/// A group takes no more members once it changes this many rows.
const MAX_GROUP_CHANGES: usize = 4096;
/// A row stays hot for between one and two of these after it was last fought over.
const COOLING: Duration = Duration::from_millis(200);
/// The most rows that turn hot in that time. Others are found locked, and grouped a round later.
const MAX_HOT_ROWS: usize = 4096;

#[derive(Default)]
pub struct Waiting {
    /// At most one for each connection.
    members: RefCell<VecDeque<Member>>,
    joined: Signal,
    /// The rows that turned hot in this period, and in the one before.
    hot: RefCell<[HashSet<Key>; 2]>,
    next_cooling: Cell<Instant>,
}

pub struct Member {
    pub blind: Blind,
    /// From then on it is not put back.
    deadline: Instant,
    outcome: oneshot::Sender<Result<Timestamp, BlindError>>,
}

impl Member {
    pub fn answer(self, outcome: Result<Timestamp, BlindError>) {
        let _client_has_left = self.outcome.send(outcome);
    }

    pub fn give_up(self) {
        self.answer(Err(BlindError::NeedsSnapshot));
    }
}

impl Waiting {
    pub async fn join(&self, blind: Blind, deadline: Instant) -> Result<Timestamp, BlindError> {
        base::rare!("txn: a blind transaction joins a group");
        let (outcome, answered) = oneshot::channel();
        (self.members.borrow_mut()).push_back(Member {
            blind,
            deadline,
            outcome,
        });
        self.joined.notify();
        answered.await.unwrap_or(Err(BlindError::OutcomeUnknown))
    }

    pub async fn anybody(&self) {
        self.joined
            .wait_until(|| !self.members.borrow().is_empty())
            .await;
    }

    pub fn take_group(&self) -> Vec<Member> {
        let (mut members, mut changes) = (self.members.borrow_mut(), 0);
        let has_room = |member: &&Member| {
            changes += member.blind.keys().count();
            changes <= MAX_GROUP_CHANGES
        };
        let count = members.iter().take_while(has_room).count();
        members.drain(..count).collect()
    }

    /// Makes members that have left no trace the first of the next group.
    pub fn put_back(&self, members: Vec<Member>, now: Instant) {
        for member in members.into_iter().rev() {
            if now < member.deadline {
                base::rare!("txn: a member waits for the next group");
                self.members.borrow_mut().push_front(member);
                self.joined.notify();
            } else {
                member.give_up();
            }
        }
    }

    pub fn heat(&self, key: &Key) {
        let [recent, _] = &mut *self.hot.borrow_mut();
        if recent.len() < MAX_HOT_ROWS {
            recent.insert(key.clone());
        }
    }

    pub fn is_hot<'a>(&self, mut keys: impl Iterator<Item = &'a Key>, now: Instant) -> bool {
        let [recent, older] = &mut *self.hot.borrow_mut();
        if now >= self.next_cooling.get() {
            self.next_cooling.set(now + COOLING);
            *older = std::mem::take(recent);
        }
        keys.any(|key| recent.contains(key) || older.contains(key))
    }
}
