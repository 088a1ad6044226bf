//! Reads, from a disk whose replicas are not open, how much of the oracles' history they rest on.
//!
//! The evidence is the shards' own logs and stores, so it is as durable as the commits that it speaks of.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use base::{GroupId, ShardId, Term, Timestamp, codec};
use oracle::{PrimaryId, Reliance, Ticket};
use protocol::Outcome;
use serde::de::DeserializeOwned;
use storage::{Disk, DiskError, Space};

use crate::machine::{Command, Met};
use crate::mvcc::part::PartId;
use crate::mvcc::prefixes::{LAST_COMMIT, MET, MET_EARLIER, ORACLE_POSITION, PART, RESOLVED};

/// One for each shard, since those of one disk may rest on different histories.
pub fn reliance_of(disk: &Disk) -> Result<BTreeMap<GroupId, Reliance>, DiskError> {
    let shards = (disk.log.groups().into_iter()).filter(|it| it.shard().is_some());
    shards
        .map(|it| Ok((it, reliance_of_shard(disk, it)?)))
        .collect()
}

/// An entry that the shard never commits counts too: what it says of the oracles was true.
pub(crate) fn reliance_of_shard(disk: &Disk, group: GroupId) -> Result<Reliance, DiskError> {
    let Reliance {
        mut position,
        mut issued,
        ..
    } = stored_reliance(disk, group)?;
    multiraft::visit_unsaved_entries(disk, group, |commands| {
        let mut next = ControlFlow::Continue(());
        for mut command in commands.iter().rev().copied() {
            match codec::take(&mut command)? {
                Command::Heard(at) => {
                    (position, next) = (position.max(Some(at)), ControlFlow::Break(()));
                }
                Command::Finish(_, Outcome::Committed(at)) | Command::Carried(at) => {
                    issued = issued.max(at)
                }
                _ => {}
            }
        }
        Ok(next)
    })?;
    let met = last_meeting(disk, group)?;
    Ok(Reliance {
        position,
        issued,
        primary: met.and_then(|it| it.relied_on(position)),
    })
}

/// What the store alone shows of it, less the primary.
pub(crate) fn stored_reliance(disk: &Disk, group: GroupId) -> Result<Reliance, DiskError> {
    Ok(Reliance {
        position: saved(disk, group, ORACLE_POSITION)?,
        issued: saved(disk, group, LAST_COMMIT)?,
        primary: None,
    })
}

/// The tickets of the parts that a shard has prepared since it last heard from the oracles, and has not
/// finished. If the oracles never issued one of them, they may have lost its commit.
pub fn tickets_in_doubt(disk: &Disk, group: GroupId) -> Result<BTreeSet<Ticket>, DiskError> {
    let (mut tickets, mut finished) = (BTreeSet::new(), BTreeSet::new());
    let (mut has_heard, mut unjoined_bytes) = (false, 0);
    multiraft::visit_unsaved_entries(disk, group, |commands| {
        for mut command in commands.iter().rev().copied() {
            let mut head = codec::take(&mut command)?;
            // The first piece of a very wide command begins as the whole does.
            if matches!(head, Command::Piece) && unjoined_bytes > 0 {
                unjoined_bytes -= command.len().min(unjoined_bytes);
                if unjoined_bytes == 0 {
                    head = codec::take(&mut command).unwrap_or(head);
                }
            }
            match head {
                Command::JoinPieces { bytes } => unjoined_bytes = bytes,
                Command::Finish(id, _) => drop(finished.insert(id)),
                Command::Prepare(id) if !finished.remove(&id) => {
                    tickets.extend(codec::take::<Ticket>(&mut command));
                }
                Command::Heard(_) => {
                    has_heard = true;
                    return Ok(ControlFlow::Break(()));
                }
                _ => {}
            }
        }
        Ok(ControlFlow::Continue(()))
    })?;
    let mut add_stored = |key: &[u8], mut part: &[u8]| {
        if codec::decode::<PartId>(&key[1..]).is_ok_and(|it| !finished.contains(&it)) {
            tickets.extend(codec::take::<Ticket>(&mut part));
        }
        ControlFlow::Continue(())
    };
    if !has_heard {
        (disk.store).scan(
            group,
            Space::State,
            &[PART],
            Some(&[PART + 1]),
            &mut add_stored,
        )?;
    }
    Ok(tickets)
}

/// The primaries that a shard has met, with their terms, newest first.
pub fn primaries_met(disk: &Disk, group: GroupId) -> Result<Vec<(PrimaryId, Term)>, DiskError> {
    let mut all = stored_primaries(disk, group)?;
    multiraft::visit_unsaved_entries(disk, group, |commands| {
        for mut command in commands.iter().copied() {
            if let Command::Met(met) = codec::take(&mut command)? {
                all.extend(met.line());
            }
        }
        Ok(ControlFlow::Continue(()))
    })?;
    all.sort_by_key(|&(primary, term)| Reverse((term, primary)));
    all.dedup();
    Ok(all)
}

/// Those that the store alone shows, in no order.
pub(crate) fn stored_primaries(
    disk: &Disk,
    group: GroupId,
) -> Result<Vec<(PrimaryId, Term)>, DiskError> {
    let mut stored = Vec::new();
    let (start, end) = ([MET_EARLIER], [MET_EARLIER + 1]);
    (disk.store).scan(group, Space::State, &start, Some(&end), &mut |_, met| {
        stored.push(codec::decode(met));
        ControlFlow::Continue(())
    })?;
    stored.retain(|_| !base::planted!("recall-few-primaries"));
    let mut all: Vec<(PrimaryId, Term)> = stored.into_iter().collect::<Result<_, _>>()?;
    let last: Option<Met> = saved(disk, group, MET)?;
    all.extend(last.into_iter().flat_map(Met::line));
    Ok(all)
}

fn last_meeting(disk: &Disk, group: GroupId) -> Result<Option<Met>, DiskError> {
    let logged = last_unsaved(disk, group, |command| match command {
        Command::Met(met) => Some(*met),
        _ => None,
    })?;
    Ok(logged.or(saved(disk, group, MET)?))
}

/// What each shard's log has resolved, if it is taken as committed. A replica that knows no leader applies
/// none of its log, but a last copy will.
pub fn resolved_in_logs(disk: &Disk) -> Result<BTreeMap<ShardId, Timestamp>, DiskError> {
    let mut resolved = BTreeMap::new();
    for shard in disk.log.groups().into_iter().filter_map(GroupId::shard) {
        let logged = last_unsaved(disk, shard.into(), |command| match command {
            Command::Resolve(through) => Some((shard, through)),
            _ => None,
        })?;
        resolved.extend(logged);
    }
    Ok(resolved)
}

/// The same, with what the stores have resolved.
pub fn resolved_on_disk(disk: &Disk) -> Result<BTreeMap<ShardId, Timestamp>, DiskError> {
    let mut resolved = resolved_in_logs(disk)?;
    for shard in disk.log.groups().into_iter().filter_map(GroupId::shard) {
        let stored = saved(disk, shard.into(), RESOLVED)?;
        resolved.entry(shard).or_insert(stored);
    }
    Ok(resolved)
}

/// What `pick` makes of the last command that it takes, of those that the store may lack.
fn last_unsaved<T>(
    disk: &Disk,
    group: GroupId,
    pick: impl Fn(Command) -> Option<T>,
) -> Result<Option<T>, DiskError> {
    let mut found = None;
    multiraft::visit_unsaved_entries(disk, group, |commands| {
        for mut command in commands.iter().rev().copied() {
            found = pick(codec::take(&mut command)?);
            if found.is_some() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(found)
}

pub(crate) fn saved<T: DeserializeOwned + Default>(
    disk: &Disk,
    group: GroupId,
    key: u8,
) -> Result<T, DiskError> {
    let bytes = disk.store.get(group, Space::State, &[key])?;
    Ok(bytes.map_or(Ok(T::default()), |it| codec::decode(&it))?)
}
