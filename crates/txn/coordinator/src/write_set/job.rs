//! A write set on its way to its [commit queue](crate::commit_queue), and the way back for its outcome.

use std::rc::Rc;

use base::prefetch::prefetch;
use base::waiting::Observer;
use tokio::sync::oneshot;

use super::WriteSet;
use super::outcome::{Timeouts, WriteSetCommit, WriteSetError};
use crate::gathering::Gathering;

pub type Outcome = Result<WriteSetCommit, WriteSetError>;

/// A transaction that has been handed in. It travels in a box, since it is moved a dozen times.
pub struct Job {
    pub write_set: WriteSet,
    pub timeouts: Timeouts,
    pub observer: Option<Observer>,
    /// Used only on the client's own thread.
    pub answer: oneshot::Sender<Outcome>,
}

/// The same, on the queue's thread.
pub struct Queued {
    pub job: Box<Job>,
    pub outcomes: Rc<Gathering<(Box<Job>, Outcome)>>,
}

impl Job {
    /// For some that have come from another thread. Each step reads what the one before has asked for.
    pub fn prefetch_all<'a>(all: impl Iterator<Item = &'a Self> + Clone) {
        all.clone().for_each(prefetch);
        all.clone().for_each(|it| prefetch(&*it.timeouts.cancel));
        WriteSet::prefetch_all(all.map(|it| &it.write_set));
    }
}

impl Queued {
    pub fn answer(self, outcome: Outcome) {
        self.outcomes.send((self.job, outcome));
    }
}

/// Where one thread hands in its transactions.
pub struct Lanes {
    pub(crate) usual: Rc<Gathering<Box<Job>>>,
    pub(crate) of_waves: Rc<Gathering<Box<Job>>>,
}
