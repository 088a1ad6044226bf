//! The threads on which handshakes run, so that none holds up a thread that serves.
//!
//! One answers callers, and a flood can saturate it. The other makes this process's own calls,
//! which therefore go on during a flood. A large machine has a few more, for its clients' cryptography.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{future, io};

use tokio::runtime::{self, Handle};
use tokio::task::JoinSet;

use crate::{capacity, descriptors, process};

/// On a machine with few cores, a flood must take little from the node's own thread.
const ANSWERING_NICENESS: i32 = 5;
const PROCESSORS_PER_HELPER: usize = 4;
const THREADS_PER_HELPER: usize = 8;
const MAX_HELPERS: usize = 4;

pub static ANSWERING: LazyLock<Handle> = LazyLock::new(|| start("answering", give_way));
static HELPING: LazyLock<Vec<Handle>> = LazyLock::new(|| {
    let count = (capacity::processors() / PROCESSORS_PER_HELPER).min(MAX_HELPERS);
    // Each takes descriptors, which the serving threads need more.
    let count = count.min(usize::from(descriptors::max_threads().get()) / THREADS_PER_HELPER);
    Vec::from_iter((0..count).map(|_| start("handshakes", give_way)))
});
static CALLING: LazyLock<Handle> = LazyLock::new(|| start("calling", || ()));

/// Runs `call` on the calling thread. Dropping the future stops it.
pub async fn call<T: Send + 'static>(
    call: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    run_on(&CALLING, call).await
}

/// Runs a client's `handshake` beside the answering thread, if the machine has processors to spare.
pub async fn share_out<T: Send + 'static>(
    handshake: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    static TURN: AtomicUsize = AtomicUsize::new(0);
    match TURN
        .fetch_add(1, Ordering::Relaxed)
        .checked_rem(HELPING.len())
    {
        Some(place) => run_on(&HELPING[place], handshake).await,
        None => handshake.await,
    }
}

async fn run_on<T: Send + 'static>(
    thread: &Handle,
    work: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let mut task = JoinSet::new();
    task.spawn_on(work, thread);
    task.join_next().await.expect("there is one task")?
}

fn give_way() {
    process::lower_thread_priority(ANSWERING_NICENESS);
}

fn start(name: &'static str, prepare: fn()) -> Handle {
    const STACK_BYTES: usize = 2 << 20;
    let started = || -> io::Result<_> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        crate::threads::start(name, STACK_BYTES, move || {
            prepare();
            runtime.block_on(future::pending::<()>());
        });
        Ok(handle)
    };
    started().unwrap_or_else(|error| process::halt(&format!("cannot start a thread: {error}")))
}
