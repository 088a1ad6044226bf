//! The answer to a transaction's latest request, which is kept until a copy can no longer want it.

use base::Slot;
use protocol::{Refusal, Written};
use serde::{Deserialize, Serialize};

/// What its latest write request has done, for a copy that comes again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LastWrite {
    pub rows: Vec<(Slot, Written)>,
    pub course: Course,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Course {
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
        match self.course {
            Course::Forgotten => Err(Refusal::LocksLost),
            _ => Ok(self.rows.iter().map(|(_, it)| it.clone()).collect()),
        }
    }

    pub fn answer(&self) -> Option<Result<Vec<Written>, Refusal>> {
        match &self.course {
            Course::Running | Course::Interrupted => None,
            Course::Done | Course::Forgotten => Some(self.written()),
            Course::Refused(why) => Some(Err(Refusal::clone(why))),
        }
    }

    /// The rows of the slots up to `last`, and those above.
    pub fn split_at(self, last: Slot) -> [Self; 2] {
        let Self { rows, course } = self;
        let (lower, upper) = rows.into_iter().partition(|(slot, _)| *slot <= last);
        [lower, upper].map(|rows| {
            let course = course.clone();
            Self { rows, course }
        })
    }

    /// As another leader should find it.
    pub fn interrupted(&self) -> Self {
        let course = match &self.course {
            Course::Running => Course::Interrupted,
            course => course.clone(),
        };
        let rows = match course {
            Course::Refused(_) => Vec::new(),
            _ => self.rows.clone(),
        };
        Self { rows, course }
    }
}
