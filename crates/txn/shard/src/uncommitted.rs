//! What a reader makes of a locked row.

use base::Timestamp;
use bytes::Bytes;
use protocol::{Doubt, Edit, Found};
use types::{Increment, SqlError};

use crate::versions::Version;

/// The changes to a row that the store does not show, and that a reader cannot ignore.
#[derive(Clone)]
pub enum Uncommitted {
    Own(Option<Bytes>),
    Others {
        /// The version for the snapshot, if the store may not have that yet.
        unstored: Option<Version>,
        /// Additions known to have committed at or below the snapshot, oldest first.
        committed: Vec<(Timestamp, Increment)>,
        prepared: Vec<Edit>,
    },
}

impl Uncommitted {
    /// What the reader finds, given the row that the store has for its snapshot.
    pub fn over(self, stored: Option<(Timestamp, Bytes)>) -> Result<Found, SqlError> {
        let (stored, committed, edits) = match self {
            Self::Own(row) => return Ok(Found::Certain(row)),
            Self::Others {
                unstored,
                committed,
                prepared,
            } => (
                unstored.map_or(stored, Version::into_row),
                committed,
                prepared,
            ),
        };
        let catch_up = |(stored_at, row): (Timestamp, Bytes)| {
            let is_missing = |at: &Timestamp| *at > stored_at || base::planted!("add-a-fold-twice");
            let mut missing = committed.iter().filter(|(at, _)| is_missing(at));
            missing.try_fold(row, |row, (_, increment)| increment.add_to(&row))
        };
        let before = stored.map(catch_up).transpose()?;
        Ok(match edits.is_empty() {
            true => Found::Certain(before),
            false => Found::InDoubt(Doubt { before, edits }),
        })
    }
}
