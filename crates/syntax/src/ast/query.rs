//! SELECT, INSERT, UPDATE and DELETE as they were written.

use std::fmt;

use super::{Expression, Output};

/// The name of a table or a function.
#[derive(Clone, Debug, PartialEq)]
pub struct QualifiedName {
    pub schema: Option<String>,
    pub name: String,
}

impl fmt::Display for QualifiedName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.schema {
            Some(schema) => write!(f, "{schema}.{}", self.name),
            None => f.write_str(&self.name),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct TableReference {
    pub name: QualifiedName,
    pub alias: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Insert {
    pub table: TableReference,
    /// Empty for the table's leading columns.
    pub columns: Vec<String>,
    /// DEFAULT VALUES is one empty row.
    pub rows: Vec<Vec<Expression>>,
    pub returning: Vec<Output>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Update {
    pub table: TableReference,
    pub assignments: Vec<Assignment>,
    pub filter: Option<Expression>,
    pub returning: Vec<Output>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub column: String,
    pub value: Expression,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Delete {
    pub table: TableReference,
    pub filter: Option<Expression>,
    pub returning: Vec<Output>,
}
