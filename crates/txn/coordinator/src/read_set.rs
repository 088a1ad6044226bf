//! What a transaction has read, in bounded memory.
//!
//! Noting more than was read is safe: it can only fail the transaction needlessly.

use std::collections::{BTreeMap, BTreeSet};

use base::{Key, KeySpan, SlotRange, TableId, Timestamp};
use protocol::Reads;
use protocol::gc::table_tombstone_key;
use types::ColumnSet;

/// Past this, the table with the most entries is noted whole.
pub const MAX_BYTES: usize = 1 << 20;
/// What an entry counts for besides its keys. A span costs a request at each of its shards.
const KEY_BYTES: usize = 16;
const SPAN_BYTES: usize = 256;

#[derive(Clone, Default)]
pub struct ReadSet {
    /// Whether a write or a foreign key may have told the transaction of a row that is newer than
    /// its snapshot.
    pub has_seen_past_snapshot: bool,
    tables: BTreeMap<TableId, TableReadSet>,
    bytes: usize,
}

#[derive(Clone, Default)]
struct TableReadSet {
    is_whole: bool,
    keys: BTreeSet<Key>,
    spans: Vec<(SlotRange, KeySpan)>,
    bytes: usize,
}

impl ReadSet {
    pub fn add_key(&mut self, key: &Key) {
        let table = self.tables.entry(key.table()).or_default();
        if !table.is_whole && table.keys.insert(key.clone()) {
            self.grow(key.table(), KEY_BYTES + key.as_bytes().len());
        }
    }

    pub fn add_span(&mut self, slots: SlotRange, span: KeySpan) {
        let id = table_of(&span);
        let table = self.tables.entry(id).or_default();
        if table.is_whole || span.is_empty() {
            return;
        }
        let touches = |(other_slots, other): &&mut (SlotRange, KeySpan)| {
            *other_slots == slots && other.start <= span.end && span.start <= other.end
        };
        if let Some((_, other)) = table.spans.iter_mut().rfind(touches) {
            let before = other.start.len() + other.end.len();
            other.start = span.start.min(other.start.clone());
            other.end = span.end.max(other.end.clone());
            let growth_bytes = (other.start.len() + other.end.len()).saturating_sub(before);
            return self.grow(id, growth_bytes);
        }
        let bytes = SPAN_BYTES + span.start.len() + span.end.len();
        table.spans.push((slots, span));
        self.grow(id, bytes);
    }

    pub fn is_empty(&self) -> bool {
        (self.tables.values()).all(|it| !it.is_whole && it.keys.is_empty() && it.spans.is_empty())
    }

    /// What counts toward [`MAX_BYTES`].
    pub fn counted_bytes(&self) -> usize {
        self.bytes
    }

    /// `None` if there is any span among them.
    pub fn key_count(&self) -> Option<usize> {
        let count =
            |it: &TableReadSet| (!it.is_whole && it.spans.is_empty()).then_some(it.keys.len());
        self.tables.values().map(count).sum()
    }

    pub fn covers(&self, key: &Key) -> bool {
        let has_it = |(slots, span): &(SlotRange, KeySpan)| {
            slots.contains(key.slot()) && span.contains(key.as_bytes())
        };
        (self.tables.get(&key.table())).is_some_and(|table| {
            table.is_whole || table.keys.contains(key) || table.spans.iter().any(has_it)
        })
    }

    /// Adds all that `other` has noted.
    pub fn absorb(&mut self, other: Self) {
        self.has_seen_past_snapshot |= other.has_seen_past_snapshot;
        if let Some(reads) = other.into_reads(Timestamp::ZERO) {
            reads.keys.iter().for_each(|key| self.add_key(key));
            (reads.spans.into_iter()).for_each(|(slots, span)| self.add_span(slots, span));
        }
    }

    fn grow(&mut self, table: TableId, bytes: usize) {
        self.tables.entry(table).or_default().bytes += bytes;
        self.bytes += bytes;
        if self.bytes > MAX_BYTES
            && let Some(largest) = self.tables.values_mut().max_by_key(|it| it.bytes)
        {
            self.bytes -= largest.bytes;
            *largest = TableReadSet {
                is_whole: true,
                ..TableReadSet::default()
            };
        }
    }

    /// `None` if nothing was read.
    pub fn into_reads(self, snapshot: Timestamp) -> Option<Reads> {
        let (mut keys, mut spans) = (Vec::new(), Vec::new());
        for (id, table) in self.tables {
            keys.extend(table.keys);
            spans.extend(table.spans);
            spans.extend(table.is_whole.then(|| (SlotRange::ALL, KeySpan::table(id))));
        }
        (keys.len() + spans.len() > 0).then_some(Reads {
            snapshot,
            keys,
            spans,
            columns: ColumnSet::ALL,
        })
    }
}

/// For a check in a later epoch. Nobody writes to storage that has been replaced, so its rows would
/// seem unchanged.
pub fn add_table_tombstones(reads: &mut Vec<Reads>) {
    reads.extend(Vec::from_iter(reads.iter().map(table_tombstones_of)));
}

/// The tombstone of each table that was read.
pub fn table_tombstones_of(reads: &Reads) -> Reads {
    let scanned = reads.spans.iter().map(|(_, span)| table_of(span));
    let mut tables: BTreeSet<_> = reads.keys.iter().map(Key::table).chain(scanned).collect();
    tables.remove(&TableId::TABLE_TOMBSTONES);
    Reads {
        snapshot: reads.snapshot,
        keys: tables.into_iter().map(table_tombstone_key).collect(),
        spans: Vec::new(),
        columns: ColumnSet::ALL,
    }
}

fn table_of(span: &KeySpan) -> TableId {
    let id = span.start.first_chunk().expect("a span is of one table");
    TableId(u64::from_be_bytes(*id))
}

#[cfg(test)]
mod tests {
    use base::Slot;

    use super::*;

    #[test]
    fn a_table_with_too_many_entries_is_noted_whole_and_the_others_are_not() {
        let key = |table, number: usize| Key::new(TableId(table), &number.to_be_bytes(), Slot(0));
        let mut read_set = ReadSet::default();
        read_set.add_key(&key(1, 0));
        (0..MAX_BYTES / KEY_BYTES).for_each(|number| read_set.add_key(&key(2, number)));
        let reads = read_set.into_reads(Timestamp::ZERO).unwrap();
        assert_eq!(reads.keys, [key(1, 0)]);
        assert_eq!(reads.spans, [(SlotRange::ALL, KeySpan::table(TableId(2)))]);
    }
}
