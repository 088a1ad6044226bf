//! Reads, from a disk whose replicas are not open, how much of the oracles' history they rest on.
//!
//! The evidence is the shards' own logs and stores, so it is as durable as the commits that it speaks of.

use std::ops::ControlFlow;

use base::{GroupId, Timestamp, codec};
use oracle::Reliance;
use protocol::Outcome;
use serde::de::DeserializeOwned;
use storage::{Disk, DiskError, Space};

use crate::machine::{Command, Met};
use crate::mvcc::prefixes::{LAST_COMMIT, MET, ORACLE_POSITION};

/// An entry that its shard never commits counts too: what it says of the oracles was true.
pub fn reliance_of(disk: &Disk) -> Result<Reliance, DiskError> {
    let (mut position, mut issued, mut primary) = (None, Timestamp::ZERO, None);
    for group in disk
        .log
        .groups()
        .into_iter()
        .filter(|it| it.shard().is_some())
    {
        position = position.max(saved(disk, group, ORACLE_POSITION)?);
        issued = issued.max(saved(disk, group, LAST_COMMIT)?);
        let met: Option<Met> = saved(disk, group, MET)?;
        primary = primary.max(met.map(|it| it.primary));
        multiraft::visit_unsaved_entries(disk, group, |commands| {
            let mut next = ControlFlow::Continue(());
            for mut command in commands.iter().copied() {
                match codec::take(&mut command)? {
                    Command::Heard(at) => {
                        (position, next) = (position.max(Some(at)), ControlFlow::Break(()));
                    }
                    Command::Finish(_, Outcome::Committed(at)) => {
                        issued = issued.max(at);
                    }
                    Command::Met(met) => primary = primary.max(Some(met.primary)),
                    _ => {}
                }
            }
            Ok(next)
        })?;
    }
    Ok(Reliance {
        position,
        issued,
        primary,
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
