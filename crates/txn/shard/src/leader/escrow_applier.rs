//! Logs the versions that committed additions have ripened into, one round in the log at a time.
//!
//! Each version is a whole row, and very many can ripen at once when the oracle comes back, so a round
//! takes only as much as a spill does.

use std::rc::Rc;
use std::time::Duration;

use base::Timestamp;

use super::Leader;
use crate::machine::Command;

/// Many times as long as a commit takes.
const HOLD_UP_TIMEOUT: Duration = Duration::from_millis(200);

impl Leader {
    /// Asks the oracle about the additions that hold up a fold, whenever that lasts. Their coordinator
    /// may be dead or stalled, and the escrow would fill meanwhile.
    pub async fn hasten_folds(self: Rc<Self>) {
        let ripened = self.locks.borrow().ripened.clone();
        let oldest = || self.locks.borrow().oldest_held_up();
        loop {
            let held_up = ripened.wait_for(oldest).await;
            self.node.host.sleep(HOLD_UP_TIMEOUT).await;
            if oldest().is_some_and(|it| it <= held_up) && !base::planted!("fold-only-when-told") {
                let _tried_again = self.settle_through(self.last_commit.get()).await;
            }
        }
    }

    /// Returns once every addition that committed at or below `through` is proposed as a version.
    /// Every one that is undecided here must be known to commit above that, if at all.
    pub async fn fold_through(&self, through: Timestamp) {
        let ripened = self.locks.borrow().ripened.clone();
        self.locks.borrow_mut().ripen_through(through);
        let is_folded = || !self.locks.borrow().has_unfolded_through(through);
        ripened.wait_until(is_folded).await;
    }

    pub async fn fold(self: Rc<Self>) {
        let ripened = self.locks.borrow().ripened.clone();
        let max_bytes = self.node.settings.spill_bytes;
        loop {
            let take_folds =
                || Some(self.locks.borrow_mut().fold(max_bytes)).filter(|it| !it.is_empty());
            let folds = ripened.wait_for(take_folds).await;
            let mut logged = None;
            for fold in &folds {
                logged = Some(self.leadership.submit_value(&(Command::Fold, fold)));
            }
            let keys = Vec::from_iter(folds.into_iter().map(|fold| fold.key));
            ripened.notify();
            if logged.expect("there was a fold").committed().await.is_err() {
                return;
            }
            let mut locks = self.locks.borrow_mut();
            for key in keys {
                locks.retire(key);
            }
        }
    }
}
