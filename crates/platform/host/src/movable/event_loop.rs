//! A set of tasks that any thread can run, a turn at a time.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Wake, Waker};

use base::{LocalFuture, Phase, effort};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use futures_util::task::AtomicWaker;

use crate::turn::{MAX_LAPS, Turns};

/// A loop's tasks that have yet to run for the first time.
pub type Spawned = Rc<RefCell<Vec<LocalFuture<'static, ()>>>>;

pub struct EventLoop {
    tasks: FuturesUnordered<Task>,
    spawned: Spawned,
    turns: Rc<Turns>,
    alarm: Arc<Alarm>,
    /// How many of its tasks are suspended in the middle of a function.
    fibers: isize,
}

// SAFETY: A loop starts from a closure that is `Send`, so each `Rc` and cell that its tasks can reach is
// the loop's own, and moves with it, or else is a thread-local's. A task holds nothing of a thread-local
// between two polls, unless it is suspended on a fiber, and a loop that has such a task is not sent.
#[expect(
    unsafe_code,
    reason = "the compiler cannot tell that no `Rc` leads out of a loop"
)]
unsafe impl Send for EventLoop {}

struct Task(LocalFuture<'static, ()>);

impl Future for Task {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        effort::start_slice();
        self.0.as_mut().poll(context)
    }
}

/// Tells the loop's runner that some task is ready.
#[derive(Default)]
struct Alarm {
    is_raised: AtomicBool,
    runner: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.is_raised.store(true, SeqCst);
        self.runner.wake();
    }
}

impl EventLoop {
    /// `main` is its first task.
    pub fn new(main: impl FnOnce(Rc<Turns>, Spawned) + Send + 'static) -> Self {
        let (turns, spawned) = (Rc::<Turns>::default(), Spawned::default());
        let event_loop = Self {
            tasks: FuturesUnordered::new(),
            spawned: spawned.clone(),
            turns: turns.clone(),
            alarm: Arc::default(),
            fibers: 0,
        };
        (event_loop.spawned.borrow_mut()).push(Box::pin(async { main(turns, spawned) }));
        event_loop
    }

    pub(super) fn can_move(&self) -> bool {
        self.fibers == 0
    }

    pub(super) async fn until_woken(&self) {
        poll_fn(|context| {
            self.alarm.runner.register(context.waker());
            match self.has_ready_tasks() || self.turns.is_awaited() {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        })
        .await;
    }

    pub(super) fn turn(&mut self) {
        let fibers = effort::live_fibers();
        self.run_ready_tasks();
        for phase in Phase::ALL {
            self.turns.open(phase);
            self.run_ready_tasks();
        }
        self.fibers += effort::live_fibers() - fibers;
    }

    fn has_ready_tasks(&self) -> bool {
        self.alarm.is_raised.load(SeqCst) || !self.spawned.borrow().is_empty()
    }

    fn run_ready_tasks(&mut self) {
        for _ in 0..MAX_LAPS {
            if !self.has_ready_tasks() {
                return;
            }
            self.alarm.is_raised.swap(false, SeqCst);
            self.tasks
                .extend(self.spawned.borrow_mut().drain(..).map(Task));
            let waker = Waker::from(self.alarm.clone());
            let context = &mut Context::from_waker(&waker);
            while self.tasks.poll_next_unpin(context) == Poll::Ready(Some(())) {}
        }
    }
}
