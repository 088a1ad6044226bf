//! Commits a blind transaction at once, or failing that in order.

use std::time::Duration;

use base::{Instant, Timestamp};
use bytes::Bytes;
use futures_lite::future::or;
use futures_util::future::try_join_all;
use oracle::Stamp;
use protocol::{Fused, Refusal, ToShard, WriteBasis, Written};

use super::{Blind, BlindCommit, BlindError, NEEDS_SNAPSHOT, Timeouts};
use crate::commit::Commit;
use crate::scatter::{across_splits, in_order, scatter};
use crate::{CancelFlag, Coordinator, Transaction, TxnError};

/// How long it may take to prepare. No timeout interrupts it, and shards forget its name.
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Deadline<'a> {
    at: Instant,
    cancel: &'a CancelFlag,
}

impl Coordinator {
    pub(crate) async fn commit_blind_here(
        &self,
        blind: Blind,
        timeouts: Timeouts,
    ) -> Result<BlindCommit, BlindError> {
        let deadline = Deadline {
            at: self.0.host.now() + timeouts.at_most.map_or(TIMEOUT, |it| it.min(TIMEOUT)),
            cancel: &timeouts.cancel,
        };
        match self.commit_at_once(&blind, deadline).await? {
            Some(commit) => Ok(commit),
            None => Box::pin(self.commit_in_order(blind, deadline)).await,
        }
    }

    /// `None` if it has left no trace, and should be run in order.
    async fn commit_at_once(
        &self,
        blind: &Blind,
        deadline: Deadline<'_>,
    ) -> Result<Option<BlindCommit>, BlindError> {
        // Its start only names it, so its ticket will do for that too.
        let ticket = self.before(deadline, self.0.oracle.ticket()).await?;
        let ticket = ticket.or(Err(BlindError::NeedsSnapshot))?;
        let start = Stamp::new(ticket.0, blind.catalog);
        let mut transaction = Transaction::new(&self.0, start, WriteBasis::Blind);
        let mut commit = transaction.begin_commit(ticket);
        let echoes = match self
            .before(deadline, transaction.fuse(blind, &mut commit))
            .await?
        {
            Ok(echoes) => echoes,
            Err(Refusal::Unmatched) => return Err(BlindError::Mispredicted),
            Err(_) => return Ok(None),
        };
        let decision = transaction.decide(commit, async |_| refuse_new_schema());
        conclude(decision.await, echoes).map(Some)
    }

    async fn commit_in_order(
        &self,
        blind: Blind,
        deadline: Deadline<'_>,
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
        let mut transaction = Transaction::new(&self.0, start, WriteBasis::Blind);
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

    async fn before<F: Future>(
        &self,
        deadline: Deadline<'_>,
        work: F,
    ) -> Result<F::Output, BlindError> {
        let expiry = async {
            let timer = self.0.host.sleep_until(deadline.at);
            or(timer, deadline.cancel.raised()).await;
            Err(BlindError::TimedOut)
        };
        or(async { Ok(work.await) }, expiry).await
    }
}

impl Transaction {
    /// Sends each shard its one message, and returns the rows that they send back.
    async fn fuse(&self, blind: &Blind, commit: &mut Commit) -> Result<Vec<Bytes>, Refusal> {
        let (router, txn) = (&self.shared.router, self.id);
        let send = async |(route, changes)| {
            let verb = Fused { txn, changes };
            router.call(&ToShard { route, verb }).await
        };
        let (answers, order) = across_splits(|| async {
            let changes = blind.rounds.iter().flatten().cloned();
            let (shares, order) = scatter(router, changes, |(key, _)| key.slot());
            self.enlist(shares.iter().map(|(route, _)| route.slots));
            Ok((try_join_all(shares.into_iter().map(&send)).await?, order))
        })
        .await?;
        let mut echoed = Vec::new();
        for (written, prepared) in answers {
            commit.note(prepared);
            echoed.extend((blind.echoes > 0).then_some(written));
        }
        Ok(match blind.echoes {
            0 => Vec::new(),
            _ => echoes_of(&in_order(echoed, &order)),
        })
    }
}

fn conclude(
    decision: Result<Timestamp, TxnError>,
    echoes: Vec<Bytes>,
) -> Result<BlindCommit, BlindError> {
    match decision {
        Ok(timestamp) => Ok(BlindCommit { timestamp, echoes }),
        Err(TxnError::OutcomeUnknown) => Err(BlindError::OutcomeUnknown(echoes)),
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
