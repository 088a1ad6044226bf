//! Splitting a shard while it serves: the *parent* splits off the upper part of its slots into a *child*,
//! a Raft group that the map has founded empty.
//!
//! 1. **Copy.** The parent's leader sends the child's log the stored rows of those slots, a page at a
//!    time, and behind each page whatever has been written since (`stream`).
//! 2. **Cut.** It stops serving, as if to hand over, and sends the little that is left: prepared
//!    rows, its lease and its bounds. Then it logs that it has split off the slots (`parent`).
//! 3. **Inherit.** It carries on with the lower part, and tells the child to serve. Each takes up its
//!    share of the unprepared locks, and waits as any new leader does (`child`).
//! 4. **Release.** The parent keeps the split-off rows until all three of the child's copies have them,
//!    and sends them again if it is left with one that does not (`retainer`).
//!
//! The entry that splits off the slots is the split. Before it, an attempt can be dropped at any
//! point, and the next starts afresh. After it, every leader of the parent tells the child to serve.
//! A leader's slots never change, so a request needs checking only once, as it arrives.

mod child;
mod parent;
mod retainer;
mod stream;

pub use child::{Inherit, Muster, inherit, muster, receive};
pub use parent::Splitter;
