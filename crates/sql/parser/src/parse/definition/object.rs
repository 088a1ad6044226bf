//! Schemas, views and enums; and DROP and COMMENT, which take an object of any kind.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::{behavior, kind, name, role, words};
use crate::ast::definition::{
    Alter, Command, Comment, CreateExtension, CreateSchema, CreateView, Drop, Kind, Role, Subject,
};
use crate::parse::database_names::check_kept;
use crate::parse::{Parsed, grammar_error, node, refuse, spelling, syntax_error};
use crate::parse_stored;

pub fn create_schema(statement: pg::CreateSchemaStmt) -> Parsed<Command> {
    let pg::CreateSchemaStmt {
        schemaname,
        authrole,
        schema_elts,
        if_not_exists,
    } = statement;
    refuse([(!schema_elts.is_empty(), "a statement inside CREATE SCHEMA")])?;
    Ok(Command::CreateSchema(CreateSchema {
        name: node::non_empty(schemaname),
        owner: authrole.map_or(Ok(Role::Current), role)?,
        if_not_exists,
    }))
}

pub fn create_extension(statement: pg::CreateExtensionStmt) -> Parsed<Command> {
    let pg::CreateExtensionStmt {
        extname: name,
        if_not_exists,
        options,
    } = statement;
    let (mut schema, mut version) = (None, None);
    for (option, value) in node::each(options, node::option)? {
        let slot = match &*option {
            "schema" => &mut schema,
            "new_version" => &mut version,
            // No extension needs another, so CASCADE changes nothing.
            _ => continue,
        };
        if slot.replace(node::word(node::present(value)?)?).is_some() {
            return Err(super::redundant_options());
        }
    }
    Ok(Command::CreateExtension(CreateExtension {
        name,
        schema,
        version,
        if_not_exists,
    }))
}

/// Each has one version, so there is never anything to do.
pub fn update_extension(
    pg::AlterExtensionStmt { extname, options }: pg::AlterExtensionStmt,
) -> Parsed<Command> {
    refuse([(!options.is_empty(), "choosing an extension's version")])?;
    Ok(Command::Alter(Alter {
        kind: Kind::Extension,
        name: super::bare(extname),
        if_exists: false,
        is_only: false,
        actions: Vec::new(),
    }))
}

pub fn create_view(statement: pg::ViewStmt, text: &str) -> Parsed<Command> {
    let is_checked = statement.with_check_option() != pg::ViewCheckOption::NoCheckOption;
    let pg::ViewStmt {
        view,
        aliases,
        query,
        replace,
        options,
        with_check_option: _,
    } = statement;
    refuse([
        (!options.is_empty(), "an option on a view"),
        (is_checked, "WITH CHECK OPTION"),
    ])?;
    let (name, catalog::Persistence::Permanent) = super::new_relation(view)? else {
        return Err(syntax_error(
            "views cannot be unlogged because they do not have storage",
        ));
    };
    Ok(Command::CreateView(CreateView {
        name,
        columns: node::each(aliases, node::word)?,
        query: check_kept(view_text(node::required(query)?, text)?, parse_stored)?,
        or_replace: replace,
    }))
}

/// As it was written, unless the grammar has put a `WITH` around it for `CREATE RECURSIVE VIEW`.
fn view_text(query: NodeEnum, statement: &str) -> Parsed<String> {
    match &query {
        NodeEnum::SelectStmt(it)
            if it
                .with_clause
                .as_ref()
                .is_some_and(|with| with.location < 0) =>
        {
            query
                .deparse(pg_query::DeparseOptions::default())
                .map_err(grammar_error)
        }
        _ => Ok(spelling::after_as(statement)?.to_owned()),
    }
}

pub fn create_enum(pg::CreateEnumStmt { type_name, vals }: pg::CreateEnumStmt) -> Parsed<Command> {
    let name = node::qualified_name(node::each(type_name, node::word)?)?;
    Ok(Command::CreateEnum(name, node::each(vals, node::word)?))
}

pub fn drop(statement: pg::DropStmt) -> Parsed<Command> {
    let kind = kind("DROP", statement.remove_type())?;
    let pg::DropStmt {
        objects,
        remove_type: _,
        behavior: how,
        missing_ok,
        concurrent,
    } = statement;
    Ok(Command::Drop(Drop {
        kind,
        names: node::each(objects, name)?,
        if_exists: missing_ok,
        behavior: behavior(how),
        is_concurrent: concurrent,
    }))
}

pub fn comment(statement: pg::CommentStmt) -> Parsed<Command> {
    let object_type = statement.objtype();
    let pg::CommentStmt {
        objtype: _,
        object,
        comment,
    } = statement;
    if object_type == pg::ObjectType::ObjectDomconstraint {
        let mut parts = node::each(node::list(node::required(object)?)?, Ok)?;
        return Ok(Command::Comment(Comment {
            subject: Subject::DomainConstraint(node::word(node::present(parts.pop())?)?),
            name: name(node::present(parts.pop())?)?,
            text: node::non_empty(comment),
        }));
    }
    let part = match object_type {
        pg::ObjectType::ObjectColumn => Ok(Subject::Column as fn(_) -> _),
        pg::ObjectType::ObjectTabconstraint => Ok(Subject::Constraint as fn(_) -> _),
        whole => Err(kind("COMMENT ON", whole)?),
    };
    let mut words = words(node::required(object)?)?;
    let subject = match part {
        Ok(_) if words.len() < 2 => return Err(syntax_error("column name must be qualified")),
        Ok(part) => part(node::present(words.pop())?),
        Err(kind) => Subject::Whole(kind),
    };
    Ok(Command::Comment(Comment {
        subject,
        name: node::qualified_name(words)?,
        text: node::non_empty(comment),
    }))
}
