//! Has a request's rows brought into memory before it needs them, so that no other request waits for the disk.
//!
//! This is only a hint to the store. The request then reads its rows as if nothing had been fetched, and
//! so sees every write that came meanwhile.

use base::{Key, TxnId};
use protocol::{Change, Refusal};

use super::Leader;

impl Leader {
    /// Resolves at once if the rows are in memory already.
    pub async fn fetch(&self, keys: impl IntoIterator<Item = &Key>) {
        if let Some(arrival) = self.start_fetch(keys) {
            arrival.await;
        }
    }

    /// The same for a blind transaction that holds nothing here yet, and so could end unnoticed.
    pub async fn fetch_for(&self, txn: TxnId, changes: &[(Key, Change)]) -> Result<(), Refusal> {
        let Some(arrival) = self.start_fetch(changes.iter().map(|(key, _)| key)) else {
            return Ok(());
        };
        // If another shard has refused it meanwhile, nobody would finish it here.
        let is_wanted = Box::pin(self.finished.outlives(txn, arrival)).await
            || base::planted!("prepare-what-ended-during-a-fetch");
        is_wanted.then_some(()).ok_or(Refusal::Busy)
    }

    fn start_fetch<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a Key>,
    ) -> Option<base::LocalFuture<'static, ()>> {
        let (node, mut keys) = (&self.node, keys.into_iter().map(Key::as_bytes));
        (node.host).or_halt(node.store.fetch(&node.host, self.group(), &mut keys))
    }
}
