//! A node's thread, and the [`World`](base::host::World) that its tasks see.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};
use std::{io, panic, thread};

use base::host::{Clock, Entropy, Pool, Scheduler};
use base::network::{Connection, Listener, Network};
use base::{Address, Host, Instant, KeyId, LocalFuture, Phase};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tls::Credentials;
use tokio::runtime::{self, LocalOptions, LocalRuntime, Runtime};
use tokio::task;

use crate::turn::Turns;
use crate::{Acceptor, process, secure, sockets};

/// Parsing and evaluating SQL recurse. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 64 << 20;
const MAX_OFFLOAD_THREADS: usize = 4;
/// The system shares the processors among this many moderate jobs, and as many costly ones. Further
/// ones wait for a thread.
const MAX_COMPUTING_THREADS: usize = 16;
/// How much lower than the node's own thread each pool runs. At 15, sixteen threads together weigh
/// about half as much as it does.
const BRIEF_NICENESS: i32 = 5;
const MODERATE_NICENESS: i32 = 12;
const COSTLY_NICENESS: i32 = 15;
/// The most tasks that run before sockets and timers are looked at, which costs a system call.
const MAX_TASKS_BETWEEN_POLLS: u32 = 1024;

/// All of a process's hosts share these pools. Their threads end when they have been idle a while.
static MODERATE_POOL: LazyLock<Runtime> = LazyLock::new(|| pool("moderate", MODERATE_NICENESS));
static COSTLY_POOL: LazyLock<Runtime> = LazyLock::new(|| pool("costly", COSTLY_NICENESS));

static STARTED: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

fn pool(name: &str, niceness: i32) -> Runtime {
    runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_COMPUTING_THREADS)
        .thread_name(name)
        .thread_stack_size(STACK_BYTES)
        .on_thread_start(move || process::lower_thread_priority(niceness))
        .build()
        .expect("a runtime without I/O needs nothing from the system")
}

/// Runs `main`, and the tasks that it spawns, on a thread of their own until `main` returns.
/// With no `credentials`, its network is plain TCP that admits anyone.
pub fn run<T: Send + 'static>(
    credentials: Option<Credentials>,
    main: impl AsyncFnOnce(Host) -> T + Send + 'static,
) -> io::Result<T> {
    let thread = thread::Builder::new().name("node".into());
    let thread = thread
        .stack_size(STACK_BYTES)
        .spawn(|| run_here(since_boot(), credentials, main))?;
    thread
        .join()
        .unwrap_or_else(|reason| panic::resume_unwind(reason))
}

fn run_here<T: 'static>(
    started: Duration,
    credentials: Option<Credentials>,
    main: impl AsyncFnOnce(Host) -> T + 'static,
) -> io::Result<T> {
    let runtime = runtime()?;
    base::effort::time_slices(|| STARTED.elapsed());
    let turns = Rc::new(Turns::default());
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(|error| io::Error::other(error.to_string()))?;
    let host = Host::new(Rc::new(Machine {
        started,
        random: RefCell::new(StdRng::from_seed(seed)),
        turns: turns.clone(),
        credentials,
    }));
    runtime.spawn_local(turns.clone().keep());
    let main = runtime.spawn_local(turns.watch(Box::pin(main(host))));
    let result = runtime.block_on(main);
    runtime.shutdown_background();
    Ok(result.unwrap_or_else(|error| panic::resume_unwind(error.into_panic())))
}

fn runtime() -> io::Result<LocalRuntime> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    runtime::Builder::new_current_thread()
        .enable_all()
        .event_interval(MAX_TASKS_BETWEEN_POLLS)
        .max_blocking_threads(cores.min(MAX_OFFLOAD_THREADS))
        .thread_name("offload")
        .thread_stack_size(STACK_BYTES)
        .on_thread_start(|| process::lower_thread_priority(BRIEF_NICENESS))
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
        task::spawn_local(self.turns.clone().watch(task));
    }

    fn end_of_turn(&self, phase: Phase) -> LocalFuture<'static, ()> {
        Box::pin(self.turns.clone().reach(phase))
    }

    fn offload(&self, pool: Pool, job: Box<dyn FnOnce() + Send>) {
        match pool {
            Pool::Brief => task::spawn_blocking(job),
            Pool::Moderate => MODERATE_POOL.spawn_blocking(|| run_costly(job)),
            Pool::Costly => COSTLY_POOL.spawn_blocking(|| run_costly(job)),
        };
    }

    fn start_thread(&self, name: &'static str, main: Box<dyn FnOnce(Host) + Send>) {
        let (started, credentials) = (self.started, self.credentials.clone());
        let fail = |error| process::halt(&format!("cannot start a thread: {error}"));
        let for_ever = async |host| {
            main(host);
            std::future::pending::<()>().await;
        };
        let thread = thread::Builder::new().name(name.into());
        let run = move || run_here(started, credentials, for_ever).unwrap_or_else(fail);
        (thread.stack_size(STACK_BYTES).spawn(run)).map_or_else(fail, drop);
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
