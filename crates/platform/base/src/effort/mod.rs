//! Keeps the work that one statement causes from harming anyone else.
//!
//! Code whose cost depends on its input [`spend`]s *effort*, in units of about a nanosecond. Effort
//! is counted and not timed, so a simulated run repeats exactly. Three boundaries act on the count:
//!
//! - [`within`] gives a computation a budget, and abandons it by unwinding once that is spent.
//! - [`Host::compute`](crate::Host::compute) runs a costly job off the thread, and abandons it
//!   once nobody waits for it.
//! - [`Host::contain`](crate::Host::contain) runs a future on a stack of its own, so that plain
//!   functions deep inside it can [`pause`] for other tasks, or wait for a job ([`isolate`]).
//!
//! A price can be far too low. So the real host also lends a clock, which ends a slice that has
//! lasted too long. It decides only when a task gives way, and never what a statement comes to.
//!
//! The last two also stop work that grows while its node is short of [`memory`].
//!
//! Each boundary also turns a panic inside it into a [`Fault`]. Anywhere else a panic ends the
//! process. So code inside a boundary must change no state that others share and that unwinding
//! could leave half changed, and the log is never applied inside one.

mod fiber;
pub mod memory;
mod shared;
mod slice;
mod stack;

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe};
use std::pin::pin;

use crate::Host;

pub use fiber::{
    at_once, block_on, elsewhere, elsewhere_alone, isolate, live_fibers, on_thread_stack, pause,
    progress,
};
pub use shared::{Borrowed, SharedCell};
pub use slice::{is_slice_spent, start_slice, time_slices};
pub(crate) use stack::DEEP_TURNS;

/// About a millisecond: what one task may spend before others get the thread.
pub const SLICE: u64 = 1 << 20;
/// What a job may cost in [`Pool::Moderate`](crate::host::Pool::Moderate).
pub const MODERATE_BUDGET: u64 = 1 << 27;
/// Some seconds: what one row, or one call of a function, may cost.
pub const BUDGET: u64 = 1 << 32;
/// An estimate can be absurd, and the count must not overflow.
const MAX_CHARGE: u64 = 1 << 40;

thread_local! {
    /// All that this thread has ever spent.
    static SPENT: Cell<u64> = const { Cell::new(0) };
    static BOUNDARY: Cell<Boundary> = const { Cell::new(Boundary::NONE) };
    static JOB: RefCell<Option<Job>> = const { RefCell::new(None) };
}

/// The offloaded job that a thread is running.
struct Job {
    /// Tells whether it has lost its caller.
    is_unwanted: Box<dyn Fn() -> bool>,
    net_bytes_at_start: i64,
}

impl Job {
    fn held_bytes(&self) -> usize {
        usize::try_from(memory::net_bytes() - self.net_bytes_at_start).unwrap_or(0)
    }

    fn check(&self) -> Result<(), Fault> {
        match (self.is_unwanted)() {
            true => Err(Fault::TooCostly),
            false => memory::afford(self.held_bytes()),
        }
    }
}

/// Why a computation was stopped before its end.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("it has spent its budget of effort")]
    TooCostly,
    #[error("it has used up its stack")]
    TooDeep,
    #[error("it has grown while its node is short of memory")]
    OutOfMemory,
    /// It panicked, with this message.
    #[error("{0}")]
    Bug(String),
}

/// The innermost boundary around the running code.
#[derive(Clone, Copy)]
struct Boundary {
    catches_panics: bool,
    /// The count beyond which the code is abandoned.
    limit: u64,
    /// The count beyond which [`spend`] must look at the limit, and at whether the job is wanted.
    next_check: u64,
    /// Present if the code may be suspended.
    fiber: Option<fiber::Handle>,
}

impl Boundary {
    const NONE: Self = Self {
        catches_panics: false,
        limit: u64::MAX,
        next_check: u64::MAX,
        fiber: None,
    };

    /// Runs `work` inside this boundary.
    #[inline]
    fn enclose<T>(self, work: impl FnOnce() -> T) -> Result<T, Fault> {
        let outer = BOUNDARY.replace(Self {
            catches_panics: true,
            ..self
        });
        let outcome = panic::catch_unwind(AssertUnwindSafe(work));
        BOUNDARY.set(outer);
        outcome.map_err(Fault::of)
    }
}

impl Fault {
    #[cold]
    fn of(payload: Box<dyn Any + Send>) -> Self {
        if let Some(fault) = payload.downcast_ref::<Self>() {
            fault.clone()
        } else if let Some(message) = payload.downcast_ref::<&str>() {
            Self::Bug((*message).to_owned())
        } else if let Some(message) = payload.downcast_ref::<String>() {
            Self::Bug(message.clone())
        } else {
            // A simulated process is halting, or a suspended stack is being dropped.
            panic::resume_unwind(payload)
        }
    }

    /// Unwinds to the innermost boundary. This is not a panic, and nothing is logged.
    fn raise(self) -> ! {
        panic::resume_unwind(Box::new(self))
    }
}

/// Measures all the effort on this thread from some moment on.
#[derive(Clone, Copy)]
pub struct Effort(u64);

impl Effort {
    #[inline]
    pub fn from_now() -> Self {
        Self(SPENT.get())
    }

    #[inline]
    pub fn spent(self) -> u64 {
        SPENT.get() - self.0
    }
}

/// Counts work that is about to be done. It does not return if the budget cannot pay for that.
#[inline]
pub fn spend(units: usize) {
    let spent = SPENT.get() + (units as u64).min(MAX_CHARGE);
    if spent > BOUNDARY.get().next_check {
        check(spent);
    }
    SPENT.set(spent);
}

/// Gives up at once if the budget could not pay `units`, but counts nothing. It suits a size that
/// is checked again and again as it grows.
#[inline]
pub fn foresee(units: usize) {
    if SPENT.get().saturating_add(units as u64) > BOUNDARY.get().limit {
        Fault::TooCostly.raise();
    }
}

#[cold]
fn check(spent: u64) {
    let boundary = BOUNDARY.get();
    if spent > boundary.limit {
        Fault::TooCostly.raise();
    }
    if let Some(Err(fault)) = JOB.with_borrow(|job| job.as_ref().map(Job::check)) {
        fault.raise();
    }
    BOUNDARY.set(Boundary {
        next_check: boundary.limit.min(spent + SLICE),
        ..boundary
    });
}

/// Runs `work` to its end, unless it panics or would spend more than `budget`. It is never suspended.
#[inline]
pub fn within<T>(budget: u64, work: impl FnOnce() -> T) -> Result<T, Fault> {
    let (outer, spent) = (BOUNDARY.get(), SPENT.get());
    let limit = outer.limit.min(spent.saturating_add(budget));
    let boundary = Boundary {
        limit,
        next_check: limit.min(outer.next_check).min(spent + SLICE),
        ..Boundary::NONE
    };
    boundary.enclose(work)
}

/// Adds to the budget of the innermost [`within`].
#[inline]
pub fn extend_budget(units: u64) {
    BOUNDARY.set(Boundary {
        limit: BOUNDARY.get().limit.saturating_add(units),
        ..BOUNDARY.get()
    });
}

/// Runs an offloaded job like [`within`], but abandons it too when `is_unwanted` says so.
pub(crate) fn run_job<T>(
    budget: u64,
    is_unwanted: Box<dyn Fn() -> bool>,
    job: impl FnOnce() -> T,
) -> Result<T, Fault> {
    if is_unwanted() {
        return Err(Fault::TooCostly);
    }
    JOB.set(Some(Job {
        is_unwanted,
        net_bytes_at_start: memory::net_bytes(),
    }));
    let outcome = within(budget, job);
    JOB.set(None);
    outcome
}

pub(crate) async fn contain<T>(
    host: &Host,
    work: impl Future<Output = T>,
    is_shielded: impl Fn() -> bool,
) -> Result<T, Fault> {
    memory::bounded(fiber::contain(host, pin!(work), &is_shielded), &is_shielded).await
}

/// Whether a panic of the running code will be caught at a boundary.
pub fn is_contained() -> bool {
    BOUNDARY.get().catches_panics
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_abandoned_before_the_step_that_its_budget_cannot_pay_for() {
        let mut steps = 0;
        let outcome = within(10 * SLICE, || {
            while steps < 100 {
                spend(SLICE as usize / 2);
                steps += 1;
            }
        });
        assert_eq!((outcome, steps), (Err(Fault::TooCostly), 20));
    }

    #[test]
    fn an_inner_budget_cannot_exceed_the_outer_one() {
        let outcome = within(100, || within(BUDGET, || spend(101)));
        assert_eq!(outcome, Ok(Err(Fault::TooCostly)));
    }

    #[test]
    fn a_panic_is_contained_only_inside_a_boundary() {
        let outcome = within(SLICE, || assert!(!is_contained(), "planted"));
        assert_eq!(outcome, Err(Fault::Bug("planted".into())));
        assert!(!is_contained());
    }

    #[test]
    fn a_job_stops_within_a_slice_of_losing_its_caller() {
        let effort = Effort::from_now();
        let is_unwanted = Box::new(move || effort.spent() >= 5 * SLICE);
        let outcome = run_job(BUDGET, is_unwanted, || (0..1 << 30).for_each(|_| spend(9)));
        assert_eq!(outcome, Err(Fault::TooCostly));
        assert!(effort.spent() <= 6 * SLICE + 9);
    }
}
