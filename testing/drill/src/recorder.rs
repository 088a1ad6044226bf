//! The clients of a drill.
//!
//! Quillpay is the load, in every style: half of it in one round trip, and half in several. Beside
//! it, on a thread of their own, run the *witnesses*: light clients that each stay with one
//! coordinator, and whose every answer is recorded.

mod closing;
mod feed;
mod lists;
mod load;
mod meter;
mod probes;
mod spanning;
mod tables;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use tokio::runtime::{Builder, Runtime};
use tokio::task::LocalSet;
use workload::connection::Error;
use workload::quillpay::{self, Report, Run};
use workload::{Failure, Session, Target, TcpConnection};

pub use self::load::{Load, SURGE_CLIENTS};
use self::meter::Meter;
use self::tables::Layout;
use crate::record::{CLIENTS_FILE, Clock, Entry, Lines, Opening, Wrong};

/// How long a witness waits for an answer before it connects again.
const TIMEOUT: Duration = Duration::from_secs(15);
const TICK: Duration = Duration::from_millis(200);

/// Clients at work.
pub struct Recording {
    runtime: Runtime,
    load: Load,
    runs: Vec<Run>,
    /// Of the runs that have finished.
    postings: Vec<quillpay::Record>,
    witnesses: JoinHandle<()>,
    feed: JoinHandle<()>,
    scene: Arc<Scene>,
}

/// What all the witnesses share.
struct Scene {
    target: Target,
    layout: Layout,
    clock: Clock,
    meter: Arc<Meter>,
    entries: Lines<Entry>,
    /// In the order of the layout's shards.
    commits: Vec<AtomicU64>,
    is_over: AtomicBool,
}

impl Recording {
    /// Loads the tables and sets the clients going.
    pub fn start(target: Target, load: Load, folder: &Path) -> anyhow::Result<Self> {
        let runtime = local::threads::runtime()?;
        let coordinators = target.coordinators().to_vec();
        runtime.block_on(load.open_accounts(&target))?;
        let layout = runtime.block_on(tables::create(&target));
        let layout = layout.context("creating the drill's tables")?;
        let pace = runtime.block_on(load.pace(&target))?;
        let follower = runtime.block_on(quillpay::Follower::start(&target));
        let follower = follower.context("starting a change feed")?;

        let entries = Lines::create(&folder.join(CLIENTS_FILE))?;
        entries.add(Entry::Opening(Opening {
            coordinators,
            shards: layout.shards.iter().map(|shard| shard.id).collect(),
            load: load.describe(pace),
        }));
        let meter = Arc::new(Meter::default());
        let scene = Arc::new(Scene {
            target: meter.watch(target),
            commits: layout.shards.iter().map(|_| AtomicU64::new(0)).collect(),
            layout,
            clock: Clock::start(),
            meter,
            entries,
            is_over: AtomicBool::new(false),
        });
        let start = |options| runtime.block_on(scene.start_run(options));
        let runs = load.runs(pace).into_iter().map(start);
        Ok(Self {
            runs: runs.collect::<Result<_, _>>()?,
            witnesses: scene.start_witnesses()?,
            feed: feed::start(scene.clone(), follower)?,
            postings: Vec::new(),
            runtime,
            load,
            scene,
        })
    }

    pub fn clock(&self) -> Clock {
        self.scene.clock
    }

    /// How many of the witnesses' commits each shard has taken so far.
    pub fn commits(&self) -> Vec<u64> {
        let counters = self.scene.commits.iter();
        counters.map(|it| it.load(Ordering::Relaxed)).collect()
    }

    /// Adds a crowd of clients that send as fast as they can, for as long as `during` takes.
    pub fn surge(&mut self, during: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<Report> {
        let run = self.scene.start_run(self.load.surge());
        let run = self.runtime.block_on(run)?;
        let waited = during();
        let report = self.finish_run(run);
        waited.map(|()| report)
    }

    /// Stops the clients, and records what the database holds in the end.
    pub fn finish(mut self) -> anyhow::Result<()> {
        self.scene.is_over.store(true, Ordering::Relaxed);
        self.runs.iter().for_each(Run::stop);
        for run in std::mem::take(&mut self.runs) {
            self.finish_run(run);
        }
        self.witnesses.join().expect("no witness panicked");
        self.feed.join().expect("no witness panicked");
        let scene = Arc::into_inner(self.scene).expect("every client has ended");
        let closing = self.runtime.block_on(closing::take(&scene, &self.postings));
        let closed = closing.map(|closing| scene.entries.add(Entry::Closing(closing)));
        scene.entries.close()?;
        closed.context("reading what the database holds in the end")
    }

    fn finish_run(&mut self, run: Run) -> Report {
        run.stop();
        let (report, postings) = self.runtime.block_on(run.finish());
        for what in &report.wrong_answers.examples {
            self.scene.note_wrong(what.clone());
        }
        self.postings.push(postings);
        report
    }
}

impl Scene {
    async fn start_run(&self, options: quillpay::RunOptions) -> anyhow::Result<Run> {
        let meter = self.meter.clone();
        let observer = Box::new(move |event: &quillpay::Event| meter.count(event));
        Run::start(&self.target, options, Some(observer)).await
    }

    fn start_witnesses(self: &Arc<Self>) -> std::io::Result<JoinHandle<()>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let scene = self.clone();
        Ok(thread::spawn(move || {
            let tasks = LocalSet::new();
            lists::start(&scene, &tasks);
            probes::start(&scene, &tasks);
            tasks.spawn_local(scene.tick());
            runtime.block_on(tasks);
        }))
    }

    async fn tick(self: Arc<Self>) {
        let mut began = self.clock.now();
        while self.goes_on_after(TICK).await {
            let span = self.clock.since(began);
            self.entries.add(Entry::Tick(self.meter.take(span)));
            began = span.ended;
        }
    }

    fn goes_on(&self) -> bool {
        !self.is_over.load(Ordering::Relaxed)
    }

    async fn goes_on_after(&self, pause: Duration) -> bool {
        tokio::time::sleep(pause).await;
        self.goes_on()
    }

    fn note_wrong(&self, what: String) {
        let at = self.clock.now();
        self.entries.add(Entry::Wrong(Wrong { at, what }));
    }
}

struct Witness {
    scene: Arc<Scene>,
    coordinator: usize,
    session: Session,
}

impl Witness {
    /// Takes the coordinators in turn as `number` rises.
    fn new(scene: &Arc<Scene>, number: usize) -> Self {
        let coordinator = number % scene.target.coordinators().len();
        Self {
            scene: scene.clone(),
            coordinator,
            session: Session::new(&scene.target.only(coordinator), number, tables::STATEMENTS),
        }
    }

    /// A witness asks for nothing that may be refused outright, so that is a wrong answer.
    async fn attempt<T>(
        &mut self,
        work: impl AsyncFnOnce(&mut TcpConnection) -> Result<T, Error>,
    ) -> Result<T, Failure> {
        let result = self.session.attempt(TIMEOUT, work).await;
        if let Err(Failure::Refused(error)) = &result {
            self.scene.note_wrong(error.to_string());
            tokio::time::sleep(TICK).await;
        }
        result
    }
}
