//! Whether the parts of one statement could meet in a table that it writes.

use base::HashMap;
use binder::algebra::{CommonTableBody, Nested, Relation};
use binder::{Work, WriteKind};
use catalog::Oid;

/// What else its statement does with the table of a write.
#[derive(Clone, Copy, Default)]
pub struct Overlap {
    /// Other than to choose the rows of an UPDATE or a DELETE. Such a read must not see what is written.
    pub is_read: bool,
    /// By a locking clause, which is such a read, and would be given the newest version of each row.
    pub is_locked: bool,
    /// By a locking clause that may run again after each row that is changed.
    pub is_locked_in_step: bool,
    /// By another write, which must not change the same rows.
    pub is_written: bool,
}

/// How often one statement reads and writes each table.
#[derive(Default)]
pub struct Uses {
    tables: HashMap<Oid, Count>,
}

#[derive(Default)]
struct Count {
    scans: usize,
    /// How many of those choose the rows of an UPDATE or a DELETE.
    choices: usize,
    is_locked: bool,
    is_locked_in_step: bool,
    writes: usize,
}

impl Uses {
    pub fn of(work: &mut Work, nested: &mut Nested) -> Self {
        let mut uses = Self::default();
        match work {
            Work::Select(query) | Work::Declare(query, _) => uses.add_query(query, true),
            Work::Write(write) => uses.add_write(write),
            Work::Load(_) | Work::Utility => {}
        }
        for table in &mut nested.common_tables {
            match &mut table.body {
                CommonTableBody::Query(query) => uses.add_query(query, !table.slots.is_empty()),
                CommonTableBody::Write(write) => uses.add_write(write),
            }
        }
        for subquery in &mut nested.subqueries {
            uses.add_query(&mut subquery.relation, !subquery.slots.is_empty());
        }
        uses
    }

    pub(crate) fn locks_what_it_writes(&self) -> bool {
        self.tables.values().any(|it| it.is_locked && it.writes > 0)
    }

    pub(super) fn overlap(&self, table: Oid) -> Overlap {
        self.tables
            .get(&table)
            .map_or_else(Overlap::default, |count| Overlap {
                is_read: count.scans > count.choices,
                is_locked: count.is_locked,
                is_locked_in_step: count.is_locked_in_step,
                is_written: count.writes > 1,
            })
    }

    fn add_write(&mut self, write: &mut binder::Write) {
        let count = self.tables.entry(write.table.root()).or_default();
        count.writes += usize::from(!write.table.is_facade());
        count.choices += usize::from(matches!(
            write.kind,
            WriteKind::Update(..) | WriteKind::Delete(_)
        ));
        self.add_query(write.source_mut(), false);
    }

    /// A query `is_in_step` if it may run between the rows of a write.
    fn add_query(&mut self, query: &mut Relation, is_in_step: bool) {
        let mut unseen = vec![(query, is_in_step)];
        while let Some((relation, is_in_step)) = unseen.pop() {
            let mut is_lateral = false;
            match relation {
                Relation::Scan(table) => self.tables.entry(table.root()).or_default().scans += 1,
                Relation::Lock(lock) => {
                    for target in &lock.targets {
                        let count = self.tables.entry(target.table.root()).or_default();
                        count.is_locked = true;
                        count.is_locked_in_step |= is_in_step;
                    }
                }
                Relation::Join(join) => is_lateral = !join.bindings.is_empty(),
                _ => {}
            }
            let inputs = relation.inputs_mut().into_iter().enumerate();
            unseen.extend(inputs.map(|(side, it)| (it, is_in_step || is_lateral && side > 0)));
        }
    }
}
