//! The record of one blind transaction that is being committed at once.

use std::rc::Rc;
use std::time::Duration;

use base::{Instant, SlotRange, TxnId};
use bytes::Bytes;
use oracle::{Decision, Ticket};
use protocol::{Prepared, Route, Written};
use rpc::Link;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::proxies::{Delegated, Proxies};
use crate::commit::{KEEP_ALIVE_TIMEOUT, note_prepared};
use crate::commit_queue::Queued;
use crate::coordinator::Shared;
use crate::ending::Phase;

/// Most end sooner, and so are never named in a keep-alive. A shard waits many times as long for one.
const KEEP_ALIVE_AFTER: Duration = Duration::from_millis(100);

pub struct Flight {
    pub queued: Queued,
    pub txn: TxnId,
    /// See [`protocol::Fused::seniority`].
    pub seniority: TxnId,
    /// By when it must have prepared.
    pub deadline: Instant,
    pub decision: Decision,
    phase: Phase,
    /// When it entered its phase.
    since: Instant,
    /// Names its latest scattering. Replies to any other are ignored.
    pub serial: u64,
    /// Those of every scattering, since any of them may have taken locks.
    pub shares: SmallVec<[Share; 3]>,
    unanswered: usize,
    /// Each with the place of its change.
    echoes: Vec<(usize, Bytes)>,
    is_kept_alive: bool,
    delegated: SmallVec<[Delegated; 1]>,
}

/// What it has asked of one shard.
pub struct Share {
    pub route: Route,
    pub call: Call,
}

pub enum Call {
    /// The first attempt has gone by this link.
    Posted(Link),
    /// A task is asking, until this is dropped.
    InTask {
        _line: oneshot::Sender<()>,
    },
    Over,
}

impl Flight {
    pub fn new(queued: Queued, ticket: Ticket, now: Instant, deadline: Instant) -> Self {
        Self {
            decision: Decision {
                planned: Some(queued.job.blind.catalog),
                gap: queued.job.blind.log.gap(),
                ..Decision::new(ticket)
            },
            queued,
            // Its start only names it, so its ticket will do for that too.
            txn: TxnId(ticket.0),
            seniority: TxnId(ticket.0),
            deadline,
            phase: Phase::Preparing,
            since: now,
            serial: 0,
            shares: SmallVec::new(),
            unanswered: 0,
            echoes: Vec::new(),
            is_kept_alive: false,
            delegated: SmallVec::new(),
        }
    }

    /// Leaves the locks on hot parents to their proxies.
    pub fn delegate(&mut self, proxies: &Rc<Proxies>) {
        self.delegated = proxies.delegate(&mut self.queued.job.blind, self.since);
        for Delegated { proxy, .. } in &self.delegated {
            if !self.decision.proxies.contains(&proxy.ticket) {
                self.decision.proxies.push(proxy.ticket);
                note_prepared(&mut self.decision, proxy.prepared.clone());
            }
        }
    }

    /// Adds to its decision what its wave's proxy asks.
    pub fn accept(&mut self, terms: &Decision) {
        let decision = &mut self.decision;
        decision.proxies.push(terms.ticket);
        decision.above = decision.above.max(terms.above);
        decision.positions.extend_from_slice(&terms.positions);
        decision.watchers.extend(&terms.watchers);
    }

    /// The transaction with all of its locks, to be run in order.
    pub fn into_queued(mut self) -> Queued {
        let blind = &mut self.queued.job.blind;
        self.delegated.into_iter().for_each(|it| it.put_back(blind));
        self.queued
    }

    pub fn enter(&mut self, next: Phase, now: Instant) {
        self.phase.advance(next, self.txn);
        self.since = now;
    }

    /// Gives up any earlier calls, and awaits the answers to `count` new ones.
    pub fn begin_scattering(&mut self, serial: u64, count: usize) {
        assert!(matches!(self.phase, Phase::Preparing));
        (self.serial, self.unanswered) = (serial, count);
        self.shares.iter_mut().for_each(|it| it.call = Call::Over);
        self.echoes.clear();
    }

    /// Takes in the answer to one share, and says whether every shard has now prepared.
    pub fn note_prepared(&mut self, share: usize, written: &[Written], prepared: Prepared) -> bool {
        let (Share { route, call }, blind) = (&mut self.shares[share], &self.queued.job.blind);
        let was_over = matches!(std::mem::replace(call, Call::Over), Call::Over);
        assert!(!was_over, "{:?}: a share is answered twice", self.txn);
        note_prepared(&mut self.decision, prepared);
        if blind.echoes > 0 {
            let changes = blind.rounds.iter().flatten().enumerate();
            let here = changes.filter(|(_, (key, _))| route.slots.contains(key.slot()));
            let echo =
                |((place, _), it): ((usize, _), &Written)| Some((place, super::echo_in(it)?));
            self.echoes.extend(here.zip(written).filter_map(echo));
        }
        self.unanswered -= 1;
        self.unanswered == 0
    }

    /// The rows that were sent back, in the order of their changes.
    pub fn take_echoes(&mut self) -> Vec<Bytes> {
        self.echoes.sort_unstable_by_key(|(place, _)| *place);
        self.echoes.drain(..).map(|(_, row)| row).collect()
    }

    /// Nothing interrupts a decision.
    pub fn has_timed_out(&self, now: Instant) -> bool {
        matches!(self.phase, Phase::Preparing)
            && (now >= self.deadline || self.queued.job.timeouts.cancel.is_raised())
    }

    /// Has it named in keep-alives while it is slow, unless it is the oracle that stays out of reach.
    pub fn review_keep_alive(&mut self, shared: &Shared, now: Instant) {
        let waited = now - self.since;
        if matches!(self.phase, Phase::Deciding) && waited >= KEEP_ALIVE_TIMEOUT {
            self.stop_keeping_alive(shared);
        } else if waited >= KEEP_ALIVE_AFTER {
            (shared.writers.borrow_mut()).insert(self.txn, self.slots().collect());
            self.is_kept_alive = true;
        }
    }

    /// Tells its shards as much as its phase allows of how it has ended.
    pub fn release(&mut self, shared: &Shared) {
        (self.queued.job.blind.rank).inspect(|rank| shared.waves.note_ended(*rank));
        self.stop_keeping_alive(shared);
        self.phase
            .tell_shards(&shared.router, self.txn, self.slots());
    }

    fn stop_keeping_alive(&mut self, shared: &Shared) {
        if std::mem::take(&mut self.is_kept_alive) {
            shared.writers.borrow_mut().remove(&self.txn);
        }
    }

    fn slots(&self) -> impl Iterator<Item = SlotRange> {
        self.shares.iter().map(|it| it.route.slots)
    }
}
