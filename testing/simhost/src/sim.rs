//! The simulation as a whole, and the loop that drives it.

use std::cell::RefCell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, Location, catch_unwind, resume_unwind};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use base::Host;
use tracing::subscriber::DefaultGuard;

use crate::process::Halted;
use crate::world::World;
use crate::{Computing, Disturbance, Machine, Network, Random, trace};

/// A story that takes longer than this, in virtual time, is stuck.
const MAX_STORY_SPAN: Duration = Duration::from_secs(2 * 3600);
const MAX_CONDITION_WAIT: Duration = Duration::from_secs(120);
const MAX_EVENTS_AT_ONE_INSTANT: u64 = 1_000_000;

/// Owns the machines. Dropping it ends all their processes.
pub struct Sim {
    seed: u64,
    world: Rc<World>,
    network: Network,
    /// The first is the observer's, which no fault touches.
    machines: RefCell<Vec<Machine>>,
    watchers: RefCell<Vec<Waker>>,
    tracing: RefCell<Option<DefaultGuard>>,
}

impl Sim {
    pub fn new(seed: u64) -> Self {
        // A number here reorders every story's events, as any change of the code may. It is off so that the
        // gate's runs are fixed. Set it to find stories that pass by luck. See journal/shuffled-stories.md.
        let shuffle = std::env::var("SIM_SHUFFLE")
            .map_or(0, |it| it.parse::<u64>().expect("SIM_SHUFFLE is a number"));
        let world = World::new(seed ^ shuffle.rotate_left(32));
        let sim = Self {
            seed,
            network: Network::new(&world),
            world,
            machines: RefCell::default(),
            watchers: RefCell::default(),
            tracing: RefCell::default(),
        };
        sim.machine("observer");
        // This shows how a story came to fail. It is off because the events bury the verdict. Set
        // it to study one failed story. The gain was not measured. See journal/simulator.md.
        if std::env::var_os("SIM_TRACE").is_some() {
            sim.print_trace();
        }
        sim
    }

    /// From now on an offloaded job starts at once.
    pub fn make_threads_prompt(&self) {
        self.world.are_threads_prompt.set(true);
    }

    /// From now on no store has any row in memory, so whoever must not wait has it read on another thread.
    pub fn make_stores_cold(&self) {
        self.world.are_stores_cold.set(true);
    }

    /// Prints every `tracing` event from now on. This does not change what happens.
    pub fn print_trace(&self) {
        let mut tracing = self.tracing.borrow_mut();
        tracing.get_or_insert_with(|| trace::start(&self.world));
    }

    /// Adds a machine with an empty drive, and a process that has no tasks yet.
    pub fn machine(&self, name: &str) -> Machine {
        let mut machines = self.machines.borrow_mut();
        let machine = Machine::new(&self.world, &self.network, machines.len(), name);
        machines.push(machine.clone());
        machine
    }

    /// The observer's host, whose clock keeps true time.
    pub fn host(&self) -> Host {
        self.machines.borrow()[0].host()
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    pub fn random(&self) -> &Random {
        &self.world.random
    }

    /// True time, since the simulation began.
    pub fn now(&self) -> Duration {
        self.world.now()
    }

    /// A hash of every event's time and every byte sent. Equal runs have equal ones.
    pub fn fingerprint(&self) -> u64 {
        self.world.fingerprint()
    }

    pub fn set_computing(&self, computing: Computing) {
        self.world.computing.set(computing);
    }

    /// Every fault so far, in the order in which they began.
    pub fn disturbances(&self) -> Vec<Disturbance> {
        self.world.disturbances.all()
    }

    pub async fn sleep(&self, span: Duration) {
        self.world.sleep(span).await;
    }

    /// Waits until `found` returns something, trying after every event. Panics if it never does.
    #[track_caller]
    pub fn wait_for<T>(&self, mut found: impl FnMut() -> Option<T>) -> impl Future<Output = T> {
        let (caller, deadline) = (Location::caller(), self.now() + MAX_CONDITION_WAIT);
        poll_fn(move |context| {
            if let Some(value) = found() {
                return Poll::Ready(value);
            }
            assert!(self.now() < deadline, "waited in vain at {caller}");
            self.watchers.borrow_mut().push(context.waker().clone());
            Poll::Pending
        })
    }

    /// Waits until `holds` does, trying after every event. Panics if it never does.
    #[track_caller]
    pub fn wait_until(&self, mut holds: impl FnMut() -> bool) -> impl Future<Output = ()> {
        self.wait_for(move || holds().then_some(()))
    }

    /// Runs the world until `story` ends. A panic on any machine comes out of this call.
    pub fn run<T>(&self, story: impl Future<Output = T>) -> T {
        catch_unwind(AssertUnwindSafe(|| self.drive(story))).unwrap_or_else(|panic| {
            match panic.downcast::<Halted>() {
                Ok(halted) => panic!("a machine halted outside its own tasks: {}", halted.0),
                Err(panic) => resume_unwind(panic),
            }
        })
    }

    fn drive<T>(&self, story: impl Future<Output = T>) -> T {
        let mut story = pin!(story);
        let woken = Arc::new(Flag(AtomicBool::new(true)));
        let waker = Waker::from(woken.clone());
        let deadline = self.now() + MAX_STORY_SPAN;
        let (mut instant, mut events_at_instant) = (self.now(), 0);
        loop {
            if woken.take()
                && let Poll::Ready(value) = story.as_mut().poll(&mut Context::from_waker(&waker))
            {
                return value;
            }
            self.world.wakeups.deliver(&self.world);
            if !woken.is_set() {
                assert!(self.world.step(), "the story waits, but nothing can happen");
                self.watchers.borrow_mut().drain(..).for_each(Waker::wake);
            }
            if self.now() > instant {
                (instant, events_at_instant) = (self.now(), 0);
                assert!(instant < deadline, "the story never ends");
            }
            events_at_instant += 1;
            let moving = events_at_instant < MAX_EVENTS_AT_ONE_INSTANT;
            assert!(moving, "livelock: time stands still at {instant:?}");
        }
    }
}

impl Drop for Sim {
    fn drop(&mut self) {
        for machine in self.machines.take() {
            machine.process().end();
        }
        self.network.dismantle();
        self.world.forget_events();
    }
}

struct Flag(AtomicBool);

impl Flag {
    fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    fn take(&self) -> bool {
        self.is_set() && self.0.swap(false, Ordering::Relaxed)
    }
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}
