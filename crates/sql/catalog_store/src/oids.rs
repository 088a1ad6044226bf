//! Hands out the numbers that name new objects and their storage.
//!
//! Permanent ones come from blocks of one counter, and are never used again. Sessions may make temporary
//! objects without end, so those have a wider counter for their storage, and OIDs that go round.

use std::cell::Cell;

use base::TableId;
use binder::definition::Alteration;
use catalog::{Catalog, Oid};
use coordinator::{CatalogEpoch, Coordinator, Counter};
use failure::Failure;
use types::sequence::{Position, Progression};
use types::{SqlError, SqlState, Value, key};

use super::Catalogs;

/// Those that a coordinator has not used when it stops are never used.
const BLOCK: u64 = 256 * Oid::STEP as u64;

/// The first of each sort that a definition may use.
#[derive(Clone, Copy)]
pub struct Numbers {
    pub oid: Oid,
    pub temporary_storage: TableId,
}

impl Numbers {
    /// No object has OIDs that follow these, so a definition can be tried with them to see how many it needs.
    pub const TRIAL: Self = Self {
        oid: Oid(0xF000_0000),
        temporary_storage: TableId(1 << 62),
    };
}

#[derive(Default)]
pub struct Oids {
    permanent: Block,
    temporary_storage: Block,
    /// How far the last temporary OID lies past that of their schema.
    temporary_offset: Cell<u32>,
}

/// The unused part of a block, and the epoch in which it was last used.
#[derive(Default)]
struct Block(Cell<(u64, u64, CatalogEpoch)>);

impl Block {
    /// The first of `count` in a row that nobody else is given, all below `limit`. After a recovery the
    /// counter may have forgotten a block, so none outlives a leap of the `epoch`.
    async fn take(
        &self,
        count: u64,
        (counter, limit): (Counter, u64),
        epoch: CatalogEpoch,
        coordinator: &Coordinator,
    ) -> Result<u64, Failure> {
        let (mut first, mut end, used_in) = self.0.get();
        if end - first < count || epoch.has_leapt_since(used_in) {
            let size = BLOCK.max(count);
            let drawn = coordinator
                .draw(counter, size)
                .await?
                .and_then(|mut run| run.next());
            let exhausted =
                || SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "all OIDs have been used");
            first = (drawn
                .map(i64::cast_unsigned)
                .filter(|it| it + size <= limit))
            .ok_or_else(exhausted)?;
            end = first + size;
        }
        self.0.set((first + count, end, epoch));
        Ok(first)
    }
}

impl Oids {
    pub fn counter() -> Counter {
        counter("oid", Oid::FIRST_FREE.0.into())
    }

    /// The first of `count` in a row that the session which sees `catalog` is not using.
    fn take_temporary(&self, count: u32, catalog: &Catalog) -> Oid {
        loop {
            let first = Oid::TEMPORARY_SCHEMA.0 + Oid::STEP + self.temporary_offset.get();
            let end = first.checked_add(count);
            self.temporary_offset
                .update(|it| end.map_or(0, |_| it + count));
            if end.is_some_and(|end| !catalog.uses_any(Oid(first)..Oid(end))) {
                return Oid(first);
            }
        }
    }
}

impl Catalogs {
    /// Has `define` make its `trial` on `before` again, with numbers that it may keep.
    pub(super) async fn number(
        &self,
        trial: Alteration,
        before: &Catalog,
        epoch: CatalogEpoch,
        define: impl Fn(Numbers) -> Result<Alteration, SqlError>,
    ) -> Result<Alteration, Failure> {
        let (mut first, oids, coordinator) = (Numbers::TRIAL, &self.oids, &self.coordinator);
        let count = trial.next_free.0 - first.oid.0;
        let storage = trial.next_temporary_storage.0 - first.temporary_storage.0;
        if (count, storage) == (0, 0) {
            return Ok(trial);
        }
        let changed = || (trial.changed.iter()).filter_map(|it| trial.catalog.object(*it));
        let makes_temporary = changed().any(|it| it.is_temporary() && !it.oid().is_temporary());
        if makes_temporary || changed().all(|it| it.is_temporary()) {
            first.oid = oids.take_temporary(count, before);
        } else if count > 0 {
            let source = (Oids::counter(), first.oid.0.into());
            first.oid = Oid(oids
                .permanent
                .take(count.into(), source, epoch, coordinator)
                .await? as u32);
        }
        if storage > 0 {
            let source = (
                counter("temporary", TableId::FIRST_TEMPORARY.0),
                first.temporary_storage.0,
            );
            first.temporary_storage = TableId(
                oids.temporary_storage
                    .take(storage, source, epoch, coordinator)
                    .await?,
            );
        }
        Ok(define(first)?)
    }
}

fn counter(name: &str, first: u64) -> Counter {
    Counter {
        key: key::encode(TableId::OID_COUNTER, [&Value::from(name)]),
        progression: Progression {
            origin: Position::Before(first.cast_signed()),
            increment: 1,
            min: 0,
            max: i64::MAX,
            cycles: false,
        },
    }
}
