//! A run: clients that serve tickets, a prober and an auditor, each on its own connection.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use clap::{Parser, value_parser};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::bank::{Bank, claim_run_number};
use super::client::Client;
use super::periods;
use super::pool::Pool;
use super::schedule::{Schedule, Ticket};
use super::tally::Tally;
use super::traffic::{Traffic, split_id};
use super::transfer::Shown;
use super::{Counts, Event, Mix, Operation, Posting, Record, Report, SecondReport, Skew};
use crate::session::Session;
use crate::target::MAX_LOGINS;
use crate::threads::Threads;
use crate::{Percentiles, Target};

const MAX_RATE: u64 = 10_000_000;
/// The share of transfers whose returned balances are recorded. A prime, so it meets every style.
const SHOWN_ONE_IN: usize = 31;

#[derive(Clone, Debug, Parser)]
pub struct RunOptions {
    /// Connections that send transfers, spread evenly over the coordinators
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u16).range(1..))]
    pub clients: u16,
    /// How long to run [default: until interrupted]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub seconds: Option<u32>,
    // An open loop counts the waits that a closed one hides by sending less, which is no gain to
    // measure. It is off because the right rate depends on the cluster. Set it to measure latency
    // at a given load. See journal/workload.md.
    /// Start this many transfers a second, however the database is coping: an open loop
    /// [default: a closed loop, in which each client sends as fast as it is answered]
    #[arg(long, value_parser = value_parser!(u64).range(1..=MAX_RATE))]
    pub rate: Option<u64>,
    // It spares a coordinator a bare acknowledgement for each reply. It is off because a light load
    // then uses few of the connections, which would weaken a drill. Turn it on where packets are
    // dear. See journal/fleet-tail.md.
    /// Reuse the connection that became idle last, as a pool does [default: take them in turn]
    #[arg(long, requires = "rate")]
    pub pooled: bool,
    /// How a transfer is written. In one round trip: pipelined, returning, idempotent, ledger,
    /// ledger-cached or wallet. In several: guarded, interactive, read-committed or orm. A list with
    /// commas, or all, is a mix
    #[arg(long, default_value = "pipelined")]
    pub style: Mix,
    /// hot (1% of accounts take 30%), zipf (exponent 0.99), zipf:EXPONENT, or merchant (every
    /// transfer pays one account)
    #[arg(long, default_value = "hot")]
    pub skew: Skew,
    /// Balance reads to each transfer
    #[arg(long, default_value_t = 0)]
    pub reads: u16,
    /// Seconds from the start of one audit to the start of the next
    #[arg(long, default_value_t = 1)]
    pub audit_seconds: u32,
    /// Seconds before the first audit, so that several load machines can take turns
    #[arg(long, default_value_t = 0)]
    pub first_audit_seconds: u32,
    /// How long a client waits for an answer before it moves to another coordinator
    #[arg(long, default_value_t = 5000, value_parser = value_parser!(u32).range(1..))]
    pub timeout_ms: u32,
    /// Start at this time, in seconds since 1970, so that several load machines start together
    #[arg(long, value_name = "UNIX_TIME")]
    pub start_at: Option<u32>,
}

impl Default for RunOptions {
    fn default() -> Self {
        Self::parse_from(["run"])
    }
}

impl RunOptions {
    pub(super) fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.into())
    }

    pub(super) fn tickets_per_posting(&self) -> u64 {
        1 + u64::from(self.reads)
    }
}

/// Told of every operation as it ends, on the client's own thread.
pub type Observer = Box<dyn Fn(&Event) + Send + Sync>;

/// A run so far.
#[derive(Clone, Debug)]
pub struct Progress {
    pub elapsed: Duration,
    pub counts: Counts,
    /// The last whole second of the wall clock, once the run has covered one.
    pub last_second: Option<SecondReport>,
    pub audits: Percentiles,
    pub wrong_audits: u64,
    pub wrong_answers: u64,
}

/// A run under way. Dropping it ends its clients at once, and loses its record.
pub struct Run {
    shared: Arc<Shared>,
    clients: JoinSet<()>,
    _threads: Threads,
}

pub(super) struct Shared {
    pub options: RunOptions,
    pub traffic: Traffic,
    pub schedule: Schedule,
    pool: Pool,
    pub has_periods: bool,
    observer: Option<Observer>,
    results: Mutex<Results>,
}

struct Results {
    tally: Tally,
    record: Record,
}

impl Run {
    /// Connects the clients and sets them going, on threads of their own. The auditor and the prober
    /// run on the caller's runtime.
    pub async fn start(
        target: &Target,
        options: RunOptions,
        observer: Option<Observer>,
    ) -> anyhow::Result<Self> {
        target.expect_reachable().await?;
        let mut session = Session::new(target, 0, &[]);
        let bank = Bank::read(&mut session).await?;
        super::outbox::create(&mut session).await?;
        super::cached_entries::create(&mut session).await?;
        let has_periods = periods::exist(&mut session).await?;
        if has_periods {
            let hint =
                "this bank is audited by its entries\nhint: use --style ledger or --style wallet";
            anyhow::ensure!(options.style.writes_entries(), hint);
            (session.persist(Duration::MAX, periods::keep).await).context("opening a period")?;
        }
        let traffic = Traffic {
            bank,
            run: claim_run_number(&mut session).await?,
            skew: options.skew,
            mix: options.style,
        };
        let threads = Threads::for_clients(options.clients.into())?;
        let mut connecting = JoinSet::new();
        // A login's time limit counts its wait for a turn, which the last of thousands would overrun.
        let turns = Arc::new(Semaphore::new(MAX_LOGINS * target.coordinators().len()));
        for number in 0..usize::from(options.clients) {
            let (session, turns) = (Client::connect(target.clone(), number), turns.clone());
            let numbered = async move {
                let _turn = turns.acquire().await;
                (number, session.await)
            };
            connecting.spawn_on(numbered, threads.of_client(number));
        }
        let sessions = connecting.join_all().await;
        let prober = Client::connect(target.clone(), 1).await;

        let shared = Arc::new(Shared::new(options, traffic, has_periods, observer)?);
        let client = |session| Client::new(shared.clone(), session);
        let mut clients = JoinSet::new();
        clients.spawn(client(session).audit_regularly());
        clients.spawn(client(prober).probe());
        if has_periods {
            clients.spawn(client(Session::new(target, 0, &[])).keep_periods());
        }
        for (number, session) in sessions {
            clients.spawn_on(client(session).serve_tickets(), threads.of_client(number));
        }
        if shared.options.pooled {
            let shared = shared.clone();
            let dealing = async move { shared.pool.deal(&shared.schedule).await };
            clients.spawn_on(dealing, threads.of_client(0));
        }
        Ok(Self {
            shared,
            clients,
            _threads: threads,
        })
    }

    pub fn progress(&self) -> Progress {
        let elapsed = self.shared.schedule.now();
        let tally = &self.shared.results().tally;
        let start_ms = tally.window_ms.start;
        let last = (start_ms + elapsed.as_millis() as u64) / 1000 - 1;
        Progress {
            elapsed,
            counts: tally.counts(),
            last_second: (last * 1000 >= start_ms).then(|| SecondReport::of(tally, last)),
            audits: tally.audits.percentiles(),
            wrong_audits: tally.wrong_audits,
            wrong_answers: tally.wrong_answers.count,
        }
    }

    /// Whether the run has been stopped or its time is up. A backlog may remain.
    pub fn is_over(&self) -> bool {
        self.shared.schedule.now() >= self.shared.schedule.end()
    }

    /// Brings the end forward to now.
    pub fn stop(&self) {
        self.shared.schedule.stop();
        self.shared.close_window();
    }

    /// Waits for the end, and then for the operations that were due before it.
    pub async fn finish(self) -> (Report, Record) {
        self.clients.join_all().await;
        let shared = Arc::into_inner(self.shared).expect("every client has ended");
        let results = shared.results.into_inner().expect("no client panicked");
        (Report::new(results.tally), results.record)
    }
}

impl Shared {
    fn new(
        options: RunOptions,
        traffic: Traffic,
        has_periods: bool,
        observer: Option<Observer>,
    ) -> anyhow::Result<Self> {
        let (now, unix_now) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
        let unix_start = options.start_at.map_or(unix_now, seconds);
        let wait = unix_start.checked_sub(unix_now);
        let wait = wait.context("the time to start at had passed before the clients were ready")?;
        let ticket_rate = options.rate.map(|it| it * options.tickets_per_posting());
        let tally = Tally {
            window_ms: unix_start.as_millis() as u64..u64::MAX,
            ..Tally::default()
        };
        let record = Record::new(traffic);
        let shared = Self {
            schedule: Schedule::new(now + wait, options.seconds.map(seconds), ticket_rate),
            pool: Pool::default(),
            results: Mutex::new(Results { tally, record }),
            options,
            traffic,
            has_periods,
            observer,
        };
        shared.close_window();
        Ok(shared)
    }

    /// Makes the tally's window end when the schedule does.
    fn close_window(&self) {
        let window = &mut self.results().tally.window_ms;
        window.end = window.start + self.schedule.end().as_millis() as u64;
    }

    pub async fn next_ticket(&self) -> Option<Ticket> {
        match self.options.pooled {
            true => self.pool.next_ticket().await,
            false => self.schedule.next_ticket().await,
        }
    }

    pub fn note(&self, event: &Event, wrong_answer: Option<impl fmt::Display>) {
        if let Some(observer) = &self.observer {
            observer(event);
        }
        let ended = event.ended - self.schedule.instant(Duration::ZERO);
        let mut results = self.results();
        results.tally.add(event, ended);
        if let Operation::Post(posting) = event.operation {
            let (_, sequence) = split_id(posting.id());
            results.record.set(sequence, event.outcome);
        }
        if let Some(why) = wrong_answer {
            let description = format_args!("{:?} at {ended:.1?}: {why}", event.operation);
            results.tally.wrong_answers.add(description);
        }
    }

    pub fn note_shown(&self, posting: Posting, shown: [Option<Shown>; 2]) {
        let (_, sequence) = split_id(posting.id());
        if sequence % SHOWN_ONE_IN == 0 {
            (self.results().record.shown).extend(shown.into_iter().flatten());
        }
    }

    fn results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().expect("no client panicked")
    }
}

fn seconds(seconds: u32) -> Duration {
    Duration::from_secs(seconds.into())
}
