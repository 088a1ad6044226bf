//! The replication slots that a transaction has read from, which move when it ends.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use base::Timestamp;
use catalog_store::{Catalogs, Draft};
use changefeed::{Advance, Lease, Temporaries};
use coordinator::Transaction;

use crate::effects::Effect;
use crate::{Failure, SessionState};

/// A slot that SQL reads or advances moves only when the transaction ends, and not if that fails or is
/// retried. So no error costs a consumer its changes.
#[derive(Default)]
pub struct ReplicationState {
    /// Whether the session was opened with `replication=database`.
    pub takes_commands: bool,
    pub temporaries: Temporaries,
    /// Keeps other consumers from the changes that the transaction has taken.
    leases: RefCell<Vec<Rc<Lease>>>,
    positions: RefCell<SlotPositions>,
    /// Whether its client has been given an error since it took changes that it still has.
    has_met_an_error: Cell<bool>,
}

/// How far a transaction has taken each slot's changes, by the slot's name.
#[derive(Clone, Default)]
pub struct SlotPositions(imbl::OrdMap<String, Timestamp>);

impl ReplicationState {
    pub fn lease(&self, name: &str) -> Option<Rc<Lease>> {
        (self.leases.borrow().iter().find(|it| it.name() == name)).cloned()
    }

    /// Where the slot stands for this transaction.
    pub fn position(&self, lease: &Lease) -> Timestamp {
        let taken = self.positions.borrow().0.get(lease.name()).copied();
        taken.unwrap_or(lease.confirmed())
    }

    /// Has the slot move to `moment` when the transaction ends.
    pub fn take_up_to(&self, lease: Rc<Lease>, moment: Timestamp) {
        let moment = moment.max(self.position(&lease));
        (self.positions.borrow_mut().0).insert(lease.name().to_owned(), moment);
        if self.lease(lease.name()).is_none() {
            self.leases.borrow_mut().push(lease);
        }
    }

    /// Gives up a slot that is about to be dropped.
    pub fn forget(&self, name: &str) -> Option<Rc<Lease>> {
        let lease = self.lease(name)?;
        self.leases.borrow_mut().retain(|it| it.name() != name);
        self.positions.borrow_mut().0.remove(name);
        Some(lease)
    }

    pub fn positions(&self) -> SlotPositions {
        self.positions.borrow().clone()
    }

    pub fn go_back_to(&self, earlier: &SlotPositions) {
        let Self {
            positions,
            // A retry would only have to take these again.
            leases: _,
            // Creating or dropping one is an `Effect`.
            temporaries: _,
            takes_commands: _,
            // The client has seen it.
            has_met_an_error: _,
        } = self;
        // A slot that has been dropped since stays forgotten.
        let now = positions.take().0;
        let kept = (earlier.0.clone().into_iter()).filter(|(name, _)| now.contains_key(name));
        positions.replace(SlotPositions(kept.collect()));
    }

    /// For an error that has only taken the transaction back to a savepoint.
    pub fn note_error(&self) {
        self.has_met_an_error.set(self.has_taken_changes());
    }

    pub fn has_taken_changes(&self) -> bool {
        !self.positions.borrow().0.is_empty()
    }

    /// Takes the leases too, so that a retry after a failed commit goes by none that may have been lost.
    fn take_advance(&self) -> Advance {
        let (positions, mut leases) = (self.positions.take().0, self.leases.borrow_mut());
        let moved = leases.extract_if(.., |it| positions.contains_key(it.name()));
        Advance(moved.map(|it| (it.clone(), positions[it.name()])).collect())
    }

    /// Leaves each slot where the transaction found it.
    pub fn abandon(&self) {
        self.positions.take();
        self.leases.take();
        self.has_met_an_error.set(false);
    }
}

impl SessionState {
    /// For a transaction that its client gives up. After an error, that may be only to run it again.
    pub(crate) async fn move_slots_unless_it_failed(&self) {
        if !self.replication.has_met_an_error.get() {
            self.move_slots().await;
        }
    }

    /// Commits `txn` and moves the slots whose changes it has taken, or does neither.
    pub(crate) async fn commit_with_slots(
        &self,
        catalogs: &Catalogs,
        draft: Draft,
        mut txn: Transaction,
    ) -> Result<Option<Timestamp>, Failure> {
        let (advance, has_written) = (self.replication.take_advance(), txn.has_changed_rows());
        if has_written {
            advance.write_in(&mut txn).await?;
        }
        let committed = catalogs.commit(self.database_oid, draft, txn).await?;
        if !has_written {
            advance.commit().await?;
        }
        self.effects.note(Effect::Committed);
        Ok(committed)
    }

    /// For a transaction that has ended. Frees its slots, and moves any that no commit has moved.
    pub(crate) async fn move_slots(&self) {
        self.replication.has_met_an_error.set(false);
        let (leases, positions) = (
            self.replication.leases.take(),
            self.replication.positions.take(),
        );
        for lease in leases {
            if let Some(&moment) = positions.0.get(lease.name()) {
                self.effects.note(Effect::Committed);
                lease.confirm(moment);
            }
            // A rollback cannot fail. If this does, changes come again that no commit has taken.
            let _either_way = Box::pin(lease.release()).await;
        }
    }
}
