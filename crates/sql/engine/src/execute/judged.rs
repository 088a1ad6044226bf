//! Keeps account of the rows whose newest versions a statement at READ COMMITTED judges.
//!
//! If it has thereby seen [part of a commit](coordinator::MixedRead), it meets a conflict, and so begins
//! again if it can. It could lose that race at a hot row every time. So a statement that has lost
//! twice takes the locks of its last attempt before it takes its next snapshot. No lock keeps a new row
//! from coming, so one that keeps finding gaps settles for the rows of its snapshot in the end.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use base::Key;
use catalog::Table;
use coordinator::{
    Aim, Change, IfHeld, Lock, MixedRead, Mode, Reader, Transaction, TxnError, Written,
};
use planner::{Operator, Plan, Purpose, Root};
use types::{Action, Selection, SqlError};

use super::{Context, Parameters};
use crate::{Caller, Cause, Charge, Failure, Memory};

/// After this a statement begins again only for a gap among the rows that it locks, or for a commit
/// that has changed both one of those and a row that it has read.
const MAX_RESTARTS_FOR_GAPS: usize = 8;
/// Nor is a statement taken back for one after more changes than this, unless it is the first of its
/// transaction to lock anything. Its shards might have no room to note them all.
const MAX_CHANGES_FOR_GAPS: usize = 50_000;
/// After this it leaves out the rows that its snapshot does not choose, as PostgreSQL does. It could
/// otherwise starve, and hold up the writers of its rows meanwhile.
const MAX_RESTARTS_FOR_FOUND_GAPS: usize = 64;
/// It also does once the runs that mind only such gaps have locked more rows than this between them.
const MAX_LATE_CHANGES: usize = 20_000;

/// One run of a statement that can begin again.
#[derive(Default)]
pub struct Attempt {
    restarts: usize,
    is_first_to_lock: bool,
    only_locks: bool,
    changes: Cell<usize>,
    /// Those of the earlier runs that minded only gaps which they found.
    late_changes: usize,
    /// Whether it has failed for such a gap, and for nothing else.
    has_found_gap: Cell<bool>,
    /// Absent if its locks are not noted.
    taken: Option<RefCell<Taken>>,
    /// How often it has taken each lock for its session.
    session_locks: RefCell<BTreeMap<(Key, Mode), usize>>,
    /// Whether it may wait for one of those. Its other locks then cannot be taken ahead in their order.
    waits_for_session_lock: Cell<bool>,
    /// Whether it has done what cannot be taken back.
    is_final: Cell<bool>,
}

struct Taken {
    rounds: Vec<(Order, Vec<(Key, Change)>)>,
    charge: Charge,
}

/// How the locks of one round are taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    InTurn,
    AtOnce,
}

impl Attempt {
    pub fn first(plan: &Plan, txn: &Transaction) -> Self {
        Self {
            only_locks: matches!(plan.root, Root::Query(_)) && !plan.annex.has_writes(),
            is_first_to_lock: txn.has_locked_nothing(),
            ..Self::default()
        }
    }

    /// The one after this. It notes its locks, as far as `memory` allows.
    pub fn next(&self, memory: &Memory) -> Self {
        let (rounds, charge) = (Vec::new(), memory.charge());
        Self {
            restarts: self.restarts + 1,
            is_first_to_lock: self.is_first_to_lock,
            only_locks: self.only_locks,
            late_changes: match self.restarts < MAX_RESTARTS_FOR_GAPS {
                true => 0,
                false => self.late_changes + self.changes.get(),
            },
            taken: Some(Taken { rounds, charge }.into()),
            ..Self::default()
        }
    }

    pub fn has_noted_locks(&self) -> bool {
        !self.waits_for_session_lock.get()
            && (self.taken.iter()).any(|it| !it.borrow().rounds.is_empty())
    }

    pub fn is_final(&self) -> bool {
        self.is_final.get()
    }

    /// Whether the next run starts with all of its locks. A writer that it has once got ahead of then
    /// stays behind it.
    pub fn keeps_locks(&self) -> bool {
        self.only_locks && self.has_found_gap.get()
    }

    /// `depth` is that of the savepoint at which its statement began.
    pub async fn take_back(&self, txn: &mut Transaction, depth: usize) -> Result<(), TxnError> {
        match self.keeps_locks() {
            true => Ok(()),
            false => txn.roll_back_to(depth).await,
        }
    }

    pub async fn release_session_locks(&self, caller: &Caller) -> Result<(), TxnError> {
        for ((key, mode), count) in self.session_locks.take() {
            for _ in 0..count {
                caller.locks.unlock(key.clone(), mode).await?;
            }
        }
        caller.count_locks();
        Ok(())
    }

    pub async fn retake_locks(&self, txn: &mut Transaction) -> Result<(), TxnError> {
        let rounds = (self.taken.as_ref()).map(|it| mem::take(&mut it.borrow_mut().rounds));
        let (rounds, reader) = (rounds.unwrap_or_default(), txn.reader());
        txn.hold_tentatively();
        for (order, locks) in rounds {
            match order {
                Order::InTurn => txn.write_in_order(&reader, locks).await?,
                Order::AtOnce => txn.write(locks).await?,
            };
        }
        Ok(())
    }

    fn minds_gaps(&self) -> bool {
        self.restarts < MAX_RESTARTS_FOR_GAPS && self.is_easy_to_take_back()
    }

    fn minds_found_gaps(&self) -> bool {
        self.restarts < MAX_RESTARTS_FOR_FOUND_GAPS
            && self.late_changes + self.changes.get() <= MAX_LATE_CHANGES
    }

    fn is_easy_to_take_back(&self) -> bool {
        self.is_first_to_lock || self.changes.get() <= MAX_CHANGES_FOR_GAPS
    }

    fn note(&self, order: Order, locks: impl Iterator<Item = (Key, Change)>) {
        let Some(mut taken) = self.taken.as_ref().map(RefCell::borrow_mut) else {
            return;
        };
        let locks = Vec::from_iter(locks);
        let key_bytes: usize = locks.iter().map(|(key, _)| key.as_bytes().len()).sum();
        let bytes = taken.charge.bytes() + size_of_val(&locks[..]) + key_bytes;
        if !locks.is_empty() && taken.charge.try_set(bytes).is_ok() {
            taken.rounds.push((order, locks));
        }
    }
}

/// For each of some changes that judges its row, the key and the lock that it amounts to.
pub(super) type Judging = Vec<Option<(Key, Lock)>>;

impl Context<'_> {
    /// Present if the statement could begin again.
    pub(super) fn attempt(&self) -> Option<Rc<Attempt>> {
        (self.caller.attempt.upgrade())
            .filter(|it| !it.is_final() && self.caller.effects.allow_statement_retry())
    }

    /// Whether it would begin again for what may be no torn read, or for a row that it cannot keep still.
    fn minds_gaps(&self) -> bool {
        self.attempt().is_some_and(|it| it.minds_gaps())
    }

    /// The same, if there is also no risk that it would fail instead.
    fn is_strict(&self) -> bool {
        (self.attempt()).is_some_and(|it| it.minds_gaps())
    }

    /// What the scan of one span is to read with.
    pub(super) fn scanner(&self, purpose: Purpose) -> &Reader {
        if let (Some(mixed), Purpose::LockAll | Purpose::LockSome) = (&self.run.mixed, purpose) {
            mixed.note_search();
        }
        self.reader(purpose)
    }

    fn reader(&self, purpose: Purpose) -> &Reader {
        let annex = &self.run.annex;
        let may_tear = || !annex.reads_only_to_choose || annex.locks_to_choose && self.minds_gaps();
        match (&self.run.mixed, purpose) {
            (Some(mixed), Purpose::Read) if may_tear() => mixed.reader(),
            (Some(mixed), Purpose::Read) if annex.chooses_afresh && self.attempt().is_some() => {
                if annex.may_be_a_claim {
                    mixed.note_claim();
                }
                mixed.chooser()
            }
            (Some(mixed), Purpose::LockAll) if self.attempt().is_some() => mixed.searcher(),
            (Some(mixed), Purpose::LockSome) if self.attempt().is_some() => mixed.sampler(),
            _ => &self.run.reader,
        }
    }

    /// For an operator that has been asked for more rows than it has.
    pub(super) fn note_run_out(&self, operator: &Operator) {
        let might_have_stopped = match operator {
            Operator::Lock(lock) => lock.may_stop_early,
            Operator::Read(read) => read.lock.is_some() && read.purpose == Purpose::LockSome,
            _ => false,
        };
        if let Some(mixed) = self.run.mixed.as_ref().filter(|_| might_have_stopped) {
            mixed.note_run_out();
        }
    }

    /// For locked rows that are newer than the snapshot, and no longer meet the conditions.
    pub(super) fn note_newer_dropped(&self, count: usize) {
        (self.run.mixed.as_ref()).inspect(|it| it.note_newer_dropped(count));
    }

    /// For a row of a join that may have other partners, now that part of it is newer.
    pub(super) fn note_other_partners(&self) {
        (self.run.mixed.as_ref()).inspect(|it| it.note_other_partners());
    }

    /// For each scan of a table's own rows, before it reads any.
    pub(super) fn note_use(
        &self,
        purpose: Purpose,
        table: &Table,
        selection: &Arc<Selection>,
        parameters: &Parameters,
    ) {
        match (&self.run.mixed, purpose) {
            (Some(mixed), Purpose::Read) => mixed.note_use(table.id, selection),
            (Some(mixed), Purpose::LockAll | Purpose::LockSome) => {
                mixed.note_wish(table.id, selection, parameters)
            }
            _ => {}
        }
    }

    /// For rows that are read by key, and so not with that.
    pub(super) fn note_read(&self, purpose: Purpose, keys: &[Key]) -> Result<(), SqlError> {
        if self.run.mixed.is_some() {
            self.reader(purpose).note_keys(keys);
        }
        self.count_notes()
    }

    /// Counts the memory of what has been noted.
    pub(super) fn count_notes(&self) -> Result<(), SqlError> {
        (self.run.mixed.as_ref()).map_or(Ok(()), |mixed| {
            self.hold(&mut self.run.notes_share.borrow_mut(), mixed.size_bytes())
        })
    }

    fn keeps_account(&self) -> bool {
        self.run.mixed.is_some() || self.attempt().is_some_and(|it| it.taken.is_some())
    }

    /// Empty if no account is being kept.
    pub(super) fn judging(&self, changes: &[(Key, Change)]) -> Judging {
        if !self.keeps_account() {
            return Vec::new();
        }
        let judging = |(key, change): &(Key, Change)| lock_of(change).map(|it| (key.clone(), it));
        changes.iter().map(judging).collect()
    }

    /// For the rows of a locking clause.
    pub(super) async fn note_locked(
        &self,
        keys: &[Key],
        lock: Lock,
        answers: &[Written],
    ) -> Result<(), Failure> {
        if !self.keeps_account() {
            return Ok(());
        }
        let judging = keys.iter().map(|key| Some((key.clone(), lock))).collect();
        let order = match lock.if_held.waits() {
            true => Order::InTurn,
            false => Order::AtOnce,
        };
        Box::pin(self.note_judged(judging, order, answers)).await
    }

    /// For an advisory lock of the transaction. Others take it before the rows that it guards.
    pub(super) fn note_advised(&self, key: Key, lock: Lock) {
        if let Some(attempt) = self.attempt() {
            attempt.note(Order::InTurn, [(key, Change::Lock(lock))].into_iter());
        }
    }

    /// For an advisory lock that it has just taken for its session.
    pub(super) fn note_session_lock(&self, key: Key, mode: Mode, if_held: IfHeld) {
        let Some(attempt) = self.attempt() else {
            return;
        };
        *(attempt.session_locks.borrow_mut().entry((key, mode))).or_default() += 1;
        if if_held.waits() {
            attempt.waits_for_session_lock.set(true);
            // It would lose the same race for as long as others queue for that lock.
            (attempt.is_final).set(attempt.restarts >= MAX_RESTARTS_FOR_GAPS);
        }
    }

    /// For the keys at which an upsert has found no row in its way. One may have gone since the snapshot.
    pub(super) async fn note_vacant(&self, keys: Vec<Key>) -> Result<(), Failure> {
        if let Some(mixed) = self.run.mixed.as_ref().filter(|_| self.minds_gaps()) {
            Box::pin(mixed.note_judged(keys)).await?;
        }
        Ok(self.count_notes()?)
    }

    /// The keys of the plain additions among `changes`, if what they add may come of the snapshot.
    pub(super) fn additions_after_reads(&self, changes: &[(Key, Change)]) -> Vec<Key> {
        if !(self.run.mixed.as_ref()).is_some_and(|it| it.has_read()) {
            return Vec::new();
        }
        let adds = |it: &Change| matches!(it, Change::Mutate(it, _) if it.may_be_reserved());
        let additions = changes.iter().filter(|(_, change)| adds(change));
        additions.map(|(key, _)| key.clone()).collect()
    }

    /// For those, once they are made. Each may have waited for a writer that overwrote its row.
    /// Their rows are never locked ahead, since that would hold up other additions.
    pub(super) async fn note_added(&self, keys: Vec<Key>) -> Result<(), Failure> {
        if let Some(mixed) = self.run.mixed.as_ref().filter(|_| self.is_strict()) {
            mixed.note_judged(keys).await?;
        }
        Ok(self.count_notes()?)
    }

    /// For the keys at which an upsert has done nothing. A row may have come there since the snapshot.
    /// As with any row that a change passes over, nothing comes of that unless the change is in WITH.
    pub(super) async fn note_occupied(&self, keys: Vec<Key>) -> Result<(), Failure> {
        let counts = !keys.is_empty() && self.run.annex.has_writes() && self.minds_gaps();
        if let Some(mixed) = self.run.mixed.as_ref().filter(|_| counts) {
            let rows = self.run.reader.get(&keys).await?;
            let new = keys.into_iter().zip(rows).filter(|(_, row)| row.is_none());
            mixed.note_judged(new.map(|(key, _)| key).collect()).await?;
        }
        Ok(self.count_notes()?)
    }

    /// For a round of changes that has failed, perhaps for the newest version of any of its rows.
    pub(super) async fn note_failed(&self, judging: Judging, failure: &Failure) {
        let attempt = (self.attempt()).filter(|it| it.minds_gaps() && may_come_of_a_tear(failure));
        let Some((mixed, attempt)) = self.run.mixed.as_ref().zip(attempt) else {
            return;
        };
        let judged = || judging.iter().flatten();
        attempt.changes.update(|count| count + judging.len());
        attempt.note(
            Order::AtOnce,
            judged().map(|(key, lock)| (key.clone(), again(*lock))),
        );
        let _fails_anyway = mixed
            .note_judged(judged().map(|it| it.0.clone()).collect())
            .await;
    }

    pub(super) async fn note_judged(
        &self,
        judging: Judging,
        order: Order,
        answers: &[Written],
    ) -> Result<(), Failure> {
        let answered = || {
            (judging.iter().zip(answers)).filter_map(|(it, answer)| it.as_ref().zip(Some(answer)))
        };
        if let Some(attempt) = self.attempt() {
            attempt.changes.update(|count| count + answers.len());
            // Another row may have taken the key of one that is missing, and may do so every time.
            let held = answered().filter(|((_, lock), it)| match it {
                Written::Unmatched => lock.aim == Aim::Row,
                _ => it.has_changed_row() || it.has_pinned_row(),
            });
            attempt.note(
                order,
                held.map(|((key, lock), _)| (key.clone(), again(*lock))),
            );
        }
        let Some(mixed) = &self.run.mixed else {
            return Ok(());
        };
        let mut judged = Vec::new();
        let minds_passed_rows = self.run.annex.has_writes() && self.minds_gaps();
        for ((key, lock), answer) in answered() {
            match answer {
                Written::LockedNewer(row) => mixed.note_newer(key, row),
                Written::Unmatched | Written::Moved if lock.aim == Aim::Row => {
                    mixed.note_missing(key)
                }
                _ => {}
            }
            if lock.if_held == IfHeld::Skip {
                mixed.note_skipping();
            }
            match (answer, lock.mode) {
                (Written::Locked(_), Mode::KeyShare) => mixed.note_shared(key),
                (Written::Locked(_), _) if lock.aim == Aim::Row => {}
                (Written::Skipped | Written::Inserted, _) => {}
                // Nothing comes of a row that a change passes over, unless that change is in WITH.
                (Written::Unmatched, _) if lock.aim == Aim::NewestRow && !minds_passed_rows => {}
                (Written::LockedNewer(row), Mode::KeyShare) => {
                    self.retain(key.as_bytes().len() + row.len())?;
                    mixed.note_unguarded(key, row);
                    judged.push(key.clone());
                }
                _ => judged.push(key.clone()),
            }
        }
        Box::pin(mixed.note_judged(judged)).await?;
        Ok(self.count_notes()?)
    }

    pub(super) async fn refuse_if_torn(&self) -> Result<(), Failure> {
        let Some(mixed) = &self.run.mixed else {
            return Ok(());
        };
        let is_torn = async {
            let leaves_gap = self.leaves_gap(mixed).await?;
            Ok::<_, TxnError>(leaves_gap || mixed.is_torn(self.is_strict()).await?)
        };
        match Box::pin(is_torn).await? && !base::planted!("show-part-of-a-commit") {
            true => Err(Failure::torn_read()),
            false => Ok(self.count_notes()?),
        }
    }

    async fn leaves_gap(&self, mixed: &MixedRead) -> Result<bool, TxnError> {
        let Some(attempt) = self.attempt().filter(|it| it.is_easy_to_take_back()) else {
            return Ok(false);
        };
        if attempt.minds_gaps() {
            return mixed.has_gap(!attempt.only_locks && self.is_strict()).await;
        }
        let has_gap = attempt.minds_found_gaps() && mixed.has_gap(false).await?;
        attempt.has_found_gap.set(has_gap);
        Ok(has_gap)
    }

    /// Puts a conflict in place of an error that may have come of values which never stood together.
    pub(super) async fn blame_a_tear<T>(&self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        if (outcome.as_ref()).is_err_and(may_come_of_a_tear)
            && let Err(torn) = Box::pin(self.refuse_if_torn()).await
            && torn.cause == Cause::Conflict
        {
            self.attempt().inspect(|it| it.has_found_gap.set(false));
            return Err(torn);
        }
        outcome
    }
}

/// The classes are those of cardinality, data, constraints and views' check options.
fn may_come_of_a_tear(failure: &Failure) -> bool {
    matches!(&failure.error.state.code()[..2], "21" | "22" | "23" | "44")
}

/// `None` if the statement makes nothing of the row that `change` finds.
pub(super) fn lock_of(change: &Change) -> Option<Lock> {
    let (aim, if_held) = (Aim::NewestRow, IfHeld::Wait);
    let mode = match change {
        Change::Mutate(it, _) if it.may_be_reserved() => return None,
        Change::Mutate(it, _) if matches!(it.action, Action::Delete) => Mode::Update,
        Change::Mutate(..) => Mode::NoKeyUpdate,
        Change::InsertOrFind(_, mode) => (*mode)?,
        Change::Lock(lock) if lock.aim == Aim::Row => return Some(*lock),
        Change::Lock(lock) if lock.aim == Aim::NewestRow && lock.mode > Mode::KeyShare => {
            return Some(*lock);
        }
        _ => return None,
    };
    Some(Lock { mode, aim, if_held })
}

/// Takes `lock` on whatever row is now at its key. If that cannot be had at once, the statement
/// itself will find out.
fn again(lock: Lock) -> Change {
    Change::Lock(Lock {
        aim: Aim::NewestRow,
        if_held: match lock.if_held {
            IfHeld::Fail => IfHeld::Skip,
            other => other,
        },
        ..lock
    })
}
