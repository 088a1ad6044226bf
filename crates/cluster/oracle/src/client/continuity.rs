//! Asks whether the oracles' log continues the history on which a shard has acted.

use base::Address;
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
        if let Some(link) = (self.0.oracles.borrow().iter()).find(|it| it.address() == oracle) {
            self.0.primary.replace(link.clone());
        }
    }

    /// `None` if the oracles have lost something of `reliance`.
    pub async fn continuation(
        &self,
        reliance: Reliance,
    ) -> Result<Option<Continuation>, Unavailable> {
        let met = (reliance.primary).filter(|_| !base::planted!("forget-the-primarys-number"));
        loop {
            let successor = self.successor_of(met).await?;
            let heard = self.position();
            let recorded = self.recorded().await?;
            if self.position() == heard {
                // That may have been lost, with nothing resting on it yet.
                self.0.position.set(recorded.oracle);
            }
            let primary = self.successor_of(None).await?.ok_or(Unavailable)?;
            match successor {
                None if met.is_some_and(|it| primary.would_recall(it)) => return Ok(None),
                // The summary may be either's.
                Some(former) if former != primary => {}
                _ if recorded.has_lost(reliance) => return Ok(None),
                _ => return Ok(Some(Continuation { primary, recorded })),
            }
        }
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
