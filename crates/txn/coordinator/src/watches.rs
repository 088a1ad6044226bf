//! Has a serializable transaction's reads checked beside its prepares, and watched until it is decided.
//!
//! Each shard answers with the *rivals* that have already prepared changes to those rows, and tells
//! later writers of this transaction. The oracle then lets it commit only before all of them, and only
//! up to the deadline until which the shards have promised to keep telling.

use std::time::Duration;

use base::Timestamp;
use futures_util::future::try_join_all;
use oracle::Ticket;
use protocol::{LockIncarnation, Reads, Refusal, RenewWatch, Route, Rows, ToShard, Watch, Watched};

use crate::error::stale_read;
use crate::scatter::across_splits;
use crate::{Transaction, TxnError};

/// How far the first deadline is from the ticket, which may be as old as a spare. A shard that hands
/// over or splits meanwhile acknowledges no prepare until then.
const FIRST_SPAN: Duration = oracle::SPARE_LIFE.saturating_add(Duration::from_millis(50));
/// Each renewal doubles the span, so that a commit succeeds over any link.
const MAX_SPAN: Duration = Duration::from_secs(4);

pub(crate) struct Watches {
    ticket: Ticket,
    reads: Reads,
    span: Duration,
    deadline: Timestamp,
    rivals: Vec<Ticket>,
    /// Where they are kept.
    lock_incarnations: Vec<(Route, LockIncarnation)>,
}

impl Watches {
    pub async fn set(txn: &Transaction, ticket: Ticket, reads: Reads) -> Result<Self, TxnError> {
        let mut watches = Self {
            ticket,
            span: FIRST_SPAN,
            deadline: ticket.0.max(reads.snapshot) + FIRST_SPAN,
            reads,
            rivals: Vec::new(),
            lock_incarnations: Vec::new(),
        };
        watches.watch_all(txn).await?;
        Ok(watches)
    }

    pub fn reads(&self) -> &Reads {
        &self.reads
    }

    /// What the oracle must check.
    pub fn conditions(&self) -> oracle::Reads {
        oracle::Reads {
            snapshot: self.reads.snapshot,
            rivals: self.rivals.clone(),
            deadline: self.deadline,
        }
    }

    /// Moves the deadline on. The rows are looked at again only if some shard has lost its watch, so
    /// a check that takes longer than any deadline still ends in a commit.
    pub async fn renew(&mut self, txn: &Transaction) -> Result<(), TxnError> {
        self.span = MAX_SPAN.min(2 * self.span);
        self.deadline = txn.now().await?.timestamp + self.span;
        let (router, txn_id, deadline) = (&txn.shared.router, txn.id, self.deadline);
        let renew = async |&(route, lock_incarnation): &(Route, LockIncarnation)| {
            let verb = RenewWatch {
                txn: txn_id,
                lock_incarnation,
                deadline,
            };
            router.call(&ToShard { route, verb }).await
        };
        match try_join_all(self.lock_incarnations.iter().map(renew)).await {
            Ok(_) if !base::planted!("check-again-to-renew-a-watch") => Ok(()),
            Ok(_) | Err(Refusal::LocksLost | Refusal::SplitOff(_)) => {
                base::rare!("txn: lost watches are set again");
                self.watch_all(txn).await
            }
            Err(refusal) => Err(refusal.into()),
        }
    }

    async fn watch_all(&mut self, txn: &Transaction) -> Result<(), TxnError> {
        let answers = across_splits(|| {
            let shares = Vec::from_iter(txn.shared.router.share(&self.reads));
            txn.enlist_watchers(shares.iter().map(|(route, _)| *route));
            try_join_all(shares.into_iter().map(|share| self.watch(txn, share)))
        });
        let answers = answers.await.map_err(stale_read)?;
        (self.rivals, self.lock_incarnations) = Default::default();
        for (
            route,
            Watched {
                lock_incarnation,
                rivals,
                ..
            },
        ) in answers.into_iter().flatten()
        {
            self.rivals.extend(rivals);
            self.lock_incarnations.push((route, lock_incarnation));
        }
        self.rivals.sort_unstable();
        self.rivals.dedup();
        (self.lock_incarnations)
            .sort_unstable_by_key(|(route, lock_incarnation)| (route.shard, lock_incarnation.0));
        self.lock_incarnations.dedup();
        Ok(())
    }

    /// One answer for each page.
    async fn watch(
        &self,
        txn: &Transaction,
        (route, rows): (Route, Rows),
    ) -> Result<Vec<(Route, Watched)>, Refusal> {
        let verb = Watch {
            txn: txn.id,
            ticket: self.ticket,
            snapshot: self.reads.snapshot,
            deadline: self.deadline,
            rows,
        };
        let (mut request, mut answers) = (ToShard { route, verb }, Vec::new());
        loop {
            let mut watched = txn.shared.router.call(&request).await?;
            let rest = watched.rest.take();
            answers.push((route, watched));
            match (rest, &mut request.verb.rows) {
                (Some(rest), Rows::Span(_, span)) => span.start = rest,
                _ => return Ok(answers),
            }
        }
    }
}

impl Transaction {
    /// Has these shards told, once each, that it lives and how it ends.
    fn enlist_watchers(&self, routes: impl Iterator<Item = Route>) {
        let mut writers = self.shared.writers.borrow_mut();
        let enlisted = writers.entry(self.id).or_default();
        enlisted.extend(routes.map(|route| route.slots));
        enlisted.sort_unstable_by_key(|slots| (slots.first, slots.last));
        enlisted.dedup();
    }
}
