//! The wires between machines, and all that can go wrong on them.

mod frames;
mod socket;
mod stream;

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, HashMap, HashSet, Limits};

use self::frames::Port;
pub(crate) use self::socket::Socket;
use self::socket::{Ordering, Packet};
pub use self::stream::Stream;
use crate::machine::Hardware;
use crate::world::World;
use crate::{Ailment, Machine};

/// The chance that a frame outlasts a partition, as it would in a TCP sender's buffer.
const OUTLASTS_PARTITION: f64 = 0.1;

/// How the whole network behaves. Each chance applies to each frame; byte streams are only delayed.
#[derive(Clone, Debug, PartialEq)]
pub struct Conditions {
    /// One way.
    pub latency: RangeInclusive<Duration>,
    pub loss: f64,
    pub repetition: f64,
    /// The chance that a frame comes up to `max_lateness` late, after others sent later.
    pub lateness: f64,
    pub max_lateness: Duration,
    /// The chance that a frame's connection is reset instead.
    pub reset: f64,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(100)..=Duration::from_micros(500),
            loss: 0.0,
            repetition: 0.0,
            lateness: 0.0,
            max_lateness: Duration::from_millis(200),
            reset: 0.0,
        }
    }
}

/// A frame as it is sent, between two machines given by name.
pub struct Frame<'a> {
    pub from: &'a str,
    pub to: &'a str,
    /// The same for all that one end of a connection sends, and for nothing else.
    pub connection: usize,
    pub bytes: &'a [u8],
}

/// What a story does with a [`Frame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Deliver,
    Lose,
    /// Keep it until [`Network::release`].
    Hold,
    /// Deliver it, and a copy at [`Network::release`].
    Repeat,
}

type Interceptor = Box<dyn FnMut(&Frame<'_>) -> Fate>;

/// A handle on the network.
#[derive(Clone)]
pub struct Network(Rc<Wires>);

struct Wires {
    world: Rc<World>,
    conditions: RefCell<Conditions>,
    /// The numbers of a sender and a receiver between which nothing passes.
    cuts: RefCell<HashSet<(usize, usize)>>,
    /// What the distance from a sender to a receiver adds to the latency, by their numbers.
    distances: RefCell<HashMap<(usize, usize), Duration>>,
    ports: RefCell<HashMap<Address, Port>>,
    interceptor: RefCell<Option<Interceptor>>,
    held: RefCell<Vec<Packet>>,
    /// Packets that wait for a cut to be mended.
    stranded: RefCell<Vec<Packet>>,
    frames_sent: Cell<u64>,
    limits: Cell<Limits>,
}

impl Network {
    pub(crate) fn new(world: &Rc<World>) -> Self {
        Self(Rc::new(Wires {
            world: world.clone(),
            conditions: RefCell::default(),
            cuts: RefCell::default(),
            distances: RefCell::default(),
            ports: RefCell::default(),
            interceptor: RefCell::default(),
            held: RefCell::default(),
            stranded: RefCell::default(),
            frames_sent: Cell::default(),
            limits: Cell::default(),
        }))
    }

    pub fn limits(&self) -> Limits {
        self.0.limits.get()
    }

    /// Shrinks frames, and with them all that must fit in one. To be called before any node starts.
    pub fn set_limits(&self, limits: Limits) {
        self.0.limits.set(limits);
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        tracing::info!("the network now has {conditions:?}");
        match conditions == Conditions::default() {
            true => self.0.world.cure(Ailment::BadNetwork, &[]),
            false => self.0.world.afflict(Ailment::BadNetwork, &[]),
        }
        self.0.conditions.replace(conditions);
    }

    /// Adds to the round trip between two machines, as between two regions. That is no fault, and excuses no error.
    pub fn set_distance(&self, one: &Machine, other: &Machine, round_trip: Duration) {
        let (one, other) = (one.hardware.number, other.hardware.number);
        let routes = [(one, other), (other, one)].map(|it| (it, round_trip / 2));
        self.0.distances.borrow_mut().extend(routes);
    }

    /// Stops what `from` sends from reaching `to`. The other direction is untouched.
    pub fn cut_one_way(&self, from: &Machine, to: &Machine) {
        tracing::info!("{} no longer reaches {}", from.name(), to.name());
        let route = (from.hardware.number, to.hardware.number);
        self.0.cuts.borrow_mut().insert(route);
        let ends = [&from.hardware.name, &to.hardware.name];
        self.0.world.afflict(Ailment::Cut, &ends);
    }

    pub fn cut(&self, one: &Machine, other: &Machine) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Cuts `machine` off from each of `others`, among which it may itself be.
    pub fn isolate<'a>(&self, machine: &Machine, others: impl IntoIterator<Item = &'a Machine>) {
        for other in others {
            if other.hardware.number != machine.hardware.number {
                self.cut(machine, other);
            }
        }
    }

    /// Mends every cut.
    pub fn heal(&self) {
        tracing::info!("the network heals");
        self.0.cuts.borrow_mut().clear();
        self.0.world.cure(Ailment::Cut, &[]);
        for packet in self.0.stranded.take() {
            self.arrive(packet);
        }
    }

    /// Lets `decide` settle each frame's fate as it is sent. It may crash or pause any machine.
    pub fn intercept(&self, decide: impl FnMut(&Frame<'_>) -> Fate + 'static) {
        self.0.world.afflict(Ailment::Interception, &[]);
        self.0.interceptor.replace(Some(Box::new(decide)));
    }

    /// The same, for a fault that is aimed at `victim` and so excuses no other machine's errors.
    pub fn intercept_for(
        &self,
        victim: &Machine,
        decide: impl FnMut(&Frame<'_>) -> Fate + 'static,
    ) {
        let name = Rc::from(victim.name());
        self.0.world.afflict(Ailment::Interception, &[&name]);
        self.0.interceptor.replace(Some(Box::new(decide)));
    }

    /// Stops intercepting, and delivers the frames that were held.
    pub fn release(&self) {
        self.0.interceptor.take();
        self.0.world.cure(Ailment::Interception, &[]);
        for packet in self.0.held.take() {
            self.arrive(packet);
        }
    }

    pub fn frames_held(&self) -> usize {
        self.0.held.borrow().len()
    }

    pub fn frames_sent(&self) -> u64 {
        self.0.frames_sent.get()
    }

    /// Drops everything that leads back to a machine, so that the simulation can be freed.
    pub(crate) fn dismantle(&self) {
        self.0.interceptor.take();
        self.0.ports.take();
        self.0.held.take();
        self.0.stranded.take();
    }

    fn is_cut(&self, from: &Hardware, to: &Hardware) -> bool {
        self.0.cuts.borrow().contains(&(from.number, to.number))
    }

    fn latency(&self) -> Duration {
        let latency = self.0.conditions.borrow().latency.clone();
        self.0.world.random.span(latency)
    }

    fn send_frame(&self, socket: &Socket, bytes: &[u8]) {
        self.0.frames_sent.set(self.frames_sent() + 1);
        let packet = socket.packet(bytes, Ordering::Loose);
        let (from, to) = packet.route();
        let (from, to) = (&*from.name, &*to.name);
        let fate = match &mut *self.0.interceptor.borrow_mut() {
            Some(decide) => decide(&Frame {
                from,
                to,
                connection: socket.number,
                bytes,
            }),
            None => Fate::Deliver,
        };
        match fate {
            Fate::Deliver => self.expose_to_conditions(socket, packet),
            Fate::Hold => self.0.held.borrow_mut().push(packet),
            Fate::Repeat => {
                self.0.held.borrow_mut().push(packet.clone());
                self.expose_to_conditions(socket, packet);
            }
            Fate::Lose => {}
        }
    }

    fn expose_to_conditions(&self, socket: &Socket, packet: Packet) {
        let (conditions, world) = (self.0.conditions.borrow().clone(), &self.0.world);
        let send_late = |packet| {
            let lateness = world.random.span(Duration::ZERO..=conditions.max_lateness);
            let network = self.clone();
            world.after(self.latency() + lateness, move || network.arrive(packet));
        };
        if world.random.chance(conditions.repetition) {
            send_late(packet.clone());
        }
        if world.random.chance(conditions.reset) {
            socket.reset();
        } else if world.random.chance(conditions.lateness) {
            send_late(packet);
        } else if !world.random.chance(conditions.loss) {
            self.send_in_order(packet);
        }
    }

    fn send_in_order(&self, packet: Packet) {
        let (from, to) = packet.route();
        let distance = self
            .0
            .distances
            .borrow()
            .get(&(from.number, to.number))
            .copied();
        let delay = self.latency() + from.send_delay.get() + distance.unwrap_or_default();
        let due = packet.queue_for(self.0.world.now() + delay);
        let network = self.clone();
        self.0.world.at(due, move || network.arrive(packet));
    }

    fn arrive(&self, packet: Packet) {
        let (from, to) = packet.route();
        if !self.is_cut(from, to) {
            if let Some(answer) = packet.deliver() {
                self.send_in_order(answer);
            }
        } else if packet.ordering == Ordering::Strict
            || self.0.world.random.chance(OUTLASTS_PARTITION)
        {
            self.0.stranded.borrow_mut().push(packet);
        }
    }
}
