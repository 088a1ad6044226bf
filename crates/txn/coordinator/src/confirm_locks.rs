//! Checks that a transaction still holds its locks, before a client is told of an error in its data.

use futures_util::future::try_join_all;
use protocol::Attest;

use crate::scatter::tell_all;
use crate::{Interruption, Transaction, TxnError};

impl Transaction {
    /// For a statement that has failed on its data. Fails if a lock has been lost, since a rival may
    /// then have made that data out of rows which this transaction believes that it holds.
    pub async fn confirm_locks_after_an_error(&self) -> Result<(), TxnError> {
        let (router, txn) = (&self.shared.router, self.id);
        if let Some(locks) = self.company.guards() {
            locks.confirm(&self.shared).await?;
        }
        // A shard refuses a write on its merits only while it still has the writer's locks.
        let attested = self.refused_at.filter(|_| self.check_settled().is_err());
        let parts = (self.progress.iter()).flat_map(|(slots, progress)| {
            router
                .routes(slots)
                .map(move |route| (route.slots, progress))
        });
        let unattested =
            parts.filter(|(slots, _)| attested.is_none_or(|it| !it.contains(slots.first)));
        let ask = async |(slots, progress)| match tell_all(router, slots, Attest { txn, progress })
            .await
            .map_err(TxnError::from)
        {
            Err(TxnError::Interrupted(why)) if why != Interruption::NeedsSnapshot => Err(why),
            _ => Ok(()),
        };
        (try_join_all(unattested.map(ask)).await.map(drop)).map_err(TxnError::Interrupted)
    }
}
