//! Statements that define things.

mod access;
mod alter;
mod cluster;
mod column;
mod constraint;
mod event_trigger;
mod index;
mod materialized_view;
mod object;
mod partition;
mod publication;
pub mod routine;
mod rule;
mod sequence;
mod table;
mod trigger;
mod user_type;

use catalog::Persistence;
use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::SqlError;

pub use table::select_into;

use super::{Parsed, node, syntax_error};
use crate::ast::QualifiedName;
use crate::ast::definition::{
    Behavior, Command, Definition, GrantTarget, Kind, Role, StorageOption,
};

/// Any statement that is of no other sort, so this refuses what nothing supports.
pub fn definition(node: NodeEnum, text: &str) -> Parsed<Definition> {
    let command = match node {
        NodeEnum::CreateFunctionStmt(it) => routine::create(*it, text)?,
        node if is_of_a_routine_or_trigger(&node) => of_a_routine_or_trigger(node)?,
        node if object_type(&node) == pg::ObjectType::ObjectRule => rule::command(node)?,
        NodeEnum::CreateEventTrigStmt(it) => event_trigger::create(it)?,
        NodeEnum::AlterEventTrigStmt(it) => event_trigger::enable(it),
        NodeEnum::CreatedbStmt(it) => cluster::create_database(it)?,
        NodeEnum::DropdbStmt(it) => cluster::drop_database(it),
        NodeEnum::AlterDatabaseSetStmt(it) => cluster::configure_database(it)?,
        NodeEnum::AlterRoleSetStmt(it) => cluster::configure_role(it)?,
        NodeEnum::CreateSchemaStmt(it) => object::create_schema(it)?,
        NodeEnum::CreateExtensionStmt(it) => object::create_extension(it)?,
        NodeEnum::AlterExtensionStmt(it) => object::update_extension(it)?,
        NodeEnum::CreatePublicationStmt(it) => publication::create(it)?,
        NodeEnum::AlterPublicationStmt(it) => publication::alter(it)?,
        NodeEnum::CreateStmt(it) => table::create(it)?,
        NodeEnum::CreateTableAsStmt(it) if it.objtype() == pg::ObjectType::ObjectMatview => {
            materialized_view::create(*it, text)?
        }
        NodeEnum::RefreshMatViewStmt(it) => materialized_view::refresh(it)?,
        NodeEnum::CreateTableAsStmt(it) => table::create_as(*it)?,
        NodeEnum::IndexStmt(it) => index::create(*it)?,
        NodeEnum::ReindexStmt(it) => index::reindex(it)?,
        NodeEnum::CreateSeqStmt(it) => sequence::create(it)?,
        NodeEnum::AlterSeqStmt(it) => sequence::alter(it)?,
        NodeEnum::ViewStmt(it) => object::create_view(*it, text)?,
        NodeEnum::CreateEnumStmt(it) => object::create_enum(it)?,
        NodeEnum::CompositeTypeStmt(it) => user_type::create_composite(it)?,
        NodeEnum::CreateDomainStmt(it) => user_type::create_domain(*it)?,
        NodeEnum::AlterDomainStmt(it) => user_type::alter_domain(*it)?,
        NodeEnum::AlterEnumStmt(it) => alter::enumeration(it, text)?,
        NodeEnum::AlterTableStmt(it) => alter::relation(it)?,
        NodeEnum::RenameStmt(it) => alter::rename(*it)?,
        NodeEnum::AlterObjectSchemaStmt(it) => alter::set_schema(*it)?,
        NodeEnum::AlterOwnerStmt(it) => alter::set_owner(*it)?,
        NodeEnum::DropStmt(it) => object::drop(it)?,
        NodeEnum::CommentStmt(it) => object::comment(*it)?,
        NodeEnum::TruncateStmt(it) => table::truncate(it)?,
        NodeEnum::LockStmt(it) => table::lock(it)?,
        NodeEnum::CreateRoleStmt(it) => access::create_role(it)?,
        NodeEnum::AlterRoleStmt(it) => {
            // It keeps this tag even if, as ALTER GROUP, it only grants or revokes membership.
            let (tag, command) = ("ALTER ROLE", access::alter_role(it)?);
            return Ok(Definition { tag, command });
        }
        NodeEnum::DropRoleStmt(it) => access::drop_role(it)?,
        NodeEnum::GrantRoleStmt(it) => access::grant_role(it)?,
        NodeEnum::GrantStmt(it) => Command::Grant(access::grant(it)?),
        NodeEnum::AlterDefaultPrivilegesStmt(it) => access::default_privileges(it)?,
        NodeEnum::DropOwnedStmt(it) => access::drop_owned(it)?,
        NodeEnum::ReassignOwnedStmt(it) => access::reassign_owned(it)?,
        other => return Err(node::unsupported(&other)),
    };
    Ok(command.into())
}

/// What it names, if it is one of the statements that take an object of any kind.
fn object_type(node: &NodeEnum) -> pg::ObjectType {
    match node {
        NodeEnum::RenameStmt(it) => it.rename_type(),
        NodeEnum::AlterObjectSchemaStmt(it) => it.object_type(),
        NodeEnum::AlterOwnerStmt(it) => it.object_type(),
        NodeEnum::DropStmt(it) => it.remove_type(),
        NodeEnum::CommentStmt(it) => it.objtype(),
        NodeEnum::DefineStmt(it) => it.kind(),
        NodeEnum::AlterFunctionStmt(it) => it.objtype(),
        NodeEnum::RuleStmt(_) => pg::ObjectType::ObjectRule,
        NodeEnum::CreateTrigStmt(_) => pg::ObjectType::ObjectTrigger,
        _ => pg::ObjectType::Undefined,
    }
}

fn is_of_a_routine_or_trigger(node: &NodeEnum) -> bool {
    let object = object_type(node);
    object == pg::ObjectType::ObjectTrigger || routine::kind(object).is_some()
}

fn of_a_routine_or_trigger(node: NodeEnum) -> Parsed<Command> {
    use crate::ast::definition::Action::{Rename, SetOwner, SetSchema};
    match (routine::kind(object_type(&node)), node) {
        (_, NodeEnum::DefineStmt(it)) => routine::create_aggregate(it),
        (_, NodeEnum::AlterFunctionStmt(it)) => routine::configure(it),
        (Some(kind), NodeEnum::RenameStmt(it)) => {
            routine::alter(kind, it.object, Rename(it.newname))
        }
        (Some(kind), NodeEnum::AlterObjectSchemaStmt(it)) => {
            routine::alter(kind, it.object, SetSchema(it.newschema))
        }
        (Some(kind), NodeEnum::AlterOwnerStmt(it)) => routine::alter(
            kind,
            it.object,
            SetOwner(role(node::present(it.newowner)?)?),
        ),
        (Some(kind), NodeEnum::DropStmt(it)) => routine::drop(kind, it),
        (Some(kind), NodeEnum::CommentStmt(it)) => routine::comment(kind, *it),
        (None, NodeEnum::CreateTrigStmt(it)) => trigger::create(*it),
        (None, NodeEnum::RenameStmt(it)) => trigger::rename(*it),
        (None, NodeEnum::DropStmt(it)) => trigger::drop(it),
        (None, NodeEnum::CommentStmt(it)) => trigger::comment(*it),
        (_, other) => Err(node::unsupported(&other)),
    }
}

impl From<Command> for Definition {
    fn from(command: Command) -> Self {
        let tags = |kind| match kind {
            Kind::Database => ("ALTER DATABASE", "DROP DATABASE"),
            Kind::Role => ("ALTER ROLE", "DROP ROLE"),
            Kind::Extension => ("ALTER EXTENSION", "DROP EXTENSION"),
            Kind::Publication => ("ALTER PUBLICATION", "DROP PUBLICATION"),
            Kind::EventTrigger => ("ALTER EVENT TRIGGER", "DROP EVENT TRIGGER"),
            Kind::Schema => ("ALTER SCHEMA", "DROP SCHEMA"),
            Kind::Table => ("ALTER TABLE", "DROP TABLE"),
            Kind::Index => ("ALTER INDEX", "DROP INDEX"),
            Kind::View => ("ALTER VIEW", "DROP VIEW"),
            Kind::MaterializedView => ("ALTER MATERIALIZED VIEW", "DROP MATERIALIZED VIEW"),
            Kind::Sequence => ("ALTER SEQUENCE", "DROP SEQUENCE"),
            Kind::Domain => ("ALTER DOMAIN", "DROP DOMAIN"),
            Kind::Type => ("ALTER TYPE", "DROP TYPE"),
        };
        let tag = match &command {
            Command::CreateDatabase(..) => "CREATE DATABASE",
            Command::Configure(it) if it.role.is_none() && it.database.is_some() => {
                "ALTER DATABASE"
            }
            Command::Configure(_) => "ALTER ROLE",
            Command::CreateSchema(_) => "CREATE SCHEMA",
            Command::CreateExtension(_) => "CREATE EXTENSION",
            Command::CreateTable(it) if it.is_from_query() => "CREATE TABLE AS",
            Command::CreateTable(_) => "CREATE TABLE",
            Command::CreateIndex(_) => "CREATE INDEX",
            Command::CreateSequence(_) => "CREATE SEQUENCE",
            Command::CreateView(_) => "CREATE VIEW",
            Command::CreateMaterializedView(_) => "CREATE MATERIALIZED VIEW",
            Command::Refresh(_) => "REFRESH MATERIALIZED VIEW",
            Command::CreateEnum(..) | Command::CreateComposite(..) => "CREATE TYPE",
            Command::CreateDomain(..) => "CREATE DOMAIN",
            Command::Alter(alter) => tags(alter.kind).0,
            Command::Drop(drop) => tags(drop.kind).1,
            Command::Comment(_) => "COMMENT",
            Command::Routine(it) => it.tag(),
            Command::Trigger(it) => it.tag(),
            Command::Rule(it) => it.tag(),
            Command::CreateEventTrigger(_) => "CREATE EVENT TRIGGER",
            Command::Publish(it) => it.tag(),
            Command::Truncate(_) => "TRUNCATE TABLE",
            Command::Reindex(..) => "REINDEX",
            Command::DiscardTemporary => "DISCARD TEMP",
            Command::Lock(_) => "LOCK TABLE",
            Command::CreateRole(_) => "CREATE ROLE",
            Command::AlterRole(..) => "ALTER ROLE",
            Command::GrantRole(it) if it.verb.is_grant() => "GRANT ROLE",
            Command::GrantRole(_) => "REVOKE ROLE",
            Command::Grant(it) if matches!(it.target, GrantTarget::Future { .. }) => {
                "ALTER DEFAULT PRIVILEGES"
            }
            Command::Grant(it) if it.verb.is_grant() => "GRANT",
            Command::Grant(_) => "REVOKE",
            Command::DropOwned(..) => "DROP OWNED",
            Command::ReassignOwned(..) => "REASSIGN OWNED",
        };
        Self { tag, command }
    }
}

/// `verb` is for the refusal of any other kind.
fn kind(verb: &str, object: pg::ObjectType) -> Parsed<Kind> {
    use pg::ObjectType as Object;
    Ok(match object {
        Object::ObjectDatabase => Kind::Database,
        Object::ObjectRole => Kind::Role,
        Object::ObjectExtension => Kind::Extension,
        Object::ObjectPublication => Kind::Publication,
        Object::ObjectEventTrigger => Kind::EventTrigger,
        Object::ObjectSchema => Kind::Schema,
        Object::ObjectTable => Kind::Table,
        Object::ObjectIndex => Kind::Index,
        Object::ObjectView => Kind::View,
        Object::ObjectSequence => Kind::Sequence,
        Object::ObjectDomain => Kind::Domain,
        Object::ObjectType => Kind::Type,
        Object::ObjectMatview => Kind::MaterializedView,
        other => {
            let object = other.as_str_name().trim_start_matches("OBJECT_");
            let feature = format!("{verb} {}", object.replace('_', " "));
            return Err(SqlError::unsupported(feature));
        }
    })
}

/// The parts of a name, in any of the forms that the grammar gives one.
fn words(node: NodeEnum) -> Parsed<Vec<String>> {
    match node {
        NodeEnum::List(list) => node::each(list.items, node::word),
        NodeEnum::TypeName(name) if name.array_bounds.is_empty() => {
            node::each(name.names, node::word)
        }
        other => Ok(vec![node::word(other)?]),
    }
}

fn name(node: NodeEnum) -> Parsed<QualifiedName> {
    node::qualified_name(words(node)?)
}

fn bare(name: String) -> QualifiedName {
    QualifiedName { schema: None, name }
}

fn relation(relation: Option<pg::RangeVar>) -> Parsed<QualifiedName> {
    Ok(node::table(relation)?.name)
}

fn relations(nodes: Vec<pg::Node>) -> Parsed<Vec<QualifiedName>> {
    node::each(nodes, |node| match node {
        NodeEnum::RangeVar(name) => relation(Some(name)),
        other => Err(node::unsupported(&other)),
    })
}

/// The name of something to be made, with which the grammar keeps `UNLOGGED` and `TEMPORARY`.
/// The latter only says which schema it goes in.
fn new_relation(name: Option<pg::RangeVar>) -> Parsed<(QualifiedName, Persistence)> {
    let mut name = node::present(name)?;
    let mut persistence = Persistence::Permanent;
    if name.relpersistence == "u" {
        name.relpersistence.clear();
        persistence = Persistence::Unlogged;
    }
    if name.relpersistence == "t" {
        if name.schemaname.is_empty() {
            name.schemaname = catalog::PG_TEMP.to_owned();
        } else if ![catalog::PG_TEMP, &catalog::Schema::temporary().name]
            .contains(&&*name.schemaname)
        {
            let message = "cannot create temporary relation in non-temporary schema";
            return Err(SqlError::new(
                types::SqlState::INVALID_TABLE_DEFINITION,
                message,
            ));
        }
    }
    Ok((relation(Some(name))?, persistence))
}

fn role(role: pg::RoleSpec) -> Parsed<Role> {
    match role.roletype() {
        pg::RoleSpecType::RolespecCstring => Ok(Role::Named(role.rolename)),
        pg::RoleSpecType::RolespecPublic => Err(SqlError::new(
            types::SqlState::UNDEFINED_OBJECT,
            "role \"public\" does not exist",
        )),
        pg::RoleSpecType::RolespecSessionUser => Ok(Role::Session),
        _ => Ok(Role::Current),
    }
}

fn behavior(behavior: i32) -> Behavior {
    match pg::DropBehavior::try_from(behavior) {
        Ok(pg::DropBehavior::DropCascade) => Behavior::Cascade,
        _ => Behavior::Restrict,
    }
}

fn storage_options(options: Vec<pg::Node>) -> Parsed<Vec<StorageOption>> {
    node::each(options, |option| {
        let (name, value) = node::option(option)?;
        let value = match value {
            None => "true".to_owned(),
            // The grammar takes a bare word, such as `off`, for the name of a type.
            Some(word @ NodeEnum::TypeName(_)) => words(word)?.join("."),
            Some(constant) => node::constant_text(constant)?,
        };
        Ok(StorageOption { name, value })
    })
}

/// There is but one.
fn check_tablespace(name: &str) -> Parsed<()> {
    super::refuse([(!["", "pg_default"].contains(&name), "TABLESPACE")])
}

fn collation(name: Vec<pg::Node>) -> Parsed<Option<String>> {
    Ok(node::each(name, node::word)?.pop())
}

fn redundant_options() -> SqlError {
    syntax_error("conflicting or redundant options")
}
