//! From a query's syntax to its [`algebra`](crate::algebra).
//!
//! Each query is bound in a level of its own. FROM comes first and gives the level its row. The
//! other clauses are then bound, in PostgreSQL's order, as expressions over that row, in which
//! aggregates and window functions stand as [`Deferred`] columns. Last, the operators are stacked
//! up, and each one rewrites the expressions to read its own row.

mod aggregate;
mod budget;
mod copy;
mod deferred;
mod fractions;
mod frame;
mod from;
mod function;
mod function_scan;
mod grouping;
mod groups;
mod inline;
mod join;
mod lock;
mod order;
mod output;
mod pull_up;
mod recursion;
mod repeats;
mod rewrite;
mod select;
mod set_operation;
mod sets;
mod subquery;
#[cfg(test)]
mod tests;
mod view;
mod volatile_subject;
mod window;
mod with;
mod wording;

use catalog::Column;
use parser::ast::{self, Locking, QueryBody};
use types::{Expr, Type, Value};

pub use budget::Budget;
pub use deferred::Deferred;
pub use inline::Usage;
pub use order::check_ordered;
pub use output::{Outputs, default_name};
pub use recursion::WorkingRead;
pub use repeats::mark_repeated_choices;
pub use rewrite::{contains, each_operator, replace};
pub use sets::expand_sets;
pub use view::{Noted, ViewQuery, Views, view_query};
pub use window::is_window_function;
pub use with::WithEntry;
pub use wording::Wording;

use crate::algebra::Relation;
use crate::scope::{Scope, Typed};
use crate::{Bound, ResultColumn};

pub struct Query {
    pub relation: Relation,
    pub columns: Vec<ResultColumn>,
}

/// A query some of whose columns may still take their types from its surroundings.
struct Unsettled {
    query: Query,
    /// The quoted literals, NULLs and undeclared parameters among its columns, by position.
    unknowns: Vec<(usize, Expr)>,
}

/// What a query has from the one around it.
#[derive(Default)]
struct Surroundings {
    /// The outer locking clauses that reach it.
    locking: Vec<Locking>,
    /// If it is the body of a WITH RECURSIVE query, that one's level and place.
    defines: Option<(usize, usize)>,
}

impl Scope<'_> {
    /// Binds a query that cannot see this level's columns.
    pub fn query(&mut self, query: &ast::Query) -> Bound<Query> {
        self.nested(|scope| scope.query_here(query))
    }

    /// Likewise, but a column whose type is unknown takes that of its place in `targets`.
    pub fn insert_source(&mut self, query: &ast::Query, targets: &[&Column]) -> Bound<Query> {
        let mut source = self.nested(|scope| scope.unsettled(query, Surroundings::default()))?;
        let mut types: Vec<_> = source.query.columns.iter().map(|it| it.ty).collect();
        for (position, unknown) in &mut source.unknowns {
            let target = targets.get(*position);
            types[*position] = target.map_or(Type::Text, |it| it.ty);
            let value = Typed::unknown(unknown.clone());
            if let Some(column) = target
                && self.is_read_by_domain(&value, (column.ty, column.modifier))
            {
                // For the sake of its checks.
                self.assign(value, column)?;
            }
            // The column's fields say what a bare number counts.
            if let Expr::Constant(Value::Text(text)) = unknown
                && let Some((Type::Interval, Some(fields))) = target.map(|it| (it.ty, it.modifier))
            {
                *unknown = Expr::Constant(fields.parse_interval(text)?.into());
            }
        }
        self.convert_query(source, &types)
    }

    /// Binds a query in this level, which must be new.
    pub fn query_here(&mut self, query: &ast::Query) -> Bound<Query> {
        self.settled(query, Surroundings::default())
    }

    fn settled(&mut self, query: &ast::Query, around: Surroundings) -> Bound<Query> {
        let Unsettled { query, unknowns } = self.unsettled(query, around)?;
        for (_, unknown) in unknowns {
            self.settle(Typed::unknown(unknown))?;
        }
        Ok(query)
    }

    fn unsettled(&mut self, query: &ast::Query, around: Surroundings) -> Bound<Unsettled> {
        self.budget.spend(1)?;
        self.level_mut().locking = [&query.locking[..], &around.locking].concat();
        let mut bound = self.with(&query.with, |scope| match &query.body {
            QueryBody::Select(select) => scope.select(select, query),
            QueryBody::Values(rows) => scope.values(rows, query),
            QueryBody::SetOperation(operation) => {
                scope.set_operation(operation, query, around.defines)
            }
        })?;
        self.budget.height(&mut bound.query.relation)?;
        Ok(bound)
    }

    /// Converts each column to a type that the caller knows to be within reach.
    fn convert_query(&mut self, source: Unsettled, types: &[Type]) -> Bound<Query> {
        let pairs = source.values().into_iter().zip(types);
        let outputs = pairs.map(|(value, &ty)| self.convert(value, ty));
        let outputs = outputs.collect::<Bound<_>>()?;
        let mut columns = source.query.columns;
        for (column, &ty) in columns.iter_mut().zip(types) {
            if column.ty != ty {
                *column = ResultColumn::new(&column.name, ty);
            }
        }
        let relation = source.query.relation.project(outputs);
        Ok(Query { relation, columns })
    }
}

impl Query {
    /// Its columns, as read from a row in which they begin at `first`.
    pub fn values(&self, first: usize) -> Vec<Typed> {
        let placed = (first..).zip(&self.columns);
        (placed.map(|(position, column)| column.typed(Expr::Column(position)))).collect()
    }
}

impl Unsettled {
    fn values(&self) -> Vec<Typed> {
        let mut values = self.query.values(0);
        for (position, unknown) in &self.unknowns {
            values[*position] = Typed::unknown(unknown.clone());
        }
        values
    }
}

impl From<Query> for Unsettled {
    fn from(query: Query) -> Self {
        let unknowns = Vec::new();
        Self { query, unknowns }
    }
}
