//! Tells whether a statement asks for a lock in so many words: by a locking clause, or by an advisory
//! function. The locks that its writes need do not count.
//!
//! Also tells whether it asks about definitions, since no such answer may be older than a lock.

use binder::algebra::{Nested, Relation};
use binder::{BoundStatement, Work};
use types::{Inquiry, Operation, Service};

pub fn are_taken(work: &mut Work, nested: &mut Nested) -> bool {
    let is_advisory = |it| matches!(it, Operation::Service(Service::Advisory(_)));
    work.has_any(nested, |it| matches!(it, Relation::Lock(_)), is_advisory)
}

/// Whether it reads the system catalogs, or a function that stands for a look into them.
pub fn reads_definitions(statement: &mut BoundStatement) -> bool {
    if statement.permit.needs().labels.are_listed {
        return true;
    }
    // Audit triggers call these for each row, and a rename is too rare to take a timestamp ahead for.
    // Like any lookup, they are checked at the statement's end.
    let inquires = |it| match it {
        Operation::Service(
            Service::User | Service::SessionUser | Service::Catalog(Inquiry::TypeOf),
        ) => false,
        _ => matches!(it, Operation::Service(it) if it.reads_definitions()),
    };
    statement.work.has_any(
        &mut statement.nested,
        |it| matches!(it, Relation::System(it) if it.lists_definitions()),
        inquires,
    )
}
