//! The bound on how deep a statement's tree may go, which makes recursion safe in every later stage.

use std::cell::Cell;

use types::{SqlError, SqlState};

use super::Parsed;

/// Expressions, queries and joins inside one another. A chain such as `a + b + c` nests too.
pub const MAX_NESTING: usize = 500;

thread_local! {
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// Levels of nesting, held while what is inside them is converted.
pub struct Levels(usize);

pub fn descend(levels: usize) -> Parsed<Levels> {
    DEPTH.set(DEPTH.get() + levels);
    let held = Levels(levels);
    if DEPTH.get() > MAX_NESTING {
        return Err(too_deep());
    }
    Ok(held)
}

impl Drop for Levels {
    fn drop(&mut self) {
        DEPTH.set(DEPTH.get() - self.0);
    }
}

pub fn too_deep() -> SqlError {
    SqlError::new(
        SqlState::STATEMENT_TOO_COMPLEX,
        "statement is nested too deeply",
    )
    .with_hint("Split the deepest expression into smaller ones.")
}
