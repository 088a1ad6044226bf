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
pub mod probe;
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

/// For a race: the number at `place` in the file that KNOBS names, which is read five times a second.
pub fn knob(place: usize) -> u64 {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static KNOBS: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];
    static START: std::sync::Once = std::sync::Once::new();
    fn read() {
        let text = std::fs::read_to_string(std::env::var("KNOBS").unwrap()).unwrap();
        for (knob, word) in KNOBS.iter().zip(text.split_whitespace()) {
            knob.store(word.parse().unwrap(), Relaxed);
        }
    }
    START.call_once(|| {
        read();
        std::thread::spawn(|| loop {
            std::thread::sleep(std::time::Duration::from_millis(200));
            read();
        });
    });
    KNOBS[place].load(Relaxed)
}
