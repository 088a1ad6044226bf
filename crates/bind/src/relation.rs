//! The names of names, views and schemas.

use std::rc::Rc;

use value::{SqlError, SqlState};

use crate::Bound;
use schema::{Column, Namespace, Table};
use syntax::ast::{QualifiedName, Statement, Upkeep};

pub enum Relation {
    Table(Rc<Table>),
    View(system::Relation),
}

/// The schemas that exist. None can be created.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Schema {
    Public,
    Ledgerline,
    /// `pg_catalog` or `information_schema`.
    Postgres,
}

impl Schema {
    pub fn of(name: &QualifiedName) -> Bound<Self> {
        match name.schema.as_deref() {
            None | Some("public") => Ok(Self::Public),
            Some("ledgerline") => Ok(Self::Ledgerline),
            Some("pg_catalog" | "information_schema") => Ok(Self::Postgres),
            Some(other) => {
                let message = format!("schema \"{other}\" does not exist");
                Err(SqlError::new(SqlState::INVALID_SCHEMA_NAME, message))
            }
        }
    }
}

/// The tables that `statement` names.
pub fn table_names(statement: &Statement) -> Vec<&str> {
    let names: Vec<&QualifiedName> = match statement {
        Statement::Session(_) | Statement::Cursor(_) => Vec::new(),
        Statement::Declare(declare) => names_in(&declare.query),
        Statement::Select(select) => names_in(select),
        Statement::CopyOut(copy) => names_in(&copy.query),
        Statement::Insert(insert) => vec![&insert.table.name],
        Statement::Update(update) => vec![&update.table.name],
        Statement::Delete(delete) => vec![&delete.table.name],
        Statement::CopyIn(copy) => vec![&copy.table],
        Statement::CreateTable(create) => vec![&create.name],
        Statement::DropTable(drop) => drop.names.iter().collect(),
        Statement::Vacuum(tables) | Statement::Analyze(tables) => {
            tables.iter().map(|upkeep| &upkeep.table).collect()
        }
    };
    let public = names
        .into_iter()
        .filter(|name| Schema::of(name) == Ok(Schema::Public));
    public.map(|name| name.name.as_str()).collect()
}

pub fn relation(name: &QualifiedName, names: &Namespace) -> Bound<Relation> {
    let schema = Schema::of(name).ok();
    let found = match schema {
        Some(Schema::Public) => match names.relation(name.schema.as_deref(), &name.name) {
            Some(schema::Relation::Table(table)) => Some(Relation::Table(table.clone())),
            _ => None,
        },
        Some(Schema::Ledgerline) => {
            system::Relation::named("ledgerline", &name.name).map(Relation::View)
        }
        Some(Schema::Postgres) | None => None,
    };
    found.ok_or_else(|| {
        if schema == Some(Schema::Postgres)
            || (name.schema.is_none() && name.name.starts_with("pg_"))
        {
            return SqlError::unsupported(format!("the system catalog {name}"));
        }
        SqlError::new(
            SqlState::UNDEFINED_TABLE,
            format!("relation \"{name}\" does not exist"),
        )
    })
}

pub fn table(name: &QualifiedName, names: &Namespace) -> Bound<Rc<Table>> {
    match relation(name, names)? {
        Relation::Table(table) => Ok(table),
        Relation::View(_) => Err(SqlError::new(
            SqlState::WRONG_OBJECT_TYPE,
            format!("\"{name}\" is not a table"),
        )),
    }
}

pub fn column_named(columns: &[Column], name: &str) -> Option<usize> {
    columns.iter().position(|column| column.name == name)
}

/// A column that a statement names outside any expression.
pub fn target_column(table: &Table, name: &str) -> Bound<usize> {
    column_named(&table.columns, name).ok_or_else(|| {
        let message = format!(
            "column \"{name}\" of relation \"{}\" does not exist",
            table.name
        );
        SqlError::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

pub fn repeated_column(name: &str) -> SqlError {
    SqlError::new(
        SqlState::DUPLICATE_COLUMN,
        format!("column \"{name}\" specified more than once"),
    )
}

/// Checks that what VACUUM or ANALYZE names exists.
pub fn upkeep(upkeep: &Upkeep, names: &Namespace) -> Bound<()> {
    let table = table(&upkeep.table, names)?;
    upkeep
        .columns
        .iter()
        .try_for_each(|name| target_column(&table, name).map(drop))
}

fn names_in(query: &syntax::ast::Query) -> Vec<&QualifiedName> {
    match &query.body {
        syntax::ast::QueryBody::Select(select) => match &select.from[..] {
            [syntax::ast::FromItem::Named { name, .. }] => vec![name],
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}
