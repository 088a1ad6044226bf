//! INSERT, UPDATE, DELETE and SET CONSTRAINTS.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::{SqlError, SqlState};

use super::expression::{expression, optional};
use super::select::{output, query, required_query, with};
use super::{Parsed, from, node, refuse, syntax_error};
use crate::ast::{
    Arbiter, Assignment, ColumnName, Delete, Expression, Insert, InsertSource, Limit, OnConflict,
    Output, Overriding, Query, QueryBody, Resolution, SetConstraints, Timing, Update,
};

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

pub fn overriding(kind: pg::OverridingKind) -> Option<Overriding> {
    match kind {
        pg::OverridingKind::OverridingSystemValue => Some(Overriding::SystemValue),
        pg::OverridingKind::OverridingUserValue => Some(Overriding::UserValue),
        pg::OverridingKind::OverridingNotSet | pg::OverridingKind::Undefined => None,
    }
}

pub fn column_names(columns: Vec<pg::Node>) -> Parsed<Vec<String>> {
    node::each(columns, |column| Ok(target(column)?.0))
}

pub fn insert(statement: pg::InsertStmt) -> Parsed<Insert> {
    let overriding = overriding(statement.r#override());
    let pg::InsertStmt {
        relation,
        cols,
        select_stmt,
        on_conflict_clause,
        returning_clause,
        with_clause,
        r#override: _,
    } = statement;
    let source = match select_stmt.map(|source| node::open(*source)).transpose()? {
        None => InsertSource::Values(vec![Vec::new()]),
        Some(NodeEnum::SelectStmt(source)) => insert_source(query(*source)?),
        Some(other) => return Err(node::unsupported(&other)),
    };
    Ok(Insert {
        with: with(with_clause)?,
        table: node::table(relation)?,
        columns: column_names(cols)?,
        overriding,
        source,
        on_conflict: on_conflict_clause.map(|it| on_conflict(*it)).transpose()?,
        returning: returning(returning_clause)?,
    })
}

fn insert_source(query: Query) -> InsertSource {
    let is_bare = query.with.tables.is_empty()
        && query.order_by.is_empty()
        && query.limit == Limit::default()
        && query.locking.is_empty();
    match query.body {
        QueryBody::Values(rows) if is_bare => InsertSource::Values(rows),
        _ => InsertSource::Query(Box::new(query)),
    }
}

fn on_conflict(clause: pg::OnConflictClause) -> Parsed<OnConflict> {
    let action = clause.action();
    let pg::OnConflictClause {
        action: _,
        infer,
        target_list,
        where_clause,
        location: _,
    } = clause;
    let arbiter = infer.map_or(Ok(Arbiter::All), |infer| arbiter(*infer))?;
    let resolution = match action {
        pg::OnConflictAction::OnconflictNothing => None,
        pg::OnConflictAction::OnconflictUpdate if arbiter == Arbiter::All => {
            let message =
                "ON CONFLICT DO UPDATE requires inference specification or constraint name";
            return Err(syntax_error(message).with_hint("For example, ON CONFLICT (column_name)."));
        }
        pg::OnConflictAction::OnconflictUpdate => Some(Resolution {
            assignments: assignments(target_list)?,
            filter: optional(where_clause)?,
        }),
        _ => return Err(SqlError::unsupported("this action of ON CONFLICT")),
    };
    Ok(OnConflict {
        arbiter,
        resolution,
    })
}

fn arbiter(clause: pg::InferClause) -> Parsed<Arbiter> {
    let pg::InferClause {
        index_elems,
        where_clause,
        conname,
        location: _,
    } = clause;
    if let Some(name) = node::non_empty(conname) {
        return Ok(Arbiter::Constraint(name));
    }
    let keys = node::each(index_elems, arbiter_key)?;
    Ok(Arbiter::Inferred(keys, optional(where_clause)?))
}

fn arbiter_key(node: NodeEnum) -> Parsed<Expression> {
    let NodeEnum::IndexElem(key) = node else {
        return Err(node::unsupported(&node));
    };
    let forbid = |what: &str| {
        let message = format!("{what} is not allowed in ON CONFLICT clause");
        Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))
    };
    if key.ordering() != pg::SortByDir::SortbyDefault {
        return forbid("ASC/DESC");
    }
    if key.nulls_ordering() != pg::SortByNulls::SortbyNullsDefault {
        return forbid("NULLS FIRST/LAST");
    }
    let pg::IndexElem {
        name,
        expr,
        indexcolname: _,
        collation,
        opclass,
        opclassopts: _,
        ordering: _,
        nulls_ordering: _,
    } = *key;
    refuse([
        (!collation.is_empty(), "COLLATE in ON CONFLICT"),
        (!opclass.is_empty(), "an operator class in ON CONFLICT"),
    ])?;
    let column = Expression::Column(ColumnName::new(None, name));
    Ok(optional(expr)?.unwrap_or(column))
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
    Ok(Update {
        with: with(with_clause)?,
        table: node::table(relation)?,
        assignments: assignments(target_list)?,
        from: node::each(from_clause, from::item)?,
        filter: optional(where_clause)?,
        returning: returning(returning_clause)?,
    })
}

/// The grammar gives `(a, b) = source` as one item for each column, each with the whole source.
pub fn assignments(items: Vec<pg::Node>) -> Parsed<Vec<Assignment>> {
    let (mut assignments, mut columns) = (Vec::new(), Vec::new());
    for item in items {
        let (column, value) = match node::open(item)? {
            NodeEnum::ResTarget(item) if !item.indirection.is_empty() => {
                assignments.push(assign_element(*item)?);
                continue;
            }
            item => target(item)?,
        };
        let part = match node::required(value)? {
            NodeEnum::MultiAssignRef(part) => part,
            value => {
                assignments.push(Assignment::Column(column, expression(value)?));
                continue;
            }
        };
        let pg::MultiAssignRef {
            source,
            colno,
            ncolumns,
        } = *part;
        columns.push(column);
        if colno == ncolumns {
            let columns = std::mem::take(&mut columns);
            assignments.extend(assign_row(columns, node::required(source)?)?);
        }
    }
    Ok(assignments)
}

fn assign_element(item: pg::ResTarget) -> Parsed<Assignment> {
    let subscripts = node::each(item.indirection, |step| match step {
        NodeEnum::AIndices(indices) => super::composite::subscript(*indices),
        _ => Err(SqlError::unsupported("assignment to a field of a column")),
    })?;
    let value = expression(node::required(item.val)?)?;
    Ok(Assignment::Element(item.name, subscripts, value))
}

fn assign_row(columns: Vec<String>, source: NodeEnum) -> Parsed<Vec<Assignment>> {
    match source {
        NodeEnum::SubLink(link) if link.sub_link_type() == pg::SubLinkType::ExprSublink => {
            let query = Box::new(required_query(link.subselect)?);
            Ok(vec![Assignment::Row(columns, query)])
        }
        NodeEnum::RowExpr(row) => {
            let values = node::each(row.args, expression)?;
            if values.iter().any(Expression::is_star) {
                return Ok(vec![Assignment::StarredRow(columns, values)]);
            }
            if values.len() != columns.len() {
                return Err(syntax_error(
                    "number of columns does not match number of values",
                ));
            }
            let assignment = |(column, value)| Assignment::Column(column, value);
            Ok(columns.into_iter().zip(values).map(assignment).collect())
        }
        _ => Err(SqlError::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression",
        )),
    }
}

pub fn delete(statement: pg::DeleteStmt) -> Parsed<Delete> {
    let pg::DeleteStmt {
        relation,
        using_clause,
        where_clause,
        returning_clause,
        with_clause,
    } = statement;
    Ok(Delete {
        with: with(with_clause)?,
        table: node::table(relation)?,
        using: node::each(using_clause, from::item)?,
        filter: optional(where_clause)?,
        returning: returning(returning_clause)?,
    })
}

pub fn set_constraints(statement: pg::ConstraintsSetStmt) -> Parsed<SetConstraints> {
    let pg::ConstraintsSetStmt {
        constraints,
        deferred,
    } = statement;
    let name = |node| match node {
        NodeEnum::RangeVar(name) => Ok(node::table(Some(name))?.name),
        other => Err(node::unsupported(&other)),
    };
    Ok(SetConstraints {
        names: node::each(constraints, name)?,
        timing: match deferred {
            true => Timing::Deferred,
            false => Timing::Immediate,
        },
    })
}
