//! Tells which blind statements can follow a *template*: a fixed list of writes, each of which makes
//! its keys and rows from the parameters, and from what earlier ones return.
//!
//! A blind transaction bets that every write finds its rows. On that bet `EXISTS (SELECT FROM w)` is
//! true of any write `w` of the statement's WITH, so it only says which write comes first.

use binder::algebra::SubqueryKind;
use types::{Expr, Operation, RoutineCall, Service, Value};

use crate::expr::conjuncts;
use crate::{
    CommonBody, Given, Insert, Method, Mutate, Node, Operator, Picks, Plan, PlanContext, Root,
    Write,
};

/// A statement with more writes, or more rows in one, gains little from a template.
const MAX_WRITES: usize = 16;
const MAX_LISTED_ROWS: usize = 32;
/// A template is followed on its thread's own stack, so its expressions must be shallow.
const MAX_EXPRESSION_BYTES: usize = 4 << 10;

pub struct Template {
    /// In the order in which the executor would run them.
    pub writes: Vec<WritePlace>,
    /// The common tables that are read or shown. Each must have one row.
    pub read: Vec<usize>,
}

/// Where one of a statement's writes is in its plan.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WritePlace {
    Root,
    CommonTable(usize),
}

impl WritePlace {
    pub fn write_in(self, plan: &Plan) -> Option<&Write> {
        match (self, &plan.root) {
            (Self::Root, Root::Write(write)) => Some(write),
            (Self::Root, _) => None,
            (Self::CommonTable(index), _) => match &plan.plan_context.common_tables[index].body {
                CommonBody::Write(write) => Some(write),
                CommonBody::Query(_) => None,
            },
        }
    }
}

impl Template {
    pub(crate) fn of(plan: &Plan) -> Option<Self> {
        let common_tables = 0..plan.plan_context.common_tables.len();
        (plan.is_blind && common_tables.len() < MAX_WRITES).then_some(())?;
        // A routine may run for any time, so it needs a statement that can be paused and cancelled.
        let calls = plan.plan_context.reentry.happens
            || plan.written.iter().any(|it| it.computes_by_routines());
        (!calls).then_some(())?;
        let mut template = Self {
            writes: Vec::new(),
            read: Vec::new(),
        };
        match &plan.picks {
            Some(Picks { tables, .. }) => {
                (tables.iter()).try_for_each(|&index| template.add_read(index, plan))?
            }
            None => template.add(WritePlace::Root, plan)?,
        }
        for unread in common_tables.rev() {
            template.add(WritePlace::CommonTable(unread), plan)?;
        }
        Some(template)
    }

    /// Adds a write, after those that it depends on.
    fn add(&mut self, place: WritePlace, plan: &Plan) -> Option<()> {
        if self.writes.contains(&place) {
            return Some(());
        }
        let (write, plan_context) = (place.write_in(plan)?, &*plan.plan_context);
        needs_only_parameters(write, plan_context).then_some(())?;
        if let Some(guard) = write.blind_mutation().and_then(|it| it.guard.as_ref()) {
            self.add_tested(guard, plan)?;
        }
        if let Some(source) = write.blind_source() {
            self.add_source(source, plan)?;
        }
        self.writes.push(place);
        Some(())
    }

    fn add_read(&mut self, index: usize, plan: &Plan) -> Option<()> {
        self.read.push(index);
        self.add(WritePlace::CommonTable(index), plan)
    }

    /// Adds the writes of which `condition` only asks whether they have rows.
    fn add_tested(&mut self, condition: &Expr, plan: &Plan) -> Option<()> {
        conjuncts(condition).into_iter().try_for_each(|test| {
            let index = common_table_tested_by(test, &plan.plan_context)?;
            self.add(WritePlace::CommonTable(index), plan)
        })
    }

    /// Adds the writes from which `node` makes its rows.
    fn add_source(&mut self, node: &Node, plan: &Plan) -> Option<()> {
        match &node.operator {
            Operator::Values(it) if it.rows.len() <= MAX_LISTED_ROWS => {
                it.rows.iter().flatten().all(is_at_hand).then_some(())
            }
            Operator::CommonRows(it) if it.arguments.is_empty() => self.add_read(it.index, plan),
            Operator::Project(it) if it.outputs.iter().all(is_at_hand) => {
                self.add_source(&it.input, plan)
            }
            Operator::Filter(it) => {
                self.add_source(&it.input, plan)?;
                self.add_tested(&it.condition, plan)
            }
            _ => None,
        }
    }
}

impl Plan {
    /// Its call, if it is only `SELECT f(..)` of a function that may write. That has no template of its
    /// own, but each statement of the function may follow one.
    pub fn templated_call(&self) -> Option<&(RoutineCall, Vec<Expr>)> {
        let call = self.lone_call.as_ref().filter(|_| self.is_blind)?;
        call.1.iter().all(is_at_hand).then_some(call)
    }

    /// Whether these parameters are seen to suit their domains, with no routine or query run for that.
    pub fn accepts_at_once(&self, parameters: &[Value]) -> bool {
        (self.input_checks.iter()).all(|it| it.is_pure() && it.evaluate_alone(parameters).is_ok())
    }
}

impl Write {
    /// In a blind transaction, the query for each of whose rows it inserts or changes one.
    pub fn blind_source(&self) -> Option<&Node> {
        match &self.method {
            Method::Insert(Insert {
                given: Given::Found(query),
                ..
            }) => Some(query),
            Method::Rewrite(_) => self.blind_method.as_ref()?.joined.as_ref(),
            _ => None,
        }
    }
}

fn needs_only_parameters(write: &Write, plan_context: &PlanContext) -> bool {
    let is_self_contained = |it: &Mutate| it.hoisted.iter().all(|(_, expr)| is_at_hand(expr));
    let is_method_fit = match &write.method {
        Method::Insert(Insert {
            given,
            completion,
            upsert: _,
        }) => {
            let rows = match given {
                Given::Listed(rows) => &rows[..],
                Given::Found(_) => &[],
            };
            let checks = write.stores().flat_map(|it| &it.table.row_rules.checks);
            let mut exprs = rows.iter().chain(completion).flatten();
            let mut updates = write.blind_method.iter().map(|it| &it.mutate);
            (rows.len() == 1 || rows.len() <= MAX_LISTED_ROWS && !plan_context.goes_row_by_row)
                && exprs.all(is_at_hand_once_drawn)
                && checks.map(|it| &it.condition).all(is_at_hand)
                && updates.all(|it| it.guard.is_none() && is_self_contained(it))
        }
        _ if let Some(mutate) = write.blind_mutation() => is_self_contained(mutate),
        Method::Rewrite(_) => (write.blind_method.as_ref())
            .is_some_and(|it| it.mutate.guard.is_none() && is_self_contained(&it.mutate)),
        _ => false,
    };
    is_method_fit
        && !(write.overlap.is_read || write.overlap.is_locked)
        && write.returning.iter().flat_map(|it| &**it).all(is_at_hand)
}

/// Whether `expr` waits for nothing, changes nothing, and is the same before any lock as after it.
pub fn is_at_hand(expr: &Expr) -> bool {
    use Service::{Database, Now, Random, RandomUuid, RowKey, SessionUser, TimeZone, User};
    let is_remote = |operation| match operation {
        Operation::Service(
            Database | Now | Random | RandomUuid | RowKey | SessionUser | TimeZone | User,
        ) => false,
        Operation::Service(_) | Operation::Subquery(_) | Operation::Once(_) => true,
        _ => false,
    };
    expr.size_bytes() <= MAX_EXPRESSION_BYTES && !expr.contains(&is_remote)
}

/// The same, but for the numbers that it takes from sequences that it names.
fn is_at_hand_once_drawn(expr: &Expr) -> bool {
    let Expr::Apply(operation, operands) = expr else {
        return is_at_hand(expr);
    };
    match operation {
        _ if expr.size_bytes() > MAX_EXPRESSION_BYTES => false,
        Operation::Service(Service::NextValue) => {
            operands.iter().all(|it| matches!(it, Expr::Constant(_)))
        }
        Operation::Service(_) | Operation::Subquery(_) | Operation::Once(_) => is_at_hand(expr),
        _ => operands.iter().all(is_at_hand_once_drawn),
    }
}

/// The common table of which `condition` only asks whether it has a row.
fn common_table_tested_by(condition: &Expr, plan_context: &PlanContext) -> Option<usize> {
    let Expr::Apply(Operation::Subquery(index), operands) = condition else {
        return None;
    };
    let subquery = &plan_context.subqueries[*index];
    (subquery.kind == SubqueryKind::Exists && operands.is_empty()).then_some(())?;
    common_table_shown_by(&subquery.node)
}

fn common_table_shown_by(node: &Node) -> Option<usize> {
    match &node.operator {
        Operator::CommonRows(rows) if rows.arguments.is_empty() && rows.columns.is_empty() => {
            Some(rows.index)
        }
        Operator::Project(it) if it.outputs.iter().all(|it| matches!(it, Expr::Constant(_))) => {
            common_table_shown_by(&it.input)
        }
        _ => None,
    }
}
