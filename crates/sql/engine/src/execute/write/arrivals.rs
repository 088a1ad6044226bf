//! The rows and entries that must wait to take their new keys until all others have left their old ones.

use planner::{Batch, PackedBatch, Packer};
use resources::spill::{ListReader, SpillList};
use types::SqlError;

use crate::execute::Context;

/// Full batches, in no order. Once their statement keeps much, further ones go to disk.
#[derive(Default)]
pub(super) struct Arrivals {
    held: Vec<Batch>,
    spilled: Option<Box<Spilled>>,
}

#[derive(Default)]
struct Spilled {
    packer: Packer,
    list: SpillList<PackedBatch>,
    /// Takes over from the list when the first batch is taken out.
    reader: Option<ListReader<PackedBatch>>,
}

impl Arrivals {
    pub(super) fn is_empty(&self) -> bool {
        self.held.is_empty() && self.spilled.is_none()
    }

    pub(super) async fn push(&mut self, cx: &Context<'_>, batch: Batch) -> Result<(), SqlError> {
        let bytes = batch.size_bytes();
        if !cx.retains_much() {
            self.held.push(batch);
            return cx.retain(bytes);
        }
        let spilled = self.spilled.get_or_insert_default();
        assert!(spilled.reader.is_none(), "all arrive together");
        let packed = spilled.packer.pack(batch);
        spilled.list.push(cx.budget(), packed, bytes).await
    }

    pub(super) async fn pop(&mut self, cx: &Context<'_>) -> Result<Option<Batch>, SqlError> {
        if let Some(Spilled {
            packer,
            list,
            reader,
        }) = self.spilled.as_deref_mut()
        {
            let reader = reader.get_or_insert_with(|| std::mem::take(list).into_reader());
            if let Some(packed) = reader.next(&cx.executor.spill).await? {
                return Ok(Some(packer.unpack(packed)));
            }
            self.spilled = None;
        }
        Ok(self.held.pop())
    }
}
