//! The record of one write set that is being committed by [fused requests](super::fused).

use std::rc::Rc;
use std::time::Duration;

use base::{Instant, SlotRange, TxnId};
use bytes::Bytes;
use commit_machine::{Action, Commit, Event, Premises, Promise, Terms};
use oracle::Ticket;
use protocol::{MAX_MARKED_ROWS, Prepared, Progress, Route, Written};
use rpc::Link;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::proxies::{Delegated, Proxies};
use super::timeline::Timeline;
use crate::commit_driver::{KEEP_ALIVE_TIMEOUT, tell_shards};
use crate::coordinator::Shared;
use crate::write_set::job::Queued;
use crate::write_set::{Rank, echo_in};

/// Most end sooner, and so are never named in a keep-alive. A shard waits many times as long for one.
const KEEP_ALIVE_AFTER: Duration = Duration::from_millis(100);

pub struct PendingCommit {
    pub queued: Queued,
    pub commit: Commit,
    /// That of its write set. This copy saves a look at memory that another thread has written.
    pub rank: Option<Rank>,
    /// See [`protocol::Fused::seniority`].
    pub seniority: TxnId,
    /// Whether its shards may mark its rows, in place of logging them.
    pub may_be_carried: bool,
    /// Whether the oracle has refused it for its epoch.
    pub has_other_epoch: bool,
    /// By when it must have prepared.
    pub deadline: Instant,
    /// When it began to prepare, or later to decide.
    since: Instant,
    /// Names its latest scattering. Replies to any other are ignored.
    pub serial: u64,
    /// Those of every scattering, since any of them may have taken locks.
    pub shares: SmallVec<[Share; 3]>,
    /// The rows that shards have sent back, each with the place of its change.
    echoes: SmallVec<[(u16, Bytes); 2]>,
    /// Whether it is among the coordinator's writers, whom keep-alives name.
    is_kept_alive: bool,
    /// The locks that it has left to proxies.
    delegated: SmallVec<[Delegated; 1]>,
    /// Present if it is being timed for the log.
    pub timeline: Option<Box<Timeline>>,
}

/// What it has asked of one shard.
pub struct Share {
    pub route: Route,
    pub call: Call,
    /// The place of each of its changes among all of the write set's. It is empty if no row is sent back.
    pub places: SmallVec<[u16; 8]>,
}

/// A shard's answer to either kind of fused request.
pub struct Promised {
    pub written: Vec<Written>,
    /// Present if the shard was free to mark the rows.
    pub progress: Option<Progress>,
    pub promise: Promise,
}

impl From<(Vec<Written>, Prepared)> for Promised {
    fn from((written, prepared): (Vec<Written>, Prepared)) -> Self {
        Self {
            written,
            progress: None,
            promise: Promise::Logged(prepared),
        }
    }
}

impl From<(Vec<Written>, Progress, Promise)> for Promised {
    fn from((written, progress, promise): (Vec<Written>, Progress, Promise)) -> Self {
        Self {
            written,
            progress: Some(progress),
            promise,
        }
    }
}

pub enum Call {
    /// The first attempt has gone by this link.
    Posted(Link),
    /// A task is asking, until this is dropped.
    InTask { _line: oneshot::Sender<()> },
    /// It has been answered, with this progress if the shard was free to mark the rows.
    Answered(Option<Progress>),
    /// It belongs to an earlier scattering.
    Over,
}

impl PendingCommit {
    pub fn new(queued: Queued, ticket: Ticket, now: Instant, deadline: Instant) -> Self {
        let terms = Terms {
            planned: Some(queued.job.write_set.catalog),
            changes_catalog: false,
            gap: queued.job.write_set.log.gap(),
        };
        Self {
            rank: queued.job.write_set.rank,
            queued,
            // Its start only names it, so its ticket will do for that too.
            commit: Commit::new(TxnId(ticket.0), ticket, terms),
            seniority: TxnId(ticket.0),
            may_be_carried: false,
            has_other_epoch: false,
            deadline,
            since: now,
            serial: 0,
            shares: SmallVec::new(),
            echoes: SmallVec::new(),
            is_kept_alive: false,
            delegated: SmallVec::new(),
            timeline: None,
        }
    }

    /// Has its rows carried, if they are few enough and the oracle has room. A wave's members must
    /// reach the oracle in order, which one that was declined could not.
    pub fn consider_carrying(&mut self, shared: &Shared) {
        let write_set = &self.queued.job.write_set;
        let rows: usize = write_set.rounds.iter().map(Vec::len).sum();
        self.may_be_carried =
            rows <= MAX_MARKED_ROWS && write_set.rank.is_none() && shared.wants_marks();
    }

    /// Where it has rows that may only be marked.
    pub fn written(&self) -> Vec<(SlotRange, Progress)> {
        let progress = |share: &Share| match share.call {
            Call::Answered(progress) => Some((share.route.slots, progress?)),
            _ => None,
        };
        self.shares.iter().filter_map(progress).collect()
    }

    /// Leaves the locks on hot parents to their proxies.
    pub fn delegate(&mut self, proxies: &Rc<Proxies>) {
        self.delegated = proxies.delegate(&mut self.queued.job.write_set, self.since);
        for Delegated { proxy, .. } in &self.delegated {
            self.commit.rely_on(&proxy.loan);
        }
    }

    /// The transaction with all of its locks, to be run in order.
    pub fn into_queued(mut self) -> Queued {
        let write_set = &mut self.queued.job.write_set;
        self.delegated
            .into_iter()
            .for_each(|it| it.put_back(write_set));
        self.queued
    }

    /// Gives up any earlier calls, and awaits the answers to new ones by these routes.
    pub fn begin_scattering(&mut self, serial: u64, routes: &[Route]) {
        let _wait = self.commit.await_promises(routes.iter().map(|it| it.slots));
        self.serial = serial;
        self.timeline = Timeline::sample(serial, self.since);
        self.shares.reserve(routes.len());
        self.shares.iter_mut().for_each(|it| it.call = Call::Over);
        self.echoes.clear();
    }

    /// Takes in the answer to one share, and returns the action that follows.
    pub fn note_promised(&mut self, share: usize, answer: Promised) -> Action {
        let Promised {
            written,
            progress,
            promise,
        } = answer;
        let Share {
            route,
            call,
            places,
        } = &mut self.shares[share];
        let earlier = std::mem::replace(call, Call::Answered(progress));
        let was_over = matches!(earlier, Call::Answered(_) | Call::Over);
        assert!(
            !was_over,
            "{:?}: a share is answered twice",
            self.commit.txn()
        );
        let echo = |(place, it): (&u16, Written)| Some((*place, echo_in(it)?));
        (self.echoes).extend(places.iter().zip(written).filter_map(echo));
        (self.commit).step(Event::Promised(route.slots, promise))
    }

    /// Has it go on to ask for its commit. It has read nothing, and the oracle checks its epoch.
    pub fn begin_deciding(&mut self, now: Instant) {
        let action = self.commit.step(Event::Validated(Premises::default()));
        assert_eq!(action, Action::AskToCommit);
        self.since = now;
    }

    /// The rows that were sent back, in the order of their changes.
    pub fn take_echoes(&mut self) -> Vec<Bytes> {
        self.echoes.sort_unstable_by_key(|(place, _)| *place);
        self.echoes.drain(..).map(|(_, row)| row).collect()
    }

    /// Nothing interrupts a decision.
    pub fn has_timed_out(&self, now: Instant) -> bool {
        self.commit.may_abort_alone()
            && (now >= self.deadline || self.queued.job.timeouts.cancel.is_raised())
    }

    /// Has it named in keep-alives while it is slow, unless it is the oracle that stays out of reach.
    pub fn review_keep_alive(&mut self, shared: &Shared, now: Instant) {
        let waited = now - self.since;
        if !self.commit.may_abort_alone() && waited >= KEEP_ALIVE_TIMEOUT {
            self.stop_keeping_alive(shared);
        } else if waited >= KEEP_ALIVE_AFTER {
            (shared.writers.borrow_mut()).insert(self.commit.txn(), self.slots().collect());
            self.is_kept_alive = true;
        }
    }

    /// Tells its shards as much as may be said by now of how it has ended.
    pub fn release(&mut self, shared: &Shared) {
        self.rank.inspect(|rank| shared.waves.note_ended(*rank));
        self.stop_keeping_alive(shared);
        tell_shards(&shared.router, self.commit.finish(), self.slots());
    }

    fn stop_keeping_alive(&mut self, shared: &Shared) {
        if std::mem::take(&mut self.is_kept_alive) {
            shared.writers.borrow_mut().remove(&self.commit.txn());
        }
    }

    fn slots(&self) -> impl Iterator<Item = SlotRange> {
        self.shares.iter().map(|it| it.route.slots)
    }
}
