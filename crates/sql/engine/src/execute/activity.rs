//! Counts what each node of a plan does, while EXPLAIN ANALYZE runs it.

use std::cell::RefCell;
use std::collections::BTreeSet;

use base::{HashMap, ShardId, Slot};

use super::Context;

/// What each node has done, by its identity.
#[derive(Default)]
pub struct Activities(pub RefCell<HashMap<usize, Activity>>);

#[derive(Clone, Default)]
pub struct Activity {
    pub loops: usize,
    pub rows: usize,
    pub shards: BTreeSet<ShardId>,
}

impl Context<'_> {
    /// Has no effect, unless the statement is being analysed.
    pub(super) fn note_activity(&self, node: usize, note: impl FnOnce(&mut Activity)) {
        if let Some(Activities(all)) = self.run.kept.activities.as_deref() {
            note(all.borrow_mut().entry(node).or_default());
        }
    }

    /// Notes that a node asks the shards that hold these slots. `None` stands for all slots.
    pub(super) fn note_shards(&self, node: usize, slots: impl Iterator<Item = Option<Slot>>) {
        let shards =
            slots.flat_map(|slot| self.run.reader.iter().flat_map(move |it| it.shards(slot)));
        self.note_activity(node, |activity| activity.shards.extend(shards));
    }
}
