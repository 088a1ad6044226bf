//! Queries: SELECT, VALUES, set operations, WITH, and subqueries in expressions.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::Duplicates;

use super::expression::{built_in, expression, operator_name, optional};
use super::write::{delete, insert, target, update};
use super::{Parsed, from, nesting, node, refuse, syntax_error, window};
use crate::ast::{
    CommonTable, Distinct, Expression, GroupItem, Limit, Location, LockStrength, LockWait, Locking,
    Materialization, OrderBy, Output, Query, QueryBody, Select, SetOperation, SetOperator,
    Subquery, SubqueryUse, With, WithBody,
};

pub fn query(mut statement: pg::SelectStmt) -> Parsed<Query> {
    let _level = nesting::descend(1)?;
    use std::mem::take;
    Ok(Query {
        with: with(statement.with_clause.take())?,
        order_by: node::each(take(&mut statement.sort_clause), order_by)?,
        limit: Limit {
            with_ties: statement.limit_option() == pg::LimitOption::WithTies,
            count: optional(statement.limit_count.take())?,
            offset: optional(statement.limit_offset.take())?,
        },
        locking: node::each(take(&mut statement.locking_clause), locking)?,
        body: body(statement)?,
    })
}

pub fn required_query(node: Option<Box<pg::Node>>) -> Parsed<Query> {
    match node::required(node)? {
        NodeEnum::SelectStmt(statement) => query(*statement),
        other => Err(node::unsupported(&other)),
    }
}

fn body(statement: pg::SelectStmt) -> Parsed<QueryBody> {
    let operator = set_operator(statement.op());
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
        op: _,
        all,
        larg,
        rarg,
        // `query` has taken these.
        with_clause: _,
        sort_clause: _,
        limit_offset: _,
        limit_count: _,
        limit_option: _,
        locking_clause: _,
    } = statement;
    refuse([(into_clause.is_some(), "SELECT INTO")])?;
    if let Some(operator) = operator {
        return Ok(QueryBody::SetOperation(Box::new(SetOperation {
            operator,
            duplicates: if all {
                Duplicates::Keep
            } else {
                Duplicates::Drop
            },
            left: query(*node::present(larg)?)?,
            right: query(*node::present(rarg)?)?,
        })));
    }
    if !values_lists.is_empty() {
        let row = |row| node::each(node::list(row)?, expression);
        return node::each(values_lists, row).map(QueryBody::Values);
    }
    Ok(QueryBody::Select(Box::new(Select {
        distinct: distinct(distinct_clause)?,
        outputs: node::each(target_list, output)?,
        from: node::each(from_clause, from::item)?,
        filter: optional(where_clause)?,
        group_by: node::each(group_clause, group_item)?,
        distinct_groupings: group_distinct,
        having: optional(having_clause)?,
        windows: node::each(window_clause, window::named)?,
    })))
}

fn set_operator(operator: pg::SetOperation) -> Option<SetOperator> {
    match operator {
        pg::SetOperation::SetopUnion => Some(SetOperator::Union),
        pg::SetOperation::SetopIntersect => Some(SetOperator::Intersect),
        pg::SetOperation::SetopExcept => Some(SetOperator::Except),
        pg::SetOperation::SetopNone | pg::SetOperation::Undefined => None,
    }
}

fn distinct(on: Vec<pg::Node>) -> Parsed<Distinct> {
    match on.first() {
        None => Ok(Distinct::No),
        Some(pg::Node { node: None }) => Ok(Distinct::Rows),
        Some(_) => node::each(on, expression).map(Distinct::On),
    }
}

pub fn is_star(field: &mut pg::Node) -> bool {
    matches!(field.node, Some(NodeEnum::AStar(_)))
}

/// What the grammar makes up, as for `TABLE t`, is nowhere in the text, and is put at its start.
pub fn location(offset: i32) -> Location {
    Location(usize::try_from(offset).unwrap_or(0))
}

pub fn output(node: NodeEnum) -> Parsed<Output> {
    let start = match &node {
        NodeEnum::ResTarget(target) => location(target.location),
        _ => Location::default(),
    };
    let (alias, value) = target(node)?;
    let mut value = node::required(value)?;
    if let NodeEnum::ColumnRef(pg::ColumnRef {
        fields,
        location: offset,
    }) = &mut value
        && fields.pop_if(is_star).is_some()
    {
        let table = node::each(std::mem::take(fields), node::word)?;
        let table = (!table.is_empty()).then(|| node::qualified_name(table));
        return Ok(Output::Star(table.transpose()?, location(*offset)));
    }
    Ok(match expression(value)? {
        Expression::Field(record, None) => Output::Fields(*record, start),
        expression => Output::Expression {
            expression,
            alias: node::non_empty(alias),
        },
    })
}

fn group_item(node: NodeEnum) -> Parsed<GroupItem> {
    let _level = nesting::descend(1)?;
    use pg::GroupingSetKind as Kind;
    match node {
        NodeEnum::GroupingSet(set) => {
            let build = match set.kind() {
                Kind::GroupingSetRollup => GroupItem::Rollup,
                Kind::GroupingSetCube => GroupItem::Cube,
                Kind::GroupingSetSets => GroupItem::Sets,
                _ => return node::each(set.content, expression).map(GroupItem::Keys),
            };
            node::each(set.content, group_item).map(build)
        }
        NodeEnum::RowExpr(row) if row.row_format() == pg::CoercionForm::CoerceImplicitCast => {
            node::each(row.args, expression).map(GroupItem::Keys)
        }
        key => Ok(GroupItem::Keys(vec![expression(key)?])),
    }
}

pub fn grouping(function: pg::GroupingFunc) -> Parsed<Expression> {
    node::each(function.args, expression).map(Expression::Grouping)
}

pub fn order_by(node: NodeEnum) -> Parsed<OrderBy> {
    let NodeEnum::SortBy(sort) = node else {
        return Err(node::unsupported(&node));
    };
    let (direction, nulls) = (sort.sortby_dir(), sort.sortby_nulls());
    let pg::SortBy {
        node,
        sortby_dir: _,
        sortby_nulls: _,
        use_op,
        location: _,
    } = *sort;
    let descending = if use_op.is_empty() {
        direction == pg::SortByDir::SortbyDesc
    } else {
        let operator = built_in(use_op)?;
        let is_other = operator != "<" && operator != ">";
        refuse([(is_other, "ORDER BY ... USING any operator but < or >")])?;
        operator == ">"
    };
    Ok(OrderBy {
        expression: expression(node::required(node)?)?,
        descending,
        nulls_first: match nulls {
            pg::SortByNulls::SortbyNullsFirst => true,
            pg::SortByNulls::SortbyNullsLast => false,
            pg::SortByNulls::SortbyNullsDefault | pg::SortByNulls::Undefined => descending,
        },
    })
}

fn locking(node: NodeEnum) -> Parsed<Locking> {
    let NodeEnum::LockingClause(clause) = node else {
        return Err(node::unsupported(&node));
    };
    let strength = match clause.strength() {
        pg::LockClauseStrength::LcsForkeyshare => LockStrength::KeyShare,
        pg::LockClauseStrength::LcsForshare => LockStrength::Share,
        pg::LockClauseStrength::LcsFornokeyupdate => LockStrength::NoKeyUpdate,
        _ => LockStrength::Update,
    };
    let wait = match clause.wait_policy() {
        pg::LockWaitPolicy::LockWaitSkip => LockWait::SkipLocked,
        pg::LockWaitPolicy::LockWaitError => LockWait::NoWait,
        pg::LockWaitPolicy::LockWaitBlock | pg::LockWaitPolicy::Undefined => LockWait::Wait,
    };
    let name = |node| match node {
        NodeEnum::RangeVar(relation) if relation.schemaname.is_empty() => Ok(relation.relname),
        _ => Err(syntax_error(format!(
            "{} must specify unqualified relation names",
            strength.clause()
        ))),
    };
    let of = node::each(clause.locked_rels, name)?;
    Ok(Locking { strength, of, wait })
}

pub fn with(clause: Option<pg::WithClause>) -> Parsed<With> {
    let pg::WithClause {
        ctes,
        recursive,
        location: _,
    } = clause.unwrap_or_default();
    let tables = node::each(ctes, common_table)?;
    Ok(With { recursive, tables })
}

fn common_table(node: NodeEnum) -> Parsed<CommonTable> {
    let _level = nesting::descend(1)?;
    let NodeEnum::CommonTableExpr(table) = node else {
        return Err(node::unsupported(&node));
    };
    let materialization = match table.ctematerialized() {
        pg::CteMaterialize::Always => Materialization::Always,
        pg::CteMaterialize::Never => Materialization::Never,
        _ => Materialization::Unsaid,
    };
    let pg::CommonTableExpr {
        ctename,
        aliascolnames,
        ctematerialized: _,
        ctequery,
        search_clause,
        cycle_clause,
        location: _,
        cterecursive: _,
        cterefcount: _,
        ctecolnames: _,
        ctecoltypes: _,
        ctecoltypmods: _,
        ctecolcollations: _,
    } = *table;
    refuse([
        (search_clause.is_some(), "SEARCH in a WITH query"),
        (cycle_clause.is_some(), "CYCLE in a WITH query"),
    ])?;
    Ok(CommonTable {
        name: ctename,
        columns: node::each(aliascolnames, node::word)?,
        materialization,
        body: with_body(node::required(ctequery)?)?,
    })
}

pub fn with_body(node: NodeEnum) -> Parsed<WithBody> {
    Ok(match node {
        NodeEnum::SelectStmt(it) => WithBody::Query(Box::new(query(*it)?)),
        NodeEnum::InsertStmt(it) => WithBody::Insert(Box::new(insert(*it)?)),
        NodeEnum::UpdateStmt(it) => WithBody::Update(Box::new(update(*it)?)),
        NodeEnum::DeleteStmt(it) => WithBody::Delete(Box::new(delete(*it)?)),
        other => return Err(node::unsupported(&other)),
    })
}

pub fn subquery(link: pg::SubLink) -> Parsed<Expression> {
    let kind = link.sub_link_type();
    let pg::SubLink {
        xpr: _,
        sub_link_type: _,
        sub_link_id: _,
        testexpr,
        oper_name,
        subselect,
        location: _,
    } = link;
    let operator = match oper_name.is_empty() {
        true => "=".to_owned(),
        false => operator_name(oper_name)?,
    };
    let subject = || match node::required(testexpr)? {
        NodeEnum::RowExpr(row) => node::each(row.args, expression),
        value => Ok(vec![expression(value)?]),
    };
    let usage = match kind {
        pg::SubLinkType::ExistsSublink => SubqueryUse::Exists,
        pg::SubLinkType::ArraySublink => SubqueryUse::Array,
        pg::SubLinkType::AnySublink => SubqueryUse::Any(subject()?, operator),
        pg::SubLinkType::AllSublink => SubqueryUse::All(subject()?, operator),
        _ => SubqueryUse::Scalar,
    };
    let query = required_query(subselect)?;
    Ok(Expression::Subquery(Box::new(Subquery { usage, query })))
}
