//! What statements may use up, and who is refused more: a coordinator's [`Memory`], one statement's
//! [`Budget`] of it, the temporary files to which rows [`spill`], and the [`room`] on the cluster's disks.
//!
//! This crate knows nothing of sessions, plans or the catalog.

mod budget;
mod memory;
pub mod room;
pub mod spill;

pub use budget::{Budget, Gauge, HeldBytes, Share};
pub use memory::{Charge, Memory};

/// What passing a row through one operator costs, besides its expressions.
const EFFORT_FOR_A_ROW: usize = 128;

/// Counts work on some rows. Now and then that lets other tasks run, or the statement be cancelled.
#[inline]
pub fn count_rows(rows: usize) {
    base::effort::progress(EFFORT_FOR_A_ROW * rows);
}
