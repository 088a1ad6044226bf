//! Online backup, and restore to a point in time.
//!
//! A backup is one snapshot of every row, and then the changes that were committed after it. Both are
//! keys and rows just as shards store them. A key bears its slot, so they fit a cluster of any size, and
//! indexes, roles and functions need no code of their own. Only sequences, which no snapshot covers, do.
//!
//! ```text
//! shards --export--> snapshot --\                      /--> check
//!                                +--> chunks, manifest +
//! stream of changes --> follow --/    in a Repository   \--> restore --transactions--> a fresh cluster
//! ```
//!
//! All of it runs in the operator's process. A cluster that nobody backs up does nothing for it.
//!
//! Invariants:
//! - A chunk is written once, and is durable before any manifest names it. So a crash at any point leaves
//!   the last manifest whole.
//! - The manifest's chunks hold every commit up to its `through`, and sequences that are past those commits.
//! - The manifest is replaced only by a process that has seen its latest contents.
//! - No recovery has discarded or lost a commit between two moments that one manifest covers.
//! - A restore reads all that it needs before it writes anything.
//! - A restore's rows become visible in one commit, or never. That commit is later than all that the backup covers.
//!
//! This crate knows nothing of real files, of S3 or of terminals.

mod check;
mod encryption;
mod error;
mod export;
mod follow;
mod format;
pub mod fuzz;
mod hold;
mod moment;
mod repository;
mod restore;
mod sequences;
mod snapshot;
mod writer;

use std::time::Duration;

use base::Timestamp;
use coordinator::TimeOfDay;
use node::Access;

pub use self::check::{Contents, check};
pub use self::encryption::{Encrypted, SecretKey, rekey};
pub use self::error::Error;
pub use self::format::{Damage, MANIFEST, Manifest};
pub use self::moment::{Moment, parse_moment, shown};
pub use self::repository::{InMemory, Repository, read_manifest};

#[derive(Clone, Debug)]
pub struct Settings {
    /// A chunk is written once its entries take this much, before compression. A restore commits each alone.
    pub chunk_bytes: usize,
    /// How many shards a backup reads at once, and how many chunks a restore writes.
    pub parallelism: usize,
    /// The least time between two manifests of a following backup.
    pub round: Duration,
    /// How long one step waits for a cluster that does not serve. A following backup waits for ever.
    pub timeout: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            chunk_bytes: 4 << 20,
            parallelism: 16,
            round: Duration::from_millis(500),
            timeout: Duration::from_secs(120),
        }
    }
}

/// How far a command has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// In bytes, of a total that is only an estimate.
    Copying { done: u64, total: u64 },
    /// In chunks.
    Checking { done: u64, total: u64 },
    /// In chunks.
    Restoring { done: u64, total: u64 },
    /// Every commit up to this timestamp, which was reached at this time, is safe in the repository.
    CatchingUp(Timestamp, TimeOfDay),
    /// The same, and the cluster keeps all later ones even if this process ends.
    Following(Timestamp, TimeOfDay),
    /// A backup that does not follow waits until a restore into the cluster has ended.
    AwaitingRestore,
    /// A following backup has got no further for this long.
    Stalled(Duration),
}

/// One command's cluster and backup.
#[derive(Clone, Copy)]
pub struct Job<'a> {
    pub cluster: &'a Access,
    pub repository: &'a dyn Repository,
    pub settings: &'a Settings,
    pub report: &'a dyn Fn(Progress),
}

const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Job<'_> {
    /// Insists on a step that begins a transaction of its own, and so can begin again if that grows too old.
    async fn transact<T>(&self, step: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        self.insist(async || match step().await {
            Err(Error::HistoryGone) => {
                Err(Error::Unavailable("a transaction took too long".into()))
            }
            outcome => outcome,
        })
        .await
    }

    /// Repeats `step` while it fails only because some node has.
    async fn insist<T>(&self, mut step: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
        let (host, mut deadline) = (&self.cluster.host, None);
        loop {
            match step().await {
                Err(Error::Unavailable(_) | Error::Restoring)
                    if host.now() < *deadline.get_or_insert(host.now() + self.settings.timeout) =>
                {
                    host.sleep(host.jitter(RETRY_PAUSE)).await;
                }
                outcome => return outcome,
            }
        }
    }
}
