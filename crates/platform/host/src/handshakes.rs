//! The two threads on which handshakes run, so that none holds up a thread that serves.
//!
//! One answers callers, and a flood can saturate it. The other makes this process's own calls,
//! which therefore go on during a flood.

use std::sync::LazyLock;
use std::{future, io, thread};

use tokio::runtime::{self, Handle};
use tokio::task::JoinSet;

use crate::process;

/// On a machine with few cores, a flood must take little from the node's own thread.
const ANSWERING_NICENESS: i32 = 5;

pub static ANSWERING: LazyLock<Handle> = LazyLock::new(|| {
    start("answering", || {
        process::lower_thread_priority(ANSWERING_NICENESS)
    })
});
static CALLING: LazyLock<Handle> = LazyLock::new(|| start("calling", || ()));

/// Runs `call` on the calling thread. Dropping the future stops it.
pub async fn call<T: Send + 'static>(
    call: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let mut task = JoinSet::new();
    task.spawn_on(call, &CALLING);
    task.join_next().await.expect("there is one task")?
}

fn start(name: &str, prepare: fn()) -> Handle {
    let started = || -> io::Result<_> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        thread::Builder::new().name(name.into()).spawn(move || {
            prepare();
            runtime.block_on(future::pending::<()>());
        })?;
        Ok(handle)
    };
    started().unwrap_or_else(|error| process::halt(&format!("cannot start a thread: {error}")))
}
