//! Bounds what evaluation holds, and prices its work in the units of [`base::effort`].
//!
//! One row can cost a million times what another does. Every call of a function is charged for the
//! bytes that go in, before it starts, and for those that come out. A function that can cost more than
//! that must charge the rest itself, before or as it works.

use base::effort::{self, Fault};

use crate::{SqlError, SqlState, Value};

/// The price of reading or making one byte. It lies between that of copying and that of parsing.
pub(crate) const BYTE: usize = 8;
/// The most that may be held at once for the sake of one row: two of the largest arrays, and more.
pub(crate) const MAX_HELD_BYTES: usize = 160 << 20;
/// The most that a request's expressions and parameters may take once decoded: two of the largest arrays.
const MAX_SENT_BYTES: usize = 128 << 20;

/// Calls a pure function of some values, on another thread if it proves costly.
#[inline]
pub(crate) fn call<T: Send + 'static>(
    operands: &[Value],
    function: impl Fn(&[Value]) -> T + Copy + Send + Sync + 'static,
) -> T {
    effort::isolate(
        || function(operands),
        || {
            let operands = operands.to_vec();
            move || function(&operands)
        },
    )
}

/// Charges for reading all of `values`.
#[inline]
pub(crate) fn read(values: &[Value]) {
    effort::spend(BYTE * values.iter().map(Value::size_bytes).sum::<usize>());
}

impl From<Fault> for SqlError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::TooCostly => Self::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "an expression is too costly to evaluate",
            )
            .with_detail("The work for one row may take some seconds at most."),
            Fault::TooDeep => Self::new(
                SqlState::STATEMENT_TOO_COMPLEX,
                "stack depth limit exceeded",
            ),
            Fault::OutOfMemory => Self::new(SqlState::OUT_OF_MEMORY, "out of memory")
                .with_detail("The statement would have taken a node far past its --memory.")
                .with_hint(
                    "Ask for less at once, try again later, or give the nodes more --memory.",
                ),
            Fault::Bug(message) => Self::internal(format!("internal error: {message}"))
                .with_hint("This is a bug in Ledgerline. Please report it, with the node's log."),
        }
    }
}

/// Fails if a shard would need too much memory for a program of this size and its parameters. What
/// is shared here is decoded there once for each use, and one byte of a message can become fifty.
pub fn check_sendable(program_bytes: usize, parameters: &[Value]) -> Result<(), SqlError> {
    if program_bytes + parameters.iter().map(Value::size_bytes).sum::<usize>() <= MAX_SENT_BYTES {
        return Ok(());
    }
    let message = "the expressions and parameters that a shard must be sent are too large";
    let detail = format!("They may take {MAX_SENT_BYTES} bytes of its memory.");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_detail(detail))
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
