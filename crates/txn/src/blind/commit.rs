//! Commits a blind transaction at once, or failing that in order.

use std::future::ready;
use std::time::Duration;

use base::{Instant, Slot, Timestamp};
use bytes::Bytes;
use futures_util::future::try_join_all;
use oracle::Stamp;
use shard::protocol::{Floor, Footing, Fused, Outcome, Refusal, ToShard, Written};

use super::{Blind, BlindCommit, BlindError, NEEDS_SNAPSHOT, is_echoed};
use crate::deal::{deal, in_order};
use crate::ending::Ending;
use crate::{Coordinator, Transaction, TxnError};

/// How long it may take to prepare. Nothing else interrupts it, and shards forget its name.
const PATIENCE: Duration = Duration::from_secs(1);

/// What the shards have answered, once all of them have prepared.
struct Prepared {
    floor: Floor,
    echoes: Vec<Bytes>,
}

impl Coordinator {
    pub(crate) async fn commit_blind_here(
        &self,
        blind: Blind,
        patience: Option<Duration>,
    ) -> Result<BlindCommit, BlindError> {
        let patience = patience.map_or(PATIENCE, |patience| patience.min(PATIENCE));
        let deadline = self.0.host.now() + patience;
        match self.commit_at_once(&blind, deadline).await? {
            Some(commit) => Ok(commit),
            None => Box::pin(self.commit_in_order(blind, deadline)).await,
        }
    }

    /// `None` if it has left no trace, and should be run in order.
    async fn commit_at_once(
        &self,
        blind: &Blind,
        deadline: Instant,
    ) -> Result<Option<BlindCommit>, BlindError> {
        let (name, stamp) = self.before(deadline, self.name_and_stamp(blind)).await??;
        let mut transaction = Transaction::new(&self.0, name, Footing::Blind);
        let fusing = transaction.fuse(blind, stamp.timestamp);
        let failure = match self.before(deadline, fusing).await {
            Ok(Ok(Prepared { floor, echoes })) => {
                let timestamp = match transaction.ending.committed_at() {
                    Some(timestamp) => Ok(timestamp),
                    None => Box::pin(transaction.decide_blind(blind.home(), floor, stamp)).await,
                };
                return conclude(timestamp, echoes).map(Some);
            }
            Ok(Err(Refusal::Unmatched)) => Some(BlindError::Mispredicted),
            Ok(Err(_)) => None,
            Err(late) => Some(late),
        };
        match Box::pin(transaction.withdraw()).await {
            Ok(None) => failure.map_or(Ok(None), Err),
            Ok(Some(timestamp)) => {
                drop(transaction);
                let echoes = Box::pin(self.read_echoes(blind, stamp)).await;
                let echoes = echoes.ok_or(BlindError::OutcomeUnknown(None))?;
                Ok(Some(BlindCommit { timestamp, echoes }))
            }
            Err(_) => Err(BlindError::OutcomeUnknown(None)),
        }
    }

    /// Returns its start, which only names it, and a commit timestamp in the epoch that it expects.
    async fn name_and_stamp(&self, blind: &Blind) -> Result<(Stamp, Stamp), BlindError> {
        let (oracle, catalog) = (&self.0.oracle, blind.catalog);
        let timestamp = oracle.recent().await.or(Err(BlindError::NeedsSnapshot))?;
        let stamp = oracle.now().await.or(Err(BlindError::NeedsSnapshot))?;
        if stamp.catalog != catalog {
            refuse_new_schema().or(Err(BlindError::NeedsSnapshot))?;
        }
        Ok((Stamp { timestamp, catalog }, stamp))
    }

    /// Reads what a transaction that committed at `stamp` would have been sent back, had its
    /// answers not been lost. It changed each of those rows just once.
    async fn read_echoes(&self, blind: &Blind, stamp: Stamp) -> Option<Vec<Bytes>> {
        let echoed = blind.rounds.iter().flatten().filter(|it| is_echoed(&it.1));
        let keys = Vec::from_iter(echoed.map(|(key, _)| key.clone()));
        let mut reader = Transaction::new(&self.0, stamp, Footing::Snapshot).reader();
        let written = reader.get(&keys).await.ok()?;
        if written.iter().all(Option::is_some) {
            return written.into_iter().collect();
        }
        reader.snapshot.timestamp = Timestamp(stamp.timestamp.0 - 1);
        let rows = written.into_iter().zip(reader.get(&keys).await.ok()?);
        rows.map(|(written, deleted)| written.or(deleted)).collect()
    }

    async fn commit_in_order(
        &self,
        blind: Blind,
        deadline: Instant,
    ) -> Result<BlindCommit, BlindError> {
        base::rare!("txn: a blind transaction is run in order");
        let (transaction, written) = self.before(deadline, self.write_in_order(blind)).await??;
        let committed = transaction.commit_checked(async |_| refuse_new_schema());
        let committed = committed.await.and_then(|at| at.ok_or(NEEDS_SNAPSHOT));
        conclude(committed, echoes_of(&written))
    }

    /// An error is confirmed by no commit, so it rests on a fresh timestamp: that checks the
    /// schema, and makes each leader show by its lease that it is not out of date.
    async fn write_in_order(
        &self,
        blind: Blind,
    ) -> Result<(Transaction, Vec<Written>), BlindError> {
        let start = self.0.oracle.now().await.ok();
        let start = start.filter(|start| start.catalog == blind.catalog);
        let start = start.ok_or(BlindError::NeedsSnapshot)?;
        let mut transaction = Transaction::new(&self.0, start, Footing::Blind);
        let mut written = Vec::new();
        for (place, changes) in blind.rounds.into_iter().enumerate() {
            match transaction.write(changes).await {
                Ok(answers) => written.extend(answers),
                Err(error @ (TxnError::Sql(_) | TxnError::Duplicate(_))) => {
                    return Err(BlindError::Round(place, error));
                }
                Err(_) => return Err(BlindError::NeedsSnapshot),
            }
        }
        Ok((transaction, written))
    }

    async fn before<F: Future>(&self, deadline: Instant, work: F) -> Result<F::Output, BlindError> {
        let expiry = async {
            self.0.host.sleep_until(deadline).await;
            Err(BlindError::OutOfPatience)
        };
        futures_lite::future::or(async { Ok(work.await) }, expiry).await
    }
}

impl Transaction {
    /// Sends each shard its one message, with `at` on offer.
    async fn fuse(&mut self, blind: &Blind, at: Timestamp) -> Result<Prepared, Refusal> {
        let (shared, txn, home) = (self.shared.clone(), self.id, blind.home());
        let mut at = Some(at);
        loop {
            let changes = blind.rounds.iter().flatten().cloned();
            let (shares, order) = deal(&shared.router, changes, |(key, _)| key.slot());
            let routes = shares.iter().map(|(route, _)| *route);
            self.enlist(routes.clone().map(|route| route.slots));
            // Only the first dealing is staged: the home's witnesses would miss a new shard.
            let offer = at.take().and_then(|at| self.offer(home, at, routes));
            let send = async |(route, changes)| {
                let verb = Fused {
                    txn,
                    home,
                    changes,
                    staging: offer.as_ref().map(|offer| offer.to(route)),
                };
                shared.router.call(&ToShard { route, verb }).await
            };
            let answers = match try_join_all(shares.into_iter().map(send)).await {
                Ok(answers) => answers,
                Err(Refusal::Ceded(_)) => {
                    base::rare!("txn: a blind transaction is dealt again after a split");
                    continue;
                }
                Err(refusal) => {
                    if refusal.rules_out_every_copy() {
                        self.ending = Ending::Finish(Outcome::Aborted);
                    }
                    return Err(refusal);
                }
            };
            let floor = answers.iter().map(|(floor, _)| *floor).max();
            let floor = floor.unwrap_or_default();
            if let Some(offer) = offer {
                self.note_answers(offer, floor);
            }
            let echoes = match blind.echoes {
                0 => Vec::new(),
                _ => echoes_of(&in_order(answers.into_iter().map(|it| it.1), &order)),
            };
            return Ok(Prepared { floor, echoes });
        }
    }

    async fn decide_blind(
        &mut self,
        home: Slot,
        floor: Floor,
        stamp: Stamp,
    ) -> Result<Timestamp, TxnError> {
        let check = async |_: &Transaction| refuse_new_schema();
        match self.decide(home, floor, ready(Ok(stamp)), check).await {
            Ok(timestamp) => Ok(timestamp),
            Err(error) => self.withdraw().await?.ok_or(error),
        }
    }
}

fn conclude(
    decision: Result<Timestamp, TxnError>,
    echoes: Vec<Bytes>,
) -> Result<BlindCommit, BlindError> {
    match decision {
        Ok(timestamp) => Ok(BlindCommit { timestamp, echoes }),
        Err(TxnError::OutcomeUnknown) => Err(BlindError::OutcomeUnknown(Some(echoes))),
        Err(_) => Err(BlindError::NeedsSnapshot),
    }
}

fn echoes_of(written: &[Written]) -> Vec<Bytes> {
    written.iter().filter_map(Written::row).cloned().collect()
}

/// A blind transaction was planned on a guess at the schema, which only its commit checks.
fn refuse_new_schema() -> Result<(), TxnError> {
    if base::planted!("trust-a-guessed-schema") {
        return Ok(());
    }
    base::rare!("txn: the schema changed under a blind transaction");
    Err(NEEDS_SNAPSHOT)
}
