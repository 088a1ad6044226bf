//! Decides when the running task has had the thread for long enough.

use std::cell::Cell;
use std::time::Duration;

use super::{SLICE, SPENT};

/// Some microseconds: how much effort passes between two looks at the clock.
const EFFORT_BETWEEN_LOOKS: u64 = 1 << 13;
/// Twice what a slice should take.
const MAX_SLICE_TIME: Duration = Duration::from_millis(2);

/// What a statement may spend before it gives way, in a turn that costly ones have crowded.
const SHORT_SLICE: u64 = SLICE / 8;

/// Gives the time since any fixed moment.
type Clock = fn() -> Duration;

thread_local! {
    static CLOCK: Cell<Option<Clock>> = const { Cell::new(None) };
    /// The count at which the running task has had its slice.
    static END: Cell<u64> = const { Cell::new(SLICE) };
    /// The count below which the slice is certainly not over.
    static NEXT_LOOK: Cell<u64> = const { Cell::new(SLICE) };
    /// The time of this slice's first look. Most slices end without one.
    static FIRST_LOOK: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Has this thread's slices end by `clock` too, however little their work has been charged.
pub fn time_slices(clock: Clock) {
    CLOCK.set(Some(clock));
}

/// A host calls this each time it gives the thread to a task.
#[inline]
pub fn start_slice() {
    END.set(SPENT.get() + SLICE);
    NEXT_LOOK.set(SPENT.get() + EFFORT_BETWEEN_LOOKS);
    FIRST_LOOK.set(None);
}

/// Leaves the running task only enough of its slice for an ordinary statement.
#[cold]
pub(super) fn shorten_slice() {
    END.set(END.get().min(SPENT.get() + SHORT_SLICE));
    NEXT_LOOK.set(NEXT_LOOK.get().min(END.get()));
}

/// Whether the running task should now [give way](crate::Host::give_way).
#[inline]
pub fn is_slice_spent() -> bool {
    SPENT.get() >= NEXT_LOOK.get() && look()
}

#[cold]
fn look() -> bool {
    let spent = SPENT.get();
    if let Some(now) = CLOCK.get().map(|clock| clock()) {
        let first = FIRST_LOOK.get().unwrap_or(now);
        FIRST_LOOK.set(Some(first));
        if now - first >= MAX_SLICE_TIME {
            END.set(spent);
        }
    }
    NEXT_LOOK.set(END.get().min(spent + EFFORT_BETWEEN_LOOKS));
    spent >= END.get()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::effort::spend;

    thread_local! {
        static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    /// Each step takes a millisecond, and is charged for two microseconds.
    fn underpriced_steps_in_a_slice() -> u64 {
        start_slice();
        let mut steps = 0;
        while !is_slice_spent() {
            NOW.set(NOW.get() + Duration::from_millis(1));
            spend(2048);
            steps += 1;
        }
        steps
    }

    #[test]
    fn a_clock_ends_the_slice_of_work_that_is_charged_too_little() {
        assert_eq!(underpriced_steps_in_a_slice(), SLICE / 2048);
        time_slices(|| NOW.get());
        assert_eq!(underpriced_steps_in_a_slice(), 8);
    }
}
