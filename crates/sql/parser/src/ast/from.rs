//! The items of a FROM clause as they were written.

use super::{Expression, QualifiedName, Query, TypeName};

/// How many bytes into the parsed text something begins. It is no part of what a tree means, so
/// any two are equal.
#[derive(Clone, Copy, Debug, Default)]
pub struct Location(pub usize);

impl PartialEq for Location {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum FromItem {
    /// A table, a view or a WITH query.
    Named {
        /// Whether it follows `ONLY`.
        is_only: bool,
        name: QualifiedName,
        alias: Option<Alias>,
        location: Location,
    },
    Subquery {
        query: Box<Query>,
        alias: Option<Alias>,
        lateral: bool,
    },
    /// One function, or those of ROWS FROM. They are lateral whether or not they say so.
    Functions {
        functions: Vec<FromFunction>,
        alias: Option<Alias>,
        ordinality: bool,
    },
    Join(Box<Join>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Alias {
    pub name: String,
    /// New names for the leading columns.
    pub columns: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FromFunction {
    pub call: Expression,
    /// The columns of a function that returns `record`.
    pub definitions: Vec<(String, TypeName)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Join {
    pub kind: JoinKind,
    pub left: FromItem,
    pub right: FromItem,
    pub condition: JoinCondition,
    pub alias: Option<Alias>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinCondition {
    Cross,
    On(Expression),
    Using {
        columns: Vec<String>,
        /// A name for just those columns.
        alias: Option<String>,
    },
    Natural,
}
