//! Finds the end of a turn: the moment when nothing that has arrived is still waiting to run.
//!
//! Tokio's `yield_now` is not enough. It returns just behind the tasks that the sockets woke, but
//! ahead of the tasks that those wake or spawn, so a batch would leave without their work. One
//! keeper task therefore yields once, to have the sockets polled, and then laps the run queue
//! until a whole lap passes in which no other task ran. A lap costs no system call.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use base::{LocalFuture, Signal};

thread_local! { pub static AWAITED: Cell<bool> = const { Cell::new(false) }; }
/// Ends a turn even if tasks keep waking each other.
const MAX_LAPS: usize = 16;

#[derive(Default)]
pub struct Turns {
    /// How many times any task has run.
    polls: Cell<u64>,
    /// Whether a task is waiting for the current turn to end.
    awaited: Cell<bool>,
    became_awaited: Signal,
    turns_ended: Cell<u64>,
    ended: Signal,
}

impl Turns {
    /// Wraps a task, so that the keeper can tell when it has run.
    pub fn watch<T>(self: Rc<Self>, mut task: LocalFuture<'static, T>) -> impl Future<Output = T> {
        poll_fn(move |context| {
            self.polls.set(self.polls.get() + 1);
            task.as_mut().poll(context)
        })
    }

    /// Resolves when the current turn ends.
    pub async fn end(self: Rc<Self>) {
        let turn = self.turns_ended.get();
        self.awaited.set(true);
        self.became_awaited.notify();
        let has_ended = || self.turns_ended.get() > turn;
        self.ended.wait_until(has_ended).await;
    }

    /// The keeper task.
    pub async fn keep(self: Rc<Self>) {
        loop {
            self.became_awaited.wait_until(|| self.awaited.get()).await;
            AWAITED.set(true);
            tokio::task::yield_now().await;
            AWAITED.set(false);
            for _ in 0..MAX_LAPS {
                let polls = self.polls.get();
                lap().await;
                if self.polls.get() == polls {
                    break;
                }
            }
            self.awaited.set(false);
            self.turns_ended.set(self.turns_ended.get() + 1);
            self.ended.notify();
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
