//! Tells whether a statement asks for a lock in so many words: by a locking clause, or by an advisory
//! function. The locks that its writes need do not count.

use binder::Work;
use binder::algebra::{CommonTableBody, Nested, Relation};
use types::{Operation, Service};

pub fn are_taken(work: &mut Work, nested: &mut Nested) -> bool {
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
    let is_advisory = |it| matches!(it, Operation::Service(Service::Advisory(_)));
    while let Some(relation) = unseen.pop() {
        if matches!(relation, Relation::Lock(_))
            || (relation.exprs_mut().iter()).any(|it| it.contains(&is_advisory))
        {
            return true;
        }
        unseen.extend(relation.inputs_mut());
    }
    false
}
