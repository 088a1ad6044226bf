//! Rolls back spilled rows, a page at a time.
//!
//! An open spill that has no participant can never commit: it was dismissed, or aborted, or it was
//! unprepared when its leader fell. Readers ignore its rows meanwhile, and writers wait for them, so
//! what is found in a frozen view still holds when it is logged. Rows that are waited for go first.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::rc::Rc;

use base::{Key, KeySpan, SlotRange, TxnId, codec};
use bytes::Bytes;
use protocol::Refusal;
use storage::{DiskError, Space};

use crate::Settings;
use crate::leader::Leader;
use crate::locks::footprint::row_cost;
use crate::locks::participant::Participant;
use crate::machine::Command;
use crate::mvcc::spills::{Restoration, Undo};
use crate::mvcc::versions::{self, RowWrite, Versions};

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

    /// Undoes all that a running transaction has spilled.
    pub async fn unspill_all(self: &Rc<Self>, spiller: &Participant) -> Result<(), Refusal> {
        let undoing = &self.under_way.undoing;
        undoing.borrow_mut().insert(spiller.txn);
        self.spawn(self.clone().undo(spiller.txn));
        let is_done = || (!undoing.borrow().contains(&spiller.txn)).then_some(());
        spiller.while_writing(is_done).await
    }

    /// Undoes whichever of these rows it has spilled. No spill of its may be on the way.
    pub async fn unspill(
        self: &Rc<Self>,
        spiller: &Rc<Participant>,
        keys: BTreeSet<Key>,
    ) -> Result<(), Refusal> {
        let (txn, mut keys) = (spiller.txn, keys.into_iter().peekable());
        while keys.peek().is_some() && !base::planted!("keep-a-spilled-row") {
            let mut page = Page::new(self.versions(), self.slots, txn, self.node.settings.clone());
            while let Some(key) = keys.next_if(|_| page.has_room()) {
                self.node.host.or_halt(page.look_up(key.as_bytes()));
            }
            if !page.rows.is_empty() {
                base::rare!("shard: a rewind undoes some spilled rows");
                let (rows, rest) = (page.rows, self.spills.borrow().open[&txn].clone());
                let command = codec::encode(&Command::Undo(Undo { txn, rows, rest }));
                let room = self.enter_lane(command.len()).await;
                let remainder = self.send_ahead(command, &room).await?;
                spiller.check_writing()?;
                self.send_to_store(spiller, remainder.into_command(), Vec::new(), Some(room));
                self.await_spill(spiller).await?;
            }
        }
        Ok(())
    }

    /// Whether a view that was frozen while `spiller` was open may have lost rows since. Once it is
    /// undone, a compaction filter takes its stamps at their word, and the view still has them.
    pub fn may_have_sifted(&self, spiller: TxnId) -> bool {
        spiller.start() < self.spills.borrow().hold_back(self.bounds.get().horizon)
    }

    async fn undo(self: Rc<Self>, txn: TxnId) {
        base::rare!("shard: spilled rows are undone");
        let spans = || self.spills.borrow().open.get(&txn).cloned();
        while let Some(spans) = spans() {
            let (frozen, group) = (self.node.store.freeze(self.group()), self.group());
            let (slots, settings) = (self.slots, self.node.settings.clone());
            let wanted = self.rows_awaited_from(txn);
            let page = self.node.host.offload(move || {
                let store = &*frozen;
                Page::new(Versions { store, group }, slots, txn, settings).fill(&wanted, spans)
            });
            let command = codec::encode(&Command::Undo(self.node.host.or_halt(page.await)));
            let room = self.enter_lane(command.len()).await;
            let Ok(remainder) = self.send_ahead(command, &room).await else {
                return;
            };
            let logged = self.leadership.propose(remainder.into_command());
            if logged.await.is_err() {
                return;
            }
            self.locks.borrow().wake_behind(txn);
        }
        self.under_way.undoing.borrow_mut().remove(&txn);
        if let Some(rewinding) = self.locks.borrow().participant(txn) {
            rewinding.changed.notify();
        }
    }

    fn rows_awaited_from(&self, txn: TxnId) -> BTreeSet<Key> {
        let locks = self.locks.borrow();
        let keys = (locks.participants()).filter_map(|it| it.waiting.row_awaited_from(txn));
        keys.collect()
    }
}

/// The search for the rows of one [`Undo`].
struct Page<'a> {
    versions: Versions<'a>,
    slots: SlotRange,
    txn: TxnId,
    settings: Settings,
    rows: Vec<Restoration>,
    bytes: usize,
}

impl<'a> Page<'a> {
    fn new(versions: Versions<'a>, slots: SlotRange, txn: TxnId, settings: Settings) -> Self {
        Self {
            versions,
            slots,
            txn,
            settings,
            rows: Vec::new(),
            bytes: 0,
        }
    }

    /// Takes the `wanted` rows, and then those at the start of the last of the spans.
    fn fill(mut self, wanted: &BTreeSet<Key>, mut rest: Vec<KeySpan>) -> Result<Undo, DiskError> {
        let (Versions { store, group }, mut taken) = (self.versions, BTreeSet::new());
        for key in wanted.iter().map(Key::as_bytes) {
            if self.has_room() {
                self.look_up(key)?;
                taken.insert(key);
            }
        }
        let KeySpan { start, end } = rest.pop().expect("an open spill has a span");
        let (mut examined, mut passed_bytes, mut result) = (0, 0, Ok(()));
        let mut visit = |key: &[u8], stored: &[u8]| {
            let has_passed_enough =
                examined >= self.settings.page_rows || passed_bytes >= versions::MAX_PASSED_BYTES;
            if has_passed_enough || !self.has_room() || result.is_err() {
                base::rare!("shard: an undoing takes more than one page");
                let (start, end) = (key.to_vec(), end.clone());
                rest.push(KeySpan { start, end });
                return ControlFlow::Break(());
            }
            examined += 1;
            passed_bytes += key.len() + stored.len();
            if !taken.contains(key) {
                result = self.take(key, stored);
            }
            ControlFlow::Continue(())
        };
        store.scan(group, Space::Latest, &start, Some(&end), &mut visit)?;
        let (txn, rows) = (self.txn, self.rows);
        result.map(|()| Undo { txn, rows, rest })
    }

    fn look_up(&mut self, key: &[u8]) -> Result<(), DiskError> {
        let Versions { store, group } = self.versions;
        let stored = store.get(group, Space::Latest, key)?;
        stored.map_or(Ok(()), |stored| self.take(key, &stored))
    }

    fn has_room(&self) -> bool {
        self.bytes < self.settings.spill_bytes
    }

    /// Adds a row, if its stored version is the transaction's and it has not been split off.
    fn take(&mut self, key: &[u8], stored: &[u8]) -> Result<(), DiskError> {
        let (stamp, row) = versions::split(stored)?;
        let is_held = || Key::slot_in(key).is_some_and(|slot| self.slots.contains(slot));
        if stamp == self.txn.start() && is_held() {
            let replaces = self.versions.replaced_at(key, stamp)?;
            let (key, row) = (versions::key(key)?, row.map(Bytes::copy_from_slice));
            let write = RowWrite { row, replaces };
            self.bytes += row_cost(&key, &write);
            self.rows.push(Restoration {
                growth_bytes: -write.growth_bytes(&key),
                old: (write.replaces).filter(|_| !base::planted!("undo-by-deleting")),
                key,
            });
        }
        Ok(())
    }
}
