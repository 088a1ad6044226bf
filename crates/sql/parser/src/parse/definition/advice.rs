//! Advice on how PostgreSQL should store a table, or plan for it. What it names must exist, and nothing of it is kept.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::SqlError;

use super::alter::alone;
use crate::ast::definition::{Action, Alter, ColumnAction, Command, Definition, Kind};
use crate::parse::{Parsed, node, refuse};

/// The statement, if it is one of these.
pub fn definition(statement: &NodeEnum) -> Parsed<Option<Definition>> {
    let (tag, command) = match statement {
        NodeEnum::CreateStatsStmt(it) => ("CREATE STATISTICS", create_statistics(it.clone())?),
        NodeEnum::DropStmt(it) if it.remove_type() == pg::ObjectType::ObjectStatisticExt => {
            let nothing = pg::DropStmt {
                objects: Vec::new(),
                remove_type: pg::ObjectType::ObjectTable.into(),
                ..*it
            };
            ("DROP STATISTICS", super::object::drop(nothing)?)
        }
        NodeEnum::ClusterStmt(it) => {
            refuse([(it.relation.is_none(), "CLUSTER without a table")])?;
            let action = Action::ClusterOn(node::non_empty(it.indexname.clone()));
            let table = super::relation(it.relation.clone())?;
            ("CLUSTER", Command::Alter(alone(Kind::Table, table, action)))
        }
        _ => return Ok(None),
    };
    Ok(Some(Definition { tag, command }))
}

fn create_statistics(statement: pg::CreateStatsStmt) -> Parsed<Command> {
    for kind in node::each(statement.stat_types, node::word)? {
        among(
            "statistics kind",
            &kind,
            &["dependencies", "mcv", "ndistinct"],
        )?;
    }
    let Ok([NodeEnum::RangeVar(table)]) = <[_; 1]>::try_from(node::each(statement.relations, Ok)?)
    else {
        return Err(SqlError::unsupported(
            "CREATE STATISTICS on anything but one table",
        ));
    };
    let columns = node::each(statement.exprs, |key| match key {
        NodeEnum::StatsElem(key) => Ok(node::non_empty(key.name)),
        other => Err(node::unsupported(&other)),
    })?;
    let advise = |column| Action::Column(column, ColumnAction::Advise);
    Ok(Command::Alter(Alter {
        kind: Kind::Table,
        name: super::relation(Some(table))?,
        if_exists: false,
        is_only: false,
        actions: columns.into_iter().flatten().map(advise).collect(),
    }))
}

/// `SET STORAGE` or `SET COMPRESSION`.
pub fn on_storage(subtype: pg::AlterTableType, given: NodeEnum) -> Parsed<ColumnAction> {
    let word = node::word(given)?;
    match subtype {
        pg::AlterTableType::AtSetStorage => among(
            "storage type",
            &word,
            &["extended", "external", "main", "plain"],
        )?,
        _ => among("compression method", &word, &["default", "lz4", "pglz"])?,
    }
    Ok(ColumnAction::Advise)
}

fn among(what: &str, word: &str, known: &[&str]) -> Parsed<()> {
    let error = || SqlError::invalid_parameter(format!("invalid {what} \"{word}\""));
    known.contains(&word).then_some(()).ok_or_else(error)
}
