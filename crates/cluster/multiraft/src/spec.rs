//! What the owner of a group tells this crate: who its members are, and what its commands mean.

use base::{Address, GroupId, NodeId, Term};
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, View};

use crate::{Leadership, Witness};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub address: Address,
}

/// Who should hold a group. A group only ever moves to a higher version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSet {
    pub version: u64,
    /// The first is the preferred leader.
    pub members: Vec<Member>,
}

/// What it means if every replica of a group turns out to be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Founding {
    /// The group is new, and they may start it. It has not been aimed at any other replica set.
    Allowed,
    /// The group is known to have had a leader, so its data is lost, and they wait.
    Over,
}

#[derive(Clone, Debug)]
pub struct GroupSpec {
    pub id: GroupId,
    /// A replica set that the group is known to have reached, or else its first. It need not name this
    /// node. If the node has ever discarded the group, it is no older than the reason for that.
    pub replica_set: ReplicaSet,
    pub founding: Founding,
    /// The term and index of an entry that the group was seen to have committed before this boot.
    pub committed: Option<(Term, u64)>,
    /// Such an entry is still being sought, and will be [told](crate::Replicas::tell_committed).
    /// The replica answers others meanwhile, but takes no part.
    pub awaits_word: bool,
}

/// What a group's commands add up to.
///
/// All of its durable state lives in the store, under the group's id, in
/// [`Space::REPLICATED`](storage::Space::REPLICATED), so a snapshot is a copy of those keys.
/// These methods may spawn tasks, but must not call [`Replicas`](crate::Replicas) themselves.
pub trait StateMachine {
    /// Replaces whatever is kept in memory with what the store holds. Called when the group opens
    /// and after each snapshot, but never on a half-installed store.
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError>;

    /// Applies a committed command without reading the store. The batch is written before any
    /// other task runs. After a crash or a snapshot, the commands since the last `save` are applied
    /// again, over a store that may already show them. So what this writes must bear repeating.
    fn apply(&mut self, command: &[u8], batch: &mut Batch);

    /// This copy goes on alone, and is older than `count` earlier forced recoveries that its order does
    /// not allow for. Called before the save that the other replicas will be filled from.
    fn note_missed_forced_recoveries(&mut self, _count: u64) {}

    /// Saves are put off until this holds, which it must again soon, unless a follower needs a snapshot.
    fn is_cheap_to_save(&self) -> bool {
        true
    }

    /// Writes all that `load` will need, as of the last command. Called about ten times a second,
    /// so state that lives for less than that seldom reaches the store at all.
    fn save(&mut self, batch: &mut Batch);

    /// Whether [`witness`](Self::witness) is to be called.
    fn is_witness(&self) -> bool {
        false
    }

    /// This follower has synced `command`, which may yet be lost. Some commands are left out.
    fn witness(&mut self, _command: &[u8], _witness: Witness) {}

    /// This replica leads, and every command of earlier terms is applied and in the store.
    fn lead(&mut self, leadership: Leadership);

    /// A handover waits until this holds, which it must again soon.
    fn is_ready_to_hand_over(&self) -> bool {
        true
    }

    /// The lead is about to be handed over, and the leadership ends when this returns. Barring a
    /// fault, all that has been proposed by then commits, and is the last before the successor's term.
    fn log_handover_state(&mut self) {}

    /// The leadership has ended. Called once after each `lead`, before any later entry is applied.
    fn follow(&mut self);
}
