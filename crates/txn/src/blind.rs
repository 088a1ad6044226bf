//! Commits a transaction that arrives whole and reads nothing, without a snapshot.
//!
//! Its statements are first run in a *speculative* transaction, which sends nothing. That gathers
//! their changes, and answers each as if it had succeeded. A row that a change should send back is
//! not known until the commit.
//!
//! Such a transaction holds a lock on every row that it depends on, so it can work on the newest
//! versions and in effect run at its commit timestamp. It never conflicts. There are three ways to
//! commit it, each the fallback of the one before:
//!
//! 1. *At once*: one message to each shard locks, changes and prepares. It succeeds or says nothing.
//! 2. *In order*: a statement at a time, waiting for locks as the application meant it to, so that
//!    the first statement to fail is the one reported.
//! 3. As an ordinary transaction, which is the caller's business.

use std::time::Duration;

use base::{Key, Slot, Timestamp};
use bytes::Bytes;
use futures_util::future::try_join_all;
use oracle::{CatalogEpoch, Stamp};
use shard::protocol::{Change, Floor, Footing, Fused, Refusal, ToShard, Written};
use value::Echo;

use crate::deal::{across_splits, deal, in_order};
use crate::guess::Guess;
use crate::{Coordinator, Interruption, Transaction, TxnError};

/// The most rows that a blind transaction changes.
const MAX_CHANGES: usize = 256;
/// How long it may take to prepare. Nothing else interrupts it, and shards forget its name.
const PATIENCE: Duration = Duration::from_secs(1);

const NEEDS_SNAPSHOT: TxnError = TxnError::Interrupted(Interruption::NeedsSnapshot);

/// The changes of a whole transaction, each of which is expected to find its row.
pub struct Blind {
    /// The schema that they were planned for.
    catalog: CatalogEpoch,
    /// Each holds the changes that an ordinary transaction would have sent together.
    rounds: Vec<Vec<(Key, Change)>>,
    /// How many of the changes send their row back.
    echoes: usize,
    /// How much more it may gather, so that each shard's share fits in one request.
    room_bytes: usize,
    upserts: Upserts,
}

/// What a blind transaction expects `ON CONFLICT DO UPDATE` to do.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Upserts {
    #[default]
    Update,
    Insert,
}

pub struct BlindCommit {
    pub timestamp: Timestamp,
    /// The rows that were sent back, in the order of their changes.
    pub echoes: Vec<Bytes>,
}

/// A blind transaction that is prepared at all of its shards.
struct Prepared {
    transaction: Transaction,
    floor: Floor,
    written: Vec<Written>,
}

/// After each of these but [`BlindError::OutcomeUnknown`], the transaction has left no trace.
#[derive(Debug)]
pub enum BlindError {
    /// The rounds before this one succeed, and it fails.
    Round(usize, TxnError),
    /// A change did not find what was expected, so it must be run as an ordinary transaction.
    Mispredicted,
    /// It must be run so for some other reason.
    NeedsSnapshot,
    /// It waited too long, most likely for a lock. It can be run again either way.
    OutOfPatience,
    /// With the [echoes](BlindCommit::echoes) that hold if it has committed, if they are known.
    OutcomeUnknown(Option<Vec<Bytes>>),
}

/// A blind transaction was planned on a guess at the schema, which only its commit checks.
async fn refuse_new_schema(_: &Transaction) -> Result<(), TxnError> {
    if base::planted!("trust-a-guessed-schema") {
        return Ok(());
    }
    base::rare!("txn: the schema changed under a blind transaction");
    Err(NEEDS_SNAPSHOT)
}

impl Blind {
    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.catalog
    }

    pub fn rounds(&self) -> usize {
        self.rounds.len()
    }

    pub fn upserts(&self) -> Upserts {
        self.upserts
    }

    pub fn echoes(&self) -> usize {
        self.echoes
    }

    /// Adds a round, and answers it as expected. A change whose row comes back is answered with
    /// [`Written::Mutated`] all the same. Fails if that makes too many changes, or two to one row.
    pub(crate) fn gather(&mut self, changes: Vec<(Key, Change)>) -> Result<Vec<Written>, TxnError> {
        let earlier = || self.rounds.iter().flatten();
        let size = |(key, change): &(Key, Change)| key.as_bytes().len() + change.size_bytes();
        let bytes: usize = changes.iter().map(size).sum();
        if !(1..=MAX_CHANGES - earlier().count()).contains(&changes.len())
            || bytes > self.room_bytes
        {
            return Err(NEEDS_SNAPSHOT);
        }
        let predict = |(place, (key, change)): (usize, &(Key, Change))| {
            let clashes = |other: &(Key, Change)| other.0 == *key && !other.1.is_key_share();
            match change {
                Change::Lock(_) => is_parents_lock(change).then_some(Written::Locked(None)),
                _ if earlier().chain(&changes[..place]).any(clashes) => None,
                Change::Insert(_) | Change::InsertOrFind(..) => Some(Written::Inserted),
                Change::Mutate(it, _) => (it.echo != Echo::Before).then_some(Written::Mutated),
                Change::Put(_) => Some(Written::Mutated),
                Change::Remove(_) | Change::Own => None,
            }
        };
        let written: Option<Vec<_>> = changes.iter().enumerate().map(predict).collect();
        let written = written.ok_or(NEEDS_SNAPSHOT)?;
        self.room_bytes -= bytes;
        let echoes =
            |change: &Change| matches!(change, Change::Mutate(it, _) if it.echo == Echo::Row);
        self.echoes += changes.iter().filter(|it| echoes(&it.1)).count();
        self.rounds.push(changes);
        Ok(written)
    }

    fn home(&self) -> Slot {
        self.rounds[0][0].0.slot()
    }
}

fn is_parents_lock(change: &Change) -> bool {
    matches!((change, Change::KEY_SHARE), (Change::Lock(lock), Change::Lock(it)) if *lock == it)
}

impl Transaction {
    pub fn is_speculative(&self) -> bool {
        self.gathered.is_some()
    }

    /// What it has gathered so far, if it is speculative.
    pub fn gathered(&self) -> Option<&Blind> {
        self.gathered.as_ref()
    }

    /// The same, unless that is nothing.
    pub fn into_gathered(mut self) -> Option<Blind> {
        self.gathered.take().filter(|blind| blind.rounds() > 0)
    }
}

impl Coordinator {
    /// The schema that is most likely in force.
    pub fn likely_catalog(&self) -> CatalogEpoch {
        self.0.oracle.likely_catalog()
    }

    /// Starts a speculative transaction under that schema. Whatever it would read fails.
    pub fn speculate(&self, upserts: Upserts) -> Transaction {
        let (timestamp, catalog) = (Timestamp::ZERO, self.likely_catalog());
        let mut transaction =
            Transaction::new(&self.0, Stamp { timestamp, catalog }, Footing::Blind);
        transaction.snapshot.guess = Guess::lost();
        transaction.gathered = Some(Blind {
            catalog,
            rounds: Vec::with_capacity(4),
            echoes: 0,
            room_bytes: self.0.host.limits().piece_bytes,
            upserts,
        });
        transaction
    }

    /// Commits what one has gathered. Drop this, and the outcome is unknown.
    pub async fn commit_blind(
        &self,
        blind: Blind,
        patience: Option<Duration>,
    ) -> Result<BlindCommit, BlindError> {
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
    ) -> Result<BlindCommit, BlindError> {
        let home = blind.home();
        let oracle = &self.0.oracle;
        let preparing = async {
            let name = oracle.recent().await.or(Err(BlindError::NeedsSnapshot))?;
            let early = oracle.now();
            let prepared = match self.prepare_at_once(name, &blind).await {
                Ok(prepared) => prepared,
                Err(Refusal::Unmatched) => return Err(BlindError::Mispredicted),
                Err(_) => Box::pin(self.prepare_in_order(blind)).await?,
            };
            Ok((prepared, early))
        };
        let patience = patience.map_or(PATIENCE, |patience| patience.min(PATIENCE));
        let prepared = self.0.host.timeout(patience, preparing).await;
        let (prepared, early) = prepared.unwrap_or(Err(BlindError::OutOfPatience))?;
        let rows = prepared.written.iter().filter_map(Written::row);
        let echoes = rows.cloned().collect();
        let decision =
            (prepared.transaction).decide(home, prepared.floor, early, refuse_new_schema);
        match decision.await {
            Ok(timestamp) => Ok(BlindCommit { timestamp, echoes }),
            Err(TxnError::OutcomeUnknown) => Err(BlindError::OutcomeUnknown(Some(echoes))),
            Err(_) => Err(BlindError::NeedsSnapshot),
        }
    }

    async fn prepare_at_once(&self, name: Timestamp, blind: &Blind) -> Result<Prepared, Refusal> {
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
        let (answers, order) = across_splits(async || {
            let changes = blind.rounds.iter().flatten().cloned();
            let (shares, order) = deal(router, changes, |(key, _)| key.slot());
            transaction.enlist(shares.iter().map(|(route, _)| route.slots));
            Ok((try_join_all(shares.into_iter().map(prepare)).await?, order))
        })
        .await?;
        let floor = answers.iter().map(|(floor, _)| *floor).max();
        let written = match blind.echoes {
            0 => Vec::new(),
            _ => in_order(answers.into_iter().map(|(_, written)| written), &order),
        };
        Ok(Prepared {
            transaction,
            floor: floor.unwrap_or_default(),
            written,
        })
    }

    /// An error is confirmed by no commit, so it rests on a fresh timestamp: that checks the
    /// schema, and makes each leader show by its lease that it is not out of date.
    async fn prepare_in_order(&self, blind: Blind) -> Result<Prepared, BlindError> {
        base::rare!("txn: a blind transaction is run in order");
        let start = self.0.oracle.now().await.ok();
        let start = start.filter(|start| start.catalog == blind.catalog);
        let start = start.ok_or(BlindError::NeedsSnapshot)?;
        let mut transaction = Transaction::new(&self.0, start, Footing::Blind);
        let (home, mut written) = (blind.home(), Vec::new());
        for (place, changes) in blind.rounds.into_iter().enumerate() {
            match transaction.write(changes).await {
                Ok(answers) => written.extend(answers),
                Err(error @ (TxnError::Sql(_) | TxnError::Duplicate(_))) => {
                    return Err(BlindError::Round(place, error));
                }
                Err(_) => return Err(BlindError::NeedsSnapshot),
            }
        }
        let floor = transaction.prepare(home).await;
        Ok(Prepared {
            transaction,
            floor: floor.or(Err(BlindError::NeedsSnapshot))?,
            written,
        })
    }
}
