//! Reads the rows of a large write in one pass, off the node's thread, before they are locked.
//!
//! Looking each up is half of what a COPY costs a leader. A row changes only while it is locked, spilled
//! or loaded. So a preview holds until there is a release or a load among the rows still to come, and it
//! stops at a spilled row. Whatever it does not cover is looked up as usual.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::rc::Rc;

use base::{Key, KeySpan, TxnId};
use bytes::Bytes;
use protocol::Change;
use storage::{DiskError, Space};

use super::Leader;
use crate::locks::ReleaseWatcher;
use crate::mvcc::versions::{MAX_PASSED_BYTES, Version, Versions};

/// The pass ends once it has met this many rows for each that is wanted.
const MAX_ROWS_FOR_EACH: usize = 4;

#[derive(Default)]
pub struct Preview {
    /// The newest version, if any, of each of the request's first rows.
    latest: Vec<Option<Version>>,
    watch: Option<Rc<Watch>>,
}

/// Learns from the locks whether a preview still holds.
struct Watch {
    keys: Vec<Key>,
    next: Cell<usize>,
    is_stale: Cell<bool>,
}

impl ReleaseWatcher for Watch {
    fn note_release(&self, key: &Key) {
        if let [first, ..] = &self.keys[self.next.get()..]
            && first <= key
            && self.keys.last().is_some_and(|last| key <= last)
            && !base::planted!("trust-a-stale-preview")
        {
            base::rare!("shard: a preview goes stale");
            self.is_stale.set(true);
        }
    }

    fn note_load(&self, span: &KeySpan) {
        let mut to_come = self.keys[self.next.get()..].iter();
        if to_come.any(|key| span.contains(key.as_bytes()))
            && !base::planted!("preview-past-a-load")
        {
            self.is_stale.set(true);
        }
    }
}

impl Preview {
    /// How many of the request's first rows it can tell of.
    pub fn rows(&self) -> usize {
        let holds = self.watch.as_ref().is_some_and(|it| !it.is_stale.get());
        if holds { self.latest.len() } else { 0 }
    }

    /// The newest version of the row at this place in the request, if the preview can tell.
    pub fn take(&mut self, place: usize) -> Option<Option<Version>> {
        let watch = self.watch.as_ref().filter(|watch| !watch.is_stale.get())?;
        watch.next.set(place + 1);
        self.latest.get_mut(place).map(Option::take)
    }
}

impl Leader {
    /// Covers nothing unless the changes are many, and in the order of their keys.
    pub async fn preview(&self, changes: &[(Key, Change)]) -> Preview {
        let settings = &self.node.settings;
        if changes.len() < settings.preview_rows || !changes.is_sorted_by(|a, b| a.0 < b.0) {
            return Preview::default();
        }
        let keys: Vec<_> = changes.iter().map(|(key, _)| key.clone()).collect();
        let watch = Rc::new(Watch {
            keys: keys.clone(),
            next: Cell::default(),
            is_stale: Cell::default(),
        });
        self.locks.borrow_mut().watch(watch.clone());
        let (frozen, group) = (self.node.store.freeze(self.group()), self.group());
        let spillers: Vec<_> = self.spills.borrow().open().collect();
        let (max_bytes, oldest_spiller) = (settings.spill_bytes, spillers.first().copied());
        let latest = self.node.host.offload(move || {
            let store = &*frozen;
            read(Versions { store, group }, &keys, &spillers, max_bytes)
        });
        let latest = self.node.host.or_halt(latest.await);
        let is_whole = !oldest_spiller.is_some_and(|txn| self.may_have_sifted(txn));
        let watch = is_whole.then_some(watch);
        Preview { latest, watch }
    }
}

fn read(
    Versions { store, group }: Versions<'_>,
    keys: &[Key],
    spillers: &[TxnId],
    max_bytes: usize,
) -> Result<Vec<Option<Version>>, DiskError> {
    let end = [keys[keys.len() - 1].as_bytes(), &[0]].concat();
    let (mut found, mut bytes, mut met) = (Vec::with_capacity(keys.len()), 0, 0);
    let (mut is_whole, mut passed_bytes) = (true, 0);
    let mut visit = |key: &[u8], stored: &[u8]| {
        while keys[found.len()].as_bytes() < key {
            found.push(None);
        }
        met += 1;
        is_whole = met <= MAX_ROWS_FOR_EACH * keys.len()
            && bytes < max_bytes
            && passed_bytes < MAX_PASSED_BYTES;
        passed_bytes += key.len() + stored.len();
        if is_whole && keys[found.len()].as_bytes() == key {
            // One that is damaged is left for the lookup to report.
            let version = Version::decode(Bytes::copy_from_slice(stored)).ok();
            let version = version.filter(|it| !spillers.contains(&TxnId(it.committed)));
            is_whole = version.is_some();
            found.extend(version.map(Some));
            bytes += stored.len();
        }
        match is_whole {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    };
    store.scan(
        group,
        Space::Latest,
        keys[0].as_bytes(),
        Some(&end),
        &mut visit,
    )?;
    if is_whole {
        found.resize(keys.len(), None);
    }
    Ok(found)
}
