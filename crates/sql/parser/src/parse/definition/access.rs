//! Roles and privileges.

use catalog::Securable;
use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::SqlError;

use super::{bare, behavior, name, redundant_options, relations, role};
use crate::ast::definition::{
    Behavior, Command, CreateRole, Drop, Grant, GrantRole, GrantTarget, Kind, NamedPrivilege,
    Password, Role, RoleOptions, Verb,
};
use crate::parse::{Parsed, node, refuse};

/// The lists of roles that CREATE ROLE or ALTER GROUP gives, each with the grammar's name for it.
type RoleLists = Vec<(String, Vec<Role>)>;

pub fn create_role(statement: pg::CreateRoleStmt) -> Parsed<Command> {
    let is_user = statement.stmt_type() == pg::RoleStmtType::RolestmtUser;
    let pg::CreateRoleStmt {
        stmt_type: _,
        role: name,
        options,
    } = statement;
    let (mut options, lists) = role_options(options)?;
    options.can_log_in.get_or_insert(is_user);
    let membership = |(list, roles): (String, Vec<Role>)| {
        let own = vec![Role::Named(name.clone())];
        let (verb, groups, members) = match &*list {
            "addroleto" => (Verb::Grant, roles, own),
            "adminmembers" => (Verb::GrantWithOption, own, roles),
            _ => (Verb::Grant, own, roles),
        };
        GrantRole {
            verb,
            groups,
            members,
            grantor: None,
        }
    };
    let memberships = lists.into_iter().map(membership).collect();
    Ok(Command::CreateRole(CreateRole {
        name,
        options,
        memberships,
    }))
}

pub fn alter_role(statement: pg::AlterRoleStmt) -> Parsed<Command> {
    let pg::AlterRoleStmt {
        role: named,
        options,
        action,
    } = statement;
    let named = role(node::present(named)?)?;
    let (options, mut lists) = role_options(options)?;
    let Some((_, members)) = lists.pop() else {
        return Ok(Command::AlterRole(named, options));
    };
    refuse([(
        options != RoleOptions::default(),
        "changing a role's members and attributes at once",
    )])?;
    Ok(Command::GrantRole(GrantRole {
        verb: if action > 0 {
            Verb::Grant
        } else {
            Verb::Revoke(Behavior::Restrict)
        },
        groups: vec![named],
        members,
        grantor: None,
    }))
}

fn role_options(written: Vec<pg::Node>) -> Parsed<(RoleOptions, RoleLists)> {
    let (mut options, mut lists, mut seen) = (RoleOptions::default(), Vec::new(), Vec::new());
    for (name, value) in node::each(written, node::option)? {
        if seen.contains(&name) {
            return Err(redundant_options());
        }
        seen.push(name.clone());
        if let Some(NodeEnum::List(list)) = value {
            lists.push((name, roles(list.items)?));
            continue;
        }
        let text = value.map(node::constant_text).transpose()?;
        let flag = Some(text.as_deref() == Some("true"));
        match &*name {
            "superuser" => options.is_superuser = flag,
            "inherit" => options.inherits = flag,
            "createrole" => options.creates_roles = flag,
            "createdb" => options.creates_databases = flag,
            "canlogin" => options.can_log_in = flag,
            "isreplication" => options.replicates = flag,
            "bypassrls" => options.bypasses_row_security = flag,
            "connectionlimit" => options.connection_limit = Some(limit(&node::present(text)?)?),
            "password" => options.password = Some(text.map(Password)),
            "validUntil" => options.valid_until = text,
            // PostgreSQL has ignored it since 8.1.
            "sysid" => {}
            _ => return Err(SqlError::unsupported(format!("the role option {name}"))),
        }
    }
    Ok((options, lists))
}

fn limit(text: &str) -> Parsed<Option<u32>> {
    let invalid = |_| SqlError::invalid_parameter(format!("invalid connection limit: {text}"));
    (text != "-1")
        .then(|| text.parse().map_err(invalid))
        .transpose()
}

fn roles(nodes: Vec<pg::Node>) -> Parsed<Vec<Role>> {
    node::each(nodes, |node| role(role_spec(node)?))
}

fn role_spec(node: NodeEnum) -> Parsed<pg::RoleSpec> {
    match node {
        NodeEnum::RoleSpec(role) => Ok(role),
        other => Err(node::unsupported(&other)),
    }
}

pub fn drop_role(pg::DropRoleStmt { roles, missing_ok }: pg::DropRoleStmt) -> Parsed<Command> {
    let name = |node| match role(role_spec(node)?) {
        Ok(Role::Named(name)) => Ok(bare(name)),
        _ => Err(SqlError::invalid_parameter(
            "cannot use special role specifier in DROP ROLE",
        )),
    };
    Ok(Command::Drop(Drop {
        kind: Kind::Role,
        names: node::each(roles, name)?,
        if_exists: missing_ok,
        behavior: Behavior::Restrict,
        is_concurrent: false,
    }))
}

pub fn grant_role(statement: pg::GrantRoleStmt) -> Parsed<Command> {
    let pg::GrantRoleStmt {
        granted_roles,
        grantee_roles,
        is_grant,
        opt,
        grantor,
        behavior,
    } = statement;
    let mut has_option = false;
    for (name, value) in node::each(opt, node::option)? {
        refuse([(
            name != "admin",
            "an option on a membership other than ADMIN",
        )])?;
        has_option = !is_grant || node::constant_text(node::present(value)?)? == "true";
    }
    let group = |node| match privilege(node)? {
        NamedPrivilege {
            name: Some(name),
            columns,
        } if columns.is_empty() => Ok(Role::Named(name)),
        _ => {
            let message = "column names cannot be included in GRANT/REVOKE ROLE";
            Err(SqlError::new(
                types::SqlState::INVALID_GRANT_OPERATION,
                message,
            ))
        }
    };
    Ok(Command::GrantRole(GrantRole {
        verb: verb((is_grant, has_option), behavior),
        groups: node::each(granted_roles, group)?,
        members: roles(grantee_roles)?,
        grantor: grantor.map(role).transpose()?,
    }))
}

fn verb(is_grant_and_has_option: (bool, bool), how: i32) -> Verb {
    match is_grant_and_has_option {
        (true, false) => Verb::Grant,
        (true, true) => Verb::GrantWithOption,
        (false, false) => Verb::Revoke(behavior(how)),
        (false, true) => Verb::RevokeOption(behavior(how)),
    }
}

pub fn grant(statement: pg::GrantStmt) -> Parsed<Grant> {
    let (kind, scope) = (securable(statement.objtype())?, statement.targtype());
    let routines = super::routine::kind(statement.objtype()).flatten();
    let pg::GrantStmt {
        is_grant,
        targtype: _,
        objtype: _,
        objects,
        privileges,
        grantees,
        grant_option,
        grantor,
        behavior,
    } = statement;
    let target = match (scope, kind) {
        (pg::GrantTargetType::AclTargetAllInSchema, Securable::Function) => {
            GrantTarget::AllRoutines(routines, node::each(objects, node::word)?)
        }
        (pg::GrantTargetType::AclTargetAllInSchema, _) => {
            GrantTarget::AllInSchemas(node::each(objects, node::word)?)
        }
        (_, Securable::Table | Securable::Sequence) => GrantTarget::Named(relations(objects)?),
        (_, Securable::Function) => GrantTarget::Routines(node::each(objects, |it| {
            super::routine::name(routines, it)
        })?),
        _ => GrantTarget::Named(node::each(objects, name)?),
    };
    let mut privileges = node::each(privileges, privilege)?;
    if privileges.is_empty() {
        privileges.push(NamedPrivilege {
            name: None,
            columns: Vec::new(),
        });
    }
    let grantee = |node| match role_spec(node)? {
        it if it.roletype() == pg::RoleSpecType::RolespecPublic => Ok(None),
        it => role(it).map(Some),
    };
    Ok(Grant {
        verb: verb((is_grant, grant_option), behavior),
        kind,
        target,
        privileges,
        grantees: node::each(grantees, grantee)?,
        grantor: grantor.map(role).transpose()?,
    })
}

fn securable(object: pg::ObjectType) -> Parsed<Securable> {
    use pg::ObjectType::*;
    Ok(match object {
        ObjectDatabase => Securable::Database,
        ObjectSchema => Securable::Schema,
        ObjectTable => Securable::Table,
        ObjectSequence => Securable::Sequence,
        ObjectType | pg::ObjectType::ObjectDomain => Securable::Type,
        ObjectFunction | ObjectProcedure | ObjectRoutine => Securable::Function,
        other => {
            let object = other.as_str_name().trim_start_matches("OBJECT_");
            return Err(SqlError::unsupported(format!(
                "a privilege ON {}",
                object.replace('_', " ")
            )));
        }
    })
}

fn privilege(node: NodeEnum) -> Parsed<NamedPrivilege> {
    let NodeEnum::AccessPriv(pg::AccessPriv { priv_name, cols }) = node else {
        return Err(node::unsupported(&node));
    };
    Ok(NamedPrivilege {
        name: node::non_empty(priv_name),
        columns: node::each(cols, node::word)?,
    })
}

pub fn default_privileges(statement: pg::AlterDefaultPrivilegesStmt) -> Parsed<Command> {
    let pg::AlterDefaultPrivilegesStmt { options, action } = statement;
    let (mut creators, mut schemas) = (Vec::new(), Vec::new());
    for (name, value) in node::each(options, node::option)? {
        let items = node::list(node::present(value)?)?;
        match &*name {
            "roles" if creators.is_empty() => creators = roles(items)?,
            "schemas" if schemas.is_empty() => schemas = node::each(items, node::word)?,
            _ => return Err(redundant_options()),
        }
    }
    Ok(Command::Grant(Grant {
        target: GrantTarget::Future {
            roles: creators,
            schemas,
        },
        ..grant(node::present(action)?)?
    }))
}

pub fn drop_owned(statement: pg::DropOwnedStmt) -> Parsed<Command> {
    let pg::DropOwnedStmt {
        roles: owners,
        behavior: how,
    } = statement;
    Ok(Command::DropOwned(roles(owners)?, behavior(how)))
}

pub fn reassign_owned(statement: pg::ReassignOwnedStmt) -> Parsed<Command> {
    let pg::ReassignOwnedStmt {
        roles: owners,
        newrole,
    } = statement;
    Ok(Command::ReassignOwned(
        roles(owners)?,
        role(node::present(newrole)?)?,
    ))
}
