//! Whether a row that moves to another partition may take a unique key that its statement frees there.
//!
//! PostgreSQL checks each row as it arrives, so that depends on which of the two rows comes first.
//! Without a join it takes the partitions in the order of their bounds, and a row that moves on to a
//! later one finds it as it was. With a join any order may come up, but none lets rows swap their keys.
//!
//! Here all rows leave before any arrives, so those two cases are looked for once all have left.
//! A sort, on disk if need be, brings each key that is taken beside the same one as it was freed.

use base::{HashMap, Key};
use catalog::Index;
use coordinator::TxnError;
use planner::{Home, Method};
use resources::spill::{Sorted, Sorter, by_columns};
use types::{SqlError, Value};

use super::Writer;
use crate::execute::{Context, Row};
use crate::{Failure, RowSink};

/// Numbers the rows that one UPDATE changes.
type RowNumber = i64;

/// Each of its rows has a key, whether that is taken or else freed, and by which row of the table.
pub(super) struct Moves(Sorter);

/// A key that one row has freed, and another has come from a different partition to take.
struct Handover {
    key: Key,
    giver: RowNumber,
    taker: RowNumber,
}

/// The rows of [`Moves`], in order.
struct Handovers {
    keys: Sorted,
    last_freed: Option<Row>,
}

impl Handovers {
    async fn next(&mut self, cx: &Context<'_>) -> Result<Option<Handover>, SqlError> {
        while let Some(row) = self.keys.next_if(|_| true).await? {
            cx.breathe(1);
            if row[1] == false.into() {
                self.last_freed = Some(row);
            } else if let [Value::Bytes(key), _, Value::Integer(taker)] = &row[..]
                && let Some([freed, _, Value::Integer(giver)]) = self.last_freed.as_deref()
                && *freed == row[0]
            {
                let (key, giver, taker) =
                    (Key::from_bytes(key).expect("it was a key"), *giver, *taker);
                return Ok(Some(Handover { key, giver, taker }));
            }
        }
        Ok(None)
    }

    /// Lets each row go once those that it waits for have gone. Any that is left waits for a ring.
    async fn find_ring(mut self, cx: &Context<'_>) -> Result<Option<Handover>, SqlError> {
        let (mut all, mut waits) = (Vec::new(), HashMap::<RowNumber, usize>::default());
        let mut waiters = HashMap::<RowNumber, Vec<RowNumber>>::default();
        while let Some(it) = self.next(cx).await? {
            cx.retain(2 * size_of::<Handover>() + it.key.heap_bytes())?;
            *waits.entry(it.taker).or_default() += 1;
            waiters.entry(it.giver).or_default().push(it.taker);
            all.push(it);
        }
        let mut free = Vec::from_iter(waiters.keys().copied().filter(|it| !waits.contains_key(it)));
        while let Some(row) = free.pop() {
            for waiter in waiters.remove(&row).unwrap_or_default() {
                let count = waits.entry(waiter).or_default();
                *count -= 1;
                free.extend((*count == 0).then_some(waiter));
            }
        }
        Ok(all.into_iter().find(|it| waits[&it.taker] > 0))
    }
}

impl<S: RowSink> Writer<'_, '_, S> {
    fn is_joined(&self) -> bool {
        matches!(&self.write.method, Method::Rewrite(it) if it.may_repeat)
    }

    /// Notes the unique keys that an update frees and takes. Each row is as its home stores it.
    pub(super) async fn note_keys(
        &mut self,
        (from, old): (Home<'_>, &[Value]),
        (to, new): (Home<'_>, &[Value]),
    ) -> Result<(), SqlError> {
        if !self.write.may_move_rows() || !matches!(self.write.method, Method::Rewrite(_)) {
            return Ok(());
        }
        let had = self.unique_keys(from, old);
        let has = self.unique_keys(to, new);
        let may_be_refused = match self.is_joined() {
            true => to.place != from.place,
            false => to.place > from.place,
        };
        let freed = (had.iter().filter(|it| !has.contains(it))).map(|it| (it, false));
        let taken = has.iter().filter(|_| may_be_refused).map(|it| (it, true));
        let number = Value::Integer(self.count as RowNumber);
        let rows = freed.chain(taken).map(|(key, is_taken)| {
            vec![
                Value::Bytes(key.as_bytes().into()),
                is_taken.into(),
                number.clone(),
            ]
        });
        let moves = self.moves.get_or_insert_with(|| {
            let resources = &self.cx.executor.spill;
            Moves(Sorter::of_rows(resources, by_columns(0..2))).into()
        });
        Box::pin(moves.0.add_rows(rows)).await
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

    pub(super) async fn check_moves(&mut self) -> Result<(), Failure> {
        let Some(moves) = self.moves.take() else {
            return Ok(());
        };
        let (cx, is_joined) = (self.cx, self.is_joined());
        let search = async {
            let (keys, last_freed) = (moves.0.finish().await?, None);
            let mut handovers = Handovers { keys, last_freed };
            match is_joined {
                true => handovers.find_ring(cx).await,
                false => handovers.next(cx).await,
            }
        };
        match Box::pin(search).await? {
            Some(refused) => Err(cx.failure_in(self.table(), TxnError::Duplicate(refused.key))),
            None => Ok(()),
        }
    }
}
