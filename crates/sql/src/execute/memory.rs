//! Bounds the rows that statements hold: each statement's, and those of a whole coordinator.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use value::{SqlError, SqlState, Value, row};

use super::{Context, Row};
use crate::Settings;

/// So little is not counted, and so is never refused for the sake of others.
const SMALL_BYTES: usize = 64 << 10;

/// What a row costs a hash table beyond its values: such a table is half empty when it has just
/// grown, and is held twice while it grows.
const HASH_ENTRY_BYTES: usize = 96;

/// How much the statements of all of a coordinator's threads are holding.
#[derive(Clone, Default)]
pub struct HeldRows(Arc<AtomicUsize>);

/// One operator's share of that, which it gives back when dropped.
#[derive(Default)]
pub struct Share {
    bytes: usize,
    of: Option<HeldRows>,
    in_statement: Gauge,
}

impl HeldRows {
    /// Makes `share` as large as `bytes`. It is whoever grows past a limit that fails.
    pub(super) fn resize(
        &self,
        share: &mut Share,
        bytes: usize,
        statement: &OnceCell<Rc<Cell<usize>>>,
        settings: &Settings,
    ) -> Result<(), SqlError> {
        if bytes <= SMALL_BYTES.min(settings.max_held_bytes) {
            *share = Share::default();
            return Ok(());
        }
        let growth = bytes.wrapping_sub(share.bytes);
        let has_grown = bytes > share.bytes;
        share.bytes = bytes;
        let statement = statement.get_or_init(Rc::default);
        share.in_statement = Gauge::new(statement, bytes);
        share.of.get_or_insert_with(|| self.clone());
        let total = (self.0.fetch_add(growth, Ordering::Relaxed)).wrapping_add(growth);
        let (one, all) = (settings.max_held_bytes, settings.max_all_held_bytes);
        let detail = if has_grown && statement.get() > one {
            format!(
                "A statement may hold {one} bytes of rows to sort, group, join, move or fetch later."
            )
        } else if has_grown && total > all {
            format!("This coordinator's statements may together hold {all} bytes of rows.")
        } else {
            return Ok(());
        };
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .with_detail(detail)
            .with_hint("Narrow it with WHERE or LIMIT, or order it by the primary key."))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        if let Some(HeldRows(total)) = &self.of {
            total.fetch_sub(self.bytes, Ordering::Relaxed);
        }
    }
}

/// Counts rows as they are kept. It is a [`Share`] that only grows.
#[derive(Default)]
pub struct Hoard {
    bytes: usize,
    share: Share,
}

impl Hoard {
    /// Counts a row. It is only [`Hoard::check`] that can fail.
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

    pub fn keep(&mut self, cx: &Context<'_>, rows: &[Row]) -> Result<(), SqlError> {
        rows.iter().for_each(|row| self.add(row));
        self.check(cx)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What it holds that is too little to have a share.
    pub fn uncounted_bytes(&self) -> usize {
        self.bytes.saturating_sub(self.share.bytes)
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
