//! A machine's two clocks, and the timers of the process that runs on it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::world::World;

/// What every wall clock reads when a run begins: the first moment of 2027.
const WALL_CLOCK_AT_START: Duration = Duration::from_secs(1_798_761_600);
const TRUE_RATE_PERCENT: u32 = 100;

/// A deadline on the monotonic clock, and a number that tells equal ones apart.
type TimerId = (Duration, u64);

pub(crate) struct Clocks {
    world: Rc<World>,
    /// The true time and the monotonic reading when the rate last changed.
    anchor: Cell<(Duration, Duration)>,
    rate_percent: Cell<u32>,
    wall_offset: Cell<Duration>,
    timers: RefCell<BTreeMap<TimerId, Waker>>,
    timers_made: Cell<u64>,
    /// The true time at which the timers will next be looked at.
    alarm: Cell<Option<Duration>>,
}

impl Clocks {
    pub fn new(world: &Rc<World>) -> Rc<Self> {
        Rc::new(Self {
            world: world.clone(),
            anchor: Cell::default(),
            rate_percent: Cell::new(TRUE_RATE_PERCENT),
            wall_offset: Cell::new(WALL_CLOCK_AT_START),
            timers: RefCell::default(),
            timers_made: Cell::default(),
            alarm: Cell::default(),
        })
    }

    pub fn monotonic(&self) -> Duration {
        let (since, reading) = self.anchor.get();
        let passed = self.world.now() - since;
        match self.rate_percent.get() {
            TRUE_RATE_PERCENT => reading + passed,
            rate => reading + passed * rate / TRUE_RATE_PERCENT,
        }
    }

    pub fn wall(&self) -> Duration {
        self.wall_offset.get() + self.monotonic()
    }

    pub fn step_wall(&self, step: impl FnOnce(Duration) -> Duration) {
        self.wall_offset.set(step(self.wall_offset.get()));
    }

    pub fn set_rate(self: &Rc<Self>, percent: u32) {
        self.anchor.set((self.world.now(), self.monotonic()));
        self.rate_percent.set(percent);
        self.set_alarm();
    }

    pub fn sleep_until(self: &Rc<Self>, deadline: Duration) -> Sleep {
        let number = self.timers_made.replace(self.timers_made.get() + 1);
        Sleep {
            clocks: self.clone(),
            id: (deadline, number),
        }
    }

    fn set_alarm(self: &Rc<Self>) {
        let rate = self.rate_percent.get();
        let first = self.timers.borrow().keys().next().copied();
        let Some((deadline, _)) = first.filter(|_| rate > 0) else {
            return;
        };
        // A far deadline is approached in steps, so that the arithmetic cannot overflow.
        let wait = deadline.saturating_sub(self.monotonic());
        let wait = wait.min(Duration::from_secs(3600)) * TRUE_RATE_PERCENT / rate;
        let due = self.world.now() + wait + Duration::from_nanos(1);
        if self.alarm.get().is_none_or(|alarm| due < alarm) {
            self.alarm.set(Some(due));
            let clocks = self.clone();
            self.world.at(due, move || clocks.ring(due));
        }
    }

    fn ring(self: &Rc<Self>, due: Duration) {
        if self.alarm.get() != Some(due) {
            return;
        }
        self.alarm.set(None);
        let expired = ..=(self.monotonic(), u64::MAX);
        for (_, waker) in self.timers.borrow_mut().extract_if(expired, |_, _| true) {
            waker.wake();
        }
        self.set_alarm();
    }
}

pub(crate) struct Sleep {
    clocks: Rc<Clocks>,
    id: TimerId,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.clocks.monotonic() >= self.id.0 {
            return Poll::Ready(());
        }
        let waker = context.waker().clone();
        let earlier = self.clocks.timers.borrow_mut().insert(self.id, waker);
        if earlier.is_none() {
            self.clocks.set_alarm();
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.clocks.timers.borrow_mut().remove(&self.id);
    }
}
