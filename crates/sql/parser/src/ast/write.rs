//! INSERT, UPDATE, DELETE, MERGE and SET CONSTRAINTS as they were written.

use super::{Expression, FromItem, Output, QualifiedName, Query, Subscript, TableReference, With};

#[derive(Clone, Debug, PartialEq)]
pub struct Insert {
    pub with: With,
    pub table: TableReference,
    /// Empty for the table's leading columns.
    pub columns: Vec<String>,
    pub overriding: Option<Overriding>,
    pub source: InsertSource,
    pub on_conflict: Option<OnConflict>,
    pub returning: Vec<Output>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum InsertSource {
    /// A VALUES with no other clause, which alone may say DEFAULT. DEFAULT VALUES is one empty row.
    Values(Vec<Vec<Expression>>),
    Query(Box<Query>),
}

/// Whose value for an identity column is set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overriding {
    SystemValue,
    UserValue,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OnConflict {
    pub arbiter: Arbiter,
    /// `None` for DO NOTHING.
    pub resolution: Option<Resolution>,
}

/// The unique indexes in which a conflict is looked for.
#[derive(Clone, Debug, PartialEq)]
pub enum Arbiter {
    All,
    Constraint(String),
    /// Those with just these keys, and a predicate, if any, that follows from this one.
    Inferred(Vec<Expression>, Option<Expression>),
}

/// DO UPDATE.
#[derive(Clone, Debug, PartialEq)]
pub struct Resolution {
    pub assignments: Vec<Assignment>,
    pub filter: Option<Expression>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Update {
    pub with: With,
    pub table: TableReference,
    pub assignments: Vec<Assignment>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expression>,
    pub returning: Vec<Output>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Assignment {
    Column(String, Expression),
    /// `a[1] = ..`, in an array or a jsonb.
    Element(String, Vec<Subscript>, Expression),
    /// `(a, b) = (SELECT ..)`.
    Row(Vec<String>, Box<Query>),
    /// `(a, b) = ROW(..)` with a `*` among its values, which only the binder can count.
    StarredRow(Vec<String>, Vec<Expression>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Delete {
    pub with: With,
    pub table: TableReference,
    pub using: Vec<FromItem>,
    pub filter: Option<Expression>,
    pub returning: Vec<Output>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Merge {
    pub with: With,
    pub table: TableReference,
    pub source: FromItem,
    pub condition: Expression,
    pub clauses: Vec<MergeClause>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct MergeClause {
    pub is_matched: bool,
    pub condition: Option<Expression>,
    /// `None` for DO NOTHING.
    pub action: Option<MergeAction>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum MergeAction {
    Insert {
        columns: Vec<String>,
        overriding: Option<Overriding>,
        values: Vec<Expression>,
    },
    Update(Vec<Assignment>),
    Delete,
}

/// SET CONSTRAINTS.
#[derive(Debug)]
pub struct SetConstraints {
    /// Empty for ALL.
    pub names: Vec<QualifiedName>,
    pub timing: Timing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    Immediate,
    Deferred,
}
