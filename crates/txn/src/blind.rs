//! Commits a transaction that arrives whole and reads nothing, without a snapshot.
//!
//! Such a transaction holds a lock on every row that it depends on, so it can work on the newest
//! versions and in effect run at its commit timestamp. It never conflicts. There are three ways to
//! run it, each the fallback of the one before:
//!
//! 1. *At once*: one message to each shard locks, changes and prepares. It succeeds or says nothing.
//! 2. *In order*: a statement at a time, waiting for locks as the application meant it to, so that
//!    the first statement to fail is the one reported.
//! 3. As an ordinary transaction, which is the caller's business.

use std::time::Duration;

use base::{Key, Slot, Timestamp};
use futures_util::future::try_join_all;
use oracle::{CatalogEpoch, Stamp};
use shard::protocol::{Change, Floor, Footing, Fused, Refusal, ToShard};

use crate::deal::{across_splits, deal};
use crate::{Coordinator, Interruption, Transaction, TxnError};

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

/// After each of these but [`BlindError::OutcomeUnknown`], the transaction has left no trace.
#[derive(Debug)]
pub enum BlindError {
    /// The statements before this one succeed, and it fails.
    Statement(usize, TxnError),
    /// It must be run as an ordinary transaction.
    NeedsSnapshot,
    /// It waited too long, most likely for a lock. It can be run again either way.
    OutOfPatience,
    OutcomeUnknown,
}

/// A blind transaction was planned on a guess at the schema, which only its commit checks.
async fn refuse_new_schema(_: &Transaction) -> Result<(), TxnError> {
    if base::planted!("trust-a-guessed-schema") {
        return Ok(());
    }
    base::rare!("txn: the schema changed under a blind transaction");
    Err(TxnError::Interrupted(Interruption::NotBlind))
}

impl Blind {
    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.catalog
    }

    /// Adds a statement, unless it changes no row, too many, or one that is already changed, or
    /// wants an answer.
    #[must_use]
    pub fn push(&mut self, changes: Vec<(Key, Change)>) -> bool {
        let earlier = || self.statements.iter().flatten();
        let is_fit = |(place, (key, change)): (usize, &(Key, Change))| {
            let clashes = |other: &(Key, Change)| other.0 == *key && !other.1.is_key_share();
            match change {
                Change::Lock(_) | Change::InsertOrFind(..) => change.is_key_share(),
                _ => !earlier().chain(&changes[..place]).any(clashes),
            }
        };
        let fits = (1..=MAX_CHANGES - earlier().count()).contains(&changes.len())
            && changes.iter().enumerate().all(is_fit);
        if fits {
            self.statements.push(changes);
        }
        fits
    }

    fn home(&self) -> Slot {
        self.statements[0][0].0.slot()
    }
}

impl Coordinator {
    /// The schema that is most likely in force.
    pub fn likely_catalog(&self) -> CatalogEpoch {
        self.0.oracle.likely_catalog()
    }

    /// An empty blind transaction, under that schema.
    pub fn blind(&self) -> Blind {
        Blind {
            catalog: self.likely_catalog(),
            statements: Vec::with_capacity(4),
        }
    }

    /// Commits a transaction of at least one statement. Drop this, and the outcome is unknown.
    pub async fn commit_blind(
        &self,
        blind: Blind,
        patience: Option<Duration>,
    ) -> Result<Timestamp, BlindError> {
        let desk = self.0.desk.borrow().clone();
        match desk {
            Some(desk) => desk.commit(blind, patience).await,
            // Boxed, so that it does not swell the future of every connection.
            None => Box::pin(self.commit_blind_here(blind, patience)).await,
        }
    }

    pub(crate) async fn commit_blind_here(
        &self,
        blind: Blind,
        patience: Option<Duration>,
    ) -> Result<Timestamp, BlindError> {
        let home = blind.home();
        let oracle = &self.0.oracle;
        let preparing = async {
            let name = oracle.recent().await.or(Err(BlindError::NeedsSnapshot))?;
            let early = oracle.now();
            let prepared = match self.prepare_at_once(name, &blind).await {
                Ok(prepared) => prepared,
                Err(Refusal::Unmatched) => return Err(BlindError::NeedsSnapshot),
                Err(_) => Box::pin(self.prepare_in_order(blind)).await?,
            };
            Ok((prepared, early))
        };
        let patience = patience.map_or(PATIENCE, |patience| patience.min(PATIENCE));
        let prepared = self.0.host.timeout(patience, preparing).await;
        let ((transaction, floor), early) = prepared.unwrap_or(Err(BlindError::OutOfPatience))?;
        transaction
            .decide(home, floor, early, refuse_new_schema)
            .await
            .map_err(|error| match error {
                TxnError::OutcomeUnknown => BlindError::OutcomeUnknown,
                _ => BlindError::NeedsSnapshot,
            })
    }

    async fn prepare_at_once(
        &self,
        name: Timestamp,
        blind: &Blind,
    ) -> Result<(Transaction, Floor), Refusal> {
        let start = Stamp {
            timestamp: name,
            catalog: blind.catalog,
        };
        let transaction = Transaction::new(&self.0, start, Footing::Blind);
        let (router, txn, home) = (&self.0.router, transaction.id, blind.home());
        let prepare = |(route, changes)| async move {
            let verb = Fused { txn, home, changes };
            router.call(&ToShard { route, verb }).await
        };
        let floors = across_splits(|| {
            let changes = blind.statements.iter().flatten().cloned();
            let (shares, _) = deal(router, changes, |(key, _)| key.slot());
            transaction.enlist(shares.iter().map(|(route, _)| route.slots));
            try_join_all(shares.into_iter().map(prepare))
        })
        .await?;
        Ok((transaction, floors.into_iter().max().unwrap_or_default()))
    }

    /// An error is confirmed by no commit, so it rests on a fresh timestamp: that checks the
    /// schema, and makes each leader show by its lease that it is not out of date.
    async fn prepare_in_order(&self, blind: Blind) -> Result<(Transaction, Floor), BlindError> {
        base::rare!("txn: a blind transaction is run in order");
        let start = self.0.oracle.now().await.ok();
        let start = start.filter(|start| start.catalog == blind.catalog);
        let start = start.ok_or(BlindError::NeedsSnapshot)?;
        let mut transaction = Transaction::new(&self.0, start, Footing::Blind);
        let home = blind.home();
        for (place, changes) in blind.statements.into_iter().enumerate() {
            match transaction.write(changes).await {
                Ok(_) => {}
                Err(error @ (TxnError::Sql(_) | TxnError::Duplicate(_))) => {
                    return Err(BlindError::Statement(place, error));
                }
                Err(_) => return Err(BlindError::NeedsSnapshot),
            }
        }
        let prepared = transaction.prepare(home).await;
        Ok((transaction, prepared.or(Err(BlindError::NeedsSnapshot))?))
    }
}
