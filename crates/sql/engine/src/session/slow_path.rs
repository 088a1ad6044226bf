//! Says why a transaction is not run blind, for `ledgerline.statements`. Each reason follows "because".

use coordinator::BlindError;
use planner::{FastPath, Plan, Root};

use super::speculation::SpeculationState;
use super::{Lookahead, Session};
use crate::Prepared;

pub const NEEDS_AN_ANSWER: &str =
    "it needs a value before the commit, such as a sequence's or a row's";
pub const READS_THE_CLOCK: &str = "it reads the clock";
pub const INTERRUPTS: &str = "it comes between a write and the COMMIT";

impl Session {
    /// Gives the reason, if this is the transaction's first statement and no bet has been made.
    pub(super) fn explain_slow_start(&self, prepared: &Prepared, lookahead: Lookahead) {
        if !matches!(self.speculation_state, SpeculationState::Open) {
            return;
        }
        let epoch = self.engine.coordinator().likely_catalog();
        let Some(plan) = self.engine.ready_plan(prepared, &self.session_state, epoch) else {
            return;
        };
        let reason = match (plan.is_blind, self.may_arrive_whole(lookahead)) {
            (true, true) => "its transaction has often found rows missing, or already there",
            (true, false) => "its transaction is not sent in one round trip",
            // A query by itself has no commit to hasten.
            (false, true) if plan.written.is_empty() && lookahead == Lookahead::Sync => return,
            (false, _) => of_plan(Some(&plan)),
        };
        self.activity().leave_fast_path(reason);
    }
}

/// For a statement that has no plan that is blind.
pub fn of_plan(plan: Option<&Plan>) -> &'static str {
    let Some(plan) = plan else {
        return "it had no plan ready";
    };
    let obstacle = FastPath::of(&plan.root, &plan.plan_context).and_then(|it| it.obstacle);
    obstacle.unwrap_or(match plan.root {
        Root::Query(_) => "it is a query, whose rows need a snapshot",
        _ => "it is not an INSERT, an UPDATE or a DELETE",
    })
}

pub fn of_commit(error: &BlindError) -> &'static str {
    match error {
        BlindError::Round(..) => "one of its transaction's statements failed",
        BlindError::Mispredicted => "a row was missing, or already there",
        BlindError::TimedOut => "it waited too long for a lock",
        BlindError::Overtaken => "another had one of its rows after it drew its numbers",
        _ => "it met a rival, or a change to the schema or the shards",
    }
}
