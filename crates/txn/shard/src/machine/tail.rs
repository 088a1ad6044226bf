//! A shard's latest committed changes, in memory, while anyone is reading them.
//!
//! Commits are applied in nearly any order. They gather as they come, and each resolved timestamp
//! *seals* those below it into a sorted chunk. The oldest chunks are evicted, so a tail is only a cache:
//! the store's versions say all that it does.
//!
//! ```text
//! evicted |  chunk  | spill |  chunk  |  unsealed
//!       start                      resolved
//! ```

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use base::{Key, KeySpan, Timestamp, TxnId};
use protocol::changes::{ChangeRef, Cursor};

use super::spilled_keys::SpilledKeys;
use crate::mvcc::spills;
use crate::mvcc::versions::RowWrite;

/// Beside its chunks, a tail keeps up to this part of their size in the keys of spills.
const KEYS_SHARE: usize = 2;

pub struct Tail {
    /// It has every change that has been applied, and that committed after this.
    start: Timestamp,
    sealed: VecDeque<Chunk>,
    sealed_bytes: usize,
    unsealed: Rows,
    unsealed_spills: Vec<Spilled>,
    spilled_keys: SpilledKeys,
    max_bytes: usize,
}

pub enum Chunk {
    /// At least one, in order.
    Rows(Rows),
    Spilled(Spilled),
}

#[derive(Default)]
pub struct Rows {
    bytes: Vec<u8>,
    places: Vec<(Timestamp, Range<usize>)>,
}

/// A commit whose rows are in the store, within these spans. They are in order.
#[derive(Clone)]
pub struct Spilled {
    pub commit: Timestamp,
    pub spans: Vec<KeySpan>,
}

impl Tail {
    /// No commit later than `start` may have been applied.
    pub fn new(start: Timestamp, max_bytes: usize) -> Self {
        Self {
            start,
            sealed: VecDeque::new(),
            sealed_bytes: 0,
            unsealed: Rows::default(),
            unsealed_spills: Vec::new(),
            spilled_keys: SpilledKeys::default(),
            max_bytes,
        }
    }

    pub fn start(&self) -> Timestamp {
        self.start
    }

    /// What its start would be if it had half the room, as far as it is sealed.
    pub fn middle(&self) -> Timestamp {
        let (mut middle, mut bytes) = (self.start, self.sealed_bytes + self.unsealed.size_bytes());
        for chunk in &self.sealed {
            if bytes <= self.max_bytes / 2 {
                break;
            }
            (middle, bytes) = (chunk.last_commit(), bytes - chunk.size_bytes());
        }
        middle
    }

    /// The sealed chunks, from the first that `cursor` may not have passed.
    pub fn chunks_from(&self, cursor: &Cursor) -> impl Iterator<Item = &Chunk> + use<'_> {
        let first = (self.sealed).partition_point(|it| it.last_commit() < cursor.commit);
        self.sealed.range(first..)
    }

    pub fn record(&mut self, commit: Timestamp, key: &Key, write: &RowWrite<&[u8]>) {
        if commit <= self.start {
            return;
        }
        let (key, after) = (key.as_bytes(), write.row);
        let before = write.replaces.as_ref().and_then(|it| it.row);
        let change = ChangeRef {
            commit,
            key,
            before,
            after,
        };
        self.unsealed.push(commit, |bytes| change.append_to(bytes));
        self.make_room();
    }

    /// The spill `is_first` if the store has no other rows of `txn`.
    pub fn record_spilled_keys<'a>(
        &mut self,
        txn: TxnId,
        is_first: bool,
        keys: impl Iterator<Item = &'a Key>,
    ) {
        if is_first || base::planted!("list-the-keys-of-half-a-spill") {
            self.spilled_keys.begin(txn);
        }
        self.spilled_keys.add(txn, keys);
        self.make_room();
    }

    /// For one that has been undone.
    pub fn forget_spill(&mut self, txn: TxnId) {
        self.spilled_keys.end(txn, None);
    }

    /// Those outside which a sealed spill has no rows, if they are known.
    pub fn keys_of_spill(&self, commit: Timestamp) -> Option<Arc<BTreeSet<Key>>> {
        self.spilled_keys.of(commit)
    }

    pub fn record_spill(&mut self, txn: TxnId, commit: Timestamp, spans: &[KeySpan]) {
        (self.spilled_keys).end(txn, (commit > self.start).then_some(commit));
        if commit > self.start && !base::planted!("leave-a-spill-out-of-the-tail") {
            let spans = spans.to_vec();
            self.unsealed_spills.push(Spilled { commit, spans });
        }
    }

    /// Every commit up to `resolved` must have been applied.
    pub fn seal(&mut self, resolved: Timestamp) {
        let Rows { bytes, mut places } = mem::take(&mut self.unsealed);
        let key = |place: &Range<usize>| decode(&bytes[place.clone()]).key;
        places.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| key(&a.1).cmp(key(&b.1))));
        let mut rest = &places[..];
        let mut take_while = |holds: &dyn Fn(Timestamp) -> bool| {
            let count = rest.partition_point(|it| holds(it.0));
            rest.split_off(..count).expect("there are that many")
        };
        let spills = &mut self.unsealed_spills;
        spills.sort_by_key(|it| it.commit);
        for mut spill in Vec::from_iter(spills.extract_if(.., |it| it.commit <= resolved)) {
            self.push_rows(Rows::copy(&bytes, take_while(&|at| at < spill.commit)));
            // Its additions to hot rows lie among its other rows, so they are read with those.
            for (_, place) in take_while(&|at| at == spill.commit) {
                let key = Key::from_bytes(key(place)).expect("it was a key");
                spills::widen(&mut spill.spans, &key);
                self.spilled_keys.add_to_commit(spill.commit, &key);
            }
            spill.spans.sort_by(|a, b| a.start.cmp(&b.start));
            self.push(Chunk::Spilled(spill));
        }
        self.push_rows(Rows::copy(&bytes, take_while(&|at| at <= resolved)));
        self.unsealed = Rows::copy(&bytes, rest);
        self.make_room();
    }

    pub fn limit_to(&mut self, max_bytes: usize) {
        self.max_bytes = max_bytes;
        self.make_room();
    }

    /// Evicts what no reader is served any more.
    pub fn forget(&mut self, horizon: Timestamp) {
        while (self.sealed.front()).is_some_and(|it| it.last_commit() < horizon) {
            self.evict();
        }
        self.spilled_keys.forget_through(self.start);
    }

    fn push_rows(&mut self, rows: Rows) {
        if !rows.places.is_empty() {
            self.push(Chunk::Rows(rows));
        }
    }

    fn push(&mut self, chunk: Chunk) {
        self.sealed_bytes += chunk.size_bytes();
        self.sealed.push_back(chunk);
    }

    fn make_room(&mut self) {
        while self.sealed_bytes + self.unsealed.size_bytes() > self.max_bytes {
            base::rare!("shard: a tail of changes is full");
            self.evict();
        }
        // A reader that is so far behind would walk the same rows for each commit. A backlog takes one walk.
        if let Some(commit) = self.spilled_keys.limit_to(self.max_bytes / KEYS_SHARE)
            && self.overlaps_a_later_spill(commit)
        {
            self.forget(Timestamp(commit.0 + 1));
        }
    }

    fn overlaps_a_later_spill(&self, commit: Timestamp) -> bool {
        let chunks = self.chunks_from(&Cursor {
            commit,
            key: Vec::new(),
        });
        let mut spills = chunks.filter_map(|chunk| match chunk {
            Chunk::Spilled(spill) => Some(spill),
            Chunk::Rows(_) => None,
        });
        let Some(first) = spills.next().filter(|it| it.commit == commit) else {
            return false;
        };
        let overlaps =
            |a: &KeySpan| (first.spans.iter()).any(|b| a.start < b.end && b.start < a.end);
        spills.flat_map(|it| &it.spans).any(overlaps)
    }

    /// Evicts the oldest chunk, or else all that is unsealed.
    fn evict(&mut self) {
        if let Some(chunk) = self.sealed.pop_front() {
            self.sealed_bytes -= chunk.size_bytes();
            if !base::planted!("evict-changes-unnoticed") {
                self.start = self.start.max(chunk.last_commit());
            }
            return;
        }
        let commits = mem::take(&mut self.unsealed).places.into_iter();
        self.start = commits.map(|it| it.0).fold(self.start, Ord::max);
        self.unsealed_spills.retain(|it| it.commit > self.start);
    }
}

impl Chunk {
    fn last_commit(&self) -> Timestamp {
        match self {
            Self::Rows(rows) => rows.places.last().expect("a chunk has a row").0,
            Self::Spilled(spill) => spill.commit,
        }
    }

    fn size_bytes(&self) -> usize {
        let span_bytes = |it: &KeySpan| size_of::<KeySpan>() + it.start.len() + it.end.len();
        let own_bytes = match self {
            Self::Rows(rows) => rows.size_bytes(),
            Self::Spilled(spill) => spill.spans.iter().map(span_bytes).sum(),
        };
        size_of::<Self>() + own_bytes
    }
}

impl Rows {
    /// Those of a chunk that `cursor` has not passed.
    pub fn starting_at(&self, cursor: &Cursor) -> impl Iterator<Item = ChangeRef<'_>> {
        let change = |(_, place): &(_, Range<usize>)| decode(&self.bytes[place.clone()]);
        let first = (self.places).partition_point(|it| cursor.has_passed(it.0, change(it).key));
        self.places[first..].iter().map(change)
    }

    fn copy(bytes: &[u8], places: &[(Timestamp, Range<usize>)]) -> Self {
        let mut rows = Self {
            bytes: Vec::with_capacity(places.iter().map(|it| it.1.len()).sum()),
            places: Vec::with_capacity(places.len()),
        };
        for (commit, place) in places {
            rows.push(*commit, |to| to.extend_from_slice(&bytes[place.clone()]));
        }
        rows
    }

    fn push(&mut self, commit: Timestamp, append: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        append(&mut self.bytes);
        self.places.push((commit, start..self.bytes.len()));
    }

    fn size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.places[..])
    }
}

fn decode(mut bytes: &[u8]) -> ChangeRef<'_> {
    ChangeRef::take(&mut bytes).expect("the tail encoded it")
}
