//! Resolved timestamps, as in TiKV and CockroachDB, and taking a shard back to one.
//!
//! A replica has *resolved* a timestamp once it has stored every commit up to then that its slots will
//! ever have. Its leader logs that, so any one copy can prove it with no help from the others.
//!
//! ```text
//! shard 1, whole:      a --- b --- c --- d      resolved at d
//! shard 2, last copy:  a --- b                  resolved at b: it may lack its half of c
//! ```
//!
//! Every shard is whole at the least of their resolved timestamps, here `b`. So a forced recovery that
//! finds a copy behind discards all later versions, at every shard (`rollback`), after it has listed them
//! for the operator (`export`). No history is dropped that the worst voter would need for that.

mod carried;
pub(crate) mod counters;
mod export;
mod extents;
mod outcomes;
mod publish;
mod read_ahead;
mod request;
mod rollback;
mod set_aside;
pub(crate) mod walk;

pub use export::{AskDiscards, Bookmark, Discard, DiscardPage, Fate};
pub(crate) use outcomes::LostOutcome;
pub(crate) use publish::{Spreading, publish};
pub use request::AskToResolve;
pub use set_aside::{AskSetAside, AskSetAsideDiscards, CopyName, NoteListed, SetAside};
