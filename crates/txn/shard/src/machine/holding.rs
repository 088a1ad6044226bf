//! Which slots a shard holds, as its own log says.

use base::{ShardId, Slot, SlotRange, Timestamp};
use protocol::Child;
use serde::{Deserialize, Serialize};

use super::parcel::{Parcel, Position};
use super::sizes::Sizes;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holding {
    title: Title,
    /// Those that it has handed slots to, oldest first. With no slots, those that it must give way to.
    pub children: Vec<Child>,
    /// How much the newest of them had received.
    handed: Option<Position>,
    /// It hands nothing more to this child, or to an older one.
    pub last_child: Option<ShardId>,
    pub sizes: Sizes,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Title {
    #[default]
    Empty,
    Receiving(Position),
    Holds(SlotRange),
}

/// A command that changes what a shard holds.
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// The first command of a shard that the cluster was laid out with.
    Found(SlotRange),
    /// A parent's leader has stopped, having promised nothing above this.
    Pause(Timestamp),
    /// Like `SplitOff`, but the rows are not kept. It is found only in the logs of earlier versions.
    SplitOffOutright(Cut),
    /// Nothing will be handed to this child.
    CallOff(ShardId),
    /// A child takes in a parcel, if it is the next.
    Receive(Parcel),
    /// A child takes up its slots, if it has received exactly what was handed.
    Inherit(SlotRange, Position),
    /// A last copy gives up whatever it holds from this shard's first slot on. It had split off those
    /// slots, in entries that were lost.
    Relinquish(Child),
    /// A parent gives up the child's slots, unless that was called off, and keeps their rows for it.
    SplitOff(Cut),
    /// Every copy of this child has its rows, so the parent may drop them.
    Release(ShardId),
}

#[derive(Serialize, Deserialize)]
pub struct Cut {
    pub child: Child,
    /// How much the child has received.
    pub handed: Position,
    /// How much its rows take.
    pub bytes: u64,
}

impl Holding {
    /// The slots that it serves.
    pub fn slots(&self) -> Option<SlotRange> {
        match self.title {
            Title::Holds(slots) => Some(slots),
            Title::Empty | Title::Receiving(_) => None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.title == Title::Empty
    }

    pub fn found(&mut self, slots: SlotRange) {
        if self.is_empty() {
            self.title = Title::Holds(slots);
        }
    }
}

/// As a parent.
impl Holding {
    /// What would be left if it split off `child`, provided that it may.
    pub fn without(&self, child: &Child) -> Option<SlotRange> {
        let (SlotRange { first, last }, child_slots) = (self.slots()?, child.route.slots);
        let is_upper_part =
            first < child_slots.first && child_slots.first <= last && child_slots.last == last;
        let is_open = self.last_child < Some(child.route.shard);
        let last = Slot(child_slots.first.0.saturating_sub(1));
        (is_upper_part && is_open).then_some(SlotRange { first, last })
    }

    /// Returns the slots that are left, if it splits.
    pub fn split_off(&mut self, child: Child, handed: Position, bytes: u64) -> Option<SlotRange> {
        let kept = self.without(&child)?;
        self.title = Title::Holds(kept);
        self.close(child.route.shard);
        self.children.push(child);
        self.handed = Some(handed);
        self.sizes = (self.sizes).scaled_to(self.sizes.total_bytes().saturating_sub(bytes));
        Some(kept)
    }

    /// Returns the slots that are left, if it held any of the child's. One that has no slots yet gives
    /// them up as it inherits.
    pub fn relinquish(&mut self, mut child: Child) -> Option<SlotRange> {
        let Some(SlotRange { first, last }) = self.slots() else {
            self.children.push(child);
            return None;
        };
        let cut = child.route.slots.first;
        if cut <= first || last < cut || base::planted!("recover-with-split-off-slots") {
            return None;
        }
        child.route.slots.last = last;
        let last = Slot(cut.0 - 1);
        self.title = Title::Holds(SlotRange { first, last });
        self.children.push(child);
        self.handed = None;
        self.slots()
    }

    pub fn close(&mut self, child: ShardId) {
        self.last_child = self.last_child.max(Some(child));
    }

    /// The one child that may not know yet that it has inherited.
    pub fn newest_child(&self) -> Option<(Child, Position)> {
        self.children.last().cloned().zip(self.handed)
    }
}

/// As a child.
impl Holding {
    pub fn received(&self) -> Option<Position> {
        match self.title {
            Title::Receiving(position) => Some(position),
            Title::Empty | Title::Holds(_) => None,
        }
    }

    /// Whether a parcel that starts at `from` comes next. A later attempt replaces an earlier, and
    /// a parent begins none once it has proposed to split, unless the child has lost what was split off.
    pub fn awaits(&self, from: Position) -> bool {
        match self.title {
            Title::Empty => from.is_start(),
            Title::Receiving(at) if base::planted!("heed-an-earlier-attempt") => {
                from == at || (from.is_start() && from.attempt != at.attempt)
            }
            Title::Receiving(at) => from == at || (from.is_start() && from.attempt > at.attempt),
            Title::Holds(_) => false,
        }
    }

    pub fn receive_up_to(&mut self, position: Position) {
        self.title = Title::Receiving(position);
    }

    /// Returns the slots that it takes up, if it does so now.
    pub fn inherit(&mut self, slots: SlotRange, handed: Position) -> Option<SlotRange> {
        if self.title != Title::Receiving(handed) {
            return None;
        }
        self.title = Title::Holds(slots);
        for child in std::mem::take(&mut self.children) {
            self.relinquish(child);
        }
        self.slots()
    }
}

#[cfg(test)]
mod tests {
    use base::Term;

    use super::super::parcel::Attempt;
    use super::*;
    use protocol::Route;

    fn splits_off(parent: &mut Holding, child: u32, first: u32, last: u32) -> bool {
        let (shard, first, last) = (ShardId(child), Slot(first), Slot(last));
        let (slots, replicas) = (SlotRange { first, last }, Vec::new());
        let (route, term) = (Route { shard, slots }, Term(1));
        let handed = Position::start(Attempt { term, number: 1 });
        parent
            .split_off(Child { route, replicas }, handed, 0)
            .is_some()
    }

    #[test]
    fn a_parent_splits_off_only_its_upper_part_and_nothing_once_it_has_called_that_off() {
        let parent = &mut Holding::default();
        parent.found(SlotRange::ALL);
        assert!(!splits_off(parent, 1, 0, u32::MAX));
        assert!(!splits_off(parent, 1, 100, 200));
        parent.close(ShardId(1));
        assert!(!splits_off(parent, 1, 100, u32::MAX));
        assert!(splits_off(parent, 2, 100, u32::MAX));
        assert!(!splits_off(parent, 3, 100, u32::MAX));
        assert!(splits_off(parent, 3, 50, 99));
    }
}
