//! Gathers a node's requests to the oracle into batches, and finds the primary.
//!
//! A request never joins a batch that has left, and nothing is fetched ahead: either would hand out
//! a timestamp older than the request. The exceptions say so: [`Client::recent`] gives a timestamp
//! that is only good for a name, and [`Client::ticket`] one that is only good for a ticket.

mod batches;
mod carried;
mod continuity;
mod decisions;
mod gateway;
mod regions;
mod spares;

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::time::Duration;

use base::{Address, Generation, Host, SharedCell, Timestamp};
use futures_lite::future::or;
use futures_util::future::join_all;
use multiraft::Position;
use rpc::{CallError, Link, Links};

use self::batches::{Batches, Gathered, Route};
pub use self::continuity::Continuation;
use self::decisions::Appends;
use self::gateway::Member;
pub use self::gateway::{Gateway, GatewayInbox};
use self::regions::{DISTANT_GRACE, first_of};
pub use self::spares::SPARE_LIFE;
use self::spares::{Spares, Wanted};
use crate::lineage::{LatestTerm, PrimaryId, TermId};
use crate::protocol::{
    Ask, AskCalendar, ChangeCatalog, Grant, LeapCatalog, LeapPast, Overtake, Refusal, Reply,
    Second, Share, Timestamps, UnconfirmedTimestamps,
};
use crate::{Calendar, CatalogEpoch, Stamp};

const MAX_TIMESTAMPS_IN_A_BATCH: u32 = u16::MAX as u32;
/// How long one oracle has to answer before the next is tried.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// How long after the primary a standby may answer, before the primary is asked to confirm itself.
const STANDBY_GRACE: Duration = Duration::from_millis(10);
/// Enough to find a primary that has just been handed the lead. Later retries pause first.
const HASTY_RETRIES: usize = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How long a batch looks for a primary.
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the oracle has no primary that this node can reach")]
pub struct Unavailable;

#[derive(Clone)]
pub struct Client(Rc<State>);

struct State {
    host: Host,
    links: Links,
    oracles: SharedCell<Vec<Link>>,
    /// The oracle to ask first.
    primary: SharedCell<Link>,
    /// Which of the others to ask beside it. This moves on whenever one lets a batch down.
    standby: Cell<usize>,
    /// Which of the others to ask about decisions. This moves on whenever the primary is quicker.
    witness: Cell<usize>,
    timestamps: Rc<Batches<Count>>,
    appends: Rc<Batches<Appends>>,
    questions: Rc<Batches<Ask>>,
    spares: SharedCell<Spares>,
    /// Since when a call has gone without a primary's answer.
    lost_since: Cell<Option<base::Instant>>,
    /// The highest committed position of the oracle's log that a reply has named.
    position: Cell<Position>,
    latest_term: OnceCell<LatestTerm>,
    /// The primary that gave the last timestamps.
    issuer: Cell<Option<PrimaryId>>,
    /// See [`Client::crossing_time`].
    crossing_time: Cell<Duration>,
    /// How many rows the primary last said that it wants. It is asked only once a caller has wondered,
    /// since it cannot say before cluster version 8.
    share: Cell<Option<Share>>,
    /// Present if it may forward its batches to a [`gateway`].
    gateway: OnceCell<Member>,
    /// Whether other threads forward their batches to this one.
    is_gateway: Cell<bool>,
}

/// How many timestamps a batch asks for.
#[derive(Default)]
struct Count(u32);

impl Gathered for Count {
    const MAX_IN_FLIGHT: usize = 2;
    const AT_A_GATEWAY: (usize, Duration) = (2, Duration::ZERO);
    type Reply = Grant;
}

impl Client {
    pub fn new(host: &Host, links: &Links, oracles: Vec<Address>) -> Self {
        assert!(!oracles.is_empty(), "a cluster has oracles");
        Self(Rc::new(State {
            host: host.clone(),
            links: links.clone(),
            oracles: SharedCell::new(oracles.iter().map(|it| links.to(it)).collect()),
            primary: links.to(&oracles[0]).into(),
            standby: Cell::new(host.random() as u8 as usize),
            witness: Cell::default(),
            timestamps: Batches::new(links),
            appends: Batches::new(links),
            questions: Batches::new(links),
            spares: SharedCell::default(),
            lost_since: Cell::default(),
            position: Cell::default(),
            latest_term: OnceCell::new(),
            issuer: Cell::default(),
            crossing_time: Cell::default(),
            share: Cell::default(),
            gateway: OnceCell::new(),
            is_gateway: Cell::default(),
        }))
    }

    /// Has this process restart once the oracles turn out to have been put back from a backup, before
    /// it can act on anything that it has cached. A restore breaks every connection, so each new one
    /// to a shard waits for a timestamp: a running statement might otherwise never ask for one.
    pub fn restart_if_restored(&self, latest_term: LatestTerm) {
        assert!(
            self.0.latest_term.set(latest_term).is_ok(),
            "it is set once"
        );
        let client = Rc::downgrade(&self.0);
        self.0.links.set_vetting(move || {
            let client = client.upgrade().filter(|it| it.seen().is_some());
            let client = client.filter(|_| !base::planted!("read-across-a-restore"));
            Box::pin(async move {
                match client {
                    Some(client) => Self(client).now().await.is_ok(),
                    None => true,
                }
            })
        });
    }

    /// A timestamp above all that were issued, to anyone, before this call.
    /// It is asked for now, whether or not the future is polled.
    pub fn now(&self) -> impl Future<Output = Result<Stamp, Unavailable>> + use<> {
        let grant = self.timestamps(1);
        async move { Ok(grant.await?.first) }
    }

    /// The same for `count` consecutive ones.
    fn timestamps(&self, count: u32) -> impl Future<Output = Result<Grant, Unavailable>> + use<> {
        let sender = || {
            let (state, route) = (self.0.clone(), self.0.route());
            let send = async move |Count(count)| state.timestamps(count, route).await;
            (route, send)
        };
        let is_full = |it: &Count| it.0 + count > MAX_TIMESTAMPS_IN_A_BATCH;
        let batch = self.0.timestamps.open(&self.0.host, is_full, sender);
        let mut place = batch.add(|Count(sum)| std::mem::replace(sum, *sum + count));
        if self.0.is_gateway.get() && base::planted!("give-forwarded-batches-one-timestamp") {
            place = 0;
        }
        async move { Ok(batch.reply().await?.after(place)) }
    }

    /// A timestamp that nobody else has, issued not long ago. Under load it costs no round trip.
    pub async fn recent(&self) -> Result<Timestamp, Unavailable> {
        match self.spare() {
            Some(spare) => Ok(spare.timestamp),
            None => Ok(self.now().await?.timestamp),
        }
    }

    /// The same, if one is at hand.
    pub fn spare(&self) -> Option<Stamp> {
        let (now, latest) = (self.0.host.now(), self.0.links.generation().get());
        self.0.spares.borrow_mut().name(now, latest)
    }

    /// The latest epoch that this node has heard of. There may be a later one.
    pub fn likely_catalog(&self) -> CatalogEpoch {
        self.0.spares.borrow().catalog()
    }

    /// Like [`Client::now`], for the commit of a schema change: it starts a new epoch.
    pub async fn change_catalog(&self) -> Result<Stamp, Unavailable> {
        let ask = async |primary: &Link| primary.call(&ChangeCatalog, CALL_TIMEOUT).await;
        let (stamp, generation) = self.0.ask_primary(ask).await?;
        Ok(Stamp {
            generation,
            ..stamp
        })
    }

    /// Starts an epoch that [has leapt](CatalogEpoch::has_leapt_since) since all before it.
    pub async fn leap_catalog(&self) -> Result<Stamp, Unavailable> {
        let ask = async |primary: &Link| primary.call(&LeapCatalog, CALL_TIMEOUT).await;
        let (stamp, generation) = self.0.ask_primary(ask).await?;
        Ok(Stamp {
            generation,
            ..stamp
        })
    }

    /// Asks that timestamps skip ahead of `target`, and returns whether a primary has agreed. That proves
    /// nothing, since it may be deposed: only [`Client::now`] does. From cluster version 8.
    pub async fn leap_past(&self, target: Timestamp) -> bool {
        let ask = async |primary: &Link| primary.call(&LeapPast(target), CALL_TIMEOUT).await;
        matches!(self.0.ask_primary(ask).await, Ok((true, _)))
    }

    /// Asks that timestamps go on above `target`, however far ahead that is. Only [`Client::now`] proves that
    /// they have. From cluster version 9.
    pub async fn overtake(&self, target: Timestamp) -> Result<(), Unavailable> {
        let ask = async |primary: &Link| primary.call(&Overtake(target), CALL_TIMEOUT).await;
        self.0.ask_primary(ask).await.map(drop)
    }

    /// Tells the times of the timestamps from `first` up to the present. From cluster version 9.
    pub async fn calendar(&self, first: Timestamp) -> Result<Calendar, Unavailable> {
        // Any oracle would answer, but only the primary is sure to be up to date.
        self.now().await?;
        let primary = self.0.primary.borrow().clone();
        (primary.call(&AskCalendar(first), CALL_TIMEOUT).await).or(Err(Unavailable))
    }

    /// The whole calendar, as far as the oracles that answer know it. It needs no primary. From cluster version 9.
    pub async fn known_calendar(&self) -> Calendar {
        let (oracles, mut known) = (self.links(), Calendar::default());
        let ask = |oracle: &Link| oracle.call(&AskCalendar(Timestamp::ZERO), CALL_TIMEOUT);
        let answers = join_all(oracles.iter().map(ask)).await;
        (answers.into_iter().flatten()).for_each(|answer| known.merge(answer));
        known
    }

    /// Whether this node has heard that `generation` is over. Its oracles may have been given up, and
    /// a timestamp of theirs be below a commit that was acknowledged before it was asked for.
    pub fn is_superseded(&self, generation: Generation) -> bool {
        generation < self.generation()
    }

    pub fn generation(&self) -> Generation {
        self.0.links.generation().get()
    }

    /// The way to each oracle node.
    pub fn links(&self) -> Vec<Link> {
        self.0.oracles.borrow().clone()
    }

    /// How long this node has been waiting for any answer from a primary.
    pub fn lost_for(&self) -> Duration {
        (self.0.lost_since.get()).map_or(Duration::ZERO, |since| self.0.host.now() - since)
    }

    /// From now on, looks for the primary among these, and heeds no other. One that has been given up
    /// may still run, and take itself to be the primary.
    pub fn follow(&self, oracles: Vec<Address>) {
        assert!(!oracles.is_empty(), "a cluster has oracles");
        let links = oracles.iter().map(|address| self.0.links.to(address));
        self.0.oracles.replace(links.collect());
        let primary = self.0.primary.borrow().clone();
        if !self.0.is_heeded(&primary) {
            self.0.primary.replace(self.0.links.to(&oracles[0]));
        }
    }
}

impl State {
    /// That of a batch of timestamps or of decisions which is begun now.
    fn route(&self) -> Route {
        match self.is_gateway.get() {
            true => Route::FromGateway,
            false if self.should_forward() => Route::Forwarded,
            false => Route::Direct,
        }
    }

    fn wanted_spares(&self, route: Route) -> Wanted {
        (self.spares.borrow()).wanted(self.host.now(), route == Route::Forwarded)
    }

    async fn timestamps(&self, count: u32, route: Route) -> Result<Grant, Unavailable> {
        let spares = self.wanted_spares(route);
        let total = count + spares.count();
        let grant = if route == Route::Forwarded {
            self.forward_timestamps(total).await?
        } else {
            let fetch = async |primary: &Link| self.fetch(primary, total).await;
            let (mut grant, generation) = Box::pin(self.ask_primary(fetch)).await?;
            grant.first.generation = generation;
            grant
        };
        self.note_term(grant.first.generation, grant);
        (self.spares.borrow_mut()).refill(grant.after(count), spares, self.host.now());
        Ok(grant)
    }

    fn ask_first(&self, oracle: &Address) {
        if self.primary.borrow().address() != oracle
            && let Some(link) = (self.oracles.borrow().iter()).find(|it| it.address() == oracle)
        {
            self.primary.replace(link.clone());
        }
    }

    fn seen(&self) -> Option<TermId> {
        self.latest_term.get()?.of(self.links.generation().get())
    }

    fn note_term(&self, generation: Generation, grant: Grant) {
        let issuer = grant.term.map(|term| PrimaryId { generation, term });
        // Replies may cross. A client that shows its latest term sees only one history, whose terms rise.
        let earlier = self.latest_term.get().and(self.issuer.get());
        self.issuer.set(issuer.max(earlier));
        (self.latest_term.get()).inspect(|latest| latest.note(generation, grant.term));
    }

    /// Asks the primary and one standby at once, which takes one round trip where asking the primary
    /// alone takes two. If the standby does not second the primary in good time, it does that too.
    async fn fetch(&self, primary: &Link, count: u32) -> Result<Reply<Grant>, CallError> {
        let seen = self.seen();
        let (confirmed, turn) = (Timestamps { count, seen }, self.standby.get());
        let do_without = async || {
            base::rare!("oracle: a batch goes without its standby");
            self.standby.set(turn + 1);
            primary.call(&confirmed, CALL_TIMEOUT).await
        };
        let standbys = self.standbys_beside(primary, turn);
        if standbys.is_empty() {
            return do_without().await;
        }
        let confirmations =
            Vec::from_iter(standbys.iter().map(|it| it.call(&Second, CALL_TIMEOUT)));
        let request = UnconfirmedTimestamps { count, seen };
        let (first, claim) = match primary.call(&request, CALL_TIMEOUT).await? {
            Ok((first, _)) if base::planted!("trust-unconfirmed-oracle-batch") => {
                return Ok(Ok(first));
            }
            Ok(answer) => answer,
            Err(elsewhere) => return Ok(Err(elsewhere)),
        };
        let seconded = async {
            let seconds = confirmations.into_iter().map(async |confirmation| {
                claim
                    .is_seconded_by(confirmation.await.ok()??)
                    .then_some(())
            });
            match first_of(seconds).await {
                Some(()) => Ok(Ok(first)),
                None => do_without().await,
            }
        };
        let hedged = async {
            let grace = match self.links.is_stretched() {
                true => DISTANT_GRACE,
                false => STANDBY_GRACE,
            };
            self.host.sleep(grace).await;
            do_without().await
        };
        or(seconded, hedged).await
    }

    /// The standby whose `turn` it is, or all of them if they are in different regions.
    fn standbys_beside(&self, primary: &Link, turn: usize) -> Vec<Link> {
        let oracles = self.oracles.borrow();
        let mut others = (oracles.iter()).filter(|it| it.address() != primary.address());
        if self.links.is_stretched() {
            return others.cloned().collect();
        }
        let place = turn.checked_rem(others.clone().count());
        Vec::from_iter(place.and_then(|it| others.nth(it)).cloned())
    }

    /// Returns the primary's answer, and its generation.
    async fn ask_primary<T>(
        &self,
        ask: impl AsyncFn(&Link) -> Result<Reply<T>, CallError>,
    ) -> Result<(T, Generation), Unavailable> {
        let (mut deadline, mut unreachable) = (None, None);
        let began = self.host.now();
        for attempt in 0usize.. {
            self.lost_since.update(|since| since.or(Some(began)));
            let asked = self.primary.borrow().clone();
            let latest = self.links.generation();
            let (generation, asked_at) = (latest.get(), self.host.now());
            let hint = match self.unless_succeeded(&asked, ask(&asked)).await {
                Ok(Ok(_) | Err(Refusal::Undone))
                    if !self.is_heeded(&asked) || generation < latest.get() =>
                {
                    None
                }
                Ok(Ok(answer)) => {
                    self.note_answer_time(self.host.now() - asked_at);
                    self.primary.replace(asked);
                    self.lost_since.set(None);
                    return Ok((answer, generation));
                }
                Ok(Err(Refusal::NotPrimary(hint))) => hint,
                Ok(Err(Refusal::Undone)) => {
                    tracing::warn!("restarting, since the cluster has been restored from a backup");
                    self.host.restart()
                }
                Err(_) => {
                    unreachable = Some(asked.address().clone());
                    None
                }
            };
            if self.primary.borrow().address() == asked.address() {
                let hint = hint.filter(|hint| Some(hint) != unreachable.as_ref());
                self.primary.replace(self.next_to_ask(&asked, hint));
            }
            let now = self.host.now();
            if now > *deadline.get_or_insert(now + TIMEOUT) {
                self.lost_since.set(None);
                break;
            }
            if attempt >= HASTY_RETRIES {
                self.host.sleep(RETRY_PAUSE).await;
            }
        }
        base::rare!("oracle: no primary within a batch's timeout");
        Err(Unavailable)
    }

    fn is_heeded(&self, oracle: &Link) -> bool {
        (self.oracles.borrow().iter()).any(|it| it.address() == oracle.address())
    }

    fn next_to_ask(&self, last: &Link, hint: Option<Address>) -> Link {
        let oracles = self.oracles.borrow();
        let place_of = |address| oracles.iter().position(|it| it.address() == address);
        let following = place_of(last.address()).map_or(0, |it| (it + 1) % oracles.len());
        let hinted = hint.as_ref().and_then(place_of);
        let in_turn = (0..oracles.len()).map(|step| (following + step) % oracles.len());
        // A call to one that is frozen would hold the batch past the election.
        let may_answer = |place: &usize| oracles[*place].may_answer();
        let place = hinted.into_iter().chain(in_turn).find(may_answer);
        oracles[place.unwrap_or(following)].clone()
    }
}
