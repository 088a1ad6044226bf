//! Settles the prepared parts of folder formats 2 and 3, whose decisions the oracle never saw.
//!
//! Such a part names a *home*: a slot, whose shard logged the decision. An upgrade stops every node,
//! and no home logs a decision afterwards, so what a home's leader has stored is final. A part with no
//! record there was never acknowledged, and is aborted.
//!
//! A leader that inherits any such part serves nothing but [`Recall`] until it has settled them all.
//! So no reader, writer or sweeper ever meets one.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Signal, Slot, TxnId, codec};
use futures_util::future::join_all;
use protocol::{Finish, Outcome, Refusal, Verb};
use rpc::Method;
use serde::{Deserialize, Serialize};
use storage::Space;

use super::Leader;
use crate::machine::Replicated;
use crate::machine::decisions::{decision_key, home_of};
use crate::verbs;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Asks a home for its record of a transaction.
#[derive(Serialize, Deserialize)]
pub struct Recall(TxnId);

impl Verb for Recall {
    type Answer = Option<Outcome>;
    const METHOD: Method = Method::Recall;
}

pub async fn recall(leader: Rc<Leader>, Recall(txn): Recall) -> Result<Option<Outcome>, Refusal> {
    let (host, store) = (&leader.node.host, &leader.node.store);
    let stored = host.or_halt(store.get(leader.group(), Space::State, &decision_key(txn)));
    Ok(stored.map(|bytes| host.or_halt(codec::decode(&bytes))))
}

/// Whether one leader still has parts that name a home.
pub struct Migration {
    is_over: Cell<bool>,
    ended: Signal,
}

impl Migration {
    pub fn of(state: &Replicated) -> Self {
        Self {
            is_over: Cell::new(!state.has_parts_with_homes()),
            ended: Signal::default(),
        }
    }

    pub fn is_over(&self) -> bool {
        self.is_over.get()
    }

    pub async fn await_end(&self) {
        self.ended.wait_until(|| self.is_over()).await;
    }
}

impl Replicated {
    pub fn has_parts_with_homes(&self) -> bool {
        self.tickets().any(|ticket| home_of(ticket).is_some())
    }
}

impl Leader {
    /// Finishes every inherited part that names a home.
    pub async fn migrate(self: &Rc<Self>) {
        let parts = self.in_doubt().into_iter();
        let parts = parts.filter_map(|(txn, ticket)| Some((txn, home_of(ticket)?)));
        let outcomes = join_all(parts.map(|(txn, home)| self.settle_at_home(txn, home))).await;
        if !outcomes.is_empty() {
            let aborted = outcomes
                .iter()
                .filter(|it| **it == Outcome::Aborted)
                .count();
            let (shard, committed) = (self.shard.0, outcomes.len() - aborted);
            tracing::info!(
                shard,
                committed,
                aborted,
                "settled what an earlier version had prepared"
            );
        }
        self.migration.is_over.set(true);
        self.migration.ended.notify();
    }

    async fn settle_at_home(self: &Rc<Self>, txn: TxnId, home: Slot) -> Outcome {
        let outcome = loop {
            match self.node.router.call_at(home, Recall(txn)).await {
                Ok(Some(outcome)) => break outcome,
                // A successor may have finished the part, and the home have dropped its record since.
                Ok(None) if self.leadership.confirm().await.is_ok() => break Outcome::Aborted,
                Ok(None) | Err(_) => self.node.host.sleep(RETRY_PAUSE).await,
            }
        };
        let finish = Finish {
            txn,
            // A home recorded one outcome for the whole transaction.
            ticket: None,
            outcome,
            recorded: None,
        };
        verbs::finish_and_conclude(self, finish).await;
        outcome
    }
}
