//! Settings that a race turns while the nodes run.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub const NAMES: [&str; 11] = [
    "mode", "period", "alpha", "oracle", "entries", "group", "gather", "proxies", "draw", "share",
    "ack",
];
pub static KNOBS: [AtomicU64; 11] = [const { AtomicU64::new(0) }; 11];
#[inline(always)]
pub fn get(name: &str) -> usize {
    KNOBS[NAMES.iter().position(|it| *it == name).unwrap()].load(Relaxed) as usize
}
#[inline(always)]
pub fn span(name: &str) -> std::time::Duration {
    std::time::Duration::from_millis(get(name) as u64)
}
pub fn set(text: &str) {
    for (name, knob) in NAMES.iter().zip(&KNOBS) {
        let value = text
            .split_whitespace()
            .find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
        knob.store(value.unwrap_or(0), Relaxed);
    }
}
