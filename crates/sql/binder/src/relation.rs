//! The names of tables, views and schemas.

use std::rc::Rc;

use types::{SqlError, SqlState};

use crate::Bound;
use crate::resolver::Resolver;
use catalog::{Namespace, Oid, Relation, Sequence, Table, View};
use parser::ast::{QualifiedName, Upkeep};

const PG_CATALOG: &str = "pg_catalog";

/// What FROM can name, apart from a WITH query.
pub enum Named {
    Table(Rc<Table>),
    View(Rc<View>),
    Sequence(Rc<Sequence>),
    System(pg_catalog::Relation),
}

impl Named {
    fn of(relation: Relation<'_>) -> Bound<Self> {
        match relation {
            Relation::Table(table) => Ok(Self::Table(table.clone())),
            Relation::View(view) => Ok(Self::View(view.clone())),
            Relation::Sequence(sequence) => Ok(Self::Sequence(sequence.clone())),
            Relation::Index(_, index) => {
                let message = format!("\"{}\" is an index", index.name);
                Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message))
            }
        }
    }

    pub fn with_oid(oid: Oid, resolver: &Resolver) -> Bound<Self> {
        let relation = resolver.relation(oid);
        Self::of(relation.ok_or_else(|| SqlError::internal("a view's source is gone"))?)
    }

    /// Only what the catalog holds has one.
    pub fn oid(&self) -> Option<Oid> {
        match self {
            Self::Table(table) => Some(table.oid),
            Self::View(view) => Some(view.oid),
            Self::Sequence(sequence) => Some(sequence.oid),
            Self::System(_) => None,
        }
    }

    /// Its schema, if it is named without one.
    pub fn schema(&self, resolver: &Resolver) -> Option<String> {
        let schema = match self {
            Self::Table(table) => table.schema,
            Self::View(view) => view.schema,
            Self::Sequence(sequence) => sequence.schema,
            Self::System(_) => return Some(PG_CATALOG.to_owned()),
        };
        resolver.schema_name(schema).map(str::to_owned)
    }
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

pub fn relation(name: &QualifiedName, resolver: &Resolver) -> Bound<Named> {
    if name.schema.is_none()
        && let first @ Some(_) = resolver.path().implicit_temporary()
        && let Some(temporary) = resolver.relation_named(first, &name.name)
    {
        return Named::of(temporary);
    }
    let path = resolver.path().names().iter().map(String::as_str);
    relation_on(path, name, resolver)
}

/// What `name` means to one whose search path has these schemas.
pub fn relation_on<'a>(
    path: impl Iterator<Item = &'a str> + Clone,
    name: &'a QualifiedName,
    resolver: &Resolver,
) -> Bound<Named> {
    let implicit = Some(PG_CATALOG).filter(|&schema| path.clone().all(|it| it != schema));
    let schemas: Vec<&str> = match &name.schema {
        Some(schema) => vec![schema],
        None => {
            let is_open = |name: &&str| !resolver.is_closed(name);
            implicit.into_iter().chain(path.filter(is_open)).collect()
        }
    };
    for schema in schemas {
        if let Some(relation) = pg_catalog::Relation::named(schema, &name.name) {
            return Ok(Named::System(relation));
        }
        if let Some(relation) = resolver.relation_named(Some(schema), &name.name) {
            return Named::of(relation);
        }
    }
    let is_system = match name.schema.as_deref() {
        Some(schema) => schema == PG_CATALOG || schema == "information_schema",
        None => name.name.starts_with("pg_"),
    };
    if is_system {
        return Err(SqlError::unsupported(format!("the system catalog {name}")));
    }
    let message = format!("relation \"{name}\" does not exist");
    Err(SqlError::new(SqlState::UNDEFINED_TABLE, message))
}

fn table(name: &QualifiedName, resolver: &Resolver) -> Bound<Rc<Table>> {
    match relation(name, resolver)? {
        Named::Table(table) => Ok(table),
        Named::View(_) | Named::Sequence(_) | Named::System(_) => Err(SqlError::new(
            SqlState::WRONG_OBJECT_TYPE,
            format!("\"{name}\" is not a table"),
        )),
    }
}

/// A column that a statement names outside any expression.
pub fn target_column(table: &Table, name: &str) -> Bound<usize> {
    table.position_of(name).ok_or_else(|| {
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

pub fn generated_in_copy(name: &str) -> SqlError {
    let message = format!("column \"{name}\" is a generated column");
    SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)
        .with_detail("Generated columns cannot be used in COPY.")
}

/// Checks that what VACUUM or ANALYZE names exists.
pub fn upkeep(upkeep: &Upkeep, names: &Namespace) -> Bound<Rc<Table>> {
    let table = table(&upkeep.table, &Resolver::new(names))?;
    (upkeep.columns.iter()).try_for_each(|name| target_column(&table, name).map(drop))?;
    Ok(table)
}
