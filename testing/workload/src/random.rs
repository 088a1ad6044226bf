//! SplitMix64. It is spelled out here because a record names its transfers by their seed, so the
//! sequence must never change with a library's version.

use std::hash::{BuildHasher, RandomState};

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct Random(u64);

impl Random {
    /// One of many independent streams that share a seed.
    pub fn new(seed: u64, stream: u64) -> Self {
        Self(mix(mix(seed) ^ stream))
    }

    /// A seed that differs on every call.
    pub fn fresh_seed() -> u64 {
        RandomState::new().hash_one(())
    }

    /// Uniform in `1..=most`.
    pub fn up_to(&mut self, most: i64) -> i64 {
        1 + ((u128::from(self.next()) * most as u128) >> 64) as i64
    }

    /// Uniform in `0..bound`.
    pub fn below(&mut self, bound: usize) -> usize {
        self.up_to(bound as i64) as usize - 1
    }

    pub fn choose<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len())]
    }

    pub fn one_in(&mut self, odds: i64) -> bool {
        self.up_to(odds) == 1
    }

    /// Uniform in `0.0..1.0`.
    pub fn fraction(&mut self) -> f64 {
        (self.next() >> 11) as f64 / (1u64 << 53) as f64
    }

    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_GAMMA);
        mix(self.0)
    }
}

fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
