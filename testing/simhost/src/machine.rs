//! A machine: a name, clocks and a drive that outlast each of the processes that run on it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::{Address, Host};
use storage::Disk;
use tokio::sync::oneshot;

use crate::clock::Clocks;
use crate::process::{Life, Process};
use crate::world::World;
use crate::{Ailment, Drive, Network};

pub(crate) struct Hardware {
    pub number: usize,
    pub name: Rc<str>,
    pub world: Rc<World>,
    pub network: Network,
    pub clocks: Rc<Clocks>,
    pub drive: Drive,
    pub has_power: Cell<bool>,
    pub offload_delay: Cell<Duration>,
    /// What is added to everything that the machine sends.
    pub send_delay: Cell<Duration>,
    /// The most that is added to its process's wait for each turn.
    pub turn_delay: Cell<Duration>,
    /// The most effort that any task has spent in one poll.
    pub longest_poll: Cell<u64>,
    pub halts: RefCell<Vec<String>>,
}

/// A handle on one simulated machine, which runs at most one process at a time.
#[derive(Clone)]
pub struct Machine {
    pub(crate) hardware: Rc<Hardware>,
    process: Rc<RefCell<Rc<Process>>>,
}

impl Machine {
    pub(crate) fn new(world: &Rc<World>, network: &Network, number: usize, name: &str) -> Self {
        let hardware = Rc::new(Hardware {
            number,
            name: name.into(),
            world: world.clone(),
            network: network.clone(),
            clocks: Clocks::new(world),
            drive: Drive::new(world, name),
            has_power: Cell::new(true),
            offload_delay: Cell::default(),
            send_delay: Cell::default(),
            turn_delay: Cell::default(),
            longest_poll: Cell::default(),
            halts: RefCell::default(),
        });
        let process = Rc::new(RefCell::new(Process::start(&hardware)));
        Self { hardware, process }
    }

    pub(crate) fn process(&self) -> Rc<Process> {
        self.process.borrow().clone()
    }

    pub fn name(&self) -> &str {
        &self.hardware.name
    }

    /// An address for this machine to listen on. Any other unused one would do.
    pub fn address(&self) -> Address {
        format!("{}:7400", self.name()).as_str().into()
    }

    /// The present process's host. It does nothing once that process has ended.
    pub fn host(&self) -> Host {
        Host::new(self.process())
    }

    /// The present process's disk. It writes nothing once that process has ended.
    pub fn disk(&self) -> Disk {
        assert!(self.is_up(), "{} is down", self.name());
        self.hardware.drive.open()
    }

    /// The device under [`Machine::disk`], to slow, break, copy or wipe.
    pub fn drive(&self) -> &Drive {
        &self.hardware.drive
    }

    /// Starts `work` as a task of the present process. Resolves to `None` if the process ends first.
    pub fn try_run<F>(&self, work: F) -> impl Future<Output = Option<F::Output>> + use<F>
    where
        F: Future + 'static,
    {
        let (done, result) = oneshot::channel();
        self.host().spawn(async { drop(done.send(work.await)) });
        async { result.await.ok() }
    }

    /// Like [`Machine::try_run`], for work that the process is meant to outlive.
    pub fn run<F: Future + 'static>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        let (result, machine) = (self.try_run(work), self.clone());
        async move {
            let (result, name) = (result.await, machine.name());
            result.unwrap_or_else(|| panic!("{name} ended; its halts: {:?}", machine.halts()))
        }
    }

    /// True unless the process has crashed or halted. A paused process is up.
    pub fn is_up(&self) -> bool {
        !self.process().has_ended()
    }

    /// Has work that is moved off the main thread wait this much longer before it runs.
    pub fn delay_offloaded_work(&self, delay: Duration) {
        self.hardware.offload_delay.set(delay);
        self.record_slowness();
    }

    /// Has all that the machine sends to other machines arrive this much later.
    pub fn slow_network(&self, delay: Duration) {
        if self.hardware.send_delay.replace(delay) != delay {
            tracing::info!("what {} sends is {delay:?} late", self.name());
            self.record_slowness();
        }
    }

    /// Has the process wait up to this much longer for each turn, as if starved of its processor.
    pub fn slow_processor(&self, delay: Duration) {
        if self.hardware.turn_delay.replace(delay) != delay {
            tracing::info!("{} waits up to {delay:?} for each turn", self.name());
            self.record_slowness();
        }
    }

    /// The most [effort](base::effort) for which one task has kept the thread, in any of its processes.
    pub fn most_effort_in_a_poll(&self) -> u64 {
        self.hardware.longest_poll.get()
    }

    pub fn is_paused(&self) -> bool {
        self.process().life() == Life::Paused
    }

    /// The reason for each halt so far, oldest first.
    pub fn halts(&self) -> Vec<String> {
        self.hardware.halts.borrow().clone()
    }

    /// Ends the process, losing unsynced writes. Peers find their connections reset.
    pub fn crash(&self) {
        tracing::info!("{} crashes", self.name());
        self.process().kill();
    }

    /// Ends the process, losing unsynced writes. Peers hear nothing until the restart.
    pub fn cut_power(&self) {
        tracing::info!("{} loses power", self.name());
        self.hardware.has_power.set(false);
        self.process().end();
    }

    /// Begins a new process with no tasks, after crashing the old one if it is still up.
    pub fn restart(&self) {
        tracing::info!("{} restarts", self.name());
        self.process().kill();
        self.record(Ailment::Down, false);
        self.record(Ailment::Paused, false);
        self.hardware.has_power.set(true);
        self.process.replace(Process::start(&self.hardware));
    }

    /// Says how to start the present process's program again, should it [restart](Host::restart).
    pub fn on_restart(&self, start: impl FnOnce() + 'static) {
        self.process().program.set(Some(Box::new(start)));
    }

    /// Freezes the process. Its clocks run on, and its connections stay open.
    pub fn pause(&self) {
        tracing::info!("{} freezes", self.name());
        self.record(Ailment::Paused, true);
        self.process().set_life(Life::Paused);
    }

    pub fn resume(&self) {
        tracing::info!("{} wakes", self.name());
        self.record(Ailment::Paused, false);
        self.process().set_life(Life::Running);
    }

    pub fn set_wall_clock_back(&self, span: Duration) {
        tracing::info!("{}'s wall clock steps back {span:?}", self.name());
        self.step_wall_clock(|wall| wall.saturating_sub(span));
    }

    pub fn set_wall_clock_forward(&self, span: Duration) {
        tracing::info!("{}'s wall clock steps forward {span:?}", self.name());
        self.step_wall_clock(|wall| wall + span);
    }

    fn step_wall_clock(&self, step: impl FnOnce(Duration) -> Duration) {
        self.record(Ailment::ClockStep, true);
        self.hardware.clocks.step_wall(step);
        self.record(Ailment::ClockStep, false);
    }

    /// Makes both clocks drift. At 100 they keep true time, and at 0 they stop.
    pub fn set_clock_rate(&self, percent: u32) {
        tracing::info!("{}'s clocks run at {percent}%", self.name());
        self.record(Ailment::ClockDrift, percent != 100);
        self.hardware.clocks.set_rate(percent);
    }

    fn record_slowness(&self) {
        let it = &self.hardware;
        let delays = [&it.offload_delay, &it.send_delay, &it.turn_delay];
        self.record(Ailment::Slow, delays.iter().any(|it| !it.get().is_zero()));
    }

    fn record(&self, ailment: Ailment, has_it: bool) {
        let Hardware { world, name, .. } = &*self.hardware;
        match has_it {
            true => world.afflict(ailment, &[name]),
            false => world.cure(ailment, &[name]),
        }
    }
}
