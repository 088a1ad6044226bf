//! Moves a transaction's snapshot into a later epoch, if it could as well have begun there.
//!
//! Above READ COMMITTED nobody waits for a `LOCK` in order to read, so what such a reader goes on to write
//! is refused. But in PostgreSQL it would have waited, and read afterwards. If it would then have learned
//! just the same, it may take its place after the lock's holder:
//!
//! ```text
//! holder:  LOCK t ------------ COMMIT
//! reader:           read t               write      its reads still hold: the snapshot moves to here
//! ```

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{Catalog, Oid};
use coordinator::{Copies, Transaction};

use super::premises::Premises;
use super::{Catalogs, Draft, Occasion, copied_reads};
use crate::{Failure, SessionState};

/// Puts a draft's earlier premises back when it is dropped, as by a cancel.
struct Trial<'a> {
    draft: &'a RefCell<Draft>,
    earlier: Option<Premises>,
}

impl Drop for Trial<'_> {
    fn drop(&mut self) {
        if let Some(earlier) = self.earlier.take() {
            self.draft.borrow_mut().premises = earlier;
        }
    }
}

impl Catalogs {
    /// Moves `txn`'s snapshot to the present, if all that it has read and relied on still holds. Returns
    /// whether it has.
    pub async fn refresh_across_epochs(
        &self,
        database: Oid,
        draft: &RefCell<Draft>,
        txn: &mut Transaction,
    ) -> Result<bool, Failure> {
        let suits = async |txn: &Transaction, later: &Transaction| {
            let now = self.committed(database, later).await?;
            let draft = draft.borrow().clone();
            if draft.check(&now, Occasion::Advance).is_err() {
                return Ok(None);
            }
            if !txn.has_fences() || draft.sees_its_own() {
                return Ok(Some(Copies::new()));
            }
            let then = self.committed(database, txn).await?;
            let versions = |oid| Some([&**then.table(oid)?, &**now.table(oid)?]);
            copied_reads::compare(draft.premises.read().filter_map(versions), txn, later).await
        };
        txn.try_refresh_across_epochs(suits).await
    }

    /// For a transaction that is about to write for the first time. If the `LOCK`s that `known` tells of
    /// would fail its commit, tries to move its snapshot past them. Returns whether it has.
    pub(super) async fn refresh_past_locks(
        &self,
        known: &Rc<Catalog>,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<bool, Failure> {
        let (database, draft) = (session_state.database_oid, &session_state.draft);
        if !has_only_read_rows(session_state, known, txn)
            || draft.borrow().check(known, Occasion::Advance).is_ok()
            // What it has learned from the system catalogs is in no read set.
            || !(self.committed(database, txn).await?).is_like_but_for_locks(known)
        {
            return Ok(false);
        }
        let earlier = Some(draft.borrow().premises.clone());
        let mut trial = Trial { draft, earlier };
        draft.borrow_mut().premises.pass_locks(known);
        let has_moved = self.refresh_across_epochs(database, draft, txn).await?;
        if has_moved || base::planted!("pass-a-lock-unchecked") {
            trial.earlier = None;
        }
        Ok(has_moved)
    }
}

/// Whether it is at the default level, and its read set has all that it has learned. The time and the
/// state of a sequence would have been others after a wait.
fn has_only_read_rows(session_state: &SessionState, known: &Catalog, txn: &Transaction) -> bool {
    let draft = session_state.draft.borrow();
    txn.has_fences()
        && !txn.has_been_read_committed()
        && !draft.sees_its_own()
        && !session_state.has_read_clock.get()
        && draft.premises.changed().next().is_none()
        && draft.premises.read().all(|it| known.sequence(it).is_none())
}
