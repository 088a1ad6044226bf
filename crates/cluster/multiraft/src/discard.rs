//! Freeing what a node holds of a group that it has left, and finding what a crash left over.
//!
//! The log and the store each forget in their own time, so each names the groups that it holds: the
//! log by their records, and the store by a key written before a group's first and deleted with its
//! last. Whatever part of a group survives, it is found.

use std::ops::ControlFlow;

use base::{GroupId, codec};
use storage::{Batch, Disk, DiskError, Durability, LogChange, Space};

use crate::context::Context;

pub fn register(context: &Context, group: GroupId) -> Result<(), DiskError> {
    let mut batch = Batch::default();
    batch.put(GroupId::NODE, Space::Local, &[&codec::encode(&group)], &[]);
    context.disk.store.write(&batch)
}

/// The groups of which the disk holds anything. One may be named twice.
pub fn groups_on_disk(disk: &Disk) -> Result<Vec<GroupId>, DiskError> {
    let mut groups = disk.log.groups();
    let corners = [
        GroupId::NODE,
        GroupId::COMMITS,
        GroupId::INCARNATION,
        GroupId::POSITIONS,
        GroupId::REINSTATEMENTS,
        GroupId::SET_ASIDE,
        GroupId::SUCCESSIONS,
    ];
    groups.retain(|group| !corners.contains(group));
    (disk.store).scan(GroupId::NODE, Space::Local, &[], None, &mut |key, _| {
        groups.extend(codec::decode::<GroupId>(key));
        ControlFlow::Continue(())
    })?;
    Ok(groups)
}

/// The replica must not be open.
pub async fn erase(disk: &Disk, group: GroupId) -> Result<(), DiskError> {
    let mut batch = Batch::default();
    for space in Space::ALL {
        batch.clear_space(group, space);
    }
    batch.delete(GroupId::NODE, Space::Local, &[&codec::encode(&group)]);
    disk.store.write(&batch)?;
    disk.store.flush().await?;
    let changes = vec![(group, LogChange::Remove)];
    disk.log.write(changes, Durability::Synced).await?;
    tracing::info!(group = %group, of = group.name(), "discarded a replica");
    Ok(())
}
