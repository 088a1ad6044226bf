//! SELECT, INSERT, UPDATE and DELETE.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use value::SqlError;

use super::expression::{expression, optional};
use super::select::output;
use super::{Parsed, node, refuse};
use crate::ast::{Assignment, Delete, Expression, Insert, Output, Update};

/// The name and the value of an item in a select list, a column list or a SET clause.
pub fn target(node: NodeEnum) -> Parsed<(String, Option<Box<pg::Node>>)> {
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
