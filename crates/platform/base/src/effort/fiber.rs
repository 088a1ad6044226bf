//! Lets plain functions wait, by polling the future that calls them on a stack of its own.
//!
//! The binder, the planner and the evaluator are recursive and synchronous, and hold data that
//! cannot leave its thread. When one of them must wait, its stack is set aside in the middle of the
//! poll, and the task awaits on its behalf. Dropping the task's future then unwinds that stack, which
//! is how a statement is cancelled at any depth. Wasmtime runs its guests in the same way.
//!
//! A stack is taken only for the length of one poll, so a thread usually needs just one.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::marker::PhantomData;
use std::mem;
use std::pin::{Pin, pin};
use std::ptr::NonNull;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use corosensei::stack::{DefaultStack, Stack as _};
use corosensei::{Coroutine, CoroutineResult, Yielder};
use tokio::sync::Notify;

use super::shared::is_any_borrowed;
use super::slice::shorten_slice;
use super::stack::{DEEP_BYTES, DeepTurn, SPARE_BYTES, Stack};
use super::{
    BOUNDARY, BUDGET, Boundary, Effort, Fault, SLICE, is_slice_spent, memory, spend, start_slice,
    within,
};
use crate::{Host, LocalFuture};

/// How often work that must not be dropped asks again for a stack that the system has refused.
const STACK_RETRY_PAUSE: Duration = Duration::from_millis(10);

thread_local! {
    /// The most stack that the running fiber has had in use at a pause, since it was last resumed.
    static DEPTH_BYTES: Cell<usize> = const { Cell::new(0) };
    static LIVE: Cell<isize> = const { Cell::new(0) };
}

/// How many fibers this thread has. One that is suspended can be resumed on no other.
pub fn live_fibers() -> isize {
    LIVE.get()
}

/// Makes the future that a suspended stack is waiting for.
type Wait = Box<dyn FnOnce(Host) -> LocalFuture<'static, ()>>;

/// What the code on a fiber knows of it.
#[derive(Clone, Copy)]
pub(super) struct Handle {
    yielder: NonNull<Yielder<(), Wait>>,
    base_address: usize,
    /// The stack is too deep once it has grown down past this address.
    lowest_address: usize,
}

impl Handle {
    #[expect(unsafe_code, reason = "the yielder is found through a thread-local")]
    fn yielder(&self) -> &Yielder<(), Wait> {
        // SAFETY: A handle is in `BOUNDARY` only while its own fiber runs, since every switch of
        // stacks restores the boundary, and a yielder lives as long as its fiber.
        unsafe { self.yielder.as_ref() }
    }

    fn suspend(self, wait: Wait) {
        let boundary = BOUNDARY.get();
        self.yielder().suspend(wait);
        BOUNDARY.set(boundary);
        start_slice();
    }

    fn wait_for<T: 'static>(self, wait: impl AsyncFnOnce(Host) -> T + 'static) -> T {
        let outcome = Rc::new(RefCell::new(None));
        let slot = outcome.clone();
        self.suspend(Box::new(|host| {
            Box::pin(async move { drop(slot.replace(Some(wait(host).await))) })
        }));
        outcome.take().expect("the wait has ended")
    }
}

/// The running code's fiber, if that may be suspended now.
#[inline]
fn suspendable() -> Option<Handle> {
    BOUNDARY.get().fiber.filter(|_| !is_any_borrowed())
}

/// Under [`Host::contain`], lets other tasks run if this one has had its slice, and stops recursion
/// that is too deep. Whatever those tasks also use must be in a [`SharedCell`](super::SharedCell).
#[inline]
pub fn pause() {
    let Some(fiber) = suspendable() else {
        return;
    };
    let on_the_stack = 0_u8;
    let address = (&raw const on_the_stack).addr();
    DEPTH_BYTES.set(
        DEPTH_BYTES
            .get()
            .max(fiber.base_address.saturating_sub(address)),
    );
    if address < fiber.lowest_address {
        Fault::TooDeep.raise();
    }
    if is_slice_spent() {
        give_way(fiber);
    }
}

/// Spends `units` and then [pauses](pause). A loop or a recursion calls this at each of its steps.
#[inline]
pub fn progress(units: usize) {
    spend(units);
    pause();
}

/// Runs `work`, which cannot pause, on the stack of the thread itself. C code that measures how much
/// stack it has left needs that.
pub fn on_thread_stack<T>(work: impl FnOnce() -> T + Send) -> T {
    let Some(fiber) = BOUNDARY.get().fiber else {
        return work();
    };
    let outcome = (fiber.yielder()).on_parent_stack(|| within(u64::MAX, work));
    outcome.unwrap_or_else(|fault| fault.raise())
}

#[cold]
fn give_way(fiber: Handle) {
    fiber.suspend(Box::new(|host| {
        Box::pin(async move { host.give_way_in_a_crowd().await })
    }));
}

/// Runs `work`, a pure function that cannot [`pause`]. Under [`Host::contain`], if that proves to
/// cost more than a slice, it is abandoned, and the same work is done off the thread by the job that
/// `owned` makes.
#[inline]
pub fn isolate<T, Job>(work: impl FnOnce() -> T, owned: impl FnOnce() -> Job) -> T
where
    T: Send + 'static,
    Job: Fn() -> T + Send + Sync + 'static,
{
    let Some(fiber) = suspendable() else {
        return work();
    };
    pause();
    let allowance = match crate::planted!("compute-on-the-serving-thread") {
        true => BUDGET,
        false => SLICE,
    };
    let outcome = match within(allowance, work) {
        Err(Fault::TooCostly) => await_job(fiber, Box::new(owned())),
        outcome => outcome,
    };
    outcome.unwrap_or_else(|fault| fault.raise())
}

/// Runs a pure `job` that is known to be costly: off the thread if this is under [`Host::contain`].
pub fn elsewhere<T: Send + 'static>(job: impl Fn() -> T + Send + Sync + 'static) -> T {
    match suspendable() {
        Some(fiber) => await_job(fiber, Box::new(job)).unwrap_or_else(|fault| fault.raise()),
        None => job(),
    }
}

/// As [`elsewhere`], for a job that takes much memory and cannot be stopped. A process runs one such
/// job at a time.
pub fn elsewhere_alone<T: Send + 'static>(job: impl Fn() -> T + Send + Sync + 'static) -> T {
    static RUNNING: Mutex<()> = Mutex::new(());
    let Some(fiber) = suspendable() else {
        return job();
    };
    // Each serving thread sends one at a time, so that those that wait do not fill the pool.
    let turn = fiber.wait_for(async |host| host.await_turn_alone().await);
    elsewhere(move || {
        let (_turn, _running) = (&turn, RUNNING.lock());
        job()
    })
}

/// Runs `work` to its end, for a caller that cannot await. Under [`Host::contain`], other tasks run
/// while it waits. Elsewhere this is [`at_once`].
pub fn block_on<F: Future>(work: F) -> Option<F::Output> {
    struct Woken(Notify);
    impl Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.notify_one();
        }
    }
    let Some(fiber) = suspendable() else {
        return at_once(work);
    };
    let woken = Arc::new(Woken(Notify::new()));
    let (mut work, waker) = (pin!(work), Waker::from(woken.clone()));
    loop {
        if let Poll::Ready(output) = work.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Some(output);
        }
        let woken = woken.clone();
        fiber.wait_for(async move |_| woken.0.notified().await);
    }
}

/// The output of `work`, unless it must wait for something. A plain poll would not tell, since tokio
/// makes even a free lock wait once a task has taken many steps without giving way.
pub fn at_once<F: Future>(work: F) -> Option<F::Output> {
    let work = pin!(tokio::task::coop::unconstrained(work));
    match work.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => Some(output),
        Poll::Pending => None,
    }
}

#[cold]
fn await_job<T: Send + 'static>(
    fiber: Handle,
    job: Box<dyn Fn() -> T + Send + Sync>,
) -> Result<T, Fault> {
    fiber.wait_for(async move |host| host.compute(BUDGET, job).await)
}

pub(super) async fn contain<T>(
    host: &Host,
    mut work: Pin<&mut impl Future<Output = T>>,
    is_shielded: impl Fn() -> bool,
) -> Result<T, Fault> {
    // A poll goes straight back down to where the last one ended.
    let (mut turn, mut was_deep) = (DeepTurn::default(), false);
    loop {
        if was_deep {
            Box::pin(turn.take(host)).await;
        }
        let Some(stack) = Stack::take() else {
            if !is_shielded() {
                return Err(Fault::OutOfMemory);
            }
            host.sleep(STACK_RETRY_PAUSE).await;
            continue;
        };
        if host.is_crowded() {
            shorten_slice();
        }
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let (mut outcome, mut was_suspended) = (Ok(Poll::Pending), false);
        let mut fiber = Fiber::new(stack, |boundary| {
            outcome = boundary.enclose(|| work.as_mut().poll(&mut Context::from_waker(&waker)));
        });
        let effort = Effort::from_now();
        while let Some(wait) = fiber.resume() {
            was_suspended = true;
            if fiber.depth_bytes >= DEEP_BYTES {
                if !is_shielded() {
                    memory::afford_unseen(fiber.depth_bytes)?;
                }
                Box::pin(turn.take(host)).await;
                Box::pin(turn.hold_through(host, wait(host.clone()))).await;
            } else {
                wait(host.clone()).await;
            }
        }
        if !was_suspended && effort.spent() >= SLICE / 4 {
            host.note_spent_slice();
        }
        if fiber.depth_bytes > 0 {
            was_deep = fiber.depth_bytes >= DEEP_BYTES;
        }
        drop(fiber);
        turn.give_up();
        match outcome? {
            Poll::Ready(output) => return Ok(output),
            // A wake that was meant for `work` may have come, and gone unheeded, meanwhile.
            Poll::Pending if was_suspended => {}
            Poll::Pending => until_woken().await,
        }
    }
}

fn until_woken() -> impl Future<Output = ()> {
    let mut has_waited = false;
    poll_fn(move |_| match mem::replace(&mut has_waited, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
}

/// One call of a function, on a stack of its own.
struct Fiber<'a> {
    /// Absent only while the fiber is being dropped.
    coroutine: Option<Coroutine<(), Wait, (), DefaultStack>>,
    /// The most stack that it has had in use at a pause.
    depth_bytes: usize,
    had_large_stack: bool,
    borrows: PhantomData<&'a mut ()>,
}

impl<'a> Fiber<'a> {
    #[expect(unsafe_code, reason = "the function borrows from its caller")]
    fn new(Stack { pages, is_large }: Stack, function: impl FnOnce(Boundary) + 'a) -> Self {
        LIVE.set(LIVE.get() + 1);
        let (base_address, lowest_address) =
            (pages.base().get(), pages.limit().get() + SPARE_BYTES);
        let run = move |yielder: &Yielder<(), Wait>, ()| {
            let handle = Handle {
                yielder: yielder.into(),
                base_address,
                lowest_address,
            };
            function(Boundary {
                fiber: Some(handle),
                ..Boundary::NONE
            });
        };
        Self {
            // SAFETY: The coroutine runs only in `resume` and `drop`, so only within `'a`.
            coroutine: Some(unsafe { Coroutine::with_stack_unchecked(pages, run) }),
            depth_bytes: 0,
            had_large_stack: is_large,
            borrows: PhantomData,
        }
    }

    /// Runs the function until it must wait. `None` means that it has returned.
    fn resume(&mut self) -> Option<Wait> {
        let coroutine = self.coroutine.as_mut()?;
        let (outer, outer_bytes) = (BOUNDARY.get(), DEPTH_BYTES.replace(0));
        let step = coroutine.resume(());
        self.depth_bytes = self.depth_bytes.max(DEPTH_BYTES.replace(outer_bytes));
        BOUNDARY.set(outer);
        match step {
            CoroutineResult::Yield(wait) => Some(wait),
            CoroutineResult::Return(()) => None,
        }
    }
}

impl Drop for Fiber<'_> {
    fn drop(&mut self) {
        let Some(mut coroutine) = self.coroutine.take() else {
            return;
        };
        let outer = BOUNDARY.replace(Boundary::NONE);
        coroutine.force_unwind();
        BOUNDARY.set(outer);
        LIVE.set(LIVE.get() - 1);
        let pages = coroutine.into_stack();
        let is_large = self.had_large_stack || self.depth_bytes >= DEEP_BYTES;
        Stack { pages, is_large }.give_back();
    }
}
