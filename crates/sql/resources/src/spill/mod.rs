//! Keeps on disk the rows that a statement cannot hold.
//!
//! The main mechanism is a stable merge sort. Sorts, groups and held cursors use it as it is.
//! Hash joins and set operations sort by their keys, and then back into the order of their input.
//! What a write keeps for later, or for its triggers, needs no sort and goes in a [`SpillList`].
//! Other threads do the sorting, the merging and all that touches a file.

mod list;
mod merge;
mod run;
mod sorter;

use types::{Accumulator, Direction, Nulls, SortKey, Value, row};

pub use list::{ListReader, SpillList};
pub use run::{Quota, Resources, Run, RunFile};
pub use sorter::{Sorted, Sorter};

type Row = Vec<Value>;

/// A row, or a group's key and its partial aggregates.
pub type Entry = (Row, Vec<Accumulator>);

fn held_bytes((row, partials): &Entry) -> usize {
    let partials_bytes: usize = partials.iter().map(Accumulator::size_bytes).sum();
    size_of::<Vec<Accumulator>>() + row::held_bytes(row) + partials_bytes
}

/// The order of these columns as [`Value`] itself compares them.
pub fn by_columns(columns: impl IntoIterator<Item = usize>) -> Vec<SortKey> {
    let ascending = |column| SortKey {
        column,
        direction: Direction::Ascending,
        nulls: Nulls::First,
    };
    columns.into_iter().map(ascending).collect()
}

/// Puts rows back in the order of the numbers that they were given before some other sort.
pub struct Reordering(Sorter);

pub struct Reordered(Sorted);

impl Reordering {
    pub fn new(resources: &Resources) -> Self {
        Self(Sorter::of_rows(resources, by_columns([0])))
    }

    pub async fn add(&mut self, number: Value, mut row: Row) -> Result<(), types::SqlError> {
        row.reserve_exact(1);
        row.insert(0, number);
        self.0.add_rows([row]).await
    }

    pub async fn finish(self) -> Result<Reordered, types::SqlError> {
        self.0.finish().await.map(Reordered)
    }
}

impl Reordered {
    pub async fn take(&mut self, wanted: usize) -> Result<Option<Vec<Row>>, types::SqlError> {
        let mut rows = self.0.take(wanted).await?;
        for row in rows.iter_mut().flatten() {
            row.remove(0);
        }
        Ok(rows)
    }
}
