//! Plans a routine's statements, each of which keeps its plans at its own [`Site`](super::cache::Site).
//!
//! A routine's variables are its statements' parameters. A plan is found again only for the same
//! catalog, roles and search path, and only while those variables have the same types. A `record` can
//! change its type from one run to the next.

use std::rc::Rc;

use binder::algebra::Relation;
use binder::{BoundStatement, Work};
use catalog::Catalog;
use parser::ast::Statement;
use types::{Expr, SqlError};

use super::Nest;
use super::cache::Planned;
use super::source::Source;
use crate::Failure;

impl Nest<'_> {
    /// The catalog that the routine's next statement sees, unless its snapshot moves first.
    pub(super) async fn catalog(&self) -> Result<Rc<Catalog>, Failure> {
        if let Some((_, catalog)) = &self.sight {
            return Ok(catalog.clone());
        }
        if let Some(templating) = self.templating {
            return Ok(templating.catalog.clone());
        }
        let draft = self.session_state.draft.borrow().clone();
        self.executor
            .catalogs
            .visible(self.session_state.database_oid, &draft, self.txn)
            .await
    }

    pub(super) async fn plan(&self, source: Source<'_>) -> Result<Rc<Planned>, Failure> {
        let (catalog, outlook) = (self.catalog().await?, self.session_state.outlook());
        let trigger = self
            .firing
            .filter(|it| it.transition_tables.is_some())
            .map(|it| it.trigger);
        let is_confined = self.session_state.calls.are_confined();
        let suits = |it: &Planned| {
            it.outlook == outlook
                && it.is_confined == is_confined
                && (it.trigger, it.collation) == (trigger, self.collation)
                && it
                    .variables
                    .iter()
                    .all(|(slot, ty)| source.variables[*slot].ty == *ty)
        };
        if let Some(planned) = source.site.find(&catalog, suits) {
            return Ok(planned);
        }
        self.refuse_if_templating()?;
        let (planned, bytes) = base::effort::memory::growth_of(|| {
            let names = self.session_state.names_in(catalog.clone());
            let mut bound = (source.bind)(source.statement, &names)?;
            bound.gives_first_row = source.wanted == 1;
            // The calls of an aggregate, a conversion or an index's function are made with other rights.
            if source.statement.is_some() && !is_confined {
                bound = binder::inline_calls(bound, &names, !outlook.is_audited);
            }
            let found = bound.permit.needs().resolved.keys().copied();
            self.executor
                .check_reach(found, &catalog, self.session_state)?;
            let variables = bound
                .variables
                .iter()
                .map(|it| (*it, source.variables[*it].ty.clone()))
                .collect();
            let simple = simple_outputs(&bound);
            let plan = planner::plan(bound, &catalog)?;
            let is_inert = simple.is_some()
                && !plan.plan_context.reentry.happens
                && !plan.plan_context.reads_definitions
                && !plan.plan_context.takes_explicit_locks;
            let touches_data = !is_inert || matches!(source.statement, Some(Statement::Call(_)));
            Ok::<_, SqlError>(Rc::new(Planned {
                plan: plan.into(),
                outlook,
                trigger,
                is_confined,
                collation: self.collation,
                variables,
                is_at_hand: !touches_data && simple.iter().flatten().all(planner::is_at_hand),
                simple,
                touches_data,
            }))
        });
        let (planned, mut charge) = (planned?, self.executor.memory.room_for_plans().charge());
        if charge.try_set(bytes).is_ok() {
            source.site.keep(&planned, charge);
        }
        Ok(planned)
    }
}

/// The outputs of a query that has no FROM, no subquery and no other clause.
fn simple_outputs(bound: &BoundStatement) -> Option<Vec<Expr>> {
    let is_unit = |it: &Relation| matches!(it, Relation::Values(rows) if rows.len() == 1 && rows[0].is_empty());
    let is_alone = bound.nested.subqueries.is_empty()
        && bound.nested.common_tables.is_empty()
        && !bound.is_explained;
    match &bound.work {
        Work::Select(Relation::Project { input, outputs }) if is_alone && is_unit(input) => {
            Some(outputs.clone())
        }
        _ => None,
    }
}
