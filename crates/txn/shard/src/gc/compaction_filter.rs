//! Tells, from a stored key and value alone, that nobody whom the shard still serves needs them.

use std::collections::BTreeMap;

use base::{SlotRange, TableId, Timestamp};
use storage::{CompactionFilter, Space};

use crate::locks::{self, undo_log};
use crate::machine::{Replicated, decisions};
use crate::mvcc::bounds::Bounds;
use crate::mvcc::{spills, versions};

pub struct Garbage {
    bounds: Bounds,
    /// The horizon, or the start of a spill that some snapshot may not show, if that is earlier.
    row_horizon: Timestamp,
    purging: BTreeMap<TableId, Timestamp>,
    /// None while a child is receiving, and nothing is dropped.
    slots: Option<SlotRange>,
    /// Split-off slots whose rows stay as they are, since a child may need them again.
    kept: Vec<SlotRange>,
}

impl Garbage {
    pub fn of(state: &Replicated) -> Self {
        Self {
            bounds: state.bounds,
            row_horizon: state.row_horizon(),
            purging: state.purging.clone(),
            slots: state.holding.slots(),
            kept: state
                .retained_for()
                .map(|it| it.child.route.slots)
                .collect(),
        }
    }

    fn is_kept(&self, space: Space, key: &[u8]) -> bool {
        let has_key = |kept: &SlotRange| {
            versions::slot_of(space, key).is_some_and(|slot| kept.contains(slot))
        };
        self.kept.iter().any(has_key)
    }

    fn is_being_purged(&self, key: &[u8], value: &[u8]) -> bool {
        let table = key.first_chunk().map(|id| TableId(u64::from_be_bytes(*id)));
        let dropped_by = table.and_then(|table| self.purging.get(&table));
        dropped_by.is_some_and(|by| !versions::is_later(value, *by))
    }
}

impl CompactionFilter for Garbage {
    fn drops(&self, space: Space, key: &[u8], value: &[u8]) -> bool {
        if self.slots.is_none() || self.is_kept(space, key) {
            return false;
        }
        let is_past = |moment: Timestamp| moment < self.row_horizon;
        match space {
            _ if self.has_moved(space, key) => true,
            Space::Latest | Space::History if self.is_being_purged(key, value) => true,
            Space::Latest => versions::split(value)
                .is_ok_and(|(at, row)| (row.is_none() || versions::is_marker(key)) && is_past(at)),
            Space::History if base::planted!("drop-a-version-by-its-own-age") => {
                versions::split(value).is_ok_and(|(at, _)| is_past(at))
            }
            Space::History => versions::replaced_at(key).is_some_and(is_past),
            Space::State => {
                let txn = decisions::decision_of(key).or_else(|| locks::fingerprint_of(key));
                let txn = txn.or_else(|| undo_log::owner_of_records(key));
                txn.is_some_and(|txn| txn.start() < self.bounds.watermark)
                    || spills::commit_in(key, value).is_some_and(|(_, at)| at < self.bounds.horizon)
            }
            Space::Local => false,
        }
    }

    fn history_horizon(&self) -> Timestamp {
        match self.slots.is_some() && self.kept.is_empty() {
            true => self.row_horizon,
            false => Timestamp::ZERO,
        }
    }

    fn purges(&self, table: TableId) -> bool {
        self.purging.contains_key(&table)
    }

    fn purged_tables(&self) -> Vec<TableId> {
        self.purging.keys().copied().collect()
    }

    fn has_moved(&self, space: Space, key: &[u8]) -> bool {
        let slot = versions::slot_of(space, key);
        (self.slots.zip(slot)).is_some_and(|(held, slot)| !held.contains(slot))
            && !self.is_kept(space, key)
    }
}

#[cfg(test)]
mod tests {
    use base::{Key, Slot};

    use super::*;

    #[test]
    fn a_purge_takes_no_version_that_is_later_than_the_drop() {
        let table = TableId(20_000);
        let compaction_filter = Garbage {
            bounds: Bounds::default(),
            row_horizon: Timestamp::ZERO,
            purging: [(table, Timestamp(7))].into(),
            slots: Some(SlotRange::ALL),
            kept: Vec::new(),
        };
        let key = Key::new(table, b"row", Slot(1));
        let drops = |committed: u64| {
            let version = [&committed.to_be_bytes()[..], b"values"].concat();
            compaction_filter.drops(Space::Latest, key.as_bytes(), &version)
        };
        assert_eq!([7, 8].map(drops), [true, false]);
    }
}
