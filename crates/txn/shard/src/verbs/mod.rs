//! What a leader does for each request of the [`protocol`].
//!
//! Other requests run whenever one of these waits, and none of them runs on after the term ends.

mod advance;
mod attest;
mod backdate;
mod before;
mod beside;
mod change;
mod claim;
mod costly;
mod draw_rate;
mod export;
mod finish;
mod fused;
mod holders;
mod identity;
mod keep_alive;
mod patience;
mod prepare;
mod read;
mod reserve;
mod rewind;
mod scan;
mod skip;
mod verify;
mod watch;
mod write;

pub use advance::{OpenSequence, advance, retrace};
pub use attest::attest;
pub use export::export;
pub use finish::{Finishing, PREFETCHED_TOGETHER, finish, finish_and_conclude, prefetch_finishes};
pub use fused::{fused, marked_fused};
pub use holders::{holders, open_writers};
pub use keep_alive::keep_alive;
pub use prepare::{
    Preparing, Promising, await_logged, latest_seen, log_changes, prepare, watchers,
};
pub use read::{read, read_newest};
pub use rewind::rewind;
pub use scan::{MAX_BRIEF_PAGES, MAX_WIDE_PAGES, scan, scan_newest};
pub use skip::test_locks;
pub use verify::verify;
pub use watch::{renew_watch, watch};
pub use write::{marked_write, write};
