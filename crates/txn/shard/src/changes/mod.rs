//! Serves a shard's committed changes, in the order of their commits, as far as it has resolved.
//!
//! The store has every change above the horizon, but by row. So the first reader starts a
//! [tail](crate::machine::tail), which keeps new changes in memory in the order that readers want.
//! A reader that is behind the tail has the store walked once, and sorted into a `backlog`. For as long as
//! it stays behind, what the tail is about to evict is added to that, as `overflow`.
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
mod overflow;
mod page;
mod positions;
mod read;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Instant, Signal, Timestamp};
use protocol::changes::Cursor;

use self::backlog::Backlogs;
use self::positions::Positions;
use crate::leader::Leader;
use crate::machine::Command;
use crate::machine::tail::Tail;
use crate::replica::Replica;

/// A tail that could not serve its last reader is kept this long after that reader's last request.
/// A reader of the tail is expected back within as long.
const TAIL_GRACE: Duration = Duration::from_secs(60);
/// A reader that is behind the tail is expected back within this. A slow one may take minutes over a page
/// from each shard.
const BACKLOG_GRACE: Duration = Duration::from_secs(600);
const REMIND_EVERY: Duration = Duration::from_secs(2);
/// A follower's tail is this many times shorter than a leader's.
const FOLLOWERS_SHARE: usize = 2;

/// What one replica keeps for those who read its changes.
#[derive(Default)]
pub struct Readers {
    /// When the last request came, and how far it had read.
    last: Cell<(Instant, Timestamp)>,
    next_reminder: Cell<Instant>,
    positions: Positions,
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
    /// Notes where the reader that asked `from` one place will go on.
    fn expect_reader(&self, from: &Cursor, next: &Cursor) {
        let tail_start = self.state.borrow().tail.as_ref().map(Tail::start);
        let grace = match tail_start.is_some_and(|it| it < next.commit) {
            true => TAIL_GRACE,
            false => BACKLOG_GRACE,
        };
        (self.readers.positions).advance(from, next, self.node.host.now() + grace);
    }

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
        self.readers.positions.expire(self.node.host.now());
        self.tidy_backlogs();
        let feeds_a_backlog =
            (self.tail_extent()).is_some_and(|it| self.readers.backlogs.reach(it));
        let ((asked_at, position), mut state) = (self.readers.last.get(), self.state.borrow_mut());
        let (horizon, is_idle) = (
            state.bounds.horizon,
            self.node.host.now() - asked_at > TAIL_GRACE,
        );
        state.tail.take_if(|tail| {
            tail.forget(horizon);
            is_idle && !feeds_a_backlog && position < horizon.max(tail.start())
        });
    }
}
