//! The firings of AFTER ROW triggers that a statement keeps in a temporary file.

use types::{SqlError, Value};

use super::spill::{Resources, Sorted, Sorter};
use super::trigger::Firing;

/// Each is a row of its place in the queue, the number of its kind, its old row and its new.
pub struct SpilledFirings<Rows = Sorter> {
    /// One for each table, trigger and event, with no rows.
    kinds: Vec<Firing>,
    numbers: base::HashMap<([catalog::Oid; 2], &'static str), usize>,
    rows: Rows,
}

impl SpilledFirings {
    pub fn new(resources: &Resources) -> Self {
        Self {
            kinds: Vec::new(),
            numbers: Default::default(),
            rows: Sorter::of_rows(resources, Vec::new()),
        }
    }

    /// They must come in the order of their places, and have no transition tables.
    pub async fn add(&mut self, place: u64, mut firing: Firing) -> Result<(), SqlError> {
        let [old, new] = std::mem::replace(&mut firing.rows, [Value::Null, Value::Null]);
        let kind = ([firing.table.oid, firing.trigger], firing.event.word());
        let number = *self.numbers.entry(kind).or_insert_with(|| {
            self.kinds.push(firing);
            self.kinds.len() - 1
        });
        let row = vec![(place as i64).into(), (number as i64).into(), old, new];
        self.rows.add_rows([row]).await
    }

    pub async fn finish(self) -> Result<SpilledFirings<Sorted>, SqlError> {
        Ok(SpilledFirings {
            kinds: self.kinds,
            numbers: self.numbers,
            rows: self.rows.finish().await?,
        })
    }
}

impl SpilledFirings<Sorted> {
    pub async fn next(&mut self) -> Result<Option<(u64, Firing)>, SqlError> {
        let Some(row) = self.rows.take(1).await?.and_then(|mut it| it.pop()) else {
            return Ok(None);
        };
        let Ok([Value::Integer(place), Value::Integer(number), old, new]) = <[_; 4]>::try_from(row)
        else {
            unreachable!("it was written so")
        };
        let firing = Firing {
            rows: [old, new],
            ..self.kinds[number as usize].clone()
        };
        Ok(Some((place as u64, firing)))
    }
}
