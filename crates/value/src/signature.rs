//! Which casts, operators, functions and aggregates exist. An argument's type is `None` while it is
//! unknown: a quoted literal, a `NULL` or an undeclared parameter.
use crate::{AggregateFunction, Operation, SqlError, Type};
/// The least explicit place in which a cast may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}
/// Cast each argument to its entry in `parameters`, then apply `callee`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature<Callee> {
    pub callee: Callee,
    pub parameters: Vec<Type>,
    pub returns: Type,
}
pub fn coercion(from: Type, to: Type) -> Option<Coercion> {
    todo!()
}
/// The type that the arms of `construct` (such as "CASE") agree on.
pub fn common_type(construct: &str, types: &[Option<Type>]) -> Result<Type, SqlError> {
    todo!()
}
/// Resolves a prefix or infix operator, spelled as the parser does (`<>`, `~~`, `!~~*`).
pub fn operator(name: &str, arguments: &[Option<Type>]) -> Result<Signature<Operation>, SqlError> {
    todo!()
}
/// Resolves a scalar function, `like_escape` included.
pub fn function(name: &str, arguments: &[Option<Type>]) -> Result<Signature<Operation>, SqlError> {
    todo!()
}
pub fn is_aggregate(name: &str) -> bool {
    todo!()
}
/// Resolves an aggregate. `count(*)` has no arguments.
pub fn aggregate(
    name: &str,
    arguments: &[Option<Type>],
) -> Result<Signature<AggregateFunction>, SqlError> {
    todo!()
}
