//! A node's whole view of the world, apart from its disk: real in production, seeded in tests.

use std::cell::Cell;
use std::fmt::Display;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use futures_lite::future;
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore, oneshot};

use crate::effort::{self, Fault, memory};
use crate::network::Network;
use crate::scratch::{Scratch, ScratchFile};
use crate::{Instant, Limits};

/// A boxed future that stays on its thread.
pub type LocalFuture<'a, T> = Pin<Box<dyn Future<Output = T> + 'a>>;

pub trait Clock {
    /// Never goes back, but may drift or stop.
    fn now(&self) -> Instant;
    /// The time since 1970. May step either way.
    fn wall_clock(&self) -> Duration;
    fn sleep_until(&self, deadline: Instant) -> LocalFuture<'static, ()>;
}

/// What happens, in this order, when a thread has dealt with all that had arrived.
#[derive(Clone, Copy)]
pub enum Phase {
    /// What has gathered is acted on, which may make more to send.
    Act,
    Send,
}

impl Phase {
    pub const ALL: [Self; 2] = [Self::Act, Self::Send];
}

/// The threads on which an offloaded job runs. No pool's jobs wait for another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// For jobs that take some milliseconds, such as a page of a scan.
    Brief,
    /// For jobs that take up to a tenth of a second or so.
    Moderate,
    /// For jobs that may take seconds. They share what processor time is left over.
    Costly,
    /// For reads of the disk that requests are waiting for. They take little processor time, so many run at once.
    Reads,
}

pub trait Scheduler {
    /// Runs `task` on this thread until it ends or the process does.
    fn spawn(&self, task: LocalFuture<'static, ()>);
    /// Resolves once the tasks that are ready to run, and any earlier phase, have had their turn.
    fn end_of_turn(&self, phase: Phase) -> LocalFuture<'static, ()>;
    /// See [`Host::stay_awake`].
    fn stay_awake(&self) {}
    /// Runs `job` where it cannot hold up this thread.
    fn offload(&self, pool: Pool, job: Box<dyn FnOnce() + Send>);
    /// Starts a further event loop, which shares this one's clock and lasts as long as the process.
    fn start_thread(&self, name: &'static str, main: Box<dyn FnOnce(Host) + Send>);
    /// The same, but the host may run the loop on this thread while it is not busy.
    fn start_movable(&self, name: &'static str, main: Box<dyn FnOnce(Host) + Send>) {
        self.start_thread(name, main);
    }
    /// Ends the process at once, saying why.
    fn halt(&self, reason: &str) -> !;
    /// Replaces the process with a fresh run of the same program, as abruptly as a crash would.
    fn restart(&self) -> !;
}

pub trait Entropy {
    /// On a real machine no value can be foretold from others, so these are fit for keys and nonces.
    fn random(&self) -> u64;
}

/// Everything that a host provides.
pub trait World: Clock + Scheduler + Entropy + Network + Scratch {}

impl<T: Clock + Scheduler + Entropy + Network + Scratch> World for T {}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct TimedOut;

/// A handle on the [`World`] of one thread of one process.
#[derive(Clone)]
pub struct Host(Rc<dyn World>, Rc<Queues>);

/// Each is first come, first served.
struct Queues {
    /// Where tasks that have had a slice of effort wait for their next.
    slices: Mutex<()>,
    /// Where those wait whose jobs must [run alone](effort::elsewhere_alone).
    alone: Arc<Mutex<()>>,
    /// Where those wait whose stacks are deep.
    deep: Semaphore,
    /// How many contained tasks have used much of a slice in this turn.
    spent_slices: Cell<usize>,
}

/// A turn is crowded once so many contained tasks have used much of a slice in it.
const CROWD: usize = 16;

impl Host {
    pub fn new(world: Rc<dyn World>) -> Self {
        let queues = Queues {
            slices: Mutex::default(),
            alone: Arc::default(),
            deep: Semaphore::new(effort::DEEP_TURNS),
            spent_slices: Cell::new(0),
        };
        Self(world, queues.into())
    }

    pub fn now(&self) -> Instant {
        self.0.now()
    }

    pub fn wall_clock(&self) -> Duration {
        self.0.wall_clock()
    }

    pub fn sleep(&self, span: Duration) -> LocalFuture<'static, ()> {
        self.0.sleep_until(self.now() + span)
    }

    pub fn sleep_until(&self, deadline: Instant) -> LocalFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }

    /// Drops `work` unless it ends within `timeout`.
    pub async fn timeout<F: Future>(
        &self,
        timeout: Duration,
        work: F,
    ) -> Result<F::Output, TimedOut> {
        let expiry = async {
            self.sleep(timeout).await;
            Err(TimedOut)
        };
        future::or(async { Ok(work.await) }, expiry).await
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.0.spawn(Box::pin(task));
    }

    /// Starts a further thread of tasks, and calls `main` there. Threads talk through channels, and
    /// the simulator decides when each one that is woken runs.
    pub fn start_thread(&self, name: &'static str, main: impl FnOnce(Host) + Send + 'static) {
        self.0.start_thread(name, Box::new(main));
    }

    /// The same, for tasks that talk mostly to this thread, and so run on it while they are not busy.
    /// They must keep nothing of a thread-local across an `await`.
    pub fn start_movable(&self, name: &'static str, main: impl FnOnce(Host) + Send + 'static) {
        self.0.start_movable(name, Box::new(main));
    }

    /// Runs `task` at once, while its data is still in the cache, and spawns it only if it must wait.
    pub fn start(&self, task: impl Future<Output = ()> + 'static) {
        let mut task = Box::pin(task);
        let nobody = &mut Context::from_waker(Waker::noop());
        if task.as_mut().poll(nobody).is_pending() {
            self.0.spawn(task);
        }
    }

    /// Lets every ready task run first. This is how work gathers into batches without a timer.
    pub fn end_of_turn(&self, phase: Phase) -> LocalFuture<'static, ()> {
        self.0.end_of_turn(phase)
    }

    /// Says that a message is due in a moment, for which many others are waiting in turn. This thread
    /// then polls for a few milliseconds, however little else it has to do, if a core can be spared.
    pub fn stay_awake(&self) {
        self.0.stay_awake();
    }

    /// Resolves once all that is ready to be sent has left.
    pub async fn after_sending(&self) {
        // The links send in the first of these phases, in no order with this task.
        self.end_of_turn(Phase::Send).await;
        self.end_of_turn(Phase::Act).await;
    }

    /// Lets other tasks run, after a slice of effort. Only one of the tasks that wait here goes on
    /// in each turn, so however many they are, they lengthen a turn by one slice.
    pub async fn give_way(&self) {
        let (host, (sender, turn)) = (self.clone(), oneshot::channel());
        // A task stands in line for it, since a future that is left unpolled there would stop all the rest.
        self.spawn(async move {
            let _first_in_line = host.1.slices.lock().await;
            if !sender.is_closed() {
                host.end_of_turn(Phase::Send).await;
            }
            _ = sender.send(());
        });
        _ = turn.await;
    }

    /// The same, for a task that counts towards a [crowd](Self::is_crowded) until this turn ends.
    pub(crate) async fn give_way_in_a_crowd(&self) {
        self.note_spent_slice();
        self.give_way().await;
        self.1.spent_slices.set(0);
    }

    pub(crate) fn note_spent_slice(&self) {
        self.1.spent_slices.update(|count| count + 1);
        if self.1.spent_slices.get() == CROWD {
            // They may all be cancelled before any has another slice.
            let host = self.clone();
            self.spawn(async move {
                host.end_of_turn(Phase::Send).await;
                host.1.spent_slices.set(0);
            });
        }
    }

    /// Whether this turn is long already. A task's first slice waits in no queue, and hundreds of
    /// costly statements may arrive at once.
    pub fn is_crowded(&self) -> bool {
        self.1.spent_slices.get() >= CROWD
    }

    pub(crate) fn deep_turns(&self) -> &Semaphore {
        &self.1.deep
    }

    pub(crate) async fn await_turn_alone(&self) -> OwnedMutexGuard<()> {
        self.1.alone.clone().lock_owned().await
    }

    /// Runs `work` so that it can [pause](effort::pause), and so that a panic ends only `work`.
    pub fn contain<F: Future>(&self, work: F) -> impl Future<Output = Result<F::Output, Fault>> {
        effort::contain(self, work, || false)
    }

    /// The same, but a lack of [`memory`] does not stop `work` while it is shielded.
    pub fn contain_shielded<F: Future>(
        &self,
        work: F,
        is_shielded: impl Fn() -> bool,
    ) -> impl Future<Output = Result<F::Output, Fault>> {
        effort::contain(self, work, is_shielded)
    }

    /// Runs a pure `job` of unknown cost off this thread, as [`compute_in`](Self::compute_in) does.
    /// It is tried among the moderate jobs first, so that those never wait for costly ones.
    pub async fn compute<T, Job>(&self, budget: u64, job: Job) -> Result<T, Fault>
    where
        T: Send + 'static,
        Job: Fn() -> T + Send + Sync + 'static,
    {
        let job = Arc::new(job);
        let run_in = |pool, budget| {
            let job = job.clone();
            self.compute_in(pool, budget, move || job())
        };
        match run_in(Pool::Moderate, budget.min(effort::MODERATE_BUDGET)).await {
            Err(Fault::TooCostly) => run_in(Pool::Costly, budget).await,
            outcome => outcome,
        }
    }

    /// Runs `job` off this thread. It is abandoned if it panics, if it would spend more than
    /// `budget`, if the node cannot afford its [`memory`], or if the future is dropped.
    pub fn compute_in<T, Job>(
        &self,
        pool: Pool,
        budget: u64,
        job: Job,
    ) -> impl Future<Output = Result<T, Fault>> + use<T, Job>
    where
        T: Send + 'static,
        Job: FnOnce() -> T + Send + 'static,
    {
        let ((done, result), caller) = (oneshot::channel(), Arc::new(()));
        let watch = Arc::downgrade(&caller);
        let is_unwanted =
            move || watch.strong_count() == 0 && !crate::planted!("finish-unwanted-jobs");
        let run = move || {
            let work = || effort::run_job(budget, Box::new(is_unwanted), job);
            drop(done.send(memory::growth_of(work)));
        };
        self.0.offload(pool, Box::new(run));
        async move {
            let _waiting = caller;
            let (outcome, bytes) = result.await.expect("an offloaded job is answered");
            // What the job has made is now its caller's.
            memory::note_allocated(bytes);
            outcome
        }
    }

    /// Runs a brief `job` off this thread, and resolves to its result.
    pub fn offload<T, Job>(&self, job: Job) -> impl Future<Output = T> + use<T, Job>
    where
        T: Send + 'static,
        Job: FnOnce() -> T + Send + 'static,
    {
        self.offload_to(Pool::Brief, job)
    }

    /// The same, in a given pool.
    pub fn offload_to<T, Job>(&self, pool: Pool, job: Job) -> impl Future<Output = T> + use<T, Job>
    where
        T: Send + 'static,
        Job: FnOnce() -> T + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        self.0
            .offload(pool, Box::new(move || drop(done.send(job()))));
        async { result.await.expect("an offloaded job runs to its end") }
    }

    pub fn halt(&self, reason: impl Display) -> ! {
        self.0.halt(&reason.to_string())
    }

    /// Starts the program again in this process's place. Only what is synced outlives that.
    pub fn restart(&self) -> ! {
        self.0.restart()
    }

    /// Unwraps a result whose failure, such as a damaged disk's, the node must not outlive.
    pub fn or_halt<T>(&self, result: Result<T, impl Display>) -> T {
        result.unwrap_or_else(|error| self.halt(error))
    }

    pub fn random(&self) -> u64 {
        self.0.random()
    }

    /// A span between half of `span` and all of it, so that retries do not march in step.
    pub fn jitter(&self, span: Duration) -> Duration {
        span / 2 + span * (self.random() % 512) as u32 / 1024
    }

    pub fn scratch_file(&self) -> std::io::Result<Arc<dyn ScratchFile>> {
        self.0.scratch_file()
    }

    pub fn limits(&self) -> Limits {
        self.0.limits()
    }

    pub fn network(&self) -> &dyn Network {
        &*self.0
    }
}
