//! MERGE.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::expression::{expression, optional};
use super::select::with;
use super::write::{assignments, column_names, overriding};
use super::{Parsed, from, node, refuse};
use crate::ast::{Merge, MergeAction, MergeClause};

pub fn merge(statement: pg::MergeStmt) -> Parsed<Merge> {
    let pg::MergeStmt {
        relation,
        source_relation,
        join_condition,
        merge_when_clauses,
        returning_clause,
        with_clause,
    } = statement;
    refuse([(returning_clause.is_some(), "RETURNING in MERGE")])?;
    Ok(Merge {
        with: with(with_clause)?,
        table: node::table(relation)?,
        source: from::item(node::required(source_relation)?)?,
        condition: expression(node::required(join_condition)?)?,
        clauses: node::each(merge_when_clauses, clause)?,
    })
}

fn clause(node: NodeEnum) -> Parsed<MergeClause> {
    let NodeEnum::MergeWhenClause(clause) = node else {
        return Err(node::unsupported(&node));
    };
    let (kind, command) = (clause.match_kind(), clause.command_type());
    let overriding = overriding(clause.r#override());
    let pg::MergeWhenClause {
        match_kind: _,
        command_type: _,
        r#override: _,
        condition,
        target_list,
        values,
    } = *clause;
    let is_by_source = kind == pg::MergeMatchKind::MergeWhenNotMatchedBySource;
    refuse([(is_by_source, "WHEN NOT MATCHED BY SOURCE")])?;
    Ok(MergeClause {
        is_matched: kind == pg::MergeMatchKind::MergeWhenMatched,
        condition: optional(condition)?,
        action: match command {
            pg::CmdType::CmdInsert => Some(MergeAction::Insert {
                columns: column_names(target_list)?,
                overriding,
                values: node::each(values, expression)?,
            }),
            pg::CmdType::CmdUpdate => Some(MergeAction::Update(assignments(target_list)?)),
            pg::CmdType::CmdDelete => Some(MergeAction::Delete),
            _ => None,
        },
    })
}
