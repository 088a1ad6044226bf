//! Logs the versions that committed additions have ripened into, one round in the log at a time.
//!
//! Each version is a whole row, and very many can ripen at once when the oracle comes back, so a round
//! takes only as much as a spill does.

use std::rc::Rc;
use std::time::Duration;

use base::{Key, Timestamp};
use multiraft::Deposed;

use super::Leader;
use crate::machine::Command;
use crate::mvcc::part::Fold;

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

    /// Whether the store has the version that an addition which committed `at` has made of its row.
    ///
    /// Only a store that is ahead of its log, as a last copy's can be, has that for an addition which is still
    /// prepared. A later version proves nothing: the addition may have been passed over.
    pub fn has_folded(&self, key: &Key, at: Timestamp) -> bool {
        let replaced = self.versions().replaced_at(key.as_bytes(), at);
        let has_version = self.node.host.or_halt(replaced).is_some();
        (has_version || base::planted!("take-a-later-version-for-a-fold"))
            && !base::planted!("fold-a-shown-addition-again")
    }

    /// Logs folds for as long as this leader serves. One that has not caught up may lack earlier additions
    /// to the same rows, and so logs none.
    pub async fn fold(self: Rc<Self>) {
        if self.carrying.is_behind() {
            return;
        }
        let ripened = self.locks.borrow().ripened.clone();
        loop {
            let folds = ripened.wait_for(|| self.take_folds()).await;
            if self.log_folds(folds).await.is_err() {
                return;
            }
        }
    }

    /// Makes one round, for a leader whose rounds have yet to begin.
    pub(super) async fn fold_once(&self) {
        match self.take_folds() {
            Some(folds) => self.log_folds(folds).await.unwrap_or(()),
            None => self.node.host.sleep(HOLD_UP_TIMEOUT).await,
        }
    }

    fn take_folds(&self) -> Option<Vec<Fold>> {
        let folds = (self.locks.borrow_mut()).fold(self.node.settings.spill_bytes);
        Some(folds).filter(|it| !it.is_empty())
    }

    async fn log_folds(&self, folds: Vec<Fold>) -> Result<(), Deposed> {
        // They may go with the carried commits that they complete, unless somebody is waiting for a row.
        let is_wanted = |fold: &Fold| {
            let locks = self.locks.borrow();
            locks.get(&fold.key).is_some_and(|it| it.queue.len() > 0)
        };
        let is_lazy = self.carrying.is_on() && !folds.iter().any(is_wanted);
        let submit = |fold| self.leadership.submit_value(&(Command::Fold, fold));
        let logged =
            (self.leadership).lazily(is_lazy, || folds.iter().map(submit).reduce(|_, last| last));
        let keys = Vec::from_iter(folds.into_iter().map(|fold| fold.key));
        self.locks.borrow().ripened.notify();
        logged.expect("there was a fold").committed().await?;
        let mut locks = self.locks.borrow_mut();
        keys.into_iter().for_each(|key| locks.retire(key));
        Ok(())
    }
}
