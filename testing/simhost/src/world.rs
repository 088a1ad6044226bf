//! True time, and the queue of what is due to happen in it.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::hash::{Hash, Hasher};
use std::rc::{Rc, Weak};
use std::time::Duration;

use rustc_hash::FxHasher;
use tokio::sync::oneshot;

use crate::disturbance::{Ailment, Disturbances};
use crate::process::{Process, Wakeups};
use crate::{Computing, Random};

pub(crate) struct World {
    pub random: Random,
    pub wakeups: Wakeups,
    pub computing: Cell<Computing>,
    pub are_threads_prompt: Cell<bool>,
    /// Whether every row that a store is asked for lies on its disk.
    pub are_stores_cold: Cell<bool>,
    pub disturbances: Disturbances,
    /// Every process that has started, by its number.
    pub processes: RefCell<Vec<Weak<Process>>>,
    now: Cell<Duration>,
    events: RefCell<BinaryHeap<Event>>,
    events_queued: Cell<u64>,
    fingerprint: RefCell<FxHasher>,
}

impl World {
    pub fn new(seed: u64) -> Rc<Self> {
        Rc::new(Self {
            random: Random::new(seed),
            wakeups: Wakeups::default(),
            computing: Cell::default(),
            are_threads_prompt: Cell::default(),
            are_stores_cold: Cell::default(),
            disturbances: Disturbances::default(),
            processes: RefCell::default(),
            now: Cell::default(),
            events: RefCell::default(),
            events_queued: Cell::default(),
            fingerprint: RefCell::default(),
        })
    }

    pub fn now(&self) -> Duration {
        self.now.get()
    }

    /// Records that `machines` have `ailment` from now on. With none named, the whole network does.
    pub fn afflict(&self, ailment: Ailment, machines: &[&Rc<str>]) {
        self.disturbances.begin(ailment, machines, self.now());
    }

    pub fn cure(&self, ailment: Ailment, machines: &[&Rc<str>]) {
        self.disturbances.end(ailment, machines, self.now());
    }

    /// Events due at one instant happen in the order in which they were queued.
    pub fn at(&self, due: Duration, action: impl FnOnce() + 'static) {
        let order = self.events_queued.replace(self.events_queued.get() + 1);
        self.events.borrow_mut().push(Event {
            place: (due.max(self.now()).as_nanos() as u64, order),
            action: Box::new(action),
        });
    }

    pub fn after(&self, delay: Duration, action: impl FnOnce() + 'static) {
        self.at(self.now() + delay, action);
    }

    /// Waits in true time, whatever any machine's clock does.
    pub async fn sleep(&self, span: Duration) {
        let (ring, alarm) = oneshot::channel::<()>();
        self.after(span, move || drop(ring));
        _ = alarm.await;
    }

    /// Moves time to the next event and runs it. False if there is none.
    pub fn step(&self) -> bool {
        let Some(event) = self.events.borrow_mut().pop() else {
            return false;
        };
        self.now.set(Duration::from_nanos(event.place.0));
        self.note(event.place);
        (event.action)();
        true
    }

    /// Mixes `fact` into the fingerprint of the run.
    pub fn note(&self, fact: impl Hash) {
        fact.hash(&mut *self.fingerprint.borrow_mut());
    }

    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.borrow().finish()
    }

    pub fn forget_events(&self) {
        // Dropping an event may queue another.
        while !self.events.take().is_empty() {}
    }
}

struct Event {
    /// Nanoseconds of true time, then the order of queueing.
    place: (u64, u64),
    action: Box<dyn FnOnce()>,
}

impl Ord for Event {
    fn cmp(&self, other: &Self) -> Ordering {
        other.place.cmp(&self.place)
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.place == other.place
    }
}

impl Eq for Event {}
