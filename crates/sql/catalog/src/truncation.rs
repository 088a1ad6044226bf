//! Which tables a TRUNCATE empties. Their storage and their triggers both go by this one list.

use std::collections::VecDeque;
use std::rc::Rc;

use crate::{Catalog, Table};

const EFFORT_FOR_A_TABLE: usize = 64;

pub struct Emptied<'a> {
    pub table: &'a Rc<Table>,
    pub reached: Reached,
}

/// How a TRUNCATE first comes to a table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reached {
    ByName,
    ByCascade,
    /// This alone takes no privilege on it.
    AsPartition,
}

impl Catalog {
    /// All that a TRUNCATE of the `named` tables empties, in the order in which their triggers fire.
    pub fn emptied_by<'a>(
        &'a self,
        named: impl IntoIterator<Item = &'a Rc<Table>>,
        cascades: bool,
    ) -> Vec<Emptied<'a>> {
        let (mut emptied, mut seen) = (Vec::new(), base::HashSet::default());
        let mut ahead = VecDeque::from_iter(named.into_iter().map(|it| (it, Reached::ByName)));
        while let Some((top, reached)) = ahead.pop_front() {
            if seen.contains(&top.oid) {
                continue;
            }
            let mut tree = VecDeque::from([(top, reached)]);
            while let Some((table, reached)) = tree.pop_front() {
                base::effort::progress(EFFORT_FOR_A_TABLE);
                if !seen.insert(table.oid) {
                    continue;
                }
                emptied.push(Emptied { table, reached });
                let mut partitions = Vec::from_iter(self.partitions_of(table));
                partitions.sort_by_key(|it| it.oid);
                tree.extend(partitions.into_iter().map(|it| (it, Reached::AsPartition)));
                let children = self.referrers_of_rows(table).filter(|_| cascades);
                ahead.extend(children.map(|it| (it.0, Reached::ByCascade)));
            }
        }
        emptied
    }
}
