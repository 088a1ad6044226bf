//! Sends the commit timestamp with the prepares, so that the client need not wait for the decision.
//!
//! If every shard accepts it, the transaction has committed, and its home logs that afterwards. If
//! any does not, it is prepared all the same, and is decided as in [`commit`](crate::commit).
//!
//! Once the prepares have left, the home may find them all accepted and log the commit by itself.
//! So from then on even an abort must go through the home.

use base::{Slot, Timestamp};
use futures_util::future::try_join_all;
use shard::protocol::{Decide, Floor, Outcome, Refusal, Route, Staging, ToShard};

use crate::ending::Ending;
use crate::{Transaction, TxnError};

/// A transaction with more participants takes two rounds, since readers might wait for any of them.
const MAX_PARTICIPANTS: usize = 32;

/// A commit timestamp, as it is put to one set of routes.
pub(crate) struct Offer {
    home: Slot,
    staging: Staging,
}

impl Offer {
    /// Only the home is told who the others are.
    pub fn to(&self, route: Route) -> Staging {
        match route.slots.contains(self.home) {
            true => self.staging.clone(),
            false => Staging {
                at: self.staging.at,
                witnesses: Default::default(),
            },
        }
    }
}

impl Transaction {
    /// Stages the commit at `routes`, which must be all of its participants, unless that is unwise.
    ///
    /// With a shard that is not answering, a staged commit could hold readers up or end unknown.
    pub(crate) fn offer(
        &mut self,
        home: Slot,
        at: Timestamp,
        routes: impl ExactSizeIterator<Item = Route> + Clone,
    ) -> Option<Offer> {
        let is_answering = |route: Route| self.shared.router.is_answering(route.shard);
        let others = routes.clone().filter(|it| !it.slots.contains(home));
        // A shard that splits keeps its first slot.
        let witnesses = others.map(|route| route.slots.first).collect();
        let staging = Staging { at, witnesses };
        if routes.len() > MAX_PARTICIPANTS
            || routes.len() != staging.witnesses.len() + 1
            || !routes.into_iter().all(is_answering)
        {
            return None;
        }
        if !base::planted!("abort-a-staged-commit-alone") {
            self.ending = Ending::Withdraw { home };
        }
        Some(Offer { home, staging })
    }

    /// Takes the highest of the floors with which all of an offer's routes have answered it.
    pub(crate) fn note_answers(&mut self, Offer { home, staging }: Offer, floor: Floor) {
        let at = staging.at;
        if !floor.accepts(at) {
            base::rare!("txn: a staged timestamp is declined");
        } else if staging.witnesses.is_empty() || base::planted!("finish-before-the-decision") {
            self.ending = Ending::Finish(Outcome::Committed(at));
        } else {
            self.ending = Ending::Ratify { home, at };
        }
    }

    /// Prepares, with `at` on offer.
    pub(crate) async fn stage(&mut self, home: Slot, at: Timestamp) -> Result<Floor, TxnError> {
        let shared = self.shared.clone();
        let routes = |(slots, progress)| shared.router.routes(slots).map(move |it| (it, progress));
        let shares = Vec::from_iter(self.progress.iter().flat_map(routes));
        let Some(offer) = self.offer(home, at, shares.iter().map(|(route, _)| *route)) else {
            return self.prepare(home).await;
        };
        let prepare = async |(route, progress): (Route, _)| {
            let mut verb = self.to_prepare(home, route.slots, progress);
            verb.staging = Some(offer.to(route));
            shared.router.call(&ToShard { route, verb }).await
        };
        match try_join_all(shares.into_iter().map(prepare)).await {
            Ok(floors) => {
                let floor = floors.into_iter().max().unwrap_or_default();
                self.note_answers(offer, floor);
                Ok(floor)
            }
            // The home's list of witnesses would miss the new shard.
            Err(Refusal::Ceded(_)) => Box::pin(self.prepare(home)).await,
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Gives up a commit that may have been staged. Returns its timestamp if it is too late for that.
    pub(crate) async fn withdraw(&mut self) -> Result<Option<Timestamp>, TxnError> {
        let Ending::Withdraw { home } = self.ending else {
            return Ok(None);
        };
        let abort = self.shared.router.call_at(home, Decide::abort(self.id));
        let Ok(outcome) = abort.await else {
            base::rare!("txn: the outcome of a staged commit is unknown");
            self.ending = Ending::unknown();
            return Err(TxnError::OutcomeUnknown);
        };
        self.ending = Ending::Finish(outcome);
        Ok(self.ending.committed_at().inspect(|_| {
            base::rare!("txn: a withdrawal loses to a staged commit");
        }))
    }
}
