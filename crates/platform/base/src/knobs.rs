//! Settings that a race changes while the nodes run. Zero leaves each as it is.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub const ROUND_US: usize = 0;
pub const SPACING_US: usize = 1;
pub const BATCHES_IN_FLIGHT: usize = 2;
pub const CARRY_BYTES: usize = 3;
/// 1 is never, and more is always, for so many microseconds.
pub const POLL: usize = 4;
pub const LAZY_US: usize = 5;
pub const VOTE_US: usize = 6;
pub const ORACLE_LAG: usize = 7;
pub const ORACLE_ENTRIES: usize = 8;

pub static VALUES: [AtomicU64; 9] = [const { AtomicU64::new(0) }; 9];

pub fn get(knob: usize) -> Option<u64> {
    Some(VALUES[knob].load(Relaxed)).filter(|it| *it > 0)
}

pub fn time(knob: usize) -> Option<std::time::Duration> {
    get(knob).map(std::time::Duration::from_micros)
}
