//! VALUES, UNION, INTERSECT and EXCEPT: rows from several places, which must agree on their types.

use parser::ast::{self, Distinct, Expression};
use types::{Duplicates, SqlError, SqlState, Type, signature};

use super::order::check_ordered;
use super::output::check_width;
use super::recursion::check_recursive;
use super::{Outputs, Query, Surroundings, Unsettled};
use crate::algebra::{Recursive, Relation, SetOperation, SetOperator};
use crate::collation::Derivation;
use crate::scope::{Clause, Item, Scope, Typed, syntax_error};
use crate::{Bound, ResultColumn};

impl Scope<'_> {
    pub(super) fn values(
        &mut self,
        rows: &[Vec<Expression>],
        query: &ast::Query,
    ) -> Bound<Unsettled> {
        self.enter(Clause::Plain("VALUES"));
        let mut by_column = Vec::new();
        for (number, row) in rows.iter().enumerate() {
            let values = self.row_values(row)?;
            if number == 0 {
                check_width(values.len())?;
                by_column.resize(values.len(), Vec::new());
            }
            if values.len() != by_column.len() {
                return Err(syntax_error("VALUES lists must all be the same length"));
            }
            (by_column.iter_mut().zip(values)).for_each(|(column, value)| column.push(value));
        }
        let (mut rows, mut columns) = (vec![Vec::new(); rows.len()], Vec::new());
        for (number, values) in (1..).zip(by_column) {
            let column = common_column("VALUES", &format!("column{number}"), &values)
                .map_err(|error| self.earlier_mistake(&values, &error).unwrap_or(error))?;
            for (row, value) in rows.iter_mut().zip(values) {
                row.push(self.convert(value, column.ty)?);
            }
            columns.push(column);
        }
        if !query.locking.is_empty() {
            self.forbid_locking("VALUES")?;
        }
        let relation = Relation::Values(rows);
        self.order_and_limit(Query { relation, columns }, query)
    }

    /// PostgreSQL converts a column's values in turn, so a malformed literal comes before a later
    /// value that cannot be converted.
    fn earlier_mistake(&mut self, values: &[Typed], error: &SqlError) -> Option<SqlError> {
        let ty = values.iter().find_map(|it| it.ty)?;
        let fits = |it: &&Typed| it.ty.is_none_or(|it| it == ty);
        let mut earlier = values.iter().take_while(fits);
        (error.state == SqlState::CANNOT_COERCE)
            .then(|| earlier.find_map(|it| self.convert(it.clone(), ty).err()))?
    }

    pub(super) fn set_operation(
        &mut self,
        operation: &ast::SetOperation,
        query: &ast::Query,
        defines: Option<(usize, usize)>,
    ) -> Bound<Unsettled> {
        self.forbid_locking("UNION, INTERSECT or EXCEPT")?;
        let (operator, duplicates) = (operation.operator, operation.duplicates);
        let defines = defines.filter(|_| operator == SetOperator::Union);
        let mut left = self.operand(operation, &operation.left)?;
        let recursion = defines.map(|entry| self.begin_step(entry, &left));
        let reads = self.working_reads.len();
        let right = self.operand(operation, &operation.right)?;
        if operator == SetOperator::Except {
            self.forbid_recursion(reads, "EXCEPT")?;
        }
        let recursion = recursion.transpose()?.filter(|&id| self.end_step(id));
        if recursion.is_some() {
            for (_, unknown) in left.unknowns.drain(..) {
                self.settle(Typed::unknown(unknown))?;
            }
        }
        let columns = common_columns(operation, &left, &right)?;
        if recursion.is_some() {
            check_recursive(query, &left.query.columns, &columns)?;
        }
        let types: Vec<Type> = columns.iter().map(|column| column.ty).collect();
        let left = self.convert_query(left, &types)?.relation;
        let right = self.convert_query(right, &types)?.relation;
        let relation = match recursion {
            Some(id) => Relation::Recursive(Box::new(Recursive {
                id,
                duplicates,
                seed: left,
                step: right,
            })),
            None => Relation::SetOperation(Box::new(SetOperation {
                operator,
                duplicates,
                left,
                right,
            })),
        };
        self.order_and_limit(Query { relation, columns }, query)
    }

    fn operand(&mut self, operation: &ast::SetOperation, query: &ast::Query) -> Bound<Unsettled> {
        if !query.locking.is_empty() {
            return Err(SqlError::unsupported(
                "a locking clause inside a set operation",
            ));
        }
        let reads = self.working_reads.len();
        let operand = self.nested(|scope| scope.unsettled(query, Surroundings::default()))?;
        if operation.operator != SetOperator::Union && operation.duplicates == Duplicates::Keep {
            self.forbid_recursion(reads, operation.operator.keyword())?;
        }
        Ok(operand)
    }

    /// Applies the clauses that follow a body which is no SELECT.
    fn order_and_limit(&mut self, body: Query, query: &ast::Query) -> Bound<Unsettled> {
        let mut outputs = Outputs::default();
        for (value, column) in body.values(0).into_iter().zip(&body.columns) {
            outputs.push(value, column.clone())?;
        }
        self.add_item(Item::new(None, body.columns, 0), &body.relation);
        let order = self.order_by(&query.order_by, &mut outputs)?;
        let is_values = matches!(query.body, ast::QueryBody::Values(_));
        let is_computed = outputs.exprs.len() > outputs.columns.len();
        if is_computed && !(is_values && self.level().deferred.is_empty()) {
            let feature = "ORDER BY of anything but the result's columns, in such a query,";
            return Err(SqlError::unsupported(feature));
        }
        self.level_mut().items.truncate(usize::from(is_values));
        let finish = self.finish_of(order, &Distinct::No, &query.limit, &mut outputs)?;
        self.complete(body.relation, outputs, finish)
    }
}

fn common_columns(
    operation: &ast::SetOperation,
    left: &Unsettled,
    right: &Unsettled,
) -> Bound<Vec<ResultColumn>> {
    let keyword = operation.operator.keyword();
    if left.query.columns.len() != right.query.columns.len() {
        return Err(syntax_error(format!(
            "each {keyword} query must have the same number of columns"
        )));
    }
    let compares =
        (operation.operator, operation.duplicates) != (SetOperator::Union, Duplicates::Keep);
    let pairs = as_written(left).zip(as_written(right));
    let column = |(pair, named): ((Typed, Typed), &ResultColumn)| {
        let column = common_column(keyword, &named.name, &<[_; 2]>::from(pair))?;
        if compares {
            check_ordered(column.ty)?;
            column.collation.check_sortable()?;
        }
        Ok(column)
    };
    pairs.zip(&left.query.columns).map(column).collect()
}

/// A set operation, unlike an outer query, sees a `COLLATE` in its operand's select list.
fn as_written(operand: &Unsettled) -> impl Iterator<Item = Typed> {
    let pairs = operand.values().into_iter().zip(&operand.query.columns);
    pairs.map(|(value, column)| value.deriving(column.collation))
}

/// A column that can hold all of `values`. It has a modifier only if they all have that one.
fn common_column(construct: &str, name: &str, values: &[Typed]) -> Bound<ResultColumn> {
    let types: Vec<_> = values.iter().map(|value| value.ty).collect();
    let ty = signature::common_type(construct, &types)?;
    let modifier = values[0].modifier;
    let are_alike = (values.iter()).all(|it| (it.ty, it.modifier) == (Some(ty), modifier));
    Ok(ResultColumn {
        modifier: modifier.filter(|_| are_alike),
        collation: Derivation::among(values)?.implicit().for_result(ty),
        ..ResultColumn::new(name, ty)
    })
}
