//! Commits a transaction that arrives whole and reads nothing, without a snapshot.
//!
//! Its statements are first run in a *speculative* transaction, which sends nothing. That gathers
//! their changes, and answers each as if it had succeeded. A row that a change should send back is
//! not known until the commit.
//!
//! Such a transaction holds a lock on every row that it depends on, so it can work on the newest
//! versions and in effect run at its commit timestamp. It never conflicts. There are three ways to
//! commit it, each the fallback of the one before:
//!
//! 1. *At once*: one message to each shard locks, changes and prepares. It succeeds or says nothing.
//! 2. *In order*: a statement at a time, waiting for locks as the application meant it to, so that
//!    the first statement to fail is the one reported.
//! 3. As an ordinary transaction, which is the caller's business.
//!
//! One that has drawn a number after a change has its locks [backdated](Backdated). It cannot be
//! committed in order, since its numbers would be stale once it had waited.

mod fallback;
mod fused;
mod group;
mod in_order;
mod pending_commit;
mod proxies;
mod waves;

use std::sync::Arc;
use std::time::Duration;

use base::prefetch::prefetch;
use base::{Key, SlotRange, Timestamp};
use bytes::Bytes;
use oracle::{CatalogEpoch, Stamp};
use protocol::{Aim, Backdated, Change, IfHeld, Mode, WriteBasis, Written};
use types::Echo;

pub(crate) use self::fused::PendingCommits;
pub use self::group::Group;
pub(crate) use self::waves::Waves;
pub use self::waves::{AddedRows, Rank};
use crate::change_log::ChangeLog;
use crate::{CancelFlag, Coordinator, Interruption, Transaction, TxnError};

/// The most rows that a blind transaction changes.
const MAX_CHANGES: usize = 256;

const NEEDS_SNAPSHOT: TxnError = TxnError::Interrupted(Interruption::NeedsSnapshot);

/// The changes of a whole transaction, each of which is expected to find its row.
#[derive(Clone)]
pub struct Blind {
    /// The schema that they were planned for.
    catalog: CatalogEpoch,
    /// Each holds the changes that an ordinary transaction would have sent together.
    rounds: Vec<Vec<(Key, Change)>>,
    /// How many of the changes send their row back.
    echoes: usize,
    /// How much more it may gather, so that each shard's share fits in one request.
    room_bytes: usize,
    upserts: Upserts,
    backdated: Option<Backdated>,
    is_group: bool,
    /// If so, it might have to wait for a proxy that it had itself brought about.
    has_row_locks: bool,
    rank: Option<Rank>,
    /// Whether it has been refused before, with other numbers.
    has_redrawn: bool,
    log: ChangeLog,
}

/// What a blind transaction expects `ON CONFLICT DO UPDATE` to do.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Upserts {
    #[default]
    Update,
    Insert,
}

/// How long a blind transaction may wait to prepare. Nothing interrupts its decision.
pub struct Timeouts {
    pub at_most: Option<Duration>,
    pub cancel: Arc<CancelFlag>,
}

pub struct BlindCommit {
    pub timestamp: Timestamp,
    /// The rows that were sent back, in the order of their changes.
    pub echoes: Vec<Bytes>,
}

/// After each of these but [`BlindError::OutcomeUnknown`], the transaction has left no trace.
#[derive(Debug)]
pub enum BlindError {
    /// The rounds before this one succeed, and it fails.
    Round(usize, TxnError),
    /// A change did not find what was expected, so it must be run as an ordinary transaction.
    Mispredicted,
    /// Another had one of its rows after it drew. It may be tried again, with new numbers.
    Overtaken,
    /// It must be run as an ordinary transaction for some other reason.
    NeedsSnapshot,
    /// It waited too long, most likely for a lock, or was cancelled. It can be run again either way.
    TimedOut,
    /// With the [echoes](BlindCommit::echoes) that hold if it has committed.
    OutcomeUnknown(Vec<Bytes>),
}

impl Blind {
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
    fn backdated_in(&self, slots: SlotRange) -> Option<Backdated> {
        let all = self.backdated?;
        let backdated = self.rounds.iter().flatten().take(all.count);
        let count = backdated.filter(|it| slots.contains(it.0.slot())).count();
        (count > 0).then_some(Backdated {
            count,
            proxy: self.rank.map(|it| it.wave),
            ..all
        })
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

/// A blind transaction was planned on a guess at the schema, which only its commit checks.
fn refuse_new_schema() -> Result<(), TxnError> {
    if base::planted!("trust-a-guessed-schema") {
        return Ok(());
    }
    base::rare!("txn: the schema changed under a blind transaction");
    Err(NEEDS_SNAPSHOT)
}

/// Whether it leaves a row that nobody else can delete, so that a child needs no lock on that.
fn keeps_its_row(change: &Change) -> bool {
    change.mode() == Mode::NoKeyUpdate
}

/// As `FOR UPDATE` takes. The commit fails if the row is missing, and its contents are not used.
fn is_row_lock(change: &Change) -> bool {
    matches!(change, Change::Lock(it) if it.mode > Mode::KeyShare && (it.aim, it.if_held) == (Aim::Row, IfHeld::Wait))
}

/// The row that a change has sent back for a RETURNING.
fn echo_in(written: &Written) -> Option<Bytes> {
    written.row().filter(|_| written.has_changed_row()).cloned()
}

fn takes_a_turn(change: &Change) -> bool {
    matches!(change, Change::Mutate(it, _) if !it.may_be_reserved())
}

fn is_echoed(change: &Change) -> bool {
    matches!(change, Change::Mutate(it, _) if it.echo == Echo::Row)
}

fn is_parents_lock(change: &Change) -> bool {
    matches!((change, Change::KEY_SHARE), (Change::Lock(lock), Change::Lock(it)) if *lock == it)
}

impl Transaction {
    pub fn is_speculative(&self) -> bool {
        self.gathered.is_some()
    }

    /// What it has gathered so far, if it is speculative.
    pub fn gathered(&self) -> Option<&Blind> {
        self.gathered.as_ref()
    }

    /// Has it lock rows that it expects to exist, but will not look at.
    pub fn lock_unseen(&mut self, keys: Vec<Key>, mode: Mode) -> Result<(), TxnError> {
        let blind = self.gathered.as_mut().expect("it is speculative");
        blind.has_row_locks = true;
        // A round for each, so that any waiting is done in this order.
        keys.into_iter()
            .try_for_each(|key| blind.add_round(vec![(key, Change::lock(mode, Aim::Row))]))
    }

    /// See [`Blind::backdate`].
    pub fn backdate(&mut self, since: Timestamp) {
        self.gathered
            .as_mut()
            .expect("it is speculative")
            .backdate(since);
    }

    /// What it has gathered, unless that is nothing.
    pub fn into_gathered(mut self) -> Option<Blind> {
        self.gathered.take().filter(|blind| blind.rounds() > 0)
    }
}

impl Coordinator {
    /// The schema that is most likely in force.
    pub fn likely_catalog(&self) -> CatalogEpoch {
        self.0.oracle.likely_catalog()
    }

    /// Starts a speculative transaction under that schema. Whatever it would read fails.
    pub fn speculate(&self, upserts: Upserts) -> Transaction {
        self.speculate_from(self.begin_blind(self.likely_catalog(), upserts))
    }

    /// The same, for one that has gathered `blind` already.
    pub fn speculate_from(&self, blind: Blind) -> Transaction {
        let (timestamp, catalog) = (Timestamp::ZERO, blind.catalog);
        let mut transaction =
            Transaction::new(&self.0, Stamp::new(timestamp, catalog), WriteBasis::Blind);
        transaction.snapshot.is_readable = false;
        transaction.gathered = Some(blind);
        transaction
    }

    /// Starts to gather changes that are planned for the schema of that epoch.
    pub fn begin_blind(&self, catalog: CatalogEpoch, upserts: Upserts) -> Blind {
        Blind {
            catalog,
            rounds: Vec::with_capacity(4),
            echoes: 0,
            room_bytes: self.0.host.limits().piece_bytes,
            upserts,
            backdated: None,
            is_group: false,
            has_row_locks: false,
            rank: None,
            has_redrawn: false,
            log: ChangeLog::default(),
        }
    }
}
