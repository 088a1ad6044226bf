//! Tells the deadlock detectors who waits for whom, and fails the victims that they pick.
//!
//! Most applications never deadlock, so only waits that last are reported. But deadlocks come in
//! runs, and each stops its rows until it is found. So while the detectors are finding any, every
//! wait is reported, and often.

use std::rc::Rc;
use std::time::Duration;

use base::{Phase, TxnId};
use protocol::deadlock::{Reporter, Victim, Wait, Waits, consult};
use protocol::{Mode, Refusal};

use super::Leader;
use super::sweeper::SWEEP_EVERY;
use crate::locks::participant::Participant;

/// A wait that lasts this long may be a deadlock.
const LASTING_SWEEPS: u32 = 2;
const ALERT_LOOK_EVERY: Duration = Duration::from_millis(10);
/// How long a leader stays alert after it last heard of a deadlock.
const ALERT_LOOKS: u32 = 100;

impl Leader {
    /// Is called once a sweep. Waits that have lasted are reported once more before the next, since
    /// a cycle across shards is found by one further report, and confirmed by another.
    pub fn report_lasting_waits(self: &Rc<Self>) {
        self.report_unless_alert();
        if self.has_reported_waits.get() {
            let leader = self.clone();
            self.spawn(async move {
                leader.node.host.sleep(SWEEP_EVERY / 2).await;
                leader.report_unless_alert();
            });
        }
    }

    fn report_unless_alert(self: &Rc<Self>) {
        if self.alert_looks.get() == 0 {
            self.report();
        }
    }

    /// Is called when a transaction has released locks and lives on. It may wait next for one who
    /// was waiting for it, and with the last report that would look like a deadlock.
    pub fn retract_waits(self: &Rc<Self>) {
        if self.has_reported_waits.get() {
            let leader = self.clone();
            self.spawn(async move {
                leader.node.host.end_of_turn(Phase::Send).await;
                leader.report();
            });
        }
    }

    async fn stay_alert(self: Rc<Self>) {
        while self.alert_looks.get() > 0 {
            self.report();
            self.node.host.sleep(ALERT_LOOK_EVERY).await;
            self.alert_looks.update(|looks| looks - 1);
        }
    }

    fn waits(&self) -> Vec<Wait> {
        let is_alert = self.alert_looks.get() > 0;
        let is_chosen = |it: &Participant| {
            (it.is_known_to_live() || base::planted!("let-a-late-copy-wait"))
                && (is_alert || it.waiting.sweeps() >= LASTING_SWEEPS)
        };
        let locks = self.locks.borrow();
        let wait = |waiter: &Rc<Participant>| {
            let mut ahead = locks.deferred_to_by(waiter);
            ahead.extend(self.precedent_of(waiter));
            let mut holders = self.holders_against(waiter);
            // One that defers to a precedence is not yet waiting for the row's holders.
            holders.retain(|_| ahead.is_empty() || waiter.waiting.is_queued());
            Wait {
                waiter: waiter.txn,
                seniority: waiter.state().seniority,
                companions: waiter.companions().unwrap_or_default(),
                is_deferring: !ahead.is_empty(),
                holders: [holders, ahead].concat(),
            }
        };
        let waiters =
            (locks.participants()).filter(|it| it.waiting.is_under_way() && is_chosen(it));
        waiters.map(wait).collect()
    }

    /// The transaction to whose precedence `waiter` is deferring.
    fn precedent_of(&self, waiter: &Participant) -> Option<TxnId> {
        let behind = waiter.waiting.behind();
        let (txn, key, mode) = behind.as_ref()?;
        let is_keeper = || self.keepers(waiter, key, *mode).contains(txn);
        (self.precedences.binds(*txn, waiter.txn) && !is_keeper()).then_some(*txn)
    }

    /// All who hold the row that `waiter` wants. It waits for one kind at a time, those in memory or
    /// a keeper, but a deadlock may run through any of them.
    pub(super) fn holders_against(&self, waiter: &Participant) -> Vec<TxnId> {
        let (locks, behind) = (self.locks.borrow(), waiter.waiting.behind());
        let kept = behind.as_ref().map(|(_, key, mode)| (key.clone(), *mode));
        let wanted = waiter.waiting.awaited().or(kept);
        let Some((key, mode)) = wanted.filter(|_| !base::planted!("name-only-one-keeper")) else {
            return locks.awaited_by(waiter);
        };
        let blockers = locks.blockers(waiter, &key, mode);
        let blockers = blockers.iter().map(|holder| holder.txn);
        // To look for a spiller is to read the row, which may be wide and have many waiters.
        let is_in_spans = |txn: &TxnId| self.spills.borrow().may_have(*txn, &key);
        let spiller = behind.as_ref().map(|(txn, ..)| *txn).filter(is_in_spans);
        let is_held_in_memory = || !locks.blockers(waiter, &key, Mode::NoKeyUpdate).is_empty();
        if spiller.is_none() && !is_held_in_memory() {
            return blockers.chain(self.keepers(waiter, &key, mode)).collect();
        }
        let range_lock_holders = locks.range_lock_holders(waiter, &key, mode, self);
        blockers.chain(spiller).chain(range_lock_holders).collect()
    }

    /// Every oracle node runs a detector. They choose the same victims, so any one will do.
    fn report(self: &Rc<Self>) {
        let waits = self.waits();
        // An empty report withdraws the last.
        if !self.has_reported_waits.replace(!waits.is_empty()) && waits.is_empty() {
            return;
        }
        let reporter = Reporter::Shard(self.shard);
        let waits = Waits {
            reporter,
            waits,
            answers: None,
        };
        for link in self.node.oracle.links() {
            let (leader, asked) = (self.clone(), self.clone());
            let verdict = consult(link, &waits, move || asked.waits());
            self.spawn(async move {
                let verdict = verdict.await;
                for victim in verdict.victims {
                    leader.break_deadlock(victim);
                }
                if verdict.is_alert && leader.alert_looks.replace(ALERT_LOOKS) == 0 {
                    leader.spawn(leader.clone().stay_alert());
                }
            });
        }
    }

    fn break_deadlock(self: &Rc<Self>, victim: Victim) {
        let Some(waiter) = self.locks.borrow().participant(victim.waiter).cloned() else {
            return;
        };
        if victim.is_deferring && self.precedent_of(&waiter) == Some(victim.holder) {
            base::rare!("shard: a request stops deferring to break a deadlock");
            return self.precedences.admit(victim.holder, &waiter);
        }
        let holders = self.holders_against(&waiter);
        let mut locks = self.locks.borrow_mut();
        if victim.is_deferring {
            if locks.deferred_to_by(&waiter).contains(&victim.holder) {
                base::rare!("shard: a sharer goes ahead to break a deadlock");
                locks.let_ahead(&waiter);
            }
        } else if holders.contains(&victim.holder) {
            base::rare!("shard: a deadlock is broken");
            // One that would evict does so now, or the holder could fend it off by closing a cycle.
            let evicts = waiter.waiting.evicts_after().is_some();
            match locks.participant(victim.holder).cloned() {
                Some(holder) if evicts && waiter.may_evict(&holder) => {
                    drop(locks);
                    self.evict(&holder);
                }
                _ => locks.turn_away(&waiter, Refusal::Deadlock),
            }
        }
    }
}
