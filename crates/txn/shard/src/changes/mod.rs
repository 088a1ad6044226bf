//! Serves a shard's committed changes, in the order of their commits, as far as it has resolved.
//!
//! The store has every change above the horizon, but by row. So the first reader starts a
//! [tail](crate::machine::tail), which keeps new changes in memory in the order that readers want.
//! A reader that is behind the tail has the store walked once, and sorted into a `backlog`.
//!
//! ```text
//! horizon ........ reader |---- backlog ----|------ tail ------| resolved
//!                           this node's disk       memory
//! ```
//!
//! Both are caches of one replica. Followers keep shorter tails, so that a new leader seldom needs a backlog.
//! TiKV's incremental scan and CockroachDB's catch-up scan do the same, but leave the sorting to the reader.

mod backlog;
mod earliest;
mod page;
mod read;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Instant, Signal, Timestamp};

use self::backlog::Backlogs;
use crate::leader::Leader;
use crate::machine::Command;
use crate::replica::Replica;

/// A tail that could not serve its last reader is kept this long after that reader's last request.
const TAIL_GRACE: Duration = Duration::from_secs(60);
const REMIND_EVERY: Duration = Duration::from_secs(2);
/// A follower's tail is this many times shorter than a leader's.
const FOLLOWERS_SHARE: usize = 2;

/// What one replica keeps for those who read its changes.
#[derive(Default)]
pub struct Readers {
    /// When the last request came, and how far it had read.
    last: Cell<(Instant, Timestamp)>,
    next_reminder: Cell<Instant>,
    backlogs: Backlogs,
    /// The shard has resolved more, or a backlog is ready.
    progressed: Signal,
}

impl Readers {
    /// Notes a request, and now and then tells the followers that there are readers.
    fn note(&self, leader: &Leader, position: Timestamp) {
        let now = leader.node.host.now();
        self.last.set((now, position));
        if self.next_reminder.get() <= now {
            self.next_reminder.set(now + REMIND_EVERY);
            drop(leader.log(&Command::KeepTail));
        }
    }

    pub fn wake(&self) {
        self.progressed.notify();
    }
}

impl Replica {
    /// Keeps a tail, if this replica follows a leader that has asked for that.
    pub fn follow_readers(&self) {
        if std::mem::take(&mut self.state.borrow_mut().is_tail_wanted) && self.leader().is_none() {
            self.start_tail(self.node.settings.max_tail_bytes / FOLLOWERS_SHARE);
            self.readers
                .last
                .set((self.node.host.now(), Timestamp::ZERO));
        }
    }

    /// Lets go of what no reader is likely to come back for.
    pub fn tidy_changes(self: &Rc<Self>) {
        self.tidy_backlogs();
        let ((asked_at, position), mut state) = (self.readers.last.get(), self.state.borrow_mut());
        let (horizon, is_idle) = (
            state.bounds.horizon,
            self.node.host.now() - asked_at > TAIL_GRACE,
        );
        state.tail.take_if(|tail| {
            tail.forget(horizon);
            is_idle && position < horizon.max(tail.start())
        });
    }
}
