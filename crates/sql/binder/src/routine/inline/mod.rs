//! Replaces calls of simple SQL functions with their bodies, where PostgreSQL does.
//!
//! | the body | a call becomes |
//! |---|---|
//! | `SELECT expression`, with no subquery | [that expression](scalar), with the arguments in it |
//! | a query, if the function returns a set and is not volatile | in `FROM`, [that query](set), which the caller's conditions then reach |
//!
//! This is more than a matter of speed. An inlined argument is evaluated only if the body comes to it, so
//! `choose(n > 0, total / n, 0)` works only if `choose` is inlined. And an argument that is not inlined
//! must be evaluated, and held to its domain, whatever the body does.
//!
//! This runs on a statement that has been bound, and binds each body just as a call would. A body that
//! cannot be bound, or that the role may not run, is left as a call. So it fails only if it is reached.

mod scalar;
mod set;

use std::mem;
use std::rc::Rc;

use base::HashMap;
use catalog::{
    Body, Extent, Namespace, Need, Needs, Oid, Permit, Privileges, Routine, RoutineKind, Use,
};
use parser::ast::{QueryBody, Statement};
use types::{Expr, OnceId, Operation, RoutineCall, Type, Value, Volatility};

use super::{ValueType, bind_in_body, read_templates, settle};
use crate::algebra::{CommonTableBody, Relation, Subquery};
use crate::query::{each_operator, mark_repeated_choices};
use crate::{BoundStatement, ResultColumn, TimeLiterals, Work};

/// How many queries may take the place of calls in one statement, counting those that other bodies call.
const MAX_QUERIES: usize = 64;
/// Functions that each call the next twice would double a statement at each level. So it may grow by this
/// many nodes, and by [`GROWTH_FOR_A_NODE`] for each that its own expressions have.
const MAX_GROWTH: usize = 50_000;
const GROWTH_FOR_A_NODE: usize = 16;

/// `statement` must have been bound under `names`. Unless it `takes_queries`, only expressions are inlined.
pub fn inline_calls(
    statement: BoundStatement,
    names: &Namespace,
    takes_queries: bool,
) -> BoundStatement {
    let mut budget = Budget {
        callers: Vec::new(),
        queries_left: if takes_queries { MAX_QUERIES } else { 0 },
        nodes_left: MAX_GROWTH,
        last_once_id: u32::MAX,
    };
    inline_within(statement, names, &mut budget)
}

struct Budget {
    /// The functions whose bodies are being inlined, outermost first. A recursive call stays a call.
    callers: Vec<Oid>,
    queries_left: usize,
    nodes_left: usize,
    /// The binder counts its ids up from 0, and these count down.
    last_once_id: u32,
}

impl Budget {
    fn once_id(&mut self) -> OnceId {
        self.last_once_id -= 1;
        OnceId(self.last_once_id)
    }
}

/// Inlines the calls of one statement.
struct Inliner<'a> {
    names: &'a Namespace,
    budget: &'a mut Budget,
    /// What the statement needs, with the bodies that it has taken in so far.
    needs: Needs,
    /// The statement's subqueries come first. One that is being rewritten is `None` meanwhile.
    subqueries: Vec<Option<Subquery>>,
    /// How many of the parameters are the client's, and so can be read inside any subquery.
    clients_parameters: usize,
    /// The number of the next new slot.
    slots: usize,
    /// The functions that its tables' indexes call. Only a call of such a function can match its index.
    indexed: Vec<Oid>,
    /// The bodies that have been bound so far, for each list of a function's types. `None` is not to be inlined.
    expressions: HashMap<RoutineCall, Vec<scalar::Known>>,
    has_inlined: bool,
}

/// The types of one call, with every polymorphic type settled.
#[derive(Clone, PartialEq)]
struct CallTypes {
    inputs: Vec<ValueType>,
    outputs: Vec<ValueType>,
    returns: ValueType,
}

/// A function's one query, bound.
struct BoundBody {
    query: Relation,
    columns: Vec<ResultColumn>,
    /// Whether its text is a `SELECT` with no `FROM`.
    is_from_nothing: bool,
    /// The rest of it. Its work has been moved to `query`.
    statement: BoundStatement,
}

fn inline_within(
    mut statement: BoundStatement,
    names: &Namespace,
    budget: &mut Budget,
) -> BoundStatement {
    let needs = statement.permit.needs();
    let calls_sql = |need: &Need| match need.what {
        Use::Object(oid, Privileges::EXECUTE, _) => {
            names.catalog.routine(oid).is_some_and(is_plain)
        }
        _ => false,
    };
    if !needs.uses.iter().any(calls_sql) {
        return statement;
    }
    let tables = needs.objects().filter_map(|oid| names.catalog.table(oid));
    let indexed = tables.flat_map(|table| names.catalog.routines_run_by_write(table, None));
    let (indexed, needs) = (Vec::from_iter(indexed), needs.clone());
    let subqueries = mem::take(&mut statement.nested.subqueries);
    let mut inliner = Inliner {
        names,
        budget,
        needs,
        subqueries: subqueries.into_iter().map(Some).collect(),
        clients_parameters: statement.description.parameters.len(),
        slots: statement.slots,
        indexed,
        expressions: HashMap::default(),
        has_inlined: false,
    };
    inliner.rewrite(&mut statement);
    statement.nested.subqueries = inliner.subqueries.into_iter().flatten().collect();
    if inliner.has_inlined {
        let (needs, catalog) = (inliner.needs, names.catalog.clone());
        statement.slots = inliner.slots;
        statement.unsuited_indexes = crate::indexed::unsuited_indexes(needs.objects(), names);
        statement.permit = Permit::new(names.actor, needs, catalog).into();
        let mut roots = Vec::from_iter(statement.work.relation_mut());
        mark_repeated_choices(&mut roots, &mut statement.nested);
    }
    statement
}

/// Visits the relations and then the expressions of a statement, but for those of its subqueries.
fn each_part(
    statement: &mut BoundStatement,
    visit_relation: &mut dyn FnMut(&mut Relation),
    visit_expr: &mut dyn FnMut(&mut Expr),
) {
    let (mut queries, mut writes) = (Vec::new(), Vec::new());
    match &mut statement.work {
        Work::Write(write) => writes.push(write),
        other => queries.extend(other.relation_mut()),
    }
    for table in &mut statement.nested.common_tables {
        match &mut table.body {
            CommonTableBody::Query(query) => queries.push(query),
            CommonTableBody::Write(write) => writes.push(write),
        }
    }
    for write in writes {
        write.exprs_mut().into_iter().for_each(&mut *visit_expr);
        queries.push(write.source_mut());
    }
    for query in queries {
        each_expr(query, visit_expr);
        visit_relation(query);
    }
}

fn each_expr(relation: &mut Relation, visit: &mut dyn FnMut(&mut Expr)) {
    each_operator(relation, &mut |operator| {
        operator.exprs_mut().into_iter().for_each(&mut *visit);
    });
}

/// Whether it is a function in SQL that runs with its caller's role and settings.
fn is_plain(routine: &Rc<Routine>) -> bool {
    let is_in_sql = matches!(routine.body, Body::Sql(_)) || routine.bindings().is_some();
    is_in_sql
        && routine.kind == RoutineKind::Function
        && !routine.traits.is_security_definer
        && routine.traits.settings.is_empty()
}

fn is_volatile(operation: Operation) -> bool {
    matches!(operation, Operation::Service(it) if it.volatility() == Volatility::Volatile)
}

fn is_unit(relation: &Relation) -> bool {
    matches!(relation, Relation::Values(rows) if *rows == [[]])
}

impl Inliner<'_> {
    fn rewrite(&mut self, statement: &mut BoundStatement) {
        let own = self.subqueries.len();
        each_part(statement, &mut |_| {}, &mut |it| self.rewrite_written(it));
        each_part(statement, &mut |it| self.rewrite_scans(it), &mut |_| {});
        for index in 0..own {
            let mut subquery = self.subqueries[index].take().expect("it is put back");
            each_expr(&mut subquery.relation, &mut |it| self.rewrite_written(it));
            self.rewrite_scans(&mut subquery.relation);
            self.subqueries[index] = Some(subquery);
        }
    }

    fn rewrite_written(&mut self, expr: &mut Expr) {
        if self.budget.callers.is_empty() {
            self.budget.nodes_left += GROWTH_FOR_A_NODE * expr.node_count();
        }
        self.rewrite_expr(expr, 0);
    }

    /// The function that `call` calls, its arguments and its types, unless no call of it could be inlined here.
    fn callee<'e>(
        &self,
        call: RoutineCall,
        operands: &'e [Expr],
    ) -> Option<(Rc<Routine>, &'e [Expr], CallTypes)> {
        let oid = Oid(call.oid);
        let routine = (self.names.catalog.routine(oid)).filter(|it| is_plain(it))?;
        // The right to a call that only a default or a check makes is tested as it is made.
        let what = Use::Object(oid, Privileges::EXECUTE, Extent::Whole);
        (self.needs.uses.contains(&Need { via: None, what })
            && !self.budget.callers.contains(&oid))
        .then_some(())?;
        let (arguments, templates) = operands.split_at_checked(routine.inputs().count())?;
        let constant = |it: &Expr| match it {
            Expr::Constant(value) => Some(value.clone()),
            _ => None,
        };
        let templates: Vec<Value> = templates.iter().map(constant).collect::<Option<_>>()?;
        let mut templates = read_templates(&templates);
        let given = routine.is_polymorphic().then(|| templates.next()).flatten();
        let given = Vec::from_iter(given.into_iter().flatten().map(|it| it.1));
        // A column definition list is for a function that returns `record`.
        templates.next().is_none().then_some(())?;
        let known = |it: &catalog::Parameter| {
            let ty = settle(it.ty, routine, &given).ok()?;
            (ty.ty.scalar() != Type::Record).then_some(ty)
        };
        let types = CallTypes {
            inputs: routine.inputs().map(known).collect::<Option<_>>()?,
            outputs: routine.outputs().map(known).collect::<Option<_>>()?,
            returns: settle(routine.returns, routine, &given).ok()?,
        };
        Some((routine.clone(), arguments, types))
    }

    /// The function's body, if it is one query that can run as a part of the statement. `prepare` sees it first.
    fn bind(
        &mut self,
        (routine, call): (&Routine, RoutineCall),
        types: &CallTypes,
        prepare: impl FnOnce(BoundStatement, &mut Budget) -> BoundStatement,
    ) -> Option<BoundBody> {
        let statements = match &routine.body {
            Body::Sql(text) => parser::parse_stored(text),
            Body::Standard { text, .. } => parser::parse_standard_body(text),
            _ => return None,
        };
        let [query @ Statement::Select(select)] = &statements.ok()?[..] else {
            return None;
        };
        let inputs = (types.inputs.clone(), call.collation);
        let bound = bind_in_body(query, routine, inputs, self.names).ok()?;
        let mut statement = prepare(bound, self.budget);
        let suits = statement.permit.check(&self.names.catalog).is_ok()
            && statement.input_checks.is_empty()
            && statement.description.time_literals == TimeLiterals::Absolute;
        let Work::Select(query) = mem::replace(&mut statement.work, Work::Utility) else {
            return None;
        };
        Some(BoundBody {
            query,
            columns: statement.description.columns.take().filter(|_| suits)?,
            is_from_nothing: matches!(&select.body, QueryBody::Select(it) if it.from.is_empty()),
            statement,
        })
    }

    /// Makes the statement rest on all that a body does.
    fn take_in(&mut self, needs: &Needs) {
        self.needs.absorb(needs);
        self.has_inlined = true;
    }
}
