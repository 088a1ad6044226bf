//! CREATE and REFRESH MATERIALIZED VIEW.

use catalog::Persistence;
use pg_query::protobuf as pg;

use super::table::check_storage;
use super::{new_relation, relation, storage_options};
use crate::ast::definition::{Command, CreateMaterializedView, CreateView, Refresh};
use crate::parse::database_names::check_kept;
use crate::parse::{Parsed, node, refuse, spelling, syntax_error};
use crate::parse_stored;

pub fn create(statement: pg::CreateTableAsStmt, text: &str) -> Parsed<Command> {
    let pg::CreateTableAsStmt {
        query: _,
        into,
        objtype: _,
        is_select_into: _,
        if_not_exists,
    } = statement;
    let into = node::present(into)?;
    let pg::IntoClause {
        rel,
        col_names,
        access_method,
        options,
        on_commit: _,
        table_space_name,
        view_query: _,
        skip_data,
    } = *into;
    let (name, persistence) = new_relation(rel)?;
    refuse([(
        persistence == Persistence::Unlogged,
        "an unlogged materialized view",
    )])?;
    check_storage(&table_space_name, &access_method)?;
    Ok(Command::CreateMaterializedView(CreateMaterializedView {
        view: CreateView {
            name,
            columns: node::each(col_names, node::word)?,
            query: check_kept(
                spelling::before_with_data(spelling::after_as(text)?)?.to_owned(),
                parse_stored,
            )?,
            or_replace: false,
        },
        options: storage_options(options)?,
        if_not_exists,
        with_data: !skip_data,
    }))
}

pub fn refresh(statement: pg::RefreshMatViewStmt) -> Parsed<Command> {
    let pg::RefreshMatViewStmt {
        concurrent,
        skip_data,
        relation: name,
    } = statement;
    if concurrent && skip_data {
        return Err(syntax_error(
            "CONCURRENTLY and WITH NO DATA options cannot be used together",
        ));
    }
    Ok(Command::Refresh(Refresh {
        name: relation(name)?,
        is_concurrent: concurrent,
        with_data: !skip_data,
    }))
}
