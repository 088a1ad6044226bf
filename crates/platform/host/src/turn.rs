//! Divides the thread's time into turns: read the sockets, work, log, send.
//!
//! Under load a message waits a whole turn at every hop, so whatever a turn's arrivals set off must
//! leave before the sockets are read again. One keeper task laps the run queue until a whole lap
//! passes in which no other task ran, and then starts the next [`Phase`]. A lap costs no system call.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use base::{LocalFuture, Phase, Signal};

use crate::polling::Poller;

/// Starts a phase even if tasks keep waking each other.
pub const MAX_LAPS: usize = 16;
/// Sockets and timers are looked at after any turn that ends this long after the last look.
const MAX_UNREAD: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Turns {
    /// How many times any task has run.
    polls: Cell<u64>,
    became_awaited: Signal,
    gates: [Gate; Phase::ALL.len()],
}

/// Where tasks wait for one phase.
#[derive(Default)]
struct Gate {
    is_awaited: Cell<bool>,
    openings: Cell<u64>,
    opened: Signal,
}

impl Turns {
    /// Wraps a task, so that the keeper can tell when it has run.
    pub fn watch<T>(self: Rc<Self>, mut task: LocalFuture<'static, T>) -> impl Future<Output = T> {
        poll_fn(move |context| {
            self.polls.set(self.polls.get() + 1);
            base::effort::start_slice();
            task.as_mut().poll(context)
        })
    }

    /// Resolves when `phase` next starts.
    pub async fn reach(self: Rc<Self>, phase: Phase) {
        let gate = &self.gates[phase as usize];
        let openings = gate.openings.get();
        gate.is_awaited.set(true);
        self.became_awaited.notify();
        let has_opened = || gate.openings.get() > openings;
        gate.opened.wait_until(has_opened).await;
    }

    /// Whether any task waits for a phase.
    pub fn is_awaited(&self) -> bool {
        self.gates.iter().any(|gate| gate.is_awaited.get())
    }

    /// Wakes the tasks that wait for `phase`.
    pub fn open(&self, phase: Phase) {
        let gate = &self.gates[phase as usize];
        if gate.is_awaited.take() {
            gate.openings.update(|count| count + 1);
            gate.opened.notify();
        }
    }

    /// The keeper task.
    pub async fn keep(self: Rc<Self>) {
        let is_awaited = || self.is_awaited();
        let (mut poller, mut last_read) = (Poller::new(), Instant::now());
        loop {
            let sleep = self.became_awaited.wait_until(is_awaited);
            poller.pause(is_awaited, sleep).await;
            for phase in Phase::ALL {
                self.let_others_run().await;
                self.open(phase);
            }
            lap().await;
            // The thread reads its sockets when it comes to rest. That may be far off even if no phase
            // is awaited yet, as when tasks that give way take turns.
            if is_awaited() || last_read.elapsed() >= MAX_UNREAD {
                tokio::task::yield_now().await;
                last_read = Instant::now();
            }
        }
    }

    async fn let_others_run(&self) {
        for _ in 0..MAX_LAPS {
            let polls = self.polls.get();
            lap().await;
            if self.polls.get() == polls {
                return;
            }
        }
    }
}

/// Goes to the back of the run queue.
async fn lap() {
    let mut queued = false;
    poll_fn(|context| {
        if std::mem::replace(&mut queued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
