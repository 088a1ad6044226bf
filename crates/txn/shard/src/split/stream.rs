//! The stored keys that a child is owed: pages of the store, and a backlog of what is written since.
//!
//! Each page is read as of its own instant, so no old view of the store is pinned. It is sent before
//! every change that is still waiting, older or newer. So the last that the child hears of a key is
//! its last change, or else a page that nothing has overtaken.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use base::{GroupId, ShardId, SlotRange};
use protocol::Route;
use storage::{Change, DiskError, Space, View};

use crate::Settings;
use crate::locks::{self, undo_log};
use crate::machine::parcel::Item;
use crate::machine::{self, decisions};
use crate::mvcc::{spills, versions};

/// One parcel is on its way at a time, so this bounds the rate of writes that a copy keeps up with.
const MAX_LOTS_IN_PARCEL: usize = 8;

/// Whether the child of `slots` needs a key. Fingerprints, lots of undo records, the records of spills
/// and the decisions of homes name no slot, so both halves keep them all. The rest of `Space::State` is
/// handed on from memory, at the cut.
fn is_owed(slots: SlotRange, space: Space, key: &[u8]) -> bool {
    match versions::slot_of(space, key) {
        Some(slot) => slots.contains(slot),
        None if spills::record_of(key).is_some() => true,
        None if locks::fingerprint_of(key).is_some() => true,
        None if undo_log::owner_of_records(key).is_some() => true,
        None => decisions::decision_of(key).is_some(),
    }
}

/// What is waiting to be sent, in lots of about a page.
pub struct Backlog {
    slots: SlotRange,
    lots: VecDeque<Vec<u8>>,
    lot_bytes: usize,
    bytes: usize,
    max_bytes: usize,
    has_overflowed: bool,
}

/// The child took in writes more slowly than the parent made them, for too long.
pub struct Overflowed;

impl Backlog {
    pub fn new(slots: SlotRange, settings: &Settings) -> Self {
        Self {
            slots,
            lots: VecDeque::new(),
            lot_bytes: settings.lot_bytes,
            bytes: 0,
            max_bytes: settings.max_backlog_bytes,
            has_overflowed: false,
        }
    }

    /// Notes a change that the parent has made to its store.
    pub fn note(&mut self, space: Space, change: Change<'_>) {
        let (key, item) = match change {
            Change::Put { key, value } => (key, Item::Put(space, key, value)),
            Change::Delete { key } => (key, Item::Delete(space, key)),
            Change::Clear => unreachable!("a shard that holds slots clears nothing"),
        };
        self.has_overflowed |= self.bytes > self.max_bytes;
        if is_owed(self.slots, space, key)
            && !self.has_overflowed
            && !base::planted!("miss-writes-during-a-copy")
        {
            self.push(&item);
        }
    }

    pub fn push(&mut self, item: &Item<'_>) {
        if (self.lots.back()).is_none_or(|lot| lot.len() >= self.lot_bytes) {
            self.lots.push_back(Vec::new());
        }
        let lot = self.lots.back_mut().expect("there is a lot with room");
        let before = lot.len();
        item.append_to(lot);
        self.bytes += lot.len() - before;
    }

    /// How many are waiting. The newest may have room.
    pub fn lots(&self) -> usize {
        self.lots.len()
    }

    /// Whether it would fill half of a parcel, or is halfway to overflowing.
    pub fn is_long(&self) -> bool {
        2 * self.bytes > self.max_bytes.min(MAX_LOTS_IN_PARCEL * self.lot_bytes)
    }

    /// Moves the oldest lots to the end of a parcel's `items`.
    pub fn pack(&mut self, items: &mut Vec<u8>) -> Result<(), Overflowed> {
        if self.has_overflowed {
            return Err(Overflowed);
        }
        while items.len() < MAX_LOTS_IN_PARCEL * self.lot_bytes
            && let Some(lot) = self.lots.pop_front()
        {
            self.bytes -= lot.len();
            items.extend(lot);
        }
        Ok(())
    }
}

/// A walk through a parent's store.
pub struct Pages {
    pub group: GroupId,
    held: SlotRange,
    child_slots: SlotRange,
    /// The child that the rows have been kept for, if they were split off earlier.
    retained_for: Option<ShardId>,
    page_bytes: usize,
    /// Those that it has yet to finish, and its next key in the first.
    spaces: &'static [Space],
    next: Vec<u8>,
    /// Of the newest versions that it has passed.
    held_bytes: u64,
    child_bytes: u64,
}

impl Pages {
    pub fn new(
        group: GroupId,
        held: SlotRange,
        child_slots: SlotRange,
        settings: &Settings,
    ) -> Self {
        Self {
            group,
            held,
            child_slots,
            retained_for: None,
            // About half of what is read is sent.
            page_bytes: 2 * settings.lot_bytes,
            spaces: &Space::REPLICATED,
            next: Vec::new(),
            held_bytes: 0,
            child_bytes: 0,
        }
    }

    /// A walk through what has been kept of `child`'s since the cut.
    pub fn kept_for(child: Route, group: GroupId, settings: &Settings) -> Self {
        Self {
            retained_for: Some(child.shard),
            ..Self::new(group, child.slots, child.slots, settings)
        }
    }

    pub fn is_over(&self) -> bool {
        self.spaces.is_empty()
    }

    /// The items of the next page.
    pub fn read(&mut self, store: &dyn View) -> Result<Vec<u8>, DiskError> {
        let (group, space, start) = (self.group, self.spaces[0], std::mem::take(&mut self.next));
        let (mut items, mut read_bytes) = (Vec::new(), 0);
        store.scan(group, space, &start, None, &mut |key, value| {
            if read_bytes >= self.page_bytes {
                self.next = key.to_vec();
                return ControlFlow::Break(());
            }
            read_bytes += key.len() + value.len();
            self.weigh(space, key, value);
            let retained_for = self.retained_for.filter(|_| space == Space::State);
            match retained_for {
                Some(_) if machine::item_kept_for(key) == retained_for => {
                    items.extend_from_slice(value)
                }
                // These have changed since the cut.
                Some(_) if spills::record_of(key).is_some() => {}
                _ if !is_owed(self.child_slots, space, key) => {}
                _ => Item::Put(space, key, value).append_to(&mut items),
            }
            ControlFlow::Continue(())
        })?;
        if self.next.is_empty() {
            self.spaces = &self.spaces[1..];
        }
        Ok(items)
    }

    /// The child's share of a shard of `bytes`, going by what was passed.
    pub fn share_of(&self, bytes: u64) -> u64 {
        (bytes as f64 * self.child_bytes as f64 / self.held_bytes.max(1) as f64) as u64
    }

    fn weigh(&mut self, space: Space, key: &[u8], value: &[u8]) {
        if let (Space::Latest, Some(slot)) = (space, versions::slot_of(space, key)) {
            let bytes = (key.len() + value.len()) as u64;
            self.held_bytes += bytes * u64::from(self.held.contains(slot));
            self.child_bytes += bytes * u64::from(self.child_slots.contains(slot));
        }
    }
}
