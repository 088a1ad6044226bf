//! Tells when it matters at what moment an expression is evaluated, though it is not volatile.
//!
//! A stable call is usually hoisted out of its rows, or made for a batch of them ahead of their turn.
//! That shows if the session changes between two rows, as here, where `tenant()` reads the setting:
//!
//! ```sql
//! SELECT set_config('app.tenant', name, true), tenant() FROM tenants
//! ```
//!
//! The session is taken to change unless nothing can run between the statement's rows but built-in functions,
//! routines that [make no volatile call](crate::hidden_calls) and [self-contained](crate::self_contained) triggers.
//! Anything may run between the rows of a cursor or a `FOR` loop. Every expression that reads the session is
//! then *timed*: it stays at the coordinator, and is evaluated for one row at a time. As in PostgreSQL, a
//! subquery that is not correlated still runs once, and so does what an index is searched for.

use binder::algebra::{CommonTableBody, Nested, Relation};
use binder::{BoundStatement, Work, Write};
use catalog::{Catalog, Oid, Stability, TriggerTiming};
use types::{Expr, Operation, Service};

use crate::expr::never_fails;
use crate::hidden_calls::{calls_in, may_call_volatile};
use crate::self_contained::is_self_contained;

#[derive(Clone, Copy, Default)]
pub struct Timing {
    /// True if the statement reads the session, and that may change between its rows.
    pub session_may_change: bool,
    /// True if whatever may fail is timed too. See [`binder::BetweenRows::defers_errors`].
    pub defers_errors: bool,
    /// True if it is the query of a cursor or of a loop.
    is_fetched: bool,
}

impl Timing {
    pub(crate) fn of(statement: &mut BoundStatement, catalog: &Catalog) -> Self {
        let between_rows = statement.between_rows;
        let mut timing = Self {
            session_may_change: false,
            defers_errors: between_rows.is_some_and(|it| it.defers_errors),
            is_fetched: between_rows.is_some() || matches!(statement.work, Work::Declare(..)),
        };
        let Calls {
            services,
            after_first_row,
            writes,
        } = Calls::of(statement);
        let reads_session =
            |all: &[Service]| all.iter().any(|it| timing.reads_session(*it, catalog));
        let changes_session = |service: &Service| match service {
            Service::Routine(call) => may_call_volatile(Oid(call.oid), catalog),
            other => *other == Service::SetVariable,
        };
        timing.session_may_change = timing.is_fetched
            && reads_session(&services[..after_first_row])
            || reads_session(&services)
                && (services.iter().any(changes_session)
                    || writes.iter().any(|it| runs_code_between_rows(it, catalog)));
        timing
    }

    /// Whether the answer of `service` may depend on a setting, the current role or the session's sequences.
    fn reads_session(self, service: Service, catalog: &Catalog) -> bool {
        match service {
            Service::Variable | Service::ChangingVariable | Service::TimeZone => true,
            Service::User | Service::SessionUser | Service::Reference(_) | Service::Catalog(_) => {
                true
            }
            Service::Routine(call) => {
                match catalog.routine(Oid(call.oid)).map(|it| it.traits.stability) {
                    Some(Stability::Stable) => true,
                    Some(Stability::Immutable) => {
                        self.is_fetched && may_call_volatile(Oid(call.oid), catalog)
                    }
                    _ => false,
                }
            }
            _ => false,
        }
    }

    /// Whether any expression can be timed.
    pub(crate) fn applies(self) -> bool {
        self.session_may_change || self.defers_errors
    }

    /// Whether `expr` is timed.
    pub(crate) fn applies_to(self, expr: &Expr, catalog: &Catalog) -> bool {
        self.session_may_change && expr.contains(&|it| self.sees_changes(it, catalog))
            || self.defers_errors && !never_fails(expr)
    }

    /// Whether `operation` reads a session that may change between rows.
    pub(crate) fn sees_changes(self, operation: Operation, catalog: &Catalog) -> bool {
        self.session_may_change
            && matches!(operation, Operation::Service(it) if self.reads_session(it, catalog))
    }

    /// Has each correlated subquery that sees such changes run for each outer row, and never as a join.
    pub(crate) fn mark_subqueries(self, nested: &mut Nested, catalog: &Catalog) {
        let mut has_marked = self.session_may_change;
        while std::mem::take(&mut has_marked) {
            let all = nested.subqueries.iter();
            let runs_each_time =
                Vec::from_iter(all.map(|it| it.has_effects && !it.slots.is_empty()));
            let unmarked = nested.subqueries.iter_mut();
            for subquery in unmarked.filter(|it| !it.has_effects && !it.slots.is_empty()) {
                each_operation(vec![&mut subquery.relation], Vec::new(), |operation| {
                    subquery.has_effects |= self.sees_changes(operation, catalog)
                        || matches!(operation, Operation::Subquery(index) if runs_each_time[index]);
                });
                has_marked |= subquery.has_effects;
            }
        }
    }
}

/// What one statement calls directly.
struct Calls<'s> {
    services: Vec<Service>,
    /// How many of the first `services` it may call after it has given a row.
    after_first_row: usize,
    writes: Vec<&'s Write>,
}

impl<'s> Calls<'s> {
    fn of(statement: &'s mut BoundStatement) -> Self {
        let (mut queries, mut writes, mut top) = (Vec::new(), Vec::new(), None);
        match &mut statement.work {
            Work::Write(write) => writes.push(write),
            other => top = other.relation_mut(),
        }
        let subqueries = statement.nested.subqueries.iter_mut();
        queries.extend(subqueries.map(|it| &mut it.relation));
        for table in &mut statement.nested.common_tables {
            match &mut table.body {
                CommonTableBody::Query(query) => queries.push(query),
                CommonTableBody::Write(write) => writes.push(write),
            }
        }
        let (mut services, mut seen) = (Vec::new(), base::HashSet::default());
        let mut note = |queries: Vec<&mut Relation>, exprs: Vec<&mut Expr>| {
            each_operation(queries, exprs, |operation| match operation {
                Operation::Service(service) if seen.insert(service) => services.push(service),
                _ => {}
            });
            services.len()
        };
        for write in &mut writes {
            note(Vec::new(), write.exprs_mut());
            note(vec![write.source_mut()], Vec::new());
        }
        // An aggregate at the top of a query takes in all of its input before it gives a row.
        while let Some(relation) = top.take_if(|it| !matches!(it, Relation::Aggregate { .. })) {
            note(Vec::new(), relation.exprs_mut());
            let mut inputs = relation.inputs_mut();
            match inputs.len() {
                1 => top = inputs.pop(),
                _ => queries.extend(inputs),
            }
        }
        let after_first_row = note(queries, Vec::new());
        note(Vec::from_iter(top), Vec::new());
        Self {
            services,
            after_first_row,
            writes: Vec::from_iter(writes.into_iter().map(|it| &*it)),
        }
    }
}

/// Whether a trigger or a check that could change the session may run before the last row of `write`.
fn runs_code_between_rows(write: &Write, catalog: &Catalog) -> bool {
    catalog
        .with_descendants(&write.table)
        .into_iter()
        .any(|table| {
            let mut early = (table.triggers.iter()).filter(|it| it.timing != TriggerTiming::After);
            let checks = table.row_rules.checks.iter().map(|it| &it.condition);
            let conditions = table.triggers.iter().flat_map(|it| &it.condition);
            early.any(|it| !is_self_contained(it.function, catalog))
                || checks.chain(conditions).any(|condition| {
                    condition.contains(&|it| it == Operation::Service(Service::SetVariable))
                        || (calls_in([condition]).iter()).any(|it| may_call_volatile(*it, catalog))
                })
        })
}

/// Visits the operations of `exprs`, and those of `relations` at any depth, but not those of subqueries.
fn each_operation(
    mut relations: Vec<&mut Relation>,
    exprs: Vec<&mut Expr>,
    mut visit: impl FnMut(Operation),
) {
    let mut visit_all = |exprs: Vec<&mut Expr>| {
        let mut unseen = Vec::from_iter(exprs.into_iter().map(|it| &*it));
        while let Some(expr) = unseen.pop() {
            if let Expr::Apply(operation, operands) = expr {
                visit(*operation);
                unseen.extend(operands);
            }
        }
    };
    visit_all(exprs);
    while let Some(relation) = relations.pop() {
        visit_all(relation.exprs_mut());
        relations.extend(relation.inputs_mut());
    }
}
