//! The latest snapshot or commit that has touched each row, which its next writer must commit above.
//!
//! A commit timestamp is a round trip old when its prepare arrives, and a busy shard has seen later
//! ones by then, though seldom at the same rows. So floors are kept by the hash of a key or of a
//! table. A collision only makes a floor too high. CockroachDB calls this the timestamp cache.

use std::hash::{BuildHasher, Hash};

use base::{HashSet, Key, KeySpan, TableId, Timestamp};

use crate::leader::Leader;
use crate::participant::Participant;
use crate::protocol::Floor;

/// A hundred times the rows that a busy shard touches in a round trip.
const BUCKETS: usize = 1 << 14;

pub struct Floors {
    buckets: Box<[Timestamp]>,
    /// The floor of every row.
    common: Timestamp,
    /// The highest floor of any row.
    highest: Timestamp,
}

impl Default for Floors {
    fn default() -> Self {
        Self {
            buckets: vec![Timestamp::ZERO; BUCKETS].into(),
            common: Timestamp::ZERO,
            highest: Timestamp::ZERO,
        }
    }
}

impl Floors {
    pub fn raise_row(&mut self, key: &Key, seen: Timestamp) {
        self.raise_bucket(bucket_of(key), seen);
    }

    pub fn raise_rows(&mut self, keys: &[Key], seen: Timestamp) {
        keys.iter().for_each(|key| self.raise_row(key, seen));
    }

    /// Raises the floor of the span's whole table, or of every row if it reaches into another.
    pub fn raise_span(&mut self, span: &KeySpan, seen: Timestamp) {
        let table = (span.start.first_chunk()).map(|it| TableId(u64::from_be_bytes(*it)));
        let is_within = |table: &TableId| {
            let next = table.0.saturating_add(1).to_be_bytes();
            span.end[..] <= next[..]
        };
        match table.filter(is_within) {
            Some(table) => self.raise_bucket(bucket_of(table), seen),
            None => self.raise_all(seen),
        }
    }

    pub fn raise_all(&mut self, seen: Timestamp) {
        self.common = self.common.max(seen);
        self.highest = self.highest.max(seen);
    }

    fn raise_bucket(&mut self, bucket: usize, seen: Timestamp) {
        self.buckets[bucket] = self.buckets[bucket].max(seen);
        self.highest = self.highest.max(seen);
    }

    fn of_row(&self, key: &Key) -> Timestamp {
        let (row, table) = (bucket_of(key), bucket_of(key.table()));
        self.common.max(self.buckets[row]).max(self.buckets[table])
    }
}

fn bucket_of(name: impl Hash) -> usize {
    HashSet::<()>::default().hasher().hash_one(name) as usize % BUCKETS
}

impl Leader {
    /// The highest floor among the rows that `participant` holds.
    pub fn floor_of(&self, participant: &Participant) -> Floor {
        let floors = self.floors.borrow();
        if self.holds_unlisted_rows(participant) {
            return Floor(floors.highest);
        }
        let mut floor = floors.common;
        participant.for_each_row(|key| floor = floor.max(floors.of_row(key)));
        Floor(floor)
    }

    /// Binds the next holder of any of `participant`'s rows to commit above it.
    pub fn raise_floors_of(&self, participant: &Participant, committed: Timestamp) {
        let mut floors = self.floors.borrow_mut();
        match self.holds_unlisted_rows(participant) {
            true => floors.raise_all(committed),
            false => participant.for_each_row(|key| floors.raise_row(key, committed)),
        }
    }

    /// Whether `participant` has spilled rows, or pins that a blanket stands for.
    pub fn holds_unlisted_rows(&self, participant: &Participant) -> bool {
        let (locks, txn) = (self.locks.borrow(), participant.txn);
        self.has_spilled(txn) || locks.blanketed_by(txn).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use base::Slot;

    use super::*;

    #[test]
    fn a_floor_covers_the_rows_that_were_seen_and_few_others() {
        let key = |table, row| Key::new(TableId(table), &[row], Slot(0));
        let rows = [key(1, 1), key(1, 2), key(2, 1), key(3, 1)];
        let mut floors = Floors::default();
        floors.raise_row(&rows[0], Timestamp(30));
        floors.raise_span(&KeySpan::table(TableId(2)), Timestamp(20));
        assert_eq!(
            rows.each_ref().map(|it| floors.of_row(it).0),
            [30, 0, 20, 0]
        );

        let [start, end] = [&rows[2], &rows[3]].map(|it| it.as_bytes().to_vec());
        floors.raise_span(&KeySpan { start, end }, Timestamp(25));
        assert_eq!(
            rows.each_ref().map(|it| floors.of_row(it).0),
            [30, 25, 25, 25]
        );
    }
}
