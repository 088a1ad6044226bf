//! Reads, from a disk whose replicas are not open, how much of the oracles' history they rest on.
//!
//! The evidence is the shards' own logs and stores, so it is as durable as the commits that it speaks of.

use std::ops::ControlFlow;

use base::{GroupId, Timestamp, codec};
use oracle::{Position, Reliance};
use protocol::Outcome;
use serde::de::DeserializeOwned;
use storage::{Disk, DiskError, Space};

use crate::machine::{Command, Met};
use crate::mvcc::prefixes::{LAST_COMMIT, MET, ORACLE_POSITION};

/// One for each shard, since those of one disk may rest on different histories.
pub fn reliance_of(disk: &Disk) -> Result<Vec<Reliance>, DiskError> {
    let shards = (disk.log.groups().into_iter()).filter(|it| it.shard().is_some());
    shards.map(|it| reliance_of_shard(disk, it)).collect()
}

/// An entry that the shard never commits counts too: what it says of the oracles was true.
fn reliance_of_shard(disk: &Disk, group: GroupId) -> Result<Reliance, DiskError> {
    let mut position: Option<Position> = saved(disk, group, ORACLE_POSITION)?;
    let mut issued: Timestamp = saved(disk, group, LAST_COMMIT)?;
    let mut met: Option<Met> = None;
    multiraft::visit_unsaved_entries(disk, group, |commands| {
        let mut next = ControlFlow::Continue(());
        for mut command in commands.iter().rev().copied() {
            match codec::take(&mut command)? {
                Command::Heard(at) => {
                    (position, next) = (position.max(Some(at)), ControlFlow::Break(()));
                }
                Command::Finish(_, Outcome::Committed(at)) => issued = issued.max(at),
                Command::Met(earlier) => met = met.or(Some(earlier)),
                _ => {}
            }
        }
        Ok(next)
    })?;
    let met = met.or(saved(disk, group, MET)?);
    Ok(Reliance {
        position,
        issued,
        primary: met.and_then(|it| it.relied_on(position)),
    })
}

fn saved<T: DeserializeOwned + Default>(
    disk: &Disk,
    group: GroupId,
    key: u8,
) -> Result<T, DiskError> {
    let bytes = disk.store.get(group, Space::State, &[key])?;
    Ok(bytes.map_or(Ok(T::default()), |it| codec::decode(&it))?)
}
