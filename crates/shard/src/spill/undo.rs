//! Rolls back spilled rows, a page at a time.
//!
//! An open spill that has no participant can never commit: it was dismissed, or aborted, or it was
//! unprepared when its leader fell. Readers ignore its rows meanwhile, and writers wait for them, so
//! what is found in a frozen view still holds when it is logged.

use std::ops::ControlFlow;
use std::rc::Rc;

use base::{GroupId, Key, KeySpan, SlotRange, TableId, TxnId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space};

use super::{Record, Spills, record_key};
use crate::Settings;
use crate::footprint::row_cost;
use crate::leader::Leader;
use crate::machine::Command;
use crate::versions::{self, RowWrite, Version, Versions};

#[derive(Serialize, Deserialize)]
pub struct Undo {
    txn: TxnId,
    /// Each with the version that it goes back to.
    rows: Vec<(Key, Option<Version>)>,
    pub table: TableId,
    pub growth_bytes: i64,
    /// Where the rest of its rows are.
    rest: Vec<KeySpan>,
}

impl Spills {
    pub fn undo(&mut self, group: GroupId, undo: Undo, batch: &mut Batch) {
        let (txn, rest) = (undo.txn, undo.rest);
        for (key, old) in undo.rows {
            versions::take_back(group, &key, txn.start(), old, batch);
        }
        if rest.is_empty() {
            self.open.remove(&txn);
            batch.delete(group, Space::State, &[&record_key(txn)]);
        } else {
            self.set(group, txn, Record::Open(rest), batch);
        }
    }
}

impl Leader {
    /// Starts to undo each spill that nobody can commit any more.
    pub fn undo_orphans(self: &Rc<Self>) {
        for txn in self.spills.borrow().open() {
            if self.locks.borrow().participant(txn).is_none()
                && !self.is_spilling(txn)
                && self.under_way.undoing.borrow_mut().insert(txn)
            {
                self.spawn(self.clone().undo(txn));
            }
        }
    }

    async fn undo(self: Rc<Self>, txn: TxnId) {
        base::rare!("shard: spilled rows are undone");
        let spans = || self.spills.borrow().open.get(&txn).cloned();
        while let Some(spans) = spans() {
            let (frozen, group) = (self.node.store.freeze(), self.group());
            let (slots, settings) = (self.slots, self.node.settings.clone());
            let page = self.node.host.offload(move || {
                let store = &*frozen;
                next_page(Versions { store, group }, slots, txn, spans, &settings)
            });
            let undo = self.node.host.or_halt(page.await);
            if self.log(&Command::Undo(undo)).await.is_err() {
                return;
            }
            self.wake_behind(txn);
        }
        self.under_way.undoing.borrow_mut().remove(&txn);
    }
}

/// Looks through the start of the last of the spans.
fn next_page(
    versions: Versions<'_>,
    slots: SlotRange,
    txn: TxnId,
    mut rest: Vec<KeySpan>,
    settings: &Settings,
) -> Result<Undo, DiskError> {
    let span = rest.pop().expect("an open spill has a span");
    let (mut rows, mut growth_bytes) = (Vec::new(), 0);
    let (mut examined, mut bytes, mut failure) = (0, 0, None);
    let mut examine = |key: &[u8], stored: &[u8]| {
        if examined >= settings.page_rows || bytes >= settings.spill_bytes {
            base::rare!("shard: an undoing takes more than one page");
            let (start, end) = (key.to_vec(), span.end.clone());
            rest.push(KeySpan { start, end });
            return Ok(ControlFlow::Break(()));
        }
        examined += 1;
        let (stamp, row) = versions::split(stored)?;
        if stamp == txn.start() && Key::slot_in(key).is_some_and(|slot| slots.contains(slot)) {
            let replaces = versions.replaced_at(key, stamp)?;
            let (key, row) = (versions::key(key)?, row.map(Bytes::copy_from_slice));
            let write = RowWrite { row, replaces };
            bytes += row_cost(&key, &write);
            growth_bytes -= write.growth_bytes(&key);
            let old = (write.replaces).filter(|_| !base::planted!("undo-by-deleting"));
            rows.push((key, old));
        }
        Ok(ControlFlow::Continue(()))
    };
    let mut visit = |key: &[u8], stored: &[u8]| {
        examine(key, stored).unwrap_or_else(|error| {
            failure = Some(error);
            ControlFlow::Break(())
        })
    };
    let Versions { store, group } = versions;
    store.scan(
        group,
        Space::Latest,
        &span.start,
        Some(&span.end),
        &mut visit,
    )?;
    let undo = Undo {
        txn,
        rows,
        table: versions::key(&span.start)?.table(),
        growth_bytes,
        rest,
    };
    failure.map_or(Ok(undo), Err)
}
