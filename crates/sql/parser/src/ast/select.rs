//! Queries as they were written.

use types::{Direction, Duplicates, Nulls, SortKey};

use super::{Delete, Expression, FromItem, Insert, Location, QualifiedName, Update, Window};

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub with: With,
    pub body: QueryBody,
    pub order_by: Vec<OrderBy>,
    pub limit: Limit,
    pub locking: Vec<Locking>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum QueryBody {
    Select(Box<Select>),
    Values(Vec<Vec<Expression>>),
    SetOperation(Box<SetOperation>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Select {
    pub distinct: Distinct,
    pub outputs: Vec<Output>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expression>,
    pub group_by: Vec<GroupItem>,
    /// GROUP BY DISTINCT, which drops repeated grouping sets.
    pub distinct_groupings: bool,
    pub having: Option<Expression>,
    pub windows: Vec<(String, Window)>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Distinct {
    #[default]
    No,
    Rows,
    On(Vec<Expression>),
}

/// One item of a select list, or of RETURNING.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// `*` or `table.*`.
    Star(Option<QualifiedName>, Location),
    /// `(record).*`
    Fields(Expression, Location),
    Expression {
        expression: Expression,
        alias: Option<String>,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum GroupItem {
    /// One expression, or any number in parentheses.
    Keys(Vec<Expression>),
    Rollup(Vec<GroupItem>),
    Cube(Vec<GroupItem>),
    Sets(Vec<GroupItem>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct OrderBy {
    pub expression: Expression,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Limit {
    pub count: Option<Expression>,
    pub offset: Option<Expression>,
    pub with_ties: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SetOperation {
    pub operator: SetOperator,
    pub duplicates: Duplicates,
    pub left: Query,
    pub right: Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetOperator {
    Union,
    Intersect,
    Except,
}

/// FOR UPDATE and its kin.
#[derive(Clone, Debug, PartialEq)]
pub struct Locking {
    pub strength: LockStrength,
    /// Empty for everything in FROM.
    pub of: Vec<String>,
    pub wait: LockWait,
}

/// Where several clauses cover a table, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockStrength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// Where several clauses cover a table, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockWait {
    Wait,
    SkipLocked,
    NoWait,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct With {
    pub recursive: bool,
    pub tables: Vec<CommonTable>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CommonTable {
    pub name: String,
    /// New names for its leading columns.
    pub columns: Vec<String>,
    pub materialization: Materialization,
    pub body: WithBody,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Materialization {
    Unsaid,
    Always,
    Never,
}

#[derive(Clone, Debug, PartialEq)]
pub enum WithBody {
    Query(Box<Query>),
    Insert(Box<Insert>),
    Update(Box<Update>),
    Delete(Box<Delete>),
}

/// A query inside an expression.
#[derive(Clone, Debug, PartialEq)]
pub struct Subquery {
    pub usage: SubqueryUse,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq)]
pub enum SubqueryUse {
    Scalar,
    Exists,
    Array,
    /// A subject, which is several values if it was written as a row, and an operator. IN is `=`.
    Any(Vec<Expression>, String),
    All(Vec<Expression>, String),
}

impl Query {
    /// A query that has no clause but its body.
    pub fn of(body: QueryBody) -> Self {
        Self {
            with: With::default(),
            body,
            order_by: Vec::new(),
            limit: Limit::default(),
            locking: Vec::new(),
        }
    }
}

impl With {
    pub fn writes(&self) -> bool {
        (self.tables.iter()).any(|table| !matches!(table.body, WithBody::Query(_)))
    }
}

impl OrderBy {
    /// The key that sorts in this way, once the expression is a column.
    pub fn key(&self, column: usize) -> SortKey {
        SortKey {
            column,
            direction: match self.descending {
                true => Direction::Descending,
                false => Direction::Ascending,
            },
            nulls: match self.nulls_first {
                true => Nulls::First,
                false => Nulls::Last,
            },
        }
    }
}

impl LockStrength {
    pub fn clause(self) -> &'static str {
        match self {
            Self::KeyShare => "FOR KEY SHARE",
            Self::Share => "FOR SHARE",
            Self::NoKeyUpdate => "FOR NO KEY UPDATE",
            Self::Update => "FOR UPDATE",
        }
    }
}

impl SetOperator {
    pub fn keyword(self) -> &'static str {
        match self {
            Self::Union => "UNION",
            Self::Intersect => "INTERSECT",
            Self::Except => "EXCEPT",
        }
    }
}
