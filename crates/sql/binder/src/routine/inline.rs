//! Replaces calls of simple SQL functions with their bodies, so that they are planned with their caller.
//!
//! | the body | a call becomes |
//! |---|---|
//! | `SELECT expression` | that expression, which a shard can then evaluate |
//! | any other query, if the function returns one value and is not volatile | a subquery, whose runs for many rows share their round trips |
//! | a query, if the function returns a set and is not volatile | in `FROM`, that query, which the caller's conditions then reach |
//!
//! PostgreSQL does the first and the last. This runs on a statement that has been bound, and binds
//! each body just as a call would. A body that cannot be bound, or that the role may not run, is left as
//! a call. So it fails only if it is reached.

use std::mem;
use std::rc::Rc;

use catalog::{
    Body, Extent, Namespace, Need, Needs, Oid, Permit, Privileges, Routine, RoutineKind,
    RoutineType, Stability, Use,
};
use parser::ast::Statement;
use types::{Expr, Operation, RoutineCall, Service, Type, Value, Volatility};

use super::{ValueType, bind_in_body, fields_of};
use crate::algebra::{CommonTableBody, Limit, Relation, Subquery, SubqueryKind};
use crate::query::{contains, each_operator, mark_repeated_choices, replace};
use crate::{BoundStatement, ResultColumn, TimeLiterals, Work};

/// How many bodies may be bound for one statement, counting those that other bodies call.
const MAX_BODIES: usize = 64;
/// A longer body is left as a call.
const MAX_BODY_BYTES: usize = 8 << 10;
/// An argument with more nodes than this is not copied, and nor is a larger expression put in a call's place.
const MAX_ARGUMENT_NODES: usize = 32;
const MAX_EXPRESSION_NODES: usize = 512;
/// Leaves room for the expression around a call, within what a shard accepts.
const MAX_EXPRESSION_DEPTH: usize = 24;

/// `statement` must have been bound under `names`.
pub fn inline_calls(statement: BoundStatement, names: &Namespace) -> BoundStatement {
    let mut budget = Budget {
        callers: Vec::new(),
        bodies_left: MAX_BODIES,
    };
    inline_within(statement, names, &mut budget)
}

struct Budget {
    /// The functions whose bodies are being inlined, outermost first. A recursive call stays a call.
    callers: Vec<Oid>,
    bodies_left: usize,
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
    /// True if the statement may change a setting between two calls, such as the search path.
    may_change_settings: bool,
    /// True if it reads an index on a function, which only a call of that function can match.
    may_match_an_index: bool,
    has_inlined: bool,
}

/// A function's one query, bound.
struct InlinedBody {
    routine: Rc<Routine>,
    query: Relation,
    columns: Vec<ResultColumn>,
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
    // A cursor's routines are called with the settings and the role of each FETCH.
    if !needs.uses.iter().any(calls_sql) || matches!(statement.work, Work::Declare(..)) {
        return statement;
    }
    let indexes_calls = |oid| {
        names
            .catalog
            .table(oid)
            .is_some_and(|it| it.computes_by_routines())
    };
    let (may_match_an_index, needs) = (needs.objects().any(indexes_calls), needs.clone());
    let changes_settings = |operation: Operation| match operation {
        Operation::Service(Service::Routine(call)) => call.is_volatile,
        other => other == Operation::Service(Service::SetVariable),
    };
    let mut may_change_settings = false;
    let mut survey = |expr: &mut Expr| may_change_settings |= expr.contains(&changes_settings);
    each_part(&mut statement, &mut |_| {}, &mut survey);
    for subquery in &mut statement.nested.subqueries {
        each_expr(&mut subquery.relation, &mut survey);
    }
    let subqueries = mem::take(&mut statement.nested.subqueries);
    let mut inliner = Inliner {
        names,
        budget,
        needs,
        subqueries: subqueries.into_iter().map(Some).collect(),
        clients_parameters: statement.description.parameters.len(),
        slots: statement.slots,
        may_change_settings,
        may_match_an_index,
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
        && !routine.is_polymorphic()
}

fn is_volatile(operation: Operation) -> bool {
    matches!(operation, Operation::Service(it) if it.volatility() == Volatility::Volatile)
}

fn runs_a_query(operation: Operation) -> bool {
    matches!(operation, Operation::Subquery(_)) || operation.routine().is_some()
}

/// Whether nobody can tell how often `argument` is evaluated, even by the time that it takes.
fn may_be_copied(argument: &Expr) -> bool {
    let matters = |it| is_volatile(it) || runs_a_query(it) || Operation::returns_set(it);
    argument.node_count() <= MAX_ARGUMENT_NODES && !argument.contains(&matters)
}

/// Whether `expr` is null whenever this parameter is.
fn is_null_with(expr: &Expr, parameter: usize) -> bool {
    match expr {
        Expr::Apply(operation, operands) if operation.is_strict() => {
            operands.iter().any(|it| is_null_with(it, parameter))
        }
        _ => *expr == Expr::Parameter(parameter),
    }
}

/// `value`, or null without evaluating that if any of the `arguments` is null.
fn unless_null(arguments: Vec<Expr>, value: Expr) -> Expr {
    let is_null = |it| Expr::Apply(Operation::IsNull, vec![it]);
    let mut tests = Vec::from_iter(arguments.into_iter().map(is_null));
    let any = match tests.len() {
        0 => return value,
        1 => tests.remove(0),
        _ => Expr::Apply(Operation::Or, tests),
    };
    Expr::Apply(
        Operation::Case,
        vec![any, Expr::Constant(Value::Null), value],
    )
}

/// Whether a value of this column is returned as `wanted` with no conversion and no check.
fn is_returned_as(column: &ResultColumn, wanted: &ValueType) -> bool {
    column.ty == wanted.ty
        && !column.ty.scalar().is_row()
        && column.ty != Type::Void
        && wanted
            .modifier
            .is_none_or(|it| Some(it) == column.modifier && it.as_domain().is_none())
}

fn value_type(ty: RoutineType) -> Option<ValueType> {
    match ty {
        RoutineType::Plain(ty, modifier) if ty.scalar() != Type::Record => {
            Some(ValueType::new(ty, modifier))
        }
        _ => None,
    }
}

impl Inliner<'_> {
    fn rewrite(&mut self, statement: &mut BoundStatement) {
        let own = self.subqueries.len();
        each_part(statement, &mut |_| {}, &mut |it| self.rewrite_expr(it));
        each_part(statement, &mut |it| self.rewrite_scans(it), &mut |_| {});
        for index in 0..own {
            let mut subquery = self.subqueries[index].take().expect("it is put back");
            each_expr(&mut subquery.relation, &mut |it| self.rewrite_expr(it));
            self.rewrite_scans(&mut subquery.relation);
            self.subqueries[index] = Some(subquery);
        }
    }

    fn rewrite_expr(&mut self, expr: &mut Expr) {
        let Expr::Apply(operation, operands) = expr else {
            return;
        };
        // A domain's checks follow its value, and have a row of their own.
        let written = match operation {
            Operation::Guarded(..) | Operation::EachGuarded => &mut operands[..1],
            _ => &mut operands[..],
        };
        written.iter_mut().for_each(|it| self.rewrite_expr(it));
        if let Some(call) = operation.routine().filter(|it| !it.returns_set)
            && let Some(value) = self.value_of(call, operands)
        {
            *expr = value;
        }
    }

    /// What to evaluate in place of a call that returns one value.
    fn value_of(&mut self, call: RoutineCall, arguments: &[Expr]) -> Option<Expr> {
        let mut body = self.bind(call, arguments)?;
        let (routine, returns) = (body.routine.clone(), value_type(body.routine.returns)?);
        let is_indexed =
            self.may_match_an_index && routine.traits.stability == Stability::Immutable;
        if is_indexed || !matches!(&body.columns[..], [only] if is_returned_as(only, &returns)) {
            return None;
        }
        let mut strict = Vec::from_iter((0..arguments.len()).filter(|_| routine.traits.is_strict));
        let value = match body.expression() {
            Some(expression) => {
                let is_fixed = expression.is_pure() || !self.may_change_settings;
                // A volatile function's queries would each have a snapshot of their own.
                (is_fixed && !(routine.is_volatile() && expression.contains(&runs_a_query)))
                    .then_some(())?;
                let inputs = body.statement.variables.iter().enumerate();
                let felt = Vec::from_iter(inputs.filter(|it| is_null_with(&expression, it.0)));
                strict.retain(|input| felt.iter().all(|it| it.1 != input));
                let (mut value, parameters) = (expression, self.parameters(&body, arguments));
                self.substitute(&mut value, &parameters, &body);
                (value.node_count() <= MAX_EXPRESSION_NODES
                    && value.depth() <= MAX_EXPRESSION_DEPTH)
                    .then_some(value)?
            }
            None if routine.is_volatile() || self.may_change_settings => return None,
            None => self.first_row_of(&mut body, arguments),
        };
        self.take_in(&body);
        let strict = strict.into_iter().map(|it| arguments[it].clone());
        Some(unless_null(strict.collect(), value))
    }

    /// A call of a new subquery, which gives the first row of the body's query.
    fn first_row_of(&mut self, body: &mut InlinedBody, arguments: &[Expr]) -> Expr {
        let first = Limit {
            input: mem::replace(&mut body.query, Relation::unit()),
            offset: None,
            count: Some(Expr::Constant(1.into())),
            ties: None,
            is_repeated: false,
        };
        let subquery = Subquery {
            kind: SubqueryKind::Scalar,
            relation: Relation::Limit(first.into()),
            slots: Vec::new(),
            has_effects: false,
            outer_slots: Vec::new(),
        };
        let parameters = self.parameters(body, arguments);
        self.copy_subquery(subquery, Vec::new(), &parameters, body)
    }

    fn rewrite_scans(&mut self, relation: &mut Relation) {
        // The fields of a row are read by a projection just above its function.
        if let Relation::Project { input, outputs } = relation
            && let Some((query, fields)) = self.rows_of(input, Some(outputs))
        {
            (**input, *outputs) = (query, fields);
        } else if let Some((query, _)) = self.rows_of(relation, None) {
            *relation = query;
        } else {
            (relation.inputs_mut().into_iter()).for_each(|it| self.rewrite_scans(it));
        }
    }

    /// What to read in place of `scan`, if that is a lone call in FROM. A function that returns a
    /// composite type needs the `outputs` that take its rows apart, and returns them rewritten.
    fn rows_of(
        &mut self,
        scan: &Relation,
        outputs: Option<&[Expr]>,
    ) -> Option<(Relation, Vec<Expr>)> {
        let Relation::ProjectSet(scan) = scan else {
            return None;
        };
        let [only] = &scan.calls[..] else {
            return None;
        };
        let Expr::Apply(operation, arguments) = &only.call else {
            return None;
        };
        let call = operation
            .routine()
            .filter(|it| it.returns_set && !it.is_volatile)?;
        let is_composite = matches!(call.returns, Type::Composite(_));
        let is_lone = is_unit(&scan.input) && !only.is_lazy && !scan.ordinality;
        (is_lone && is_composite == outputs.is_some() && !self.may_change_settings).then_some(())?;
        let mut body = self.bind(call, arguments)?;
        let routine = &body.routine;
        let wanted: Vec<_> = match fields_of(&self.names.catalog, call.returns) {
            Some(fields) => fields.into_iter().map(|it| it.1).collect(),
            None if only.width > 1 => routine
                .outputs()
                .map(|it| value_type(it.ty))
                .collect::<Option<_>>()?,
            None => vec![value_type(routine.returns)?],
        };
        let fits = wanted.len() == body.columns.len()
            && (body.columns.iter().zip(&wanted)).all(|(it, wanted)| is_returned_as(it, wanted));
        (fits && !routine.traits.is_strict).then_some(())?;
        let fields = outputs.into_iter().flatten().map(|it| match it {
            Expr::Apply(Operation::Field(place), row) if *row == [Expr::Column(0)] => {
                Some(Expr::Column(*place))
            }
            _ => (!it.reads_columns()).then(|| it.clone()),
        });
        let fields = fields.collect::<Option<_>>()?;
        let mut query = mem::replace(&mut body.query, Relation::unit());
        let parameters = self.parameters(&body, arguments);
        self.move_relation(&mut query, &parameters, &body);
        self.take_in(&body);
        Some((query, fields))
    }

    /// The function's body, if it is one query that can run as a part of the statement.
    fn bind(&mut self, call: RoutineCall, arguments: &[Expr]) -> Option<InlinedBody> {
        let (names, oid) = (self.names, Oid(call.oid));
        let routine = names
            .catalog
            .routine(oid)
            .filter(|it| is_plain(it))?
            .clone();
        // The right to a call that only a default or a check makes is tested as it is made.
        let what = Use::Object(oid, Privileges::EXECUTE, Extent::Whole);
        let may_inline = self.needs.uses.contains(&Need { via: None, what })
            && arguments.len() == routine.inputs().count()
            && arguments.iter().all(may_be_copied)
            && !self.budget.callers.contains(&oid);
        may_inline.then_some(())?;
        self.budget.bodies_left = self.budget.bodies_left.checked_sub(1)?;
        let statements = match &routine.body {
            Body::Sql(text) if text.len() <= MAX_BODY_BYTES => parser::parse_stored(text),
            Body::Standard { text, .. } if text.len() <= MAX_BODY_BYTES => {
                parser::parse_standard_body(text)
            }
            _ => return None,
        };
        let [query @ Statement::Select(_)] = &statements.ok()?[..] else {
            return None;
        };
        let types = routine
            .inputs()
            .map(|it| value_type(it.ty))
            .collect::<Option<_>>()?;
        let bound = bind_in_body(query, &routine, (types, call.collation), names).ok()?;
        self.budget.callers.push(oid);
        let mut statement = inline_within(bound, names, self.budget);
        self.budget.callers.pop();
        let stands_apart = |it: &Relation| {
            matches!(
                it,
                Relation::Lock(_) | Relation::CommonTable { .. } | Relation::Recursive(_)
            )
        };
        let writes =
            |it: &crate::algebra::CommonTable| matches!(it.body, CommonTableBody::Write(_));
        let suits = statement.permit.check(&names.catalog).is_ok()
            && statement.input_checks.is_empty()
            && statement.description.time_literals == TimeLiterals::Absolute
            && !statement.nested.common_tables.iter().any(writes)
            && !(statement.work).has_any(&mut statement.nested, stands_apart, is_volatile);
        let Work::Select(query) = mem::replace(&mut statement.work, Work::Utility) else {
            return None;
        };
        Some(InlinedBody {
            routine,
            query,
            columns: statement.description.columns.take().filter(|_| suits)?,
            statement,
        })
    }

    /// What stands for each of the body's parameters: its arguments, and then new slots.
    fn parameters(&mut self, body: &InlinedBody, arguments: &[Expr]) -> Vec<Expr> {
        let inputs = body.statement.variables.iter();
        let mut parameters = Vec::from_iter(inputs.map(|&it| arguments[it].clone()));
        parameters.resize_with(body.statement.slots, || Expr::Parameter(self.new_slot()));
        parameters
    }

    fn new_slot(&mut self) -> usize {
        self.slots += 1;
        self.slots - 1
    }

    /// Makes one of the body's expressions read the statement's parameters and subqueries.
    fn substitute(&mut self, expr: &mut Expr, parameters: &[Expr], body: &InlinedBody) {
        replace(expr, &mut |part| match part {
            Expr::Parameter(index) => Some(parameters[*index].clone()),
            Expr::Apply(Operation::Subquery(index), operands) => {
                let mut operands = operands.clone();
                (operands.iter_mut()).for_each(|it| self.substitute(it, parameters, body));
                let subquery = body.statement.nested.subqueries[*index].clone();
                Some(self.copy_subquery(subquery, operands, parameters, body))
            }
            _ => None,
        });
    }

    fn move_relation(&mut self, relation: &mut Relation, parameters: &[Expr], body: &InlinedBody) {
        each_operator(relation, &mut |operator| {
            if let Relation::Join(join) = operator {
                (join.bindings.iter_mut()).for_each(|(slot, _)| *slot = slot_in(parameters, *slot));
            }
            for expr in operator.exprs_mut() {
                self.substitute(expr, parameters, body);
            }
        });
    }

    /// Adds one of the body's subqueries to the statement's, and returns its call.
    ///
    /// In the body it could read any input. Here it reads only the client's parameters and its own slots,
    /// so it gets a new slot for each other argument that it reads.
    fn copy_subquery(
        &mut self,
        mut subquery: Subquery,
        mut operands: Vec<Expr>,
        parameters: &[Expr],
        body: &InlinedBody,
    ) -> Expr {
        let mut inner = parameters.to_vec();
        (subquery.slots.iter_mut()).for_each(|slot| *slot = slot_in(parameters, *slot));
        for (input, argument) in parameters[..body.statement.variables.len()]
            .iter()
            .enumerate()
        {
            let is_visible = !contains(argument, &|part| match part {
                Expr::Column(_) => true,
                Expr::Parameter(index) => *index >= self.clients_parameters,
                Expr::Constant(_) | Expr::Apply(..) => false,
            });
            if !is_visible && body.reads(subquery.clone(), input) {
                let slot = self.new_slot();
                operands.insert(subquery.slots.len(), argument.clone());
                subquery.slots.push(slot);
                inner[input] = Expr::Parameter(slot);
            }
        }
        self.move_relation(&mut subquery.relation, &inner, body);
        if let SubqueryKind::Any(test) = &mut subquery.kind {
            self.substitute(test, &inner, body);
        }
        self.subqueries.push(Some(subquery));
        Expr::Apply(Operation::Subquery(self.subqueries.len() - 1), operands)
    }

    /// Makes the statement rest on all that the body does.
    fn take_in(&mut self, body: &InlinedBody) {
        self.needs.absorb(body.statement.permit.needs());
        self.has_inlined = true;
    }
}

/// The statement's number for one of a body's slots.
fn slot_in(parameters: &[Expr], slot: usize) -> usize {
    match parameters[slot] {
        Expr::Parameter(slot) => slot,
        _ => unreachable!("only an input stands for anything but a slot"),
    }
}

fn is_unit(relation: &Relation) -> bool {
    matches!(relation, Relation::Values(rows) if *rows == [[]])
}

impl InlinedBody {
    /// Its one output, if its query has no other clause.
    fn expression(&self) -> Option<Expr> {
        match &self.query {
            Relation::Project { input, outputs } if is_unit(input) => outputs.first().cloned(),
            _ => None,
        }
    }

    /// Whether `subquery` reads this parameter, at any depth.
    fn reads(&self, mut subquery: Subquery, parameter: usize) -> bool {
        let is_reader = |part: &Expr| match part {
            Expr::Apply(Operation::Subquery(index), _) => {
                self.reads(self.statement.nested.subqueries[*index].clone(), parameter)
            }
            _ => *part == Expr::Parameter(parameter),
        };
        let mut is_read =
            matches!(&subquery.kind, SubqueryKind::Any(it) if contains(it, &is_reader));
        each_expr(&mut subquery.relation, &mut |it| {
            is_read |= contains(it, &is_reader)
        });
        is_read
    }
}
