//! Hands out the numbers that name new objects and their storage, from blocks of one counter.

use std::cell::Cell;

use base::TableId;
use catalog::Oid;
use coordinator::{CatalogEpoch, Coordinator, Counter};
use failure::Failure;
use types::sequence::{Position, Progression};
use types::{SqlError, SqlState, Value, key};

/// Those that a coordinator has not used when it stops are never used.
const BLOCK: u32 = 256 * Oid::STEP;

/// The unused part of a block, and the epoch in which it was last used.
#[derive(Default)]
pub struct Oids(Cell<(u32, u32, CatalogEpoch)>);

impl Oids {
    /// No object has any from here on, so a definition can be tried with them to see how many it needs.
    pub const TRIAL: Oid = Oid(0xF000_0000);

    /// The first of `count` in a row that nobody else is given. After a recovery the counter may
    /// have forgotten a block, so none outlives a leap of the `epoch`.
    pub async fn take(
        &self,
        count: u32,
        epoch: CatalogEpoch,
        coordinator: &Coordinator,
    ) -> Result<Oid, Failure> {
        let (mut first, mut end, used_in) = self.0.get();
        if end - first < count || epoch.has_leapt_since(used_in) {
            (first, end) = Self::draw_block(BLOCK.max(count), coordinator).await?;
        }
        self.0.set((first + count, end, epoch));
        Ok(Oid(first))
    }

    pub fn counter() -> Counter {
        Counter {
            key: key::encode(TableId::OID_COUNTER, [&Value::from("oid")]),
            progression: Progression {
                origin: Position::Before(Oid::FIRST_FREE.0.into()),
                increment: 1,
                min: 0,
                max: i64::MAX,
                cycles: false,
            },
        }
    }

    async fn draw_block(size: u32, coordinator: &Coordinator) -> Result<(u32, u32), Failure> {
        let run = coordinator.draw(Self::counter(), size.into()).await?;
        let first = run.and_then(|mut run| u32::try_from(run.next()?).ok());
        let block = first.and_then(|first| Some((first, first.checked_add(size)?)));
        let exhausted =
            || SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "all OIDs have been used");
        Ok((block.filter(|(_, end)| *end <= Self::TRIAL.0)).ok_or_else(exhausted)?)
    }
}
