//! Commits a blind transaction in one durable round.
//!
//! It takes its commit timestamp first, and is committed the moment that the last of its shards has
//! logged its prepare, whether or not anybody knows. So once the votes are out the coordinator has
//! no say: it aborts on a shard's refusal, never on a shard's silence.

use base::{Key, Timestamp};
use futures_util::future::try_join_all;
use oracle::Stamp;
use shard::protocol::{Change, Footing, Outcome, Refusal, Vote};

use crate::{Coordinator, Transaction};

impl Coordinator {
    /// After [`Refusal::NotLeader`] the outcome is unknown. After any other, it has left no trace.
    pub(crate) async fn commit_dated(
        &self,
        date: Stamp,
        changes: impl Iterator<Item = (Key, Change)>,
    ) -> Result<Timestamp, Refusal> {
        let mut transaction = Transaction::new(&self.0, date, Footing::Latest);
        let (shares, _) = transaction.by_shard(changes, |(key, _)| key.slot());
        let first_row = |(shard, changes): &(_, Vec<(Key, _)>)| (*shard, changes[0].0.clone());
        let (shards, mut witnesses): (Vec<_>, Vec<_>) = shares.iter().map(first_row).unzip();
        transaction.enlist(&shards);
        let txn = transaction.id;
        let vote = |(place, (shard, changes))| {
            witnesses.swap(0, place);
            let witnesses = witnesses[..].into();
            self.0.router.call(
                shard,
                Vote {
                    txn,
                    witnesses,
                    changes,
                },
            )
        };
        transaction.outcome = None;
        let votes = try_join_all(shares.into_iter().enumerate().map(vote)).await;

        // Dropping the transaction tells its shards.
        transaction.outcome = match votes {
            Ok(_) => Some(Outcome::Committed(date.timestamp)),
            Err(Refusal::NotLeader(_)) if !base::planted!("abort-an-unanswered-vote") => {
                base::rare!("txn: a vote goes unanswered");
                None
            }
            Err(_) => Some(Outcome::Aborted),
        };
        votes.map(|_| date.timestamp)
    }
}
