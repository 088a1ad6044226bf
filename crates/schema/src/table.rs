//! What the catalog knows of one table.

use base::{Key, TableId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use value::{Constraints, Expr, Precision, SqlError, SqlState, Type, Value, key, row};

/// Keys are held in lock tables and named in every message about a row, so they must stay small.
const MAX_KEY_BYTES: usize = 8192;

#[derive(Debug, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    pub columns: Vec<Column>,
    pub primary_key: PrimaryKey,
    pub constraints: Constraints,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub precision: Option<Precision>,
    /// Already of the column's type. A constant null if none was declared.
    pub default: Expr,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PrimaryKey {
    pub name: String,
    pub columns: Vec<usize>,
}

impl Column {
    pub fn new(name: &str, ty: Type) -> Self {
        Self {
            name: name.to_owned(),
            ty,
            precision: None,
            default: Expr::Constant(Value::Null),
        }
    }
}

impl Table {
    /// The key and the encoding of a new row, if it meets the table's constraints.
    pub fn admit(&self, values: &[Value]) -> Result<(Key, Bytes), SqlError> {
        let row = row::encode(values);
        self.constraints.validate(&row)?;
        let key = key::encode(
            self.id,
            self.primary_key
                .columns
                .iter()
                .map(|&column| &values[column]),
        );
        let size = key.primary_key().len();
        if size > MAX_KEY_BYTES {
            let message =
                format!("primary key requires {size} bytes, maximum size is {MAX_KEY_BYTES}");
            return Err(
                SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_table(&self.name)
            );
        }
        Ok((key, row))
    }

    /// A key as PostgreSQL's errors show it: `(region, id)=(north, 7)`.
    pub fn show_key(&self, key: &Key) -> String {
        let columns = self.primary_key.columns.iter();
        let names: Vec<&str> = columns
            .map(|&column| self.columns[column].name.as_str())
            .collect();
        let values: Vec<String> = key::decode(key)
            .iter()
            .flatten()
            .map(Value::to_string)
            .collect();
        format!("({})=({})", names.join(", "), values.join(", "))
    }
}
