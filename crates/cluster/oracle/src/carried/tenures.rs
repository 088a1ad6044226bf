//! Which leader has last taken over each slot.

use base::{Generation, GroupId};
use multiraft::Position;
use serde::{Deserialize, Serialize};

use super::Tenure;
use super::slot_map::SlotMap;

/// Slots move only to younger shards, so a shard and a position of its log order a slot's leaders.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tenures {
    /// That of the latest takeover.
    generation: Generation,
    leaders: SlotMap<Option<(GroupId, Position)>>,
}

impl Tenures {
    /// Takeovers may come late, or twice. Neither gives a slot back to an earlier leader.
    ///
    /// A forced recovery can, as when it undoes a split. But it restarts every node into a new
    /// generation, so no leader is left that an earlier generation's takeovers would have to keep out.
    pub fn take_over(&mut self, generation: Generation, tenure: Tenure) {
        if generation > self.generation && !generation.is_fenced() {
            (self.generation, self.leaders) = (generation, SlotMap::default());
        }
        let leader = Some((tenure.shard, tenure.position));
        self.leaders
            .update(tenure.slots, |latest| latest.max(leader));
    }

    /// Whether this leader has taken over each of its slots, and no later one has taken over any.
    pub fn is_current(&self, tenure: Tenure) -> bool {
        self.leaders.over(tenure.slots).all(|latest| {
            latest.is_some_and(|(shard, since)| {
                (shard, since.term) == (tenure.shard, tenure.position.term)
                    && since <= tenure.position
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use base::{Slot, SlotRange};

    use super::*;

    #[test]
    fn a_parent_gets_slots_back_from_its_child_only_once_a_recovery_has_ended() {
        let tenure = |shard, first| Tenure {
            shard: GroupId(shard),
            position: Position::new(1, 1),
            slots: SlotRange {
                first: Slot(first),
                ..SlotRange::ALL
            },
        };
        let (parent, child, first) = (tenure(16, 0), tenure(17, 100), Generation::default());
        let fenced = first.next(Duration::ZERO, true);
        let mut tenures = Tenures::default();
        tenures.take_over(first, child);
        tenures.take_over(fenced, parent);
        assert!(tenures.is_current(child) && !tenures.is_current(parent));
        tenures.take_over(fenced.next(Duration::ZERO, false), parent);
        assert!(tenures.is_current(parent) && !tenures.is_current(child));
    }
}
