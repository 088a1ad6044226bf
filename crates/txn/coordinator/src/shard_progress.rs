//! How far a transaction has got in each range of slots that it has written to.
//!
//! Ranges, not shards: when a shard splits, both halves carry on with its transactions, so what was
//! true of the whole range is true of each part.

use base::{Slot, SlotRange, TxnId};
use futures_util::future::try_join_all;
use protocol::{Attest, Progress};
use smallvec::SmallVec;

use crate::TxnError;
use crate::coordinator::Shared;
use crate::scatter::tell_all;

/// The ranges are in order, and apart. Every statement copies them, so a few are kept in place.
#[derive(Clone, Default)]
pub struct ShardProgress(SmallVec<[(SlotRange, Progress); 3]>);

impl ShardProgress {
    /// Routes only narrow, so a route's `slots` are wholly within one range or outside all.
    pub fn get(&self, slots: SlotRange) -> Option<Progress> {
        Some(self.0[self.place_of(slots.first).ok()?].1)
    }

    pub fn set(&mut self, slots: SlotRange, progress: Progress) {
        let place = match self.place_of(slots.first) {
            Ok(place) => place,
            Err(place) => return self.0.insert(place, (slots, progress)),
        };
        let (whole, earlier) = std::mem::replace(&mut self.0[place], (slots, progress));
        if slots.last < whole.last {
            let first = Slot(slots.last.0 + 1);
            (self.0).insert(place + 1, (SlotRange { first, ..whole }, earlier));
        }
        if whole.first < slots.first {
            let last = Slot(slots.first.0 - 1);
            (self.0).insert(place, (SlotRange { last, ..whole }, earlier));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (SlotRange, Progress)> + Clone {
        self.0.iter().copied()
    }

    /// Fails unless `txn` has held the locks that it had got by now without a break, until after this call.
    pub async fn confirm(&self, shared: &Shared, txn: TxnId) -> Result<(), TxnError> {
        let ask = |(slots, progress)| tell_all(&shared.router, slots, Attest { txn, progress });
        try_join_all(self.iter().map(ask)).await?;
        Ok(())
    }

    /// The place of the range that has `slot`, or else where one would go.
    fn place_of(&self, slot: Slot) -> Result<usize, usize> {
        let after = self.0.partition_point(|(slots, _)| slots.first <= slot);
        let before = after.checked_sub(1);
        before.filter(|&it| slot <= self.0[it].0.last).ok_or(after)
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
