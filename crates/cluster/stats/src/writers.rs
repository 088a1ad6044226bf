//! What `pg_snapshot_xmin` must know of writers that never ask for their ids.
//!
//! Writers register nowhere. Whoever takes a snapshot of the ids asks for them afterwards, so it must also hear
//! of those that have committed in between. Each writer is known by its *start*: a timestamp that was issued
//! before it drew a number or wrote a row.

use std::collections::VecDeque;

use base::Timestamp;
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

/// Commits whose timestamps differ only in so many low bits, which is about 8 ms, are remembered as one.
const MERGED_BITS: u32 = 23;
/// Enough for eight seconds of commits. Older ones are remembered as one.
const MAX_ENTRIES: usize = 1024;

/// Asks a coordinator for the earliest start of a transaction which has drawn from a sequence, and which may
/// have neither reached a shard nor committed by this snapshot. From cluster version 9.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskOpenDraws(pub Timestamp);

impl Message for AskOpenDraws {
    const METHOD: Method = Method::OpenDraws;
}

impl Request for AskOpenDraws {
    type Reply = Option<Timestamp>;
}

/// Remembers, in little room, which writers have committed when. It errs only towards an earlier start.
#[derive(Default)]
pub struct CommittedWriters {
    /// Both the starts and the commits rise.
    entries: VecDeque<Entry>,
}

#[derive(Clone, Copy)]
struct Entry {
    start: Timestamp,
    commit: Timestamp,
}

impl CommittedWriters {
    /// For one that knows nothing of the writers that committed up to `last_commit`.
    pub fn unknown_through(last_commit: Timestamp) -> Self {
        let mut writers = Self::default();
        writers.note(Timestamp::ZERO, last_commit);
        writers
    }

    pub fn note(&mut self, start: Timestamp, commit: Timestamp) {
        let mut new = Entry { start, commit };
        while let Some(last) = self.entries.pop_back_if(|last| {
            last.start >= new.start || last.commit.0 >> MERGED_BITS >= new.commit.0 >> MERGED_BITS
        }) {
            (new.start, new.commit) = (new.start.min(last.start), new.commit.max(last.commit));
        }
        if self.entries.len() == MAX_ENTRIES {
            self.entries[1].start = self.entries[0].start;
            self.entries.pop_front();
        }
        self.entries.push_back(new);
    }

    /// No writer that committed after `snapshot` started before this. `None` if there was no such writer.
    pub fn earliest_start_after(&self, snapshot: Timestamp) -> Option<Timestamp> {
        let first_later = self.entries.partition_point(|it| it.commit <= snapshot);
        self.entries.get(first_later).map(|entry| entry.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: u64 = 1_000_000;

    /// Writers of uneven lengths commit a little out of order, for far longer than is remembered exactly.
    #[test]
    fn no_writer_that_committed_after_a_snapshot_started_before_the_bound() {
        let writers = Vec::from_iter((1000..20_000).map(|number: u64| {
            let commit = 3 * number + number * 7919 % 5;
            [commit - number * 104_729 % 7, commit].map(|it| Timestamp(it * MILLISECOND))
        }));
        let mut remembered = CommittedWriters::default();
        (writers.iter()).for_each(|&[start, commit]| remembered.note(start, commit));
        assert_eq!(remembered.entries.len(), MAX_ENTRIES);
        for snapshot in (0..61_000)
            .step_by(97)
            .map(|it| Timestamp(it * MILLISECOND))
        {
            let later = writers.iter().filter(|[_, commit]| *commit > snapshot);
            let exact = later.map(|[start, _]| *start).min();
            let bound = remembered.earliest_start_after(snapshot);
            assert!(bound <= exact && bound.is_some() == exact.is_some());
            if let (Some(bound), Some(exact)) = (bound, exact)
                && snapshot.0 > 55_000 * MILLISECOND
            {
                assert!(exact.0 - bound.0 < 50 * MILLISECOND);
            }
        }
    }
}
