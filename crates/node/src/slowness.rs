//! Whether this coordinator is so much slower than its peers that clients should leave it.
//!
//! Every transaction of a client passes through its coordinator several times, so one starved coordinator sets
//! the whole cluster's p99. Only a load balancer can move the clients, and it goes by readiness.
//!
//! A sample is the time that the coordinator takes to wake, hear from each of its client threads and fetch a timestamp.
//! It is compared with the samples of the other coordinators in its region, by the [`Verdict`] that data nodes use.
//! Nothing is sampled or sent unless somebody has lately asked about the readiness of one of them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, Host, Instant, Signal};
use multiraft::{Delays, Neighbours, Pulse, Verdict, Vitals};
use placement::{NodeInfo, Role};
use rpc::{Links, Server};

/// The longest pause between samples. Each is drawn at random, so as not to fall into step with a throttle.
const PAUSE: Duration = Duration::from_millis(400);
/// For how long a question keeps the sampling going. It bridges the slowest usual scrapes of the metrics.
const INTEREST: Duration = Duration::from_secs(90);
/// The longest that a sample or a peer is waited for.
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PEERS_ASKED: usize = 5;

pub(crate) struct Slowness {
    host: Host,
    links: Links,
    placement: placement::Client,
    verdict: RefCell<Verdict>,
    peers: Neighbours,
    /// When the sample that is being taken was due, or the next one is.
    due: Cell<Option<Instant>>,
    /// Whether the last sample found this coordinator unable to serve.
    is_failing: Cell<bool>,
    /// Until when this coordinator judges itself.
    judged_until: Cell<Instant>,
    /// Until when it takes samples, for itself or for a peer.
    sampled_until: Cell<Instant>,
    wanted: Signal,
}

impl Slowness {
    pub fn serve(
        host: &Host,
        links: &Links,
        server: &Server,
        placement: placement::Client,
    ) -> Rc<Self> {
        let slowness = Rc::new(Self {
            host: host.clone(),
            links: links.clone(),
            placement,
            verdict: RefCell::default(),
            peers: Neighbours::default(),
            due: Cell::default(),
            is_failing: Cell::default(),
            judged_until: Cell::default(),
            sampled_until: Cell::default(),
            wanted: Signal::default(),
        });
        let this = slowness.clone();
        server.on_request(move |Pulse, responder| {
            this.keep_sampling();
            responder.reply(&this.vitals());
        });
        slowness
    }

    /// Most of the peers that answer must be well. So at most half of the coordinators are left out, and never the last.
    pub fn should_be_left_out(&self) -> bool {
        self.judged_until.set(self.host.now() + INTEREST);
        self.keep_sampling();
        let peers = self.peers.recent(self.host.now());
        let well = peers.iter().filter(|it| !it.is_sick).count();
        self.verdict.borrow().vitals().is_sick && 2 * well > peers.len()
    }

    /// Takes samples for ever. `probe` does the work that is timed, and says whether the coordinator can serve.
    pub async fn watch(self: Rc<Self>, probe: impl AsyncFn() -> bool) {
        let is_wanted = || self.host.now() < self.sampled_until.get();
        loop {
            self.wanted.wait_until(is_wanted).await;
            while is_wanted() {
                self.take_sample(&probe).await;
            }
            self.due.set(None);
            self.verdict.take();
        }
    }

    fn keep_sampling(&self) {
        self.sampled_until.set(self.host.now() + INTEREST);
        self.wanted.notify();
    }

    /// A delay counts as soon as it has begun, so that when all slow down together none finds the others still quick.
    fn vitals(&self) -> Vitals {
        let vitals = self.verdict.borrow().vitals();
        let overdue = self.due.get().map(|due| self.host.now() - due);
        Vitals {
            delay: vitals.delay.max(overdue.unwrap_or_default()),
            is_sick: vitals.is_sick || self.is_failing.get(),
        }
    }

    async fn take_sample(self: &Rc<Self>, probe: impl AsyncFn() -> bool) {
        let began = self.host.now();
        let due = began + self.host.jitter(PAUSE);
        self.due.set(Some(due));
        self.host.sleep_until(due).await;
        if due < self.judged_until.get() {
            self.ask_peers();
        }
        let can_serve = self.host.timeout(TIMEOUT, probe()).await;
        self.is_failing.set(can_serve != Ok(true));
        let now = self.host.now();
        let sample = Delays {
            round_trip: now - due,
            sync: Duration::ZERO,
        };
        let mut verdict = self.verdict.borrow_mut();
        let was_slow = verdict.vitals().is_sick;
        verdict.set_wide(self.links.round().is_some());
        verdict.observe(sample, now - began, &self.peers.recent(now));
        match (was_slow, verdict.vitals().is_sick) {
            (false, true) => tracing::warn!("this coordinator is much slower than its peers"),
            (true, false) => tracing::info!("this coordinator is no longer slow"),
            _ => {}
        }
    }

    /// Those of other regions are at another distance from the oracles, so their figures say nothing.
    fn ask_peers(self: &Rc<Self>) {
        let (map, own) = (self.placement.map(), self.placement.membership().node);
        if map.cluster_version() < ClusterVersion::V8 {
            return;
        }
        let region = map.find_node(own).and_then(NodeInfo::region);
        let is_peer = |it: &&NodeInfo| it.id != own && it.region() == region;
        let mut peers = Vec::from_iter(map.nodes_of(Role::Coordinator).filter(is_peer));
        peers.sort_by_cached_key(|_| self.host.random());
        for peer in peers.into_iter().take(MAX_PEERS_ASKED) {
            let answer = self.links.to(&peer.address).direct().call(&Pulse, TIMEOUT);
            let (this, node) = (self.clone(), peer.id);
            self.host.spawn(async move {
                if let Ok(vitals) = answer.await {
                    this.peers.note(node, this.host.now(), vitals);
                }
            });
        }
    }
}
