//! Databases, and the settings of databases and roles.

use pg_query::protobuf as pg;
use types::SqlError;

use super::{bare, role};
use crate::ast::SessionStatement;
use crate::ast::definition::{Behavior, Command, Configure, CreateDatabase, Drop, Kind, Role};
use crate::parse::{Parsed, node, session, syntax_error};

/// The options of CREATE DATABASE that leave no choice, and the values that describe every database.
const DATABASE_OPTIONS: [(&str, &[&str]); 8] = [
    ("allow_connections", &["true"]),
    ("connection_limit", &["-1"]),
    ("encoding", &["utf8", "utf-8", "unicode", "6"]),
    ("is_template", &["false"]),
    ("locale_provider", &["libc"]),
    ("strategy", &["wal_log", "file_copy"]),
    ("tablespace", &["pg_default"]),
    ("template", &["template0", "template1"]),
];

pub fn create_database(pg::CreatedbStmt { dbname, options }: pg::CreatedbStmt) -> Parsed<Command> {
    let [mut owner, mut locale, mut lc_collate, mut lc_ctype] = [const { None }; 4];
    for (name, value) in node::each(options, node::option)? {
        let value = value.map(node::constant_text).transpose()?;
        let chosen = match &*name {
            "owner" => Some(&mut owner),
            "locale" => Some(&mut locale),
            "lc_collate" => Some(&mut lc_collate),
            "lc_ctype" => Some(&mut lc_ctype),
            _ => None,
        };
        if let Some(chosen) = chosen {
            *chosen = value;
            continue;
        }
        let Some((_, allowed)) = DATABASE_OPTIONS.iter().find(|it| it.0 == name) else {
            return Err(syntax_error(format!("option \"{name}\" not recognized")));
        };
        if let Some(value) = value
            && !allowed.contains(&&*value.to_ascii_lowercase())
        {
            let error = SqlError::unsupported(format!("a database with {name} \"{value}\""));
            let hint = "Every database starts empty, holds UTF-8, and sorts text by its bytes.";
            return Err(error.with_hint(hint));
        }
    }
    Ok(Command::CreateDatabase(CreateDatabase {
        name: dbname,
        owner: owner.map(Role::Named),
        lc_collate: lc_collate.or(locale.clone()),
        lc_ctype: lc_ctype.or(locale),
    }))
}

pub fn drop_database(statement: pg::DropdbStmt) -> Command {
    let pg::DropdbStmt {
        dbname,
        missing_ok,
        options,
    } = statement;
    // The only option is FORCE.
    let behavior = match options.is_empty() {
        true => Behavior::Restrict,
        false => Behavior::Cascade,
    };
    Command::Drop(Drop {
        kind: Kind::Database,
        names: vec![bare(dbname)],
        if_exists: missing_ok,
        behavior,
        is_concurrent: false,
    })
}

pub fn configure_database(statement: pg::AlterDatabaseSetStmt) -> Parsed<Command> {
    let pg::AlterDatabaseSetStmt { dbname, setstmt } = statement;
    configure(Some(dbname), None, setstmt)
}

pub fn configure_role(statement: pg::AlterRoleSetStmt) -> Parsed<Command> {
    let pg::AlterRoleSetStmt {
        role: named,
        database,
        setstmt,
    } = statement;
    let role = named.map(role).transpose()?;
    configure(node::non_empty(database), role, setstmt)
}

fn configure(
    database: Option<String>,
    role: Option<Role>,
    set: Option<pg::VariableSetStmt>,
) -> Parsed<Command> {
    let (variable, values) = match session::set(node::present(set)?)? {
        SessionStatement::Set { name, values, .. } => (Some(name), values),
        SessionStatement::Reset(name) => (Some(name), None),
        SessionStatement::ResetAll => (None, None),
        _ => {
            let error = SqlError::unsupported("this form of SET for a database or a role");
            return Err(error.with_hint("Set a variable, such as default_transaction_isolation."));
        }
    };
    Ok(Command::Configure(Configure {
        database,
        role,
        variable,
        values,
    }))
}
