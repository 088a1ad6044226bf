//! Bounds the rows that statements hold: each statement's, and those of a whole coordinator.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use types::{SqlError, SqlState, Value, row};

use super::{Context, Executor, Row};
use crate::Charge;

/// So little is not counted, and so is never refused for the sake of others.
const SMALL_BYTES: usize = 64 << 10;

/// What a row costs a hash table beyond its values: such a table is half empty when it has just
/// grown, and is held twice while it grows.
const HASH_ENTRY_BYTES: usize = 96;

/// One operator's share of the coordinator's memory, which it gives back when dropped.
#[derive(Default)]
pub struct Share {
    charge: Option<Charge>,
    in_statement: Gauge,
}

impl Share {
    fn bytes(&self) -> usize {
        self.charge.as_ref().map_or(0, Charge::bytes)
    }

    /// Makes it as large as `bytes`. It is whoever grows past a limit that fails.
    pub(super) fn resize(
        &mut self,
        bytes: usize,
        statement: &OnceCell<Rc<Cell<usize>>>,
        executor: &Executor,
    ) -> Result<(), SqlError> {
        let (memory, max_bytes) = (&executor.memory, executor.settings.max_held_bytes);
        if bytes <= SMALL_BYTES.min(max_bytes) {
            *self = Self::default();
            return Ok(());
        }
        let has_grown = bytes > self.bytes();
        let statement = statement.get_or_init(Rc::default);
        self.in_statement = Gauge::new(statement, bytes);
        (self.charge.get_or_insert_with(|| memory.charge())).set(bytes);
        if !has_grown {
            return Ok(());
        }
        if statement.get() <= max_bytes {
            return memory.check(0, statement.get());
        }
        Err(too_much(max_bytes))
    }
}

pub(super) fn too_much(max_bytes: usize) -> SqlError {
    let detail = format!("A statement may hold {max_bytes} bytes of rows that cannot go to disk.");
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail(detail)
        .with_hint("Narrow it with WHERE or LIMIT, or give the coordinator more --memory.")
}

/// Counts rows as they are kept. It is a [`Share`] that only grows.
#[derive(Default)]
pub struct MemoryReservation {
    bytes: usize,
    share: Share,
}

impl MemoryReservation {
    /// Counts a row. It is only [`MemoryReservation::check`] that can fail.
    pub fn add(&mut self, row: &Row) {
        let spare = row.capacity() - row.len();
        self.bytes += row::held_bytes(row) + spare * size_of::<Value>();
    }

    /// Counts a row that is a key in a hash table.
    pub fn add_key(&mut self, key: &Row) {
        self.add(key);
        self.bytes += HASH_ENTRY_BYTES;
    }

    /// Counts a value, and a place for it in a list and in a row.
    pub fn add_value(&mut self, value: &Value) {
        self.bytes += size_of::<Value>() + value.size_bytes();
    }

    pub fn check(&mut self, cx: &Context<'_>) -> Result<(), SqlError> {
        cx.hold(&mut self.share, self.bytes)
    }

    /// Checks it, for a holder that may be able to go to disk. Such a one leaves a quarter of the
    /// statement's memory to those that cannot.
    pub fn must_spill(&mut self, cx: &Context<'_>, can_spill: bool) -> Result<bool, SqlError> {
        let checked = self.check(cx);
        if !can_spill {
            return checked.map(|()| false);
        }
        let in_statement = cx.run.kept.held_bytes.get().map_or(0, |it| it.get());
        let is_crowded = in_statement > cx.executor.settings.max_held_bytes / 4 * 3;
        Ok(checked.is_err() || (is_crowded && self.bytes > cx.executor.run_bytes()))
    }

    pub fn keep(&mut self, cx: &Context<'_>, rows: &[Row]) -> Result<(), SqlError> {
        rows.iter().for_each(|row| self.add(row));
        self.check(cx)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What it holds that is too little to have a share.
    pub fn uncounted_bytes(&self) -> usize {
        self.bytes.saturating_sub(self.share.bytes())
    }
}

/// Adds to a total for as long as it lives.
#[derive(Default)]
pub struct Gauge(Option<(Rc<Cell<usize>>, usize)>);

impl Gauge {
    pub fn new(total: &Rc<Cell<usize>>, bytes: usize) -> Self {
        total.update(|total| total + bytes);
        Self(Some((total.clone(), bytes)))
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        if let Some((total, bytes)) = &self.0 {
            total.update(|total| total - bytes);
        }
    }
}
