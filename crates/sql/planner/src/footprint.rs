//! Which tables and indexes a plan uses, for `pg_stat_user_tables` and its kin.

use catalog::Table;
use stats::{Footprint, WriteKind};

use crate::access::Way;
use crate::{CommandTag, CommonBody, Given, Keys, Method, Node, Operator, Plan, Root, Write};

impl Plan {
    fn writes(&self) -> impl Iterator<Item = &Write> {
        let own = match &self.root {
            Root::Write(write) => Some(write),
            _ => None,
        };
        let nested = self
            .plan_context
            .common_tables
            .iter()
            .filter_map(|it| match &it.body {
                CommonBody::Write(write) => Some(&**write),
                CommonBody::Query(_) => None,
            });
        own.into_iter().chain(nested)
    }

    /// The top node of its query, and of each that is nested in it or feeds a write.
    fn tops(&self) -> Vec<&Node> {
        let mut nodes = Vec::from_iter(self.writes().filter_map(input_of));
        if let Root::Query(node) | Root::Declare(node, _) = &self.root {
            nodes.push(node);
        }
        nodes.extend(self.plan_context.subqueries.iter().map(|it| &it.node));
        for table in &self.plan_context.common_tables {
            if let CommonBody::Query(node) = &table.body {
                nodes.push(node);
            }
        }
        nodes
    }

    pub(crate) fn nodes(&self) -> Vec<&Node> {
        let (mut seen, mut unseen, mut all) = (base::HashSet::default(), self.tops(), Vec::new());
        while let Some(node) = unseen.pop() {
            if seen.insert(node.identity()) {
                unseen.extend(node.operator.inputs());
                all.push(node);
            }
        }
        all
    }

    pub fn footprint(&self) -> Footprint {
        let written = match &self.root {
            Root::Query(_) | Root::Declare(..) => None,
            Root::Write(write) => Some((write.target.table.oid.0, kind_of(write))),
            Root::Load(load) => Some((load.write.target.table.oid.0, WriteKind::Insert)),
            _ => return Footprint::default(),
        };
        let names_keys = |it: &&Write| matches!(&it.method, Method::Mutate(it) if matches!(it.keys, Keys::Named(_)));
        let mut scanned = Vec::from_iter(
            self.writes()
                .filter(names_keys)
                .map(|it| by_key(&it.target.table)),
        );
        let mut nodes = self.tops();
        while let Some(Node { operator, .. }) = nodes.pop() {
            match operator {
                Operator::Read(read) => {
                    nodes.extend(operator.inputs());
                    scanned.push(match read.index {
                        Some(place) => read.table.indexes[place].oid.0,
                        None if read.access.ways.iter().any(Way::narrows) => by_key(&read.table),
                        None => read.table.oid.0,
                    });
                }
                // Of two ways to the same rows, the first is the usual one.
                Operator::Choice(_) | Operator::Probe(_) | Operator::Inverted(_) => {
                    nodes.push(operator.inputs()[0])
                }
                _ => nodes.extend(operator.inputs()),
            }
        }
        // Counts are kept for as long as the process lives.
        let is_counted = |oid: &u32| !catalog::Oid(*oid).is_temporary();
        scanned.retain(is_counted);
        let written = written.filter(|it| is_counted(&it.0));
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
