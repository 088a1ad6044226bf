//! Answers at the coordinator what a transaction's own locks have already settled.
//!
//! Nobody else can change a row that the transaction has locked and been sent. So an update of it is
//! worked out here, and the new row is *buffered* until it can travel with the prepare. If the lock
//! has been lost meanwhile, the prepare fails as it would have anyway.
//!
//! The shards know nothing of buffered rows, so they are flushed before anything could read them.
//! Nothing is buffered under a savepoint, which the shards must be able to go back to.

use std::mem;

use base::{Key, Slot, SlotRange, TableId};
use bytes::Bytes;
use shard::protocol::{Aim, Change, Lock, Mode, Written};
use value::{Action, Echo};

use crate::{Transaction, TxnError, Verdict};

/// The most rows that one transaction keeps, and that one write may have if any is to be kept.
const MAX_ROWS: usize = 64;
const MAX_ROW_BYTES: usize = 2048;

/// Whether the running statement's writes may be buffered.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Buffering {
    /// The statement reads no row but by writing or locking it.
    Allowed,
    #[default]
    Forbidden,
}

#[derive(Default)]
pub(crate) struct Buffer {
    buffering: Buffering,
    rows: Vec<LockedRow>,
    /// The rows and the home as they were before a statement that runs on a guess changed them.
    before_guess: Option<(Vec<LockedRow>, Option<Slot>)>,
}

#[derive(Clone)]
struct LockedRow {
    key: Key,
    row: Bytes,
    /// At least [`Mode::NoKeyUpdate`].
    mode: Mode,
    /// Whether its shard has yet to be told of `row`.
    is_dirty: bool,
}

impl LockedRow {
    /// Makes `change`, unless the shard must. The shard also reports any error.
    fn make(&mut self, change: &Change, max_row_bytes: usize) -> Option<Written> {
        let (new, written) = match change {
            Change::Lock(Lock { mode, aim, .. }) if *mode <= self.mode && *aim != Aim::Key => {
                let row = (*mode > Mode::KeyShare).then(|| self.row.clone());
                return Some(Written::Locked(row));
            }
            Change::Put(Some(new)) => (new.clone(), Written::Mutated),
            Change::Mutate(mutation, parameters) if mutation.action != Action::Delete => {
                if !mutation.matches(&self.row, parameters).ok()? {
                    return Some(Written::Unmatched);
                }
                let new = mutation.apply(&self.row, parameters).ok()??;
                let written = match mutation.echo {
                    Echo::Nothing => Written::Mutated,
                    Echo::Row => Written::Updated(new.clone()),
                    Echo::Before => Written::Replaced(self.row.clone()),
                };
                (new, written)
            }
            _ => return None,
        };
        (new.len() <= max_row_bytes).then(|| {
            (self.row, self.is_dirty) = (new, true);
            written
        })
    }
}

impl Buffer {
    /// The rows in these slots that their shards have yet to be told of.
    pub fn dirty_rows(&self, slots: SlotRange) -> Vec<(Key, Bytes)> {
        let dirty = (self.rows.iter()).filter(|it| it.is_dirty && slots.contains(it.key.slot()));
        dirty.map(|it| (it.key.clone(), it.row.clone())).collect()
    }

    fn has(&self, key: &Key) -> bool {
        self.rows.iter().any(|it| it.key == *key)
    }
}

impl Transaction {
    pub fn set_buffering(&mut self, buffering: Buffering) {
        self.buffer.buffering = buffering;
    }

    /// Whether its next write might need no shard.
    pub fn knows_locked_rows(&self) -> bool {
        !self.buffer.rows.is_empty()
    }

    /// Whether a read of any of these tables needs a [flush](Self::flush) first.
    pub fn has_buffered(&self, tables: &[TableId]) -> bool {
        (self.buffer.rows.iter()).any(|it| it.is_dirty && tables.contains(&it.key.table()))
    }

    /// Sends the buffered rows to their shards, and forgets all that it knew of locked rows.
    pub async fn flush(&mut self) -> Result<(), TxnError> {
        if let (Some(guess), Some(_)) = (&self.snapshot.guess, &self.buffer.before_guess) {
            // The shards could not tell the running statement's changes from the earlier ones.
            return Err(guess.lose());
        }
        let dirty = self.buffer.dirty_rows(SlotRange::ALL).into_iter();
        let puts = Vec::from_iter(dirty.map(|(key, row)| (key, Change::Put(Some(row)))));
        self.buffer.rows.clear();
        if !puts.is_empty() && !base::planted!("flush-nothing") {
            base::rare!("txn: buffered rows are flushed");
            Box::pin(self.write_at_shards(self.snapshot(), puts)).await?;
        }
        Ok(())
    }

    /// Makes the changes here if all of them can be, and otherwise has the shards make them all.
    pub(crate) async fn write_through_buffer(
        &mut self,
        snapshot: base::Timestamp,
        changes: Vec<(Key, Change)>,
    ) -> Result<Vec<Written>, TxnError> {
        if let Some(written) = self.write_to_buffer(&changes) {
            return Ok(written);
        }
        // A foreign key's lock on a row changes nothing, and needs nothing of it but its existence.
        let meets_a_row =
            |(key, change): &(_, Change)| !change.is_key_share() && self.buffer.has(key);
        if changes.iter().any(meets_a_row) {
            self.flush().await?;
        }
        let locks = self.locks_to_remember(&changes);
        let written = match self.snapshot.guess.clone() {
            Some(guess) => Box::pin(self.write_on_a_guess(guess, changes)).await?,
            None => self.write_at_shards(snapshot, changes).await?,
        };
        for (place, key, mode) in locks {
            if let Some(row) = written[place].row()
                && row.len() <= self.max_row_bytes()
            {
                self.buffer.rows.push(LockedRow {
                    key,
                    row: row.clone(),
                    mode,
                    is_dirty: false,
                });
            }
        }
        Ok(written)
    }

    fn write_to_buffer(&mut self, changes: &[(Key, Change)]) -> Option<Vec<Written>> {
        let is_held = |(key, _): &(Key, Change)| self.buffer.has(key);
        if self.buffer.buffering == Buffering::Forbidden
            || changes.is_empty()
            || !changes.iter().all(is_held)
        {
            return None;
        }
        let (mut rows, max_row_bytes) = (self.buffer.rows.clone(), self.max_row_bytes());
        let make = |(key, change): &(Key, Change)| {
            (rows.iter_mut().find(|it| it.key == *key))?.make(change, max_row_bytes)
        };
        let written: Vec<_> = changes.iter().map(make).collect::<Option<_>>()?;
        let changed = written.iter().position(Written::has_changed_row);
        let before = (mem::replace(&mut self.buffer.rows, rows), self.home);
        if self.snapshot.guess.is_some() {
            self.buffer.before_guess.get_or_insert(before);
        }
        self.home = self.home.or(changed.map(|place| changes[place].0.slot()));
        self.let_guess_stand();
        Some(written)
    }

    /// Takes back what a statement has buffered if its guess is lost, since it will be run again.
    pub(crate) fn settle_buffer(&mut self, verdict: Verdict) {
        if let Some(before) = self.buffer.before_guess.take()
            && verdict == Verdict::Lost
            && !base::planted!("keep-a-buffered-row-of-a-lost-guess")
        {
            (self.buffer.rows, self.home) = before;
        }
    }

    /// The places among `changes` of the locks whose rows are worth keeping.
    fn locks_to_remember(&self, changes: &[(Key, Change)]) -> Vec<(usize, Key, Mode)> {
        let is_only_locks = changes.iter().all(|it| matches!(it.1, Change::Lock(_)));
        if self.buffer.buffering == Buffering::Forbidden
            || self.savepoints() > 0
            || self.buffer.rows.len() + changes.len() > MAX_ROWS
            || !is_only_locks
        {
            return Vec::new();
        }
        let worth_keeping = |(place, (key, change)): (usize, &(Key, Change))| match change {
            Change::Lock(lock) if lock.aim == Aim::Row && lock.mode >= Mode::NoKeyUpdate => {
                let is_repeated = changes[..place].iter().any(|(other, _)| other == key);
                (!is_repeated).then(|| (place, key.clone(), lock.mode))
            }
            _ => None,
        };
        (changes.iter().enumerate().filter_map(worth_keeping)).collect()
    }

    /// All of the buffer must fit in one request.
    fn max_row_bytes(&self) -> usize {
        MAX_ROW_BYTES.min(self.shared.host.limits().piece_bytes / MAX_ROWS)
    }
}
