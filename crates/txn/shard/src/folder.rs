//! Logs the versions that committed additions have ripened into, one round in the log at a time.
//!
//! Each version is a whole row, and very many can ripen at once when a home comes back, so a round
//! takes only as much as a spill does.

use std::rc::Rc;

use base::codec;

use crate::leader::Leader;
use crate::machine::Command;

impl Leader {
    pub async fn fold(self: Rc<Self>) {
        let ripened = self.locks.borrow().ripened.clone();
        let max_bytes = self.node.settings.spill_bytes;
        loop {
            let take_folds =
                || Some(self.locks.borrow_mut().fold(max_bytes)).filter(|it| !it.is_empty());
            let folds = ripened.wait_for(take_folds).await;
            let keys: Vec<_> = folds.iter().map(|fold| fold.key.clone()).collect();
            let mut logged = None;
            for fold in folds {
                let command = codec::encode(&(Command::Fold, fold));
                logged = Some(self.leadership.propose(command));
            }
            if logged.expect("there was a fold").await.is_err() {
                return;
            }
            let mut locks = self.locks.borrow_mut();
            for key in keys {
                locks.retire(key);
            }
        }
    }
}
