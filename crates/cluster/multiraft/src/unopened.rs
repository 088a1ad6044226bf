//! Reading the log of a replica that is not open.

use std::ops::ControlFlow;

use base::{GroupId, codec};
use storage::{Disk, DiskError};

use crate::configuration::Configuration;
use crate::group::Mark;

/// Shows `visit` the commands of each entry that the store's saved state lacks, newest entry first.
/// The last few may never commit.
pub fn visit_unsaved_entries(
    disk: &Disk,
    group: GroupId,
    mut visit: impl FnMut(&[&[u8]]) -> Result<ControlFlow<()>, DiskError>,
) -> Result<(), DiskError> {
    let saved = match Mark::read(&*disk.store, group)? {
        Some(Mark::Applied(position, _)) => position.index,
        Some(Mark::HalfInstalled) | None => 0,
    };
    let newest_first = disk.log.recover(group)?.indexes.rev();
    for index in newest_first.take_while(|it| *it > saved) {
        let entries = disk.log.read(group, index..index + 1, usize::MAX)?;
        let (mut rest, mut commands) = (&entries[0].data[..], Vec::new());
        while !rest.is_empty() && !Configuration::is_in(&entries[0].data) {
            commands.push(codec::take(&mut rest)?);
        }
        if visit(&commands)?.is_break() {
            break;
        }
    }
    Ok(())
}
