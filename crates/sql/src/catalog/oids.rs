//! Hands out the numbers that name new objects and their storage, from blocks of one counter.

use std::cell::Cell;
use std::ops::Range;

use base::TableId;
use schema::Oid;
use txn::{Coordinator, Counter};
use value::sequence::{Position, Progression};
use value::{SqlError, SqlState, Value, key};

use crate::Failure;

/// Those that a coordinator has not used when it stops are never used.
const BLOCK: u32 = 256 * Oid::STEP;

/// The unused part of a block.
#[derive(Default)]
pub struct Oids(Cell<(u32, u32)>);

impl Oids {
    pub fn first_free(&self) -> Oid {
        Oid(self.0.get().0.max(Oid::FIRST_FREE.0))
    }

    /// Takes a range that starts at the first free one, if the block goes that far.
    pub fn take(&self, wanted: &Range<Oid>) -> bool {
        let end = self.0.get().1;
        let fits = wanted.end.0 <= end;
        if fits {
            self.0.set((wanted.end.0, end));
        }
        fits || wanted.is_empty()
    }

    /// Moves on to a block that would hold as many as `wanted`.
    pub async fn refill(
        &self,
        wanted: &Range<Oid>,
        coordinator: &Coordinator,
    ) -> Result<(), Failure> {
        let size = BLOCK.max(wanted.end.0 - wanted.start.0);
        let counter = Counter {
            key: key::encode(TableId::OID_COUNTER, [&Value::from("oid")]),
            progression: Progression {
                origin: Position::Before(Oid::FIRST_FREE.0.into()),
                increment: 1,
                min: 0,
                max: i64::MAX,
                cycles: false,
            },
        };
        let first = coordinator
            .draw(counter, size.into())
            .await?
            .and_then(|mut it| it.next());
        let first = first.and_then(|first| u32::try_from(first).ok());
        let block = first.and_then(|first| Some((first, first.checked_add(size)?)));
        let exhausted =
            || SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "all OIDs have been used");
        self.0.set(block.ok_or_else(exhausted)?);
        Ok(())
    }
}
