//! Which slots a shard holds, as its own log says.

use base::{ShardId, SlotRange};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holding {
    slots: Option<SlotRange>,
    /// It cedes nothing more to this heir, or to an older one.
    pub last_heir: Option<ShardId>,
    /// About how much its rows' newest versions take.
    pub bytes: u64,
}

/// A command that changes what a shard holds.
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// The first command of a shard that the cluster was laid out with.
    Found(SlotRange),
    /// Nothing will be ceded to this heir.
    CallOff(ShardId),
}

impl Holding {
    /// The slots that it serves.
    pub fn slots(&self) -> Option<SlotRange> {
        self.slots
    }

    pub fn apply(&mut self, step: Step) {
        match step {
            Step::Found(slots) => self.slots = self.slots.or(Some(slots)),
            Step::CallOff(heir) => self.last_heir = self.last_heir.max(Some(heir)),
        }
    }
}
