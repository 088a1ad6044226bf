//! The words that every other crate speaks, and the [`Host`] through which they reach the world.
//!
//! Only a host touches the real clock, sockets, threads or randomness. That one rule lets the
//! production code run under the simulator. This crate knows nothing of SQL, Raft or transactions.

pub mod codec;
pub mod effort;
pub mod host;
mod ids;
mod key;
mod limits;
pub mod network;
pub mod prefetch;
pub mod probe;
pub mod scratch;
mod signal;
mod time;
mod version;
pub mod waiting;

pub use effort::SharedCell;
pub use host::{Host, LocalFuture, Phase};
pub use ids::{
    Address, BootId, ClusterId, Generation, GroupId, KeyId, NodeId, ShardId, TableId, Term, TxnId,
};
pub use key::{Direction, Key, KeySpan, Slot, SlotRange};
pub use limits::Limits;
pub use rustc_hash::{FxHashMap as HashMap, FxHashSet as HashSet};
pub use signal::Signal;
pub use time::{Instant, Timestamp};
pub use version::{ClusterVersion, VersionRange};

/// A number from the environment, for a race of settings.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<Option<usize>> =
            std::sync::LazyLock::new(|| std::env::var($name).ok()?.parse().ok());
        VALUE.unwrap_or($default)
    }};
}

/// Adds a span to one of the sums that a race reads.
pub fn lab(what: usize, span: std::time::Duration) {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static SUMS: [[AtomicU64; 2]; 8] = [const { [const { AtomicU64::new(0) }; 2] }; 8];
    static START: std::sync::Once = std::sync::Once::new();
    START.call_once(|| drop(std::thread::spawn(|| loop {
        std::thread::sleep(std::time::Duration::from_millis(100));
        let path = std::env::temp_dir().join(format!("labstat.{}", std::process::id()));
        let new = path.with_extension(format!("{}n", std::process::id()));
        let _ = std::fs::write(&new, format!("{SUMS:?}")).and_then(|()| std::fs::rename(new, path));
    })));
    SUMS[what][0].fetch_add(1, Relaxed);
    SUMS[what][1].fetch_add(span.as_micros() as u64, Relaxed);
}
