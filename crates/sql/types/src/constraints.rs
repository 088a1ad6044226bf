//! The rules that a row must meet by itself: `NOT NULL` and `CHECK`.

use std::fmt::{self, Write};

use serde::{Deserialize, Serialize};

use crate::{Columns, Expr, SqlError, SqlState, Value, row};

/// An error's detail shows no more of each value than this.
const MAX_SHOWN_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Constraints {
    pub table: String,
    pub table_oid: u32,
    pub not_null: Vec<NotNull>,
    /// Tried in this order. PostgreSQL's is by name.
    pub checks: Vec<Check>,
    /// The hidden and dropped columns, which an error does not show.
    pub unseen: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotNull {
    pub column: usize,
    pub column_name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub name: String,
    pub condition: Expr,
}

impl Constraints {
    /// Reports the first rule that an encoded row breaks.
    pub fn validate(&self, row: &[u8]) -> Result<(), SqlError> {
        row::check_size(row).map_err(|error| error.with_table(&self.table))?;
        self.validate_by(row, |condition| condition.evaluate(row, &[]))
    }

    /// Whether each of the `other` rules is one of these.
    pub fn implies(&self, other: &Self) -> bool {
        let is_required = |it: &NotNull| self.not_null.iter().any(|own| own.column == it.column);
        let is_checked = |it: &Check| self.checks.iter().any(|own| own.condition == it.condition);
        other.not_null.iter().all(is_required) && other.checks.iter().all(is_checked)
    }

    /// Whether a shard can apply them, since no check asks the time or looks at the session.
    pub fn are_pure(&self) -> bool {
        self.checks.iter().all(|check| check.condition.is_pure())
    }

    /// As [`validate`](Self::validate), for one who can `evaluate` any check over the row, and has seen to its size.
    pub fn validate_by(
        &self,
        row: &[u8],
        evaluate: impl Fn(&Expr) -> Result<Value, SqlError>,
    ) -> Result<(), SqlError> {
        let table = &self.table;
        for rule in &self.not_null {
            if row.column(rule.column)?.is_null() {
                let column = &rule.column_name;
                let message = format!(
                    "null value in column \"{column}\" of relation \"{table}\" \
                     violates not-null constraint"
                );
                let error = SqlError::new(SqlState::NOT_NULL_VIOLATION, message);
                return Err(self.blame(error, row)?.with_column(column));
            }
        }
        for Check { name, condition } in &self.checks {
            if evaluate(condition)?.truth()? == Some(false) {
                // That of a partition has no name.
                if name.is_empty() {
                    let message =
                        format!("new row for relation \"{table}\" violates partition constraint");
                    return Err(self.blame(SqlError::new(SqlState::CHECK_VIOLATION, message), row)?);
                }
                let message = format!(
                    "new row for relation \"{table}\" violates check constraint \"{name}\""
                );
                let error = SqlError::new(SqlState::CHECK_VIOLATION, message);
                return Err(self.blame(error, row)?.with_constraint(name));
            }
        }
        Ok(())
    }

    fn blame(&self, error: SqlError, row: &[u8]) -> Result<SqlError, SqlError> {
        let values = row::decode(row)?.into_iter().enumerate();
        let seen = values.filter(|(column, _)| !self.unseen.contains(column));
        let shown: Vec<String> = seen.map(|(_, value)| abridge(&value)).collect();
        let detail = format!("Failing row contains ({}).", shown.join(", "));
        Ok(error
            .with_detail_from(detail, self.table_oid, None)
            .with_table(&self.table))
    }
}

/// Refuses more once it has too much to show, since the whole text of an array may take gigabytes.
struct Beginning(String);

impl Write for Beginning {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0 += text;
        (self.0.len() <= MAX_SHOWN_BYTES)
            .then_some(())
            .ok_or(fmt::Error)
    }
}

fn abridge(value: &Value) -> String {
    let mut beginning = Beginning(String::new());
    let _cut_short = write!(beginning, "{value}");
    let text = beginning.0;
    if text.len() <= MAX_SHOWN_BYTES {
        return text;
    }
    format!("{}...", &text[..text.floor_char_boundary(MAX_SHOWN_BYTES)])
}
