//! A leader's right to mark rows, which it holds from the oracle.
//!
//! A mark is only in one leader's memory, so every successor must learn of the commits that rest on it.
//! Before its first mark a leader therefore
//!
//! 1. logs that the shard *may carry*, which makes every successor [catch up](super::catch_up);
//! 2. *takes over* its slots at the oracle, which from then on declines the marks of earlier leaders;
//! 3. waits out earlier leases, as for a prepare.
//!
//! The oracle keeps carried rows until it is told that the shard has resolved them. A shard that nobody
//! has asked for marks for a while logs that it no longer may carry, and then needs the oracle for neither.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::Timestamp;
use oracle::{CarriedCommit, NoTakeover, Position, Tenure, Unavailable};

use super::Leader;
use crate::machine::{Command, Replicated};

/// A shard stops carrying once it has resolved this far past its last mark.
const IDLE_TIME: Duration = Duration::from_secs(10);
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Carrying {
    step: Cell<Step>,
    /// The latest ticket that it was asked to mark, or commit of marked rows.
    last_used: Cell<Timestamp>,
    /// Whether this leader has logged a resolved timestamp yet.
    has_resolved: Cell<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// No mark can commit here.
    Off,
    /// An earlier leader's marks may have committed without its knowledge.
    Behind,
    /// It is on its way from `Off` to `On`.
    Starting,
    /// It has taken over.
    On,
}

impl Carrying {
    pub fn of(state: &Replicated) -> Self {
        let is_behind = state.may_carry() && !base::planted!("serve-without-taking-over");
        Self {
            step: Cell::new(if is_behind { Step::Behind } else { Step::Off }),
            last_used: state.lease.max(state.last_commit).into(),
            has_resolved: Cell::default(),
        }
    }

    /// Whether it must [catch up](Leader::catch_up) before it reads, locks or resolves anything.
    pub fn is_behind(&self) -> bool {
        self.step.get() == Step::Behind
    }

    /// Whether it may have marks, or commands for them that the log has yet to apply.
    pub fn is_on(&self) -> bool {
        self.step.get() == Step::On
    }

    pub(super) fn note_caught_up(&self) {
        self.step.set(Step::On);
    }

    pub fn note_use(&self, at: Timestamp) {
        self.last_used.update(|last| last.max(at));
    }
}

impl Leader {
    /// Whether it may mark rows now. If it has no right to, it sets about getting one.
    pub(super) fn may_mark(self: &Rc<Self>) -> bool {
        if self.carrying.step.get() == Step::Off {
            self.carrying.step.set(Step::Starting);
            self.spawn(self.clone().start_carrying());
        }
        // A deposed leader may still pass over these rows, or watch them, anywhere within its lease.
        self.carrying.is_on()
            && (self.lease.has_outlasted_earlier_leaders()
                || base::planted!("mark-within-an-earlier-lease"))
    }

    pub(super) fn tenure(&self) -> Tenure {
        Tenure {
            shard: self.group(),
            position: self.leadership.applied(),
            slots: self.slots,
        }
    }

    async fn start_carrying(self: Rc<Self>) {
        if base::planted!("carry-off-the-record")
            || self.log(&Command::MayCarry(true)).await.is_ok()
        {
            // The shard had resolved all earlier marks before it stopped carrying.
            self.take_over(Timestamp(u64::MAX)).await;
            self.carrying.step.set(Step::On);
        }
    }

    /// Ends the tenure of all earlier leaders of its slots. Returns the commits above `after` that they
    /// had carried, in order, and how far the oracle's log must reach.
    pub(super) async fn take_over(&self, after: Timestamp) -> (Vec<CarriedCommit>, Position) {
        let tenure = self.tenure();
        let question = async || match self.node.oracle.take_over(tenure, after).await {
            Ok(commits) => Ok(commits),
            // One that has been superseded never succeeds, and ends when it hears of its successor.
            Err(NoTakeover::Unavailable | NoTakeover::Superseded) => Err(Unavailable),
        };
        loop {
            match self.ask_a_known_primary(question).await {
                Ok((commits, recorded)) => {
                    self.log_oracle_position(recorded);
                    return (commits, recorded);
                }
                Err(Unavailable) => self.node.host.sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Lets the oracle drop the rows that it carries up to `resolved`, which the log has committed.
    pub fn release_carried_rows(self: &Rc<Self>, resolved: Timestamp) {
        // Its log may have lost the record that it had carried any, so it reports once all the same.
        let is_first = !self.carrying.has_resolved.replace(true);
        if !(self.carrying.is_on() || is_first && self.node.may_have_orphaned_rows()) {
            return;
        }
        let report = self.node.oracle.report_logged(self.tenure(), resolved);
        let leader = self.clone();
        self.spawn(async move {
            if report.await.is_ok() && leader.is_done_carrying(resolved) {
                base::rare!("shard: an idle shard stops carrying");
                leader.carrying.step.set(Step::Off);
                drop(leader.log(&Command::MayCarry(false)));
            }
        });
    }

    fn is_done_carrying(&self, resolved: Timestamp) -> bool {
        let locks = self.locks.borrow();
        self.carrying.is_on()
            && resolved > self.carrying.last_used.get() + IDLE_TIME
            && locks.participants().all(|it| it.marked_under().is_none())
    }
}
