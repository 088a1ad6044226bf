//! What a transaction has read, with the columns that it used of each row.
//!
//! So reading a payee's currency is no conflict with a change of its balance. A scan's columns include
//! those of its filter, and a row that comes or goes counts whatever the columns.

use base::{Key, Timestamp};
use protocol::Reads;
use types::ColumnSet;

use crate::read_set::{self, ReadSet};

/// Each set is checked by requests of its own. Further reads are noted with all their columns.
const MAX_COLUMN_SETS: usize = 16;

#[derive(Clone, Default)]
pub struct ColumnReadSet(Vec<(ColumnSet, ReadSet)>);

impl ColumnReadSet {
    pub fn add(&mut self, columns: ColumnSet, add: impl FnOnce(&mut ReadSet)) {
        add(self.read_set_for(columns));
        let bytes = self.0.iter().map(|(_, read_set)| read_set.counted_bytes());
        if bytes.sum::<usize>() > read_set::MAX_BYTES && self.0.len() > 1 {
            self.merge();
        }
    }

    /// The columns that have been read at `key`, if it has been read at all.
    pub fn columns_at(&self, key: &Key) -> Option<ColumnSet> {
        let covering = self.0.iter().filter(|(_, read_set)| read_set.covers(key));
        covering.map(|(it, _)| *it).reduce(ColumnSet::union)
    }

    pub fn each(&self) -> impl Iterator<Item = &ReadSet> {
        self.0.iter().map(|(_, read_set)| read_set)
    }

    pub fn to_reads(&self, snapshot: Timestamp) -> Vec<Reads> {
        let reads = |(columns, read_set): &(ColumnSet, ReadSet)| {
            let (columns, reads) = (*columns, read_set.clone().into_reads(snapshot)?);
            Some(Reads { columns, ..reads })
        };
        self.0.iter().filter_map(reads).collect()
    }

    fn read_set_for(&mut self, columns: ColumnSet) -> &mut ReadSet {
        let place_of = |columns| self.0.iter().position(|(it, _)| *it == columns);
        let columns = match self.0.len() < MAX_COLUMN_SETS || place_of(columns).is_some() {
            true => columns,
            false => ColumnSet::ALL,
        };
        let place = place_of(columns).unwrap_or(self.0.len());
        if place == self.0.len() {
            self.0.push((columns, ReadSet::default()));
        }
        &mut self.0[place].1
    }

    /// One read set keeps itself within the bound.
    fn merge(&mut self) {
        let (mut union, mut merged) = (ColumnSet::NONE, ReadSet::default());
        for (columns, read_set) in self.0.drain(..) {
            union = union.union(columns);
            merged.absorb(read_set);
        }
        self.0.push((union, merged));
    }
}

#[cfg(test)]
mod tests {
    use base::{Slot, TableId};

    use super::*;

    #[test]
    fn no_read_is_forgotten_when_there_are_too_many_sets_or_entries() {
        let key = |number: usize| Key::new(TableId(1), &number.to_be_bytes(), Slot(0));
        let column = |number| number % (2 * MAX_COLUMN_SETS);
        let mut read_set = ColumnReadSet::default();
        for count in [100, 100_000] {
            for number in 0..count {
                read_set.add(ColumnSet::from_iter([column(number)]), |it| {
                    it.add_key(&key(number))
                });
            }
            let is_noted =
                |it| (read_set.columns_at(&key(it))).is_some_and(|set| set.contains(column(it)));
            assert!((0..count).all(is_noted));
            assert!(read_set.0.len() <= MAX_COLUMN_SETS + 1);
        }
    }
}
