//! The clients of a sideshow: when they act, when they hang up, and the first wrong that they see.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Signal};
use futures_lite::future::or;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage};
use crate::check::{self, Violation};
use crate::client::{Client, Failure};
use crate::cluster::Cluster;

/// They act in bursts, so that few transactions both collide and span many seconds.
const BURST_EVERY: Duration = Duration::from_millis(250);
const BURST_SPREAD: Duration = Duration::from_millis(8);
const MAX_TURNS_IN_A_BURST: u64 = 2;
const LOOK_EVERY: Duration = Duration::from_millis(150);
/// The chance that a client hangs up in the middle of a turn, for no reason.
const WHIM: f64 = 0.03;

pub struct Troupe {
    name: &'static str,
    show: Box<dyn Sideshow>,
    cluster: Cluster,
    host: Host,
    random: Random,
    /// After this long without an answer, a client may hang up.
    timeout: Duration,
    running: Cell<usize>,
    is_stopping: Cell<bool>,
    pub is_resting: Cell<bool>,
    violation: RefCell<Option<Violation>>,
    changed: Signal,
}

/// A connection, to one life of one coordinator.
struct Line {
    client: Client,
    coordinator: usize,
    life: u64,
}

impl Troupe {
    pub const CLIENTS: usize = 4;

    /// Opens the sideshow on a healthy cluster, and starts its clients.
    pub async fn start(
        bill: Bill,
        cluster: &Cluster,
        random: Random,
    ) -> Result<Rc<Self>, Violation> {
        let troupe = Rc::new(Self {
            name: bill.name,
            show: (bill.make)(&random),
            cluster: cluster.clone(),
            host: cluster.host(),
            timeout: Duration::from_millis(random.pick(&[500, 2000, 30_000])),
            random,
            running: Self::CLIENTS.into(),
            is_stopping: Cell::default(),
            is_resting: Cell::default(),
            violation: RefCell::default(),
            changed: Signal::default(),
        });
        let mut client = cluster.connect(0).await.expect("a healthy cluster serves");
        match troupe.show.open(&mut troupe.stage(&mut client, 0)).await {
            Ok(()) => {}
            Err(Halt::Failed(failure)) => {
                return Err(troupe.violation(format!("it cannot open: {failure}")));
            }
            Err(Halt::Violated(violation)) => return Err(troupe.violation(violation.0)),
        }
        for _ in 0..Self::CLIENTS {
            troupe.host.spawn(troupe.clone().perform());
        }
        Ok(troupe)
    }

    /// Waits for the turns in flight. From now on no client gives up on a live coordinator.
    pub async fn stop(&self) {
        self.is_stopping.set(true);
        self.changed.wait_until(|| self.running.get() == 0).await;
    }

    /// Has the stopped sideshow give its verdict, for [`verdict`](Self::verdict) to return.
    pub async fn judge(&self) {
        while self.violation.borrow().is_none() {
            let judge = async |stage: &mut Stage<'_>| self.show.judge(stage).await;
            if self.take_turn(&mut None, judge).await {
                return;
            }
            self.host.sleep(LOOK_EVERY).await;
        }
    }

    /// Fails if anything has been found wrong so far.
    pub fn verdict(&self) -> Result<(), Violation> {
        self.violation.take().map_or(Ok(()), Err)
    }

    async fn perform(self: Rc<Self>) {
        let mut line = None;
        loop {
            let into_period = self.host.now().since_start.as_nanos() % BURST_EVERY.as_nanos();
            let wait = BURST_EVERY - Duration::from_nanos(into_period as u64);
            self.host
                .sleep(wait + self.random.span(Duration::ZERO..=BURST_SPREAD))
                .await;
            if self.is_stopping.get() {
                break;
            }
            let turns = if self.is_resting.get() {
                0
            } else {
                self.random.within(1..=MAX_TURNS_IN_A_BURST)
            };
            for _ in 0..turns {
                let act = async |stage: &mut Stage<'_>| {
                    or(self.show.act(stage), self.hang_up_on_a_whim()).await
                };
                self.take_turn(&mut line, act).await;
            }
        }
        self.running.update(|running| running - 1);
        self.changed.notify();
    }

    /// Runs `turn` on `line`, or else on a new one. The line is kept only if all goes well.
    async fn take_turn(
        &self,
        line: &mut Option<Line>,
        turn: impl AsyncFnOnce(&mut Stage<'_>) -> Result<(), Halt>,
    ) -> bool {
        let open = line.take();
        let coordinators = &self.cluster.coordinators;
        let (coordinator, life) = open.as_ref().map_or_else(
            || {
                let any = self.random.below(coordinators.len());
                (any, coordinators[any].starts())
            },
            |open| (open.coordinator, open.life),
        );
        let work = async {
            let mut client = match open {
                Some(open) => open.client,
                // A coordinator that is stopping turns newcomers away.
                None => (self.cluster.connect(coordinator).await).or(Err(Failure::Disconnected))?,
            };
            turn(&mut self.stage(&mut client, coordinator)).await?;
            Ok(Line {
                client,
                coordinator,
                life,
            })
        };
        let wrong = match or(work, self.time_out(coordinator, life)).await {
            Ok(open) => {
                *line = Some(open);
                return true;
            }
            Err(Halt::Failed(failure)) if check::is_transient(&failure) => return false,
            Err(Halt::Failed(failure)) => format!("nothing justifies {failure}"),
            Err(Halt::Violated(violation)) => violation.0,
        };
        tracing::info!("{wrong}");
        self.violation
            .borrow_mut()
            .get_or_insert(self.violation(wrong));
        false
    }

    async fn hang_up_on_a_whim(&self) -> Result<(), Halt> {
        if !self.random.chance(WHIM) {
            return std::future::pending().await;
        }
        self.host
            .sleep(self.random.span(Duration::ZERO..=2 * BURST_SPREAD))
            .await;
        Err(Failure::Disconnected.into())
    }

    async fn time_out(&self, coordinator: usize, life: u64) -> Result<Line, Halt> {
        let deadline = self.host.now() + self.timeout;
        loop {
            self.host.sleep(LOOK_EVERY).await;
            let is_gone = self.cluster.coordinators[coordinator].starts() != life;
            if is_gone || (self.host.now() >= deadline && !self.is_stopping.get()) {
                return Err(Failure::Disconnected.into());
            }
        }
    }

    fn stage<'a>(&'a self, client: &'a mut Client, coordinator: usize) -> Stage<'a> {
        let (random, host) = (&self.random, &self.host);
        Stage {
            client,
            cluster: &self.cluster,
            coordinator,
            random,
            host,
        }
    }

    fn violation(&self, what: String) -> Violation {
        Violation(format!("in the sideshow {}, {what}", self.name))
    }
}
