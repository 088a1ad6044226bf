//! Gives a statement its meaning: looks up names, agrees types and spells out casts.
//!
//! The rules and the errors are PostgreSQL's. Binding is synchronous, with the whole catalog at hand.
//! What comes out says what to compute, and nothing of how.

pub mod algebra;
mod call;
mod coerce;
mod definition;
mod description;
pub mod example;
mod expression;
mod grouping;
mod inputs;
mod output;
mod relation;
mod scope;
mod select;
#[cfg(test)]
mod tests;
mod write;

use value::{SqlError, Type};

pub use definition::{table_to_create, table_to_drop};
pub use description::{Description, ResultColumn};
pub use expression::number;
pub use grouping::Grouping;
pub use inputs::{Fact, Inference};
pub use relation::{Relation, table_names, upkeep};
pub use select::Select;
pub use write::{Load, Write, WriteKind, load};

use inputs::Inputs;
use schema::Namespace;
use syntax::ast::Statement;

type Bound<T> = Result<T, SqlError>;

pub struct BoundStatement {
    pub description: Description,
    /// What to supply as further parameters, after the client's.
    pub facts: Vec<Fact>,
    pub work: Work,
}

pub enum Work {
    Select(Select),
    /// With the columns that it will give when it is fetched.
    Declare(Select, Vec<ResultColumn>),
    Write(Write),
    /// Neither a query nor a write. Such a statement is bound only when it runs.
    Utility,
}

pub fn bind(
    statement: &Statement,
    names: &Namespace,
    declared: &[Option<Type>],
    inference: Inference,
) -> Bound<BoundStatement> {
    let mut inputs = Inputs::new(declared, inference);
    let (work, columns) = work(statement, names, &mut inputs)?;
    let (parameters, facts) = inputs.finish()?;
    if !facts.is_empty() && parameters.len() > declared.len() {
        // Facts are numbered after the parameters, and only now do we know how many those are.
        let declared: Vec<_> = parameters.into_iter().map(Some).collect();
        return bind(statement, names, &declared, inference);
    }
    Ok(BoundStatement {
        description: Description {
            parameters,
            columns,
        },
        facts,
        work,
    })
}

fn work(
    statement: &Statement,
    names: &Namespace,
    inputs: &mut Inputs,
) -> Bound<(Work, Option<Vec<ResultColumn>>)> {
    let query = |(select, columns)| (Work::Select(select), Some(columns));
    let write = |(write, columns)| (Work::Write(write), columns);
    match statement {
        Statement::Select(select) => select::select(select, names, inputs).map(query),
        Statement::CopyOut(copy) => select::select(&copy.query, names, inputs).map(query),
        Statement::Declare(declare) => select::select(&declare.query, names, inputs)
            .map(|(select, columns)| (Work::Declare(select, columns), None)),
        Statement::Insert(insert) => write::insert(insert, names, inputs).map(write),
        Statement::Update(update) => write::update(update, names, inputs).map(write),
        Statement::Delete(delete) => write::delete(delete, names, inputs).map(write),
        Statement::Session(_)
        | Statement::Cursor(_)
        | Statement::CopyIn(_)
        | Statement::CreateTable(_)
        | Statement::DropTable(_)
        | Statement::Vacuum(_)
        | Statement::Analyze(_) => Ok((Work::Utility, None)),
    }
}
