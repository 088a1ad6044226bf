//! How a change comes by its row: at once, by joining an escrow, or when its turn comes.
//!
//! A row that is spilled, or under a range lock, has no lock to queue at. Whoever wants it waits
//! *behind* its keeper, holding nothing, so the keeper can always come back to it. So does one that
//! defers to a statement's [precedence](crate::leader::precedence).

use std::rc::Rc;

use base::{Key, TxnId};
use futures_lite::future::or;
use protocol::{Aim, Change, IfHeld, Mode, OnConflict, Refusal, Written};
use types::Reservation;

use super::write::{IfLocked, Writer};
use crate::leader::precedence::{Asking, BRIEF_DEFERRAL, Deferral};
use crate::locks::footprint::WaitingWrite;
use crate::locks::participant::{Participant, Stage};
use crate::locks::{Adding, Escrow, Held, Lock, Temper, Want};

pub enum Claim {
    /// With what the transaction had of the row before.
    Granted(Held),
    /// There is nothing more to do.
    Settled(Written),
}

impl Writer<'_> {
    /// `None` if it would have to wait.
    pub(super) fn try_claim(&self, key: &Key, change: &Change) -> Result<Option<Claim>, Refusal> {
        let (want, locks) = (self.want(change), &self.leader.locks);
        let held = || locks.borrow().held(self.participant.txn, key);
        if self.obstacle(key, change, held).is_some() {
            return Ok(None);
        }
        if let Change::Lock(lock) = change
            && lock.keeps_its_place()
            && !lock.if_held.waits()
            && (locks.borrow()).would_overtake(self.participant, key, lock.mode)
        {
            return turn_down(key, lock.if_held).map(Some);
        }
        let temper = self.temper(change);
        let taken = (locks.borrow_mut()).try_take(self.participant, key, want, temper);
        match taken.or_else(|| self.succeed(key, want)) {
            Some(before) => Ok(Some(self.granted(key, change, before))),
            None => self.try_add(key, change).transpose(),
        }
    }

    pub(super) async fn await_claim(&self, key: &Key, change: &Change) -> Result<Claim, Refusal> {
        if !self.may_wait {
            return Err(Refusal::Busy);
        }
        if self.leader.finished.contains(self.participant.txn)
            && !base::planted!("let-a-late-copy-wait")
        {
            base::rare!("shard: a late copy of a write would have waited");
            return Err(Refusal::LocksLost);
        }
        if let Some(written) = self.foregone(key, change).await? {
            return Ok(Claim::Settled(written));
        }
        let before = self.leader.locks.borrow().held(self.participant.txn, key);
        (self.endure(key, change, before, self.wait(key, change, before))).await
    }

    /// Waits for a claim, unless there comes a reason to stop.
    pub(super) async fn endure(
        &self,
        key: &Key,
        change: &Change,
        before: Held,
        claim: impl Future<Output = Result<Claim, Refusal>>,
    ) -> Result<Claim, Refusal> {
        if !self.may_wait {
            return Err(Refusal::Busy);
        }
        let (leader, participant) = (self.leader, self.participant);
        let is_for_a_key = matches!(change, Change::Lock(lock) if lock.aim == Aim::Key);
        let evicts_after = match change {
            Change::Lock(lock) => lock.if_held.evicts_after(),
            _ => None,
        };
        participant.waiting.begin(!is_for_a_key, evicts_after);
        let giving_up = participant.while_writing(|| self.reason_to_stop(key, change));
        let waiting = or(async { giving_up.await? }, async {
            let _counted = WaitingWrite::admit(&leader.node.footprint, self.request_bytes.get())?;
            claim.await
        });
        let waiting = base::waiting::announced(&leader.node.host, waiting);
        let claim = match self.lock_timeout {
            Some(_) if base::planted!("time-out-a-lock-wait-at-once") => {
                Err(Refusal::LockTimeout(key.clone()))
            }
            Some(timeout) => (leader.node.host.timeout(timeout, waiting).await)
                .unwrap_or_else(|_| Err(Refusal::LockTimeout(key.clone()))),
            None => waiting.await,
        };
        if !matches!(claim, Ok(Claim::Granted(_))) {
            // Its turn may have come in the same instant.
            let mut locks = leader.locks.borrow_mut();
            locks.withdraw(participant);
            locks.lower(participant, key, before);
        }
        claim
    }

    async fn wait(&self, key: &Key, change: &Change, before: Held) -> Result<Claim, Refusal> {
        let (participant, locks, want) = (self.participant, &self.leader.locks, self.want(change));
        loop {
            let is_unkept = || {
                let keeper = self.obstacle(key, change, || before);
                let behind = keeper.map(|txn| (txn, key.clone(), want.mode()));
                locks.borrow().set_behind(participant, behind);
                keeper.is_none()
            };
            participant.changed.wait_until(is_unkept).await;
            if let Some(claim) = self.try_claim(key, change)? {
                return Ok(claim);
            }
            (locks.borrow_mut()).queue(participant, key, want, self.temper(change));
            self.leader.evict_blockers(participant);
            if locks.borrow().get(key).is_some_and(Lock::is_escrow) {
                self.leader.leadership.flush();
            }
            let turn = || {
                let is_granted = !participant.waiting.is_queued();
                let granted = is_granted.then_some(Ok(Claim::Granted(before)));
                granted.or_else(|| self.try_add(key, change))
            };
            match participant.changed.wait_for(turn).await? {
                Claim::Granted(_) if self.obstacle(key, change, || before).is_some() => {
                    base::rare!("shard: a row is spilled or range-locked while it is waited for");
                    locks.borrow_mut().lower(participant, key, before);
                }
                Claim::Granted(_) => return Ok(self.granted(key, change, before)),
                settled => return Ok(settled),
            }
        }
    }

    fn reason_to_stop(&self, key: &Key, change: &Change) -> Option<Result<Claim, Refusal>> {
        if let Some(refusal) = self.participant.waiting.take_refusal() {
            return Some(Err(refusal));
        }
        if self.if_locked == IfLocked::Wait(OnConflict::Fail) && self.has_lost(key, change) {
            base::rare!("shard: a waiter gives up a race that it has lost");
            return Some(Err(Refusal::Conflict(key.clone())));
        }
        match change {
            Change::Lock(lock) if lock.if_held.waits() => None,
            Change::Lock(lock) if self.is_taken(key, change, lock.if_held) => {
                Some(turn_down(key, lock.if_held))
            }
            _ => None,
        }
    }

    /// Whether a lock that does not wait must go without its row.
    fn is_taken(&self, key: &Key, change: &Change, if_held: IfHeld) -> bool {
        let (leader, asker) = (self.leader, self.participant);
        let search = self.search.as_deref().filter(|_| if_held == IfHeld::Skip);
        let is_wanted_first = || {
            let is_behind = !asker.waiting.is_queued();
            let held = || leader.locks.borrow().held(asker.txn, key);
            is_behind && (self.deferral(key, change, held)).is_some_and(|it| !it.is_brief)
        };
        leader.is_held_against(asker, key, change.mode(), search) || is_wanted_first()
    }

    /// Another transaction that keeps `change` from its row, without a lock in memory.
    fn obstacle(&self, key: &Key, change: &Change, held: impl Fn() -> Held) -> Option<TxnId> {
        let keepers = self.leader.keepers(self.participant, key, change.mode());
        (keepers.first().copied()).or_else(|| Some(self.deferral(key, change, held)?.to))
    }

    fn deferral(&self, key: &Key, change: &Change, held: impl Fn() -> Held) -> Option<Deferral> {
        let evicts = matches!(change, Change::Lock(it) if it.if_held.evicts_after().is_some());
        if self.leader.precedences.is_empty() || evicts {
            return None;
        }
        let (now, ends) = (self.leader.node.host.now(), &self.brief_deferral_ends);
        let Held { row_lock, write } = held();
        let deferral = self.leader.deferral(&Asking {
            asker: self.participant,
            key,
            mode: change.mode(),
            held: row_lock.max(write),
            age: self.age,
            is_retry: self.is_retry,
            defers_briefly: self.will_retry() && ends.get().is_none_or(|it| now < it),
        })?;
        base::rare!("shard: a request defers to a statement that has lost a race");
        if deferral.is_brief {
            ends.set(ends.get().or(Some(now + BRIEF_DEFERRAL)));
        }
        Some(deferral)
    }

    /// Keeps a retry from waiting for its own earlier runs, which no deadlock detector would see.
    fn succeed(&self, key: &Key, want: Want) -> Option<Held> {
        let (retry, predecessor) = (self.participant, self.predecessor?);
        let mut locks = self.leader.locks.borrow_mut();
        if let Some(waiter) = locks.participant(predecessor)
            && waiter.waiting.is_queued()
            && waiter.check_writing().is_ok()
        {
            waiter.enter(Stage::Failed(Refusal::LocksLost));
        }
        let is_earlier_run = |holder: &Rc<Participant>| {
            // To name a predecessor is its coordinator's word that it will not commit.
            let is_unmarked = || holder.is_earlier_run_of(retry) && holder.stage().mark().is_none();
            (holder.txn == predecessor || is_unmarked())
                && holder.is_running()
                && !self.leader.has_spilled(holder.txn)
        };
        let blockers = locks.blockers(retry, key, want.mode());
        let mut earlier_runs = blockers.into_iter().filter(is_earlier_run);
        earlier_runs.find_map(|earlier| locks.take_over(key, &earlier, (retry, want)))
    }

    /// Turns the lock that has just been granted into an escrow, if the change is an addition.
    fn granted(&self, key: &Key, change: &Change, before: Held) -> Claim {
        let locks = &self.leader.locks;
        let has_locked = before.write.is_some() || before.row_lock > Some(Mode::KeyShare);
        if let Some(adding @ Adding { adder, .. }) = self.adding(change).filter(|_| !has_locked)
            && self.is_meant(key, adding)
            && self.fits_snapshot(key, adding)
            && let Some(escrow) = self.leader.open_escrow(key).filter(Escrow::is_narrow)
            && let Reservation::Granted(increment) =
                escrow.judge(adding.mutation, adding.parameters)
        {
            (locks.borrow_mut()).share(self.participant, escrow, (increment, adder));
            return Claim::Settled(Written::Mutated);
        }
        Claim::Granted(before)
    }

    fn try_add(&self, key: &Key, change: &Change) -> Option<Result<Claim, Refusal>> {
        let (adding, locks) = (self.adding(change)?, &self.leader.locks);
        if !locks.borrow().is_open_to(key) {
            return None;
        }
        // To wait for the escrow to drain would only put the conflict off.
        let conflict = || Err(Refusal::Conflict(key.clone()));
        if !self.is_meant(key, adding) {
            return self.is_outdated(key).then(conflict);
        }
        if !self.fits_snapshot(key, adding) && locks.borrow().would_grant(key, adding) {
            return Some(conflict());
        }
        let max_bytes = self.leader.node.settings.max_escrow_bytes;
        let added = (locks.borrow_mut()).try_add(self.participant, key, adding, max_bytes)?;
        Some((added.map(|()| Claim::Settled(Written::Mutated))).map_err(Refusal::from))
    }

    pub(super) fn want(&self, change: &Change) -> Want {
        match change {
            _ if self.adding(change).is_some() => Want::Add,
            Change::Lock(lock) => Want::RowLock(lock.mode),
            _ => Want::Write(change.mode()),
        }
    }

    pub(super) fn temper(&self, change: &Change) -> Temper {
        let may_lose = self.if_locked == IfLocked::Wait(OnConflict::Fail);
        match change {
            Change::Lock(lock) if !lock.if_held.waits() => Temper::Impatient,
            Change::Lock(lock) if lock.keeps_its_place() => Temper::Orderly,
            _ if may_lose && self.minds_newer_versions(change) => Temper::Wary,
            _ => Temper::Patient,
        }
    }
}

/// What becomes of a lock that cannot be had, and does not wait.
fn turn_down(key: &Key, if_held: IfHeld) -> Result<Claim, Refusal> {
    match if_held {
        IfHeld::Skip => Ok(Claim::Settled(Written::Skipped)),
        _ => Err(Refusal::Held(key.clone())),
    }
}
