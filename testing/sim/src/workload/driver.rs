//! The clients of a run: when they act, when they give up, and the history that they write.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Signal, Timestamp};
use futures_lite::future::or;
use simhost::Random;

use super::session::{HungUp, Session};
use super::{Delivery, Ending, Mix, Outcome, Plan, Record, Statement};
use crate::client::{Client, Protocol};
use crate::cluster::Cluster;

/// A client's start within a burst is spread over about the length of a transaction.
const BURST_SPREAD: Duration = Duration::from_millis(5);
const AUDITS_IN_A_BURST: usize = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Clients act in bursts, so that a few hundred transactions both collide and span many seconds.
#[derive(Clone, Debug)]
pub struct Load {
    pub mix: Mix,
    pub clients: usize,
    pub burst_every: Duration,
    /// How many transactions each client may run in one burst.
    pub burst_length: u64,
    /// After this long without an answer, a client may hang up and try another coordinator.
    pub timeout: Duration,
    /// The chance that a transaction is interrupted on purpose, by a hang-up, a timeout or a cancel.
    pub interruptions: f64,
    /// The chance that a transaction which tells its snapshot imports an earlier one.
    pub imports: f64,
}

impl Load {
    pub fn draw(random: &Random) -> Self {
        Self {
            mix: Mix::draw(random),
            clients: random.pick(&[2, 3, 4, 6, 10]),
            burst_every: Duration::from_millis(random.pick(&[100, 200, 350])),
            burst_length: random.pick(&[1, 2, 3]),
            timeout: Duration::from_millis(random.pick(&[150, 500, 2000, 30_000])),
            interruptions: random.pick(&[0.0, 0.0, 0.05, 0.2]),
            imports: random.pick(&[0.0, 0.1, 0.5]),
        }
    }
}

pub struct Clients {
    pub load: Load,
    cluster: Cluster,
    host: Host,
    random: Random,
    history: RefCell<Vec<Record>>,
    /// The ids of the auditor's transactions.
    audits: RefCell<Vec<i64>>,
    last_id: Cell<i64>,
    commits: Cell<u64>,
    running: Cell<usize>,
    /// While this is set, only the auditor starts new bursts.
    pub resting: Cell<bool>,
    /// A bound on how long the transactions that begin from now on sit idle after each statement.
    longest_thought: Cell<Option<Duration>>,
    stopping: Cell<bool>,
    changed: Signal,
}

/// A connection, and the life of the coordinator that it leads to.
struct Line {
    client: Client,
    coordinator: usize,
    life: u64,
}

/// How a client cuts its own transaction short, and how soon.
#[derive(Clone, Copy)]
enum Interruption {
    HangUp(Duration),
    Timeout(Duration),
    Cancel(Duration),
}

impl Clients {
    pub fn new(cluster: &Cluster, load: Load, random: Random) -> Rc<Self> {
        Rc::new(Self {
            load,
            cluster: cluster.clone(),
            host: cluster.host(),
            random,
            history: RefCell::default(),
            audits: RefCell::default(),
            last_id: Cell::default(),
            commits: Cell::default(),
            running: Cell::default(),
            resting: Cell::default(),
            longest_thought: Cell::default(),
            stopping: Cell::default(),
            changed: Signal::default(),
        })
    }

    pub fn limit_thinking(&self, longest: Option<Duration>) {
        self.longest_thought.set(longest);
        self.changed.notify();
    }

    /// Its client never gives up, since it could not then tell whether the accounts exist.
    pub async fn open_accounts(&self) {
        self.stopping.set(true);
        self.insist(0, |_| self.load.mix.opening_accounts()).await;
        self.stopping.set(false);
    }

    /// Starts the clients, and an auditor that reads only through the first coordinator.
    pub fn start(self: &Rc<Self>) {
        self.running.set(self.load.clients + 1);
        for _ in 0..self.load.clients {
            self.host.spawn(self.clone().work());
        }
        self.host.spawn(self.clone().audit());
    }

    /// Waits for the transactions in flight. From now on no client gives up on a live coordinator.
    pub async fn stop(&self) {
        self.stopping.set(true);
        self.changed.wait_until(|| self.running.get() == 0).await;
    }

    pub fn history(&self) -> Ref<'_, Vec<Record>> {
        self.history.borrow()
    }

    pub fn slowest_audit(&self) -> Option<Record> {
        let (history, audits) = (self.history(), self.audits.borrow());
        let records = history.iter().filter(|it| audits.contains(&it.plan.id));
        records.max_by_key(|it| it.ended - it.began).cloned()
    }

    /// How many writing transactions have been acknowledged.
    pub fn commits(&self) -> u64 {
        self.commits.get()
    }

    pub async fn next_commit(&self) {
        let seen = self.commits();
        self.changed.wait_until(|| self.commits() > seen).await;
    }

    pub async fn next_burst(&self) {
        let period = self.load.burst_every;
        let into_period = self.now().as_nanos() % period.as_nanos();
        let wait = period - Duration::from_nanos(into_period as u64);
        self.host.sleep(wait).await;
    }

    /// Runs a transaction, made afresh from each try's id, until it commits.
    pub async fn insist(&self, coordinator: usize, statements: impl Fn(i64) -> Vec<Statement>) {
        self.insist_by(Delivery::Interactive, coordinator, statements)
            .await;
    }

    pub async fn insist_by(
        &self,
        delivery: Delivery,
        coordinator: usize,
        statements: impl Fn(i64) -> Vec<Statement>,
    ) {
        while !self.try_once(delivery, coordinator, &statements).await {}
    }

    /// Says whether the transaction committed. If not, it pauses before it returns.
    pub async fn try_once(
        &self,
        delivery: Delivery,
        coordinator: usize,
        statements: impl Fn(i64) -> Vec<Statement>,
    ) -> bool {
        let id = self.next_id();
        let plan = Plan {
            id,
            statements: [vec![Statement::Snapshot], statements(id)].concat(),
            delivery,
            protocol: Protocol::Simple,
            ending: Ending::Commit,
            thinking: Duration::ZERO,
        };
        if self.run(&mut None, coordinator, plan, None).await == Some(Outcome::Committed) {
            return true;
        }
        self.host.sleep(RETRY_PAUSE).await;
        false
    }

    /// No transaction so far has a higher id.
    pub fn last_id(&self) -> i64 {
        self.last_id.get()
    }

    async fn work(self: Rc<Self>) {
        let mut line = None;
        while self.await_turn().await {
            if self.resting.get() {
                continue;
            }
            for _ in 0..self.random.within(1..=self.load.burst_length) {
                let plan = self.load.mix.plan(self.next_id(), &self.random);
                let plan = self.perhaps_in_the_past(plan);
                let coordinator = self.random.below(self.cluster.coordinators.len());
                let interruption = self.draw_interruption();
                self.run(&mut line, coordinator, plan, interruption).await;
            }
        }
    }

    async fn audit(self: Rc<Self>) {
        let mut line = None;
        while self.await_turn().await {
            for _ in 0..self.random.below(AUDITS_IN_A_BURST + 1) {
                let plan = self.load.mix.audit(self.next_id(), &self.random);
                self.audits.borrow_mut().push(plan.id);
                self.run(&mut line, 0, plan, None).await;
            }
        }
    }

    fn perhaps_in_the_past(&self, mut plan: Plan) -> Plan {
        if matches!(plan.statements[0], Statement::Snapshot)
            && self.random.chance(self.load.imports)
            && let Some(snapshot) = self.past_moment()
        {
            plan.statements.insert(0, Statement::Import(snapshot));
        }
        plan
    }

    /// A timestamp that some client was told, or one between two such.
    fn past_moment(&self) -> Option<Timestamp> {
        let (history, reach) = (self.history(), self.random.pick(&[2, 10, 50, usize::MAX]));
        let recent = history
            .iter()
            .rev()
            .flat_map(Record::timestamps)
            .take(reach);
        let recent = Some(Vec::from_iter(recent)).filter(|it| !it.is_empty())?;
        let [one, other] = [(); 2].map(|()| self.random.pick(&recent).0);
        Some(Timestamp(self.random.pick(&[one, one.midpoint(other)])))
    }

    fn draw_interruption(&self) -> Option<Interruption> {
        let span = self.random.span(Duration::ZERO..=2 * BURST_SPREAD);
        let ways = [
            Interruption::HangUp,
            Interruption::Timeout,
            Interruption::Cancel,
        ];
        (self.random.chance(self.load.interruptions)).then(|| self.random.pick(&ways)(span))
    }

    /// Waits for a client's place in the next burst. False if it is to stop instead.
    async fn await_turn(&self) -> bool {
        self.next_burst().await;
        let offset = self.random.span(Duration::ZERO..=BURST_SPREAD);
        self.host.sleep(offset).await;
        if self.stopping.get() {
            self.running.update(|running| running - 1);
            self.changed.notify();
        }
        !self.stopping.get()
    }

    /// Runs `plan` on `line`, or else on a new one to `coordinator`. `None` if none can be had.
    async fn run(
        &self,
        line: &mut Option<Line>,
        coordinator: usize,
        plan: Plan,
        interruption: Option<Interruption>,
    ) -> Option<Outcome> {
        let mut open = match line.take() {
            Some(open) => open,
            None => self.dial(coordinator).await?,
        };
        if let Some(Interruption::Timeout(span)) = interruption {
            let set = format!("SET statement_timeout = {}", span.as_millis() + 1);
            let set = async { open.client.execute(&set).await.or(Err(HungUp)) };
            let give_up = async { Err(self.time_out(open.coordinator, open.life).await) };
            or(set, give_up).await.ok()?;
        }
        if let Some(Interruption::Cancel(span)) = interruption {
            self.cancel_after(span, &open);
        }
        let mut record = Record::begin(plan, open.coordinator, self.now());
        let session = Session {
            host: &self.host,
            client: &mut open.client,
            record: &mut record,
            longest_thought: (&self.longest_thought, &self.changed),
        };
        let give_up = async {
            match interruption {
                Some(Interruption::HangUp(span)) => self.host.sleep(span).await,
                _ => return Err(self.time_out(open.coordinator, open.life).await),
            }
            Err(HungUp)
        };
        match or(session.run(), give_up).await {
            Ok(()) => *line = interruption.is_none().then_some(open),
            Err(HungUp) => record.ended = self.now(),
        }
        tracing::debug!("{record}");
        let outcome = record.outcome;
        if outcome == Outcome::Committed && record.wrote() {
            self.commits.update(|commits| commits + 1);
            self.changed.notify();
        }
        self.history.borrow_mut().push(record);
        Some(outcome)
    }

    fn cancel_after(&self, span: Duration, line: &Line) {
        let (cluster, coordinator) = (self.cluster.clone(), line.coordinator);
        let (cancel, pause) = (line.client.canceller(), self.host.sleep(span));
        self.host.spawn(async move {
            pause.await;
            if let Some(stream) = cluster.dial(coordinator) {
                cancel(stream).await;
            }
        });
    }

    async fn dial(&self, coordinator: usize) -> Option<Line> {
        let life = self.cluster.coordinators[coordinator].starts();
        let connect = async { self.cluster.connect(coordinator).await.or(Err(HungUp)) };
        let give_up = async { Err(self.time_out(coordinator, life).await) };
        Some(Line {
            client: or(connect, give_up).await.ok()?,
            coordinator,
            life,
        })
    }

    async fn time_out(&self, coordinator: usize, life: u64) -> HungUp {
        const LOOK_EVERY: Duration = Duration::from_millis(150);
        let deadline = self.now() + self.load.timeout;
        loop {
            self.host.sleep(LOOK_EVERY).await;
            // A machine that lost its power never said goodbye. TCP's keep-alives would find out.
            let is_gone = self.cluster.coordinators[coordinator].starts() != life;
            let may_give_up = self.now() >= deadline && !self.stopping.get();
            if is_gone || (may_give_up && self.random.chance(0.5)) {
                return HungUp;
            }
        }
    }

    fn next_id(&self) -> i64 {
        self.last_id.update(|id| id + 1);
        self.last_id.get()
    }

    fn now(&self) -> Duration {
        self.host.now().since_start
    }
}
