//! Inlines a function that returns one value, by the rules of PostgreSQL's `inline_function`.
//!
//! | a call stays a call if | because |
//! |---|---|
//! | the body has any clause but its one output, or a subquery | it is a query, with its own start and its own rights |
//! | the body is more volatile than the function is marked | the mark allows what the body does not |
//! | the function is `STRICT`, and the body is not, or leaves out an argument | a null would not give a null |
//! | the body uses an argument twice that is volatile, costly or has a subquery | it would be evaluated twice |

use std::rc::Rc;

use base::HashMap;
use catalog::{Catalog, Needs, Oid, Routine, Stability};
use types::signature::{self, Coercion};
use types::{Expr, Operation, RoutineCall, Service, Type};

use super::{CallTypes, Inliner, is_unit, is_volatile};
use crate::algebra::Relation;
use crate::query::{contains, replace};
use crate::routine::{ValueType, conversion};
use crate::{ResultColumn, Work};

/// An argument that applies more operators and built-in functions than this is costly.
const MAX_CHEAP_OPERATORS: usize = 10;
/// What any other function costs, in operators.
const COST_OF_A_ROUTINE: usize = 100;
/// Leaves room for what the planner adds, within what a shard accepts.
const MAX_DEPTH: usize = Expr::MAX_DEPTH / 4;
/// What it costs to go through a node, in the units of [`base::effort`].
const EFFORT_FOR_A_NODE: usize = 64;

pub(super) type Known = (CallTypes, Option<Rc<Template>>);

/// A body that may take the place of a call, if its arguments allow.
pub(super) struct Template {
    /// Its parameters are the function's inputs, in their order.
    value: Expr,
    /// For each input, how often the body's text uses it, and how many copies of it `value` has.
    /// `CASE $1 WHEN ..` has one use, and a copy for each arm.
    uses: Vec<(usize, usize)>,
    needs: Needs,
}

impl Inliner<'_> {
    /// Inlines the calls in `expr`, which stands `depth` levels down in an expression.
    pub(super) fn rewrite_expr(&mut self, expr: &mut Expr, depth: usize) {
        base::effort::progress(EFFORT_FOR_A_NODE);
        let Expr::Apply(operation, operands) = expr else {
            return;
        };
        // A domain's checks follow its value, and have a row of their own.
        let written = match operation {
            Operation::Guarded(..) | Operation::EachGuarded => &mut operands[..1],
            _ => &mut operands[..],
        };
        (written.iter_mut()).for_each(|it| self.rewrite_expr(it, depth + 1));
        if let Some(call) = operation.routine().filter(|it| !it.returns_set)
            && let Some(value) = self.value_of(call, operands, depth)
        {
            *expr = value;
            // The body's own calls are judged by the arguments that they have now been given.
            self.budget.callers.push(Oid(call.oid));
            self.rewrite_expr(expr, depth);
            self.budget.callers.pop();
        }
    }

    /// What to evaluate in place of a call.
    fn value_of(&mut self, call: RoutineCall, operands: &[Expr], depth: usize) -> Option<Expr> {
        let (routine, arguments, types) = self.callee(call, operands)?;
        (!self.indexed.contains(&routine.oid) && self.budget.callers.len() < MAX_DEPTH)
            .then_some(())?;
        let template = self.template(&routine, call, types)?;
        let (mut growth, mut shared) = (template.value.node_count(), Vec::new());
        for (argument, &(uses, copies)) in arguments.iter().zip(&template.uses) {
            let may_repeat = copies < 2 || may_be_repeated(argument, &self.names.catalog);
            (may_repeat || uses < 2).then_some(())?;
            growth += argument.node_count() * copies.saturating_sub(1);
            shared.push(match may_repeat {
                true => argument.clone(),
                false => Expr::Apply(
                    Operation::Once(self.budget.once_id()),
                    vec![argument.clone()],
                ),
            });
        }
        self.budget.nodes_left = self.budget.nodes_left.checked_sub(growth)?;
        let mut value = template.value.clone();
        self.substitute_arguments(&mut value, &shared, &mut HashMap::default());
        (depth + value.depth() <= MAX_DEPTH).then_some(())?;
        self.take_in(&template.needs);
        Some(value)
    }

    /// Two calls of one function share nothing, so what the body shares gets new `ids`.
    fn substitute_arguments(
        &mut self,
        expr: &mut Expr,
        arguments: &[Expr],
        ids: &mut HashMap<u32, types::OnceId>,
    ) {
        match expr {
            Expr::Parameter(input) => *expr = arguments[*input].clone(),
            Expr::Apply(operation, operands) => {
                if let Operation::Once(id) = operation {
                    *id = *ids.entry(id.0).or_insert_with(|| self.budget.once_id());
                }
                (operands.iter_mut()).for_each(|it| self.substitute_arguments(it, arguments, ids));
            }
            Expr::Column(_) | Expr::Constant(_) => {}
        }
    }

    /// Each body is bound once for the statement, however often it is called.
    fn template(
        &mut self,
        routine: &Routine,
        call: RoutineCall,
        types: CallTypes,
    ) -> Option<Rc<Template>> {
        let mut known = self.expressions.get(&call).into_iter().flatten();
        if let Some((_, template)) = known.find(|it| it.0 == types) {
            return template.clone();
        }
        let template = self.new_template(routine, call, &types).map(Rc::new);
        (self.expressions.entry(call).or_default()).push((types, template.clone()));
        template
    }

    fn new_template(
        &mut self,
        routine: &Routine,
        call: RoutineCall,
        types: &CallTypes,
    ) -> Option<Template> {
        let body = self.bind((routine, call), types, |bound, _| bound)?;
        let (statement, catalog) = (&body.statement, &self.names.catalog);
        let is_alone = body.is_from_nothing
            && statement.nested.subqueries.is_empty()
            && statement.nested.common_tables.is_empty()
            && types.returns.ty != Type::Record;
        let ([column], true) = (&body.columns[..], is_alone) else {
            return None;
        };
        let mut needs = statement.permit.needs().clone();
        let mut value = self.converted(
            (only_output(body.query)?, column),
            &types.returns,
            &mut needs,
        )?;
        let mut uses = vec![(0, 0); types.inputs.len()];
        (statement.variable_uses.iter()).for_each(|&input| uses[input].0 += 1);
        replace(&mut value, &mut |part| {
            let Expr::Parameter(index) = part else {
                return None;
            };
            let input = statement.variables[*index];
            uses[input].1 += 1;
            Some(Expr::Parameter(input))
        });
        let is_as_marked = match routine.traits.stability {
            Stability::Immutable => !value.contains(&|it| is_mutable(it, catalog)),
            Stability::Stable => !value.contains(&is_volatile),
            Stability::Volatile => true,
        };
        let keeps_nulls = !routine.traits.is_strict
            || is_strict(&value, catalog) && uses.iter().all(|&(_, copies)| copies > 0);
        (is_as_marked && keeps_nulls).then_some(Template { value, uses, needs })
    }

    /// The body's `value` as the function `returns` it. Adds to `needs` what that conversion does.
    fn converted(
        &self,
        (value, column): (Expr, &ResultColumn),
        returns: &ValueType,
        needs: &mut Needs,
    ) -> Option<Expr> {
        if column.ty == returns.ty
            && returns
                .modifier
                .is_none_or(|it| Some(it) == column.modifier)
        {
            return Some(value);
        }
        let is_assignable =
            signature::coercion(column.ty, returns.ty).is_some_and(|it| it <= Coercion::Assignment);
        (is_assignable && !column.ty.scalar().is_row()).then_some(())?;
        let bound = conversion(self.names, column.ty, returns).ok()?;
        let (Work::Select(query), true) = (bound.work, bound.input_checks.is_empty()) else {
            return None;
        };
        let (mut converted, mut copies) = (only_output(query)?, 0);
        replace(&mut converted, &mut |part| {
            copies += usize::from(matches!(part, Expr::Parameter(_)));
            matches!(part, Expr::Parameter(_)).then(|| value.clone())
        });
        needs.absorb(bound.permit.needs());
        (copies == 1 && bound.permit.check(&self.names.catalog).is_ok()).then_some(converted)
    }
}

/// The one output of a query that has no other clause.
fn only_output(query: Relation) -> Option<Expr> {
    match query {
        Relation::Project { input, mut outputs } if is_unit(&input) && outputs.len() == 1 => {
            outputs.pop()
        }
        _ => None,
    }
}

fn is_mutable(operation: Operation, catalog: &Catalog) -> bool {
    match operation.routine() {
        Some(call) => (catalog.routine(Oid(call.oid)))
            .is_none_or(|it| it.traits.stability != Stability::Immutable),
        None => matches!(operation, Operation::Service(_)),
    }
}

/// Whether each part of `expr` is null whenever one of its operands is.
fn is_strict(expr: &Expr, catalog: &Catalog) -> bool {
    let Expr::Apply(operation, operands) = expr else {
        return true;
    };
    let is_itself = match operation {
        Operation::Service(Service::Routine(call)) => catalog
            .routine(Oid(call.oid))
            .is_some_and(|it| it.traits.is_strict),
        Operation::Service(_) => !contains(expr, &|it| matches!(it, Expr::Parameter(_))),
        other => other.is_strict(),
    };
    is_itself && operands.iter().all(|it| is_strict(it, catalog))
}

fn may_be_repeated(argument: &Expr, catalog: &Catalog) -> bool {
    let matters =
        |it| is_volatile(it) || matches!(it, Operation::Subquery(_)) || Operation::returns_set(it);
    !argument.contains(&matters)
        && cost(argument, catalog).is_none_or(|it| it <= MAX_CHEAP_OPERATORS)
}

/// What `expr` costs for each row, in operators. `None` if PostgreSQL would fold it into a constant.
fn cost(expr: &Expr, catalog: &Catalog) -> Option<usize> {
    use Operation::{And, Case, Coalesce, Field, IsFalse, IsNull, IsTrue, Not, Once, Or, Switch};
    let (operation, operands) = match expr {
        Expr::Constant(_) => return None,
        Expr::Column(_) | Expr::Parameter(_) => return Some(0),
        Expr::Apply(Operation::Guarded(..) | Operation::EachGuarded, operands) => {
            return cost(&operands[0], catalog);
        }
        Expr::Apply(operation, operands) => (*operation, operands),
    };
    let below = (operands.iter().filter_map(|it| cost(it, catalog))).reduce(|a, b| a + b);
    let own = match operation {
        _ if below.is_none() && !is_mutable(operation, catalog) => return None,
        Operation::Service(Service::Routine(_)) => COST_OF_A_ROUTINE,
        Operation::Service(Service::TimeZone) => 0,
        And | Or | Not | IsNull | IsTrue | IsFalse | Case | Switch | Coalesce | Field(_)
        | Once(_) => 0,
        _ => 1,
    };
    Some(own + below.unwrap_or(0))
}
