//! Starts the threads that a running node asks for, and keeps pools of them for offloaded jobs.
//!
//! The system may refuse a thread at any time: a limit is reached, or the process is about to restart.
//! That must not stop a node, since the same load would stop the other replicas too. So the thread's
//! work waits, and the start is tried again. Tokio's own pool panics instead, if it has no thread.

use std::collections::VecDeque;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use crate::process;

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A pool's thread ends once it has had no job for this long.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce() + Send>;

/// Runs `main` on a new thread as soon as the system gives one. Call it from an event loop.
pub fn start(name: &'static str, stack_bytes: usize, main: impl FnOnce() + Send + 'static) {
    // A spawn that fails drops its closure, so each try only borrows `main`.
    let main = Arc::new(Mutex::new(Some(main)));
    let try_to_start = move || {
        let main = main.clone();
        spawn(name, stack_bytes, move || {
            let main = lock(&main).take().expect("only one try succeeds");
            main();
        })
    };
    if let Err(error) = try_to_start() {
        tracing::warn!(
            thread = name,
            "cannot start a thread yet, so its work may wait: {error}"
        );
        tokio::spawn(async move {
            while try_to_start().is_err() {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        });
    }
}

fn spawn(name: &str, stack_bytes: usize, main: impl FnOnce() + Send + 'static) -> io::Result<()> {
    #[cfg(test)]
    if tests::ARE_THREADS_REFUSED.get() {
        return Err(io::ErrorKind::WouldBlock.into());
    }
    let builder = thread::Builder::new().name(name.into());
    builder.stack_size(stack_bytes).spawn(main).map(drop)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

/// Threads that are started as jobs need them. Jobs begin in the order in which they came.
pub struct JobPool {
    name: &'static str,
    max_threads: usize,
    niceness: i32,
    state: Mutex<PoolState>,
    job_arrived: Condvar,
}

#[derive(Default)]
struct PoolState {
    jobs: VecDeque<Job>,
    /// Includes those that have yet to be started.
    threads: usize,
    /// How many of the threads are running a job.
    busy: usize,
}

impl JobPool {
    pub fn new(name: &'static str, max_threads: usize, niceness: i32) -> Arc<Self> {
        Arc::new(Self {
            name,
            max_threads,
            niceness,
            state: Mutex::default(),
            job_arrived: Condvar::new(),
        })
    }

    pub fn run(self: &Arc<Self>, job: impl FnOnce() + Send + 'static) {
        let mut state = lock(&self.state);
        state.jobs.push_back(Box::new(job));
        let wanted = (state.busy + state.jobs.len()).min(self.max_threads);
        let needs_a_thread = state.threads < wanted;
        state.threads += usize::from(needs_a_thread);
        drop(state);
        self.job_arrived.notify_one();
        if needs_a_thread {
            let pool = self.clone();
            start(self.name, crate::machine::STACK_BYTES, move || pool.serve());
        }
    }

    fn serve(&self) {
        process::lower_thread_priority(self.niceness);
        let mut state = lock(&self.state);
        loop {
            let waited =
                (self.job_arrived).wait_timeout_while(state, KEEP_ALIVE, |it| it.jobs.is_empty());
            state = waited.expect("no holder of this lock panics").0;
            let Some(job) = state.jobs.pop_front() else {
                state.threads -= 1;
                return;
            };
            state.busy += 1;
            drop(state);
            let _reported_by_the_hook = panic::catch_unwind(AssertUnwindSafe(job));
            state = lock(&self.state);
            state.busy -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use base::host::Pool;
    use tokio::sync::oneshot;

    use super::*;

    thread_local! {
        pub static ARE_THREADS_REFUSED: Cell<bool> = const { Cell::new(false) };
    }

    #[test]
    fn offloaded_jobs_and_new_event_loops_wait_while_the_system_refuses_threads() {
        let test = async |host: base::Host| {
            ARE_THREADS_REFUSED.set(true);
            let pools = [Pool::Brief, Pool::Moderate, Pool::Costly, Pool::Reads];
            let jobs = pools.map(|pool| host.offload_to(pool, || 7));
            let (started, mut has_started) = oneshot::channel();
            host.start_thread("late", move |_| started.send(()).unwrap());
            host.sleep(3 * RETRY_PAUSE).await;
            assert!(has_started.try_recv().is_err());

            ARE_THREADS_REFUSED.set(false);
            for job in jobs {
                assert_eq!(job.await, 7);
            }
            has_started.await.unwrap();
        };
        crate::run(None, test).unwrap();
    }

    #[test]
    fn a_pool_that_cannot_grow_runs_every_job_on_the_thread_that_it_has() {
        let test = async |_| {
            let pool = JobPool::new("test", 8, 0);
            let submit = || {
                let (done, answer) = oneshot::channel();
                pool.run(|| done.send(thread::current().id()).unwrap());
                answer
            };
            let only_thread = submit().await.unwrap();
            ARE_THREADS_REFUSED.set(true);
            for answer in Vec::from_iter((0..100).map(|_| submit())) {
                assert_eq!(answer.await.unwrap(), only_thread);
            }
        };
        crate::run(None, test).unwrap();
    }
}
