//! Evaluates a routine's expressions that need nothing but its variables.
//!
//! In PL/pgSQL every expression is a query, as `SELECT total + 1` is. Most read no table, call no
//! routine and need no privilege. No step of the statement runner would do anything for those, so they
//! are evaluated on the spot, as PostgreSQL's "simple expressions" are.

use types::{Expr, Operation, SqlError, Value};

use super::cache::Planned;
use super::outcome::Outcome;
use super::source::{Needed, Source};
use super::{Nest, Rows};
use crate::execute::Row;
use crate::{CommandTag, Failure};

/// The statement's outcome, or `None` if it must be run in full.
pub(super) fn evaluate(planned: &Planned, source: Source<'_>) -> Result<Option<Outcome>, Failure> {
    if (planned.variables.iter()).any(|(slot, _)| source.variables[*slot].late.is_some())
        && let outcome = pass_on_late(planned, source)
        && (outcome.is_some() || !base::planted!("use-a-late-value-early"))
    {
        return outcome.map(Some).ok_or_else(Failure::needs_snapshot);
    }
    let is_wanted_now = !matches!(source.needed, Needed::AtFetch | Needed::AfterStart);
    let Some(outputs) = pure_outputs(planned).filter(|_| is_wanted_now) else {
        return Ok(None);
    };
    let (mut row, parameters) = (Row::new(), source.parameters_for(planned)?);
    match Expr::evaluate_each(outputs, &Row::new(), &parameters, &mut row) {
        // The last holder of a lock may have added the label, which only a full run can tell.
        Err(error) if planned.plan.plan_context.labels.may_explain(&error) => Ok(None),
        Err(error) => Err(error.into()),
        Ok(()) => Ok(Some(Outcome {
            description: planned.plan.description.clone(),
            rows: Rows::just(row),
            tag: CommandTag::Select(1),
            unread: None,
        })),
    }
}

impl Nest<'_> {
    /// The element, if `source` is a pure expression that adds one to the array in `slot`.
    pub(super) async fn appended(
        &self,
        source: Source<'_>,
        slot: usize,
    ) -> Result<Option<Value>, SqlError> {
        // A failure to plan is met again when it is run.
        if let Ok(planned) = self.plan(source).await
            && let Some([Expr::Apply(Operation::Function(function, ty), operands)]) =
                pure_outputs(&planned)
            && let [Expr::Parameter(array), element] = &operands[..]
            && function.appends_an_element()
            && planned.variables.get(*array).is_some_and(|it| it.0 == slot)
            && source.variables[slot].ty == (*ty).into()
            && (planned.variables.iter()).all(|it| source.variables[it.0].late.is_none())
        {
            return element
                .evaluate_alone(&source.parameters_for(&planned)?)
                .map(Some);
        }
        Ok(None)
    }
}

/// The outputs of a query that needs nothing but its variables.
fn pure_outputs(planned: &Planned) -> Option<&[Expr]> {
    let is_inert = !planned.touches_data
        && planned.plan.permit.needs().uses.is_empty()
        && planned.plan.input_checks.iter().all(Expr::is_pure);
    (planned.simple.as_deref()).filter(|it| is_inert && it.iter().all(Expr::is_pure))
}

/// The outcome of a query that reads a late value, if it only hands that on to one who can wait.
fn pass_on_late(planned: &Planned, source: Source<'_>) -> Option<Outcome> {
    let (Some([Expr::Parameter(only)]), Needed::Later) = (planned.simple.as_deref(), source.needed)
    else {
        return None;
    };
    let late = source.variables[planned.variables[*only].0].late.clone()?;
    let mut rows = Rows::default();
    rows.late = Some(crate::LateRows::of_one(*late));
    Some(Outcome {
        description: planned.plan.description.clone(),
        rows,
        tag: CommandTag::Select(1),
        unread: None,
    })
}
