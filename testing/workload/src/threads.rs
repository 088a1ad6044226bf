//! The threads that clients run on. Each has its own sockets and timers, and keeps its clients.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// Enough for several hundred thousand transfers a second.
const MAX_THREADS: usize = 8;
/// A thread with few clients spends its time falling asleep and being woken.
const MIN_CLIENTS_PER_THREAD: usize = 32;

pub struct Threads(Vec<Runtime>);

impl Threads {
    pub fn for_clients(clients: usize) -> io::Result<Self> {
        let most = std::thread::available_parallelism()?.get().min(MAX_THREADS);
        let mut threads = Self(Vec::new());
        for _ in 0..(clients / MIN_CLIENTS_PER_THREAD).clamp(1, most) {
            let mut builder = Builder::new_multi_thread();
            let thread = builder.worker_threads(1).enable_all().build()?;
            threads.0.push(thread);
        }
        Ok(threads)
    }

    pub fn of_client(&self, client: usize) -> &Handle {
        self.0[client % self.0.len()].handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // An ordinary drop would block, which async callers must not.
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
