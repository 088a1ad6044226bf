//! Freeing what a node holds of a group that it has left.
//!
//! The store is cleared first, and the log only once that is durable. So a crash leaves either
//! nothing, or a log that names the group, which is how the leftovers are found.

use base::GroupId;
use storage::{Batch, DiskError, Durability, LogChange, Space};

use crate::context::Context;

pub async fn erase(context: &Context, group: GroupId) -> Result<(), DiskError> {
    let mut batch = Batch::default();
    for space in Space::ALL {
        batch.clear_space(group, space);
    }
    context.disk.store.write(&batch)?;
    context.disk.store.flush().await?;
    let changes = vec![(group, LogChange::Remove)];
    context.disk.log.write(changes, Durability::Synced).await?;
    tracing::info!(%group, "discarded a replica");
    Ok(())
}
