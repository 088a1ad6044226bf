//! Copies out one page of stored rows for a backup, off the node's thread.
//!
//! The store and the locks are captured in one instant, as for a scan. But a row that the store alone
//! cannot answer for is only named, and the caller reads it in the ordinary way.

use std::ops::ControlFlow::{Break, Continue};
use std::rc::Rc;

use base::codec::{self, Raw};
use base::{GroupId, Key, KeySpan, SlotRange, TxnId};
use protocol::{Caller, Export, Exported, Refusal};
use storage::{DiskError, Space, View};

use super::scan::ROWS_IN_A_LOOKUP;
use crate::Settings;
use crate::leader::Leader;
use crate::mvcc::versions::{self, Versions};
use crate::mvcc::visibility::Visibility;

pub async fn export(leader: Rc<Leader>, request: Export) -> Result<Exported, Refusal> {
    let Export { snapshot, mut span } = request;
    let (txn, progress) = (TxnId(snapshot), None);
    let caller = Caller {
        txn,
        snapshot,
        progress,
    };
    leader.admit(caller).await?;
    let (locked, cut) = locked_keys(&leader, caller, &span);
    span.end = cut.clone().unwrap_or(span.end);
    let (node, oldest_spiller) = (&leader.node, leader.spills.borrow().open().next());
    let capture = Capture {
        store: node.store.freeze(leader.group()),
        group: leader.group(),
        slots: leader.slots,
        visibility: leader.visibility(caller),
        settings: node.settings.clone(),
        span,
        locked,
        cut,
    };
    let page = node
        .host
        .or_halt(node.host.offload(|| capture.read()).await);
    // The compaction filter has gone on meanwhile, in the frozen view too.
    leader.check_horizon(snapshot)?;
    if oldest_spiller.is_some_and(|txn| leader.may_have_sifted(txn)) {
        return Err(Refusal::AskAgain);
    }
    Ok(page)
}

/// The keys whose locks the snapshot must heed, in order, and where the page ends if there are many.
fn locked_keys(leader: &Leader, caller: Caller, span: &KeySpan) -> (Vec<Key>, Option<Vec<u8>>) {
    let (mut keys, mut bytes, settings) = (Vec::new(), 0, &leader.node.settings);
    if span.is_empty() || base::planted!("back-up-only-what-is-stored") {
        return (keys, None);
    }
    for (passed, (key, lock)) in leader.locks.borrow().within(span).enumerate() {
        if passed >= settings.page_locks || bytes > settings.page_bytes {
            return (keys, Some(key.as_bytes().to_vec()));
        }
        if lock.as_seen_by(caller).is_some() {
            bytes += key.as_bytes().len();
            keys.push(key.clone());
        }
    }
    (keys, None)
}

/// All that a page is read from, as of one instant.
struct Capture {
    store: Box<dyn View + Send + Sync>,
    group: GroupId,
    slots: SlotRange,
    visibility: Visibility,
    settings: Settings,
    span: KeySpan,
    locked: Vec<Key>,
    cut: Option<Vec<u8>>,
}

#[derive(Default)]
struct Page {
    rows: Vec<u8>,
    unsettled: Vec<Key>,
    unsettled_bytes: usize,
    examined: usize,
    /// The size of the newest versions that it has read, though it may have left them out.
    passed_bytes: usize,
}

impl Capture {
    fn read(self) -> Result<Exported, DiskError> {
        let (mut page, mut next, mut outcome) = (Page::default(), None, Ok(()));
        let mut visit = |key: &[u8], stored: &[u8]| {
            let bytes = page.rows.len() + page.unsettled_bytes;
            if page.examined >= self.settings.page_rows
                || bytes > self.settings.page_bytes
                || page.passed_bytes >= versions::MAX_PASSED_BYTES
            {
                next = Some(key.to_vec());
                return Break(());
            }
            outcome = self.add(key, stored, &mut page);
            if outcome.is_ok() {
                Continue(())
            } else {
                Break(())
            }
        };
        let KeySpan { start, end } = &self.span;
        if !self.span.is_empty() {
            (self.store).scan(self.group, Space::Latest, start, Some(end), &mut visit)?;
        }
        outcome?;
        let is_passed = |key: &Key| next.as_ref().is_none_or(|next| key.as_bytes() < &next[..]);
        page.unsettled
            .extend(self.locked.into_iter().take_while(is_passed));
        Ok(Exported {
            rows: page.rows.into(),
            unsettled: page.unsettled,
            next: next.or(self.cut),
        })
    }

    fn add(&self, key: &[u8], stored: &[u8], page: &mut Page) -> Result<(), DiskError> {
        page.examined += 1;
        page.passed_bytes += key.len() + stored.len();
        // Split-off rows linger until the store's compaction filter comes to them.
        if Key::slot_in(key).is_some_and(|slot| !self.slots.contains(slot))
            || self
                .locked
                .binary_search_by(|it| it.as_bytes().cmp(key))
                .is_ok()
        {
            return Ok(());
        }
        let earlier;
        let (committed, mut row) = versions::split(stored)?;
        if !self.visibility.shows(committed) {
            if self.visibility.is_open(committed) {
                page.unsettled_bytes += key.len();
                page.unsettled.push(versions::key(key)?);
                return Ok(());
            }
            page.examined += ROWS_IN_A_LOOKUP;
            let (store, group) = (&*self.store, self.group);
            earlier = Versions { store, group }.earlier_row(key, committed, &self.visibility)?;
            row = earlier.as_ref().map(|(_, row)| &row[..]);
        }
        if let Some(row) = row {
            codec::encode_into(&(Raw(key), Raw(row)), &mut page.rows);
        }
        Ok(())
    }
}
