//! Commits a *blind* transaction, which arrives whole and reads nothing, without a snapshot.
//!
//! Its changes are first gathered in a [write set](crate::write_set), by its statements' templates or by [`speculation`].
//! Nothing is sent meanwhile, and each change is answered as if it had succeeded. A row that a change
//! should send back is not known until the commit.
//!
//! Such a transaction holds a lock on every row that it depends on, so it can work on the newest
//! versions and in effect run at its commit timestamp. It never conflicts. There are three ways to
//! commit it, each the [`fallback`] of the one before:
//!
//! 1. [`fused`]: one request to each shard locks, changes and prepares. It succeeds or says nothing.
//! 2. [`in_order`]: a statement at a time, waiting for locks as the application meant it to, so that
//!    the first statement to fail is the one reported.
//! 3. As an ordinary transaction, which is the caller's business.
//!
//! One that has drawn a number after a change has its locks [backdated](protocol::Backdated). It cannot
//! be committed in order, since its numbers would be stale once it had waited.

mod batch;
mod fallback;
mod fused;
mod in_order;
mod pending_commit;
mod proxies;
mod speculation;
mod timeline;
mod wave_leader;

pub use self::batch::CommitBatch;
pub(crate) use self::fused::PendingCommits;
pub use self::speculation::Speculation;
