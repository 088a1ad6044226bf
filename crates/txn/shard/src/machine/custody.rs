//! What a source keeps for an heir, apart from the rows, until every copy of the heir has them.
//!
//! ```text
//! CUSTODY ++ heir              ->  a [`Custody`]
//! KEPT_ITEM ++ heir ++ number  ->  an [`Item`] that the heir was sent at the cut
//! ```
//!
//! Both are written as the cession is applied, and not at the next save.

use base::codec::{self, Malformed};
use base::{ShardId, SlotRange};
use protocol::Heir;
use serde::{Deserialize, Serialize};
use storage::{Batch, Space};

use super::{CUSTODY, KEPT_ITEM, Replicated};
use crate::split::{Cut, Item, Position};

#[derive(Clone, Serialize, Deserialize)]
pub struct Custody {
    pub heir: Heir,
    pub handed: Position,
    items: u32,
}

impl Replicated {
    /// Notes what `cut` hands to its heir. It must not have been ceded yet.
    pub(super) fn take_custody(&mut self, cut: &Cut, batch: &mut Batch) -> Result<(), Malformed> {
        let (heir, handed) = (cut.heir.clone(), cut.handed);
        let id = heir.route.shard;
        // The store may already show this command, and later ones that have changed the spills.
        if self.custody.get(&id).is_some_and(|it| it.handed == handed) {
            return Ok(());
        }
        self.end_custody(id, batch);
        let mut items = 0;
        let mut keep = |item: &Item<'_>| {
            let key = item_key(id, items);
            batch.put(self.group, Space::State, &[&key], &[&codec::encode(item)]);
            items += 1;
        };
        for (key, record) in self.spills.borrow().records() {
            keep(&Item::Put(Space::State, &key, &record));
        }
        self.estate_for(heir.route.slots, cut.bytes, keep)?;
        let custody = Custody {
            heir,
            handed,
            items,
        };
        let (key, value) = (codec::encode(&id), codec::encode(&custody));
        batch.put(self.group, Space::State, &[&[CUSTODY], &key], &[&value]);
        self.custody.insert(id, custody);
        Ok(())
    }

    pub(super) fn end_custody(&mut self, heir: ShardId, batch: &mut Batch) {
        let Some(custody) = self.custody.remove(&heir) else {
            return;
        };
        for number in 0..custody.items {
            batch.delete(self.group, Space::State, &[&item_key(heir, number)]);
        }
        let id = codec::encode(&heir);
        batch.delete(self.group, Space::State, &[&[CUSTODY], &id]);
        self.is_sieve_stale = true;
    }

    /// The heirs whose rows it keeps. A store that is ahead of its log may name one too early.
    pub fn wards(&self) -> impl Iterator<Item = &Custody> {
        let has_ceded = |to: SlotRange| self.holding.slots().is_some_and(|it| it.last < to.first);
        (self.custody.values()).filter(move |it| has_ceded(it.heir.route.slots))
    }
}

/// For which heir a key of `Space::State` holds an item, if it holds one.
pub fn item_kept_for(key: &[u8]) -> Option<ShardId> {
    let (heir, _) = key.strip_prefix(&[KEPT_ITEM])?.split_first_chunk()?;
    Some(ShardId(u32::from_be_bytes(*heir)))
}

fn item_key(heir: ShardId, number: u32) -> Vec<u8> {
    [
        &[KEPT_ITEM][..],
        &heir.0.to_be_bytes(),
        &number.to_be_bytes(),
    ]
    .concat()
}
