//! Commits a transaction that arrives whole and reads nothing, without a snapshot.
//!
//! Such a transaction holds a lock on every row that it depends on, so it can work on the newest
//! versions and in effect run at its commit timestamp. It never conflicts. There are three ways to
//! run it, each the fallback of the one before:
//!
//! 1. *At once*: one message to each shard locks, changes and prepares. It succeeds or says nothing.
//! 2. *In a [group](crate::group)*, with the others that want locked rows. That also finds the first
//!    statement to fail.
//! 3. As an ordinary transaction, which is the caller's business.

use std::time::Duration;

use base::{Key, Slot, Timestamp};
use futures_util::future::try_join_all;
use oracle::{CatalogEpoch, Stamp};
use shard::protocol::{Change, Footing, Fused, Refusal};

use crate::{Coordinator, Transaction, TxnError};

/// The most rows that a blind transaction changes.
const MAX_CHANGES: usize = 256;
/// How long it may take to prepare. Nothing else interrupts it, and shards forget its name.
pub const PATIENCE: Duration = Duration::from_secs(1);

/// The changes of a whole transaction, each of which is expected to find its row.
pub struct Blind {
    /// The schema that they were planned for.
    pub(crate) catalog: CatalogEpoch,
    pub(crate) statements: Vec<Vec<(Key, Change)>>,
}

/// After each of these but [`BlindError::OutcomeUnknown`], the transaction has left no trace.
#[derive(Debug)]
pub enum BlindError {
    /// The statements before this one succeed, and it fails.
    Statement(usize, TxnError),
    /// It must be run as an ordinary transaction.
    NeedsSnapshot,
    OutcomeUnknown,
}

impl Blind {
    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.catalog
    }

    /// Adds a statement, unless it changes no row, too many, or one that is already changed.
    #[must_use]
    pub fn push(&mut self, changes: Vec<(Key, Change)>) -> bool {
        let earlier = || self.statements.iter().flatten();
        let is_new = |(place, (key, _)): (usize, &(Key, Change))| {
            (earlier().chain(&changes[..place])).all(|(other, _)| other != key)
        };
        let fits = (1..=MAX_CHANGES - earlier().count()).contains(&changes.len())
            && changes.iter().enumerate().all(is_new);
        if fits {
            self.statements.push(changes);
        }
        fits
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &Key> {
        self.statements.iter().flatten().map(|(key, _)| key)
    }

    fn home(&self) -> Slot {
        self.statements[0][0].0.slot()
    }
}

impl Coordinator {
    /// An empty blind transaction, under the schema that is most likely in force.
    pub fn blind(&self) -> Blind {
        Blind {
            catalog: self.0.oracle.likely_catalog(),
            statements: Vec::with_capacity(4),
        }
    }

    /// Commits a transaction of at least one statement. Drop this, and the outcome is unknown.
    pub async fn commit_blind(
        &self,
        blind: Blind,
        patience: Option<Duration>,
    ) -> Result<Timestamp, BlindError> {
        let (host, waiting) = (&self.0.host, &self.0.waiting);
        let patience = patience.map_or(PATIENCE, |patience| patience.min(PATIENCE));
        let deadline = host.now() + patience;
        if !waiting.is_hot(blind.keys(), host.now()) {
            match host.timeout(patience, self.prepare_at_once(&blind)).await {
                Ok(Ok(transaction)) => {
                    return transaction
                        .decide(blind.home())
                        .await
                        .map_err(|error| match error {
                            TxnError::OutcomeUnknown => BlindError::OutcomeUnknown,
                            _ => BlindError::NeedsSnapshot,
                        });
                }
                Ok(Err(Refusal::Unmatched)) | Err(_) => return Err(BlindError::NeedsSnapshot),
                Ok(Err(Refusal::Busy(key))) => waiting.heat(&key),
                Ok(Err(_)) => {}
            }
        }
        waiting.join(blind, deadline).await
    }

    async fn prepare_at_once(&self, blind: &Blind) -> Result<Transaction, Refusal> {
        let name = self.0.oracle.recent().await;
        let start = Stamp {
            timestamp: name.map_err(|_| Refusal::NotLeader(None))?,
            catalog: blind.catalog,
        };
        let transaction = Transaction::new(&self.0, start, Footing::Latest);
        let changes = blind.statements.iter().flatten().cloned();
        let (shares, _) = transaction.by_shard(changes, |(key, _)| key.slot());
        let shards: Vec<_> = shares.iter().map(|(shard, _)| *shard).collect();
        transaction.enlist(&shards);
        let (txn, home) = (transaction.id, blind.home());
        let prepare = |(shard, changes)| self.0.router.call(shard, Fused { txn, home, changes });
        try_join_all(shares.into_iter().map(prepare)).await?;
        Ok(transaction)
    }
}
