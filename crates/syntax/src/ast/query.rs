//! SELECT, INSERT, UPDATE and DELETE as they were written.

use std::fmt;

use super::Expression;

/// The name of a table or a function.
#[derive(Clone, Debug)]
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

#[derive(Debug)]
pub struct TableReference {
    pub name: QualifiedName,
    pub alias: Option<String>,
}

#[derive(Debug, Default)]
pub struct Select {
    pub distinct: bool,
    pub outputs: Vec<Output>,
    pub from: Option<TableReference>,
    pub filter: Option<Expression>,
    pub group_by: Vec<Expression>,
    pub having: Option<Expression>,
    pub order_by: Vec<OrderBy>,
    pub limit: Option<Expression>,
    pub offset: Option<Expression>,
}

/// One item of a select list, or of RETURNING.
#[derive(Debug)]
pub enum Output {
    /// `*` or `table.*`.
    Star(Option<QualifiedName>),
    Expression {
        expression: Expression,
        alias: Option<String>,
    },
}

#[derive(Debug)]
pub struct OrderBy {
    pub expression: Expression,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Debug)]
pub struct Insert {
    pub table: TableReference,
    /// Empty for the table's leading columns.
    pub columns: Vec<String>,
    /// DEFAULT VALUES is one empty row.
    pub rows: Vec<Vec<Expression>>,
    pub returning: Vec<Output>,
}

#[derive(Debug)]
pub struct Update {
    pub table: TableReference,
    pub assignments: Vec<Assignment>,
    pub filter: Option<Expression>,
    pub returning: Vec<Output>,
}

#[derive(Debug)]
pub struct Assignment {
    pub column: String,
    pub value: Expression,
}

#[derive(Debug)]
pub struct Delete {
    pub table: TableReference,
    pub filter: Option<Expression>,
    pub returning: Vec<Output>,
}
