//! A node's errands to the register of reinstatements, which is kept outside its groups.
//!
//! A replica must be on the register before it counts a [demoted](crate::configuration) member's vote, and
//! must read the register before it restarts without that member. Who keeps it is for the owner of the
//! groups to say. Until an errand is done, the replica goes by the rules that need no register.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::task::{Poll, Waker};

use base::GroupId;
use serde::{Deserialize, Serialize};

use crate::commons::lock;

/// A candidacy that counts the demoted. The register need keep only each group's greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Candidacy {
    /// The number of the latest configuration in the candidate's log.
    pub(crate) configuration: u64,
}

impl Candidacy {
    /// Whether a log whose latest configuration has `number` shows what came of this. The next
    /// configuration may be a rival of the winner's, but the one after it proves that one committed.
    pub(crate) fn is_settled_by(self, number: u64) -> bool {
        number > self.configuration.saturating_add(1)
    }
}

pub struct Errand {
    pub group: GroupId,
    /// What is to be registered. With nothing, the errand is to read.
    pub candidacy: Option<Candidacy>,
    found: OnceLock<Option<Candidacy>>,
}

impl Errand {
    /// Says that any candidacy is registered for good, and that none which was registered before this
    /// errand was taken is above `greatest`.
    pub fn finish(&self, greatest: Option<Candidacy>) {
        self.found.get_or_init(|| greatest);
    }

    /// The group's greatest candidacy, if it has any, once the errand is done.
    pub(crate) fn found(&self) -> Option<Option<Candidacy>> {
        self.found.get().copied()
    }
}

/// The errands of all of a node's threads. A replica has at most two, and withdraws one by dropping it.
#[derive(Default)]
pub struct Errands(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    errands: Vec<Weak<Errand>>,
    runner: Option<Waker>,
}

impl Errands {
    /// Waits until some are unfinished, and returns those. Only one task may call this.
    pub async fn unfinished(&self) -> Vec<Arc<Errand>> {
        poll_fn(|task| {
            let mut queue = lock(&self.0);
            let wanted = queue.errands.iter().filter_map(Weak::upgrade);
            let unfinished = Vec::from_iter(wanted.filter(|it| it.found().is_none()));
            if unfinished.is_empty() {
                queue.runner = Some(task.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(unfinished)
        })
        .await
    }

    pub(crate) fn add(&self, group: GroupId, candidacy: Option<Candidacy>) -> Arc<Errand> {
        let found = OnceLock::new();
        let errand = Arc::new(Errand {
            group,
            candidacy,
            found,
        });
        let mut queue = lock(&self.0);
        queue.errands.retain(|it| it.strong_count() > 0);
        queue.errands.push(Arc::downgrade(&errand));
        if let Some(runner) = queue.runner.take() {
            runner.wake();
        }
        errand
    }
}
