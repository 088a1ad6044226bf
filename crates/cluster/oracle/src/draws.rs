//! The latest that shards have logged of their sequences.
//!
//! A shard's last copy may have missed any number of draws, or a `setval`. So no number is given until
//! the row that covers it is here too, and such a copy goes on from that.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::ControlFlow;

use base::{GroupId, Key, Timestamp, codec};
use multiraft::Position;
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space, View};

use crate::format::DRAW_PREFIX;

/// Beyond this many sequences, the one that has been still for longest is dropped.
const MAX_SEQUENCES: usize = 1 << 16;

/// Far more than a sequence's key and row take.
pub const MAX_DRAW_BYTES: usize = 128;

/// One state of a sequence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draw {
    /// Where it was committed. Slots move only to younger shards, so this orders a sequence's states.
    pub logged: (GroupId, Position),
    /// When the sequence was last set.
    pub jumped: Timestamp,
    pub row: Vec<u8>,
}

#[derive(Default)]
pub struct Draws {
    /// Each with its place in the order of arrival.
    latest: BTreeMap<Key, (u64, Draw)>,
    arrivals: BTreeMap<u64, Key>,
    unsaved: BTreeSet<Key>,
}

impl Draws {
    pub fn load(store: &dyn View) -> Result<Self, DiskError> {
        let mut saved = Vec::new();
        let mut collect = |_: &[u8], value: &[u8]| {
            saved.push(codec::decode::<(Key, (u64, Draw))>(value));
            ControlFlow::Continue(())
        };
        let (start, end) = ([DRAW_PREFIX], [DRAW_PREFIX + 1]);
        store.scan(
            GroupId::ORACLE,
            Space::State,
            &start,
            Some(&end),
            &mut collect,
        )?;
        let latest: BTreeMap<_, _> = saved.into_iter().collect::<Result<_, _>>()?;
        Ok(Self {
            arrivals: (latest.iter().map(|(key, it)| (it.0, key.clone()))).collect(),
            latest,
            unsaved: BTreeSet::new(),
        })
    }

    pub fn of(&self, sequence: &Key) -> Option<Draw> {
        self.latest.get(sequence).map(|(_, draw)| draw.clone())
    }

    /// The states of the counters whose keys differ from `counter` only in their tables.
    pub fn of_sequence(&self, counter: &Key) -> Vec<(Key, Draw)> {
        let counters =
            (self.latest.iter()).filter(|(key, _)| key.primary_key() == counter.primary_key());
        counters
            .map(|(key, (_, draw))| (key.clone(), draw.clone()))
            .collect()
    }

    /// Reports may come late, or twice.
    pub fn note(&mut self, sequence: Key, draw: Draw) {
        if (self.latest.get(&sequence)).is_some_and(|(_, known)| known.logged >= draw.logged) {
            return;
        }
        let place = self
            .arrivals
            .last_key_value()
            .map_or(0, |(last, _)| last + 1);
        if let Some((earlier, _)) = self.latest.insert(sequence.clone(), (place, draw)) {
            self.arrivals.remove(&earlier);
        }
        self.arrivals.insert(place, sequence.clone());
        self.unsaved.insert(sequence);
        if self.latest.len() > MAX_SEQUENCES
            && let Some((_, stillest)) = self.arrivals.pop_first()
        {
            self.latest.remove(&stillest);
            self.unsaved.insert(stillest);
        }
    }

    pub fn save(&mut self, batch: &mut Batch) {
        for sequence in mem::take(&mut self.unsaved) {
            let key = [&[DRAW_PREFIX], sequence.as_bytes()];
            match self.latest.get_key_value(&sequence) {
                Some(it) => batch.put(GroupId::ORACLE, Space::State, &key, &[&codec::encode(&it)]),
                None => batch.delete(GroupId::ORACLE, Space::State, &key),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use base::{Slot, TableId, Term};

    use super::*;

    fn note(draws: &mut Draws, sequence: u64, group: u32, index: u64) -> Key {
        let (key, term) = (Key::new(TableId(sequence), b"", Slot(0)), Term(1));
        let logged = (GroupId(group), Position { term, index });
        let (jumped, row) = (Timestamp::ZERO, vec![index as u8]);
        draws.note(
            key.clone(),
            Draw {
                logged,
                jumped,
                row,
            },
        );
        key
    }

    #[test]
    fn a_late_report_takes_no_sequence_back_even_from_before_a_split() {
        let draws = &mut Draws::default();
        let key = note(draws, 1, 17, 5);
        note(draws, 1, 17, 4);
        note(draws, 1, 16, 9);
        assert_eq!(draws.of(&key).unwrap().row, [5]);
    }

    #[test]
    fn beyond_the_limit_the_stillest_sequence_is_dropped() {
        let draws = &mut Draws::default();
        let keys = Vec::from_iter((0..MAX_SEQUENCES as u64).map(|it| note(draws, it, 16, 1)));
        note(draws, 0, 16, 2);
        note(draws, u64::MAX, 16, 3);
        assert!(draws.of(&keys[0]).is_some() && draws.of(&keys[1]).is_none());
        assert_eq!(draws.latest.len(), MAX_SEQUENCES);
    }
}
