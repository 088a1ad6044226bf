//! How near a disk is to full, and what the cluster may still write.
//!
//! Each node keeps a *reserve* for what is on its way to its disk, for compaction, and for the deletes
//! that will make room. That goes by how much the node stores, and not by the size of its disk, which
//! may be mostly other people's. See journal/full-disks.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use base::NodeId;
use serde::{Deserialize, Serialize};
use storage::Floor;

use crate::{ClusterMap, DiskSpace, Report, Warning};

const MIN_RESERVE_BYTES: u64 = 512 << 20;
/// The most that compactions write before they free anything.
const MAX_COMPACTION_BYTES: u64 = 16 << 30;
/// A disk is over 90% full, as far as anyone need be told, only with less than this free.
const MAX_BYTES_WARNED_OF: u64 = 64 << 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Room {
    #[default]
    Ample,
    /// Under three reserves are free, so heartbeats come often.
    Tight,
    /// The reserve is being used, so rows are not added or changed.
    Full,
    /// Little of it is left, so rows are not deleted either, which takes room for their old versions.
    Exhausted,
}

/// What the oracles last said of the cluster's room, for all of a node's threads.
#[derive(Clone, Default)]
pub(crate) struct SharedRoom(Arc<AtomicU8>);

impl SharedRoom {
    pub fn get(&self) -> Room {
        [Room::Ample, Room::Tight, Room::Full, Room::Exhausted]
            [usize::from(self.0.load(Ordering::Relaxed))]
    }

    pub fn set_quietly(&self, room: Room) {
        self.0.store(room as u8, Ordering::Relaxed);
    }

    pub fn set(&self, room: Room) {
        let before = self.get();
        self.set_quietly(room);
        match (before >= Room::Full, room >= Room::Full) {
            (false, true) => {
                tracing::warn!("the cluster's disks are nearly full, so it refuses new rows")
            }
            (true, false) => tracing::info!("the cluster has room for new rows again"),
            _ => {}
        }
    }
}

/// One node's.
#[derive(Clone, Copy, Debug)]
pub struct Headroom {
    pub space: DiskSpace,
    pub reserve_bytes: u64,
    stored_bytes: u64,
}

impl Headroom {
    pub fn new(space: DiskSpace, stored_bytes: u64) -> Self {
        let wanted =
            MIN_RESERVE_BYTES + (stored_bytes / 4).min(MAX_COMPACTION_BYTES) + stored_bytes / 100;
        let reserve_bytes = wanted.min(space.total_bytes / 3);
        Self {
            space,
            reserve_bytes,
            stored_bytes,
        }
    }

    /// As it will be with `bytes` more.
    #[must_use]
    pub fn after(mut self, bytes: u64) -> Self {
        self.space.free_bytes = self.space.free_bytes.saturating_sub(bytes);
        Self::new(self.space, self.stored_bytes.saturating_add(bytes))
    }

    pub fn room(self) -> Room {
        match self.space.free_bytes {
            free if free < Floor::Last.bytes(self.reserve_bytes) => Room::Exhausted,
            free if free < self.reserve_bytes => Room::Full,
            free if free < self.reserve_bytes * 3 => Room::Tight,
            _ => Room::Ample,
        }
    }

    /// How much it should give to nodes that have more room.
    pub(crate) fn excess_bytes(self) -> u64 {
        (Floor::Filling.bytes(self.reserve_bytes)).saturating_sub(self.space.free_bytes)
    }

    pub(crate) fn warning(self) -> Option<Warning> {
        let is_urgent = self.room() >= Room::Full;
        let state = if is_urgent {
            "nearly full"
        } else if self.space.free_bytes < (self.space.total_bytes / 10).min(MAX_BYTES_WARNED_OF) {
            "over 90% full"
        } else {
            (self.excess_bytes() > 0).then_some("filling")?
        };
        let text = format!("has a disk that is {state}; make room, or add a node");
        Some(Warning { text, is_urgent })
    }
}

impl Report {
    pub fn headroom(&self) -> Option<Headroom> {
        let stored_bytes = (self.shards.iter()).fold(0, |sum, it| it.bytes.saturating_add(sum));
        Some(Headroom::new(self.vitals.disk?, stored_bytes))
    }

    pub fn room(&self) -> Room {
        self.headroom().map_or(Room::Ample, Headroom::room)
    }
}

impl ClusterMap {
    /// The least room that any shard has on its best majority, given that of each running node. So one
    /// full disk stops no writes, as one dead node stops none.
    pub(crate) fn room(&self, room_of: impl Fn(NodeId) -> Option<Room>) -> Room {
        let each = self.shards().iter().filter_map(|shard| {
            let mut rooms = Vec::from_iter(shard.holders().filter_map(&room_of));
            rooms.sort();
            // While it moves, any of its holders may be needed.
            let needed = shard.replicas.len() / 2 + shard.leaving.len();
            (rooms.len() > shard.replicas.len() / 2).then(|| rooms[needed.min(rooms.len() - 1)])
        });
        each.max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn headroom(free_mib: u64, total_gib: u64, stored_gib: u64) -> Headroom {
        let (free_bytes, total_bytes) = (free_mib << 20, total_gib << 30);
        Headroom::new(
            DiskSpace {
                free_bytes,
                total_bytes,
            },
            stored_gib << 30,
        )
    }

    #[test]
    fn a_disk_is_warned_of_as_it_fills_and_is_urgent_only_when_little_is_left() {
        let urgency = |free, total| headroom(free, total, 0).warning().map(|it| it.is_urgent);
        let expected = [None, Some(false), Some(true)];
        assert_eq!([700, 400, 10].map(|free| urgency(free, 1)), expected);
        assert_eq!(
            [70_000, 9_000, 500].map(|free| urgency(free, 4000)),
            expected
        );
    }

    #[test]
    fn the_reserve_goes_by_what_is_stored_and_not_by_the_size_of_the_disk() {
        assert_eq!(headroom(5000, 4000, 1).room(), Room::Ample);
        assert_eq!(headroom(50_000, 4000, 3900).room(), Room::Full);
    }
}
