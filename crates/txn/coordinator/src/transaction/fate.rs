//! What a shard has made of each change in one [piece](crate::pieces) of a write.

use base::Key;
use protocol::{Aim, Change, Lock, Written};

/// What became of one change of a piece.
pub(crate) enum Fate {
    Made(Written),
    /// The snapshot has no row for it to work on.
    Unmatched((Key, Change)),
    /// Its shard stopped before it.
    Left((Key, Change)),
    /// Its row is newer than the snapshot.
    Stale((Key, Change)),
    /// A shard has split, so it is to be scattered again before the piece is over.
    Unanswered((Key, Change)),
}

impl Fate {
    /// Pairs one shard's changes with its answers to the first of them.
    pub fn of_share(changes: Vec<(Key, Change)>, written: Vec<Written>) -> Vec<Self> {
        let mut written = written.into_iter();
        let fate = |change: (Key, Change)| match written.next() {
            Some(Written::Unmatched)
                if matches!(
                    change.1,
                    Change::Mutate(..) | Change::Lock(Lock { aim: Aim::Row, .. })
                ) =>
            {
                Self::Unmatched(change)
            }
            Some(Written::Stale) => Self::Stale(change),
            Some(written) => Self::Made(written),
            None => Self::Left(change),
        };
        changes.into_iter().map(fate).collect()
    }

    pub fn retry_if_unmatched(&mut self) {
        if let Self::Unmatched(change) = self {
            *self = Self::Stale(change.clone());
        }
    }
}
