//! Lets a blind transaction's locks count as held since before it drew its numbers.
//!
//! PostgreSQL runs `UPDATE accounts ...; INSERT INTO entries ...` in order, so an account's entries are
//! numbered in the order of their commits. A blind transaction draws first, and locks only as it
//! prepares. Nobody can tell, provided that nobody whom the lock would have kept out had the row in
//! between. That is checked here, as in optimistic concurrency control (Kung and Robinson, 1981).
//!
//! ```text
//! since        draw 5                lock
//!   |------------|--------------------|      granted only if the row was free all along
//!                   lock, draw 6, commit     a rival like this one has it refused
//! ```

use std::rc::Rc;
use std::time::Duration;

use base::{Key, Timestamp, TxnId};
use protocol::{Change, Mode, Refusal, replacement_marker};

use crate::leader::Leader;
use crate::mvcc::versions::Version;

/// How long releases gather before they are dated. Their rows take no backdated lock meanwhile.
const DATE_EVERY: Duration = Duration::from_millis(20);

/// A lock that must count as held for some time already.
#[derive(Clone, Copy)]
pub(super) struct Backdating {
    since: Timestamp,
    mode: Mode,
    /// Whether it is taken for its own sake, and guards no change.
    is_row_lock: bool,
}

impl Backdating {
    pub(super) fn of(change: &Change, since: Timestamp) -> Self {
        Self {
            since,
            mode: change.mode(),
            is_row_lock: matches!(change, Change::Lock(_)),
        }
    }
}

impl Leader {
    /// Fails unless the lock that `txn` has just taken could have been held since `since`.
    pub(super) fn backdate(
        self: &Rc<Self>,
        txn: TxnId,
        key: &Key,
        Backdating {
            since,
            mode,
            is_row_lock,
        }: Backdating,
    ) -> Result<(), Refusal> {
        if self.locks.borrow_mut().releases.start() {
            self.spawn(self.clone().date_releases());
        }
        let locks = self.locks.borrow();
        let is_later = |it: &Version| self.is_later(it, since);
        let has_changed = match locks.write(txn, key) {
            Some(own) => own.replaces.as_ref().is_some_and(is_later),
            // An update does not wait for a KEY SHARE, but the parent must have been there all along.
            None if is_row_lock && mode == Mode::KeyShare => {
                (self.latest(key)).is_some_and(|it| is_later(&it) && !self.has_stood(key, since))
            }
            None if is_row_lock => self.latest(key).as_ref().is_some_and(is_later),
            // An addition to reservable columns takes no turn among the others.
            None => false,
        };
        if has_changed && !base::planted!("backdate-over-a-commit")
            || locks.releases.bars(key, mode, since) && !base::planted!("backdate-over-a-row-lock")
        {
            base::rare!("shard: a lock cannot be backdated");
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    /// Whether one and the same row has been at `key` ever since `since`.
    fn has_stood(&self, key: &Key, since: Timestamp) -> bool {
        let replaced = self.latest(&replacement_marker(key));
        self.check_horizon(since).is_ok()
            && self.row_as_of(key, TxnId(since), since).is_some()
            && !replaced.is_some_and(|it| self.is_later(&it, since))
    }

    /// For a transaction that is about to give up any rows that it has spilled.
    pub(super) fn note_release_of_spill(&self, txn: TxnId) {
        if self.has_spilled(txn) {
            self.locks.borrow_mut().releases.note_all();
        }
    }

    async fn date_releases(self: Rc<Self>) {
        let noted = self.locks.borrow().releases.noted.clone();
        loop {
            (noted.wait_until(|| self.locks.borrow_mut().releases.close())).await;
            let now = loop {
                if let Ok(now) = self.node.oracle.now().await {
                    break now.timestamp;
                }
            };
            self.locks.borrow_mut().releases.date(now);
            self.node.host.sleep(DATE_EVERY).await;
        }
    }
}
