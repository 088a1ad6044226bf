//! Bounds what evaluation holds, and tells its callers how hard it has worked.
//!
//! One row can cost a million times what another does, so a count of rows does not bound a loop's
//! time. The evaluator counts the bytes that it handles, and a loop pauses when those are many.
//! That needs no clock, so a simulated run repeats exactly.

use std::cell::Cell;

use crate::{SqlError, SqlState};

/// Some milliseconds of work.
const BYTES_IN_A_TURN: usize = 4 << 20;
/// The most that may be held at once for the sake of one row: two of the largest arrays, and more.
const MAX_HELD_BYTES: usize = 160 << 20;

thread_local! {
    static HANDLED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Measures all evaluation on this thread from some moment on.
#[derive(Clone, Copy)]
pub struct Effort(usize);

impl Effort {
    #[inline]
    pub fn from_now() -> Self {
        Self(HANDLED_BYTES.get())
    }

    /// How many times as much as one task should do before it lets others go on.
    #[inline]
    pub fn turns(self) -> usize {
        HANDLED_BYTES.get().wrapping_sub(self.0) / BYTES_IN_A_TURN
    }
}

#[inline]
pub(crate) fn spend(bytes: usize) {
    HANDLED_BYTES.set(HANDLED_BYTES.get().wrapping_add(bytes));
}

/// What has been computed for one row, and is still held.
#[derive(Clone, Copy, Default)]
pub struct Held(usize);

impl Held {
    #[inline]
    pub fn add(&mut self, bytes: usize) -> Result<(), SqlError> {
        self.0 += bytes;
        if self.0 <= MAX_HELD_BYTES {
            return Ok(());
        }
        Err(too_much())
    }

    pub(crate) fn bytes(self) -> usize {
        self.0
    }
}

#[cold]
fn too_much() -> SqlError {
    let detail = format!("The values computed for one row may take {MAX_HELD_BYTES} bytes.");
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory").with_detail(detail)
}
