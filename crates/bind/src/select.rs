//! SELECT. Clauses are bound in PostgreSQL's order, which decides the types of parameters.

use value::{Direction, Expr, Nulls, SortKey, SqlError, SqlState, Type};

use crate::ResultColumn;
use crate::expression::identical;
use crate::inputs::Inputs;
use crate::output::Outputs;
use crate::relation::{column_named, relation};
use crate::scope::{Clause, Scope, Visible};
use crate::{Bound, Grouping, Relation};
use schema::Namespace;
use syntax::ast::{self, ColumnName, Expression, Literal, OrderBy};

/// The steps of a query, in the order in which they apply.
pub struct Select {
    pub from: Option<Relation>,
    pub filter: Option<Expr>,
    pub grouping: Option<Grouping>,
    /// These read the groups if there are any, and otherwise the rows.
    pub outputs: Vec<Expr>,
    pub distinct: bool,
    pub order: Vec<SortKey>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
    /// How many outputs the client sees. The rest are for sorting.
    pub width: usize,
}

pub fn select(
    query: &ast::Query,
    names: &Namespace,
    inputs: &mut Inputs,
) -> Bound<(Select, Vec<ResultColumn>)> {
    let (select, reference) = plain(query)?;
    let from = reference
        .as_ref()
        .map(|from| relation(&from.name, names))
        .transpose()?;
    let (columns, primary_key) = match &from {
        Some(Relation::Table(table)) => (&table.columns, Some(&table.key[..])),
        Some(Relation::View(view)) => (
            &view
                .columns()
                .map(|(name, ty)| schema::Column::new(name, ty))
                .collect(),
            None,
        ),
        None => (&Vec::new(), None),
    };
    let visible = reference
        .as_ref()
        .map(|reference| Visible { reference, columns });
    let mut scope = Scope::new(inputs, visible, Clause::Results);

    let mut outputs = scope.outputs(&select.outputs)?;
    let filter = scope.filter(select.filter.as_ref())?;
    scope.enter(Clause::Results);
    let having = select
        .having
        .as_ref()
        .map(|having| scope.condition("HAVING", having))
        .transpose()?;
    let order = query
        .order_by
        .iter()
        .map(|by| scope.sort_key(by, &mut outputs));
    let order = order.collect::<Bound<_>>()?;
    let keys = select
        .group_by
        .iter()
        .flat_map(|item| match item {
            ast::GroupItem::Keys(keys) => &keys[..],
            _ => &[],
        })
        .map(|key| scope.group_key(key, &outputs));
    let keys = keys.collect::<Bound<Vec<_>>>()?;
    let offset = scope.row_count("OFFSET", query.limit.offset.as_ref())?;
    let limit = scope.row_count("LIMIT", query.limit.count.as_ref())?;

    let Outputs {
        exprs: mut outputs,
        columns,
    } = outputs;
    let (distinct, width) = (select.distinct == ast::Distinct::Rows, columns.len());
    if distinct && outputs.len() > width {
        let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    let is_grouped = !keys.is_empty() || having.is_some() || !scope.aggregates.is_empty();
    let grouping = is_grouped
        .then(|| scope.group(keys, primary_key, having, &mut outputs))
        .transpose()?;
    let select = Select {
        from,
        filter,
        grouping,
        outputs,
        distinct,
        order,
        offset,
        limit,
        width,
    };
    Ok((select, columns))
}

/// The parts of a query that reads at most one table.
fn plain(query: &ast::Query) -> Bound<(&ast::Select, Option<ast::TableReference>)> {
    let refusal = || SqlError::unsupported("a query of this form");
    let ast::QueryBody::Select(select) = &query.body else {
        return Err(refusal());
    };
    let is_plain = query.with.tables.is_empty()
        && query.locking.is_empty()
        && !query.limit.with_ties
        && !matches!(select.distinct, ast::Distinct::On(_))
        && select
            .group_by
            .iter()
            .all(|item| matches!(item, ast::GroupItem::Keys(keys) if !keys.is_empty()));
    match &select.from[..] {
        [] if is_plain => Ok((select, None)),
        [ast::FromItem::Named { name, alias, .. }]
            if is_plain && alias.iter().all(|alias| alias.columns.is_empty()) =>
        {
            let (name, alias) = (name.clone(), alias.as_ref().map(|alias| alias.name.clone()));
            Ok((select, Some(ast::TableReference { name, alias })))
        }
        _ => Err(refusal()),
    }
}

impl Scope<'_> {
    pub fn filter(&mut self, filter: Option<&Expression>) -> Bound<Option<Expr>> {
        self.enter(Clause::Plain("WHERE"));
        filter
            .map(|filter| self.condition("WHERE", filter))
            .transpose()
    }

    fn sort_key(&mut self, by: &OrderBy, outputs: &mut Outputs) -> Bound<SortKey> {
        let column = match output_named("ORDER BY", &by.expression, outputs)? {
            Some(column) => column,
            None => {
                let typed = self.bind(&by.expression)?;
                let (expr, _) = self.settle(typed)?;
                let known = outputs
                    .exprs
                    .iter()
                    .position(|output| identical(output, &expr));
                known.unwrap_or_else(|| {
                    outputs.exprs.push(expr);
                    outputs.exprs.len() - 1
                })
            }
        };
        Ok(SortKey {
            column,
            direction: if by.descending {
                Direction::Descending
            } else {
                Direction::Ascending
            },
            nulls: if by.nulls_first {
                Nulls::First
            } else {
                Nulls::Last
            },
        })
    }

    /// Unlike ORDER BY, GROUP BY prefers a column of the table to an output of the same name.
    fn group_key(&mut self, key: &Expression, outputs: &Outputs) -> Bound<Expr> {
        let in_table = matches!(key, Expression::Column(column) if column_named(self.columns(), &column.name).is_some());
        if !in_table && let Some(output) = output_named("GROUP BY", key, outputs)? {
            return Ok(outputs.exprs[output].clone());
        }
        let typed = self.enter(Clause::Plain("GROUP BY")).bind(key)?;
        Ok(self.settle(typed)?.0)
    }

    fn row_count(
        &mut self,
        clause: &'static str,
        count: Option<&Expression>,
    ) -> Bound<Option<Expr>> {
        self.enter(Clause::Plain(clause));
        let count = count
            .map(|count| self.argument(clause, count, Type::BigInt))
            .transpose()?;
        if count.as_ref().is_some_and(Expr::reads_columns) {
            let message = format!("argument of {clause} must not contain variables");
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        Ok(count)
    }
}

/// The output that an item of ORDER BY or GROUP BY means, if it is an output's name or position.
fn output_named(clause: &str, item: &Expression, outputs: &Outputs) -> Bound<Option<usize>> {
    let width = outputs.columns.len();
    match item {
        Expression::Column(ColumnName { table: None, name }) => {
            let mut named = (0..width).filter(|&output| outputs.columns[output].name == *name);
            let Some(first) = named.next() else {
                return Ok(None);
            };
            if named.all(|other| identical(&outputs.exprs[first], &outputs.exprs[other])) {
                return Ok(Some(first));
            }
            Err(SqlError::new(
                SqlState::AMBIGUOUS_COLUMN,
                format!("{clause} \"{name}\" is ambiguous"),
            ))
        }
        Expression::Literal(Literal::Integer(position)) => match usize::try_from(*position) {
            Ok(position) if (1..=width).contains(&position) => Ok(Some(position - 1)),
            _ => {
                let message = format!("{clause} position {position} is not in select list");
                Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))
            }
        },
        Expression::Literal(_) => Err(SqlError::new(
            SqlState::SYNTAX_ERROR,
            format!("non-integer constant in {clause}"),
        )),
        _ => Ok(None),
    }
}
