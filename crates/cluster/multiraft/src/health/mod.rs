//! Whether this node is too sick to lead: a *grey failure*, which no election would notice.
//!
//! Each node judges only itself. It times a round trip to whichever neighbour answers soonest, and
//! a sync of its log, and each answer brings that neighbour's own figures to compare with. A node
//! with a slow network or processor finds every neighbour far away, while its neighbours each find
//! some other near. So a slow observer blames itself, and nobody gathers opinions. A round trip to another
//! region says nothing of either end, so a node with no nearer neighbour is judged by its disk, and by how
//! late it wakes.
//!
//! A sick node hands over its leads and declines new ones, but votes and follows as before. It leads
//! if no other can. A wrong verdict therefore costs a handover, and never a promise.

mod lag;
mod neighbours;
mod verdict;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{Host, Instant, NodeId, Signal};
use futures_lite::future::zip;
use rpc::{Links, Method, Server};
use serde::{Deserialize, Serialize};
use storage::{Durability, Log};

pub use self::neighbours::Neighbours;
use self::verdict::MARGIN;
pub use self::verdict::{Verdict, Vitals};
use crate::{Commons, Delays, Member};

/// The pause between samples at a node that logs nothing, and is not the oracle's primary.
const IDLE_PAUSE: Duration = Duration::from_secs(2);
/// The longest pause at any other: usually, and after a sample that was not quick.
const CALM_PAUSE: Duration = Duration::from_millis(400);
const ALERT_PAUSE: Duration = Duration::from_millis(200);
/// A delay up to this is quick, whatever the neighbours' are.
const QUICK: Duration = MARGIN.checked_div(4).unwrap();
/// How many neighbours are asked for one sample, unless the last was quick. Then one is.
const MAX_ASKED: usize = 5;
/// The longest that a round trip or a sync is waited for.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Asks a neighbour how it is.
#[derive(Serialize, Deserialize)]
pub struct Pulse;

impl rpc::Message for Pulse {
    const METHOD: Method = Method::Pulse;
}

impl rpc::Request for Pulse {
    type Reply = Vitals;
}

pub struct Health {
    host: Host,
    links: Links,
    log: Rc<dyn Log>,
    verdict: RefCell<Verdict>,
    heard: Neighbours,
    /// The first neighbour to answer for the sample that is being taken, or else for the last.
    nearest: Cell<Option<NodeId>>,
    answered: Signal,
    /// When the next sample is to be taken, or the present one was.
    due: Cell<Instant>,
    commons: Arc<Commons>,
}

impl Health {
    pub fn serve(
        host: &Host,
        links: &Links,
        server: &Server,
        log: Rc<dyn Log>,
        commons: Arc<Commons>,
    ) -> Rc<Self> {
        let health = Rc::new(Self {
            host: host.clone(),
            links: links.clone(),
            log,
            verdict: RefCell::default(),
            heard: Neighbours::default(),
            nearest: Cell::default(),
            answered: Signal::default(),
            due: host.now().into(),
            commons,
        });
        let this = health.clone();
        server.on_request(move |Pulse, responder| responder.reply(&this.vitals()));
        health
    }

    /// Takes samples for ever.
    pub async fn watch(self: Rc<Self>) {
        let (mut last, mut last_at) = (Some(Delays::default()), self.host.now());
        loop {
            let worst = self.verdict.borrow().vitals().delay;
            let is_calm = last.is_none() || worst <= QUICK;
            // A process that is starved of its processor wakes late, and may then be quick for a while.
            let due = self.host.now() + self.draw_pause(is_calm);
            self.due.set(due);
            self.host.sleep_until(due).await;
            let has_logged = self.commons.has_logged.take();
            let is_busy = self.commons.has_led_oracle.take() || has_logged;
            let is_well = is_calm && !self.verdict.borrow().vitals().is_sick;
            if is_well && !is_busy && due - last_at < IDLE_PAUSE {
                continue;
            }
            let asked = self.choose(self.commons.neighbours(), is_well);
            let is_disk_of_interest = has_logged || last.is_some_and(|it| it.sync > QUICK);
            let sync = async {
                match is_disk_of_interest {
                    true => self.time_sync().await,
                    false => Duration::ZERO,
                }
            };
            let (round_trip, sync) = zip(self.time_round_trip(asked, due), sync).await;
            last = round_trip.map(|round_trip| Delays { round_trip, sync });
            let step = self.host.now() - std::mem::replace(&mut last_at, self.host.now());
            if let Some(sample) = last {
                self.commons.throttle.note_delay(sample.round_trip);
                self.judge(sample, step);
            }
        }
    }

    /// A pause from a narrow range could fall into step with a throttle that stops the process at
    /// regular times, and so miss most of each stop.
    fn draw_pause(&self, is_calm: bool) -> Duration {
        match is_calm {
            true => self.host.jitter(CALM_PAUSE),
            false => 2 * self.host.jitter(ALERT_PAUSE) - ALERT_PAUSE,
        }
    }

    /// A node owns up to a delay at once, even in a sample that it has yet to finish. Otherwise,
    /// when all slow down together, the first to notice would find the others still quick.
    fn vitals(&self) -> Vitals {
        let mut vitals = self.verdict.borrow().vitals();
        vitals.delay = vitals.delay.max(self.host.now() - self.due.get());
        vitals.is_sick = self.commons.is_sick();
        vitals
    }

    /// The nearest neighbour, and unless all is well, a few others at random.
    fn choose(&self, mut neighbours: Vec<Member>, is_well: bool) -> Vec<Member> {
        let nearest = self.nearest.take();
        let is_nearest = |it: &Member| Some(it.node) == nearest;
        match is_well && neighbours.iter().any(is_nearest) {
            true => neighbours.retain(is_nearest),
            false => neighbours.sort_by_cached_key(|it| (!is_nearest(it), self.host.random())),
        }
        neighbours.truncate(MAX_ASKED);
        neighbours
    }

    /// The time from `due` to the first answer, if one comes. A distant neighbour's round trip is left out.
    async fn time_round_trip(
        self: &Rc<Self>,
        asked: Vec<Member>,
        due: Instant,
    ) -> Option<Duration> {
        let (is_wanted, asked_at) = (Rc::new(()), self.host.now());
        for Member { node, address } in asked {
            let answer = self.links.to(&address).direct().call(&Pulse, TIMEOUT);
            let (this, sample) = (self.clone(), Rc::downgrade(&is_wanted));
            self.host.spawn(async move {
                let Ok(vitals) = answer.await else { return };
                this.heard.note(node, this.host.now(), vitals);
                if sample.upgrade().is_some() {
                    this.nearest.update(|first| first.or(Some(node)));
                    this.answered.notify();
                }
            });
        }
        let answer = self.answered.wait_until(|| self.nearest.get().is_some());
        self.host.timeout(TIMEOUT, answer).await.ok()?;
        let is_distant = self.commons.is_distant(self.nearest.get()?);
        match is_distant && !base::planted!("blame-a-node-for-its-distance") {
            true => Some(asked_at - due),
            false => Some(self.host.now() - due),
        }
    }

    /// Under load this shares the sync that the groups' own writes wait for.
    async fn time_sync(&self) -> Duration {
        let (began, sync) = (self.host.now(), self.log.write(vec![], Durability::Synced));
        if let Ok(synced) = self.host.timeout(TIMEOUT, sync).await {
            self.host.or_halt(synced);
        }
        self.host.now() - began
    }

    fn judge(&self, sample: Delays, step: Duration) {
        let neighbours = self.heard.recent(self.host.now());
        let mut verdict = self.verdict.borrow_mut();
        let was_slow = verdict.sickness().is_some();
        verdict.set_wide(
            self.links.round().is_some() || base::knobs::get(base::knobs::ORACLE_LAG).is_some(),
        );
        if self.links.round().is_none() {
            tracing::info!(us = sample.total().as_micros() as u64, "a sample of health");
        }
        verdict.observe(sample, step, &neighbours);
        self.commons.set_slowness(verdict.sickness());
        match (was_slow, verdict.sickness()) {
            (false, Some(sickness)) => {
                base::rare!("replica: a node finds itself slow");
                tracing::warn!("this node {sickness}");
            }
            (true, None) => tracing::info!("this node is no longer slow"),
            _ => {}
        }
    }
}
