//! Tells what a statement can do before it has a snapshot.

use std::rc::Rc;

use crate::{Basis, Node, Operator, PlanContext, Read, Root};

pub enum Early {
    No,
    /// It reads one key, and all the rest follows from that row and its parameters.
    Reads(Rc<Read>),
    /// It reads no row but by locking or changing it.
    Locks,
}

impl Early {
    pub(crate) fn of(root: &Root, plan_context: &PlanContext) -> Self {
        let names_its_rows = plan_context.basis != Basis::Snapshot;
        match root {
            _ if plan_context.reentry.happens => Self::No,
            Root::Query(query) if let Some(read) = only_read(query) => Self::Reads(read),
            Root::Query(_) if names_its_rows && plan_context.takes_rows => Self::Locks,
            Root::Write(_) if names_its_rows => Self::Locks,
            _ => Self::No,
        }
    }
}

fn only_read(mut node: &Node) -> Option<Rc<Read>> {
    while node.operator.exprs().iter().all(|it| it.is_pure()) {
        node = match &node.operator {
            Operator::Project(it) => &it.input,
            Operator::Limit(it) => &it.input,
            Operator::Read(read) => {
                return (read.lock.is_none() && read.access.names_one_key()).then(|| read.clone());
            }
            _ => break,
        };
    }
    None
}
