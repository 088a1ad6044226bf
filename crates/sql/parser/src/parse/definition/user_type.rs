//! Composite types and domains.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::alter::alone;
use super::{behavior, column, constraint, relation};
use crate::ast::definition::{Action, ColumnAction, Command, Kind};
use crate::parse::expression::expression;
use crate::parse::{Parsed, node};

pub fn create_composite(statement: pg::CompositeTypeStmt) -> Parsed<Command> {
    let pg::CompositeTypeStmt {
        typevar,
        coldeflist,
    } = statement;
    let name = relation(typevar)?;
    let attributes = node::each(coldeflist, |node| match node {
        NodeEnum::ColumnDef(it) => column::definition(*it, &name.name),
        other => Err(node::unsupported(&other)),
    })?;
    Ok(Command::CreateComposite(name, attributes))
}

pub fn create_domain(statement: pg::CreateDomainStmt) -> Parsed<Command> {
    let pg::CreateDomainStmt {
        domainname,
        type_name,
        coll_clause,
        constraints,
    } = statement;
    let name = node::qualified_name(node::each(domainname, node::word)?)?;
    let colname = name.name.clone();
    let column = pg::ColumnDef {
        colname,
        type_name,
        coll_clause,
        constraints,
        ..Default::default()
    };
    let column = column::definition(column, &name.name)?;
    Ok(Command::CreateDomain(name, column))
}

pub fn alter_domain(statement: pg::AlterDomainStmt) -> Parsed<Command> {
    let pg::AlterDomainStmt {
        subtype,
        type_name,
        name,
        def,
        behavior: how,
        missing_ok: if_exists,
    } = statement;
    let given = def.map(|it| node::open(*it)).transpose()?;
    let action = match &*subtype {
        "T" => Action::Column(
            name,
            ColumnAction::SetDefault(given.map(expression).transpose()?),
        ),
        "O" => Action::Column(name, ColumnAction::SetNotNull),
        "N" => Action::Column(name, ColumnAction::DropNotNull),
        "C" => Action::AddConstraint(constraint::of_table(node::present(given)?)?),
        "V" => Action::ValidateConstraint(name),
        _ => Action::DropConstraint {
            name,
            if_exists,
            behavior: behavior(how),
        },
    };
    let domain = node::qualified_name(node::each(type_name, node::word)?)?;
    Ok(Command::Alter(alone(Kind::Domain, domain, action)))
}
