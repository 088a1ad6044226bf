//! Lets numbered transactions that add to busy ordinary rows share one turn at them, as a *wave*.
//!
//! Each must draw under its rows' locks, and commit in the order of its numbers. One at a time, each would
//! hold a row for two durable rounds. Instead a [proxy](crate::blind::proxies) [locks the rows](queue), and then draws for all
//! that are waiting. These *members* prepare side by side, in escrows that the proxy's locks keep to them.
//! They then ask for their decisions together, by rank.
//!
//! ```text
//! proxy    wait for one row | take the others | draw, and prepare |                      | abort
//! members  wait for numbers                           | prepare   | decide: 0, 1, 2, ... |
//! ```
//!
//! Each names some of the others in its decision, so that the oracle [aborts any that is overtaken](commit_machine::Neighbours).
//! Each has a commit of its own, and may fail alone. Its locks on rows that the proxy lacks are backdated as usual.

pub(crate) mod crowds;
pub(crate) mod queue;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Instant, SharedCell, Signal, SlotRange, TxnId};
use commit_machine::Loan;
use oracle::Ticket;

use self::crowds::SharedCrowds;
use self::queue::WaveQueue;
use crate::draws::DrawQueue;
use crate::write_set::{Rank, WriteSet};

/// How long a row stays crowded, beyond the time for [two turns](Waves::allow_for_turns).
const CROWD_TIME: Duration = Duration::from_millis(200);
/// Across regions, timeouts are longer by this many [crossings](oracle::Client::crossing_time).
/// A wave makes four: to lock, to draw, to prepare and to decide.
pub(crate) const CROSSINGS: u32 = 4;
/// A turn that took longer was held up by some long transaction, and says nothing of the next.
const MAX_USUAL_TURN: Duration = Duration::from_millis(500);

/// Those of one commit queue. Only a coordinator's first has any, since a turn costs the same however few share it.
#[derive(Default)]
pub struct Waves {
    pub(crate) queue: SharedCell<WaveQueue>,
    /// That of the coordinator's first commit queue, unless this is it.
    first: SharedCell<Option<DrawQueue>>,
    /// Whether a task is starting waves for the queue.
    pub(crate) is_led: Cell<bool>,
    /// How long the last wave took, from asking for its anchor to its decisions. It includes other coordinators' turns.
    last_turn: Cell<Duration>,
    running: SharedCell<HashMap<TxnId, Rc<Wave>>>,
}

pub(crate) struct Wave {
    members: SharedCell<Vec<Member>>,
    changed: Signal,
}

/// Lets a member ask for its commit, relying on the proxy's loan. With `None` it must give up.
type Proceed = Box<dyn FnOnce(Option<&Loan>)>;

pub(crate) enum Member {
    Expected,
    Prepared(Ticket, Proceed),
    Deciding,
    Gone,
}

impl Waves {
    pub fn crowds(&self) -> SharedCrowds {
        self.queue.borrow().crowds.clone()
    }

    /// Leaves all waves to the commit queue that has `draws` and `crowds`.
    pub fn leave_to(&self, draws: DrawQueue, crowds: SharedCrowds) {
        self.first.replace(Some(draws));
        self.queue.borrow_mut().crowds = crowds;
    }

    /// Where to send whatever concerns a wave, unless that is here.
    pub fn elsewhere(&self) -> Option<DrawQueue> {
        self.first.borrow().clone()
    }

    /// `time`, and as long again as two turns take.
    pub(crate) fn allow_for_turns(&self, time: Duration, oracle: &oracle::Client) -> Duration {
        time + CROSSINGS * oracle.crossing_time() + 2 * self.last_turn.get()
    }

    pub(crate) fn note_turn(&self, time: Duration) {
        self.last_turn.set(time.min(MAX_USUAL_TURN));
    }

    pub(crate) fn crowd_time(&self, oracle: &oracle::Client) -> Duration {
        self.allow_for_turns(CROWD_TIME, oracle)
    }

    /// Notes that the shard with `slots` would not backdate the locks of `write_set`.
    pub fn note_refusal(
        &self,
        write_set: &WriteSet,
        slots: SlotRange,
        now: Instant,
        oracle: &oracle::Client,
    ) {
        let rows = write_set.added_rows().into_iter();
        let rows = rows.filter(|it| slots.contains(it.slot()));
        (self.crowds().lock()).note_refusal(rows, now, self.crowd_time(oracle));
    }

    pub(crate) fn begin(&self, proxy: TxnId, members: usize) -> Rc<Wave> {
        let wave = Rc::new(Wave {
            members: SharedCell::new((0..members).map(|_| Member::Expected).collect()),
            changed: Signal::default(),
        });
        self.running.borrow_mut().insert(proxy, wave.clone());
        wave
    }

    pub(crate) fn end(&self, proxy: TxnId) {
        self.running.borrow_mut().remove(&proxy);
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

    /// How many members have neither prepared nor left.
    pub(crate) fn expected(&self) -> usize {
        let members = self.members.borrow();
        (members.iter().filter(|it| matches!(it, Member::Expected))).count()
    }

    pub(crate) async fn until_none_is(&self, is_awaited: fn(&Member) -> bool) {
        (self
            .changed
            .wait_until(|| !self.members.borrow().iter().any(is_awaited)))
        .await;
    }

    /// Lets the members that have prepared proceed, on the loan of a proxy that has. The others are too late.
    pub(crate) fn proceed(&self, loan: Option<Loan>) {
        let (count, mut tickets, mut prepared) = (self.members.borrow().len(), vec![], vec![]);
        for place in 0..count {
            if let Member::Prepared(ticket, proceed) = self.replace(place, Member::Gone) {
                self.replace(place, Member::Deciding);
                tickets.push(ticket);
                prepared.push(proceed);
            }
        }
        for (place, proceed) in prepared.into_iter().enumerate() {
            proceed(
                loan.as_ref()
                    .map(|it| it.for_member(&tickets, place))
                    .as_ref(),
            );
        }
    }
}
