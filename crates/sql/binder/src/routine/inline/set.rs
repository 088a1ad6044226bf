//! Inlines a call in `FROM` of a function that returns a set, as PostgreSQL's `inline_set_returning_function` does.
//!
//! A body that has `WITH`, a lock or a volatile call stays a call, and so does one whose columns need converting.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::HashMap;
use types::{Expr, Operation, Type};

use super::{Inliner, each_expr, inline_within, is_unit, is_volatile};
use crate::algebra::{Nested, Relation, SubqueryKind};
use crate::query::{contains, each_operator, replace};
use crate::routine::{ValueType, fields_of};
use crate::{BoundStatement, ResultColumn, Work};

/// An argument with more nodes than this is not copied.
const MAX_ARGUMENT_NODES: usize = 32;
/// What it costs to copy a node, in the units of [`base::effort`].
const EFFORT_FOR_A_NODE: usize = 64;

/// One call's body, as it is moved into the statement.
struct Moving<'b> {
    body: &'b BoundStatement,
    /// The subqueries that have been copied so far, by their numbers in the body. Each is copied once,
    /// however many expressions name it.
    copies: HashMap<usize, CopiedSubquery>,
    /// How many expressions name each of them.
    namings: Vec<usize>,
    /// The parameters that each of the body's subqueries reads, at any depth.
    reads: HashMap<usize, Rc<BTreeSet<usize>>>,
}

#[derive(Clone)]
struct CopiedSubquery {
    /// Its number in the statement.
    index: usize,
    /// The inputs for which it has gained slots, after its own.
    inputs: Vec<usize>,
    /// Present if the body could name it many times for nothing, since it was not correlated, and now it is.
    shared_as: Option<types::OnceId>,
}

/// Whether nobody can tell how often `argument` is evaluated, even by the time that it takes.
fn may_be_copied(argument: &Expr) -> bool {
    let matters = |it: Operation| {
        is_volatile(it)
            || matches!(it, Operation::Subquery(_))
            || it.routine().is_some()
            || it.returns_set()
    };
    argument.node_count() <= MAX_ARGUMENT_NODES && !argument.contains(&matters)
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

/// How many expressions of a body name each of its subqueries.
fn count_namings(query: &mut Relation, nested: &mut Nested) -> Vec<usize> {
    let mut namings = vec![0; nested.subqueries.len()];
    let subqueries = nested.subqueries.iter_mut().map(|it| &mut it.relation);
    for relation in subqueries.chain([query]) {
        each_expr(relation, &mut |expr| {
            replace(expr, &mut |part| {
                if let Expr::Apply(Operation::Subquery(index), _) = part {
                    namings[*index] += 1;
                }
                None
            });
        });
    }
    namings
}

/// `output` takes a field of the function's row, or reads no row. Returns what gives the same from the body's columns.
fn as_column(output: &Expr) -> Option<Expr> {
    match output {
        Expr::Apply(Operation::Field(place), row) if *row == [Expr::Column(0)] => {
            Some(Expr::Column(*place))
        }
        _ => (!output.reads_columns()).then(|| output.clone()),
    }
}

impl Inliner<'_> {
    pub(super) fn rewrite_scans(&mut self, relation: &mut Relation) {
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
        let Expr::Apply(operation, operands) = &only.call else {
            return None;
        };
        let call = operation
            .routine()
            .filter(|it| it.returns_set && !it.is_volatile)?;
        let is_composite = matches!(call.returns, Type::Composite(_));
        let is_lone = is_unit(&scan.input) && !only.is_lazy && !scan.ordinality;
        (is_lone && is_composite == outputs.is_some()).then_some(())?;
        let ((routine, arguments, types), names) = (self.callee(call, operands)?, self.names);
        (!routine.traits.is_strict && arguments.iter().all(may_be_copied)).then_some(())?;
        self.budget.queries_left = self.budget.queries_left.checked_sub(1)?;
        let mut body = self.bind((&routine, call), &types, |bound, budget| {
            budget.callers.push(routine.oid);
            let statement = inline_within(bound, names, budget);
            budget.callers.pop();
            statement
        })?;
        let wanted: Vec<_> = match fields_of(&names.catalog, call.returns) {
            Some(fields) => fields.into_iter().map(|it| it.1).collect(),
            None if only.width > 1 => types.outputs,
            None => vec![types.returns],
        };
        let stands_apart = |it: &Relation| {
            matches!(
                it,
                Relation::Lock(_) | Relation::CommonTable { .. } | Relation::Recursive(_)
            )
        };
        let (mut work, nested) = (Work::Select(body.query), &mut body.statement.nested);
        let fits = wanted.len() == body.columns.len()
            && (body.columns.iter().zip(&wanted)).all(|(it, wanted)| is_returned_as(it, wanted))
            && nested.common_tables.is_empty()
            && !work.has_any(nested, stands_apart, is_volatile);
        let (Work::Select(mut query), true) = (work, fits) else {
            return None;
        };
        let fields = outputs.into_iter().flatten().map(as_column);
        let fields = fields.collect::<Option<_>>()?;
        let namings = count_namings(&mut query, &mut body.statement.nested);
        let body = &body.statement;
        // Its arguments stand for the body's first parameters, and new slots for the rest.
        let mut parameters = Vec::from_iter(body.variables.iter().map(|&it| arguments[it].clone()));
        parameters.resize_with(body.slots, || Expr::Parameter(self.new_slot()));
        let mut moving = Moving {
            body,
            namings,
            copies: HashMap::default(),
            reads: HashMap::default(),
        };
        self.move_relation(&mut query, &parameters, &mut moving);
        self.take_in(body.permit.needs());
        Some((query, fields))
    }

    fn new_slot(&mut self) -> usize {
        self.slots += 1;
        self.slots - 1
    }

    /// Makes one of the body's expressions read the statement's parameters and subqueries.
    fn substitute(&mut self, expr: &mut Expr, parameters: &[Expr], moving: &mut Moving<'_>) {
        base::effort::progress(EFFORT_FOR_A_NODE);
        match expr {
            Expr::Parameter(index) => *expr = parameters[*index].clone(),
            Expr::Apply(operation, operands) => {
                (operands.iter_mut()).for_each(|it| self.substitute(it, parameters, moving));
                if let Operation::Subquery(index) = operation {
                    let own = moving.body.nested.subqueries[*index].slots.len();
                    let copy = self.copy_subquery(*index, parameters, moving);
                    operands.splice(
                        own..own,
                        copy.inputs.iter().map(|&it| parameters[it].clone()),
                    );
                    *index = copy.index;
                    if let Some(id) = copy.shared_as {
                        let call = std::mem::replace(expr, Expr::Constant(types::Value::Null));
                        *expr = Expr::Apply(Operation::Once(id), vec![call]);
                    }
                }
            }
            Expr::Column(_) | Expr::Constant(_) => {}
        }
    }

    fn move_relation(
        &mut self,
        relation: &mut Relation,
        parameters: &[Expr],
        moving: &mut Moving<'_>,
    ) {
        each_operator(relation, &mut |operator| {
            if let Relation::Join(join) = operator {
                (join.bindings.iter_mut()).for_each(|(slot, _)| *slot = slot_in(parameters, *slot));
            }
            for expr in operator.exprs_mut() {
                self.substitute(expr, parameters, moving);
            }
        });
    }

    /// Adds one of the body's subqueries to the statement's, unless it is there already.
    ///
    /// In the body it could read any input. Here it reads only the client's parameters and its own slots,
    /// so it gets a new slot for each other argument that it reads.
    fn copy_subquery(
        &mut self,
        index: usize,
        parameters: &[Expr],
        moving: &mut Moving<'_>,
    ) -> CopiedSubquery {
        if let Some(copy) = moving.copies.get(&index) {
            return copy.clone();
        }
        let mut subquery = moving.body.nested.subqueries[index].clone();
        let (mut inner, mut inputs) = (parameters.to_vec(), Vec::new());
        (subquery.slots.iter_mut()).for_each(|slot| *slot = slot_in(parameters, *slot));
        for &input in moving.read_by(index).range(..moving.body.variables.len()) {
            let is_visible = !contains(&parameters[input], &|part| match part {
                Expr::Column(_) => true,
                Expr::Parameter(index) => *index >= self.clients_parameters,
                Expr::Constant(_) | Expr::Apply(..) => false,
            });
            if !is_visible {
                let slot = self.new_slot();
                subquery.slots.push(slot);
                inputs.push(input);
                inner[input] = Expr::Parameter(slot);
            }
        }
        self.move_relation(&mut subquery.relation, &inner, moving);
        if let SubqueryKind::Any(test) = &mut subquery.kind {
            self.substitute(test, &inner, moving);
        }
        let is_newly_correlated = !inputs.is_empty() && inputs.len() == subquery.slots.len();
        let is_shared = is_newly_correlated && moving.namings[index] > 1;
        self.subqueries.push(Some(subquery));
        let copy = CopiedSubquery {
            index: self.subqueries.len() - 1,
            inputs,
            shared_as: is_shared.then(|| self.budget.once_id()),
        };
        moving.copies.insert(index, copy.clone());
        copy
    }
}

impl Moving<'_> {
    fn read_by(&mut self, index: usize) -> Rc<BTreeSet<usize>> {
        if let Some(known) = self.reads.get(&index) {
            return known.clone();
        }
        let (mut subquery, mut read) =
            (self.body.nested.subqueries[index].clone(), BTreeSet::new());
        let mut note = |expr: &mut Expr| {
            replace(expr, &mut |part| {
                base::effort::progress(EFFORT_FOR_A_NODE);
                match part {
                    Expr::Parameter(parameter) => read.extend([*parameter]),
                    Expr::Apply(Operation::Subquery(inner), _) => {
                        read.extend(&*self.read_by(*inner))
                    }
                    _ => {}
                }
                None
            });
        };
        if let SubqueryKind::Any(test) = &mut subquery.kind {
            note(test);
        }
        each_expr(&mut subquery.relation, &mut note);
        self.reads.entry(index).or_insert(read.into()).clone()
    }
}

/// The statement's number for one of a body's slots.
fn slot_in(parameters: &[Expr], slot: usize) -> usize {
    match parameters[slot] {
        Expr::Parameter(slot) => slot,
        _ => unreachable!("only an input stands for anything but a slot"),
    }
}
