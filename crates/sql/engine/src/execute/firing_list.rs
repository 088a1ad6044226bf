//! The firings of AFTER ROW triggers that wait for the end of a statement or of a transaction.

use std::mem;
use std::rc::Rc;

use catalog::Oid;
use resources::spill::{ListReader, SpillList};
use types::{SqlError, Value};

use super::Context;
use super::firing::Firing;

/// A firing's place in its statement's queue, the number of its kind, and its rows.
type Item = (u64, usize, [Value; 2]);

/// Cheap to clone. A long one keeps its rows on disk.
#[derive(Clone, Default)]
pub struct FiringList {
    kinds: imbl::Vector<Firing>,
    /// By trigger, event, and the addresses of the table and the transition tables.
    numbers: imbl::OrdMap<(Oid, &'static str, [usize; 2]), usize>,
    items: SpillList<Item>,
    len: u64,
}

pub struct FiringReader {
    kinds: imbl::Vector<Firing>,
    items: ListReader<Item>,
}

impl FiringList {
    pub fn is_empty(&self) -> bool {
        self.kinds.is_empty()
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    /// Each of its firings is one of these, but for its rows.
    pub fn kinds(&self) -> impl Iterator<Item = &Firing> {
        self.kinds.iter()
    }

    /// As [`SpillList::push`].
    pub fn push(
        &mut self,
        cx: &Context<'_>,
        (place, mut firing): (u64, Firing),
    ) -> impl Future<Output = Result<(), SqlError>> + use<> {
        let bytes = firing.size_bytes();
        let rows = mem::replace(&mut firing.rows, [Value::Null, Value::Null]);
        let addresses = [
            Rc::as_ptr(&firing.table).addr(),
            (firing.transition_tables.as_ref()).map_or(0, |it| Rc::as_ptr(it).addr()),
        ];
        let kind = (firing.trigger, firing.event.word(), addresses);
        let number = *self.numbers.entry(kind).or_insert_with(|| {
            self.kinds.push_back(firing);
            self.kinds.len() - 1
        });
        self.len += 1;
        self.items.push(cx.budget(), (place, number, rows), bytes)
    }

    pub fn into_reader(self) -> FiringReader {
        FiringReader {
            kinds: self.kinds,
            items: self.items.into_reader(),
        }
    }
}

impl FiringReader {
    /// The next firing, after its place.
    pub async fn next(&mut self, cx: &Context<'_>) -> Result<Option<(u64, Firing)>, SqlError> {
        cx.breathe(1);
        Ok(self
            .items
            .next(&cx.executor.spill)
            .await?
            .map(|(place, number, rows)| {
                let kind = self.kinds[number].clone();
                (place, Firing { rows, ..kind })
            }))
    }
}
