//! A read that can be repeated at a later timestamp, as a [fence](crate::fence) may require.

use base::Timestamp;
use protocol::Reads;
use types::ColumnSet;

use crate::TxnError;
use crate::column_read_set::ColumnReadSet;
use crate::read_set::ReadSet;

/// A read's answer, or an error that tells of the rows as an answer does.
pub(crate) type Outcome<T> = Result<T, TxnError>;

/// Fails with an error that tells nothing of the rows.
pub(crate) fn outcome_of<T>(answer: Result<T, TxnError>) -> Result<Outcome<T>, TxnError> {
    match answer {
        outcome @ (Ok(_) | Err(TxnError::Sql(_))) => Ok(outcome),
        Err(error) => Err(error),
    }
}

/// One request's worth of reading, which can be made at any timestamp.
pub(crate) trait FencedRead<T> {
    async fn at(&mut self, timestamp: Timestamp) -> Result<T, TxnError>;

    /// Notes what `answer` has told of. It is `None` after an error.
    fn note_extent(&self, answer: Option<&T>, read_set: &mut ReadSet);

    /// True only if nobody could tell the two answers apart.
    fn are_alike(&self, one: &T, other: &T) -> bool;

    /// The outer error tells nothing of the rows.
    async fn outcome_at(&mut self, timestamp: Timestamp) -> Result<Outcome<T>, TxnError> {
        outcome_of(self.at(timestamp).await)
    }

    /// The same, with the lease of the shard's leader if that says that the outcome is also the newest.
    async fn newest_at(
        &mut self,
        timestamp: Timestamp,
    ) -> Result<(Outcome<T>, Option<Timestamp>), TxnError> {
        Ok((self.outcome_at(timestamp).await?, None))
    }

    /// What must be unchanged since `snapshot` for `outcome` to hold.
    fn reads(&self, outcome: &Outcome<T>, columns: ColumnSet, snapshot: Timestamp) -> Vec<Reads> {
        let mut read_set = ColumnReadSet::default();
        read_set.add(columns, |it| self.note_extent(outcome.as_ref().ok(), it));
        read_set.to_reads(snapshot)
    }
}
