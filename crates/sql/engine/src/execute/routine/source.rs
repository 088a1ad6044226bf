//! One statement of a routine, as the interpreter asks for it to be run.

use binder::{BoundStatement, Environment};
use catalog::Namespace;
use parser::ast::Statement;
use planner::{Plan, Root};
use types::SqlError;

use super::cache::{Planned, Site};
use super::{Demand, Variable};
use crate::execute::Parameters;

/// A statement, and all that it takes to plan it.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    /// `None` for a query that nobody has written.
    pub statement: Option<&'a Statement>,
    pub site: &'a Site,
    pub variables: &'a [Variable],
    /// Is given `statement`, or another to be bound in its place.
    pub bind: &'a Binder<'a>,
    /// A query stops once it has given this many rows.
    pub wanted: usize,
    pub needed: Needed,
}

type Binder<'a> = dyn Fn(Option<&Statement>, &Namespace) -> Result<BoundStatement, SqlError> + 'a;

impl Source<'_> {
    /// The present values of the variables that `planned` reads.
    pub fn parameters_for(&self, planned: &Planned) -> Result<Parameters, SqlError> {
        (planned.variables.iter())
            .map(|(slot, _)| self.variables[*slot].value_in(&planned.plan.plan_context.catalog))
            .collect()
    }
}

/// The environment of a statement which calls these values `$1`, `$2` and so on.
pub(super) fn numbered(variables: &[Variable]) -> Environment {
    Environment {
        types: variables.iter().map(|it| it.ty.clone()).collect(),
        numbered: variables.len(),
        ..Environment::default()
    }
}

/// When a routine needs the values in a statement's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Needed {
    Now,
    Later,
    /// As its cursor is fetched.
    AtFetch,
    /// Likewise if its caller could tell, and otherwise now.
    OnDemand(Demand),
    /// As the cursor of a [FOR loop](super::loop_rows) is fetched. The first fetch, of so many rows, is made now.
    FirstFetch(usize),
    /// Once its cursor [starts](super::Unstarted). For now it is only admitted.
    AfterStart,
    Never,
}

impl Needed {
    /// Whether the values cannot wait for a blind commit. For one that has been [fitted to its plan](Self::for_plan).
    pub(super) fn is_now(self) -> bool {
        matches!(self, Self::Now | Self::FirstFetch(_))
    }

    pub(super) fn is_by_a_cursor(self) -> bool {
        matches!(self, Self::AtFetch | Self::FirstFetch(_))
    }

    pub(super) fn for_plan(self, plan: &Plan) -> Self {
        let only_locks =
            !plan.plan_context.locked.is_empty() && !plan.plan_context.reentry.has_effects;
        let Self::OnDemand(demand) = self else {
            return self;
        };
        match &plan.root {
            _ if demand == Demand::Whole || !plan.plan_context.targets.is_empty() => Self::Later,
            Root::Query(it) if it.has_effects && !only_locks => Self::AtFetch,
            Root::Query(_) if demand == Demand::Unknown => Self::AtFetch,
            _ => Self::Later,
        }
    }

    /// As in PostgreSQL, a query whose WITH writes runs to its end, whatever its caller takes.
    pub(super) fn bound_for(self, plan: &Plan) -> Option<usize> {
        match self {
            Self::OnDemand(Demand::AtMost(rows)) if plan.plan_context.targets.is_empty() => {
                Some(rows)
            }
            _ => None,
        }
    }
}
