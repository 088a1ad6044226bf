//! The record of every fault that a run has had, so that a checker can ask what excuses an error.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

/// A way in which the world departs from its usual health.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    Down,
    Paused,
    /// The machine's work takes longer than usual.
    Slow,
    ClockDrift,
    ClockStep,
    Disk,
    /// Nothing passes from the first machine to the second.
    Cut,
    /// Frames are slow, late, lost or repeated.
    BadNetwork,
    /// A story decides the fate of each frame.
    Interception,
}

/// One stretch of one ailment, in true time.
#[derive(Clone, Debug)]
pub struct Disturbance {
    pub ailment: Ailment,
    /// The names of the machines that have it. It is empty if the whole network does.
    pub machines: Vec<Rc<str>>,
    pub began: Duration,
    /// [`Duration::MAX`] while it lasts.
    pub ended: Duration,
}

#[derive(Default)]
pub(crate) struct Disturbances(RefCell<Vec<Disturbance>>);

impl Disturbances {
    pub fn begin(&self, ailment: Ailment, machines: &[&Rc<str>], now: Duration) {
        self.0.borrow_mut().push(Disturbance {
            ailment,
            machines: machines.iter().copied().cloned().collect(),
            began: now,
            ended: Duration::MAX,
        });
    }

    /// Ends `ailment` wherever all of `machines` have it. With no machines, it ends everywhere.
    pub fn end(&self, ailment: Ailment, machines: &[&Rc<str>], now: Duration) {
        for it in self.0.borrow_mut().iter_mut() {
            if it.ailment == ailment && machines.iter().all(|name| it.machines.contains(name)) {
                it.ended = it.ended.min(now);
            }
        }
    }

    pub fn all(&self) -> Vec<Disturbance> {
        self.0.borrow().clone()
    }
}
