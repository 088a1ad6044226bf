//! The primary's timestamps and catalog epochs.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Signal, Timestamp, codec};
use futures_util::future::try_join_all;
use multiraft::{Deposed, Leadership, Member, Replicas};
use rpc::Links;

use super::lead_log::LeadLog;
use crate::format::{Command, Limits};
use crate::machine::Applied;
use crate::pace::Pace;
use crate::protocol::WallClock;
use crate::{CatalogEpoch, Stamp, Succession};

/// How long the other oracles have to say what time it is.
const CLOCK_TIMEOUT: Duration = Duration::from_millis(200);
/// An idle primary logs a ceiling this often, which is well within what a successor makes up for.
const IDLE_RESERVATION: Duration = Duration::from_secs(20 * 60);
/// Timestamps are shown as `bigint`, so no restore may take them near its end. This is in the year 2116.
const LAST_TO_OVERTAKE: Timestamp = Timestamp(1 << 62);

pub struct Issuer {
    host: Host,
    leadership: Leadership,
    applied: Rc<Applied>,
    window: Duration,
    pace: RefCell<Pace>,
    leads: RefCell<LeadLog>,
    is_pace_set: Cell<bool>,
    pace_set: Signal,
    /// Every timestamp issued so far, by any primary, is at or below this.
    issued: Cell<Timestamp>,
    /// The log holds a ceiling at least this high.
    reserved: Cell<Timestamp>,
    is_reserving: Cell<bool>,
    reservation_ended: Signal,
    /// Never above the log's count of changes, where a successor starts.
    catalog: Cell<CatalogEpoch>,
}

impl Issuer {
    pub fn new(
        host: &Host,
        leadership: Leadership,
        mut limits: Limits,
        applied: Rc<Applied>,
    ) -> Self {
        if base::planted!("oracle-forgets-ceiling") {
            limits.ceiling = Timestamp::ZERO;
        }
        let pace = Pace::resume(limits.ceiling, host.now(), host.wall_clock());
        let window = applied.settings().window;
        let last_lead = applied.calendar().lead_before(limits.ceiling);
        Self {
            host: host.clone(),
            leadership,
            applied,
            leads: LeadLog::after(last_lead, limits.ceiling, window).into(),
            window,
            is_pace_set: Cell::new(!pace.is_far_behind(host.wall_clock())),
            pace_set: Signal::default(),
            pace: pace.into(),
            issued: limits.ceiling.into(),
            reserved: limits.ceiling.into(),
            is_reserving: false.into(),
            reservation_ended: Signal::default(),
            catalog: limits.catalog.into(),
        }
    }

    /// Keeps the ceiling near the wall clock for as long as this is the primary. After a long outage
    /// one clock cannot tell whether it has been stepped, so it first asks all the others.
    pub async fn keep_time(self: Rc<Self>, replicas: Replicas, links: Links) {
        if !self.is_pace_set.get() {
            let ask = |it: &Member| links.to(&it.address).call(&WallClock, CLOCK_TIMEOUT);
            let calls = Vec::from_iter(replicas.neighbours().iter().map(ask));
            if let Ok(others) = try_join_all(calls).await
                && !base::planted!("ask-no-other-clock")
            {
                let (now, wall_clock) = (self.host.now(), self.host.wall_clock());
                self.pace.borrow_mut().catch_up(now, wall_clock, &others);
            }
            self.is_pace_set.set(true);
            self.pace_set.notify();
        }
        let (host, primary) = (self.host.clone(), Rc::downgrade(&self));
        drop(self);
        while !base::planted!("let-an-idle-ceiling-age") {
            host.sleep(IDLE_RESERVATION).await;
            match primary.upgrade() {
                Some(primary) if primary.issue(1).await.is_ok() => {}
                _ => return,
            }
        }
    }

    pub async fn timestamps(self: Rc<Self>, count: u32) -> Result<Stamp, Deposed> {
        if !base::planted!("trust-unconfirmed-oracle-batch") {
            self.leadership.confirm().await?;
        }
        self.unconfirmed_timestamps(count).await
    }

    /// These are never issued twice, but a successor may already have issued later ones.
    pub async fn unconfirmed_timestamps(self: Rc<Self>, count: u32) -> Result<Stamp, Deposed> {
        let timestamp = self.issue(count.into()).await?;
        let catalog = self.catalog.get();
        Ok(Stamp::new(timestamp, catalog))
    }

    /// Has all further timestamps be above `target`, if that is near. Returns whether they will be.
    ///
    /// Half a window is less than a change of primary may skip, which every user of timestamps allows for.
    pub async fn leap_past(self: Rc<Self>, target: Timestamp) -> Result<bool, Deposed> {
        self.issue(1).await?;
        let length = self.pace.borrow().distance_to(target);
        let has_leapt = self.pace.borrow_mut().leap_to(target, self.window / 2);
        if has_leapt {
            self.leads.borrow_mut().note_leap(length);
        }
        Ok(has_leapt)
    }

    /// Has timestamps go on above `target`, however far ahead that is, and logs a ceiling that binds successors too.
    pub async fn overtake(self: Rc<Self>, target: Timestamp) -> Result<(), Deposed> {
        self.issue(1).await?;
        if target <= LAST_TO_OVERTAKE {
            let length = self.pace.borrow().distance_to(target);
            self.pace.borrow_mut().overtake(target);
            self.leads.borrow_mut().note_leap(length);
        }
        self.issue(1).await.map(drop)
    }

    pub async fn change_catalog(self: Rc<Self>) -> Result<Stamp, Deposed> {
        self.skip_epochs(1).await
    }

    pub async fn leap_catalog(self: Rc<Self>) -> Result<Stamp, Deposed> {
        let now = self.issue(1).await?;
        self.skip_epochs(self.catalog.get().leap_at(now)).await
    }

    async fn skip_epochs(self: &Rc<Self>, epochs: u64) -> Result<Stamp, Deposed> {
        // Committing an entry confirms the term as well.
        self.log_epochs(epochs).await?;
        let timestamp = self.issue(1).await?;
        if !base::planted!("schema-change-keeps-epoch") {
            self.catalog.update(|epoch| CatalogEpoch(epoch.0 + epochs));
        }
        let catalog = self.catalog.get();
        Ok(Stamp::new(timestamp, catalog))
    }

    /// Logs epochs that are then free to be [published](Self::publish), so that no successor reuses them.
    pub async fn log_epochs(&self, epochs: u64) -> Result<(), Deposed> {
        let command = codec::encode(&Command::ChangeCatalog(epochs));
        self.leadership.propose(command).await
    }

    /// Gives `catalog` to all later timestamps.
    pub fn publish(&self, catalog: CatalogEpoch) {
        assert!(catalog >= self.catalog.replace(catalog), "epochs only rise");
    }

    pub fn catalog(&self) -> CatalogEpoch {
        self.catalog.get()
    }

    /// No earlier primary has issued anything later, and no successor will issue anything earlier.
    pub fn issued(&self) -> Timestamp {
        self.issued.get()
    }

    /// Must come before anything is issued.
    pub fn log_succession(&self) {
        let (now, wall_clock) = (self.host.now(), self.host.wall_clock());
        let resumed = self.pace.borrow_mut().read(now, wall_clock);
        let command = Command::Succeed(Succession {
            term: self.leadership.term(),
            // It has applied an entry of its own term.
            inherited: self.leadership.applied().index.saturating_sub(1),
            ceiling: self.issued.get(),
            resumed,
        });
        drop(self.leadership.propose(codec::encode(&command)));
        self.log_lead_if_due(resumed, wall_clock);
    }

    /// Must come before anything is issued from `time`, so that a log which has a decision has its lead.
    fn log_lead_if_due(&self, time: Timestamp, wall_clock: Duration) {
        let due = self.leads.borrow().due(time, wall_clock);
        if let Some(lead) = due.filter(|_| self.applied.may_log_leads()) {
            self.leads.borrow_mut().note_logged(lead);
            drop(
                self.leadership
                    .propose(codec::encode(&Command::Ahead(lead))),
            );
        }
    }

    /// Gives back what is left of the window, so that the successor's timestamps do not jump.
    pub fn log_handover_state(&self) {
        let command = codec::encode(&Command::Retire(self.issued.get()));
        drop(self.leadership.propose(command));
    }

    /// Returns the first of `count` fresh timestamps, having run no other task since taking them.
    pub async fn issue(self: &Rc<Self>, count: u64) -> Result<Timestamp, Deposed> {
        if !self.is_pace_set.get() {
            self.pace_set.wait_until(|| self.is_pace_set.get()).await;
        }
        let (now, wall_clock) = (self.host.now(), self.host.wall_clock());
        let time = self.pace.borrow_mut().read(now, wall_clock);
        self.log_lead_if_due(time, wall_clock);
        let attempt = || {
            if !self.leadership.is_current() {
                return Some(Err(Deposed));
            }
            let before = self.issued.get().max(time);
            let last = Timestamp(before.0 + count);
            if last + self.window / 2 > self.reserved.get() {
                self.reserve(last + self.window);
            }
            (last <= self.reserved.get()).then(|| {
                self.issued.set(last);
                Ok(Timestamp(before.0 + 1))
            })
        };
        self.reservation_ended.wait_for(attempt).await
    }

    fn reserve(self: &Rc<Self>, ceiling: Timestamp) {
        if self.is_reserving.replace(true) {
            return;
        }
        let command = codec::encode(&Command::Reserve(ceiling));
        let logged = self.leadership.propose(command);
        let primary = self.clone();
        self.host.spawn(async move {
            if logged.await.is_ok() {
                primary.reserved.set(ceiling);
            }
            primary.is_reserving.set(false);
            primary.reservation_ended.notify();
        });
    }
}
