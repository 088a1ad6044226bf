//! What a reader makes of a locked row.

use base::Timestamp;
use bytes::Bytes;
use protocol::{Edit, Found, InDoubtRow};
use serde::{Deserialize, Serialize};
use types::{Increment, SqlError};

use super::versions::Version;

/// A reader's own additions count as committed at this time, above any version.
pub const OWN_ADDITION: Timestamp = Timestamp(u64::MAX);

/// What a transaction has made of one row.
#[derive(Clone, Serialize, Deserialize)]
pub enum OwnVersion {
    Unwritten,
    /// So many open additions, which come to this.
    Added(usize, Box<Increment>),
    /// `None` if it has deleted the row.
    Written(Option<Bytes>),
}

impl OwnVersion {
    pub fn additions(&self) -> usize {
        match self {
            Self::Added(count, _) => *count,
            Self::Unwritten | Self::Written(_) => 0,
        }
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Unwritten => 0,
            Self::Added(_, sum) => sum.size_bytes(),
            Self::Written(row) => row.as_ref().map_or(0, Bytes::len),
        }
    }
}

/// The changes to a row that the store does not show, and that a reader cannot ignore.
#[derive(Clone)]
pub enum Uncommitted {
    /// The reader's row, and the unstored version for its snapshot that lies beneath.
    Own(Option<Bytes>, Option<Version>),
    Others {
        /// The version for the snapshot, if the store may not have that yet.
        unstored: Option<Version>,
        /// Additions known to have committed at or below the snapshot, oldest first.
        committed: Vec<(Timestamp, Increment)>,
        prepared: Vec<Edit>,
    },
}

/// Reading at this timestamp shows every commit, and every change that is prepared.
pub const NEWEST: Timestamp = Timestamp(OWN_ADDITION.0 - 1);

impl Uncommitted {
    /// Whether it has a change of another's that has committed after `snapshot`, or may yet.
    pub fn may_follow(&self, snapshot: Timestamp) -> bool {
        match self {
            Self::Own(..) => false,
            Self::Others {
                unstored,
                committed,
                prepared,
            } => {
                !prepared.is_empty()
                    || unstored.as_ref().is_some_and(|it| it.committed > snapshot)
                    || committed.iter().any(|(at, _)| *at > snapshot)
            }
        }
    }

    /// As it would be if the reader's transaction had made `version` of the row.
    pub fn with_own(self, version: OwnVersion) -> Self {
        let (unstored, mut committed, prepared) = match self {
            Self::Own(_, unstored) => (unstored, Vec::new(), Vec::new()),
            Self::Others {
                unstored,
                committed,
                prepared,
            } => (unstored, committed, prepared),
        };
        committed.retain(|(at, _)| *at != OWN_ADDITION);
        match version {
            OwnVersion::Unwritten => {}
            OwnVersion::Added(_, sum) => committed.push((OWN_ADDITION, *sum)),
            OwnVersion::Written(row) => return Self::Own(row, unstored),
        }
        Self::Others {
            unstored,
            committed,
            prepared,
        }
    }

    /// What the reader finds, given the row that the store has for its snapshot.
    pub fn over(self, stored: Option<(Timestamp, Bytes)>) -> Result<Found, SqlError> {
        let (stored, committed, edits) = match self {
            Self::Own(row, _) => return Ok(Found::Certain(row)),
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
            false => Found::InDoubt(InDoubtRow {
                before,
                edits,
                stamps: last_stamps(&committed),
            }),
        })
    }
}

/// For each column, the last of these additions' stamps.
fn last_stamps(committed: &[(Timestamp, Increment)]) -> Vec<(Timestamp, Increment)> {
    let (mut columns, mut stamps) = (Vec::new(), Vec::new());
    for (at, increment) in committed.iter().rev() {
        for (column, time) in increment.stamps().rev() {
            if !columns.contains(&column) {
                columns.push(column);
                stamps.push((*at, increment.only_stamping(column, time)));
            }
        }
    }
    stamps
}
