//! What one change makes of one row.

use std::borrow::Cow;

use base::{Key, Timestamp, TxnId};
use bytes::Bytes;
use protocol::{
    Aim, Caller, Change, Found, IfHeld, Lock, Mode, OnConflict, Refusal, WriteBasis, Written,
    too_large,
};
use types::key::MAX_BOUND_BYTES;
use types::{Echo, Type};

use super::claim::Claim;
use super::costly::{Computed, Evaluation, Job, TOO_COSTLY_TO_BE_BLIND, Unjudged, matches_cheaply};
use super::write::{IfLocked, Writer};
use crate::leader::Leader;
use crate::leader::precedence::passes;
use crate::locks::footprint::row_cost;
use crate::locks::{Held, Want};
use crate::mvcc::versions::{RowWrite, Version};

/// A row as a change finds it.
struct Target<'a> {
    key: &'a Key,
    /// The transaction's own, or else the newest.
    row: Option<&'a Bytes>,
    /// The newest version, if it is another's and the snapshot does not show it.
    unseen: Option<&'a Version>,
    /// Whether the transaction had a row lock on it in memory, before this change.
    had_row_lock: bool,
}

/// What a change leaves behind.
enum Mark {
    Nothing,
    RowLock(Mode),
    Row(Option<Bytes>),
}

impl Writer<'_> {
    /// `previewed` may know the row's newest version, once the row is held.
    pub(super) async fn change(
        &self,
        key: &Key,
        change: Change,
        previewed: impl FnOnce() -> Option<Option<Version>>,
    ) -> Result<Written, Refusal> {
        let (leader, participant) = (self.leader, self.participant);
        if is_too_long(key) {
            return self.change_at_an_impossible_key(&change);
        }
        if change.is_key_share() && participant.holdings.adds_to(key) {
            return Ok(Written::Locked(None));
        }
        leader.come_back_to(participant, key).await?;
        self.await_turn_at(key).await?;
        self.note_before(key, &change);
        if participant.holdings.has_open_addition(key) {
            return match Box::pin(self.change_added_row(key, change)).await {
                Err(Refusal::Conflict(_)) if self.will_retry() => Ok(Written::Outdated),
                Err(Refusal::Conflict(_)) if self.may_refresh() => Ok(Written::Stale),
                outcome => outcome,
            };
        }
        let claim = match self.try_claim(key, &change).transpose() {
            Some(claim) => claim,
            None => Box::pin(self.await_claim(key, &change)).await,
        };
        let before = match claim {
            Err(Refusal::Conflict(_)) if self.may_refresh() => return Ok(Written::Stale),
            Err(Refusal::Conflict(_)) if self.will_retry() => return Ok(Written::Outdated),
            Err(refusal) => return Err(refusal),
            Ok(Claim::Settled(written)) => return Ok(written),
            Ok(Claim::Granted(before)) => before,
        };
        let mut previewed = previewed();
        if matches!(change, Change::Insert(_) | Change::InsertOrFind(..)) {
            let stored = previewed.get_or_insert_with(|| leader.latest_stored(key));
            if self.is_vacated(key, stored.as_ref()) {
                previewed = None;
                Box::pin(self.mark_replacement(key)).await?;
            }
        }
        let row_lock_if_stale = match change {
            Change::InsertOrFind(_, mode) => mode,
            _ => names_a_row(&change).then(|| self.want(&change).mode()),
        };
        let kept_change = self.will_retry().then(|| change.clone());
        let outcome = match self.change_held_row(key, change, before, previewed, &[]) {
            Ok(written) => Ok(written),
            Err(Unjudged::Refused(refusal)) => Err(refusal),
            Err(Unjudged::TooCostly(job)) => Box::pin(self.change_costly(key, job, before)).await,
        };
        if matches!(outcome, Err(Refusal::Conflict(_))) && self.may_refresh() {
            base::rare!("shard: a writer is told to refresh its snapshot");
            self.keep_only(key, before, row_lock_if_stale);
            return Ok(Written::Stale);
        }
        match (outcome, kept_change) {
            (Err(Refusal::Conflict(_)), Some(change)) => Ok(self.pass_stale(key, &change, before)),
            (outcome, _) => outcome,
        }
    }

    /// The same for a fused request, if that takes only a claim and a judgement. Otherwise it returns `None`,
    /// and has done nothing. The `change` that it makes is left hollow.
    pub(super) fn change_at_once(
        &self,
        key: &Key,
        change: &mut Change,
    ) -> Result<Option<Written>, Refusal> {
        if is_too_long(key) || self.participant.holdings.adds_to(key) {
            return Ok(None);
        }
        let inserts = matches!(change, Change::Insert(_) | Change::InsertOrFind(..));
        let stored = inserts.then(|| self.leader.latest_stored(key));
        if (stored.as_ref()).is_some_and(|it| self.is_vacated(key, it.as_ref()))
            && !base::planted!("insert-at-once-over-a-deleted-row")
        {
            return Ok(None);
        }
        let before = match self.try_claim(key, change)? {
            None => return Ok(None),
            Some(Claim::Settled(written)) => return Ok(Some(written)),
            Some(Claim::Granted(before)) => before,
        };
        let change = std::mem::replace(change, Change::Put(None));
        match self.change_held_row(key, change, before, stored, &[]) {
            Ok(written) => Ok(Some(written)),
            Err(Unjudged::Refused(refusal)) => Err(refusal),
            Err(Unjudged::TooCostly(_)) => Err(TOO_COSTLY_TO_BE_BLIND),
        }
    }

    /// No row has such a key, or ever will, so nothing is locked or noted for it. It could be too long
    /// for any record that would be logged of it.
    fn change_at_an_impossible_key(&self, change: &Change) -> Result<Written, Refusal> {
        match change {
            Change::Lock(lock) if lock.aim == Aim::Key => Ok(Written::Locked(None)),
            Change::Lock(_) | Change::Mutate(..) | Change::Remove(_) => Ok(self.unmatched()?.1),
            Change::Insert(_) | Change::InsertOrFind(..) | Change::Put(_) => {
                Err(too_large("a key", MAX_BOUND_BYTES).into())
            }
        }
    }

    /// Leaves a row that is newer than the snapshot of a statement which will be retried. One that
    /// its next run will not want goes at once to the next waiter, who is most likely told the same.
    fn pass_stale(&self, key: &Key, change: &Change, before: Held) -> Written {
        base::rare!("shard: a statement meets a stale row");
        let is_wanted = |row: Bytes| match change {
            Change::Lock(lock) if lock.if_held == IfHeld::Skip => false,
            Change::Lock(_) => {
                (self.search.as_ref()).is_none_or(|it| passes(it, &row) != Some(false))
            }
            _ => !matches!(matches_cheaply(change, &row), Ok(Some(false))),
        };
        let (written, row_lock) = match change {
            Change::Insert(_) | Change::InsertOrFind(_, None) => (Written::Outdated, None),
            Change::InsertOrFind(_, mode) => (Written::Outdated, *mode),
            _ if (self.leader.latest(key).and_then(|it| it.row)).is_some_and(is_wanted) => {
                (Written::Outdated, Some(change.mode()))
            }
            _ => (Written::Departed, None),
        };
        self.keep_only(key, before, row_lock);
        written
    }

    pub(super) fn will_retry(&self) -> bool {
        self.if_locked == IfLocked::Wait(OnConflict::RetryStatement)
    }

    /// For a version that a change works on.
    pub(super) fn note_version(&self, version: &Version) {
        if self.write_basis == WriteBasis::Newest && self.is_after_snapshot(version) {
            self.has_met_newer.set(true);
        }
    }

    async fn await_turn_at(&self, key: &Key) -> Result<(), Refusal> {
        let (node, keys) = (&self.leader.node, std::slice::from_ref(key));
        node.wide_rows.await_turn(&node.host, keys).await;
        self.participant.check_writing()
    }

    fn may_refresh(&self) -> bool {
        self.if_locked == IfLocked::Wait(OnConflict::Refresh)
    }

    /// Leaves the transaction with what it had of the row `before`, and with `row_lock`.
    fn keep_only(&self, key: &Key, before: Held, row_lock: Option<Mode>) {
        let mut locks = self.leader.locks.borrow_mut();
        if let Some(mode) = row_lock {
            locks.seize(self.participant, key, Want::RowLock(mode));
        }
        let row_lock = before.row_lock.max(row_lock);
        locks.lower(self.participant, key, Held { row_lock, ..before });
    }

    /// The row is held meanwhile, so the second judgement finds the row that the first one did.
    async fn change_costly(
        &self,
        key: &Key,
        mut job: Box<Job>,
        before: Held,
    ) -> Result<Written, Refusal> {
        let mut computed = Vec::new();
        loop {
            let change = job.change();
            computed.push(self.compute(*job).await?);
            self.await_turn_at(key).await?;
            match self.change_held_row(key, change, before, None, &computed) {
                Ok(written) => return Ok(written),
                Err(Unjudged::Refused(refusal)) => return Err(refusal),
                Err(Unjudged::TooCostly(again)) => job = again,
            }
        }
    }

    /// `before` is what the transaction had of the row until it claimed it for this change.
    fn change_held_row(
        &self,
        key: &Key,
        change: Change,
        before: Held,
        previewed: Option<Option<Version>>,
        computed: &[Computed],
    ) -> Result<Written, Unjudged> {
        let (leader, participant) = (self.leader, self.participant);
        if self.write_basis != WriteBasis::Standing {
            // For each row, since it may have waited long for this one.
            leader.check_horizon(self.caller.snapshot)?;
        }
        let own = (before.write).and_then(|_| {
            let locks = leader.locks.borrow();
            locks.write(participant.txn, key).cloned()
        });
        let held_bytes = own.as_ref().map(|own| row_cost(key, own));
        let (own_row, replaces) = match own {
            Some(RowWrite { row, replaces }) => (Some(row), replaces),
            None => (None, self.newest_committed(key, previewed)),
        };
        let row = match &own_row {
            Some(own) => own.as_ref(),
            None => replaces.as_ref().and_then(|latest| latest.row.as_ref()),
        };
        let row_bytes = row.map_or(0, Bytes::len);
        base::effort::spend(row_bytes);
        leader.node.wide_rows.note(key, row_bytes);
        let is_unseen = |latest: &&Version| held_bytes.is_none() && self.is_unseen(latest);
        let target = Target {
            key,
            row,
            unseen: replaces.as_ref().filter(is_unseen),
            had_row_lock: before.row_lock.is_some(),
        };
        if let (Some(latest), None) = (&replaces, held_bytes) {
            self.note_version(latest);
        }
        let (mark, written) = self.judge(&target, change, computed)?;
        let max_row_bytes = leader.node.host.limits().oversize_row_bytes();
        match mark {
            Mark::Nothing => self.keep_only(key, before, None),
            Mark::RowLock(mode) => self.keep_only(key, before, Some(mode)),
            Mark::Row(Some(row)) if row.len() > max_row_bytes => {
                return Err(Refusal::Sql(too_large("a row", max_row_bytes)).into());
            }
            Mark::Row(row) => {
                let write = RowWrite { row, replaces };
                leader.node.wide_rows.note(key, write.size_bytes());
                let growth_bytes = row_cost(key, &write).saturating_sub(held_bytes.unwrap_or(0));
                participant
                    .footprint
                    .grow(&leader.node.footprint, growth_bytes);
                leader.locks.borrow_mut().set_write(key, write);
            }
        }
        Ok(written)
    }

    /// The version that a first change to a held row replaces.
    fn newest_committed(&self, key: &Key, previewed: Option<Option<Version>>) -> Option<Version> {
        let leader = self.leader;
        let stored = || previewed.unwrap_or_else(|| leader.latest_stored(key));
        let latest = leader.latest_unstored(key).or_else(stored)?;
        // Only a KEY SHARE gets past another's spilled row, and must not go by that.
        match latest.committed == self.participant.txn.start() {
            true => Some(latest),
            false => leader.beneath_spill(key, latest),
        }
    }

    /// Whether `change` must not go by the newest version, which its snapshot does not show. For a
    /// change that [names a row](names_a_row), [`Self::matching_row`] has the last word.
    fn is_conflict(&self, target: &Target, change: &Change) -> bool {
        if target.unseen.is_none() {
            return false;
        }
        let (key, is_there, will_retry) = (target.key, target.row.is_some(), self.will_retry());
        let was_there = || self.row_in_snapshot(key).is_some();
        match change {
            // A child may not refer to a parent that its own snapshot lacks.
            Change::Lock(lock) if lock.aim == Aim::NewestRow && !will_retry => {
                is_there && !was_there()
            }
            Change::Lock(lock) if lock.aim == Aim::NewestRow => {
                lock.mode > Mode::KeyShare || is_there != was_there()
            }
            // See [`crate::leader::owners`]. What that forgets does not matter for a row that is held already,
            // as a cursor's are when they are fetched.
            Change::Lock(lock) if lock.aim == Aim::Row && lock.mode == Mode::KeyShare => {
                let (leader, txn) = (self.leader, self.participant.txn);
                will_retry
                    && !target.had_row_lock
                    && leader.owners.may_have_changed(key, self.caller.snapshot)
                    && (leader.locks.borrow().row_lock_in_range(txn, key, &**leader)).is_none()
                    && was_there()
            }
            // These lock no row that is in their way, and make nothing of its values.
            Change::Insert(_) | Change::InsertOrFind(_, None) if is_there && will_retry => {
                !was_there()
            }
            Change::Insert(_) => !is_there,
            Change::InsertOrFind(..) => true,
            Change::Lock(_) | Change::Mutate(..) | Change::Put(_) | Change::Remove(_) => false,
        }
    }

    fn judge(
        &self,
        target: &Target,
        change: Change,
        computed: &[Computed],
    ) -> Result<(Mark, Written), Unjudged> {
        if self.is_conflict(target, &change) && !base::planted!("overlook-a-key-that-changed") {
            return Err(Refusal::Conflict(target.key.clone()).into());
        }
        let is_news = |lock: Lock| {
            (lock.mode, lock.aim) == (Mode::KeyShare, Aim::Row) && target.unseen.is_some()
        };
        Ok(match (change, target.row) {
            // Only the coordinator can tell whether a unique column has changed.
            (Change::Lock(lock), Some(row)) if is_news(lock) && !self.will_retry() => {
                (Mark::RowLock(lock.mode), Written::LockedNewer(row.clone()))
            }
            (Change::Insert(_), Some(_)) => {
                return Err(Refusal::Duplicate(target.key.clone()).into());
            }
            (Change::Insert(new) | Change::InsertOrFind(new, _), None) => {
                (Mark::Row(Some(new)), Written::Inserted)
            }
            (Change::InsertOrFind(..), Some(_))
                if self.write_basis == WriteBasis::Blind
                    && !base::planted!("take-a-repeat-for-new") =>
            {
                return Err(Refusal::Unmatched.into());
            }
            (Change::InsertOrFind(_, mode), Some(row)) => {
                let mark = mode.map_or(Mark::Nothing, Mark::RowLock);
                (mark, Written::Existing(row.clone()))
            }
            (Change::Put(new), _) => (Mark::Row(new), Written::Mutated),
            (Change::Remove(old), row) if row == Some(&old) => (Mark::Row(None), Written::Mutated),
            (Change::Remove(_), _) if base::planted!("remove-what-is-absent-unlocked") => {
                (Mark::Nothing, Written::Unmatched)
            }
            // The keeper of a gate must learn that it was gone.
            (Change::Remove(_), None) if target.key.table().0 >= Type::FIRST_FREE_OID.into() => {
                (Mark::Row(None), Written::Mutated)
            }
            (Change::Remove(_), _) => (Mark::RowLock(Mode::Update), Written::Unmatched),
            (Change::Lock(Lock { mode, aim, .. }), row)
                if aim == Aim::Key || row.is_some() && mode == Mode::KeyShare =>
            {
                let row = row.filter(|_| mode > Mode::KeyShare);
                (Mark::RowLock(mode), Written::Locked(row.cloned()))
            }
            (ref change @ Change::Mutate(ref mutation, ref parameters), _) => {
                let evaluation = Evaluation {
                    mutation,
                    parameters,
                    computed,
                };
                self.judge_mutation(target, change, evaluation)?
            }
            (ref change @ Change::Lock(Lock { mode, .. }), _) => {
                match self.matching_row(target, change, |_| Ok(true))? {
                    Some(row) => (Mark::RowLock(mode), Written::Locked(Some(row.into_owned()))),
                    None => self.unmatched()?,
                }
            }
        })
    }

    fn judge_mutation(
        &self,
        target: &Target,
        change: &Change,
        evaluation: Evaluation,
    ) -> Result<(Mark, Written), Unjudged> {
        let Some(old) = self.matching_row(target, change, |row| evaluation.matches(row))? else {
            return Ok(self.unmatched()?);
        };
        let new = evaluation.apply(&old)?;
        let written = match (evaluation.mutation.echo, &new) {
            (Echo::Nothing, _) => Written::Mutated,
            (Echo::Row, Some(new)) => Written::Updated(new.clone()),
            (Echo::Before, Some(_)) => Written::Replaced(old.into_owned()),
            (Echo::Row | Echo::Before, None) => Written::Deleted(old.into_owned()),
        };
        Ok((Mark::Row(new), written))
    }

    fn unmatched(&self) -> Result<(Mark, Written), Refusal> {
        match self.write_basis {
            WriteBasis::Blind => Err(Refusal::Unmatched),
            _ => Ok((Mark::Nothing, Written::Unmatched)),
        }
    }

    /// The row that a mutation or a lock is to work on, if there is one.
    fn matching_row<'a>(
        &self,
        target: &Target<'a>,
        change: &Change,
        matches: impl Fn(&Bytes) -> Result<bool, Unjudged>,
    ) -> Result<Option<Cow<'a, Bytes>>, Unjudged> {
        let unseen = target.unseen.filter(|_| self.starts_from_snapshot(change));
        let seen = match unseen {
            Some(_) => self.row_in_snapshot(target.key).map(Cow::Owned),
            None => target.row.map(Cow::Borrowed),
        };
        let is_lost =
            unseen.is_some() || self.write_basis == WriteBasis::Peek && target.unseen.is_some();
        match seen {
            Some(row) if !matches(&row)? => Ok(None),
            Some(_) if is_lost && !base::planted!("ignore-write-conflict") => {
                Err(Refusal::Conflict(target.key.clone()).into())
            }
            None if base::planted!("take-a-missing-row-for-a-conflict") => {
                Err(Refusal::Conflict(target.key.clone()).into())
            }
            seen => Ok(seen),
        }
    }

    /// What a change that would have to wait comes to, if no holder of the row can alter that.
    pub(super) async fn foregone(
        &self,
        key: &Key,
        change: &Change,
    ) -> Result<Option<Written>, Refusal> {
        let leader = self.leader;
        match change {
            _ if self.write_basis == WriteBasis::Blind => Ok(None),
            Change::Put(_) | Change::Remove(_) | Change::Lock(Lock { aim: Aim::Key, .. }) => {
                Ok(None)
            }
            Change::InsertOrFind(_, Some(_)) => Ok(None),
            Change::Insert(_) | Change::InsertOrFind(_, None) => {
                let is_changing = leader.locks.borrow().has_writer(key)
                    || leader.spiller(key, self.participant.txn).is_some();
                let latest = leader.latest(key);
                let Some(latest) = latest.filter(|it| it.row.is_some() && !is_changing) else {
                    return Ok(None);
                };
                self.note_version(&latest);
                let target = Target {
                    key,
                    row: latest.row.as_ref(),
                    unseen: Some(&latest).filter(|latest| self.is_unseen(latest)),
                    had_row_lock: false,
                };
                match self.judge(&target, change.clone(), &[]) {
                    Ok((_, written)) => Ok(Some(written)),
                    Err(Unjudged::Refused(refusal)) => Err(refusal),
                    Err(Unjudged::TooCostly(_)) => Ok(None),
                }
            }
            Change::Mutate(..) | Change::Lock(_) => {
                let mut caller = self.caller;
                leader.check_horizon(caller.snapshot)?;
                if !self.starts_from_snapshot(change) && !self.starts_from_newest(change) {
                    // What it would find gone, the snapshot may have.
                    if self.will_retry() {
                        return Ok(None);
                    }
                    caller.snapshot = Timestamp(u64::MAX - 1);
                }
                let found = leader.find(caller, &leader.visibility(caller), key)?;
                let is_unmatched = match found {
                    Found::Certain(Some(row)) => matches_cheaply(change, &row)? == Some(false),
                    Found::Certain(None) => true,
                    Found::InDoubt(doubt) => {
                        let fails = |row| matches!(matches_cheaply(change, &row), Ok(Some(false)));
                        doubt.before.is_none_or(fails) && self.is_writer_running(key).await?
                    }
                };
                Ok(is_unmatched.then_some(Written::Unmatched))
            }
        }
    }

    /// Whether a row is in doubt only by the mark of a writer that has yet to commit. That may run for
    /// long, and must hold up no change that its row as it was would not match.
    async fn is_writer_running(&self, key: &Key) -> Result<bool, Refusal> {
        let writer = || self.leader.locks.borrow().get(key)?.sole_writer().cloned();
        let Some(writer) = writer().filter(|it| it.is_running()) else {
            return Ok(false);
        };
        let marked = std::slice::from_ref(&writer);
        let is_settled = !base::planted!("wait-for-a-mark-that-cannot-match")
            && Box::pin(self.leader.settle_marks(marked)).await.is_ok();
        self.participant.check_writing()?;
        Ok(is_settled && writer.is_running())
    }

    /// Whether `change` is certain to meet a conflict once it has the lock.
    pub(super) fn has_lost(&self, key: &Key, change: &Change) -> bool {
        let leader = self.leader;
        let is_own = leader.locks.borrow().write(self.caller.txn, key).is_some();
        if !self.minds_newer_versions(change) || is_own || base::planted!("ignore-write-conflict") {
            return false;
        }
        // A spilled version may yet be undone.
        let has_won = |it: &Version| self.is_unseen(it) && !leader.has_spilled(TxnId(it.committed));
        leader.latest(key).as_ref().is_some_and(has_won)
            && leader.check_horizon(self.caller.snapshot).is_ok()
            && (self.row_in_snapshot(key))
                .is_some_and(|seen| matches!(matches_cheaply(change, &seen), Ok(Some(true))))
    }

    pub(super) fn minds_newer_versions(&self, change: &Change) -> bool {
        self.starts_from_snapshot(change) && !change.is_key_share() && self.adding(change).is_none()
    }

    fn starts_from_snapshot(&self, change: &Change) -> bool {
        self.write_basis == WriteBasis::Snapshot && names_a_row(change)
    }

    fn starts_from_newest(&self, change: &Change) -> bool {
        self.write_basis == WriteBasis::Newest && names_a_row(change)
    }

    /// Whether another transaction committed `version` after the snapshot.
    pub(super) fn is_after_snapshot(&self, version: &Version) -> bool {
        self.leader.is_later(version, self.caller.snapshot)
    }

    pub(super) fn is_unseen(&self, version: &Version) -> bool {
        matches!(self.write_basis, WriteBasis::Snapshot | WriteBasis::Peek)
            && version.committed != self.caller.txn.start()
            && self.leader.spills.borrow().commit_of(version.committed) > self.caller.snapshot
    }

    pub(super) fn row_in_snapshot(&self, key: &Key) -> Option<Bytes> {
        (self.leader).row_as_of(key, self.caller.txn, self.caller.snapshot)
    }
}

impl Leader {
    /// The row that `snapshot` shows, without the changes of `txn`.
    pub(super) fn row_as_of(&self, key: &Key, txn: TxnId, snapshot: Timestamp) -> Option<Bytes> {
        if let Some(version) = self.locks.borrow().unstored(key, snapshot) {
            return version.row;
        }
        let visibility = self.visibility(Caller {
            txn,
            snapshot,
            progress: None,
        });
        let row = (self.versions()).visible_row(key, self.latest_stored(key), &visibility);
        self.node.host.or_halt(row).map(|(_, row)| row)
    }
}

/// Whether `key` is longer than any that can be stored, which a key that is only looked for may be.
fn is_too_long(key: &Key) -> bool {
    key.as_bytes().len() > MAX_BOUND_BYTES && !base::planted!("note-a-key-of-any-length")
}

/// Whether `change` is meant for a row that its statement found, and not for whatever is at the key.
fn names_a_row(change: &Change) -> bool {
    matches!(
        change,
        Change::Mutate(..) | Change::Lock(Lock { aim: Aim::Row, .. })
    )
}
