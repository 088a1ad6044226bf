//! Tells whether a statement's answer rests on its snapshot, or only on rows that it names and locks.
//!
//! At READ COMMITTED the second kind works on the newest versions. Once it holds them all they stand
//! together, so it needs no snapshot, and a hot row costs it no retry.

use base::HashSet;

use crate::{CommonBody, Given, Keys, Method, Node, Operator, PlanContext, Root, Write};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// A query that locks one row by its key, and reads nothing else.
    OneKey,
    /// It reads no row but by locking or changing it, and no routine reads from its snapshot.
    NamedKeys,
    Snapshot,
}

impl Basis {
    pub(crate) fn of(root: &Root, plan_context: &PlanContext) -> Self {
        let nested = plan_context
            .common_tables
            .iter()
            .map(|table| match &table.body {
                CommonBody::Query(node) => reads(node),
                CommonBody::Write(write) => Self::of_write(write, plan_context) == Self::Snapshot,
            });
        let mut nested = nested.chain(plan_context.subqueries.iter().map(|it| reads(&it.node)));
        let is_alone = plan_context.common_tables.is_empty() && plan_context.subqueries.is_empty();
        match root {
            _ if plan_context.reentry.lends_snapshot || nested.any(|reads| reads) => Self::Snapshot,
            Root::Query(node) | Root::Declare(node, _) if reads(node) => Self::Snapshot,
            Root::Query(node) | Root::Declare(node, _) if is_alone && locks_one_key(node) => {
                Self::OneKey
            }
            Root::Write(write) => Self::of_write(write, plan_context),
            _ => Self::NamedKeys,
        }
    }

    pub(crate) fn of_write(write: &Write, plan_context: &PlanContext) -> Self {
        let source = match &write.method {
            Method::Insert(insert) => match &insert.given {
                Given::Found(rows) => Some(rows),
                Given::Listed(_) => None,
            },
            Method::Mutate(mutate) => match &mutate.keys {
                Keys::Found(rows) => Some(rows),
                Keys::Named(_) => None,
            },
            Method::Rewrite(rewrite) => Some(&rewrite.rows),
            Method::Merge(rows, _) => Some(rows),
        };
        // A lock on a row that the statement has overwritten is shown the snapshot's version.
        match write.overlap.is_locked
            || plan_context.reentry.lends_snapshot
            || source.is_some_and(reads)
        {
            true => Self::Snapshot,
            false => Self::NamedKeys,
        }
    }
}

/// Whether it reads any row that it does not thereby lock.
fn reads(node: &Node) -> bool {
    let (mut seen, mut unseen) = (HashSet::default(), vec![node]);
    while let Some(node) = unseen.pop() {
        match &node.operator {
            Operator::Read(read) if read.lock.is_none() => return true,
            Operator::Fetch(_) | Operator::System(_) => return true,
            operator if seen.insert(node.identity()) => unseen.extend(operator.inputs()),
            _ => {}
        }
    }
    false
}

fn locks_one_key(node: &Node) -> bool {
    match (&node.operator, &node.operator.inputs()[..]) {
        (Operator::Read(read), _) => {
            (0..read.table.key.len()).all(|position| read.access.has_one_value(position))
        }
        (_, [input]) => locks_one_key(input),
        _ => false,
    }
}
