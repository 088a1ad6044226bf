//! Reading the log of a replica that is not open.

use std::ops::{ControlFlow, Range};

use base::{GroupId, codec};
use storage::{Disk, DiskError};

use crate::Position;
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
        if read_commands(disk, group, index, &mut visit)?.is_break() {
            break;
        }
    }
    Ok(())
}

/// The entries that could be applied to the store's saved state. There are none if the log does not
/// continue that, as when a snapshot was being installed.
pub fn entries_that_follow_the_store(disk: &Disk, group: GroupId) -> Result<Range<u64>, DiskError> {
    let saved = match Mark::read(&*disk.store, group)? {
        Some(Mark::Applied(position, _)) => position,
        Some(Mark::HalfInstalled) => return Ok(0..0),
        None => Position::ORIGIN,
    };
    let (logged, next) = (disk.log.recover(group)?.indexes, saved.index + 1);
    let continues = match logged.contains(&saved.index) {
        true => disk.log.read(group, saved.index..next, usize::MAX)?[0].term == saved.term,
        false => logged.contains(&next),
    };
    Ok(if continues { next..logged.end } else { 0..0 })
}

/// Shows `read` the commands of one entry, which the log must have.
pub fn read_commands<T>(
    disk: &Disk,
    group: GroupId,
    index: u64,
    read: impl FnOnce(&[&[u8]]) -> Result<T, DiskError>,
) -> Result<T, DiskError> {
    let entries = disk.log.read(group, index..index + 1, usize::MAX)?;
    let (mut rest, mut commands) = (&entries[0].data[..], Vec::new());
    while !rest.is_empty() && !Configuration::is_in(&entries[0].data) {
        commands.push(codec::take(&mut rest)?);
    }
    read(&commands)
}
