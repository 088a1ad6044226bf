//! Puts a session's circumstances to [`route::choose`], and notes for `ledgerline.statements` why a
//! transaction has left the fast path. Each reason follows "because".

use std::rc::Rc;

use coordinator::{Isolation, WriteSetError};
use planner::Plan;

use super::{Block, Lookahead, Session};
use crate::Prepared;
use crate::route::{self, Circumstances, Route, Standing};

pub const NEEDS_AN_ANSWER: &str =
    "it needs a value before the commit, such as a sequence's or a row's";
pub const INTERRUPTS: &str = "it comes between a write and the COMMIT";

impl Session {
    /// The route of a statement that is about to be executed, with the plan that it was chosen for.
    pub(super) fn choose_route(
        &self,
        prepared: &Prepared,
        lookahead: Lookahead,
    ) -> (Route, Option<Rc<Plan>>) {
        let (state, transaction) = (&self.session_state, self.transaction.as_ref());
        let mut circumstances = Circumstances {
            prepared: Some(prepared),
            standing: self.speculation_state.standing(),
            may_arrive_whole: self.may_arrive_whole(lookahead),
            is_read_ahead: false,
            has_advisory_locks: state.locks.guard_commits(),
            is_read_committed: self.isolation() == Isolation::ReadCommitted,
            is_alone: transaction.is_none()
                && (self.state.block == Block::Implicit && lookahead == Lookahead::Sync
                    || base::planted!("take-a-proof-for-a-snapshot")),
            is_retry: self.predecessor.is_some()
                || self.first_run.is_some()
                || transaction.is_some_and(|it| it.check_settled().is_err()),
            has_other_catalog: false,
        };
        let plan = circumstances.leave_a_choice().then(|| {
            let likely = || self.engine.coordinator().likely_catalog();
            let epoch = self
                .speculation_state
                .catalog_epoch()
                .unwrap_or_else(likely);
            circumstances.has_other_catalog =
                transaction.is_some_and(|it| state.draft.borrow().shared_epoch(it) != Some(epoch));
            match circumstances.may_be_blind() {
                true => self.plan_for_fast_path(prepared, epoch),
                false => self.engine.ready_plan(prepared, state, epoch),
            }
        });
        let plan = plan.flatten();
        if plan.is_none() {
            super::replanning::note_unplanned(prepared);
        }
        let choice = route::choose(plan.as_ref().map(|it| &it.fitness), &circumstances);
        let is_to_blame = match &plan {
            // A query by itself has no commit to hasten.
            Some(plan) if self.speculation_state.is_untried() => {
                plan.is_blind || !plan.written.is_empty() || !circumstances.is_alone
            }
            _ => circumstances.standing == Standing::Gathering,
        };
        if let Some(obstacle) = choice.off_fast_path.filter(|_| is_to_blame) {
            self.activity().leave_fast_path(obstacle);
        }
        (choice.route, plan)
    }
}

pub fn of_commit(error: &WriteSetError) -> &'static str {
    match error {
        WriteSetError::Round(..) => "one of its transaction's statements failed",
        WriteSetError::Mispredicted => "a row was missing, or already there",
        WriteSetError::TimedOut => "it waited too long for a lock",
        WriteSetError::Overtaken => "another had one of its rows after it drew its numbers",
        _ => "it met a rival, or a change to the schema or the shards",
    }
}
