//! Reads a replica's store from outside, for checks that must not take the protocol's word.

use std::ops::ControlFlow;

use base::{GroupId, Key, Timestamp};
use bytes::Bytes;
use storage::{DiskError, Space, View};

use crate::machine::Replicated;
use crate::spill::Spills;
use crate::versions::{self, Version};

/// Every committed version of every row of a shard, deletions included, in no order.
pub fn versions(store: &dyn View, group: GroupId) -> Result<Vec<(Key, Version)>, DiskError> {
    let mut found = Vec::new();
    for (space, suffix_bytes) in [(Space::Latest, 0), (Space::History, size_of::<Timestamp>())] {
        store.scan(group, space, &[], None, &mut |key, stored| {
            let key = versions::key(&key[..key.len().saturating_sub(suffix_bytes)]);
            found.push((key, Bytes::copy_from_slice(stored)));
            ControlFlow::Continue(())
        })?;
    }
    let spills = Spills::load(store, group)?;
    let decode = |(key, stored): (Result<Key, _>, Bytes)| {
        let mut version = Version::decode(&stored)?;
        version.committed = spills.commit_of(version.committed);
        Ok((key?, version))
    };
    found.into_iter().map(decode).collect()
}

/// Whether any transaction is prepared or has spilled, and is not yet finished.
pub fn has_prepared(store: &dyn View, group: GroupId) -> Result<bool, DiskError> {
    let mut state = Replicated::new(group);
    state.load(store)?;
    let has_spilled = state.spills.borrow().open().next().is_some();
    Ok(has_spilled || state.parts().next().is_some())
}
