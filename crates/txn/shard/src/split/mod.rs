//! Splitting a shard while it serves: the *source* cedes the upper part of its slots to an *heir*,
//! a Raft group that the map has founded empty.
//!
//! 1. **Copy.** The source's leader sends the heir's log the stored rows of those slots, a page at a
//!    time, and behind each page whatever has been written since (`stream`).
//! 2. **Cut.** It stops serving, as if to hand over, and sends the little that is left: prepared
//!    rows, its lease and its bounds. Then it logs that it has ceded the slots (`cession`).
//! 3. **Inherit.** It carries on with the lower part, and tells the heir to serve. Each takes up its
//!    share of the unprepared locks, and waits as any new leader does (`heir`).
//! 4. **Release.** The source keeps the ceded rows until all three of the heir's copies have them,
//!    and sends them again if it is left with one that does not (`custodian`).
//!
//! The entry that cedes the slots is the split. Before it, an attempt can be dropped at any
//! point, and the next starts afresh. After it, every leader of the source tells the heir to serve.
//! A leader's slots never change, so a request needs checking only once, as it arrives.

mod cession;
mod custodian;
mod heir;
mod holding;
mod parcel;
mod sizes;
mod stream;

pub use cession::Ceding;
pub use heir::{Inherit, Muster, inherit, muster, receive};
pub use holding::{Cut, Holding, Step};
pub use parcel::{Item, Parcel, Position};
pub use sizes::Sizes;
