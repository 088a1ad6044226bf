//! A write set on its way to its [commit queue](crate::commit_queue), and the way back for its outcome.

use std::rc::Rc;

use base::waiting::Observer;
use tokio::sync::oneshot;

use super::WriteSet;
use super::outcome::{Timeouts, WriteSetCommit, WriteSetError};
use crate::gathering::Gathering;

pub type Outcome = Result<WriteSetCommit, WriteSetError>;

/// A transaction that has been handed in.
pub struct Job {
    pub write_set: WriteSet,
    pub timeouts: Timeouts,
    pub observer: Option<Observer>,
    /// Used only on the client's own thread.
    pub answer: oneshot::Sender<Outcome>,
}

/// The same, on the queue's thread.
pub struct Queued {
    pub job: Job,
    pub outcomes: Rc<Gathering<(Job, Outcome)>>,
}

impl Queued {
    pub fn answer(self, outcome: Outcome) {
        self.outcomes.send((self.job, outcome));
    }
}
