//! What a replica of a shard tells the map about the shard.

use base::{ShardId, SlotRange, Timestamp};
use multiraft::Position;
use serde::{Deserialize, Serialize};

use crate::ShardInfo;

/// All but the load and `is_stranded` is from the shard's committed log, so any replica's word is good, if perhaps old.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    /// `None` until it has first served. Afterwards they only ever shrink.
    pub slots: Option<SlotRange>,
    /// The newest child that it has split off or given up. It will hand nothing more to that one, or
    /// to any older.
    pub last_child: Option<ShardId>,
    /// The children whose rows it still keeps, and would send again.
    pub retained_for: Vec<ShardId>,
    /// It leads a child that has lost the rows of its split, and waits for an operator's order to go
    /// back to them.
    pub is_stranded: bool,
    /// It leads, and has gone on from a copy that missed how a transaction ended, which the oracle has
    /// forgotten since. Those rows wait for an operator's order.
    pub lacks_outcome: bool,
    /// About how much its rows' newest versions take.
    pub bytes: u64,
    /// The latest of its commits and leases. No snapshot above this has been served.
    pub last_used: Timestamp,
    pub timeline: Timeline,
    /// How far the oracle's log must reach, to hold every decision on which it has acted.
    pub oracle_position: Option<Position>,
    /// That of the oldest transaction which is prepared here. It is given only behind a fence.
    /// With none prepared, it is the highest timestamp if the shard may lack a carried commit.
    pub oldest_ticket: Option<Timestamp>,
    /// `None` unless this replica leads, and has led for long enough to know.
    pub requests_per_second: Option<u32>,
}

/// The moments to which a replica's rows can be taken back, and those that it has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// The earliest of which it still has every version.
    pub horizon: Timestamp,
    /// It has stored every commit up to this one that its slots will ever have.
    pub resolved: Timestamp,
    pub last_commit: Timestamp,
}

impl ShardReport {
    /// Whether it leads a group that has a majority, and yet needs `ledgerline recover`.
    pub fn awaits_an_order(&self) -> bool {
        self.is_stranded || self.lacks_outcome
    }

    /// That of a copy which a node keeps on its disk, though the shard has left it.
    pub fn unopened(shard: ShardId) -> Self {
        Self {
            shard,
            slots: None,
            last_child: None,
            retained_for: Vec::new(),
            is_stranded: false,
            lacks_outcome: false,
            bytes: 0,
            last_used: Timestamp::ZERO,
            timeline: Timeline::default(),
            oracle_position: None,
            oldest_ticket: None,
            requests_per_second: None,
        }
    }

    /// Whether it has kept the rows that it handed to `child`, or could still hand them over, if only
    /// by way of the earlier children that it has missed too.
    pub fn has_rows_for(&self, child: &ShardInfo) -> bool {
        let covers = |it: SlotRange| it.first < child.slots.first && child.slots.last <= it.last;
        self.retained_for.contains(&child.id) || self.slots.is_some_and(covers)
    }
}
