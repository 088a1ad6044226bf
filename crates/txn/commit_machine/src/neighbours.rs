//! Keeps the members of a wave in order at the oracle, however their requests are delayed, repeated or lost.
//!
//! The oracle has two rules to offer. A commit aborts its *watchers* that have no record yet, and is itself aborted
//! if one of its *proxies* has a record. If each member named all earlier ones as watchers, a wave of `n` would
//! name `n * n / 2`. So the members are cut into blocks of about `sqrt(n)`, and the first of each is its *head*:
//!
//! - A member's watchers are the earlier members of its own block, and the heads of the earlier blocks.
//! - The head of the next block counts among its proxies.
//!
//! So once a member has committed, each earlier one has a record, or else relies on a head that has.

/// The places of the other members that one member names.
pub struct Neighbours {
    pub watchers: Vec<usize>,
    pub next_head: Option<usize>,
}

impl Neighbours {
    /// For the member at `place`, among `count`.
    pub fn of(place: usize, count: usize) -> Self {
        let block = count.isqrt();
        let head = place - place % block;
        // Nobody relies on the head of the first block.
        let earlier_heads = (block..head).step_by(block);
        Self {
            watchers: earlier_heads.chain(head..place).collect(),
            next_head: Some(head + block).filter(|it| *it < count),
        }
    }
}
