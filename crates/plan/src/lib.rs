//! Decides how a bound statement will run: which keys it touches, and what the shards do for it.
//!
//! The algebra is first put in a form that can be rearranged (`tree`). Nodes are then chosen for
//! that from the top down (`build`), and each scan finds its keys in its conditions (`access`).
//!
//! Invariants:
//! - A plan holds no parameter's value and uses no statistics, so one serves every run of its
//!   statement until the schema changes.
//! - Whatever is sent to a shard is pure. What is volatile is evaluated only for the rows that it
//!   was written for, and never twice.
//! - Planning is synchronous and bounded, and so is all that follows from a plan and its parameters.

mod access;
mod build;
mod expr;
mod node;
mod planner;
mod tag;
mod tree;
mod write;

use std::rc::Rc;

use bind::algebra::{Nested, Relation};
use bind::{BoundStatement, Description, ResultColumn, Work};
use schema::Catalog;

pub use access::{Access, Reach, Span};
pub use node::*;
pub use planner::{Annex, CommonBody, CommonTable, Planner, Subquery};
pub use tag::CommandTag;
pub use write::{Changes, Effects, Write};

type Planned<T> = Result<T, value::SqlError>;

pub struct Plan {
    pub description: Rc<Description>,
    pub root: Root,
    pub annex: Rc<Annex>,
}

pub enum Root {
    Query(Node),
    Declare(Node, Vec<ResultColumn>),
    Write(Write),
    /// Run straight from its statement.
    Utility,
}

pub fn plan(statement: BoundStatement, catalog: &Rc<Catalog>) -> Planned<Plan> {
    let mut planner = Planner::new(catalog, statement.nested, statement.slots)?;
    let root = match statement.work {
        Work::Select(query) => Root::Query(planner.query(&query)?),
        Work::Declare(query, columns) => Root::Declare(planner.query(&query)?, columns),
        Work::Write(write) => Root::Write(write::plan(write, &mut planner)?),
        Work::Utility => Root::Utility,
    };
    Ok(Plan {
        description: Rc::new(statement.description),
        root,
        annex: Rc::new(planner.finish()?),
    })
}

/// The plan of a query that has no parameters and no subqueries.
pub fn lone_query(query: &Relation, catalog: &Rc<Catalog>) -> Planned<(Node, Annex)> {
    let mut planner = Planner::new(catalog, Nested::default(), 0)?;
    Ok((planner.query(query)?, planner.finish()?))
}
