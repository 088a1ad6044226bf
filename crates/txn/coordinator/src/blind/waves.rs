//! Lets numbered transactions that all add to one ordinary row share a turn at it, as a *wave*.
//!
//! Each must draw under the row's lock, and commit in the order of its numbers. One at a time, each would
//! hold the row for two durable rounds. Instead a [proxy](super::proxies) queues for the row, and then draws for all
//! that are waiting. These *members* prepare side by side, in an escrow that the proxy's lock keeps to them.
//! They then ask for their decisions together, by rank.
//!
//! ```text
//! proxy    wait for the lock | draw, and prepare |                          | abort
//! members  wait for numbers          | prepare   | decide: 0, 1, 2, ...     |
//! ```
//!
//! Each names the earlier members as its watchers, so the oracle aborts any that it overtakes. Each has a commit
//! of its own, and may fail alone. Its other locks are backdated as usual.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Instant, Key, SharedCell, Signal, SlotRange, TxnId};
use commit_machine::Loan;
use oracle::Ticket;

use super::{AddedRows, Rank, WriteSet};
use crate::draws::Job;

/// A row is crowded once so many backdated additions to it have been refused within [`CROWD_TIME`],
/// or one has been refused twice. A crowd that has left the fast path makes few refusals.
const CROWD: u32 = 4;
/// It stays so for this long after a wave with several members.
const CROWD_TIME: Duration = Duration::from_millis(200);
/// Across regions, that and the wait for members are longer by this many [crossings](oracle::Client::crossing_time).
/// A wave makes four: to lock, to draw, to prepare and to decide.
pub(crate) const CROSSINGS: u32 = 4;
const MAX_COUNTED: usize = 1024;
/// Those of one commit queue.
#[derive(Default)]
pub struct Waves {
    refusals: SharedCell<HashMap<Key, u32>>,
    counted_until: Cell<Instant>,
    /// Until when each row counts as crowded.
    pub(super) crowded: SharedCell<HashMap<Key, Instant>>,
    /// Those who wait for the next wave at some crowded rows.
    pub(super) waiting: SharedCell<HashMap<AddedRows, Vec<Job>>>,
    pub(super) running: SharedCell<HashMap<TxnId, Rc<Wave>>>,
}

pub(super) struct Wave {
    pub(super) members: SharedCell<Vec<Member>>,
    pub(super) changed: Signal,
}

/// Lets a member ask for its commit, relying on the proxy's loan. With `None` it must give up.
type Proceed = Box<dyn FnOnce(Option<&Loan>)>;

pub(super) enum Member {
    Expected,
    Prepared(Ticket, Proceed),
    Deciding,
    Gone,
}

pub(crate) fn crowd_time(oracle: &oracle::Client) -> Duration {
    CROWD_TIME + CROSSINGS * oracle.crossing_time()
}

impl Waves {
    /// Notes that the shard with `slots` would not backdate the locks of `write_set`.
    pub fn note_refusal(
        &self,
        write_set: &WriteSet,
        slots: SlotRange,
        now: Instant,
        oracle: &oracle::Client,
    ) {
        let until = now + crowd_time(oracle);
        let (refusals, crowded) = (
            &mut *self.refusals.borrow_mut(),
            &mut *self.crowded.borrow_mut(),
        );
        if now >= self.counted_until.get() || refusals.len() >= MAX_COUNTED {
            refusals.clear();
            crowded.retain(|_, until| *until > now);
            self.counted_until.set(until);
        }
        let mut rows = write_set.added_rows();
        rows.retain(|it| slots.contains(it.slot()));
        // A row that is known to be crowded explains the refusal. If the others were blamed too, the
        // transaction would get a wave to itself, which across regions holds the row for long.
        let is_crowded = |row: &Key| crowded.get(row).is_some_and(|until| *until > now);
        if !oracle.crossing_time().is_zero() && rows.iter().any(is_crowded) {
            rows.retain(|it| is_crowded(it));
        }
        for row in rows {
            let count = refusals.entry(row.clone()).or_default();
            *count += 1;
            if *count >= CROWD || write_set.has_redrawn {
                crowded.insert(row, until);
            }
        }
    }

    /// Calls `proceed` once it is the turn of a member that has prepared.
    pub fn note_prepared(&self, rank: Rank, ticket: Ticket, proceed: Proceed) {
        let wave = self.running.borrow().get(&rank.wave).cloned();
        let is_expected =
            |it: &Rc<Wave>| matches!(it.members.borrow()[rank.place], Member::Expected);
        match wave.filter(is_expected) {
            Some(wave) => drop(wave.replace(rank.place, Member::Prepared(ticket, proceed))),
            None => proceed(None),
        }
    }

    pub fn note_ended(&self, rank: Rank) {
        if let Some(wave) = self.running.borrow().get(&rank.wave) {
            wave.replace(rank.place, Member::Gone);
        }
    }
}

impl Wave {
    fn replace(&self, place: usize, member: Member) -> Member {
        self.changed.notify();
        std::mem::replace(&mut self.members.borrow_mut()[place], member)
    }

    pub(super) async fn until_none_is(&self, is_awaited: fn(&Member) -> bool) {
        (self
            .changed
            .wait_until(|| !self.members.borrow().iter().any(is_awaited)))
        .await;
    }

    /// Lets the members that have prepared proceed, on the loan of a proxy that has. The others are too late.
    pub(super) fn proceed(&self, mut loan: Option<Loan>) {
        let count = self.members.borrow().len();
        for place in 0..count {
            if let Member::Prepared(ticket, proceed) = self.replace(place, Member::Gone) {
                self.replace(place, Member::Deciding);
                proceed(loan.as_ref());
                loan.iter_mut().for_each(|it| it.order_after(ticket));
            }
        }
    }
}
