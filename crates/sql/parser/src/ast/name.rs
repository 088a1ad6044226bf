//! The names of tables and functions, as they were written.

use std::fmt;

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
    /// Whether it follows `ONLY`.
    pub is_only: bool,
    pub name: QualifiedName,
    pub alias: Option<String>,
}
