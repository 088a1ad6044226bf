//! `LISTEN` and `NOTIFY`, across all coordinators.
//!
//! A transaction gathers its notifications in an [`Outbox`]. Just before it commits, it appends them to the
//! cluster's one `queue`, which is ordinary rows. On each thread that has listeners, a [`Hub`] reads that
//! queue, and puts what it finds among the unsolicited messages of each session whose [`Listener`] asked for it.
//!
//! Invariants:
//! - A notification is heard only if its transaction committed, and in the order of the commits.
//! - A listener hears each one that commits after its `LISTEN` once, or else its session is ended.

mod hub;
mod listener;
mod outbox;
mod queue;

pub(crate) use hub::Hub;
pub(crate) use listener::Listener;
pub(crate) use outbox::Outbox;
pub use queue::Notification;
