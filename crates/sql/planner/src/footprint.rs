//! Which tables and indexes a plan uses, for `pg_stat_user_tables` and its kin.

use catalog::Table;
use stats::{Footprint, WriteKind};

use crate::access::Way;
use crate::{CommandTag, CommonBody, Given, Keys, Method, Node, Operator, Plan, Root, Write};

impl Plan {
    pub fn footprint(&self) -> Footprint {
        let (mut nodes, mut writes, mut written) = (Vec::new(), Vec::new(), None);
        match &self.root {
            Root::Query(node) | Root::Declare(node, _) => nodes.push(node),
            Root::Write(write) => {
                written = Some((write.target.table.oid.0, kind_of(write)));
                writes.push(write);
            }
            Root::Load(load) => written = Some((load.write.target.table.oid.0, WriteKind::Insert)),
            _ => return Footprint::default(),
        }
        nodes.extend(self.plan_context.subqueries.iter().map(|it| &it.node));
        for table in &self.plan_context.common_tables {
            match &table.body {
                CommonBody::Query(node) => nodes.push(node),
                CommonBody::Write(write) => writes.push(write),
            }
        }
        let mut scanned = Vec::new();
        for write in writes {
            nodes.extend(input_of(write));
            if matches!(&write.method, Method::Mutate(it) if matches!(it.keys, Keys::Named(_))) {
                scanned.push(by_key(&write.target.table));
            }
        }
        while let Some(Node { operator, .. }) = nodes.pop() {
            match operator {
                Operator::Read(read) => scanned.push(match read.index {
                    Some(place) => read.table.indexes[place].oid.0,
                    None if read.access.ways.iter().any(Way::narrows) => by_key(&read.table),
                    None => read.table.oid.0,
                }),
                // Of two ways to the same rows, the first is the usual one.
                Operator::Choice(_) | Operator::Probe(_) | Operator::Inverted(_) => {
                    nodes.push(operator.inputs()[0])
                }
                _ => nodes.extend(operator.inputs()),
            }
        }
        Footprint { scanned, written }
    }
}

fn by_key(table: &Table) -> u32 {
    table
        .primary_index
        .as_ref()
        .map_or(table.oid, |it| it.oid)
        .0
}

fn kind_of(write: &Write) -> WriteKind {
    match (write.tag)(0) {
        CommandTag::Insert(_) => WriteKind::Insert,
        CommandTag::Delete(_) => WriteKind::Delete,
        _ => WriteKind::Update,
    }
}

fn input_of(write: &Write) -> Option<&Node> {
    match &write.method {
        Method::Insert(insert) if let Given::Found(node) = &insert.given => Some(node),
        Method::Mutate(mutate) if let Keys::Found(node) = &mutate.keys => Some(node),
        Method::Merge(node, _) => Some(node),
        Method::Rewrite(rewrite) => Some(&rewrite.rows),
        _ => None,
    }
}
