//! Decides how a bound statement will run: which keys it touches, and what the shards do for it.
//!
//! A plan holds no parameter's value, so one serves every run of its statement until the schema
//! changes. Planning is synchronous, and so is everything that can be worked out from a plan and
//! its parameters alone.

mod access;
mod query;
mod select;
mod tag;
#[cfg(test)]
mod tests;
mod write;

use std::rc::Rc;

pub use access::Reach;
pub use query::{Query, Source};
pub use tag::CommandTag;
pub use write::{Changes, Effects, Write};

use bind::{BoundStatement, Fact, Work};
use bind::{Description, ResultColumn};

pub struct Plan {
    pub description: Rc<Description>,
    /// What to supply as further parameters, after the client's.
    pub facts: Vec<Fact>,
    pub root: Root,
}

pub enum Root {
    Query(Query),
    Declare(Query, Vec<ResultColumn>),
    Write(Write),
    /// Run straight from its statement.
    Utility,
}

pub fn plan(statement: BoundStatement) -> Result<Plan, value::SqlError> {
    if !(statement.nested.subqueries.is_empty() && statement.nested.common_tables.is_empty()) {
        return Err(value::SqlError::unsupported("a subquery"));
    }
    Ok(Plan {
        description: Rc::new(statement.description),
        facts: statement.facts,
        root: match statement.work {
            Work::Select(select) => Root::Query(query::plan(select::Select::of(select)?)),
            Work::Declare(select, columns) => {
                Root::Declare(query::plan(select::Select::of(select)?), columns)
            }
            Work::Write(write) => Root::Write(write::plan(write)),
            Work::Utility => Root::Utility,
        },
    })
}
