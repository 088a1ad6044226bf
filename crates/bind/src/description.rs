//! What a client is told of a statement before it runs.

use value::Type;

/// What a statement takes and what it gives.
#[derive(Debug, PartialEq, Eq)]
pub struct Description {
    pub parameters: Vec<Type>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<ResultColumn>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub ty: Type,
}
