//! Stops the statements and jobs that are growing when their node is far past its memory.
//!
//! What is known to be large is counted beforehand, against `--memory`. This is the net beneath that,
//! for all that nobody thought of counting. The allocator [notes](note_allocated) what each thread
//! takes and frees, so a boundary knows how much its work has grown. Every few megabytes, a thread
//! also asks the host how much the process really holds.
//!
//! ```text
//! the process holds               work that may still grow by
//! up to 5/4 of its memory         any amount
//! from there up to 7/4            a 32nd of the way that is left: from 16 MiB down, for 1 GiB
//! more                            256 KiB, which no ordinary statement needs
//! ```
//!
//! A buffer that grows is held twice while it is copied, which no look would see in time. So a
//! statement is also stopped once it has grown any one buffer past half of the memory.
//!
//! Work is stopped only where a cancel could stop it, so never in a commit. A simulated host sets no
//! limit, and nothing here then has any effect.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::OnceLock;
use std::task::Poll;

use super::Fault;

/// A thread looks at the process each time it has allocated this much.
const BYTES_BETWEEN_LOOKS: i64 = 4 << 20;
/// Whoever holds more than this may be filling a buffer, which allocates nothing, so it always looks.
const LARGE_TAKER_BYTES: usize = 32 << 20;
/// Each of this many takers may have its share of what is left.
const SHARES: usize = 32;
const LEAST_ALLOWANCE_BYTES: usize = 256 << 10;
/// A small node has as much leeway as one of this size, since a row may be as wide on either.
const LEAST_SCALE_BYTES: usize = 512 << 20;
/// A statement also frees what other tasks allocated, such as the frames that bring its rows, and
/// that can hide its growth. So it may allocate only this many times its allowance, freed or not.
const TURNOVERS: i64 = 16;

/// Gives the bytes that the process holds. If that is more than its argument, it first gives the
/// system back whatever the allocator has spare.
type Gauge = Box<dyn Fn(usize) -> usize + Send + Sync>;

static LIMIT: OnceLock<(usize, Gauge)> = OnceLock::new();

thread_local! {
    static ALLOCATED: Cell<i64> = const { Cell::new(0) };
    static FREED: Cell<i64> = const { Cell::new(0) };
    /// The largest size that a buffer has grown to, in the running poll of a statement.
    static LARGEST: Cell<usize> = const { Cell::new(0) };
    /// What `ALLOCATED` was at the last look, and the allowance that was then found.
    static LAST_LOOK: Cell<(i64, Option<i64>)> = const { Cell::new((0, None)) };
    /// The value of [`net_bytes`] at which the running statement would hold nothing.
    static BASELINE: Cell<i64> = const { Cell::new(0) };
}

/// Says how much memory the process has, and how to learn what it holds. The first call stands.
pub fn limit_to(memory_bytes: usize, gauge: Gauge) {
    LIMIT.get_or_init(|| (memory_bytes, gauge));
}

#[inline]
pub fn note_allocated(bytes: usize) {
    ALLOCATED.set(ALLOCATED.get().wrapping_add(bytes as i64));
}

#[inline]
pub fn note_freed(bytes: usize) {
    FREED.set(FREED.get().wrapping_add(bytes as i64));
}

#[inline]
pub fn note_resized(old_bytes: usize, new_bytes: usize) {
    note_allocated(new_bytes.saturating_sub(old_bytes));
    note_freed(old_bytes.saturating_sub(new_bytes));
    LARGEST.set(LARGEST.get().max(new_bytes));
}

fn has_grown_a_huge_buffer() -> bool {
    let most_bytes = |(memory_bytes, _): &(usize, Gauge)| LEAST_SCALE_BYTES.max(*memory_bytes) / 2;
    LIMIT.get().is_some_and(|it| LARGEST.get() > most_bytes(it))
}

/// All that this thread has allocated, less all that it has freed.
#[inline]
pub(super) fn net_bytes() -> i64 {
    ALLOCATED.get().wrapping_sub(FREED.get())
}

/// Runs `work`, and says by how much it made the running statement grow, on any thread.
pub fn growth_of<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let held = || net_bytes() - BASELINE.get();
    let (before, output) = (held(), work());
    (output, usize::try_from(held() - before).unwrap_or(0))
}

/// Fails if the process cannot now afford to let one taker hold so much.
#[inline]
pub fn afford(bytes: usize) -> Result<(), Fault> {
    if bytes <= LEAST_ALLOWANCE_BYTES {
        return Ok(());
    }
    if bytes > LARGE_TAKER_BYTES {
        look();
    }
    check(|allowance| bytes as i64 > allowance)
}

/// The same, for memory that the allocator has not seen, and that has so prompted no look.
pub(super) fn afford_unseen(bytes: usize) -> Result<(), Fault> {
    look();
    check(|allowance| bytes as i64 > allowance)
}

/// An old look may let work go on, but only a fresh one stops it.
fn check(exceeds: impl Fn(i64) -> bool) -> Result<(), Fault> {
    match allowance().is_some_and(&exceeds) && look().is_some_and(&exceeds) {
        true => Err(Fault::OutOfMemory),
        false => Ok(()),
    }
}

/// By how much one statement or job may grow, if that is bounded.
#[inline]
fn allowance() -> Option<i64> {
    match LAST_LOOK.get() {
        (then, found) if ALLOCATED.get().wrapping_sub(then) < BYTES_BETWEEN_LOOKS => found,
        _ => look(),
    }
}

#[cold]
fn look() -> Option<i64> {
    let found = LIMIT.get().and_then(|(memory_bytes, gauge)| {
        let quarter = LEAST_SCALE_BYTES.max(*memory_bytes) / 4;
        let tight_bytes = memory_bytes + quarter;
        let excess = gauge(tight_bytes).checked_sub(tight_bytes)?;
        let share = (2 * quarter).saturating_sub(excess) / SHARES;
        Some(share.max(LEAST_ALLOWANCE_BYTES) as i64)
    });
    LAST_LOOK.set((ALLOCATED.get(), found));
    found
}

/// Drops `work` if it grows by more than its allowance, at a wait where it is not shielded.
///
/// Only what it takes while memory is tight counts. Over a long life the count would drift, since
/// other tasks free much of what a statement allocates.
pub(super) async fn bounded<T>(
    work: impl Future<Output = Result<T, Fault>>,
    is_shielded: impl Fn() -> bool,
) -> Result<T, Fault> {
    let (mut work, mut held) = (pin!(work), 0);
    let (mut grown, mut turned_over) = (0, 0);
    poll_fn(|context| {
        let (net, allocated) = (net_bytes(), ALLOCATED.get());
        let outer = BASELINE.replace(net - held);
        LARGEST.set(0);
        let poll = work.as_mut().poll(context);
        BASELINE.set(outer);
        let is_stoppable = poll.is_pending() && !is_shielded();
        if is_stoppable && has_grown_a_huge_buffer() {
            return Poll::Ready(Err(Fault::OutOfMemory));
        }
        let growth = net_bytes() - net;
        held += growth;
        if !is_stoppable || allowance().is_none() {
            (grown, turned_over) = (0, 0);
            return poll;
        }
        grown = (grown + growth).max(0);
        turned_over += ALLOCATED.get().wrapping_sub(allocated);
        match check(|allowance| grown.max(turned_over / TURNOVERS) > allowance) {
            Ok(()) => Poll::Pending,
            Err(fault) => Poll::Ready(Err(fault)),
        }
    })
    .await
}
