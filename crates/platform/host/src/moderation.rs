//! Has a thread that awaits many answers take them in at intervals, and not each as it comes.
//!
//! A thread that sleeps on its sockets is woken for every message or two. Each time, the sender pays for an
//! interrupt, and the thread finds its code gone from the caches. A network card meets the same problem by
//! *interrupt moderation*, and so does this: between its turns, the thread naps where no message wakes it.
//!
//! Each of its requests has taken it some 30 µs, so by Little's law each waits at least that long for every
//! one that is outstanding. An interval of a tenth as much is lost in that wait. See journal/client-threads.md.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::time::Duration;

/// With fewer outstanding, a nap would gather too little to pay for its timer.
const MIN_OUTSTANDING: u32 = 32;
const MAX_INTERVAL: Duration = Duration::from_millis(1);
const INTERVAL_FOR_EACH: Duration = Duration::from_micros(3);

thread_local! {
    static OUTSTANDING: OnceCell<Rc<Cell<u32>>> = const { OnceCell::new() };
}

/// From now on, this thread's turns are spaced by how many requests are `outstanding`. Only the first call counts.
pub fn moderate_wake_ups(outstanding: Rc<Cell<u32>>) {
    OUTSTANDING.with(|it| drop(it.set(outstanding)));
}

/// How long this thread should now leave between two looks at its sockets. `None` if it should answer at once.
pub(crate) fn interval() -> Option<Duration> {
    interval_for(OUTSTANDING.with(|it| Some(it.get()?.get()))?)
}

fn interval_for(outstanding: u32) -> Option<Duration> {
    (outstanding >= MIN_OUTSTANDING).then(|| MAX_INTERVAL.min(INTERVAL_FOR_EACH * outstanding))
}
