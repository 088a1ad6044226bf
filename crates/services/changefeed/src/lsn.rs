//! What stands for positions in a write-ahead log: timestamps, doubled.
//!
//! ```text
//!  ...  2t-4     2t-2     2t        2t+1
//!       change   change   commit    end of the commit at t
//! ```
//!
//! Consumers such as Debezium find their place within a transaction by the LSN of its last change that
//! they kept, so each change needs its own. Others keep each row's version with the highest. So the
//! oracle leaves a gap below the commit of a change log, and its changes follow every earlier commit.
//! They are even, so that none is taken for the end of a transaction.
//!
//! The transactions of a batch share one commit. All but the last are given timestamps from its gap, as if
//! they had committed there. So a slot's position can lie within a gap.

use base::Timestamp;
use types::Lsn;

pub fn of_commit(commit: Timestamp) -> Lsn {
    Lsn(2 * commit.0)
}

/// That of a change which is followed by at most `later` others of its transaction.
pub fn of_change(commit: Timestamp, later: u64) -> Lsn {
    Lsn(2 * (commit.0 - 1 - later))
}

/// Just past all that committed at or below `moment`.
pub fn after(moment: Timestamp) -> Lsn {
    Lsn(2 * moment.0 + 1)
}

/// The latest moment whose commits all lie below `lsn`.
pub fn passed_by(lsn: Lsn) -> Timestamp {
    Timestamp(lsn.0.saturating_sub(1) / 2)
}

/// The id of a transaction, from the number of its change log if it has one. PostgreSQL reserves those
/// below 3, and its own wrap around likewise.
pub fn xid(commit: Timestamp, log: Option<u64>) -> u32 {
    log.map_or((commit.0 as u32).max(3), |it| {
        (it % u64::from(u32::MAX - 2)) as u32 + 3
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_end_of_a_commit_confirms_it() {
        let commit = Timestamp(100);
        let places = [of_change(commit, 0), of_commit(commit), after(commit)];
        assert_eq!(places.map(|it| passed_by(it).0), [98, 99, 100]);
    }
}
