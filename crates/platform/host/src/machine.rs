//! A node's thread, and the [`World`](base::host::World) that its tasks see.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};
use std::{io, panic, thread};

use base::host::{Clock, Entropy, Pool, Scheduler};
use base::network::{Connection, Listener, Network};
use base::{Address, Host, Instant, KeyId, LocalFuture, Phase};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tls::Credentials;
use tokio::runtime::{self, LocalOptions, LocalRuntime};
use tokio::task;

use crate::movable::{self, EventLoop, Load, Spawned};
use crate::threads::{self, JobPool};
use crate::turn::Turns;
use crate::{Acceptor, process, secure, sockets};

/// Parsing and evaluating SQL recurse. Only the pages that are touched cost memory.
pub(crate) const STACK_BYTES: usize = 64 << 20;
const MAX_OFFLOAD_THREADS: usize = 4;
/// The system shares the processors among this many moderate jobs, and as many costly ones. Further
/// ones wait for a thread.
const MAX_COMPUTING_THREADS: usize = 16;
/// So many reads can be waiting for the disk at once.
const MAX_READING_THREADS: usize = 32;
/// How much lower than the node's own thread each pool runs. At 15, sixteen threads together weigh
/// about half as much as it does.
const BRIEF_NICENESS: i32 = 5;
const MODERATE_NICENESS: i32 = 12;
const COSTLY_NICENESS: i32 = 15;
/// The most tasks that run before sockets and timers are looked at, which costs a system call.
const MAX_TASKS_BETWEEN_POLLS: u32 = 1024;

/// All of a process's hosts share these pools. Their threads end when they have been idle a while.
static MODERATE_POOL: LazyLock<Arc<JobPool>> =
    LazyLock::new(|| JobPool::new("moderate", MAX_COMPUTING_THREADS, MODERATE_NICENESS));
static COSTLY_POOL: LazyLock<Arc<JobPool>> =
    LazyLock::new(|| JobPool::new("costly", MAX_COMPUTING_THREADS, COSTLY_NICENESS));
static READS_POOL: LazyLock<Arc<JobPool>> =
    LazyLock::new(|| JobPool::new("reads", MAX_READING_THREADS, 0));

thread_local! {
    /// Runs the brief jobs of the event loops that began on this thread.
    static BRIEF_POOL: Arc<JobPool> = {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        JobPool::new("offload", cores.min(MAX_OFFLOAD_THREADS), BRIEF_NICENESS)
    };
}

static STARTED: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

/// Runs `main`, and the tasks that it spawns, on a thread of their own until `main` returns.
/// With no `credentials`, its network is plain TCP that admits anyone.
pub fn run<T: Send + 'static>(
    credentials: Option<Credentials>,
    main: impl AsyncFnOnce(Host) -> T + Send + 'static,
) -> io::Result<T> {
    let thread = thread::Builder::new().name("node".into());
    let thread = thread.stack_size(STACK_BYTES).spawn(|| {
        run_here(async |turns| main(Machine::host(since_boot(), credentials, turns, None)).await)
    })?;
    thread
        .join()
        .unwrap_or_else(|reason| panic::resume_unwind(reason))
}

/// `main` is given the thread's turns.
fn run_here<T: 'static>(main: impl AsyncFnOnce(Rc<Turns>) -> T + 'static) -> io::Result<T> {
    let runtime = runtime()?;
    base::effort::time_slices(|| STARTED.elapsed());
    let turns = Rc::new(Turns::default());
    runtime.spawn_local(turns.clone().keep());
    let main = runtime.spawn_local(turns.clone().watch(Box::pin(main(turns))));
    let result = runtime.block_on(main);
    runtime.shutdown_background();
    Ok(result.unwrap_or_else(|error| panic::resume_unwind(error.into_panic())))
}

/// Starts a thread that lasts as long as the process.
fn run_beside(name: &'static str, main: impl AsyncFnOnce(Rc<Turns>) + Send + 'static) {
    let fail = |error| process::halt(&format!("cannot start a thread: {error}"));
    let for_ever = async |turns| {
        main(turns).await;
        std::future::pending::<()>().await;
    };
    threads::start(name, STACK_BYTES, move || {
        run_here(for_ever).unwrap_or_else(fail)
    });
}

fn runtime() -> io::Result<LocalRuntime> {
    runtime::Builder::new_current_thread()
        .enable_all()
        .event_interval(MAX_TASKS_BETWEEN_POLLS)
        .max_blocking_threads(MAX_OFFLOAD_THREADS)
        .build_local(LocalOptions::default())
}

/// Unlike the clock of `std`, this goes on while the machine is suspended, as a lease must.
fn since_boot() -> Duration {
    let now = clock_gettime(ClockId::Boottime);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

struct Machine {
    /// By [`since_boot`].
    started: Duration,
    /// A stream cipher, since any client can see its output and it makes other clients' UUIDs.
    random: RefCell<StdRng>,
    turns: Rc<Turns>,
    credentials: Option<Credentials>,
    /// The pool of the thread on which it began.
    brief_pool: Arc<JobPool>,
    /// Present if it is a movable loop's.
    spawned: Option<Spawned>,
    /// That of the movable loops which it has started.
    movable_load: Arc<Load>,
}

impl Machine {
    fn host(
        started: Duration,
        credentials: Option<Credentials>,
        turns: Rc<Turns>,
        spawned: Option<Spawned>,
    ) -> Host {
        let mut seed = [0; 32];
        if let Err(error) = getrandom::fill(&mut seed) {
            process::halt(&format!("the system gives no random numbers: {error}"));
        }
        Host::new(Rc::new(Self {
            started,
            random: RefCell::new(StdRng::from_seed(seed)),
            turns,
            credentials,
            brief_pool: BRIEF_POOL.with(Arc::clone),
            spawned,
            movable_load: Arc::new(Load::new(std::time::Instant::now())),
        }))
    }
}

impl Clock for Machine {
    fn now(&self) -> Instant {
        Instant {
            since_start: since_boot() - self.started,
        }
    }

    fn wall_clock(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn sleep_until(&self, deadline: Instant) -> LocalFuture<'static, ()> {
        let span = deadline.since_start.saturating_sub(self.now().since_start);
        match std::time::Instant::now().checked_add(span) {
            Some(deadline) => Box::pin(tokio::time::sleep_until(deadline.into())),
            None => Box::pin(std::future::pending()),
        }
    }
}

impl Scheduler for Machine {
    fn spawn(&self, task: LocalFuture<'static, ()>) {
        match &self.spawned {
            Some(spawned) => spawned.borrow_mut().push(task),
            None => drop(task::spawn_local(self.turns.clone().watch(task))),
        }
    }

    fn end_of_turn(&self, phase: Phase) -> LocalFuture<'static, ()> {
        Box::pin(self.turns.clone().reach(phase))
    }

    fn stay_awake(&self) {
        crate::polling::stay_awake();
    }

    fn offload(&self, pool: Pool, job: Box<dyn FnOnce() + Send>) {
        match pool {
            Pool::Brief => self.brief_pool.run(job),
            Pool::Moderate => MODERATE_POOL.run(|| run_costly(job)),
            Pool::Costly => COSTLY_POOL.run(|| run_costly(job)),
            Pool::Reads => READS_POOL.run(job),
        }
    }

    fn start_thread(&self, name: &'static str, main: Box<dyn FnOnce(Host) + Send>) {
        let (started, credentials) = (self.started, self.credentials.clone());
        run_beside(name, async move |turns| {
            main(Self::host(started, credentials, turns, None))
        });
    }

    fn start_movable(&self, name: &'static str, main: Box<dyn FnOnce(Host) + Send>) {
        let (started, credentials) = (self.started, self.credentials.clone());
        let (here, there) = movable::runners(&self.movable_load);
        self.spawn(Box::pin(here.run(self.turns.clone(), None)));
        let main =
            move |turns, spawned| main(Self::host(started, credentials, turns, Some(spawned)));
        run_beside(name, async |turns| {
            there.run(turns, Some(EventLoop::new(main))).await
        });
    }

    fn halt(&self, reason: &str) -> ! {
        process::halt(reason)
    }

    fn restart(&self) -> ! {
        process::restart()
    }
}

/// The allocator keeps what a thread frees, for some seconds and for that thread alone. Long jobs
/// that took turns at a node's memory would otherwise each keep theirs.
fn run_costly(job: Box<dyn FnOnce() + Send>) {
    const LONG_JOB: Duration = Duration::from_millis(50);
    let began = std::time::Instant::now();
    job();
    if began.elapsed() >= LONG_JOB {
        crate::allocator::release_freed_memory();
    }
}

impl base::scratch::Scratch for Machine {
    fn scratch_file(&self) -> io::Result<std::sync::Arc<dyn base::scratch::ScratchFile>> {
        crate::scratch::create()
    }
}

impl Entropy for Machine {
    fn random(&self) -> u64 {
        self.random.borrow_mut().next_u64()
    }
}

impl Network for Machine {
    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        Ok(match &self.credentials {
            Some(credentials) => Box::new(secure::listen(address, credentials.clone())?),
            None => Box::new(Acceptor::bind(address)?),
        })
    }

    fn connect(&self, address: &Address) -> LocalFuture<'static, io::Result<Connection>> {
        match &self.credentials {
            Some(credentials) => Box::pin(secure::connect(address.clone(), credentials.clone())),
            None => Box::pin(sockets::connect(address.clone())),
        }
    }

    fn has_key(&self) -> bool {
        self.credentials.is_some()
    }

    fn bar(&self, version: u64, keys: Vec<KeyId>) {
        if let Some(credentials) = &self.credentials {
            credentials.bar(version, keys.into_iter().map(|key| key.0).collect());
        }
    }

    fn knows_barred_keys(&self) -> bool {
        (self.credentials.as_ref()).is_none_or(Credentials::knows_barred_keys)
    }
}
