//! Tells whether a trigger's function does nothing but work out its result from its row.
//!
//! The usual one sets `NEW.updated_at`. Such a function is volatile by default, but it cannot tell how far
//! its statement has got. So the statement may lock and change its rows in batches, and not one by one.
//!
//! A body is bound only as it runs, so this goes by its words. A false alarm costs only speed.

use catalog::{Body, Catalog, Oid};
use parser::ast::plpgsql::{Action, Block, Heading, Level, Part, Sql, Step};
use parser::ast::{QueryBody, Statement};
use types::{Function, Operation, Service, Type};

use crate::hidden_calls::{calls_of_domains, named_in, words_of};

/// A longer body is not parsed for this.
const MAX_BODY_BYTES: usize = 16 << 10;
/// Every subquery has one of the first three. The last two are of functions that the library does not list.
const READING_WORDS: [&str; 5] = [
    "select",
    "table",
    "values",
    "ledgerline",
    "pg_export_snapshot",
];

pub(crate) fn is_self_contained(function: Oid, catalog: &Catalog) -> bool {
    let Some(routine) = catalog.routine(function) else {
        return false;
    };
    let Body::PlPgSql(text) = &routine.body else {
        return false;
    };
    // A view can be read only by a query, and the name of a trigger's own table is often in its body.
    let names_no_routine = |named: Vec<Oid>| named.iter().all(|it| catalog.routine(*it).is_none());
    if text.len() > MAX_BODY_BYTES
        || !calls_of_domains(catalog).is_empty()
        || !named_in(text, &[], catalog).is_some_and(names_no_routine)
    {
        return false;
    }
    parser::parse_plpgsql(text, &Heading::of(routine)).is_ok_and(|program| {
        let mut defaults = program.variables.iter().flat_map(|it| &it.default);
        defaults.all(only_computes) && block_only_computes(&program.body)
    })
}

fn block_only_computes(block: &Block) -> bool {
    block.handlers.is_empty() && steps_only_compute(&block.body)
}

fn steps_only_compute(steps: &[Step]) -> bool {
    steps.iter().all(|step| match &step.action {
        Action::Block(block) => block_only_computes(block),
        Action::Assign(target, value) => {
            target.path.iter().all(|it| matches!(it, Part::Field(_))) && only_computes(value)
        }
        Action::Choose(choice) => {
            choice.subject.iter().all(|it| only_computes(&it.1))
                && (choice.arms.iter()).all(|it| only_computes(&it.0) && steps_only_compute(&it.1))
                && choice.otherwise.iter().all(|it| steps_only_compute(it))
        }
        Action::Return(value) => value.iter().all(only_computes),
        // A client would see the order of notices.
        Action::Raise(raise) if raise.level == Level::Exception => {
            let options = raise.options.iter().map(|it| &it.1);
            raise.arguments.iter().chain(options).all(only_computes)
        }
        _ => false,
    })
}

fn only_computes(expression: &Sql) -> bool {
    let has_no_from = matches!(&*expression.statement, Statement::Select(query)
        if matches!(&query.body, QueryBody::Select(select) if select.from.is_empty()));
    let folded = expression.text.to_ascii_lowercase();
    has_no_from
        && words_of(&folded).all(|word| {
            !READING_WORDS.contains(&word) && Function::named(word).iter().all(is_harmless)
        })
}

/// Whether a built-in function neither has an effect nor can see one.
fn is_harmless(function: &Function) -> bool {
    use Service::{
        ClockTime, Database, Now, Random, RandomUuid, SessionUser, StatementTime, TimeZone,
        TransactionId, User,
    };
    match function.operation(Type::Record) {
        Some(Operation::Service(service)) => matches!(
            service,
            ClockTime
                | Database
                | Now
                | Random
                | RandomUuid
                | SessionUser
                | StatementTime
                | TimeZone
                | TransactionId
                | User
        ),
        _ => true,
    }
}
