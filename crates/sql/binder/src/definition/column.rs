//! New columns, and where their values come from.

use catalog::{Column, Oid, Presence, Source, Table};
use parser::ast::definition::{ColumnDefinition, ColumnSource};
use types::{Expr, SqlError, SqlState, Type, Value};

use super::editor::Editor;
use super::expression::{columns_read, is_volatile};
use super::{options, refuse};
use crate::Bound;
use crate::relation::repeated_column;

/// PostgreSQL's limit, against which dropped columns count too.
pub const MAX_COLUMNS: usize = 1600;

/// PostgreSQL keeps these for itself.
const SYSTEM_COLUMNS: [&str; 6] = ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"];

/// Numbers a column, and adds it to its table.
pub fn append(table: &mut Table, mut column: Column) -> Bound<()> {
    if table.position_of(&column.name).is_some() {
        return Err(repeated_column(&column.name));
    }
    check_column_name(table, &column.name)?;
    check_storable(&column.name, column.ty)?;
    let count = table.columns.iter().filter(|it| it.number > 0).count();
    if count >= MAX_COLUMNS {
        let message = format!("tables can have at most {MAX_COLUMNS} columns");
        return refuse(SqlState::TOO_MANY_COLUMNS, message);
    }
    column.number = count as i16 + 1;
    table.columns.push(column);
    Ok(())
}

pub fn check_column_name(table: &Table, name: &str) -> Bound<()> {
    let message = if SYSTEM_COLUMNS.contains(&name) {
        format!("column name \"{name}\" conflicts with a system column name")
    } else if table.position_of(name).is_some() {
        format!(
            "column \"{name}\" of relation \"{}\" already exists",
            table.name
        )
    } else {
        return Ok(());
    };
    refuse(SqlState::DUPLICATE_COLUMN, message)
}

pub fn check_storable(name: &str, ty: Type) -> Bound<()> {
    match ty.scalar() {
        Type::Record | Type::Void => {
            let message = format!("column \"{name}\" has pseudo-type {ty}");
            refuse(SqlState::INVALID_TABLE_DEFINITION, message)
        }
        scalar if scalar.is_reference() => {
            Err(SqlError::unsupported(format!("a column of type {ty}"))
                .with_hint("Use oid or text."))
        }
        _ => Ok(()),
    }
}

impl Editor<'_> {
    /// With no source yet.
    pub fn bare_column(&self, definition: &ColumnDefinition) -> Bound<Column> {
        let (ty, modifier) = self.type_named(&definition.type_name)?;
        Ok(Column {
            modifier,
            is_not_null: definition.is_not_null,
            collation: options::collation(definition.collation.as_deref(), ty)?,
            ..Column::new(&definition.name, ty)
        })
    }

    pub fn set_source(&mut self, table: &mut Table, at: usize, source: &ColumnSource) -> Bound<()> {
        table.columns[at].source = match source {
            ColumnSource::Default(value) => match self.default(value, &table.columns[at])? {
                Expr::Constant(Value::Null) => Source::Null,
                default => Source::Default(default),
            },
            ColumnSource::Serial => {
                let sequence = self.create_owned_sequence(table, at, &[])?;
                Source::Default(self.next_value(sequence, &table.columns[at])?)
            }
            ColumnSource::Identity(when, options) => {
                Source::Identity(*when, self.create_owned_sequence(table, at, options)?)
            }
            ColumnSource::Generated(value) => {
                let value = self.generated(value, table, at)?;
                table.columns[at].zone = self.zone_for([&value]);
                Source::Generated(value)
            }
        };
        Ok(())
    }

    pub fn check_generated_columns(&self, table: &Table) -> Bound<()> {
        let generated = |column: &Column| match &column.source {
            Source::Generated(value) => Some(columns_read(value)),
            _ => None,
        };
        let mut read = table.columns.iter().filter_map(generated).flatten();
        let Some(read) = read.find(|&it| generated(&table.columns[it]).is_some()) else {
            return Ok(());
        };
        let name = &table.columns[read].name;
        let message =
            format!("cannot use generated column \"{name}\" in column generation expression");
        refuse(SqlState::INVALID_OBJECT_DEFINITION, message)
    }

    /// Adds one to a table that may have rows, but not yet its constraints.
    pub fn add_column(&mut self, oid: Oid, definition: &ColumnDefinition) -> Bound<()> {
        let column = Column {
            missing: Some(Value::Null),
            ..self.bare_column(definition)?
        };
        let position = self.table(oid).columns.len();
        self.change_table(oid, |_, table| append(table, column))?;
        if let Some(source) = &definition.source {
            self.change_table(oid, |it, table| it.set_source(table, position, source))?;
        }
        let table = self.table(oid);
        self.check_generated_columns(&table)?;
        self.fill_column(oid, position);
        Ok(())
    }

    /// Has the rows that a table has already take their values of a new column from its source.
    pub fn fill_column(&mut self, oid: Oid, position: usize) {
        let column = &self.table(oid).columns[position];
        if column.source == Source::Null && column.domain_default.is_none() {
            return;
        }
        let (value, conversion) = (column.default(), self.conversion(oid));
        conversion.must_rewrite |= matches!(column.source, Source::Generated(_)) || is_volatile(&value)
// A domain's constraints bind only if there are rows.
|| column.domain_default.as_ref().is_some_and(|it| it.operands().len() > 1);
        conversion.values.insert(position, value);
    }
}

/// Its place stays, and so do its values in the rows that have them.
pub fn forget(column: &mut Column) {
    *column = Column {
        number: column.number,
        presence: Presence::Dropped,
        missing: column.missing.take().map(|_| Value::Null),
        ..Column::new(
            &format!("........pg.dropped.{}........", column.number),
            Type::Text,
        )
    };
}
