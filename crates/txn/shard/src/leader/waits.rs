//! Tells the deadlock detectors who waits for whom, and fails the victims that they pick.
//!
//! Most applications never deadlock, so only waits that last are reported. But deadlocks come in
//! runs, and each stops its rows until it is found. So while the detectors are finding any, every
//! wait is reported, and often.

use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, Phase};
use protocol::Refusal;
use protocol::deadlock::{Challenge, Report, Reporter, Victim, WaitGroup, consult};
use rpc::Link;

use super::Leader;
use super::holdups::Holdups;
use super::sweeper::SWEEP_EVERY;
use crate::locks::MAX_BLOCKERS;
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

    /// Until cluster version 9 a report lists a row's holders for each of its waiters, so it names few.
    fn holdups(&self) -> Holdups<'_> {
        match self.node.router.cluster_version() >= ClusterVersion::V9 {
            true => Holdups::new(self, usize::MAX),
            false => Holdups::new(self, MAX_BLOCKERS),
        }
    }

    fn waits(&self) -> Vec<WaitGroup> {
        let is_alert = self.alert_looks.get() > 0;
        let is_chosen = |it: &Participant| {
            (it.is_known_to_live() || base::planted!("let-a-late-copy-wait"))
                && (is_alert || it.waiting.sweeps() >= LASTING_SWEEPS)
        };
        let (locks, mut holdups) = (self.locks.borrow(), self.holdups());
        let waiters =
            (locks.participants()).filter(|it| it.waiting.is_under_way() && is_chosen(it));
        waiters.for_each(|waiter| holdups.add(waiter));
        holdups.into_groups()
    }

    fn report_of(&self, waits: &[WaitGroup], answers: Option<Challenge>) -> Report {
        let version = self.node.router.cluster_version();
        Report::new(version, Reporter::Shard(self.shard), waits, answers)
    }

    /// Every oracle node runs a detector. They choose the same victims, so any one will do. One that
    /// has yet to answer the last report is passed over.
    fn report(self: &Rc<Self>) {
        let mut idle = Vec::from_iter(self.node.oracle.links().into_iter().enumerate());
        idle.retain(|(place, _)| !self.busy_detectors.borrow().contains(place));
        if idle.is_empty() {
            return;
        }
        let waits = self.waits();
        // An empty report withdraws the last. At a detector that is passed over, that one lapses.
        if !self.has_reported_waits.replace(!waits.is_empty()) && waits.is_empty() {
            return;
        }
        let report = Rc::new(self.report_of(&waits, None));
        for (place, detector) in idle {
            self.busy_detectors.borrow_mut().push(place);
            self.spawn(self.clone().report_to(place, detector, report.clone()));
        }
    }

    async fn report_to(self: Rc<Self>, place: usize, detector: Link, report: Rc<Report>) {
        let look_again = |challenge| self.report_of(&self.waits(), Some(challenge));
        let verdict = consult(&detector, &report, look_again).await;
        self.busy_detectors.borrow_mut().retain(|it| *it != place);
        let mut holdups = self.holdups();
        for victim in verdict.victims {
            self.break_deadlock(victim, &mut holdups);
        }
        if verdict.is_alert && self.alert_looks.replace(ALERT_LOOKS) == 0 {
            self.spawn(self.clone().stay_alert());
        }
    }

    /// To end one wait takes no lock from anyone, so `holdups` is renewed only after an eviction.
    fn break_deadlock<'a>(self: &'a Rc<Self>, victim: Victim, holdups: &mut Holdups<'a>) {
        let Some(waiter) = self.locks.borrow().participant(victim.waiter).cloned() else {
            return;
        };
        if !holdups.confirms(&waiter, victim.holder, victim.is_deferring) {
            return;
        }
        if victim.is_deferring && self.precedent_of(&waiter) == Some(victim.holder) {
            base::rare!("shard: a request stops deferring to break a deadlock");
            return self.precedences.admit(victim.holder, &waiter);
        }
        if victim.is_deferring {
            if holdups.ahead_of(&waiter).contains(&victim.holder) {
                base::rare!("shard: a sharer goes ahead to break a deadlock");
                self.locks.borrow_mut().let_ahead(&waiter);
            }
            return;
        }
        base::rare!("shard: a deadlock is broken");
        // One that would evict does so now, or the holder could fend it off by closing a cycle.
        let evicts = waiter.waiting.evicts_after().is_some();
        let holder = self.locks.borrow().participant(victim.holder).cloned();
        match holder {
            Some(holder) if evicts && waiter.may_evict(&holder) => {
                self.evict(&holder);
                *holdups = self.holdups();
            }
            _ => (self.locks.borrow_mut()).turn_away(&waiter, Refusal::Deadlock),
        }
    }
}
