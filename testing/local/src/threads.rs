//! Threads for the load and for the relays, which share the machine with the cluster.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// More would only take from the database.
const MAX_THREADS: usize = 4;

pub fn runtime() -> io::Result<Runtime> {
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).enable_all().build()
}
