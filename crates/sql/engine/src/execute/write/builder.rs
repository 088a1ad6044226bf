//! Turns one row of a write into changes to keys, without waiting for anything.
//!
//! A template, the executor and `COPY` all build their changes here, so a constraint, an index or a kind of
//! table that this heeds is heeded by every route. They differ only in where rows come from, and in what
//! they do with a [`Batch`]: a template adds it to a write set, and the others send it to the shards.
//!
//! A new row passes three steps. The executor fires `BEFORE` triggers between the first two, and an upsert
//! [claims](ChangeBuilder::claim) its keys between the last two.
//!
//! ```text
//! route: which table stores it -> admit: generated columns and checks -> insert: row, entries, parents
//! ```

use base::Key;
use catalog::Index;
use coordinator::{Change, Mode};
use planner::{Batch, Home, MutateEach, NewRow, Upsert, Write};
use types::{SqlError, Value};

use super::Field;
use crate::execute::evaluate::with_slots;
use crate::execute::{Parameters, Row, Services};

/// Builds the changes of one write.
#[derive(Clone, Copy)]
pub(in crate::execute) struct ChangeBuilder<'a> {
    pub write: &'a Write,
}

/// A new row that has passed its checks, and the table or partition that will store it.
pub(in crate::execute) struct Admitted<'a> {
    pub home: Home<'a>,
    pub row: NewRow,
}

/// The change by which a proposed row takes its key in one of an upsert's unique indexes, or finds it taken.
pub(in crate::execute) struct Claim<'a> {
    /// `None` is the primary key.
    pub arbiter: Option<&'a Index>,
    pub key: Key,
    pub change: Change,
}

impl<'a> ChangeBuilder<'a> {
    /// Finds where a new row of the named table belongs, and returns it as it is stored there.
    pub fn route(self, values: Row) -> Result<(Home<'a>, Row), SqlError> {
        let home = self.write.home_for_new(&values)?;
        Ok((home, home.stored(values).into_owned()))
    }

    /// Routes and checks a new row, for a write that calls no routine.
    pub fn admit(self, services: Services<'_>, values: Row) -> Result<Admitted<'a>, SqlError> {
        let (home, values) = self.route(values)?;
        let row = services.admit(home.target, values, &[])?;
        Ok(Admitted { home, row })
    }

    /// The claim of a proposed row in the unique index at this `turn` among its table's arbiters. `None`
    /// if there is no such index, or it is one of the [`idle`](Upsert::idle_arbiters) ones, or the row can meet no other in it.
    pub fn claim(
        self,
        upsert: &Upsert,
        idle: &[catalog::Oid],
        turn: usize,
        proposed: &Admitted<'a>,
    ) -> Result<Option<Claim<'a>>, SqlError> {
        let Some(arbiter) = proposed.home.arbiters.get(turn).map(Option::as_ref) else {
            return Ok(None);
        };
        if arbiter.is_some_and(|it| idle.contains(&it.oid)) {
            return Ok(None);
        }
        let claim = Upsert::claim(proposed.home.target, arbiter, &proposed.row)?;
        // A row that is found by its primary key is locked at once, if it is to be updated.
        let is_to_lock = arbiter.is_none() && upsert.resolution.is_some();
        Ok(claim.map(|(key, stored)| Claim {
            arbiter,
            key,
            change: Change::InsertOrFind(stored, is_to_lock.then_some(Mode::NoKeyUpdate)),
        }))
    }

    /// What `RETURNING` will show of the row at `key`, which the commit brings back in the place `echo`.
    pub fn late_row(self, home: Home<'_>, key: &Key, echo: usize) -> Result<Vec<Field>, SqlError> {
        let outputs = self.write.returning.iter().flat_map(|it| &**it);
        (outputs.map(|it| Field::new(home.table(), key, echo, &home.expr(it)))).collect()
    }
}

impl Admitted<'_> {
    /// Adds the row, its index entries and the locks on its parents to `batch`, but for the keys that it
    /// has `claimed`. Returns it as its home stores it.
    pub fn insert(self, claimed: &[Key], batch: &mut Batch) -> Result<Row, SqlError> {
        self.home.target.insert(self.row, claimed, batch)
    }
}

/// The parameters with which `each` changes the one row that `given` names.
pub(in crate::execute) fn parameters_for(
    each: &MutateEach,
    given: &[Value],
    parameters: &Parameters,
) -> Parameters {
    let slots = each.slots.iter().map(|(slot, _)| *slot);
    let values = each.slots.iter().map(|(_, column)| given[*column].clone());
    with_slots(parameters, slots, values.collect())
}
