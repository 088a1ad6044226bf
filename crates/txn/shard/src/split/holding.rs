//! Which slots a shard holds, as its own log says.

use base::{ShardId, Slot, SlotRange, Timestamp};
use protocol::Heir;
use serde::{Deserialize, Serialize};

use super::Sizes;
use super::parcel::{Parcel, Position};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holding {
    title: Title,
    /// Those that it has ceded slots to, oldest first. With no slots, those that it must give way to.
    pub heirs: Vec<Heir>,
    /// How much the newest of them had received.
    handed: Option<Position>,
    /// It cedes nothing more to this heir, or to an older one.
    pub last_heir: Option<ShardId>,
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
    /// A source's leader has stopped, having promised nothing above this.
    Pause(Timestamp),
    /// Like `Cede`, but the rows are not kept. It is found only in the logs of earlier versions.
    CedeOutright(Cut),
    /// Nothing will be ceded to this heir.
    CallOff(ShardId),
    /// An heir takes in a parcel, if it is the next.
    Receive(Parcel),
    /// An heir takes up its slots, if it has received exactly what was handed.
    Inherit(SlotRange, Position),
    /// A last copy gives up whatever it holds from this shard's first slot on. It had ceded those
    /// slots, in entries that were lost.
    Relinquish(Heir),
    /// A source gives up the heir's slots, unless that was called off, and keeps their rows for it.
    Cede(Cut),
    /// Every copy of this heir has its rows, so the source may drop them.
    Release(ShardId),
}

#[derive(Serialize, Deserialize)]
pub struct Cut {
    pub heir: Heir,
    /// How much the heir has received.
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

/// As a source.
impl Holding {
    /// What would be left if it ceded to `heir`, provided that it may.
    pub fn without(&self, heir: &Heir) -> Option<SlotRange> {
        let (SlotRange { first, last }, ceded) = (self.slots()?, heir.route.slots);
        let is_upper_part = first < ceded.first && ceded.first <= last && ceded.last == last;
        let is_open = self.last_heir < Some(heir.route.shard);
        let last = Slot(ceded.first.0.saturating_sub(1));
        (is_upper_part && is_open).then_some(SlotRange { first, last })
    }

    /// Returns the slots that are left, if it cedes.
    pub fn cede(&mut self, heir: Heir, handed: Position, bytes: u64) -> Option<SlotRange> {
        let kept = self.without(&heir)?;
        self.title = Title::Holds(kept);
        self.close(heir.route.shard);
        self.heirs.push(heir);
        self.handed = Some(handed);
        self.sizes = (self.sizes).scaled_to(self.sizes.total_bytes().saturating_sub(bytes));
        Some(kept)
    }

    /// Returns the slots that are left, if it held any of the heir's. One that has no slots yet gives
    /// them up as it inherits.
    pub fn relinquish(&mut self, mut heir: Heir) -> Option<SlotRange> {
        let Some(SlotRange { first, last }) = self.slots() else {
            self.heirs.push(heir);
            return None;
        };
        let cut = heir.route.slots.first;
        if cut <= first || last < cut || base::planted!("salvage-with-ceded-slots") {
            return None;
        }
        heir.route.slots.last = last;
        let last = Slot(cut.0 - 1);
        self.title = Title::Holds(SlotRange { first, last });
        self.heirs.push(heir);
        self.handed = None;
        self.slots()
    }

    pub fn close(&mut self, heir: ShardId) {
        self.last_heir = self.last_heir.max(Some(heir));
    }

    /// The one heir that may not know yet that it has inherited.
    pub fn newest_heir(&self) -> Option<(Heir, Position)> {
        self.heirs.last().cloned().zip(self.handed)
    }
}

/// As an heir.
impl Holding {
    pub fn received(&self) -> Option<Position> {
        match self.title {
            Title::Receiving(position) => Some(position),
            Title::Empty | Title::Holds(_) => None,
        }
    }

    /// Whether a parcel that starts at `from` comes next. A later attempt replaces an earlier, and
    /// a source begins none once it has proposed to cede, unless the heir has lost what was ceded.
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
        for heir in std::mem::take(&mut self.heirs) {
            self.relinquish(heir);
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

    fn cedes(source: &mut Holding, heir: u32, first: u32, last: u32) -> bool {
        let (shard, first, last) = (ShardId(heir), Slot(first), Slot(last));
        let (slots, replicas) = (SlotRange { first, last }, Vec::new());
        let (route, term) = (Route { shard, slots }, Term(1));
        let handed = Position::start(Attempt { term, number: 1 });
        source.cede(Heir { route, replicas }, handed, 0).is_some()
    }

    #[test]
    fn a_source_cedes_only_its_upper_part_and_nothing_once_it_has_called_that_off() {
        let source = &mut Holding::default();
        source.found(SlotRange::ALL);
        assert!(!cedes(source, 1, 0, u32::MAX));
        assert!(!cedes(source, 1, 100, 200));
        source.close(ShardId(1));
        assert!(!cedes(source, 1, 100, u32::MAX));
        assert!(cedes(source, 2, 100, u32::MAX));
        assert!(!cedes(source, 3, 100, u32::MAX));
        assert!(cedes(source, 3, 50, 99));
    }
}
