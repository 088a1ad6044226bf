//! CREATE TABLE in its three forms, TRUNCATE and LOCK.

use catalog::OnCommit;
use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::{
    behavior, check_tablespace, column, constraint, new_relation, relation, relations,
    storage_options,
};
use crate::ast::definition::{
    Command, CreateTable, Definition, Like, LikeParts, LockTables, TableElement, TableLock,
    Truncate,
};
use crate::parse::{Parsed, node, refuse, select};

pub fn create(statement: pg::CreateStmt) -> Parsed<Command> {
    let on_commit = on_commit(statement.oncommit());
    let pg::CreateStmt {
        relation,
        table_elts,
        inh_relations,
        partbound,
        partspec,
        of_typename,
        constraints,
        nnconstraints,
        options,
        oncommit: _,
        tablespacename,
        access_method,
        if_not_exists,
    } = statement;
    let has_columns = table_elts
        .iter()
        .any(|it| matches!(it.node, Some(NodeEnum::ColumnDef(_))));
    refuse([
        (
            partbound.is_some() && has_columns,
            "an option on a column in PARTITION OF",
        ),
        (partbound.is_none() && !inh_relations.is_empty(), "INHERITS"),
        (of_typename.is_some(), "a typed table"),
    ])?;
    let (name, persistence) = new_relation(relation)?;
    check_storage(&tablespacename, &access_method)?;
    let elements = [table_elts, constraints, nnconstraints].concat();
    let elements = node::each(elements, |element| match element {
        NodeEnum::ColumnDef(it) => column::definition(*it, &name.name).map(TableElement::Column),
        NodeEnum::TableLikeClause(clause) => like(clause).map(TableElement::Like),
        other => constraint::of_table(other).map(TableElement::Constraint),
    })?;
    Ok(Command::CreateTable(CreateTable {
        name,
        persistence,
        on_commit,
        if_not_exists,
        elements,
        options: storage_options(options)?,
        partition_by: partspec.map(super::partition::keys).transpose()?,
        partition_of: relations(inh_relations)?
            .pop()
            .zip(partbound.map(super::partition::bound).transpose()?),
        source: None,
    }))
}

fn on_commit(action: pg::OnCommitAction) -> Option<OnCommit> {
    match action {
        pg::OnCommitAction::OncommitPreserveRows => Some(OnCommit::PreserveRows),
        pg::OnCommitAction::OncommitDeleteRows => Some(OnCommit::DeleteRows),
        pg::OnCommitAction::OncommitDrop => Some(OnCommit::Drop),
        pg::OnCommitAction::OncommitNoop | pg::OnCommitAction::Undefined => None,
    }
}

pub fn check_storage(tablespace: &str, method: &str) -> Parsed<()> {
    check_tablespace(tablespace)?;
    refuse([(!["", "heap"].contains(&method), "a table access method")])
}

fn like(clause: pg::TableLikeClause) -> Parsed<Like> {
    let pg::TableLikeClause {
        relation: table,
        options,
        relation_oid: _,
    } = clause;
    // The other bits are for compression, statistics and storage, of which no table has any.
    let has = |bit: u32| options & (1 << bit) != 0;
    Ok(Like {
        table: relation(table)?,
        including: LikeParts {
            comments: has(0),
            checks: has(2),
            defaults: has(3),
            generated: has(4),
            identity: has(5),
            indexes: has(6),
        },
    })
}

pub fn create_as(statement: pg::CreateTableAsStmt) -> Parsed<Command> {
    let pg::CreateTableAsStmt {
        query,
        into,
        objtype: _,
        is_select_into: _,
        if_not_exists,
    } = statement;
    let table = match node::required(query)? {
        NodeEnum::SelectStmt(query) => from_query(*query, *node::present(into)?)?,
        other => return Err(node::unsupported(&other)),
    };
    Ok(Command::CreateTable(CreateTable {
        if_not_exists,
        ..table
    }))
}

/// `SELECT .. INTO table`, with that clause taken out of the query.
pub fn select_into(query: pg::SelectStmt, into: pg::IntoClause) -> Parsed<Definition> {
    Ok(Definition {
        tag: "SELECT INTO",
        command: Command::CreateTable(from_query(query, into)?),
    })
}

fn from_query(query: pg::SelectStmt, into: pg::IntoClause) -> Parsed<CreateTable> {
    let on_commit = on_commit(into.on_commit());
    let pg::IntoClause {
        rel,
        col_names,
        access_method,
        options,
        on_commit: _,
        table_space_name,
        view_query: _,
        skip_data,
    } = into;
    let (name, persistence) = new_relation(rel)?;
    check_storage(&table_space_name, &access_method)?;
    let query = Box::new(select::query(query)?);
    let columns = TableElement::ColumnsOf(query.clone(), node::each(col_names, node::word)?);
    Ok(CreateTable {
        name,
        persistence,
        on_commit,
        if_not_exists: false,
        elements: vec![columns],
        options: storage_options(options)?,
        partition_by: None,
        partition_of: None,
        source: (!skip_data).then_some(query),
    })
}

pub fn truncate(statement: pg::TruncateStmt) -> Parsed<Command> {
    let pg::TruncateStmt {
        relations: tables,
        restart_seqs,
        behavior: how,
    } = statement;
    let is_only = |it: &&pg::Node| matches!(&it.node, Some(NodeEnum::RangeVar(it)) if !it.inh);
    Ok(Command::Truncate(Truncate {
        only: relations(tables.iter().filter(is_only).cloned().collect())?,
        tables: relations(tables)?,
        restarts_identity: restart_seqs,
        behavior: behavior(how),
    }))
}

pub fn lock(statement: pg::LockStmt) -> Parsed<Command> {
    let pg::LockStmt {
        relations: tables,
        mode,
        nowait,
    } = statement;
    let mode = match mode {
        1 => TableLock::AccessShare,
        2 => TableLock::RowShare,
        3 => TableLock::RowExclusive,
        4 => TableLock::ShareUpdateExclusive,
        5 => TableLock::Share,
        6 => TableLock::ShareRowExclusive,
        7 => TableLock::Exclusive,
        _ => TableLock::AccessExclusive,
    };
    Ok(Command::Lock(LockTables {
        tables: relations(tables)?,
        mode,
        is_nowait: nowait,
    }))
}
