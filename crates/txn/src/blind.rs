//! Commits a transaction that arrives whole and reads nothing, without a snapshot.
//!
//! Such a transaction holds a lock on every row that it depends on, so it can work on the newest
//! versions and in effect run at its commit timestamp. It never conflicts. There are four ways to
//! run it, each the fallback of the one before:
//!
//! 1. [*Dated*](crate::dated): one message to each shard locks, changes, prepares and so commits.
//! 2. *At once*: the same, but its timestamp is taken afterwards, so it cannot come too late.
//! 3. *In order*: a statement at a time, waiting for locks as the application meant it to, so that
//!    the first statement to fail is the one reported.
//! 4. As an ordinary transaction, which is the caller's business.

use std::time::Duration;

use base::{Key, Slot, Timestamp};
use futures_util::future::try_join_all;
use oracle::{CatalogEpoch, Stamp};
use shard::protocol::{Change, Footing, Fused, Refusal};

use crate::{Coordinator, Transaction, TxnError};

/// The most rows that a blind transaction changes.
const MAX_CHANGES: usize = 256;
/// How long it may take to prepare. Nothing else interrupts it, and shards forget its name.
const PATIENCE: Duration = Duration::from_secs(1);

/// The changes of a whole transaction, each of which is expected to find its row.
pub struct Blind {
    /// The schema that they were planned for.
    catalog: CatalogEpoch,
    statements: Vec<Vec<(Key, Change)>>,
}

/// After each of these but the last two, the transaction has left no trace.
#[derive(Debug)]
pub enum BlindError {
    /// The statements before this one succeed, and it fails.
    Statement(usize, TxnError),
    /// It must be run as an ordinary transaction.
    NeedsSnapshot,
    /// Its statements succeeded, and it may have committed.
    OutcomeUnknown,
    /// It may have committed, and it is not even known whether its statements succeeded.
    Unanswered,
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

    fn changes(&self) -> impl Iterator<Item = (Key, Change)> {
        self.statements.iter().flatten().cloned()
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
        let date = self.fresh_stamp(&blind).await?;
        let refusal = match self.commit_dated(date, blind.changes()).await {
            Ok(committed) => return Ok(committed),
            Err(Refusal::NotLeader(_)) => return Err(BlindError::Unanswered),
            Err(refusal) => refusal,
        };
        Box::pin(self.commit_in_two_rounds(blind, refusal, patience)).await
    }

    async fn fresh_stamp(&self, blind: &Blind) -> Result<Stamp, BlindError> {
        let stamp = self.0.oracle.now().await.ok();
        let stamp = stamp.filter(|stamp| stamp.catalog == blind.catalog);
        stamp.ok_or(BlindError::NeedsSnapshot)
    }

    async fn commit_in_two_rounds(
        &self,
        blind: Blind,
        refusal: Refusal,
        patience: Option<Duration>,
    ) -> Result<Timestamp, BlindError> {
        let home = blind.home();
        let preparing = async {
            let at_once = match refusal {
                Refusal::TooLate | Refusal::LocksLost | Refusal::TooLarge => {
                    base::rare!("txn: a dated transaction falls back on two rounds");
                    self.prepare_at_once(&blind).await
                }
                refusal => Err(refusal),
            };
            match at_once {
                Ok(transaction) => Ok(transaction),
                Err(Refusal::Unmatched) => Err(BlindError::NeedsSnapshot),
                Err(_) => self.prepare_in_order(&blind).await,
            }
        };
        let patience = patience.map_or(PATIENCE, |patience| patience.min(PATIENCE));
        let prepared = self.0.host.timeout(patience, preparing).await;
        let transaction = prepared.unwrap_or(Err(BlindError::NeedsSnapshot))?;
        transaction.decide(home).await.map_err(|error| match error {
            TxnError::OutcomeUnknown => BlindError::OutcomeUnknown,
            _ => BlindError::NeedsSnapshot,
        })
    }

    async fn prepare_at_once(&self, blind: &Blind) -> Result<Transaction, Refusal> {
        let name = self.0.oracle.recent().await;
        let start = Stamp {
            timestamp: name.map_err(|_| Refusal::NotLeader(None))?,
            catalog: blind.catalog,
        };
        let transaction = Transaction::new(&self.0, start, Footing::Latest);
        let (shares, _) = transaction.by_shard(blind.changes(), |(key, _)| key.slot());
        let shards: Vec<_> = shares.iter().map(|(shard, _)| *shard).collect();
        transaction.enlist(&shards);
        let (txn, home) = (transaction.id, blind.home());
        let prepare = |(shard, changes)| self.0.router.call(shard, Fused { txn, home, changes });
        try_join_all(shares.into_iter().map(prepare)).await?;
        Ok(transaction)
    }

    async fn prepare_in_order(&self, blind: &Blind) -> Result<Transaction, BlindError> {
        base::rare!("txn: a blind transaction is run in order");
        let start = self.fresh_stamp(blind).await?;
        let mut transaction = Transaction::new(&self.0, start, Footing::Latest);
        let home = blind.home();
        for (place, changes) in blind.statements.iter().enumerate() {
            match transaction.write(changes.clone()).await {
                Ok(_) => {}
                Err(error @ (TxnError::Sql(_) | TxnError::Duplicate(_))) => {
                    if base::planted!("trust-an-unconfirmed-error") {
                        return Err(BlindError::Statement(place, error));
                    }
                    drop(transaction);
                    self.rehearse(blind).await?;
                    return Err(BlindError::NeedsSnapshot);
                }
                Err(_) => return Err(BlindError::NeedsSnapshot),
            }
        }
        let prepared = transaction.prepare(home).await;
        prepared.map_err(|_| BlindError::NeedsSnapshot)?;
        Ok(transaction)
    }

    /// Finds the first statement that fails at a fresh snapshot. An error met under locks is no
    /// proof, since a dated transaction may yet slip in below the versions that led to it.
    async fn rehearse(&self, blind: &Blind) -> Result<(), BlindError> {
        let reader = Transaction::new(&self.0, self.fresh_stamp(blind).await?, Footing::Snapshot);
        let keys: Vec<_> = blind.changes().map(|(key, _)| key).collect();
        let rows = reader.get(&keys).await;
        let mut rows = rows.map_err(|_| BlindError::NeedsSnapshot)?.into_iter();
        for (place, changes) in blind.statements.iter().enumerate() {
            let failed = |error| BlindError::Statement(place, error);
            let sql = |error| failed(TxnError::Sql(error));
            for ((key, change), row) in changes.iter().zip(&mut rows) {
                match (change, row) {
                    (Change::Insert(_), None) => {}
                    (Change::Insert(_), Some(_)) => {
                        return Err(failed(TxnError::Duplicate(key.clone())));
                    }
                    (Change::Mutate(mutation, parameters), Some(row))
                        if mutation.matches(&row, parameters).map_err(sql)? =>
                    {
                        mutation.apply(&row, parameters).map_err(sql)?;
                    }
                    (Change::Mutate(..), _) => return Err(BlindError::NeedsSnapshot),
                }
            }
        }
        Ok(())
    }
}
