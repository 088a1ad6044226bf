//! Tells whether all that a statement reads without a lock serves only to choose the rows that it locks.
//!
//! So it is with `WHERE id IN (SELECT ...)`. Nothing that such a statement shows, stores or judges again
//! then comes of two versions of the data. So at READ COMMITTED it never fails for that, and begins again
//! only if it is a query, and no queue's worker, for which any rows will do.
//! But the choice itself may come of two versions, if the query that makes it has a locking clause.

use types::Expr;

use crate::{Annex, Method, Operator, Root, Write};

pub fn reads_only_to_choose(root: &Root, annex: &Annex) -> bool {
    let reads = |exprs: Vec<&Expr>| !annex.subqueries_in(exprs).is_empty();
    let mut node = match root {
        Root::Query(node) | Root::Declare(node, _) => node,
        Root::Write(Write {
            method: Method::Rewrite(rewrite),
            returning,
            ..
        }) if !reads(returning.iter().flat_map(|it| it.iter()).collect()) => &rewrite.rows,
        _ => return false,
    };
    if annex.has_writes() {
        return false;
    }
    while !reads(node.operator.exprs()) {
        match (&node.operator, &node.operator.inputs()[..]) {
            (Operator::Lock(lock), _) => return lock.uses_only_its_targets,
            (Operator::Fetch(_), _) => break,
            (_, &[input]) => node = input,
            _ => break,
        }
    }
    matches!(&node.operator, Operator::Read(read) if read.lock.is_some())
}

/// Whether it has another locking clause than that of the rows which it gives or changes.
pub fn locks_to_choose(root: &Root, locking_clauses: usize) -> bool {
    locking_clauses > usize::from(!matches!(root, Root::Write(_)))
}

/// One that `takes_first` of some rows, as in `id = (SELECT ... LIMIT 1)`, has rivals that choose the same.
/// It could lose to one each time, and would keep locks on their rows. So could an UPDATE or a DELETE.
pub fn chooses_afresh(root: &Root, takes_first: bool) -> bool {
    !takes_first && !matches!(root, Root::Write(_))
}
