//! Publications, and `REPLICA IDENTITY`.

use catalog::ReplicaIdentity;
use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::{relation, storage_options};
use crate::ast::definition::{Action, Command, Publish, PublishVerb, TableToPublish};
use crate::parse::expression::expression;
use crate::parse::{Parsed, node};

pub fn create(statement: pg::CreatePublicationStmt) -> Parsed<Command> {
    let pg::CreatePublicationStmt {
        pubname,
        options,
        pubobjects,
        for_all_tables: has_all_tables,
    } = statement;
    publish(
        pubname,
        PublishVerb::Create { has_all_tables },
        pubobjects,
        options,
    )
}

pub fn alter(statement: pg::AlterPublicationStmt) -> Parsed<Command> {
    let verb = match statement.action() {
        _ if statement.pubobjects.is_empty() => PublishVerb::Configure,
        pg::AlterPublicationAction::ApDropObjects => PublishVerb::Drop,
        pg::AlterPublicationAction::ApSetObjects => PublishVerb::Set,
        _ => PublishVerb::Add,
    };
    let pg::AlterPublicationStmt {
        pubname,
        options,
        pubobjects,
        for_all_tables: _,
        action: _,
    } = statement;
    publish(pubname, verb, pubobjects, options)
}

fn publish(
    name: String,
    verb: PublishVerb,
    objects: Vec<pg::Node>,
    options: Vec<pg::Node>,
) -> Parsed<Command> {
    let (mut tables, mut schemas) = (Vec::new(), Vec::new());
    for object in objects {
        let pg::PublicationObjSpec {
            pubobjtype: _,
            name,
            pubtable,
            location: _,
        } = match node::open(object)? {
            NodeEnum::PublicationObjSpec(it) => *it,
            other => return Err(node::unsupported(&other)),
        };
        match pubtable {
            Some(it) => tables.push(table(*it)?),
            None => schemas.push(node::non_empty(name)),
        }
    }
    let options = storage_options(options)?;
    Ok(Command::Publish(Publish {
        name,
        verb,
        tables,
        schemas,
        options,
    }))
}

fn table(table: pg::PublicationTable) -> Parsed<TableToPublish> {
    let pg::PublicationTable {
        relation: name,
        where_clause,
        columns,
    } = table;
    Ok(TableToPublish {
        name: relation(name)?,
        columns: node::each(columns, node::word)?,
        filter: where_clause
            .map(|it| expression(node::open(*it)?))
            .transpose()?,
    })
}

pub fn identity(
    pg::ReplicaIdentityStmt {
        identity_type,
        name,
    }: pg::ReplicaIdentityStmt,
) -> Action {
    Action::SetReplicaIdentity(match &*identity_type {
        "n" => ReplicaIdentity::Nothing,
        "f" => ReplicaIdentity::Full,
        "i" => ReplicaIdentity::Index(name),
        _ => ReplicaIdentity::Default,
    })
}
