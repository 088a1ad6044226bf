//! One life of a machine's program: its tasks, and the turns in which they run.
//!
//! Each further thread is a [`Process`] too, with turns of its own. All pause and end with the first.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;
use std::{io, mem};

use base::effort::Effort;
use base::host::{Clock, Entropy, Scheduler};
use base::network::{Connection, Listener};
use base::{Address, Host, Instant, LocalFuture, Phase};

use crate::machine::Hardware;
use crate::network::Socket;
use crate::world::World;
use crate::{Ailment, trace};

/// A woken process waits up to this long for a core, and meanwhile more may arrive for it.
const MAX_TURN_DELAY: Duration = Duration::from_micros(60);
/// Now and then one of several threads loses its core for longer, while the others run on.
const STALL_ODDS: usize = 128;
const MAX_STALL: Duration = Duration::from_millis(3);
const MAX_OFFLOAD_DELAY: Duration = Duration::from_millis(3);
/// The odds that the rest of the world gets in between two tasks of one turn.
const PREEMPTION_ODDS: usize = 32;
/// It also gets in after a task that took this long, so that what later tasks send is late.
const LONG_POLL: Duration = Duration::from_micros(100);
/// A process that polls this many tasks without once falling idle is spinning.
const MAX_POLLS_WHILE_BUSY: u64 = 2_000_000;

/// The tasks woken since the executor last looked, as numbers of a process and of a task.
#[derive(Clone, Default)]
pub(crate) struct Wakeups(Arc<Mutex<VecDeque<(usize, usize)>>>);

impl Wakeups {
    fn with<T>(&self, visit: impl FnOnce(&mut VecDeque<(usize, usize)>) -> T) -> T {
        visit(&mut self.0.lock().expect("no holder of this lock panics"))
    }

    /// Has the tasks that have just been woken hear of it only after `delay`. Anything else may
    /// still wake them meanwhile.
    fn put_off(&self, world: &World, delay: Duration) {
        if !delay.is_zero() {
            let (woken, later) = (self.with(mem::take), self.clone());
            for &(process, task) in &woken {
                let process = world.processes.borrow()[process].upgrade();
                process.inspect(|it| it.rearm(task));
            }
            world.after(delay, move || later.with(|queue| queue.extend(woken)));
        }
    }

    /// Hands each woken task to its process.
    pub fn deliver(&self, world: &World) {
        self.with(|woken| {
            while let Some((process, task)) = woken.pop_front() {
                if let Some(process) = world.processes.borrow()[process].upgrade() {
                    process.ready.borrow_mut().push_back(task);
                    process.ask_for_turn();
                }
            }
        });
    }
}

struct Doorbell {
    wakeups: Wakeups,
    task: (usize, usize),
    rung: AtomicBool,
}

impl Wake for Doorbell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.rung.swap(true, Ordering::Relaxed) {
            self.wakeups.with(|woken| woken.push_back(self.task));
        }
    }
}

struct Task {
    future: LocalFuture<'static, ()>,
    doorbell: Arc<Doorbell>,
    waker: Waker,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Life {
    Running,
    Paused,
    Ended,
}

/// What [`Scheduler::halt`] unwinds with.
pub(crate) struct Halted(pub String);

pub(crate) struct Process {
    pub hardware: Rc<Hardware>,
    pub sockets: RefCell<Vec<Weak<Socket>>>,
    /// What starts its successor, should it restart itself.
    pub program: Cell<Option<Box<dyn FnOnce()>>>,
    this: Weak<Self>,
    first_thread: Weak<Self>,
    /// Only the first thread has any.
    further_threads: RefCell<Vec<Rc<Self>>>,
    number: usize,
    started_at: Duration,
    life: Cell<Life>,
    tasks: RefCell<Vec<Option<Task>>>,
    free_numbers: RefCell<Vec<usize>>,
    ready: RefCell<VecDeque<usize>>,
    has_run: Cell<bool>,
    has_turn: Cell<bool>,
    /// The true time until which its thread is at the work that it has already been seen to do.
    busy_until: Cell<Duration>,
    turns_ended: Cell<u64>,
    awaiting_end_of_turn: RefCell<Vec<Waker>>,
    polls_while_busy: Cell<u64>,
}

impl Process {
    pub fn start(hardware: &Rc<Hardware>) -> Rc<Self> {
        Self::start_beside(hardware, None)
    }

    fn start_beside(hardware: &Rc<Hardware>, first: Option<&Self>) -> Rc<Self> {
        let mut processes = hardware.world.processes.borrow_mut();
        let process = Rc::new_cyclic(|this| Self {
            hardware: hardware.clone(),
            sockets: RefCell::default(),
            program: Cell::default(),
            this: this.clone(),
            first_thread: first.map_or(this, |it| &it.this).clone(),
            further_threads: RefCell::default(),
            number: processes.len(),
            started_at: first.map_or(hardware.clocks.monotonic(), |it| it.started_at),
            life: Cell::new(first.map_or(Life::Running, Self::life)),
            tasks: RefCell::default(),
            free_numbers: RefCell::default(),
            ready: RefCell::default(),
            has_run: Cell::new(false),
            has_turn: Cell::new(false),
            busy_until: Cell::default(),
            turns_ended: Cell::new(0),
            awaiting_end_of_turn: RefCell::default(),
            polls_while_busy: Cell::new(0),
        });
        processes.push(Rc::downgrade(&process));
        process
    }

    pub fn life(&self) -> Life {
        self.life.get()
    }

    pub fn has_ended(&self) -> bool {
        self.life() == Life::Ended
    }

    /// Pauses or resumes. A process that has ended stays so.
    pub fn set_life(&self, life: Life) {
        if !self.has_ended() {
            for thread in self.threads() {
                thread.life.set(life);
                thread.ask_for_turn();
            }
        }
    }

    /// Ends the process and has its peers told, as the operating system does.
    pub fn kill(&self) {
        let sockets = Vec::from_iter(self.threads().iter().flat_map(|it| it.sockets.take()));
        let open = sockets.iter().filter_map(Weak::upgrade);
        open.for_each(|socket| socket.reset());
        self.end();
    }

    /// Ends the process without a word. Its drops can no longer spawn, send or write.
    pub fn end(&self) {
        if self.has_ended() {
            return;
        }
        let threads = self.threads();
        threads.iter().for_each(|it| it.life.set(Life::Ended));
        if self.has_run.get() {
            self.world().afflict(Ailment::Down, &[&self.hardware.name]);
        }
        self.hardware.drive.lose_power();
        for thread in threads {
            thread.sockets.take();
            thread.program.take();
            drop(thread.tasks.take());
        }
    }

    fn end_from_within(&self, reason: &str) -> ! {
        // The caller may hold borrows that the other tasks' drops need, so those go afterwards.
        let tasks = Vec::from_iter(self.threads().iter().map(|it| it.tasks.take()));
        self.world().after(Duration::ZERO, move || drop(tasks));
        self.kill();
        resume_unwind(Box::new(Halted(reason.to_owned())))
    }

    /// All of the process's, the first included. There may be none once it has ended.
    fn threads(&self) -> Vec<Rc<Self>> {
        let first = self.first_thread.upgrade();
        let further = first.as_ref().map(|it| it.further_threads.borrow().clone());
        Vec::from_iter(first.into_iter().chain(further.unwrap_or_default()))
    }

    fn draw_stall(&self) -> Duration {
        let is_alone =
            self.this.ptr_eq(&self.first_thread) && self.further_threads.borrow().is_empty();
        match !is_alone && self.world().random.below(STALL_ODDS) == 0 {
            true => MAX_STALL,
            false => Duration::ZERO,
        }
    }

    fn shared(&self) -> Rc<Self> {
        self.this.upgrade().expect("a process lives in an Rc")
    }

    fn world(&self) -> &World {
        &self.hardware.world
    }

    fn ask_for_turn(&self) {
        if self.life() == Life::Running && !self.has_turn.replace(true) {
            let longest = MAX_TURN_DELAY + self.hardware.turn_delay.get() + self.draw_stall();
            let delay = self.world().random.span(Duration::ZERO..=longest);
            let process = self.shared();
            let free_at = self.busy_until.get().max(self.world().now());
            self.world()
                .at(free_at + delay, move || process.take_turn());
        }
    }

    fn take_turn(&self) {
        trace::set_speaker(Some(self.hardware.name.clone()));
        let outcome = catch_unwind(AssertUnwindSafe(|| self.run_ready_tasks()));
        trace::set_speaker(None);
        self.has_turn.set(false);
        if let Err(panic) = outcome
            && !panic.is::<Halted>()
        {
            resume_unwind(panic);
        }
        if !self.ready.borrow().is_empty() {
            return self.ask_for_turn();
        }
        self.turns_ended.set(self.turns_ended.get() + 1);
        let mut waiters = self.awaiting_end_of_turn.borrow_mut();
        if waiters.is_empty() {
            self.polls_while_busy.set(0);
        }
        waiters.drain(..).for_each(Waker::wake);
    }

    fn run_ready_tasks(&self) {
        while self.life() == Life::Running {
            let Some(number) = self.ready.borrow_mut().pop_front() else {
                return;
            };
            let polls = self
                .polls_while_busy
                .replace(self.polls_while_busy.get() + 1);
            let name = &self.hardware.name;
            assert!(polls < MAX_POLLS_WHILE_BUSY, "livelock: {name} never rests");
            let effort = Effort::from_now();
            self.poll_task(number);
            let took = self.charge_for_poll(effort.spent());
            self.world().wakeups.deliver(self.world());
            if self.world().random.below(PREEMPTION_ODDS) == 0 || took > LONG_POLL {
                return;
            }
        }
    }

    fn rearm(&self, task: usize) {
        if let Some(Some(task)) = self.tasks.borrow().get(task) {
            task.doorbell.rung.store(false, Ordering::Relaxed);
        }
    }

    fn charge_for_poll(&self, effort: u64) -> Duration {
        let world = self.world();
        let took = world.computing.get().of_poll(effort, &world.random);
        (self.busy_until).update(|until| until.max(world.now()) + took);
        (self.hardware.longest_poll).update(|most| most.max(effort));
        took
    }

    fn poll_task(&self, number: usize) {
        let Some(mut task) = self.tasks.borrow_mut()[number].take() else {
            return;
        };
        self.has_run.set(true);
        task.doorbell.rung.store(false, Ordering::Relaxed);
        base::effort::start_slice();
        let mut context = Context::from_waker(&task.waker);
        if task.future.as_mut().poll(&mut context).is_ready() {
            // Leftover wakers must not wake the number's next owner.
            task.doorbell.rung.store(true, Ordering::Relaxed);
            self.free_numbers.borrow_mut().push(number);
        } else if !self.has_ended() {
            self.tasks.borrow_mut()[number] = Some(task);
        }
    }
}

impl Scheduler for Process {
    fn spawn(&self, future: LocalFuture<'static, ()>) {
        if self.has_ended() {
            return;
        }
        let mut tasks = self.tasks.borrow_mut();
        let number = self.free_numbers.borrow_mut().pop().unwrap_or_else(|| {
            tasks.push(None);
            tasks.len() - 1
        });
        let doorbell = Arc::new(Doorbell {
            wakeups: self.world().wakeups.clone(),
            task: (self.number, number),
            rung: AtomicBool::new(false),
        });
        doorbell.wake_by_ref();
        let waker = Waker::from(doorbell.clone());
        tasks[number] = Some(Task {
            future,
            doorbell,
            waker,
        });
    }

    fn end_of_turn(&self, _: Phase) -> LocalFuture<'static, ()> {
        let process = self.shared();
        let mut asked_in = None;
        Box::pin(poll_fn(move |context| {
            let turn = process.turns_ended.get();
            if *asked_in.get_or_insert(turn) < turn {
                return Poll::Ready(());
            }
            let waker = context.waker().clone();
            process.awaiting_end_of_turn.borrow_mut().push(waker);
            process.ask_for_turn();
            Poll::Pending
        }))
    }

    fn offload(&self, _: base::host::Pool, job: Box<dyn FnOnce() + Send>) {
        let longest = MAX_OFFLOAD_DELAY * u32::from(!self.world().are_threads_prompt.get());
        let delay = self.world().random.span(Duration::ZERO..=longest);
        let (world, delay) = (
            self.hardware.world.clone(),
            delay + self.hardware.offload_delay.get(),
        );
        self.world().after(delay, move || {
            let effort = Effort::from_now();
            job();
            let took = world.computing.get().of_effort(effort.spent());
            world.wakeups.put_off(&world, took);
        });
    }

    fn start_thread(&self, _: &'static str, main: Box<dyn FnOnce(Host) + Send>) {
        if let Some(first) = self.first_thread.upgrade() {
            let thread = Self::start_beside(&self.hardware, Some(&first));
            first.further_threads.borrow_mut().push(thread.clone());
            let host = Host::new(thread);
            host.clone().spawn(async { main(host) });
        }
    }

    fn halt(&self, reason: &str) -> ! {
        if !self.has_ended() {
            tracing::error!("halted: {reason}");
            self.hardware.halts.borrow_mut().push(reason.to_owned());
        }
        self.end_from_within(reason)
    }

    fn restart(&self) -> ! {
        let program = self.first_thread.upgrade().and_then(|it| it.program.take());
        if let Some(program) = program.filter(|_| !self.has_ended()) {
            self.world().after(Duration::ZERO, program);
        }
        self.end_from_within("it restarts")
    }
}

impl Clock for Process {
    fn now(&self) -> Instant {
        let since_start = self.hardware.clocks.monotonic() - self.started_at;
        Instant { since_start }
    }

    fn wall_clock(&self) -> Duration {
        self.hardware.clocks.wall()
    }

    fn sleep_until(&self, deadline: Instant) -> LocalFuture<'static, ()> {
        let deadline = deadline.since_start.saturating_add(self.started_at);
        Box::pin(self.hardware.clocks.sleep_until(deadline))
    }
}

impl Entropy for Process {
    fn random(&self) -> u64 {
        self.world().random.bits()
    }
}

impl base::network::Network for Process {
    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.hardware.network.listen(self.shared(), address)
    }

    fn connect(&self, address: &Address) -> LocalFuture<'static, io::Result<Connection>> {
        let network = self.hardware.network.clone();
        Box::pin(network.connect(self.shared(), address.clone()))
    }

    fn limits(&self) -> base::Limits {
        self.hardware.network.limits()
    }
}
