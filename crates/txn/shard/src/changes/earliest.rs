//! The earliest of a shard's changes from some place on: as many as fit in a given memory.
//!
//! A walk finds changes by row, and not in the order of their commits. So this keeps the least that it
//! has seen, as a top-N sort does, and its end moves back as it drops the greatest.

use std::collections::BTreeMap;

use protocol::changes::{ChangeRef, Cursor, ReadChanges};

use super::page::{Filled, PageBuilder};

/// What the map and the allocator add to each change.
const OVERHEAD_BYTES: usize = 128;

pub struct Earliest {
    start: Cursor,
    /// It has every change that it was offered from its start to just before this.
    end: Cursor,
    changes: BTreeMap<Cursor, Vec<u8>>,
    bytes: usize,
    max_bytes: usize,
}

impl Earliest {
    pub fn new(start: Cursor, end: Cursor, max_bytes: usize) -> Self {
        Self {
            start,
            end,
            changes: BTreeMap::new(),
            bytes: 0,
            max_bytes,
        }
    }

    pub fn end(&self) -> &Cursor {
        &self.end
    }

    /// It keeps at least one change, however wide, so that its reader gets further.
    pub fn offer(&mut self, change: ChangeRef<'_>) {
        let (place, mut encoded) = (change.cursor(), Vec::new());
        if place < self.start || place >= self.end {
            return;
        }
        change.append_to(&mut encoded);
        encoded.shrink_to_fit();
        self.bytes += cost(&place, &encoded);
        self.changes.insert(place, encoded);
        while self.bytes > self.max_bytes && self.changes.len() > 1 {
            let (place, encoded) = self.changes.pop_last().expect("it has several");
            self.bytes -= cost(&place, &encoded);
            self.end = place;
        }
    }

    pub fn read(&self, request: &ReadChanges) -> Filled {
        let mut page = PageBuilder::new(request);
        for (place, encoded) in self.changes.range(&request.from..) {
            if page.is_full() {
                return page.end_at(place.clone());
            }
            page.pass(ChangeRef::take(&mut &encoded[..]).expect("it was encoded here"));
        }
        page.end_at(self.end.clone())
    }
}

fn cost(place: &Cursor, encoded: &[u8]) -> usize {
    OVERHEAD_BYTES + place.key.len() + encoded.len()
}
