//! Finds the shard that holds a slot, and its leader, and asks it for as long as that is worth it.
//!
//! The map is only a first guess. A replica that does not lead says who does, and a shard that has
//! split says who its children are.

mod finishes;
mod introductions;
mod leaderless;
mod route_cache;
mod verify;

use std::iter;
use std::rc::Rc;
use std::time::Duration;

use base::{
    Address, ClusterVersion, Generation, HashMap, Host, ShardId, SharedCell, Slot, SlotRange,
};
use rpc::{CallError, Link, Links, Replies, Tag};
use serde::Serialize;
use types::{SqlError, SqlState};

use self::finishes::UnsentFinishes;
use self::introductions::Introductions;
pub use self::introductions::Meet;
use self::leaderless::{Leaderless, Majority};
use self::route_cache::RouteCache;
use crate::{Child, Refusal, Route, ToShard, Verb, too_large};

/// How long a shard may go without a leader before its callers give up.
const TIMEOUT: Duration = Duration::from_secs(10);
/// Less than a node that has died needs to start again and lead.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_millis(30);

#[derive(Clone)]
pub struct Router(Rc<State>);

struct State {
    host: Host,
    links: Links,
    lane: fn(&Links, &Address) -> Link,
    placement: placement::Client,
    route_cache: SharedCell<RouteCache>,
    /// The replica of each shard that is asked first.
    guesses: SharedCell<HashMap<ShardId, Link>>,
    leaderless: SharedCell<Leaderless>,
    introductions: Introductions,
    unsent: SharedCell<UnsentFinishes>,
}

impl Router {
    pub fn new(host: &Host, links: &Links, placement: placement::Client) -> Self {
        Self::on(Links::paced_to, host, links, placement)
    }

    /// A router to `child` alone, whose links carry no transactions.
    pub fn for_copying_to(&self, child: &Child) -> Self {
        let own = &self.0;
        let router = Self::on(Links::bulk_to, &own.host, &own.links, own.placement.clone());
        router.0.route_cache.borrow_mut().locate(child);
        router
    }

    fn on(
        lane: fn(&Links, &Address) -> Link,
        host: &Host,
        links: &Links,
        placement: placement::Client,
    ) -> Self {
        Self(Rc::new(State {
            host: host.clone(),
            links: links.clone(),
            lane,
            placement,
            route_cache: SharedCell::default(),
            guesses: SharedCell::default(),
            leaderless: SharedCell::default(),
            introductions: Introductions::default(),
            unsent: SharedCell::default(),
        }))
    }

    /// The latest version whose messages and commands may be used.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.0.placement.map().cluster_version()
    }

    /// See [`placement::Client::incarnation`].
    pub async fn incarnation(&self, present: Generation) -> Option<placement::Incarnation> {
        self.0.placement.incarnation(present).await
    }

    pub fn generation(&self) -> &rpc::LatestGeneration {
        self.0.links.generation()
    }

    /// See [`Links::round`].
    pub fn round(&self) -> Option<Duration> {
        self.0.links.round()
    }

    pub fn route(&self, slot: Slot) -> Route {
        let mut route_cache = self.0.route_cache.borrow_mut();
        route_cache.read(&self.0.placement.map());
        route_cache.route(slot)
    }

    /// The routes that cover `slots`, in order.
    pub fn routes(&self, slots: SlotRange) -> impl Iterator<Item = Route> {
        iter::successors(Some(self.route(slots.first)), move |route| {
            let last = route.slots.last;
            (last < slots.last).then(|| self.route(Slot(last.0 + 1)))
        })
    }

    /// Takes a shard's word for whom it has handed slots to.
    pub fn learn(&self, children: &[Child]) {
        let mut route_cache = self.0.route_cache.borrow_mut();
        children.iter().for_each(|child| route_cache.learn(child));
    }

    /// Asks whichever shard holds `slot`.
    pub async fn call_at<V: Verb>(&self, slot: Slot, verb: V) -> Result<V::Answer, Refusal> {
        let route = self.route(slot);
        let mut request = ToShard { route, verb };
        loop {
            match self.call(&request).await {
                Err(Refusal::SplitOff(_)) => request.route = self.route(slot),
                answer => return answer,
            }
        }
    }

    /// Repeats `request` until a leader answers. [`Refusal::NotLeader`] means that none was found.
    /// After [`Refusal::SplitOff`] this router has narrower routes for the request's slots.
    pub async fn call<V: Verb>(&self, request: &ToShard<V>) -> Result<V::Answer, Refusal> {
        let (host, route) = (&self.0.host, request.route);
        let (began, mut deadline, mut lost, mut revised) = (host.now(), None, None, None);
        self.send_finishes();
        self.introduce_if_due::<V>(route).await?;
        let (is_wide, mut has_had_last_chance) = (request.verb.is_wide(), false);
        while let Some(link) = self.guess(route.shard) {
            let apart = is_wide.then(|| self.link_beside(&link));
            let way = apart.as_ref().unwrap_or(&link);
            if is_wide || request.verb.is_bulky(host.limits()) {
                Box::pin(way.await_room()).await;
            }
            let copy = revised.as_deref().unwrap_or(request);
            let reply = way.call_costly(copy, V::TIMEOUT).await;
            let is_unserved = is_unserved(&reply);
            let names_a_leader = self.names_a_leader(&reply);
            match reply {
                Err(CallError::TimedOut) if V::WAITS_FOR_LOCKS => deadline = None,
                Err(CallError::Severed) if V::EVALUATES => {
                    self.redirect(route.shard, &link, None);
                    let first = lost.get_or_insert_with(|| link.address().clone());
                    if first != link.address()
                        && !base::planted!("resend-to-every-leader")
                        && self.has_died(&link).await
                    {
                        return Err(suspected_of_harm().into());
                    }
                }
                // Only its own connection is held up, as by others' wide requests.
                Err(CallError::Silent) if is_wide && !self.has_died(&link).await => {}
                Err(CallError::Silent) if request.verb.is_heavy() => {
                    self.redirect(route.shard, &link, None);
                    if lost.get_or_insert_with(|| link.address().clone()) != link.address() {
                        return Err(suspected_of_harm().into());
                    }
                }
                reply => {
                    if let Some(answer) = self.heed(route, &link, reply) {
                        return answer;
                    }
                }
            }
            // One that has had its whole timeout gets the usual refusal, after which it may be run again.
            if is_unserved && self.is_hopeless(route.shard) && host.now() - began < TIMEOUT {
                // The outage may have ended since the last caller, with another replica as the leader.
                if !names_a_leader || std::mem::replace(&mut has_had_last_chance, true) {
                    base::rare!("shard: a request fails at once for want of a majority");
                    return Err(Refusal::NoMajority);
                }
            }
            match deadline {
                None => deadline = Some(host.now() + TIMEOUT),
                Some(deadline) if host.now() < deadline => {
                    host.sleep(host.jitter(RETRY_PAUSE)).await;
                }
                Some(_) => break,
            }
            let verb = request.verb.after_waiting(host.now() - began);
            revised = verb.map(|verb| Box::new(ToShard { route, verb }));
        }
        base::rare!("shard: no leader within a caller's timeout");
        Err(Refusal::NotLeader(None))
    }

    /// Makes the first attempt of a [call](Self::call), for a `verb` that is encoded as a `V` is, and is
    /// neither bulky nor wide. Its reply is to be [heeded](Self::heed). `None` if it takes a whole call.
    pub fn post<V: Verb>(
        &self,
        route: Route,
        verb: impl Serialize,
        replies: &Replies<ToShard<V>>,
        tag: Tag,
    ) -> Option<Link> {
        self.send_finishes();
        self.stranger_to(route.shard).is_none().then_some(())?;
        let link = self.guess(route.shard)?;
        link.post(&ToShard { route, verb }, V::TIMEOUT, replies, tag);
        Some(link)
    }

    /// Learns what a reply by `link` says of where the shard is. `None` if it should be asked again.
    pub fn heed<Answer>(
        &self,
        route: Route,
        link: &Link,
        reply: Result<Result<Answer, Refusal>, CallError>,
    ) -> Option<Result<Answer, Refusal>> {
        match reply {
            Ok(Err(Refusal::NotLeader(hint))) => self.redirect(route.shard, link, hint),
            Ok(Err(Refusal::SplitOff(children))) => {
                self.learn(&children);
                if self.route(route.slots.first) != route {
                    return Some(Err(Refusal::SplitOff(children)));
                }
            }
            Ok(Err(Refusal::AskAgain)) => {}
            Ok(answer) => {
                self.0.leaderless.borrow_mut().note_answer(route.shard);
                return Some(answer);
            }
            Err(CallError::TooLarge) => {
                let what = "a request to a shard, or its reply,";
                return Some(Err(too_large(what, self.0.host.limits().frame_bytes).into()));
            }
            // The node is alive. If it has stopped leading, it will say so.
            Err(CallError::TimedOut | CallError::Overloaded) => {}
            Err(_) => self.redirect(route.shard, link, None),
        }
        None
    }

    /// The way to the same node for a [wide](Verb::is_wide) request. It is often slow to answer, so
    /// only `link` can tell that it needs a detour.
    fn link_beside(&self, link: &Link) -> Link {
        link.probe();
        let apart = self.0.links.bulk_to(link.address());
        match link.is_down() {
            true => apart,
            false => apart.direct(),
        }
    }

    /// A broken connection may only be an old one, to a process that lost its power long ago.
    async fn has_died(&self, link: &Link) -> bool {
        let host = &self.0.host;
        let deadline = host.now() + PROBE_TIMEOUT;
        while host.now() < deadline && !base::planted!("take-a-stale-link-for-a-death") {
            if link.answers(PROBE_TIMEOUT).await {
                return false;
            }
            host.sleep(RETRY_PAUSE).await;
        }
        true
    }

    /// Whether `reply` is that of a follower, and points to a leader which may answer.
    fn names_a_leader<Answer>(&self, reply: &Result<Result<Answer, Refusal>, CallError>) -> bool {
        let Ok(Err(Refusal::NotLeader(Some(leader)))) = reply else {
            return false;
        };
        !self.link_to(leader).is_out_of_reach() && !base::planted!("give-up-despite-a-hint")
    }

    fn is_hopeless(&self, shard: ShardId) -> bool {
        let links = Vec::from_iter(self.replicas(shard).iter().map(|it| self.link_to(it)));
        let (majority, now) = (Majority::of(&links), self.0.host.now());
        (self.0.leaderless.borrow_mut()).note_failure(shard, majority, now)
    }

    fn guess(&self, shard: ShardId) -> Option<Link> {
        let known = self.0.guesses.borrow().get(&shard).cloned();
        match known {
            Some(link) if link.is_out_of_reach() => {
                let other = self.reachable_after(shard, link.address());
                Some(other.map_or(link, |it| self.try_next(shard, &it)))
            }
            Some(link) => Some(link),
            None => Some(self.try_next(shard, self.replicas(shard).first()?)),
        }
    }

    /// Moves on from a replica that did not serve, unless another caller already has.
    fn redirect(&self, shard: ShardId, from: &Link, hint: Option<Address>) {
        let from = from.address();
        if (self.0.guesses.borrow().get(&shard)).is_none_or(|it| it.address() != from) {
            return;
        }
        let hint = hint.filter(|it| !self.0.placement.map().has_evicted(it));
        let next = (hint.filter(|it| self.link_to(it).may_answer()))
            .or_else(|| self.reachable_after(shard, from))
            .or_else(|| self.replicas_after(shard, from).into_iter().next());
        if let Some(next) = next {
            self.try_next(shard, &next);
        }
    }

    fn reachable_after(&self, shard: ShardId, last: &Address) -> Option<Address> {
        (self.replicas_after(shard, last).into_iter()).find(|it| self.link_to(it).may_answer())
    }

    /// All of the shard's replicas, in the order in which to try them after `last`.
    fn replicas_after(&self, shard: ShardId, last: &Address) -> Vec<Address> {
        let mut replicas = self.replicas(shard);
        // Always going back to the first could bounce for ever off its stale hint.
        let any = || self.0.host.random() as usize;
        let place = replicas.iter().position(|it| it == last);
        let place = place.map_or_else(any, |place| place + 1);
        let place = place.checked_rem(replicas.len()).unwrap_or(0);
        replicas.rotate_left(place);
        replicas
    }

    fn link_to(&self, replica: &Address) -> Link {
        (self.0.lane)(&self.0.links, replica)
    }

    fn try_next(&self, shard: ShardId, replica: &Address) -> Link {
        let link = self.link_to(replica);
        self.0.guesses.borrow_mut().insert(shard, link.clone());
        link
    }

    fn replicas(&self, shard: ShardId) -> Vec<Address> {
        (self.0.route_cache.borrow()).replicas(&self.0.placement.map(), shard)
    }
}

fn is_unserved<Answer>(reply: &Result<Result<Answer, Refusal>, CallError>) -> bool {
    matches!(
        reply,
        Ok(Err(Refusal::NotLeader(_))) | Err(CallError::Unreachable | CallError::Silent)
    )
}

/// One node that dies while it has a request, or falls silent under a heavy one, is a failover. After
/// two, the request may be the cause, so it goes no further, and its statement is not run again
/// unless the client asks.
fn suspected_of_harm() -> SqlError {
    let message = "two data nodes were lost while they were running this statement";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("Nothing was committed. Look at their logs before you run it again.")
}
