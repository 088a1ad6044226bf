//! How far a transaction has got in each range of slots that it has written to.
//!
//! Ranges, not shards: when a shard splits, both halves carry on with its transactions, so what was
//! true of the whole range is true of each part.

use std::collections::BTreeMap;

use base::{Slot, SlotRange, TxnId};
use futures_util::future::try_join_all;
use protocol::{Attest, Progress};

use crate::coordinator::Shared;
use crate::scatter::tell_all;
use crate::{Interruption, Transaction, TxnError};

/// By first slot, with the last.
#[derive(Clone, Default)]
pub struct ShardProgress(BTreeMap<Slot, (Slot, Progress)>);

impl ShardProgress {
    /// Routes only narrow, so a route's `slots` are wholly within one range or outside all.
    pub fn get(&self, slots: SlotRange) -> Option<Progress> {
        self.around(slots.first).map(|(_, progress)| progress)
    }

    pub fn set(&mut self, slots: SlotRange, progress: Progress) {
        if let Some((whole, earlier)) = self.around(slots.first) {
            if whole.first < slots.first {
                (self.0).insert(whole.first, (Slot(slots.first.0 - 1), earlier));
            }
            if slots.last < whole.last {
                (self.0).insert(Slot(slots.last.0 + 1), (whole.last, earlier));
            }
        }
        self.0.insert(slots.first, (slots.last, progress));
    }

    pub fn iter(&self) -> impl Iterator<Item = (SlotRange, Progress)> {
        let ranges = self.0.iter();
        ranges.map(|(&first, &(last, progress))| (SlotRange { first, last }, progress))
    }

    /// Fails unless `txn` has held the locks that it had got by now without a break, until after this call.
    pub async fn confirm(&self, shared: &Shared, txn: TxnId) -> Result<(), TxnError> {
        let ask = |(slots, progress)| tell_all(&shared.router, slots, Attest { txn, progress });
        try_join_all(self.iter().map(ask)).await?;
        Ok(())
    }

    fn around(&self, slot: Slot) -> Option<(SlotRange, Progress)> {
        let (&first, &(last, progress)) = self.0.range(..=slot).next_back()?;
        (slot <= last).then_some((SlotRange { first, last }, progress))
    }
}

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

#[cfg(test)]
mod tests {
    use protocol::LockIncarnation;

    use super::*;

    #[test]
    fn a_write_to_part_of_a_range_leaves_the_rest_as_it_was() {
        let range = |first, last| SlotRange {
            first: Slot(first),
            last: Slot(last),
        };
        let after = |writes| Progress {
            lock_incarnation: LockIncarnation(1),
            writes,
        };
        let mut shard_progress = ShardProgress::default();
        shard_progress.set(range(10, 39), after(1));
        shard_progress.set(range(20, 29), after(2));
        let expected = [(10, 19, 1), (20, 29, 2), (30, 39, 1)];
        let expected = expected.map(|(first, last, writes)| (range(first, last), after(writes)));
        assert_eq!(Vec::from_iter(shard_progress.iter()), expected);
        assert_eq!(shard_progress.get(range(35, 39)), Some(after(1)));
        assert_eq!(shard_progress.get(range(40, 49)), None);
    }
}
