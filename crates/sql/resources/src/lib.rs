//! What statements may use up, and who is refused more: a coordinator's [`Memory`], and the [`room`] on the
//! cluster's disks.
//!
//! This crate knows nothing of sessions, plans or the catalog.

mod memory;
pub mod room;

pub use memory::{Charge, Memory};
