//! Asks whether the oracles' log continues the history on which a shard has acted.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Address, Term, Timestamp};
use rpc::Link;

use super::{CALL_TIMEOUT, Client};
use crate::protocol::{Refusal, Timestamps};
use crate::{PrimaryId, Recorded, Reliance, Unavailable};

/// A primary whose log has all that a shard relies on, and its summary of that log.
pub struct Continuation {
    pub primary: PrimaryId,
    pub recorded: Recorded,
}

impl Client {
    /// The primary that gave this client its last timestamps.
    pub fn issuer(&self) -> Option<PrimaryId> {
        self.0.issuer.get()
    }

    pub fn likely_primary(&self) -> Address {
        self.0.primary.borrow().address().clone()
    }

    pub fn ask_first(&self, oracle: &Address) {
        self.0.ask_first(oracle);
    }

    /// `None` if the oracles have lost something that one of these shards relies on.
    pub async fn continuation(
        &self,
        shards: &[Reliance],
    ) -> Result<Option<Continuation>, Unavailable> {
        let met = shards.iter().filter_map(|it| it.primary);
        let met =
            BTreeSet::from_iter(met.filter(|_| !base::planted!("forget-the-primarys-number")));
        loop {
            let (mut successors, mut unknown) = (Vec::new(), Vec::new());
            for &earlier in &met {
                match self.successor_of(Some(earlier)).await? {
                    Some(successor) => successors.push(successor),
                    None => unknown.push(earlier),
                }
            }
            if successors.is_empty() {
                successors.extend(self.successor_of(None).await?);
            }
            let heard = self.position();
            let recorded = self.recorded().await?;
            if self.position() == heard {
                // That may have been lost, with nothing resting on it yet.
                self.0.position.set(recorded.oracle);
            }
            let primary = self.successor_of(None).await?.ok_or(Unavailable)?;
            // The summary is this primary's only if it led before as well.
            if successors.iter().all(|it| *it == primary) {
                let is_lost = unknown.iter().any(|it| primary.would_recall(*it))
                    || shards.iter().any(|it| recorded.has_lost(*it));
                return Ok((!is_lost).then_some(Continuation { primary, recorded }));
            }
        }
    }

    /// A moment up to which the oracles' log has the same commits as the history in which a shard `met`
    /// these primaries, newest first. It is zero if the log names none of them.
    pub async fn last_moment_shared(
        &self,
        met: &[(PrimaryId, Term)],
        window: Duration,
    ) -> Result<Timestamp, Unavailable> {
        for &(primary, term) in met {
            if self.successor_of(Some(primary)).await?.is_some() {
                let mut successions = self.recorded().await?.successions.into_iter();
                let next = successions.find(|it| it.term > term);
                return Ok(next.map_or(Timestamp::ZERO, |it| it.last_sure_moment(window)));
            }
        }
        Ok(Timestamp::ZERO)
    }

    /// The present primary, unless its log lacks `earlier`.
    async fn successor_of(
        &self,
        earlier: Option<PrimaryId>,
    ) -> Result<Option<PrimaryId>, Unavailable> {
        let (count, seen) = (1, earlier.map(|it| it.term));
        let ask = async |primary: &Link| {
            let reply = primary.call(&Timestamps { count, seen }, CALL_TIMEOUT);
            Ok(match reply.await? {
                Err(Refusal::Undone) => Ok(None),
                reply => reply.map(|grant| grant.term),
            })
        };
        let (term, generation) = self.0.ask_primary(ask).await?;
        Ok(term.map(|term| PrimaryId { generation, term }))
    }
}
