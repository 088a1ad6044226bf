//! Bounds the memory that a database's definitions take.
//!
//! Every coordinator that serves the database holds all of them, and must load them to drop any. So a definition that
//! would take them past the bound is refused. One that drops, shrinks or revokes something never is.

use base::effort::memory;
use imbl::OrdMap;
use schema::{Catalog, Oid};
use txn::Change;
use value::{SqlError, SqlState};

/// About what a part of a definition takes in memory, beyond its text.
const PART_BYTES: usize = 64;

pub fn of_row(row: &[u8]) -> usize {
    row.len() + PART_BYTES * row.iter().filter(|byte| **byte == b'{').count()
}

/// What one transaction's changes add to the weight of the committed catalog.
#[derive(Clone, Default)]
pub struct Gain {
    weights: OrdMap<Oid, usize>,
    bytes: isize,
    /// The sum of `weights`.
    own_bytes: usize,
    /// That of every version that it has made.
    made_bytes: usize,
}

impl Gain {
    /// Takes in the change to one object's row, and says how much heavier it makes that.
    pub fn note(&mut self, committed: &Catalog, oid: Oid, change: &Change) -> isize {
        let new = match change {
            Change::Put(Some(row)) => of_row(row),
            _ => 0,
        };
        let old = self.weights.insert(oid, new);
        self.own_bytes = self.own_bytes + new - old.unwrap_or(0);
        let old = old.unwrap_or_else(|| committed.weight_of(oid));
        let growth_bytes = new.cast_signed() - old.cast_signed();
        self.bytes += growth_bytes;
        self.made_bytes += new;
        growth_bytes
    }

    /// At most so much of its definitions was not yet there when it was `earlier`.
    pub fn bytes_apart_from(&self, earlier: Option<&Self>) -> usize {
        let made_before = earlier.map_or(0, |it| it.made_bytes);
        (self.made_bytes.saturating_sub(made_before)).min(self.own_bytes)
    }

    pub fn check(&self, committed: &Catalog, max_bytes: usize) -> Result<(), SqlError> {
        // Many transactions may each be within the bound.
        memory::afford(self.bytes.max(0).cast_unsigned())?;
        if committed.weight_bytes().saturating_add_signed(self.bytes) <= max_bytes {
            return Ok(());
        }
        let message = format!("a database's definitions may take at most {max_bytes} bytes");
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Drop what is not needed, or give every coordinator more --memory."))
    }
}
