//! The right to answer at a snapshot without asking anyone, counted in timestamps.
//!
//! A leader logs "I may serve snapshots up to L". If it is deposed without knowing, its answers stay
//! right, because its successor lets nothing commit at or below L. No clock is involved.
//! A leader that hands over lowers L to what it has really promised, so its successor seldom waits.
//! What is left of it is not waited out: the oracle is asked to skip the timestamps up to L.

use std::cell::Cell;
use std::future::pending;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use base::{ClusterVersion, Signal, Timestamp};
use futures_lite::future::or;

use super::Leader;
use crate::machine::Command;

/// The longest pause between asking the oracle whether earlier leases have ended.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// How long the halves of a split wait before they ask for a leap. The draws that the parent has just answered
/// need a timestamp within its lease. A child cannot confirm them, so their numbers would otherwise be skipped.
const WAIT_AFTER_A_SPLIT: Duration = Duration::from_millis(100);

pub struct Lease {
    /// The highest snapshot at which an earlier leader may answer.
    pub inherited: Timestamp,
    /// Whether the oracle is known to have passed that.
    is_inherited_over: Cell<bool>,
    /// Whether it was inherited by an election, and not by a split.
    is_after_election: Cell<bool>,
    logged: Cell<Timestamp>,
    proposed: Cell<Timestamp>,
    served: Cell<Timestamp>,
    changed: Signal,
}

impl Lease {
    pub fn inherit(until: Timestamp) -> Self {
        Self {
            inherited: until,
            is_inherited_over: Cell::default(),
            is_after_election: Cell::default(),
            logged: until.into(),
            proposed: until.into(),
            served: until.into(),
            changed: Signal::default(),
        }
    }

    /// The highest snapshot at which this leader has answered, or an earlier one may.
    pub fn served(&self) -> Timestamp {
        self.served.get()
    }

    /// The timestamp at or below which no later leader will commit anything.
    pub fn until(&self) -> Timestamp {
        self.logged.get()
    }

    fn covers(&self, snapshot: Timestamp) -> bool {
        snapshot <= self.logged.get() || base::planted!("read-past-lease")
    }

    /// Has its leader ask for a leap at once.
    pub fn note_election(&self) {
        self.is_after_election.set(true);
    }

    /// Whether every timestamp still to be issued is above every earlier leader's lease.
    pub fn has_outlasted_earlier_leaders(&self) -> bool {
        self.is_inherited_over.get()
    }

    /// Waits until that is so.
    pub async fn outlast_earlier_leaders(&self) {
        let is_over = || self.has_outlasted_earlier_leaders();
        self.changed.wait_until(is_over).await;
    }
}

impl Leader {
    /// Waits until the lease covers `snapshot`. Under steady traffic it is renewed in good time.
    pub async fn lease_for(self: &Rc<Self>, snapshot: Timestamp) {
        if !self.try_lease_for(snapshot) {
            let lease = &self.lease;
            lease.changed.wait_until(|| lease.covers(snapshot)).await;
        }
    }

    /// Begins to do the same, and says whether there is nothing to wait for.
    pub fn try_lease_for(self: &Rc<Self>, snapshot: Timestamp) -> bool {
        let (lease, span) = (&self.lease, self.node.settings.lease);
        if !base::planted!("shorten-a-lease-too-far") {
            lease.served.update(|served| served.max(snapshot));
        }
        self.renew_lease_to(snapshot + span / 2);
        lease.covers(snapshot)
    }

    /// Waits until the lease covers a watch's `deadline`, which the oracle may not have reached yet.
    pub async fn lease_through(self: &Rc<Self>, deadline: Timestamp) {
        self.renew_lease_to(deadline);
        let lease = &self.lease;
        let is_covered =
            || deadline <= lease.logged.get() || base::planted!("watch-past-the-lease");
        lease.changed.wait_until(is_covered).await;
    }

    /// What is left of the lease if this leader stops now: no successor may commit at or below it.
    pub fn promised(&self) -> Timestamp {
        match base::planted!("shorten-a-lease-below-a-watch") {
            true => self.lease.served(),
            false => (self.lease.served()).max(self.watches.borrow().last_deadline()),
        }
    }

    /// Proposes a lease that goes well beyond `needed`, unless one that reaches it has been.
    fn renew_lease_to(self: &Rc<Self>, needed: Timestamp) {
        if needed > self.lease.proposed.get() {
            let until = needed + self.node.settings.lease / 2;
            self.lease.proposed.set(until);
            self.spawn(self.clone().extend_lease(until));
        }
    }

    async fn extend_lease(self: Rc<Self>, until: Timestamp) {
        if self.log(&Command::Lease(until)).await.is_ok() {
            self.lease.logged.update(|logged| logged.max(until));
            self.lease.changed.notify();
        }
    }

    /// Asks the oracle until it has passed the inherited lease, and asks it once to leap there.
    pub async fn watch_inherited_lease(self: Rc<Self>) {
        let (oracle, lease, began) = (&self.node.oracle, &self.lease, self.node.host.now());
        let mut may_leap = self.node.router.cluster_version() >= ClusterVersion::V8
            && !base::planted!("wait-out-an-inherited-lease");
        while !base::planted!("ignore-earlier-lease") {
            let Ok(now) = oracle.now().await else {
                continue;
            };
            let Some(left) = lease.inherited.0.checked_sub(now.timestamp.0) else {
                break;
            };
            base::rare!("shard: a new leader waits out an earlier lease");
            let pause = Duration::from_nanos(left).clamp(MAX_PAUSE / 20, MAX_PAUSE);
            let is_due =
                lease.is_after_election.get() || self.node.host.now() - began >= WAIT_AFTER_A_SPLIT;
            let asks = is_due && mem::take(&mut may_leap);
            let leap = async {
                if !(asks && oracle.leap_past(lease.inherited).await) {
                    pending().await
                }
            };
            or(leap, self.node.host.sleep(pause)).await;
        }
        self.lease.is_inherited_over.set(true);
        self.lease.changed.notify();
    }
}
