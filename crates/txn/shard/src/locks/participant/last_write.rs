//! The answer to a transaction's latest request, which is kept until a copy can no longer want it.

use base::Slot;
use protocol::{Refusal, Written};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// What its latest write request has done, for a copy that comes again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LastWrite {
    pub rows: SmallVec<[(Slot, Written); 1]>,
    pub status: WriteStatus,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub enum WriteStatus {
    #[default]
    Running,
    /// It stopped with an earlier leader, and its next copy goes on from there.
    Interrupted,
    Done,
    /// It failed under a savepoint.
    Refused(Box<Refusal>),
    /// It is done, and its coordinator has the answer. Nobody waits for that of a late copy.
    Forgotten,
}

impl LastWrite {
    /// The size of the rows that it sends back.
    pub fn echoed_bytes(&self) -> usize {
        let rows = self.rows.iter().filter_map(|(_, it)| it.row());
        rows.map(|row| row.len()).sum()
    }

    pub fn written(&self) -> Result<Vec<Written>, Refusal> {
        match self.status {
            WriteStatus::Forgotten => Err(Refusal::LocksLost),
            _ => Ok(self.rows.iter().map(|(_, it)| it.clone()).collect()),
        }
    }

    pub fn answer(&self) -> Option<Result<Vec<Written>, Refusal>> {
        match &self.status {
            WriteStatus::Running | WriteStatus::Interrupted => None,
            WriteStatus::Done | WriteStatus::Forgotten => Some(self.written()),
            WriteStatus::Refused(why) => Some(Err(Refusal::clone(why))),
        }
    }

    /// The rows of the slots up to `last`, and those above.
    pub fn split_at(self, last: Slot) -> [Self; 2] {
        let Self { rows, status } = self;
        let (lower, upper) = rows.into_iter().partition(|(slot, _)| *slot <= last);
        [lower, upper].map(|rows| {
            let status = status.clone();
            Self { rows, status }
        })
    }

    /// As another leader should find it.
    pub fn interrupted(&self) -> Self {
        let status = match &self.status {
            WriteStatus::Running => WriteStatus::Interrupted,
            status => status.clone(),
        };
        let rows = match status {
            WriteStatus::Refused(_) => SmallVec::new(),
            _ => self.rows.clone(),
        };
        Self { rows, status }
    }
}
