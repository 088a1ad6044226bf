//! Commits blind transactions at once, in batches that run to completion.
//!
//! ```text
//! admit --> scatter --> note_answer, for each shard --> decide --> note_outcome
//!              ^------ a split ---'   '--- a refusal: run in order
//! ```
//!
//! Each step is synchronous, and between steps a transaction is only a [`Flight`] in a slab. One task
//! takes all the shards' replies, one sweep stands for all the timers, and a turn's decisions share a
//! task. Only what is unusual gets a task of its own: a ticket that is not at hand, or a request that
//! is bulky or must be repeated. Each such task ends by calling the same next step.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{Instant, Key, SharedCell, TxnId};
use futures_lite::future::or;
use oracle::{Decision, Unavailable, Verdict};
use protocol::{Change, Fused, Refusal, Route, ToShard, Verb, are_bulky};
use rpc::{CallError, Replies, Tag};
use slab::Slab;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::flight::{Call, Flight, Share};
use super::proxies::Proxies;
use super::{BlindError, conclude, refuse_new_schema};
use crate::Coordinator;
use crate::commit::outcome_of;
use crate::commit_queue::Queued;
use crate::coordinator::Shared;
use crate::ending::Phase;
use crate::gathering::Gathering;

/// How long one may take to prepare. No timeout interrupts its decision, and shards forget its name.
const TIMEOUT: Duration = Duration::from_secs(1);
/// How late a deadline or a cancel may be noticed.
const SWEEP_EVERY: Duration = Duration::from_millis(10);

type Answer = Result<<Fused as Verb>::Answer, Refusal>;

pub struct Committer {
    coordinator: Coordinator,
    flights: SharedCell<Slab<Flight>>,
    last_serial: Cell<u64>,
    replies: Replies<ToShard<Fused>>,
    /// The flights that have prepared at all of their shards in this turn.
    prepared: Rc<Gathering<usize>>,
    is_sweeping: Cell<bool>,
    proxies: Rc<Proxies>,
}

impl Committer {
    pub fn start(coordinator: &Coordinator) -> Rc<Self> {
        let host = &coordinator.0.host;
        let committer = Rc::new_cyclic(|this: &Weak<Self>| {
            let this = this.clone();
            let decide = move |places| this.upgrade().expect("its task keeps it").decide(places);
            Self {
                coordinator: coordinator.clone(),
                flights: SharedCell::default(),
                last_serial: Cell::default(),
                replies: Replies::default(),
                prepared: Gathering::start(host, decide),
                is_sweeping: Cell::default(),
                proxies: Proxies::new(&coordinator.0),
            }
        });
        let this = committer.clone();
        host.spawn(async move {
            this.replies
                .for_each(|tag, it| this.note_reply(tag, it))
                .await
        });
        committer
    }

    fn shared(&self) -> &Shared {
        &self.coordinator.0
    }

    pub fn admit(self: &Rc<Self>, queued: Queued, now: Instant) {
        let timeouts = &queued.job.timeouts;
        let deadline = now + timeouts.at_most.map_or(TIMEOUT, |it| it.min(TIMEOUT));
        if timeouts.cancel.is_raised() {
            return queued.answer(Err(BlindError::TimedOut));
        }
        match self.shared().oracle.spare_ticket() {
            Some(ticket) => self.launch(Flight::new(queued, ticket, now, deadline)),
            None => (self.shared().host).spawn(self.clone().await_ticket(queued, deadline)),
        }
    }

    async fn await_ticket(self: Rc<Self>, queued: Queued, deadline: Instant) {
        let (shared, cancel) = (self.shared(), &queued.job.timeouts.cancel);
        match (self
            .coordinator
            .before(deadline, cancel, shared.oracle.ticket()))
        .await
        {
            Ok(Ok(ticket)) => self.launch(Flight::new(queued, ticket, shared.host.now(), deadline)),
            Ok(Err(_)) => queued.answer(Err(BlindError::NeedsSnapshot)),
            Err(timed_out) => queued.answer(Err(timed_out)),
        }
    }

    fn launch(self: &Rc<Self>, mut flight: Flight) {
        if let Some(recent) = self.shared().oracle.spare() {
            flight.seniority = TxnId(recent.timestamp);
        }
        flight.delegate(&self.proxies);
        let place = self.flights.borrow_mut().insert(flight);
        self.scatter(place);
        if !self.is_sweeping.replace(true) {
            self.shared().host.spawn(self.clone().sweep());
        }
    }

    /// Sends each shard its one message.
    fn scatter(self: &Rc<Self>, record: usize) {
        let (router, limits) = (&self.shared().router, self.shared().host.limits());
        let flight = &mut self.flights.borrow_mut()[record];
        let mut routes = SmallVec::<[Route; 16]>::new();
        for (key, _) in flight.queued.job.blind.rounds.iter().flatten() {
            if !routes.iter().any(|it| it.slots.contains(key.slot())) {
                routes.push(router.route(key.slot()));
            }
        }
        self.last_serial.update(|it| it + 1);
        let serial = self.last_serial.get();
        flight.begin_scattering(serial, routes.len());
        for route in routes {
            let part = flight.shares.len();
            let tag = Tag {
                record,
                serial,
                part,
            };
            let verb: Fused<SmallVec<[_; 16]>> = request(flight, route, |change| change);
            let is_batched =
                record < limits.batch_requests && !are_bulky(verb.changes.iter().copied(), limits);
            let posted = is_batched.then(|| router.post(route, verb, &self.replies, tag));
            let call = match posted.flatten() {
                Some(link) => Call::Posted(link),
                None => self.call_in_task(flight, route, tag),
            };
            flight.add_share(route, call);
        }
    }

    fn call_in_task(self: &Rc<Self>, flight: &Flight, route: Route, tag: Tag) -> Call {
        let (this, verb) = (self.clone(), request(flight, route, Clone::clone));
        let (_line, dropped) = oneshot::channel();
        let calling = async move {
            let answer = this
                .shared()
                .router
                .call::<Fused>(&ToShard { route, verb })
                .await;
            this.note_answer(tag, answer);
        };
        (self.shared().host).spawn(or(async { dropped.await.unwrap_or(()) }, calling));
        Call::InTask { _line }
    }

    fn note_reply(self: &Rc<Self>, tag: Tag, reply: Result<Answer, CallError>) {
        let mut flights = self.flights.borrow_mut();
        let is_meant = |it: &&mut Flight| {
            it.serial == tag.serial || base::planted!("heed-a-reply-to-an-earlier-flight")
        };
        if let Some(flight) = flights.get_mut(tag.record).filter(is_meant)
            && let Some(Share {
                route,
                call: Call::Posted(link),
                ..
            }) = flight.shares.get(tag.part)
        {
            let Some(answer) = self.shared().router.heed(*route, link, reply) else {
                flight.shares[tag.part].call = self.call_in_task(flight, *route, tag);
                return;
            };
            drop(flights);
            self.note_answer(tag, answer);
        }
    }

    fn note_answer(self: &Rc<Self>, Tag { record, part, .. }: Tag, answer: Answer) {
        match answer {
            Ok((written, prepared)) => {
                if self.flights.borrow_mut()[record].note_prepared(part, &written, prepared) {
                    self.note_all_prepared(record);
                }
            }
            Err(Refusal::SplitOff(_)) => {
                base::rare!("txn: requests are dealt again after a split");
                self.scatter(record);
            }
            Err(Refusal::Unmatched) => self
                .end(record)
                .queued
                .answer(Err(BlindError::Mispredicted)),
            Err(refusal) => {
                let flight = self.end(record);
                if flight.queued.job.blind.is_backdated() {
                    if matches!(refusal, Refusal::Busy) {
                        let (slots, now) =
                            (flight.shares[part].route.slots, self.shared().host.now());
                        (self.shared().waves).note_refusal(&flight.queued.job.blind, slots, now);
                    }
                    return flight.queued.answer(Err(match refusal {
                        Refusal::Busy => BlindError::Overtaken,
                        _ => BlindError::NeedsSnapshot,
                    }));
                }
                if flight.queued.job.blind.is_group() && !base::planted!("queue-as-a-group") {
                    return flight.queued.answer(Err(BlindError::NeedsSnapshot));
                }
                let deadline = flight.deadline;
                self.coordinator
                    .run_in_order(flight.into_queued(), deadline);
            }
        }
    }

    fn note_all_prepared(self: &Rc<Self>, record: usize) {
        let (rank, ticket, serial) = {
            let flight = &self.flights.borrow()[record];
            (
                flight.queued.job.blind.rank,
                flight.decision.ticket,
                flight.serial,
            )
        };
        let Some(rank) = rank.filter(|_| !base::planted!("decide-a-wave-in-any-order")) else {
            return self.ask_to_commit(record);
        };
        let this = self.clone();
        let proceed = move |terms: Option<&Decision>| {
            if this
                .flights
                .borrow()
                .get(record)
                .is_none_or(|it| it.serial != serial)
            {
                return;
            }
            let Some(terms) = terms else {
                return this.end(record).queued.answer(Err(BlindError::Overtaken));
            };
            this.flights.borrow_mut()[record].accept(terms);
            this.ask_to_commit(record);
        };
        self.shared()
            .waves
            .note_prepared(rank, ticket, Box::new(proceed));
    }

    fn ask_to_commit(&self, record: usize) {
        self.flights.borrow_mut()[record].enter(Phase::Deciding, self.shared().host.now());
        self.prepared.push(record);
    }

    fn decide(self: Rc<Self>, records: Vec<usize>) {
        let ask = |record: usize| {
            let decision = self.flights.borrow()[record].decision.clone();
            (record, self.shared().oracle.decide(decision))
        };
        let verdicts = Vec::from_iter(records.into_iter().map(ask));
        self.shared().host.clone().spawn(async move {
            for (record, verdict) in verdicts {
                self.note_verdict(record, verdict.await);
            }
        });
    }

    fn note_verdict(self: &Rc<Self>, record: usize, verdict: Result<Verdict, Unavailable>) {
        match verdict {
            Ok(Verdict::Decided(outcome)) => self.note_outcome(record, Ok(outcome)),
            Err(unavailable) => self.note_outcome(record, Err(unavailable)),
            Ok(Verdict::OtherEpoch(stamp)) if refuse_new_schema().is_ok() => {
                self.flights.borrow_mut()[record].decision.planned = Some(stamp.catalog);
                self.prepared.push(record);
            }
            // A refusal is no record, and only a record ends a transaction that has asked to commit.
            Ok(_) => {
                let (this, ticket) = (self.clone(), self.flights.borrow()[record].decision.ticket);
                let abort = self.shared().oracle.abort(ticket);
                (self.shared().host).spawn(async move { this.note_outcome(record, abort.await) });
            }
        }
    }

    fn note_outcome(&self, record: usize, recorded: Result<oracle::Outcome, Unavailable>) {
        let (shared, (outcome, committed)) = (self.shared(), outcome_of(recorded));
        if let Some(outcome) = outcome {
            let decided = Phase::Decided(outcome, shared.oracle.position());
            self.flights.borrow_mut()[record].enter(decided, shared.host.now());
        }
        let mut flight = self.end(record);
        let echoes = flight.take_echoes();
        flight.queued.answer(conclude(committed, echoes));
    }

    fn end(&self, record: usize) -> Flight {
        let mut flights = self.flights.borrow_mut();
        flights[record].release(self.shared());
        flights.remove(record)
    }

    /// Runs for as long as there are flights.
    async fn sweep(self: Rc<Self>) {
        while !self.flights.borrow().is_empty() {
            self.shared().host.sleep(SWEEP_EVERY).await;
            let (now, mut late) = (self.shared().host.now(), Vec::new());
            for (record, flight) in self.flights.borrow_mut().iter_mut() {
                flight.review_keep_alive(self.shared(), now);
                late.extend(flight.has_timed_out(now).then_some(record));
            }
            for record in late {
                self.end(record).queued.answer(Err(BlindError::TimedOut));
            }
        }
        self.is_sweeping.set(false);
    }
}

/// A flight's message for one shard, with what `take` makes of each change.
fn request<'a, T, Changes: FromIterator<T>>(
    flight: &'a Flight,
    route: Route,
    take: impl Fn(&'a (Key, Change)) -> T,
) -> Fused<Changes> {
    let changes = flight.queued.job.blind.rounds.iter().flatten();
    let here = changes.filter(|(key, _)| route.slots.contains(key.slot()));
    Fused {
        txn: flight.txn,
        seniority: flight.seniority,
        changes: here.map(take).collect(),
        backdated: flight.queued.job.blind.backdated_in(route.slots),
        is_group: flight.queued.job.blind.is_group(),
    }
}
