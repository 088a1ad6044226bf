//! ON CONFLICT: the keys by which a proposed row could meet an existing one.

use base::Key;
use binder::{OnConflict, Resolution};
use bytes::Bytes;
use catalog::{Index, Table};
use types::SqlError;

use super::NewRow;

pub struct Upsert {
    /// The unique indexes that have a say, in order. `None` is the primary key.
    pub arbiters: Vec<Option<Index>>,
    provisional: Vec<binder::ProvisionalArbiter>,
    pub(super) is_for_any_index: bool,
    /// `None` for DO NOTHING.
    pub resolution: Option<Resolution>,
}

/// A key that a row wants, and what it would put there.
pub type Claim = (Key, Bytes);

impl Upsert {
    pub(super) fn new(clause: OnConflict, table: &Table) -> Self {
        let arbiter = |oid| table.indexes.iter().find(|it| it.oid == oid).cloned();
        Self {
            arbiters: clause.arbiters.into_iter().map(arbiter).collect(),
            provisional: clause.provisional,
            is_for_any_index: clause.is_for_any_index,
            resolution: clause.resolution,
        }
    }

    /// The indexes among the arbiters that have no say with these parameters. Fails if none has.
    pub fn idle_arbiters(
        &self,
        parameters: &[types::Value],
    ) -> Result<Vec<catalog::Oid>, SqlError> {
        let idle = Vec::from_iter(self.provisional.iter().filter(|it| !it.has_say(parameters)));
        match !idle.is_empty() && idle.len() == self.arbiters.len() {
            true => Err(binder::no_arbiter()),
            false => Ok(idle.into_iter().flat_map(|it| it.indexes.clone()).collect()),
        }
    }

    /// What `row` wants in an arbiter, unless it can meet no other row there.
    pub fn claim(
        target: &super::Target,
        arbiter: Option<&Index>,
        row: &NewRow,
    ) -> Result<Option<Claim>, SqlError> {
        let Some(index) = arbiter else {
            return Ok(Some((row.key.clone(), row.encoded.clone())));
        };
        let entry = target
            .table
            .entry(index, &row.values, &target.catalog)?
            .filter(|it| it.is_unique);
        Ok(entry.map(|entry| (entry.key, entry.row)))
    }
}
