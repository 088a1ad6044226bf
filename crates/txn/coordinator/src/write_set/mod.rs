//! The changes of a whole transaction, gathered before any is sent.
//!
//! A write set answers each change as if it had found its row. It takes only changes whose answers can
//! be so predicted, and the commit fails if a prediction was wrong.

pub(crate) mod job;
pub(crate) mod outcome;

use base::prefetch::prefetch;
use base::{Key, Limits, SlotRange, Timestamp, TxnId};
use bytes::Bytes;
use oracle::CatalogEpoch;
use protocol::{Aim, Backdated, Change, IfHeld, Mode, Written};
use smallvec::SmallVec;
use types::Echo;

use crate::change_log::ChangeLog;
use crate::{Interruption, TxnError};

/// The most rows that a blind transaction changes.
const MAX_CHANGES: usize = 256;

pub(crate) const NEEDS_SNAPSHOT: TxnError = TxnError::Interrupted(Interruption::NeedsSnapshot);

/// The changes of a whole transaction, each of which is expected to find its row.
#[derive(Clone)]
pub struct WriteSet {
    /// The schema that they were planned for.
    pub(crate) catalog: CatalogEpoch,
    /// Each holds the changes that an ordinary transaction would have sent together.
    pub(crate) rounds: Vec<Vec<(Key, Change)>>,
    /// How many of the changes send their row back.
    pub(crate) echoes: usize,
    /// How much more it may gather, so that each shard's share fits in one request.
    pub(crate) room_bytes: usize,
    pub(crate) upserts: Upserts,
    /// Which of its locks must count as held since before it drew its numbers.
    pub(crate) backdated: Option<Backdated>,
    /// Whether it stands for several transactions.
    pub(crate) is_batch: bool,
    /// True if it takes explicit row locks. These can conflict with a proxy's lock on a parent, so it uses no proxy.
    pub(crate) has_row_locks: bool,
    /// Its place in a wave, if it has drawn its numbers in one.
    pub(crate) rank: Option<Rank>,
    /// What change feeds are to be told of it.
    pub(crate) log: ChangeLog,
}

/// What a blind transaction expects `ON CONFLICT DO UPDATE` to do.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Upserts {
    #[default]
    Update,
    Insert,
}

/// The rows to which a transaction adds, in order, under locks that are backdated.
pub type AddedRows = SmallVec<[Key; 3]>;

/// A transaction's place in a [wave](crate::waves).
#[derive(Clone, Copy)]
pub struct Rank {
    /// The wave's proxy.
    pub(crate) wave: TxnId,
    pub(crate) place: usize,
    /// Whether the wave has no other member.
    pub is_alone: bool,
}

impl WriteSet {
    /// An empty one, for changes that are planned for the schema of that epoch.
    pub fn new(catalog: CatalogEpoch, upserts: Upserts, limits: Limits) -> Self {
        Self {
            rounds: Vec::with_capacity(4),
            room_bytes: limits.piece_bytes,
            upserts,
            ..Self::placeholder(catalog)
        }
    }

    /// One that has room for nothing, to be left where another has been moved from.
    pub fn placeholder(catalog: CatalogEpoch) -> Self {
        Self {
            catalog,
            rounds: Vec::new(),
            echoes: 0,
            room_bytes: 0,
            upserts: Upserts::default(),
            backdated: None,
            is_batch: false,
            has_row_locks: false,
            rank: None,
            log: ChangeLog::default(),
        }
    }

    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.catalog
    }

    /// For some that have come from another thread. Each loop reads what the one before has asked for.
    pub(crate) fn prefetch_all<'a>(all: impl Iterator<Item = &'a Self> + Clone) {
        all.clone().for_each(|it| prefetch(&it.rounds[..]));
        let rounds = all.flat_map(|it| &it.rounds);
        rounds.clone().for_each(|it| prefetch(&it[..]));
        for (_, change) in rounds.flatten() {
            match change {
                Change::Insert(row) | Change::InsertOrFind(row, _) | Change::Put(Some(row)) => {
                    prefetch(&row[..])
                }
                Change::Mutate(_, parameters) => prefetch(&parameters[..]),
                _ => {}
            }
        }
    }

    pub fn rounds(&self) -> usize {
        self.rounds.len()
    }

    /// Whether it changes a row at which its order among other writers can be told.
    pub fn takes_a_turn(&self) -> bool {
        self.changes().any(|(_, change)| takes_a_turn(change))
    }

    /// Has all that it has gathered so far count as locked from when `since` was issued.
    pub fn backdate(&mut self, since: Timestamp) {
        let count = self.rounds.iter().map(Vec::len).sum();
        if count > 0 && !base::planted!("draw-ahead-of-the-lock") {
            self.backdated = Some(Backdated {
                since,
                count,
                proxy: None,
            });
        }
    }

    pub fn is_backdated(&self) -> bool {
        self.backdated.is_some()
    }

    /// What is backdated of its changes in `slots`.
    pub(crate) fn backdated_in(&self, slots: SlotRange) -> Option<Backdated> {
        let all = self.backdated?;
        let backdated = self.rounds.iter().flatten().take(all.count);
        let count = backdated.filter(|it| slots.contains(it.0.slot())).count();
        (count > 0).then_some(Backdated {
            count,
            proxy: self.rank.map(|it| it.wave),
            ..all
        })
    }

    /// The places of its changes in `slots`, unless no change at all sends a row back.
    pub(crate) fn echo_places_in(&self, slots: SlotRange) -> SmallVec<[u16; 8]> {
        if self.echoes == 0 {
            return SmallVec::new();
        }
        let here = (0..)
            .zip(self.changes())
            .filter(|(_, it)| slots.contains(it.0.slot()));
        here.map(|(place, _)| place).collect()
    }

    /// Whether it stands for several transactions.
    pub fn is_batch(&self) -> bool {
        self.is_batch
    }

    /// In the order in which they take effect.
    pub fn changes(&self) -> impl Iterator<Item = &(Key, Change)> {
        self.rounds.iter().flatten()
    }

    /// The keys of the additions among its first `count` changes, each with that change's place.
    fn additions(&self, count: usize) -> impl Iterator<Item = (usize, &Key)> {
        let changes = self.changes().take(count).enumerate();
        let additions =
            changes.filter(move |(_, (_, change))| is_addition(change) && takes_a_turn(change));
        additions.map(|(place, (key, _))| (place, key))
    }

    fn backdated_count(&self) -> usize {
        self.backdated.map_or(0, |it| it.count)
    }

    pub fn added_rows(&self) -> AddedRows {
        self.rows_added_within(self.backdated_count())
    }

    /// What its [added rows](Self::added_rows) will be, if it uses a number next and adds to no row after that.
    pub fn rows_added_so_far(&self) -> AddedRows {
        self.rows_added_within(usize::MAX)
    }

    fn rows_added_within(&self, count: usize) -> AddedRows {
        let mut rows = AddedRows::new();
        for (_, key) in self.additions(count) {
            if !rows.contains(key) {
                rows.push(key.clone());
            }
        }
        rows
    }

    /// Whether its first `rounds` have all of its [added rows](Self::added_rows).
    pub fn adds_only_within(&self, rounds: usize) -> bool {
        let within: usize = self.rounds.iter().take(rounds).map(Vec::len).sum();
        (self.additions(self.backdated_count())).all(|(place, _)| place < within)
    }

    pub(crate) fn is_in_a_wave(&self) -> bool {
        self.rank.is_some()
    }

    /// All of its numbers must have been drawn with that rank.
    pub fn set_rank(&mut self, rank: Option<Rank>) {
        self.rank = rank;
    }

    /// Whether it has any [added rows](Self::added_rows).
    pub fn may_join_a_wave(&self) -> bool {
        self.additions(self.backdated_count()).next().is_some()
    }

    /// Has it lock rows that it expects to exist, but will not look at.
    pub fn lock_unseen(&mut self, keys: Vec<Key>, mode: Mode) -> Result<(), TxnError> {
        self.has_row_locks = true;
        // A round for each, so that any waiting is done in this order.
        keys.into_iter()
            .try_for_each(|key| self.add_round(vec![(key, Change::lock(mode, Aim::Row))]))
    }

    pub fn upserts(&self) -> Upserts {
        self.upserts
    }

    pub fn echoes(&self) -> usize {
        self.echoes
    }

    /// Adds a record to its change log, unless that would make it too large.
    pub fn log_change(&mut self, record: &[u8]) -> Result<(), TxnError> {
        self.room_bytes = self
            .room_bytes
            .checked_sub(record.len())
            .ok_or(NEEDS_SNAPSHOT)?;
        self.log.append(record);
        Ok(())
    }

    pub(crate) fn has_logged_changes(&self) -> bool {
        self.log.records > 0
    }

    /// How many transactions its change log is of.
    pub(crate) fn log_transactions(&self) -> u64 {
        self.log.transactions
    }

    /// Has its last round write its change log too, beside a row that it changes.
    pub(crate) fn close_change_log(&mut self, number: u64, host: &base::Host) {
        self.log.number = Some(number);
        let changed = self.changes().filter(|it| !matches!(it.1, Change::Lock(_)));
        self.log.slot = changed.last().expect("it has logged a change").0.slot();
        let last = self.rounds.last_mut().expect("it has a change");
        last.extend(self.log.take_pieces(host));
    }

    /// Adds a round, and answers it as expected. A change whose row comes back is answered with
    /// [`Written::Mutated`] all the same.
    pub(crate) fn gather(&mut self, changes: Vec<(Key, Change)>) -> Result<Vec<Written>, TxnError> {
        let written =
            Option::from_iter(changes.iter().map(|it| predict(&it.1))).ok_or(NEEDS_SNAPSHOT)?;
        self.add_round(changes).map(|()| written)
    }

    /// Fails if that makes too many changes, or two to one row, or if an answer cannot be predicted.
    pub fn add_round(&mut self, mut changes: Vec<(Key, Change)>) -> Result<(), TxnError> {
        let earlier = || self.rounds.iter().flatten();
        let size = |(key, change): &(Key, Change)| key.as_bytes().len() + change.size_bytes();
        let bytes: usize = changes.iter().map(size).sum();
        if !(1..=MAX_CHANGES - earlier().count()).contains(&changes.len())
            || bytes > self.room_bytes
        {
            return Err(NEEDS_SNAPSHOT);
        }
        let is_predicted = |(place, (key, change)): (usize, &(Key, Change))| {
            let clashes = |other: &(Key, Change)| {
                other.0 == *key
                    && !other.1.is_key_share()
                    && !(is_row_lock(&other.1) && matches!(change, Change::Mutate(..)))
            };
            (predict(change).is_some() || is_row_lock(change))
                && (is_parents_lock(change) || !earlier().chain(&changes[..place]).any(clashes))
        };
        if !changes.iter().enumerate().all(is_predicted) {
            return Err(NEEDS_SNAPSHOT);
        }
        self.room_bytes -= bytes;
        self.echoes += changes.iter().filter(|it| is_echoed(&it.1)).count();
        if !changes.iter().all(|(_, change)| change.is_key_share()) {
            let kept = || {
                self.rounds
                    .iter()
                    .flatten()
                    .filter(|it| keeps_its_row(&it.1))
            };
            let is_kept = |key: &Key| kept().any(|it| it.0 == *key);
            changes.retain(|(key, change)| !(change.is_key_share() && is_kept(key)));
        }
        self.rounds.push(changes);
        Ok(())
    }
}

fn predict(change: &Change) -> Option<Written> {
    match change {
        Change::Lock(_) => is_parents_lock(change).then_some(Written::Locked(None)),
        Change::Insert(_) | Change::InsertOrFind(..) => Some(Written::Inserted),
        Change::Mutate(it, _) => (it.echo != Echo::Before).then_some(Written::Mutated),
        Change::Put(_) => Some(Written::Mutated),
        Change::Remove(_) => None,
    }
}

/// Whether it leaves a row that nobody else can delete, so that a child needs no lock on that.
fn keeps_its_row(change: &Change) -> bool {
    change.mode() == Mode::NoKeyUpdate
}

/// As `FOR UPDATE` takes. The commit fails if the row is missing, and its contents are not used.
pub(crate) fn is_row_lock(change: &Change) -> bool {
    matches!(change, Change::Lock(it) if it.mode > Mode::KeyShare && (it.aim, it.if_held) == (Aim::Row, IfHeld::Wait))
}

/// The row that a change has sent back for a RETURNING.
pub(crate) fn echo_in(written: Written) -> Option<Bytes> {
    match written {
        Written::Updated(row) | Written::Replaced(row) | Written::Deleted(row) => Some(row),
        _ => None,
    }
}

/// Whether it may join an escrow.
pub(crate) fn is_addition(change: &Change) -> bool {
    matches!(change, Change::Mutate(it, _) if it.echo == Echo::Nothing && it.is_additive())
}

pub(crate) fn takes_a_turn(change: &Change) -> bool {
    matches!(change, Change::Mutate(it, _) if !it.may_be_reserved())
}

fn is_echoed(change: &Change) -> bool {
    matches!(change, Change::Mutate(it, _) if it.echo == Echo::Row)
}

fn is_parents_lock(change: &Change) -> bool {
    matches!((change, Change::KEY_SHARE), (Change::Lock(lock), Change::Lock(it)) if *lock == it)
}
