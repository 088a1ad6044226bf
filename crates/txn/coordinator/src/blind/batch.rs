//! Commits a run of one client's blind transactions as one, which is a *batch*.
//!
//! A batch has one ticket, one message to each shard and one decision, so all of it commits or none.
//! That is a history which the client could have had anyway: each transaction succeeds, in order, with
//! no other in between. A batch is only tried at once. If it fails it has left no trace, and says
//! nothing of any one transaction. In order it would hold one transaction's locks while it queued for
//! the next one's, and so could deadlock where its client could not.
//!
//! A change feed must show each transaction by itself. So a batch joins its members' change logs, with a
//! [boundary](Boundary) between each two, and the feed gives each a commit of its own.

use base::{HashMap, Key};
use oracle::CatalogEpoch;
use protocol::{Backdated, Change};

use crate::write_set::{WriteSet, is_addition, is_row_lock, takes_a_turn};

const MAX_CHANGES: usize = 1024;

/// Makes the record of a change log that ends one member of a batch. It is given the earlier updates and
/// deletes whose rows the next member writes again, since a batch stores only the last version of a row.
pub type Boundary = fn(&[(&Key, &Change)]) -> Vec<u8>;

/// One or more blind transactions, in order.
pub struct CommitBatch {
    merged: WriteSet,
    /// Empty until there is a second transaction.
    uses: HashMap<Key, Use>,
    /// The mutations of members with change logs that no later one has overwritten. Likewise empty.
    last_mutations: HashMap<Key, Change>,
    changes: usize,
}

/// What a change does with its row. Only changes of one kind may meet at a row.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    KeyShare,
    Write,
    /// It may join an escrow.
    Addition,
    /// One transaction has changes of two kinds there.
    Mixture,
}

impl Use {
    fn of(change: &Change) -> Self {
        match change {
            _ if is_addition(change) => Self::Addition,
            _ if change.is_key_share() => Self::KeyShare,
            _ => Self::Write,
        }
    }
}

impl CommitBatch {
    pub fn new(first: WriteSet) -> Self {
        Self {
            changes: first.changes().count(),
            merged: first,
            uses: HashMap::default(),
            last_mutations: HashMap::default(),
        }
    }

    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.merged.catalog
    }

    /// How many rows its transactions send back.
    pub fn echoes(&self) -> usize {
        self.merged.echoes
    }

    /// Returns false, and stays as it was, if `next` cannot go with the others. With no `boundary`, nothing
    /// goes with a transaction that has a change log.
    pub fn push(&mut self, next: WriteSet, boundary: Option<Boundary>) -> bool {
        let logs = [&self.merged, &next].map(WriteSet::has_logged_changes);
        if self.uses.is_empty() {
            self.uses.reserve(16 * self.changes);
            note_uses(&mut self.uses, &self.merged);
            note_last_mutations(&mut self.last_mutations, &self.merged);
        }
        let boundary = match (boundary, logs) {
            (Some(boundary), [true, true]) => boundary(&self.overwritten_by(&next)),
            (Some(_), _) | (None, [false, false]) => Vec::new(),
            (None, _) => return false,
        };
        let clashes = |(key, change): &(Key, Change)| {
            // A lock must be the first that its transaction does with a row, and to a shard a batch is one.
            (self.uses.get(key)).is_some_and(|&it| it != Use::of(change) || is_row_lock(change))
        };
        let size = |(key, change): &(Key, Change)| key.as_bytes().len() + change.size_bytes();
        let log_bytes = boundary.len() + next.log.unwritten.len();
        let bytes = next.changes().map(size).sum::<usize>() + log_bytes;
        if next.catalog != self.merged.catalog
            || self.changes + next.changes().count() > MAX_CHANGES
            || self.merged.room_bytes < bytes
            || next.is_backdated() && self.ends_in_an_addition()
            || next.changes().any(clashes)
        {
            return false;
        }
        note_uses(&mut self.uses, &next);
        note_last_mutations(&mut self.last_mutations, &next);
        self.merged.room_bytes -= bytes;
        self.merge(next, &boundary);
        true
    }

    fn overwritten_by(&self, next: &WriteSet) -> Vec<(&Key, &Change)> {
        let written = next.changes().filter(|it| !matches!(it.1, Change::Lock(_)));
        let written = written.filter(|_| !base::planted!("forget-what-a-batch-overwrites"));
        Vec::from_iter(written.filter_map(|(key, _)| self.last_mutations.get_key_value(key)))
    }

    fn merge(&mut self, next: WriteSet, boundary: &[u8]) {
        let changes = next.changes().count();
        let WriteSet {
            rounds,
            echoes,
            catalog: _,
            room_bytes: _,
            upserts: _,
            is_batch: _,
            rank: _,
            log,
            backdated,
            has_row_locks,
        } = next;
        self.merged.has_row_locks |= has_row_locks;
        if let Some(Backdated { since, count, .. }) = backdated {
            let since = self
                .merged
                .backdated
                .map_or(since, |it| it.since.min(since));
            let count = self.changes + count;
            self.merged.backdated = Some(Backdated {
                since,
                count,
                proxy: None,
            });
        }
        self.changes += changes;
        match base::planted!("merge-a-group-backwards") {
            true => drop(self.merged.rounds.splice(..0, rounds)),
            false => self.merged.rounds.extend(rounds),
        }
        self.merged.echoes += echoes;
        self.merged.log.join(boundary, &log);
        self.merged.is_batch = true;
    }

    /// Whether to backdate all of it would make an addition take its row to itself.
    fn ends_in_an_addition(&self) -> bool {
        let loose = self.changes - self.merged.backdated.map_or(0, |it| it.count);
        let mut loose = self.merged.rounds.iter().flatten().rev().take(loose);
        loose.any(|(_, change)| Use::of(change) == Use::Addition && takes_a_turn(change))
    }

    pub fn into_write_set(self) -> WriteSet {
        self.merged
    }
}

fn note_uses(uses: &mut HashMap<Key, Use>, write_set: &WriteSet) {
    for (key, change) in write_set.changes() {
        let kind = Use::of(change);
        let known = uses.entry(key.clone()).or_insert(kind);
        if *known != kind {
            *known = Use::Mixture;
        }
    }
}

fn note_last_mutations(last_mutations: &mut HashMap<Key, Change>, write_set: &WriteSet) {
    for (key, change) in write_set
        .changes()
        .filter(|_| write_set.has_logged_changes())
    {
        match change {
            Change::Lock(_) => {}
            Change::Mutate(..) => drop(last_mutations.insert(key.clone(), change.clone())),
            _ => drop(last_mutations.remove(key)),
        }
    }
}
