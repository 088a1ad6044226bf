//! Whether a row that moves to another partition may take a unique key that its statement frees there.
//!
//! PostgreSQL checks each row as it arrives, so that depends on which of the two rows comes first.
//! Without a join it takes the partitions in the order of their bounds, and a row that moves on to a
//! later one finds it as it was. With a join any order may come up, but none lets rows swap their keys.
//!
//! Here all rows leave before any arrives, so those two cases are looked for once all have left.

use base::{HashMap, Key};
use catalog::Index;
use coordinator::TxnError;
use planner::{Home, Method, Rewrite};
use types::{SqlError, Value};

use super::Writer;
use crate::{Failure, RowSink};

/// Numbers the rows that one UPDATE changes.
type RowNumber = u64;

#[derive(Default)]
pub(super) struct Moves {
    freed: HashMap<Key, RowNumber>,
    taken: Vec<Taken>,
}

/// A key that a row has taken in another partition than its own.
struct Taken {
    key: Key,
    by: RowNumber,
    is_in_later_partition: bool,
}

impl Moves {
    /// Each key that one row has taken and another has freed, with that other.
    fn handovers(&self) -> impl Iterator<Item = (&Taken, RowNumber)> {
        (self.taken.iter()).filter_map(|it| Some((it, *self.freed.get(&it.key)?)))
    }

    fn taken_too_early(&self) -> Option<&Taken> {
        (self.handovers().map(|it| it.0)).find(|it| it.is_in_later_partition)
    }

    /// Lets each row go once those that it waits for have gone. Any that is left waits for a ring.
    fn taken_in_a_ring(&self) -> Option<&Taken> {
        let mut waits = HashMap::<RowNumber, usize>::default();
        let mut waiters = HashMap::<RowNumber, Vec<RowNumber>>::default();
        for (taken, giver) in self.handovers() {
            *waits.entry(taken.by).or_default() += 1;
            waiters.entry(giver).or_default().push(taken.by);
        }
        let mut free = Vec::from_iter(waiters.keys().copied().filter(|it| !waits.contains_key(it)));
        while let Some(row) = free.pop() {
            for waiter in waiters.remove(&row).unwrap_or_default() {
                let count = waits.entry(waiter).or_default();
                *count -= 1;
                free.extend((*count == 0).then_some(waiter));
            }
        }
        self.handovers().map(|it| it.0).find(|it| waits[&it.by] > 0)
    }
}

impl<S: RowSink> Writer<'_, '_, S> {
    /// Notes the unique keys that an update frees and takes. Each row is as its home stores it.
    pub(super) fn note_keys(
        &mut self,
        (from, old): (Home<'_>, &[Value]),
        (to, new): (Home<'_>, &[Value]),
    ) -> Result<(), SqlError> {
        if !self.write.may_move_rows() {
            return Ok(());
        }
        let had = self.unique_keys(from, old);
        let has = self.unique_keys(to, new);
        let (moves, row) = (self.moves.get_or_insert_default(), self.count);
        for key in had.iter().filter(|it| !has.contains(it)) {
            self.cx
                .retain(size_of::<(Key, RowNumber)>() + key.heap_bytes())?;
            moves.freed.insert(key.clone(), row);
        }
        for key in has.into_iter().filter(|_| to.place != from.place) {
            self.cx.retain(size_of::<Taken>() + key.heap_bytes())?;
            moves.taken.push(Taken {
                key,
                by: row,
                is_in_later_partition: to.place > from.place,
            });
        }
        Ok(())
    }

    /// An entry that cannot be worked out is left for the write itself to refuse.
    fn unique_keys(&self, home: Home<'_>, row: &[Value]) -> Vec<Key> {
        let table = home.table();
        let entry = |index: &Index| table.entry(index, row, &self.cx.run.catalog).ok()?;
        let entries = table
            .indexes
            .iter()
            .filter(|it| it.is_unique())
            .filter_map(entry);
        let keys = entries.filter(|it| it.is_unique).map(|it| it.key);
        keys.chain([table.key_of(row)]).collect()
    }

    pub(super) fn check_moves(&self) -> Result<(), Failure> {
        let (
            Some(moves),
            Method::Rewrite(Rewrite {
                may_repeat: is_joined,
                ..
            }),
        ) = (&self.moves, &self.write.method)
        else {
            return Ok(());
        };
        let refused = match is_joined {
            true => moves.taken_in_a_ring(),
            false => moves.taken_too_early(),
        };
        refused.map_or(Ok(()), |it| {
            Err(self
                .cx
                .failure_in(self.table(), TxnError::Duplicate(it.key.clone())))
        })
    }
}
