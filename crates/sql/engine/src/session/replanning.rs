//! Keeps a transaction on the fast path when the catalog's epoch changes.
//!
//! Any DDL starts an epoch, which voids every plan and every blind commit that is under way. Were those to take
//! the plain route, all clients would queue there at once for the rows that they share on the fast path.
//! So a statement that has had a blind plan is planned again before its route is chosen, and a transaction
//! that is refused for its epoch is gathered again. Neither holds anything meanwhile.
//!
//! The new plan is as much a guess as a cached one is, and the commit confirms it in the same way.

use std::cell::Cell;
use std::rc::Rc;

use coordinator::CatalogEpoch;
use parser::ast::Statement;
use planner::Plan;

use super::{Lookahead, Session};
use crate::Prepared;
use crate::route::Standing;

/// How often one transaction may start again for a new epoch, or wait for its catalog. Under a storm of
/// DDL it then takes the plain route, on which it can commit in a later epoch than its plans'.
const MAX_TRIES: u8 = 16;

/// That of one transaction, over all of its runs.
#[derive(Default)]
pub struct Replanning {
    tries: Cell<u8>,
    /// Whether its last run on the fast path was given up only because the epoch was new.
    is_wanted: Cell<bool>,
}

impl Replanning {
    /// Counts a try, unless there have been too many.
    pub fn try_again(&self) -> bool {
        base::rare!("sql: a blind transaction is planned again");
        self.tries.update(|it| it.saturating_add(1));
        self.tries.get() <= MAX_TRIES
    }

    pub fn end(&self) {
        self.tries.set(0);
        self.is_wanted.set(false);
    }
}

impl Session {
    /// The statement's ready plan for `epoch`, which is made now if it is likely to be blind. If that takes a
    /// catalog that this thread has not loaded, the session then [wants to catch up](Self::wants_to_catch_up).
    pub(super) fn plan_for_fast_path(
        &self,
        prepared: &Prepared,
        epoch: CatalogEpoch,
    ) -> Option<Rc<Plan>> {
        let (engine, state) = (&self.engine, &self.session_state);
        let ready = engine.ready_plan(prepared, state, epoch);
        if ready.is_some() || !is_likely_blind(prepared) || engine.has_plan(prepared, state, epoch)
        {
            return ready;
        }
        if !self.has_catalog(epoch) {
            state.replanning.is_wanted.set(true);
            return None;
        }
        engine.plan_ahead(prepared, state, epoch);
        engine.ready_plan(prepared, state, epoch)
    }

    /// Waits for the catalog in which to plan a statement, if that is likely to begin a blind transaction.
    pub(super) async fn load_catalog_for(&self, prepared: &Prepared, lookahead: Lookahead) {
        let may_begin = is_likely_blind(prepared)
            && self.speculation_state.standing() == Standing::Undecided
            && self.holds_nothing()
            && self.may_arrive_whole(lookahead);
        let lacks_catalog = || !self.has_catalog(self.engine.coordinator().likely_catalog());
        while may_begin && lacks_catalog() && Box::pin(self.catch_up()).await {}
    }

    fn has_catalog(&self, epoch: CatalogEpoch) -> bool {
        (self.engine.executor().catalogs).has_loaded(self.session_state.database_oid, epoch)
    }

    /// For templates that were given up because the epoch had changed while they waited.
    pub fn note_new_epoch(&self) {
        self.session_state.replanning.is_wanted.set(true);
    }

    /// Whether templates that have just been given up may succeed once it has [caught up](Self::catch_up).
    pub fn wants_to_catch_up(&self) -> bool {
        self.session_state.replanning.is_wanted.get()
    }

    /// Loads the latest catalog that this thread has heard of. Returns whether the fast path is worth another try.
    pub async fn catch_up(&self) -> bool {
        let (state, catalogs) = (&self.session_state, &self.engine.executor().catalogs);
        state.replanning.is_wanted.set(false);
        state.replanning.try_again() && catalogs.last_heard_of(state.database_oid).await.is_ok()
    }
}

fn is_likely_blind(prepared: &Prepared) -> bool {
    prepared.track_record.has_blind_plans.get() == Some(true)
}

/// For a statement that has had no plan. Most such are never seen again, but a write that is may be a crowd's.
pub(super) fn note_unplanned(prepared: &Prepared) {
    let writes = matches!(
        prepared.statement(),
        Statement::Insert(_) | Statement::Update(_) | Statement::Delete(_)
    );
    (prepared.track_record.has_blind_plans).update(|known| known.or(Some(writes)));
}
