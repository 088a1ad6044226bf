//! Tells whether a statement asks for a lock in so many words: by a locking clause, or by an advisory
//! function. The locks that its writes need do not count.
//!
//! Also tells whether it asks about definitions, since no such answer may be older than a lock.

use binder::Work;
use binder::algebra::{CommonTableBody, Nested, Relation};
use types::{Inquiry, Operation, Service};

pub fn are_taken(work: &mut Work, nested: &mut Nested) -> bool {
    let is_advisory = |it| matches!(it, Operation::Service(Service::Advisory(_)));
    has_any(
        work,
        nested,
        |it| matches!(it, Relation::Lock(_)),
        is_advisory,
    )
}

/// Whether it reads the system catalogs, or a function that stands for a look into them.
pub fn reads_definitions(work: &mut Work, nested: &mut Nested) -> bool {
    use Inquiry::{CurrentSchema, CurrentSchemas, Privilege, TypeOf};
    let inquires = |it| match it {
        Operation::Service(Service::Catalog(
            CurrentSchema | CurrentSchemas | Privilege(_) | TypeOf,
        )) => false,
        _ => matches!(it, Operation::Service(Service::Catalog(_))),
    };
    has_any(
        work,
        nested,
        |it| matches!(it, Relation::System(it) if it.lists_definitions()),
        inquires,
    )
}

fn has_any(
    work: &mut Work,
    nested: &mut Nested,
    is_one: impl Fn(&Relation) -> bool,
    is_call: impl Fn(Operation) -> bool,
) -> bool {
    let mut unseen = Vec::from_iter(match work {
        Work::Select(query) | Work::Declare(query, _) => Some(query),
        Work::Write(write) => Some(write.source_mut()),
        Work::Load(_) | Work::Utility => None,
    });
    unseen.extend(nested.subqueries.iter_mut().map(|it| &mut it.relation));
    unseen.extend(
        nested
            .common_tables
            .iter_mut()
            .map(|it| match &mut it.body {
                CommonTableBody::Query(query) => query,
                CommonTableBody::Write(write) => write.source_mut(),
            }),
    );
    while let Some(relation) = unseen.pop() {
        if is_one(relation) || (relation.exprs_mut().iter()).any(|it| it.contains(&is_call)) {
            return true;
        }
        unseen.extend(relation.inputs_mut());
    }
    false
}
