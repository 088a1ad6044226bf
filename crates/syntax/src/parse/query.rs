//! SELECT, INSERT, UPDATE and DELETE.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use value::SqlError;

use super::expression::{expression, optional};
use super::{Parsed, node, refuse};
use crate::ast::{
    Assignment, Delete, Expression, Insert, OrderBy, Output, Select, TableReference, Update,
};

pub fn select(statement: pg::SelectStmt) -> Parsed<Select> {
    let (operation, limit_option) = (statement.op(), statement.limit_option());
    let pg::SelectStmt {
        distinct_clause,
        into_clause,
        target_list,
        from_clause,
        where_clause,
        group_clause,
        group_distinct,
        having_clause,
        window_clause,
        values_lists,
        sort_clause,
        limit_offset,
        limit_count,
        limit_option: _,
        locking_clause,
        with_clause,
        op: _,
        all: _,
        larg: _,
        rarg: _,
    } = statement;
    refuse([
        (operation == pg::SetOperation::SetopUnion, "UNION"),
        (operation == pg::SetOperation::SetopIntersect, "INTERSECT"),
        (operation == pg::SetOperation::SetopExcept, "EXCEPT"),
        (with_clause.is_some(), "WITH"),
        (into_clause.is_some(), "SELECT INTO"),
        (
            distinct_clause.iter().any(|on| on.node.is_some()),
            "DISTINCT ON",
        ),
        (from_clause.len() > 1, "a join of several tables in FROM"),
        (group_distinct, "GROUP BY DISTINCT"),
        (!window_clause.is_empty(), "WINDOW"),
        (!values_lists.is_empty(), "VALUES as a query"),
        (
            limit_option == pg::LimitOption::WithTies,
            "FETCH ... WITH TIES",
        ),
        (!locking_clause.is_empty(), "FOR UPDATE or FOR SHARE"),
    ])?;
    Ok(Select {
        distinct: !distinct_clause.is_empty(),
        outputs: node::each(target_list, output)?,
        from: node::each(from_clause, source)?.pop(),
        filter: optional(where_clause)?,
        group_by: node::each(group_clause, expression)?,
        having: optional(having_clause)?,
        order_by: node::each(sort_clause, order_by)?,
        limit: optional(limit_count)?,
        offset: optional(limit_offset)?,
    })
}

fn source(node: NodeEnum) -> Parsed<TableReference> {
    match node {
        NodeEnum::RangeVar(relation) => node::table(Some(relation)),
        other => Err(node::unsupported(&other)),
    }
}

/// The name and the value of an item in a select list, a column list or a SET clause.
fn target(node: NodeEnum) -> Parsed<(String, Option<Box<pg::Node>>)> {
    let NodeEnum::ResTarget(target) = node else {
        return Err(node::unsupported(&node));
    };
    let pg::ResTarget {
        name,
        indirection,
        val,
        location: _,
    } = *target;
    refuse([(!indirection.is_empty(), "assignment to part of a column")])?;
    Ok((name, val))
}

fn output(node: NodeEnum) -> Parsed<Output> {
    let (alias, value) = target(node)?;
    let is_star = |field: &mut pg::Node| matches!(field.node, Some(NodeEnum::AStar(_)));
    let mut value = node::required(value)?;
    if let NodeEnum::ColumnRef(pg::ColumnRef {
        fields,
        location: _,
    }) = &mut value
        && fields.pop_if(is_star).is_some()
    {
        let table = node::each(std::mem::take(fields), node::word)?;
        let table = (!table.is_empty()).then(|| node::qualified_name(table));
        return Ok(Output::Star(table.transpose()?));
    }
    Ok(Output::Expression {
        expression: expression(value)?,
        alias: node::non_empty(alias),
    })
}

fn order_by(node: NodeEnum) -> Parsed<OrderBy> {
    let NodeEnum::SortBy(sort) = node else {
        return Err(node::unsupported(&node));
    };
    let descending = sort.sortby_dir() == pg::SortByDir::SortbyDesc;
    let nulls_first = match sort.sortby_nulls() {
        pg::SortByNulls::SortbyNullsFirst => true,
        pg::SortByNulls::SortbyNullsLast => false,
        pg::SortByNulls::SortbyNullsDefault | pg::SortByNulls::Undefined => descending,
    };
    let pg::SortBy {
        node,
        sortby_dir: _,
        sortby_nulls: _,
        use_op,
        location: _,
    } = *sort;
    refuse([(!use_op.is_empty(), "ORDER BY ... USING")])?;
    Ok(OrderBy {
        expression: expression(node::required(node)?)?,
        descending,
        nulls_first,
    })
}

fn returning(clause: Option<pg::ReturningClause>) -> Parsed<Vec<Output>> {
    let pg::ReturningClause { options, exprs } = clause.unwrap_or_default();
    refuse([(!options.is_empty(), "RETURNING WITH")])?;
    node::each(exprs, output)
}

pub fn insert(statement: pg::InsertStmt) -> Parsed<Insert> {
    let overriding = statement.r#override();
    let pg::InsertStmt {
        relation,
        cols,
        select_stmt,
        on_conflict_clause,
        returning_clause,
        with_clause,
        r#override: _,
    } = statement;
    refuse([
        (with_clause.is_some(), "WITH"),
        (on_conflict_clause.is_some(), "ON CONFLICT"),
        (
            overriding != pg::OverridingKind::OverridingNotSet,
            "OVERRIDING",
        ),
    ])?;
    let rows = match select_stmt.map(|source| node::open(*source)).transpose()? {
        None => vec![Vec::new()],
        Some(NodeEnum::SelectStmt(source)) => values(*source)?,
        Some(other) => return Err(node::unsupported(&other)),
    };
    Ok(Insert {
        table: node::table(relation)?,
        columns: node::each(cols, |column| Ok(target(column)?.0))?,
        rows,
        returning: returning(returning_clause)?,
    })
}

/// The rows of a VALUES that has no other clause.
fn values(mut source: pg::SelectStmt) -> Parsed<Vec<Vec<Expression>>> {
    let rows = std::mem::take(&mut source.values_lists);
    let nothing_else = pg::SelectStmt {
        limit_option: pg::LimitOption::Default.into(),
        op: pg::SetOperation::SetopNone.into(),
        ..pg::SelectStmt::default()
    };
    if rows.is_empty() || source != nothing_else {
        return Err(SqlError::unsupported("INSERT from a query"));
    }
    node::each(rows, |row| node::each(node::list(row)?, expression))
}

pub fn update(statement: pg::UpdateStmt) -> Parsed<Update> {
    let pg::UpdateStmt {
        relation,
        target_list,
        where_clause,
        from_clause,
        returning_clause,
        with_clause,
    } = statement;
    refuse([
        (with_clause.is_some(), "WITH"),
        (!from_clause.is_empty(), "UPDATE ... FROM"),
    ])?;
    let assignment = |node| {
        let (column, value) = target(node)?;
        let value = expression(node::required(value)?)?;
        Ok(Assignment { column, value })
    };
    Ok(Update {
        table: node::table(relation)?,
        assignments: node::each(target_list, assignment)?,
        filter: optional(where_clause)?,
        returning: returning(returning_clause)?,
    })
}

pub fn delete(statement: pg::DeleteStmt) -> Parsed<Delete> {
    let pg::DeleteStmt {
        relation,
        using_clause,
        where_clause,
        returning_clause,
        with_clause,
    } = statement;
    refuse([
        (with_clause.is_some(), "WITH"),
        (!using_clause.is_empty(), "DELETE ... USING"),
    ])?;
    Ok(Delete {
        table: node::table(relation)?,
        filter: optional(where_clause)?,
        returning: returning(returning_clause)?,
    })
}
