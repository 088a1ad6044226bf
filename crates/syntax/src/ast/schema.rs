//! Statements about tables themselves, as they were written.

use super::{Expression, QualifiedName, TypeName};

#[derive(Debug)]
pub struct CreateTable {
    pub name: QualifiedName,
    pub if_not_exists: bool,
    pub columns: Vec<ColumnDefinition>,
    /// Those written on a column are here too.
    pub constraints: Vec<Constraint>,
}

#[derive(Debug)]
pub struct ColumnDefinition {
    pub name: String,
    pub type_name: TypeName,
    pub not_null: bool,
    pub default: Option<Expression>,
}

#[derive(Debug)]
pub struct Constraint {
    pub name: Option<String>,
    pub kind: ConstraintKind,
}

#[derive(Debug)]
pub enum ConstraintKind {
    PrimaryKey(Vec<String>),
    Check(Expression),
}

#[derive(Debug)]
pub struct DropTable {
    pub names: Vec<QualifiedName>,
    pub if_exists: bool,
}

/// A table that VACUUM or ANALYZE names.
#[derive(Debug)]
pub struct Upkeep {
    pub table: QualifiedName,
    pub columns: Vec<String>,
}
