//! Makes a list of changes in as many round trips as their size, and that of their answers, needs.
//!
//! A coordinator knows how large its changes are, and sends a piece at a time. Only a shard knows how
//! large the rows are that come back, so it stops when they fill a page, and is sent the rest again.
//! The changes to any one row stay in order.
//!
//! That also covers a split. Both halves count a write that was under way, though one may have had no
//! row of it. That half takes the next write for a copy, answers none of its changes, and is asked again.

use std::collections::VecDeque;

use base::{Key, Timestamp};
use protocol::{Change, Written, too_large};
use smallvec::SmallVec;

use crate::scatter::piece_length;
use crate::transaction::RowRead;
use crate::transaction::fate::Fate;
use crate::transaction::savepoint_stack::Activity;
use crate::{Transaction, TxnError};

/// The rows that one list of changes brings back may take as much as this many of the widest.
const MAX_ECHOED_ROWS: usize = 8;

/// How often one list of changes may move the snapshot forward.
const MAX_REFRESHES: usize = 64;

impl Transaction {
    pub(crate) async fn write_in_pieces(
        &mut self,
        mut snapshot: Timestamp,
        changes: Vec<(Key, Change)>,
        read: &[Option<RowRead>],
    ) -> Result<Vec<Written>, TxnError> {
        let limits = self.shared.host.limits();
        let (mut echoed_bytes, max_echoed_bytes) = (0, MAX_ECHOED_ROWS * limits.row_bytes());
        let (mut answers, mut refreshes) = (vec![None; changes.len()], 0);
        let mut unmade: VecDeque<_> = changes.into_iter().enumerate().collect();
        while !unmade.is_empty() {
            let size = |(_, (key, change)): &(_, (Key, Change))| {
                key.as_bytes().len() + change.size_bytes()
            };
            let mut length = piece_length(unmade.iter().map(size), limits.piece_bytes);
            if self.terms.is_in_order {
                length = self.run_at_one_shard(unmade.range(..length).map(|(_, (key, _))| key));
            }
            let (places, piece): (SmallVec<[_; 2]>, Vec<_>) = unmade.drain(..length).unzip();
            let mut fates = self.write_piece(snapshot, piece).await?;
            self.fence_piece(snapshot, &mut fates).await?;
            let (mut stale, mut unheld) = (None, Vec::new());
            for (place, fate) in places.into_iter().zip(fates).rev() {
                match fate {
                    Fate::Made(written) => {
                        echoed_bytes += written.row().map_or(0, |row| row.len());
                        answers[place] = Some(written);
                    }
                    Fate::Unmatched(_) => answers[place] = Some(Written::Unmatched),
                    Fate::Left(_) if base::planted!("skip-what-a-shard-left") => {
                        answers[place] = Some(Written::Unmatched);
                    }
                    Fate::Left(change) => unmade.push_front((place, change)),
                    Fate::Unanswered(_) => unreachable!("a piece ends with every share answered"),
                    Fate::Stale(change) => {
                        stale = Some(change.0.clone());
                        // It comes before those gathered so far, and may change what they find.
                        match change.1 {
                            Change::InsertOrFind(_, None) => unheld.push((place, change.0.clone())),
                            _ => unheld.clear(),
                        }
                        unmade.push_front((place, change));
                    }
                }
            }
            if let Some(key) = stale {
                (refreshes, self.has_row_locks) = (refreshes + 1, true);
                if refreshes > MAX_REFRESHES {
                    return Err(TxnError::Conflict(key));
                }
                self.note_write(read, &answers);
                Box::pin(self.refresh_between_pieces(&key)).await?;
                snapshot = self.snapshot();
                if refreshes > 1 {
                    Box::pin(self.find_in_snapshot(unheld, &mut answers)).await?;
                    unmade.retain(|(place, _)| answers[*place].is_none());
                }
            }
            if echoed_bytes > max_echoed_bytes {
                let what = "the batch of rows that a write brings back";
                return Err(too_large(what, max_echoed_bytes).into());
            }
        }
        self.note_write(read, &answers);
        Ok(answers.into_iter().flatten().collect())
    }

    async fn refresh_between_pieces(&mut self, stale: &Key) -> Result<(), TxnError> {
        let refreshed = self.refresh_reads(stale).await;
        if matches!(refreshed, Err(TxnError::Conflict(_))) && self.has_retry_point() {
            // Every shard has answered, and was asked only for locks.
            self.savepoints.activity = Activity::Settled;
        }
        refreshed
    }

    /// Answers those of these inserts that have a row in their way at the snapshot, which has just moved.
    /// They keep no lock on such a row, so at its shard a busy one would be newer every time.
    async fn find_in_snapshot(
        &self,
        inserts: Vec<(usize, Key)>,
        answers: &mut [Option<Written>],
    ) -> Result<(), TxnError> {
        if inserts.is_empty() {
            return Ok(());
        }
        let (places, keys): (Vec<_>, Vec<_>) = inserts.into_iter().unzip();
        let rows = self.reader().detached().get(&keys).await?;
        for (place, row) in places.into_iter().zip(rows) {
            answers[place] = row.map(Written::Existing);
        }
        Ok(())
    }
}
