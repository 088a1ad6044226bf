//! The rows that serializable transactions have read, while those transactions commit.
//!
//! This is optimistic concurrency control, with the oracle as its one point of validation. Say that T
//! has read a row which W changes. T may commit only before W does:
//!
//! | W prepares | who learns of whom | the oracle, if W's decision comes first |
//! |---|---|---|
//! | before T's watch | T, of its *rival* W | aborts T when T asks |
//! | after T's watch | W, of its *watcher* T | aborts T as it commits W |
//!
//! A watch keeps nobody waiting, and is never logged. Its deadline is within this leader's lease, the
//! oracle stamps T no later, and a successor acknowledges no prepare until the oracle has passed the
//! lease. So a watch may be lost with its leader, provided that no handover or split shortens the lease
//! below the deadline.

use std::collections::hash_map::Entry;

use base::{HashMap, Key, KeySpan, SlotRange, Timestamp, TxnId};
use oracle::Ticket;
use protocol::{LockIncarnation, Rows};
use smallvec::SmallVec;

/// Each transaction's is as large as its read set, which its coordinator bounds.
#[derive(Default)]
pub struct Watches {
    watches: HashMap<TxnId, Watch>,
    by_key: HashMap<Key, SmallVec<[Ticket; 1]>>,
    /// Apart from `watches`, so that a prepare passes over none that has only keys.
    spans: HashMap<Ticket, Vec<(SlotRange, KeySpan)>>,
}

struct Watch {
    ticket: Ticket,
    lock_incarnation: LockIncarnation,
    deadline: Timestamp,
    keys: Vec<Key>,
    /// Sweeps since its coordinator was last heard from.
    silent_sweeps: u32,
}

impl Watches {
    pub fn is_empty(&self) -> bool {
        self.watches.is_empty()
    }

    /// Adds `rows` to the transaction's watch, and returns its lock incarnation, which is `fresh` for a
    /// new one.
    pub fn add(
        &mut self,
        (txn, ticket): (TxnId, Ticket),
        rows: &Rows,
        deadline: Timestamp,
        fresh: LockIncarnation,
    ) -> LockIncarnation {
        let watch = self.watches.entry(txn).or_insert_with(|| Watch {
            ticket,
            lock_incarnation: fresh,
            deadline,
            keys: Vec::new(),
            silent_sweeps: 0,
        });
        watch.deadline = watch.deadline.max(deadline);
        match rows {
            Rows::Keys(keys) => {
                for key in keys {
                    let watchers = self.by_key.entry(key.clone()).or_default();
                    if !watchers.contains(&watch.ticket) {
                        watchers.push(watch.ticket);
                        watch.keys.push(key.clone());
                    }
                }
            }
            Rows::Span(slots, span) => {
                let spans = self.spans.entry(watch.ticket).or_default();
                let covers = |(its_slots, it): &(SlotRange, KeySpan)| {
                    its_slots == slots && it.start <= span.start && span.end <= it.end
                };
                if !spans.iter().any(covers) {
                    spans.push((*slots, span.clone()));
                }
            }
        }
        watch.lock_incarnation
    }

    /// Whether the watch has been kept without a break, and so now lasts until `deadline`.
    pub fn renew(
        &mut self,
        txn: TxnId,
        lock_incarnation: LockIncarnation,
        deadline: Timestamp,
    ) -> bool {
        let watch = self
            .watches
            .get_mut(&txn)
            .filter(|it| it.lock_incarnation == lock_incarnation);
        let renew = |watch: &mut Watch| watch.deadline = watch.deadline.max(deadline);
        watch.map(renew).is_some()
    }

    /// The ticket under which the transaction has a watch here, if it has.
    pub fn ticket_of(&self, txn: TxnId) -> Option<Ticket> {
        self.watches.get(&txn).map(|it| it.ticket)
    }

    /// Drops the watch of a transaction that has ended.
    pub fn remove(&mut self, txn: TxnId) {
        let Some(Watch { ticket, keys, .. }) = self.watches.remove(&txn) else {
            return;
        };
        self.spans.remove(&ticket);
        for key in keys {
            if let Entry::Occupied(mut watchers) = self.by_key.entry(key) {
                watchers.get_mut().retain(|it| *it != ticket);
                if watchers.get().is_empty() {
                    watchers.remove();
                }
            }
        }
    }

    /// Those who watch any of `keys`, or may watch a row within any of the `spilled` spans.
    pub fn watchers<'a>(
        &self,
        keys: impl Iterator<Item = &'a Key> + Clone,
        spilled: &[KeySpan],
    ) -> Vec<Ticket> {
        let by_key = keys.clone().filter_map(|key| self.by_key.get(key));
        let mut watchers = Vec::from_iter(by_key.flatten().copied());
        for span in spilled {
            let within = (self.by_key.iter()).filter(|(key, _)| span.contains(key.as_bytes()));
            watchers.extend(within.flat_map(|(_, watchers)| watchers));
        }
        let is_written = |(slots, span): &(SlotRange, KeySpan)| {
            let has = |key: &Key| slots.contains(key.slot()) && span.contains(key.as_bytes());
            let overlaps = |other: &KeySpan| other.start < span.end && span.start < other.end;
            keys.clone().any(has) || spilled.iter().any(overlaps)
        };
        let by_span = (self.spans.iter()).filter(|(_, spans)| spans.iter().any(is_written));
        watchers.extend(
            by_span
                .map(|(ticket, _)| ticket)
                .filter(|_| !base::planted!("watch-no-span")),
        );
        watchers.sort_unstable();
        watchers.dedup();
        watchers
    }

    /// The latest time up to which any watch has been promised.
    pub fn last_deadline(&self) -> Timestamp {
        let deadlines = self.watches.values().map(|watch| watch.deadline);
        deadlines.max().unwrap_or_default()
    }

    pub fn keep_alive(&mut self, txn: TxnId) {
        if let Some(watch) = self.watches.get_mut(&txn) {
            watch.silent_sweeps = 0;
        }
    }

    /// Counts a sweep, and returns the transactions that have now been silent for another `sweeps`.
    pub fn sweep(&mut self, sweeps: u32) -> Vec<TxnId> {
        let count = |(txn, watch): (&TxnId, &mut Watch)| {
            watch.silent_sweeps = (watch.silent_sweeps + 1) % sweeps;
            (watch.silent_sweeps == 0).then_some(*txn)
        };
        self.watches.iter_mut().filter_map(count).collect()
    }

    /// Drops the transaction's watch if the oracle, having issued `now`, is past its deadline.
    pub fn expire(&mut self, txn: TxnId, now: Timestamp) {
        let is_over = |watch: &Watch| watch.deadline < now || base::planted!("sweep-a-watch");
        if self.watches.get(&txn).is_some_and(is_over) {
            base::rare!("shard: an abandoned watch is dropped");
            self.remove(txn);
        }
    }
}

#[cfg(test)]
mod tests {
    use base::{Slot, TableId};

    use super::*;

    fn key(table: u64, row: u8) -> Key {
        Key::new(TableId(table), &[row], Slot(0))
    }

    fn watch(watches: &mut Watches, number: u64, rows: &Rows) {
        let (txn, ticket) = (TxnId(Timestamp(number)), Ticket(Timestamp(number)));
        watches.add((txn, ticket), rows, Timestamp(100), LockIncarnation(number));
    }

    #[test]
    fn a_writer_is_told_of_just_those_who_watch_its_rows_and_nothing_is_left_of_a_watch() {
        let watches = &mut Watches::default();
        let table = KeySpan::table(TableId(1));
        watch(watches, 1, &Rows::Keys(vec![key(1, 1), key(2, 1)]));
        watch(watches, 1, &Rows::Keys(vec![key(1, 1)]));
        watch(watches, 2, &Rows::Span(SlotRange::ALL, table.clone()));
        let told = |key: Key, spilled: &[KeySpan]| {
            let watchers = watches.watchers([key].iter(), spilled);
            Vec::from_iter(watchers.iter().map(|ticket| ticket.0.0))
        };
        assert_eq!(told(key(1, 1), &[]), [1, 2]);
        assert_eq!(told(key(1, 2), &[]), [2]);
        assert_eq!(told(key(2, 2), &[]), [0; 0]);
        assert_eq!(told(key(2, 2), &[table]), [1, 2]);

        watches.remove(TxnId(Timestamp(1)));
        watches.expire(TxnId(Timestamp(2)), Timestamp(100));
        assert_eq!(watches.last_deadline(), Timestamp(100));
        watches.expire(TxnId(Timestamp(2)), Timestamp(101));
        assert!(watches.is_empty() && watches.by_key.is_empty() && watches.spans.is_empty());
    }
}
