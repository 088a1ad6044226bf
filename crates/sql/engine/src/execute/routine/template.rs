//! Runs a client's `SELECT f(..)` among statements that follow [templates](crate::execute::template).
//!
//! A body has no template of its own, since its path depends on its arguments. The usual interpreter
//! walks it, and is polled once. Each statement that it comes to must be planned already, and must do one
//! of these things:
//!
//! - follow its own template;
//! - only lock rows that it names;
//! - be an expression that [is at hand](planner::is_at_hand);
//! - be a lone call of another such function.
//!
//! None of those waits or changes the session. So at anything else, such as a notice, a cursor or an
//! error, the call is simply given up, and made again by a slower route.

use std::cell::Cell;
use std::mem;
use std::rc::Rc;

use base::effort::at_once;
use catalog::{Catalog, Oid, Privileges};
use coordinator::{Speculation, WriteSet};
use planner::Plan;
use types::{Expr, RoutineCall, Value};

use super::cache::Planned;
use super::outcome::Outcome;
use super::source::{Needed, Source};
use super::{Invocation, Nest, Rows};
use crate::execute::write::Field;
use crate::execute::{Follower, Parameters, Permitted, Row, Services, Unexpected};
use crate::variables::Variables;
use crate::{CommandTag, Failure, LateRows};

/// How many blocks, branches, loops and calls may be inside one another. The call runs on its thread's
/// own stack, which nothing checks.
const MAX_DEPTH: u32 = 12;

/// What the routines of one such call share.
pub(super) struct Templating {
    /// That of the calling statement's plan, which the commit will confirm.
    pub catalog: Rc<Catalog>,
    /// As in [`Follower`].
    earlier_echoes: usize,
    depth: Cell<u32>,
}

/// Counts towards [`MAX_DEPTH`] until it is dropped.
pub(super) struct Level<'a>(&'a Templating);

impl Templating {
    pub fn descend(&self) -> Result<Level<'_>, Failure> {
        self.depth.update(|depth| depth + 1);
        let level = Level(self);
        match self.depth.get() <= MAX_DEPTH {
            true => Ok(level),
            false => Err(Failure::needs_snapshot()),
        }
    }
}

impl Drop for Level<'_> {
    fn drop(&mut self) {
        self.0.depth.update(|depth| depth - 1);
    }
}

impl Follower<'_> {
    /// Gathers the changes of a statement that is only this call.
    pub fn call(
        self,
        call: &(RoutineCall, Vec<Expr>),
    ) -> Result<(CommandTag, LateRows), Unexpected> {
        let Services {
            executor,
            session_state,
            catalog,
            ..
        } = self.services;
        let invocation = Invocation {
            may_return_late: true,
            ..invocation_of(call, self.services, self.parameters)?
        };
        let templating = Templating {
            catalog: catalog.clone(),
            earlier_echoes: self.earlier_echoes,
            depth: Cell::default(),
        };
        let rounds = self.write_set.rounds();
        let stand_in = WriteSet::placeholder(self.write_set.catalog_epoch());
        let mut speculation = Speculation::from(mem::replace(self.write_set, stand_in));
        let mut nest = Nest {
            may_commit: false,
            templating: Some(&templating),
            ..executor.nest(session_state, &mut speculation)
        };
        let result = at_once(nest.invoke(invocation));
        *self.write_set = speculation.write_set;
        let mut result = result.and_then(Result::ok).ok_or(Unexpected)?;
        // Only a commit would confirm the schema.
        Unexpected::unless(self.write_set.rounds() > rounds)?;
        let rows = match result.late.take() {
            Some(late) => late,
            None => LateRows::of_one(Field::Known(result.into_value())),
        };
        Ok((CommandTag::Select(1), rows))
    }
}

fn invocation_of(
    (call, operands): &(RoutineCall, Vec<Expr>),
    services: Services<'_>,
    parameters: &[Value],
) -> Result<Invocation, Unexpected> {
    let operands = services.row_at_once(operands, &[], parameters)?;
    services.require(Privileges::EXECUTE, Oid(call.oid))?;
    let invocation = Invocation::new((Oid(call.oid), call.collation), operands, services.catalog)?;
    let routine = &invocation.routine;
    let mut clauses = routine.traits.settings.iter();
    let leaves_no_trace = clauses.all(|(name, _)| Variables::clause_leaves_no_trace(name));
    Unexpected::unless(routine.is_volatile() && leaves_no_trace)?;
    Ok(invocation)
}

impl<'a> Nest<'a> {
    /// Guards whatever would parse or plan, or would outlast a call that is given up.
    pub(super) fn refuse_if_templating(&self) -> Result<(), Failure> {
        match self.templating {
            None => Ok(()),
            Some(_) => Err(Failure::needs_snapshot()),
        }
    }

    /// Runs a statement that is more than a pure expression.
    pub(super) async fn follow_template(
        &mut self,
        templating: &'a Templating,
        planned: &Planned,
        source: Source<'_>,
    ) -> Result<Outcome, Unexpected> {
        let (plan, parameters) = (&planned.plan, source.parameters_for(planned)?);
        let needed = source.needed.for_plan(plan);
        Unexpected::unless(!matches!(needed, Needed::AtFetch | Needed::AfterStart))?;
        Unexpected::unless(!plan.meets_a_gate && plan.accepts_at_once(&parameters))?;
        self.refuse_if_out_of_place(planned, source.statement)?;
        let plan = Permitted::blind(plan.clone(), self.session_state)?;
        let services = Services {
            executor: self.executor,
            session_state: self.session_state,
            catalog: &templating.catalog,
            definer: None,
            reader: None,
            is_speculative: false,
            catalog_reads: None,
        };
        if let Some(outputs) = planned.simple.as_ref().filter(|_| planned.is_at_hand) {
            let row = services.row_at_once(outputs, &[], &parameters)?;
            return Ok(outcome(&plan, CommandTag::Select(1), Rows::just(row)));
        }
        if let Some(call) = plan.templated_call() {
            let invocation = invocation_of(call, services, &parameters)?;
            let _level = templating.descend().or(Err(Unexpected))?;
            let result = self.inner().invoke(invocation).await.or(Err(Unexpected))?;
            let rows = Rows::just(vec![result.into_value()]);
            return Ok(outcome(&plan, CommandTag::Select(1), rows));
        }
        if plan.template.is_none() {
            Unexpected::unless(needed == Needed::Never)?;
            return (self.lock_unseen(&plan, &parameters).ok().flatten()).ok_or(Unexpected);
        }
        self.follow_write(templating, (&plan, &parameters), services, needed)
    }

    fn follow_write(
        &mut self,
        templating: &Templating,
        (plan, parameters): (&Permitted, &Parameters),
        services: Services<'_>,
        needed: Needed,
    ) -> Result<Outcome, Unexpected> {
        let write_set = self.txn.write_set_mut().expect("it is a speculation");
        let echoes = write_set.echoes();
        let follower = Follower {
            services,
            parameters,
            write_set,
            earlier_echoes: templating.earlier_echoes,
        };
        let (tag, returned) = follower.follow(plan)?;
        let mut rows = Rows::default();
        if plan.picks.is_some() || write_set.echoes() > echoes {
            Unexpected::unless(!needed.is_now())?;
            rows.late = Some(returned);
        } else {
            for fields in returned.0 {
                let row: Option<Row> = fields.iter().map(|it| it.known().cloned()).collect();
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
