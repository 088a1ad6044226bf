//! What a parent keeps for a child, apart from the rows, until every copy of the child has them.
//!
//! ```text
//! RETAINED_ROWS ++ child        ->  a [`RetainedRows`]
//! KEPT_ITEM ++ child ++ number  ->  an [`Item`] that the child was sent at the cut
//! ```
//!
//! Both are written as the split is applied, and not at the next save.

use base::codec::{self, Malformed};
use base::{ShardId, SlotRange};
use protocol::Child;
use serde::{Deserialize, Serialize};
use storage::{Batch, Space};

use super::Replicated;
use super::holding::Cut;
use super::parcel::{Item, Position};
use crate::mvcc::prefixes::{KEPT_ITEM, RETAINED_ROWS};

#[derive(Clone, Serialize, Deserialize)]
pub struct RetainedRows {
    pub child: Child,
    pub handed: Position,
    items: u32,
}

impl Replicated {
    /// Notes what `cut` hands to its child. It must not have been split off yet.
    pub(super) fn retain_rows(&mut self, cut: &Cut, batch: &mut Batch) -> Result<(), Malformed> {
        let (child, handed) = (cut.child.clone(), cut.handed);
        let id = child.route.shard;
        // The store may already show this command, and later ones that have changed the spills.
        if self
            .retained_rows
            .get(&id)
            .is_some_and(|it| it.handed == handed)
        {
            return Ok(());
        }
        self.release_retained_rows(id, batch);
        let mut items = 0;
        let mut keep = |item: &Item<'_>| {
            let key = item_key(id, items);
            batch.put(self.group, Space::State, &[&key], &[&codec::encode(item)]);
            items += 1;
        };
        for (key, record) in self.spills.borrow().records() {
            keep(&Item::Put(Space::State, &key, &record));
        }
        self.split_state_for(child.route.slots, cut.bytes, keep)?;
        let retained_rows = RetainedRows {
            child,
            handed,
            items,
        };
        let (key, value) = (codec::encode(&id), codec::encode(&retained_rows));
        batch.put(
            self.group,
            Space::State,
            &[&[RETAINED_ROWS], &key],
            &[&value],
        );
        self.retained_rows.insert(id, retained_rows);
        Ok(())
    }

    pub(super) fn release_retained_rows(&mut self, child: ShardId, batch: &mut Batch) {
        let Some(retained_rows) = self.retained_rows.remove(&child) else {
            return;
        };
        for number in 0..retained_rows.items {
            batch.delete(self.group, Space::State, &[&item_key(child, number)]);
        }
        let id = codec::encode(&child);
        batch.delete(self.group, Space::State, &[&[RETAINED_ROWS], &id]);
        self.is_compaction_filter_stale = true;
    }

    /// The children whose rows it keeps. A store that is ahead of its log may name one too early.
    pub fn retained_for(&self) -> impl Iterator<Item = &RetainedRows> {
        let has_split_off =
            |to: SlotRange| self.holding.slots().is_some_and(|it| it.last < to.first);
        (self.retained_rows.values()).filter(move |it| has_split_off(it.child.route.slots))
    }
}

/// For which child a key of `Space::State` holds an item, if it holds one.
pub fn item_kept_for(key: &[u8]) -> Option<ShardId> {
    let (child, _) = key.strip_prefix(&[KEPT_ITEM])?.split_first_chunk()?;
    Some(ShardId(u32::from_be_bytes(*child)))
}

fn item_key(child: ShardId, number: u32) -> Vec<u8> {
    [
        &[KEPT_ITEM][..],
        &child.0.to_be_bytes(),
        &number.to_be_bytes(),
    ]
    .concat()
}
