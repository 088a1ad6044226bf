//! The one account of a disk's room.
//!
//! The file system knows only what has been written. But a node is also bound to write what its store
//! has yet to flush, and it *claims* room for its next compaction and for what a rollback would put back.
//! None of those can be refused, so all count as taken:
//!
//! ```text
//! |------ files ------|- unflushed -|- claimed -|----------- left -----------|
//!                                                            |--- reserve ---|
//! ```
//!
//! Every writer that can be refused, or made to wait, goes by what is [left](crate::Medium::space).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Shared by all of a node's threads.
#[derive(Clone, Default)]
pub struct Account(Arc<Totals>);

#[derive(Default)]
struct Totals {
    claimed_bytes: AtomicU64,
    reserve_bytes: AtomicU64,
}

impl Account {
    /// A claim on no room yet.
    pub fn open_claim(&self) -> Claim {
        let account = self.clone();
        Claim { account, bytes: 0 }
    }

    pub fn claimed_bytes(&self) -> u64 {
        self.0.claimed_bytes.load(Relaxed)
    }

    /// The reserve goes by what the node's shards hold, which no store knows.
    pub fn set_reserve(&self, bytes: u64) {
        self.0.reserve_bytes.store(bytes, Relaxed);
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.0.reserve_bytes.load(Relaxed)
    }
}

/// Room that is set aside for writes which may have to be made. It is given back when dropped.
#[derive(Default)]
pub struct Claim {
    account: Account,
    bytes: u64,
}

impl Claim {
    pub fn resize(&mut self, bytes: u64) {
        if bytes != self.bytes {
            let growth = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
            self.account.0.claimed_bytes.fetch_add(growth, Relaxed);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// How much room a writer must leave. Each value is in quarters of the reserve.
#[derive(Clone, Copy, Debug)]
pub enum Floor {
    /// Below this, only what cannot be refused is written.
    Last = 1,
    /// Below this, a node gives up what it can: caches on disk, and replicas that others have room for.
    Filling = 5,
    /// A cache on disk grows only above this, so that it never costs a client a write.
    Spare = 6,
}

impl Floor {
    pub fn bytes(self, reserve_bytes: u64) -> u64 {
        reserve_bytes / 4 * self as u64
    }
}
