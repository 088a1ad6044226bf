//! Reads a replica's store from outside, for checks that must not take the protocol's word.

use std::ops::ControlFlow;

use base::{GroupId, Key, Timestamp};
use bytes::Bytes;
use storage::{DiskError, Space, View};

use crate::machine::Replicated;
use crate::versions::Version;

/// Every committed version of every row of a shard, deletions included, in no order.
pub fn versions(store: &dyn View, group: GroupId) -> Result<Vec<(Key, Version)>, DiskError> {
    let mut found = Vec::new();
    for (space, suffix_bytes) in [(Space::Latest, 0), (Space::History, size_of::<Timestamp>())] {
        store.scan(group, space, &[], None, &mut |key, stored| {
            let key = Key::from_bytes(&key[..key.len().saturating_sub(suffix_bytes)]);
            found.push((key, Bytes::copy_from_slice(stored)));
            ControlFlow::Continue(())
        })?;
    }
    let decode = |(key, stored): (Option<Key>, Bytes)| {
        let key = key.ok_or_else(|| DiskError("a row's key is too short".into()))?;
        Ok((key, Version::decode(&stored)?))
    };
    found.into_iter().map(decode).collect()
}

/// Whether any transaction is prepared and not yet finished.
pub fn has_prepared(store: &dyn View, group: GroupId) -> Result<bool, DiskError> {
    let mut state = Replicated::new(group);
    state.load(store)?;
    Ok(state.parts().next().is_some())
}
