//! Reads a replica's store from outside, for checks that must not take the protocol's word.

use std::ops::ControlFlow;

use base::{GroupId, HashMap, Key, KeySpan, SlotRange, TableId, Timestamp};
use bytes::Bytes;
use oracle::Position;
use storage::{DiskError, Space, View};

use crate::locks::{self, undo_log};
use crate::machine::{self, Replicated, decisions};
use crate::mvcc::spills;
use crate::mvcc::versions::{self, Version};

/// A key and its value, as a store holds them or once did.
pub type Record = (Space, Bytes, Bytes);

/// All that is replicated of a group, in order, but for what it has split off.
pub fn records(store: &dyn View, group: GroupId) -> Result<Vec<Record>, DiskError> {
    let held = group.shard().map(|_| slots(store, group)).transpose()?;
    let is_split_off = |slot| held.flatten().is_some_and(|held| !held.contains(slot));
    let mut records = Vec::new();
    for space in Space::REPLICATED {
        store.scan(group, space, &[], None, &mut |key, value| {
            let is_kept = space == Space::State && machine::item_kept_for(key).is_some();
            if !is_kept && !versions::slot_of(space, key).is_some_and(is_split_off) {
                let [key, value] = [key, value].map(Bytes::copy_from_slice);
                records.push((space, key, value));
            }
            ControlFlow::Continue(())
        })?;
    }
    Ok(records)
}

/// Every committed version of every row of a shard, deletions included, in no order.
pub fn versions(store: &dyn View, group: GroupId) -> Result<Vec<(Key, Version)>, DiskError> {
    versions_among(&records(store, group)?)
}

/// The same, of any shards' records.
pub fn versions_among(records: &[Record]) -> Result<Vec<(Key, Version)>, DiskError> {
    let states = records.iter().filter(|(space, ..)| *space == Space::State);
    let spills = states.filter_map(|(_, key, value)| spills::commit_in(key, value));
    let commits: HashMap<_, _> = spills.map(|(txn, at)| (txn.start(), at)).collect();
    let mut found = Vec::new();
    for (space, key, stored) in records {
        let suffix_bytes = match space {
            Space::Latest => 0,
            Space::History => size_of::<Timestamp>(),
            Space::State | Space::Local => continue,
        };
        let key = versions::key(&key[..key.len().saturating_sub(suffix_bytes)])?;
        let mut version = Version::decode(stored.clone())?;
        version.committed = *commits
            .get(&version.committed)
            .unwrap_or(&version.committed);
        found.push((key, version));
    }
    Ok(found)
}

/// Whether a record is of the past: an old version, a tombstone, a decision or a row lock's fingerprint.
pub fn is_history((space, key, value): &Record) -> bool {
    match space {
        Space::Latest => {
            versions::split(value).is_ok_and(|(_, row)| row.is_none() || versions::is_marker(key))
        }
        Space::History => true,
        Space::State => {
            decisions::decision_of(key).is_some()
                || locks::fingerprint_of(key).is_some()
                || undo_log::owner_of_records(key).is_some()
                || spills::commit_in(key, value).is_some()
        }
        Space::Local => false,
    }
}

/// Whether a record is a dropped table's tombstone, or a replica's note that it has its rows to purge.
pub fn is_of_a_dropped_table(record @ (space, key, _): &Record) -> bool {
    match space {
        Space::Latest => {
            KeySpan::table(TableId::TABLE_TOMBSTONES).contains(key) && !is_history(record)
        }
        Space::State => machine::is_purge_marker(key),
        Space::History | Space::Local => false,
    }
}

/// The slots that a shard holds, if any.
pub fn slots(store: &dyn View, group: GroupId) -> Result<Option<SlotRange>, DiskError> {
    let mut state = Replicated::new(group);
    state.load(store)?;
    Ok(state.holding.slots())
}

/// How far the oracle's log must reach, to hold every decision on which a shard has acted.
pub fn oracle_position(store: &dyn View, group: GroupId) -> Result<Option<Position>, DiskError> {
    let mut state = Replicated::new(group);
    state.load(store)?;
    Ok(state.oracle_position)
}

/// Whether any transaction is prepared or has spilled, and is not yet finished.
pub fn has_prepared(store: &dyn View, group: GroupId) -> Result<bool, DiskError> {
    let mut state = Replicated::new(group);
    state.load(store)?;
    let has_spilled = state.spills.borrow().open().next().is_some();
    Ok(has_spilled || state.parts().next().is_some())
}
