//! Reads all of a table, for a change to its definition.

use base::KeySpan;
use catalog::{Index, Table};
use coordinator::{Pages, Reader, Scan};
use failure::Failure;
use types::{Expr, Selected, SqlError, SqlState, Value};

/// Whole rows, a page at a time.
pub struct TableRows(Pages);

impl TableRows {
    /// Those for which `filter` holds, in no order.
    pub fn any(reader: &Reader, table: &Table, filter: Option<Expr>) -> Self {
        Self::open(reader, table, filter, |_| true)
    }

    /// The same, with nulls in all but these columns.
    pub fn only(columns: &[usize], reader: &Reader, table: &Table, filter: Expr) -> Self {
        Self::open(reader, table, Some(filter), |it| columns.contains(&it))
    }

    fn open(
        reader: &Reader,
        table: &Table,
        filter: Option<Expr>,
        is_read: impl Fn(usize) -> bool,
    ) -> Self {
        let value = |column| match is_read(column) {
            true => Expr::Column(column),
            false => Expr::Constant(Value::Null),
        };
        let columns = (0..table.columns.len()).map(value).collect();
        Self(reader.scan(Scan {
            own_writes: reader.own_writes_to(table.id),
            ..Scan::of_rows(
                KeySpan::table(table.id),
                columns,
                table.padding.clone(),
                filter,
            )
        }))
    }

    /// At least one more, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Vec<Vec<Value>>>, Failure> {
        while let Some(Selected::Rows(rows)) = self.0.next().await? {
            if !rows.is_empty() {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }
}

/// Why a unique index cannot be made: two rows have these values.
pub fn duplicate_in(table: &Table, index: &Index, values: &[Value]) -> SqlError {
    let name = |key: &catalog::IndexKey| {
        key.column()
            .map_or("expression", |it| &table.columns[it].name)
    };
    let names: Vec<_> = index.keys.iter().map(name).collect();
    let values: Vec<_> = values
        .iter()
        .take(names.len())
        .map(Value::to_string)
        .collect();
    let message = format!("could not create unique index \"{}\"", index.name);
    SqlError::new(SqlState::UNIQUE_VIOLATION, message)
        .with_detail(format!(
            "Key ({})=({}) is duplicated.",
            names.join(", "),
            values.join(", ")
        ))
        .with_table(&table.name)
        .in_schema(table.schema.0)
        .with_constraint(&index.name)
}
