//! Runs a client's `SELECT f(..)` among statements that follow [templates](crate::execute::template).
//!
//! The body has no template of its own. The usual interpreter walks it, and is polled once. Each
//! statement that it comes to must be planned already, and must follow its own template, only lock
//! rows, or be an expression that is at hand. None of those waits or changes the session, so at
//! anything else the call is simply given up, and made again in the plain way.

use std::cell::Cell;
use std::rc::Rc;

use catalog::{Catalog, Oid, Privileges};
use futures_util::FutureExt as _;
use planner::Plan;
use types::{Expr, RoutineCall};

use super::blind::Needed;
use super::cache::Planned;
use super::nested::Outcome;
use super::{Invocation, Nest, Rows};
use crate::catalog::uses_temporary;
use crate::engine::meets_a_gate;
use crate::execute::write::Field;
use crate::execute::{Follower, Parameters, Row, Services, Unexpected};
use crate::variables::Variables;
use crate::{CommandTag, Failure, LateRows, SessionState};

/// How many blocks, branches and rounds of a loop a call may enter. It runs on its thread's own stack.
const MAX_BLOCKS: u32 = 32;

/// What a session keeps while such a call runs.
pub(super) struct Templating {
    /// That of the calling statement's plan, which the commit will confirm.
    pub catalog: Rc<Catalog>,
    earlier_echoes: usize,
    blocks: Cell<u32>,
}

impl Templating {
    pub fn enter_block(&self) -> Result<(), Failure> {
        self.blocks.update(|it| it + 1);
        ((self.blocks.get() <= MAX_BLOCKS).then_some(())).ok_or_else(Failure::needs_snapshot)
    }
}

/// Puts the session back, however the call ends. The variables are kept if the routine sets any.
struct Visit<'a>(&'a SessionState, Option<Variables>);

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        self.0.calls.set_templating(None);
        (self.1.iter()).for_each(|before| self.0.variables.become_again(before));
    }
}

impl Follower<'_> {
    pub fn call(
        self,
        (call, operands): &(RoutineCall, Vec<Expr>),
    ) -> Result<(CommandTag, LateRows), Unexpected> {
        let Services {
            executor,
            session_state,
            catalog,
            ..
        } = self.services;
        let operands = (self.services).row_at_once(operands, &[], self.parameters)?;
        self.services.require(Privileges::EXECUTE, Oid(call.oid))?;
        let invocation = Invocation {
            may_return_late: true,
            ..Invocation::new(Oid(call.oid), operands, catalog)?
        };
        Unexpected::unless(invocation.routine.is_volatile())?;
        let traits = &invocation.routine.traits;
        let sets = traits.is_security_definer || !traits.settings.is_empty();
        let sets = sets && !base::planted!("keep-the-role-of-a-call-given-up");
        let _visit = Visit(session_state, sets.then(|| session_state.variables.clone()));
        session_state.calls.set_templating(Some(Templating {
            catalog: catalog.clone(),
            earlier_echoes: self.earlier_echoes,
            blocks: Cell::default(),
        }));
        let rounds = self.blind.rounds();
        let result = executor.coordinator.speculate_on(self.blind, |txn| {
            let mut nest = Nest {
                may_commit: false,
                ..executor.nest(session_state, txn)
            };
            nest.invoke(invocation).now_or_never()?.ok()
        });
        // Only a commit would confirm the schema.
        let mut result = (result.filter(|_| self.blind.rounds() > rounds)).ok_or(Unexpected)?;
        let rows = (result.late.take())
            .unwrap_or_else(|| LateRows::of_one(Field::Known(result.into_value())));
        Ok((CommandTag::Select(1), rows))
    }
}

impl Nest<'_> {
    pub(super) fn follow_template(
        &mut self,
        templating: &Templating,
        (planned, parameters): (&Planned, &Parameters),
        needed: Needed,
    ) -> Result<Outcome, Unexpected> {
        let plan = &planned.plan;
        let is_temporary =
            self.session_state.draft.borrow().has_temporary() && uses_temporary(plan);
        Unexpected::unless(needed != Needed::AtFetch && !meets_a_gate(plan) && !is_temporary)?;
        self.session_state.authorize_blind(&plan.permit)?;
        let services = Services {
            executor: self.executor,
            session_state: self.session_state,
            catalog: &templating.catalog,
            definer: None,
            reader: None,
        };
        if let Some(outputs) = planned.simple.as_ref().filter(|_| planned.is_at_hand) {
            let rows = Rows::just(services.row_at_once(outputs, &[], parameters)?);
            return Ok(outcome(plan, CommandTag::Select(1), rows));
        }
        let Some(template) = &plan.template else {
            Unexpected::unless(needed == Needed::Never)?;
            return (self.lock_unseen(plan, parameters).ok().flatten()).ok_or(Unexpected);
        };
        let blind = self.txn.gathered_mut().expect("it is speculative");
        let echoes = blind.echoes();
        let follower = Follower {
            services,
            parameters,
            blind,
            earlier_echoes: templating.earlier_echoes,
        };
        let (tag, given) = follower.follow(plan, template)?;
        let mut rows = Rows::default();
        if plan.picks.is_some() || blind.echoes() > echoes {
            Unexpected::unless(needed != Needed::Now)?;
            rows.late = Some(given);
        } else {
            for row in given.0 {
                let row: Option<Row> = row.iter().map(|it| it.known().cloned()).collect();
                rows.push(row.ok_or(Unexpected)?, self.executor, self.session_state)?;
            }
        }
        Ok(outcome(plan, tag, rows))
    }
}

fn outcome(plan: &Plan, tag: CommandTag, rows: Rows) -> Outcome {
    Outcome {
        description: plan.description.clone(),
        rows,
        tag,
        unread: None,
    }
}
