//! Remembers the long spans that a leader has checked, so that checking one again takes no scan.
//!
//! A reader may push a transaction to a later commit timestamp, at which its reads must be checked
//! again while readers are held back. A row changes only while it is locked. So a span that was
//! unchanged can since have changed only at keys that are locked now, or whose locks were released.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use base::{Instant, Key, KeySpan, SlotRange, Timestamp, TxnId};

use crate::locks::ReleaseWatcher;

/// A leader remembers this many spans. Each costs a comparison whenever a lock is released.
const MAX_SPANS: usize = 64;
/// A span in which more locks than this have been released must be scanned again.
const MAX_RELEASED_KEYS: usize = 1024;
const LIFETIME: Duration = Duration::from_secs(60);

/// The spans that a leader remembers, oldest first.
#[derive(Default)]
pub struct CheckedSpans(RefCell<VecDeque<(Instant, Rc<CheckedSpan>)>>);

/// One span of one transaction's read set, and how far it has been found unchanged.
pub struct CheckedSpan {
    txn: TxnId,
    snapshot: Timestamp,
    slots: SlotRange,
    span: KeySpan,
    /// The keys before this one have been scanned.
    scanned_before: RefCell<Vec<u8>>,
    released: RefCell<BTreeSet<Key>>,
    has_overflowed: Cell<bool>,
}

impl CheckedSpans {
    /// The record of a scan that has come as far as the start of `span`, or further.
    pub fn find(&self, wanted: &CheckedSpan) -> Option<Rc<CheckedSpan>> {
        let spans = self.0.borrow();
        let mut spans = spans.iter().map(|(_, span)| span);
        spans.find(|known| known.leads_into(wanted)).cloned()
    }

    pub fn remember(&self, span: Rc<CheckedSpan>, now: Instant) {
        let mut spans = self.0.borrow_mut();
        spans.retain(|(_, other)| !Rc::ptr_eq(other, &span));
        if spans.len() == MAX_SPANS {
            spans.pop_front();
        }
        spans.push_back((now + LIFETIME, span));
    }

    pub fn expire(&self, now: Instant) {
        self.0.borrow_mut().retain(|(expiry, _)| now < *expiry);
    }
}

impl CheckedSpan {
    /// A span of which nothing has been scanned yet.
    pub fn new(txn: TxnId, snapshot: Timestamp, slots: SlotRange, span: &KeySpan) -> Self {
        Self {
            txn,
            snapshot,
            slots,
            span: span.clone(),
            scanned_before: span.start.clone().into(),
            released: RefCell::default(),
            has_overflowed: Cell::default(),
        }
    }

    fn leads_into(&self, rest: &Self) -> bool {
        (self.txn, self.snapshot, self.slots) == (rest.txn, rest.snapshot, rest.slots)
            && self.span.end == rest.span.end
            && self.span.start <= rest.span.start
            && rest.span.start <= *self.scanned_before.borrow()
            && !self.has_overflowed.get()
    }

    pub fn scanned_before(&self) -> Vec<u8> {
        self.scanned_before.borrow().clone()
    }

    pub fn note_scanned_before(&self, key: &[u8]) {
        let mut scanned_before = self.scanned_before.borrow_mut();
        if key > &scanned_before[..] {
            *scanned_before = key.to_vec();
        }
    }

    /// The keys whose locks have been released since the scan began.
    pub fn released(&self) -> Vec<Key> {
        self.released.borrow().iter().cloned().collect()
    }
}

impl ReleaseWatcher for CheckedSpan {
    fn note_release(&self, key: &Key) {
        let (bytes, mut released) = (key.as_bytes(), self.released.borrow_mut());
        if (&self.span.start[..]..&self.span.end[..]).contains(&bytes)
            && self.slots.contains(key.slot())
            && !self.has_overflowed.get()
            && !base::planted!("trust-a-span-that-was-written-to")
        {
            released.insert(key.clone());
            self.has_overflowed.set(released.len() > MAX_RELEASED_KEYS);
        }
    }
}
