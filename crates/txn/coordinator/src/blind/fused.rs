//! Gets write sets their promises with one *fused* request to each shard, which locks, changes and prepares or marks.
//!
//! ```text
//! admit --> scatter --> note_answer, for each shard --> decide --> conclude
//!              ^------ a split ---'   '--- a refusal: see `fallback`
//! ```
//!
//! Each step is synchronous, and between steps a transaction is only a [`PendingCommit`] in a slab. One
//! task takes all the shards' replies, one sweep stands for all the timers, and a turn's decisions share
//! a task. Only what is unusual gets a task of its own: a ticket that is not at hand, a request that is
//! bulky or must be repeated, or a commit that the oracle refuses.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::prefetch::prefetch;
use base::{Instant, Key, SharedCell, TxnId};
use commit_machine::{Action, Commit, Doubt, Ending, Loan, Premises};
use futures_lite::future::or;
use protocol::{Change, Fused, MarkedFused, Refusal, Route, ToShard, Verb, are_bulky};
use rpc::{CallError, Replies, Tag};
use slab::Slab;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::fallback::{self, Fallback};
use super::pending_commit::{Call, PendingCommit, Promised, Share};
use super::proxies::Proxies;
use crate::Coordinator;
use crate::commit_driver::{CommitOwner, ask_to_commit, drive, prepare};
use crate::coordinator::Shared;
use crate::gathering::Gathering;
use crate::write_set::job::Queued;
use crate::write_set::outcome::{WriteSetCommit, WriteSetError, refuse_new_schema};

/// How long one may take to prepare. No timeout interrupts its decision, and shards forget its name.
const TIMEOUT: Duration = Duration::from_secs(1);
/// How late a deadline or a cancel may be noticed.
const SWEEP_EVERY: Duration = Duration::from_millis(10);
/// While a turn's commits are concluded, the record that is so many further on is prefetched.
const PREFETCHED_AHEAD: usize = 4;

type Answer = Result<Promised, Refusal>;

/// The write sets that one commit queue is committing.
pub struct PendingCommits {
    coordinator: Coordinator,
    slab: SharedCell<Slab<PendingCommit>>,
    /// See [`PendingCommit::serial`].
    last_serial: Cell<u64>,
    replies: Replies<ToShard<Fused>>,
    marked_replies: Replies<ToShard<MarkedFused>>,
    /// The records that have prepared at all of their shards in this turn.
    prepared: Rc<Gathering<usize>>,
    is_sweeping: Cell<bool>,
    proxies: Rc<Proxies>,
}

impl PendingCommits {
    pub fn start(coordinator: &Coordinator) -> Rc<Self> {
        let host = &coordinator.0.host;
        let commits = Rc::new_cyclic(|this: &Weak<Self>| {
            let this = this.clone();
            let decide = move |places| this.upgrade().expect("its task keeps it").decide(places);
            Self {
                coordinator: coordinator.clone(),
                slab: SharedCell::default(),
                last_serial: Cell::default(),
                replies: Replies::default(),
                marked_replies: Replies::default(),
                prepared: Gathering::start(host, decide),
                is_sweeping: Cell::default(),
                proxies: Proxies::new(&coordinator.0),
            }
        });
        let this = commits.clone();
        host.spawn(async move {
            let prefetch = |tag: Tag| this.prefetch(tag.record);
            let plain =
                (this.replies).for_each(prefetch, |tag, it| this.note_reply::<Fused>(tag, it));
            let marked = (this.marked_replies)
                .for_each(prefetch, |tag, it| this.note_reply::<MarkedFused>(tag, it));
            or(plain, marked).await
        });
        commits
    }

    fn shared(&self) -> &Shared {
        &self.coordinator.0
    }

    /// A record has left the cache since its last step, if many are pending.
    fn prefetch(&self, record: usize) {
        self.slab.borrow().get(record).inspect(|it| prefetch(*it));
    }

    pub fn admit(self: &Rc<Self>, queued: Queued, now: Instant) {
        let timeouts = &queued.job.timeouts;
        let deadline = now + timeouts.at_most.map_or(TIMEOUT, |it| it.min(TIMEOUT));
        if timeouts.cancel.is_raised() {
            return queued.answer(Err(WriteSetError::TimedOut));
        }
        match self.shared().oracle.spare_ticket() {
            Some(ticket) => self.launch(PendingCommit::new(queued, ticket, now, deadline)),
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
            Ok(Ok(ticket)) => self.launch(PendingCommit::new(
                queued,
                ticket,
                shared.host.now(),
                deadline,
            )),
            Ok(Err(_)) => queued.answer(Err(WriteSetError::NeedsSnapshot)),
            Err(timed_out) => queued.answer(Err(timed_out)),
        }
    }

    fn launch(self: &Rc<Self>, mut pending: PendingCommit) {
        if let Some(recent) = self.shared().oracle.spare() {
            pending.seniority = TxnId(recent.timestamp);
        }
        pending.delegate(&self.proxies);
        pending.consider_carrying(self.shared());
        let place = self.slab.borrow_mut().insert(pending);
        self.scatter(place);
        if !self.is_sweeping.replace(true) {
            self.shared().host.spawn(self.clone().sweep());
        }
    }

    /// Sends each shard its one message.
    fn scatter(self: &Rc<Self>, record: usize) {
        let (router, limits) = (&self.shared().router, self.shared().host.limits());
        let pending = &mut self.slab.borrow_mut()[record];
        let mut routes = SmallVec::<[Route; 16]>::new();
        for (key, _) in pending.queued.job.write_set.rounds.iter().flatten() {
            if !routes.iter().any(|it| it.slots.contains(key.slot())) {
                routes.push(router.route(key.slot()));
            }
        }
        self.last_serial.update(|it| it + 1);
        let serial = self.last_serial.get();
        pending.begin_scattering(serial, &routes);
        for route in routes {
            let part = pending.shares.len();
            let tag = Tag {
                record,
                serial,
                part,
            };
            let verb: Fused<SmallVec<[_; 16]>> = request(pending, route, |change| change);
            let may_post =
                record < limits.batch_requests && !are_bulky(verb.changes.iter().copied(), limits);
            let posted = may_post.then(|| match pending.may_be_carried {
                true => router.post(route, verb, &self.marked_replies, tag),
                false => router.post(route, verb, &self.replies, tag),
            });
            let call = match posted.flatten() {
                Some(link) => Call::Posted(link),
                None => self.call_in_task(pending, route, tag),
            };
            let places = pending.queued.job.write_set.echo_places_in(route.slots);
            pending.shares.push(Share {
                route,
                call,
                places,
            });
        }
    }

    fn call_in_task(self: &Rc<Self>, pending: &PendingCommit, route: Route, tag: Tag) -> Call {
        let (this, verb) = (self.clone(), request(pending, route, Clone::clone));
        let (_line, dropped) = oneshot::channel();
        let may_be_carried = pending.may_be_carried;
        let calling = async move {
            let router = &this.shared().router;
            let answer = if may_be_carried {
                let verb = MarkedFused(verb);
                (router.call(&ToShard { route, verb }).await).map(Promised::from)
            } else {
                (router.call(&ToShard { route, verb }).await).map(Promised::from)
            };
            this.note_answer(tag, answer);
        };
        (self.shared().host).spawn(or(async { dropped.await.unwrap_or(()) }, calling));
        Call::InTask { _line }
    }

    fn note_reply<V: Verb<Answer: Into<Promised>>>(
        self: &Rc<Self>,
        tag: Tag,
        reply: Result<Result<V::Answer, Refusal>, CallError>,
    ) {
        let mut slab = self.slab.borrow_mut();
        let is_meant = |it: &&mut PendingCommit| {
            it.serial == tag.serial || base::planted!("heed-a-reply-to-an-earlier-flight")
        };
        if let Some(pending) = slab.get_mut(tag.record).filter(is_meant)
            && let Some(Share {
                route,
                call: Call::Posted(link),
                ..
            }) = pending.shares.get(tag.part)
        {
            if let Some(timeline) = &mut pending.timeline {
                timeline.note_promise(link.address(), self.shared().host.now());
            }
            let Some(answer) = self.shared().router.heed(*route, link, reply) else {
                pending.shares[tag.part].call = self.call_in_task(pending, *route, tag);
                return;
            };
            drop(slab);
            self.note_answer(tag, answer.map(Into::into));
        }
    }

    fn note_answer(self: &Rc<Self>, Tag { record, part, .. }: Tag, answer: Answer) {
        match answer {
            Ok(promised) => {
                let action = self.slab.borrow_mut()[record].note_promised(part, promised);
                if action == Action::Validate(Doubt::Unasked) {
                    self.note_all_prepared(record);
                }
            }
            Err(Refusal::SplitOff(_)) => {
                base::rare!("txn: requests are dealt again after a split");
                self.scatter(record);
            }
            Err(refusal) => {
                let (shared, pending) = (self.shared(), self.end(record));
                let (write_set, deadline) = (&pending.queued.job.write_set, pending.deadline);
                let Fallback::Return(error) = fallback::choose(write_set, &refusal) else {
                    return (self.coordinator).run_in_order(pending.into_queued(), deadline);
                };
                if matches!(error, WriteSetError::Overtaken) {
                    let slots = pending.shares[part].route.slots;
                    shared
                        .waves
                        .note_refusal(write_set, slots, shared.host.now(), &shared.oracle);
                }
                pending.queued.answer(Err(error));
            }
        }
    }

    fn note_all_prepared(self: &Rc<Self>, record: usize) {
        let (rank, ticket, serial) = {
            let pending = &self.slab.borrow()[record];
            (pending.rank, pending.commit.ticket(), pending.serial)
        };
        let Some(rank) = rank.filter(|_| !base::planted!("decide-a-wave-in-any-order")) else {
            return self.queue_for_decision(record);
        };
        let this = self.clone();
        let proceed = move |loan: Option<&Loan>| {
            if this
                .slab
                .borrow()
                .get(record)
                .is_none_or(|it| it.serial != serial)
            {
                return;
            }
            let Some(loan) = loan else {
                return this
                    .end(record)
                    .queued
                    .answer(Err(WriteSetError::Overtaken));
            };
            this.slab.borrow_mut()[record].commit.rely_on(loan);
            this.queue_for_decision(record);
        };
        self.shared()
            .waves
            .note_prepared(rank, ticket, Box::new(proceed));
    }

    fn queue_for_decision(&self, record: usize) {
        self.slab.borrow_mut()[record].begin_deciding(self.shared().host.now());
        self.prepared.push(record);
    }

    /// Asks for a turn's commits together. Nearly all end with the first answer.
    fn decide(self: Rc<Self>, records: Vec<usize>) {
        let ask = |record: usize| {
            let commit = &self.slab.borrow()[record].commit;
            (record, ask_to_commit(&self.shared().oracle, commit))
        };
        let answers = Vec::from_iter(records.iter().copied().map(ask));
        self.shared().host.clone().spawn(async move {
            for (place, (record, answer)) in answers.into_iter().enumerate() {
                let event = answer.await;
                (records.get(place + PREFETCHED_AHEAD)).inspect(|it| self.prefetch(**it));
                let action = self.slab.borrow_mut()[record].commit.step(event);
                match action {
                    Action::Finish(ending) => self.conclude(record, ending),
                    // The others must not wait for its further trips to the oracle.
                    _ => (self.shared().host).start(self.clone().drive_alone(record, action)),
                }
            }
        });
    }

    async fn drive_alone(self: Rc<Self>, record: usize, action: Action) {
        let owner = &mut InSlab(&self, record);
        let ending = drive(&self.shared().oracle, owner, action).await;
        self.conclude(record, ending);
    }

    fn conclude(&self, record: usize, ending: Ending) {
        let mut pending = self.end(record);
        if let Some(timeline) = pending.timeline.take() {
            timeline.log(self.shared().host.now());
        }
        let echoes = pending.take_echoes();
        let (is_member, has_other_epoch) = (pending.rank.is_some(), pending.has_other_epoch);
        pending.queued.answer(match ending {
            Ending::Committed(timestamp) => Ok(WriteSetCommit { timestamp, echoes }),
            Ending::Unknown => Err(WriteSetError::OutcomeUnknown(echoes)),
            Ending::Aborted | Ending::Invalidated if has_other_epoch => {
                Err(WriteSetError::OtherEpoch)
            }
            // Its proxy has ended, or a later member has overtaken it.
            Ending::Aborted | Ending::Invalidated if is_member => Err(WriteSetError::Overtaken),
            // A stall does this to all that are pending, which would crowd the plain route.
            Ending::Aborted => Err(WriteSetError::TimedOut),
            Ending::Invalidated => Err(WriteSetError::NeedsSnapshot),
        });
    }

    fn end(&self, record: usize) -> PendingCommit {
        let mut slab = self.slab.borrow_mut();
        slab[record].release(self.shared());
        slab.remove(record)
    }

    /// Runs for as long as any commit is pending.
    async fn sweep(self: Rc<Self>) {
        while !self.slab.borrow().is_empty() {
            self.shared().host.sleep(SWEEP_EVERY).await;
            let (now, mut late) = (self.shared().host.now(), Vec::new());
            for (record, pending) in self.slab.borrow_mut().iter_mut() {
                pending.review_keep_alive(self.shared(), now);
                late.extend(pending.has_timed_out(now).then_some(record));
            }
            for record in late {
                self.end(record).queued.answer(Err(WriteSetError::TimedOut));
            }
        }
        self.is_sweeping.set(false);
    }
}

/// A record that has asked to commit, and so stays in its slab until it has ended. The sweep keeps it alive.
struct InSlab<'a>(&'a PendingCommits, usize);

impl CommitOwner for InSlab<'_> {
    fn with_commit<T>(&mut self, work: impl FnOnce(&mut Commit) -> T) -> T {
        work(&mut self.0.slab.borrow_mut()[self.1].commit)
    }

    async fn prepare_after_all(&mut self) -> Option<Action> {
        let (commits, written) = (self.0, self.0.slab.borrow()[self.1].written());
        (prepare(&commits.shared().router, self, written.into_iter()).await).ok()
    }

    async fn validate(&mut self, doubt: Doubt) -> Option<Premises> {
        let stamp = match doubt {
            Doubt::Unasked => return Some(Premises::default()),
            Doubt::OtherEpoch(stamp) => stamp,
            Doubt::PastDeadline => return None,
        };
        self.0.slab.borrow_mut()[self.1].has_other_epoch = true;
        refuse_new_schema().ok()?;
        Some(Premises {
            epoch: Some(stamp.catalog),
            reads: None,
        })
    }
}

/// A write set's message for one shard, with what `take` makes of each change.
fn request<'a, T, Changes: FromIterator<T>>(
    pending: &'a PendingCommit,
    route: Route,
    take: impl Fn(&'a (Key, Change)) -> T,
) -> Fused<Changes> {
    let changes = pending.queued.job.write_set.rounds.iter().flatten();
    let here = changes.filter(|(key, _)| route.slots.contains(key.slot()));
    Fused {
        txn: pending.commit.txn(),
        seniority: pending.seniority,
        changes: here.map(take).collect(),
        backdated: pending.queued.job.write_set.backdated_in(route.slots),
        is_batch: pending.queued.job.write_set.is_batch(),
    }
}
