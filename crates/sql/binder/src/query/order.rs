//! The last steps of a query: ORDER BY, DISTINCT and LIMIT.

use parser::ast::{self, ColumnName, Distinct, Expression, Literal, OrderBy};
use types::{Direction, Expr, Nulls, Operation, SortKey, SqlError, SqlState, Type};

use super::Outputs;
use super::inline::is_volatile;
use super::lock::Locks;
use super::output::check_width;
use super::rewrite::{columns_of, contains, place};
use super::sets::{expand_sets, holds_set};
use crate::Bound;
use crate::algebra::{Limit, Relation};
use crate::scope::{Clause, Scope, syntax_error};

/// A sort key that is not yet a column.
#[derive(Clone, PartialEq)]
pub struct Ordering {
    pub value: Expr,
    pub ty: Type,
    pub direction: Direction,
    pub nulls: Nulls,
}

/// Positions here are those of the query's outputs.
pub struct Finish {
    order: Vec<SortKey>,
    distinct: Option<Vec<usize>>,
    /// Whether there is an ORDER BY, and no DISTINCT that needs every output before it.
    may_sort_first: bool,
    offset: Option<Expr>,
    count: Option<Expr>,
    with_ties: bool,
    pub lock: Option<Locks>,
}

impl Scope<'_> {
    pub(super) fn order_by(
        &mut self,
        order: &[OrderBy],
        outputs: &mut Outputs,
    ) -> Bound<Vec<SortKey>> {
        self.enter(Clause::Results);
        let mut keys: Vec<SortKey> = Vec::new();
        for by in order {
            let column = self.sortable_output("ORDER BY", &by.expression, outputs)?;
            if keys.iter().all(|key| key.column != column) {
                keys.push(by.key(column));
            }
        }
        Ok(keys)
    }

    /// The output that `item` names or repeats, or else a new hidden one.
    fn sortable_output(
        &mut self,
        clause: &str,
        item: &Expression,
        outputs: &mut Outputs,
    ) -> Bound<usize> {
        let (position, ty) = match output_named(clause, item, outputs)? {
            Some(position) => {
                outputs.columns[position].collation.check_sortable()?;
                (position, outputs.columns[position].ty)
            }
            None => {
                let typed = self.bind(item)?;
                typed.collation.check_sortable()?;
                let (expr, ty) = self.settle(typed)?;
                (place(&mut outputs.exprs, expr), ty)
            }
        };
        self.settle_output(outputs, position)?;
        check_width(outputs.exprs.len())?;
        check_ordered(ty)?;
        if outputs.has_grouping_sets || self.has_effects(&outputs.exprs[position]) {
            return Ok(position);
        }
        // Outputs that are the same, and have no effects, count as one.
        let expr = outputs.exprs[position].clone();
        Ok(place(&mut outputs.exprs, expr))
    }

    pub(super) fn finish_of(
        &mut self,
        mut order: Vec<SortKey>,
        distinct: &Distinct,
        limit: &ast::Limit,
        outputs: &mut Outputs,
    ) -> Bound<Finish> {
        self.enter(Clause::Results);
        let may_sort_first = !order.is_empty() && *distinct != Distinct::Rows;
        let distinct = match distinct {
            Distinct::No => None,
            Distinct::Rows => Some(self.distinct_rows(outputs)?),
            Distinct::On(items) => {
                let on = (items.iter()).map(|it| self.sortable_output("DISTINCT ON", it, outputs));
                let on = on.collect::<Bound<Vec<_>>>()?;
                lead_with(&on, &mut order)?;
                Some(on)
            }
        };
        if limit.with_ties && limit.count == Some(Expression::Literal(Literal::Null)) {
            let message = "row count cannot be null in FETCH FIRST ... WITH TIES clause";
            return Err(SqlError::new(
                SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
                message,
            ));
        }
        Ok(Finish {
            order,
            distinct,
            may_sort_first,
            offset: self.row_count("OFFSET", limit.offset.as_ref())?,
            count: self.row_count("LIMIT", limit.count.as_ref())?,
            with_ties: limit.with_ties,
            lock: None,
        })
    }

    fn distinct_rows(&mut self, outputs: &mut Outputs) -> Bound<Vec<usize>> {
        let width = outputs.columns.len();
        if outputs.exprs.len() > width {
            let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        for position in 0..width {
            self.settle_output(outputs, position)?;
            check_ordered(outputs.columns[position].ty)?;
            outputs.columns[position].collation.check_sortable()?;
        }
        Ok((0..width).collect())
    }

    fn row_count(
        &mut self,
        clause: &'static str,
        count: Option<&Expression>,
    ) -> Bound<Option<Expr>> {
        let count = count.map(|count| self.invariant(clause, count, Type::BigInt));
        count.transpose()
    }

    /// Binds the argument of a clause that has one value for all of a query's rows.
    pub(super) fn invariant(
        &mut self,
        clause: &'static str,
        value: &Expression,
        ty: Type,
    ) -> Bound<Expr> {
        let value = self.within(Clause::Plain(clause), |it| it.argument(clause, value, ty))?;
        if value.reads_columns() {
            let message = format!("argument of {clause} must not contain variables");
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        Ok(value)
    }
}

impl Finish {
    /// Computes `outputs` from `input`, and keeps the first `width`.
    pub fn stack(
        self,
        input: Relation,
        outputs: Vec<Expr>,
        width: usize,
        has_effects: impl Fn(&Expr) -> bool,
    ) -> Bound<Relation> {
        let sorts_sets = (self.order.iter()).any(|key| holds_set(&outputs[key.column]));
        let is_costly = |part: &Expr| matches!(part, Expr::Apply(Operation::Subquery(_), _));
        let should_wait = |it: &Expr| holds_set(it) || is_volatile(it) || contains(it, &is_costly);
        let can_wait = self.may_sort_first && !sorts_sets;
        if self.lock.is_some() || (can_wait && outputs.iter().any(should_wait)) {
            self.outputs_last(input, outputs, width, has_effects)
        } else {
            self.outputs_first(input, outputs, width)
        }
    }

    fn outputs_first(
        self,
        input: Relation,
        mut outputs: Vec<Expr>,
        width: usize,
    ) -> Bound<Relation> {
        let mut relation = expand_sets(input, &mut outputs)?.project(outputs);
        let order = self.order.clone();
        let distinct = |input, on| Relation::Distinct {
            input: Box::new(input),
            on,
        };
        relation = match self.distinct.clone() {
            None => relation.sort(order),
            Some(on) if (0..relation.width()).all(|it| on.contains(&it)) => {
                distinct(relation, on).sort(order)
            }
            Some(on) => distinct(relation.sort(order), on),
        };
        let shown = (0..width).map(Expr::Column).collect();
        Ok(self.limit(relation).project(shown))
    }

    /// As in PostgreSQL, what has effects is computed in order, and only for the rows that are read.
    fn outputs_last(
        mut self,
        input: Relation,
        mut outputs: Vec<Expr>,
        width: usize,
        has_effects: impl Fn(&Expr) -> bool,
    ) -> Bound<Relation> {
        let mut row = columns_of(&input);
        let mut on = Vec::new();
        for key in &mut self.order {
            let is_distinct = (self.distinct.iter().flatten()).any(|&it| it == key.column);
            let output = &mut outputs[key.column];
            key.column = match has_effects(output) {
                true => {
                    row.push(output.clone());
                    row.len() - 1
                }
                false => place(&mut row, output.clone()),
            };
            on.extend(is_distinct.then_some(key.column));
            // Above a lock an output is computed from the locked row, unless that would repeat its effects.
            if self.lock.is_none() || has_effects(output) {
                *output = Expr::Column(key.column);
            }
        }
        outputs.truncate(width);
        let mut relation = input.project(row).sort(self.order.clone());
        if self.distinct.is_some() {
            let input = Box::new(relation);
            relation = Relation::Distinct { input, on };
        }
        if let Some(locks) = self.lock.take() {
            relation = locks.over(relation);
        }
        let relation = expand_sets(relation, &mut outputs)?;
        // The rows that OFFSET passes over have their effects too.
        if self.offset.is_some() && !self.with_ties && outputs.iter().any(has_effects) {
            return Ok(self.limit(relation.project(outputs)));
        }
        Ok(self.limit(relation).project(outputs))
    }

    fn limit(self, input: Relation) -> Relation {
        if self.offset.is_none() && self.count.is_none() {
            return input;
        }
        let keys = || self.order.iter().map(|key| key.column).collect();
        Relation::Limit(Box::new(Limit {
            input,
            ties: self.with_ties.then(keys),
            offset: self.offset,
            count: self.count,
            is_repeated: false,
        }))
    }
}

/// Checks that `order` begins with the columns `on`, and adds any that it ends before.
fn lead_with(on: &[usize], order: &mut Vec<SortKey>) -> Bound<()> {
    let is_on = |key: &SortKey| on.contains(&key.column);
    for &column in on {
        if order.iter().all(|key| key.column != column) {
            order.push(SortKey {
                column,
                direction: Direction::Ascending,
                nulls: Nulls::Last,
            });
        }
    }
    if order.iter().skip_while(|key| is_on(key)).any(is_on) {
        let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    Ok(())
}

/// Checks that values of a type can be sorted, and so grouped.
pub fn check_ordered(ty: Type) -> Bound<()> {
    if ty.is_ordered() {
        return Ok(());
    }
    let message = format!("could not identify an equality or ordering operator for type {ty}");
    Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message))
}

/// The output that an item of ORDER BY or GROUP BY means, if it is an output's name or position.
pub fn output_named(clause: &str, item: &Expression, outputs: &Outputs) -> Bound<Option<usize>> {
    let width = outputs.columns.len();
    match item {
        Expression::Column(ColumnName {
            table: None, name, ..
        }) => {
            let mut named = (0..width).filter(|&output| outputs.columns[output].name == *name);
            let Some(first) = named.next() else {
                return Ok(None);
            };
            if named.all(|other| outputs.exprs[first] == outputs.exprs[other]) {
                return Ok(Some(first));
            }
            let message = format!("{clause} \"{name}\" is ambiguous");
            Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message))
        }
        Expression::Literal(Literal::Integer(position)) => match usize::try_from(*position) {
            Ok(position) if (1..=width).contains(&position) => Ok(Some(position - 1)),
            _ => {
                let message = format!("{clause} position {position} is not in select list");
                Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))
            }
        },
        Expression::Literal(_) => Err(syntax_error(format!("non-integer constant in {clause}"))),
        _ => Ok(None),
    }
}
