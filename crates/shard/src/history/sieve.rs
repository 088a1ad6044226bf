//! Tells, from a stored key and value alone, that nobody whom the shard still serves needs them.

use std::collections::BTreeSet;

use base::{SlotRange, TableId, Timestamp};
use storage::{Sieve, Space};

use super::Bounds;
use crate::machine::{self, Replicated};
use crate::{spill, versions};

pub struct Leftovers {
    bounds: Bounds,
    /// The horizon, or the start of a spill that some snapshot may not show, if that is earlier.
    row_horizon: Timestamp,
    purging: BTreeSet<TableId>,
    /// None while an heir is receiving, and nothing is dropped.
    slots: Option<SlotRange>,
}

impl Leftovers {
    pub fn of(state: &Replicated) -> Self {
        Self {
            bounds: state.bounds,
            row_horizon: state.row_horizon(),
            purging: state.purging.keys().copied().collect(),
            slots: state.holding.slots(),
        }
    }

    fn is_being_purged(&self, key: &[u8]) -> bool {
        let table = key.first_chunk().map(|id| TableId(u64::from_be_bytes(*id)));
        table.is_some_and(|table| self.purging.contains(&table))
    }
}

impl Sieve for Leftovers {
    fn drops(&self, space: Space, key: &[u8], value: &[u8]) -> bool {
        if self.slots.is_none() {
            return false;
        }
        let is_past = |moment: Timestamp| moment < self.row_horizon;
        match space {
            _ if self.has_moved(space, key) => true,
            Space::Latest | Space::History if self.is_being_purged(key) => true,
            Space::Latest => {
                versions::split(value).is_ok_and(|(at, row)| row.is_none() && is_past(at))
            }
            Space::History if base::planted!("drop-a-version-by-its-own-age") => {
                versions::split(value).is_ok_and(|(at, _)| is_past(at))
            }
            Space::History => versions::replaced_at(key).is_some_and(is_past),
            Space::State => {
                machine::decision_of(key).is_some_and(|txn| txn.start() < self.bounds.mark)
                    || spill::commit_in(key, value).is_some_and(|(_, at)| at < self.bounds.horizon)
            }
            Space::Local => false,
        }
    }

    fn has_moved(&self, space: Space, key: &[u8]) -> bool {
        let slot = versions::slot_of(space, key);
        (self.slots.zip(slot)).is_some_and(|(held, slot)| !held.contains(slot))
    }
}
