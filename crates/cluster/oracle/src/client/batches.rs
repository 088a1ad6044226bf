//! Gathers calls of one kind into batches. A call never joins a batch that has left.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Instant, SharedCell, Signal};
use futures_lite::future::or;
use rpc::{Links, crossing};

use crate::Unavailable;

/// A batch follows one that is still on its way by at least this much. Each costs the oracles several
/// packets whatever it holds, so overlapping them pays only where a round trip is long.
const MIN_SPACING: Duration = Duration::from_millis(1);
/// The same in a large cluster, whose oracles have many callers.
const BATCHES_IN_A_ROUND: u32 = 4;

/// The calls that have gathered, as one request.
pub trait Gathered: Default + 'static {
    /// With this many batches on their way, the next goes on gathering. More may [cross](crossing) between regions.
    const MAX_IN_FLIGHT: usize;
    /// The same at a [gateway](super::gateway), and the least time between two of its batches.
    const AT_A_GATEWAY: (usize, Duration) = (Self::MAX_IN_FLIGHT, MIN_SPACING);
    type Reply;
}

/// How a batch reaches the oracle, which decides how long it gathers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// From one of many threads.
    Direct,
    /// By way of the [gateway](super::gateway). It leaves at once, and gathers there.
    Forwarded,
    /// From the gateway, which speaks for many threads and so can afford more batches.
    FromGateway,
}

pub struct Batches<G: Gathered> {
    links: Links,
    /// The batch that new calls join.
    gathering: SharedCell<Option<Rc<Batch<G>>>>,
    in_flight: Cell<usize>,
    last_sent: Cell<Instant>,
    /// When the batch that is gathering may leave, if it is a gateway's and waits for that.
    due: Cell<Option<Instant>>,
    landed: Signal,
}

pub struct Batch<G: Gathered> {
    request: SharedCell<G>,
    reply: OnceCell<Result<G::Reply, Unavailable>>,
    answered: Signal,
}

impl<G: Gathered> Batches<G> {
    pub fn new(links: &Links) -> Rc<Self> {
        Rc::new(Self {
            links: links.clone(),
            gathering: SharedCell::default(),
            in_flight: Cell::new(0),
            last_sent: Cell::default(),
            due: Cell::default(),
            landed: Signal::default(),
        })
    }

    /// The batch that is gathering, unless it `is_full`. A new one is sent as `sender` says.
    pub fn open<Send: AsyncFnOnce(G) -> Result<G::Reply, Unavailable> + 'static>(
        self: &Rc<Self>,
        host: &Host,
        is_full: impl FnOnce(&G) -> bool,
        sender: impl FnOnce() -> (Route, Send),
    ) -> Rc<Batch<G>> {
        // A timer would be up to a millisecond late, so the calls that join a batch keep its time.
        if self.due.get().is_some_and(|due| host.now() >= due) {
            self.landed.notify();
        }
        let mut gathering = self.gathering.borrow_mut();
        gathering.take_if(|batch| is_full(&batch.request.borrow()));
        let batch = gathering.get_or_insert_with(|| {
            let batch = Rc::new(Batch {
                request: SharedCell::default(),
                reply: OnceCell::new(),
                answered: Signal::default(),
            });
            let (route, send) = sender();
            host.spawn((self.clone()).dispatch(host.clone(), batch.clone(), route, send));
            batch
        });
        batch.clone()
    }

    async fn dispatch(
        self: Rc<Self>,
        host: Host,
        batch: Rc<Batch<G>>,
        route: Route,
        send: impl AsyncFnOnce(G) -> Result<G::Reply, Unavailable>,
    ) {
        if route != Route::Forwarded {
            self.await_turn(&host, route).await;
        }
        self.in_flight.update(|count| count + 1);
        self.last_sent.set(host.now());
        let is_this = |gathering: &mut Rc<Batch<G>>| Rc::ptr_eq(gathering, &batch);
        self.gathering.borrow_mut().take_if(is_this);

        let reply = send(batch.request.replace(G::default())).await;
        batch.reply.get_or_init(|| reply);
        batch.answered.notify();
        self.in_flight.update(|count| count - 1);
        self.landed.notify();
    }

    async fn await_turn(&self, host: &Host, route: Route) {
        let spacing = self.links.round().unwrap_or_default() / BATCHES_IN_A_ROUND;
        let (max_in_flight, least_spacing) = match route {
            _ if self.links.is_stretched() => (
                crossing::MAX_IN_FLIGHT,
                crossing::spacing(self.in_flight.get()),
            ),
            Route::FromGateway => G::AT_A_GATEWAY,
            Route::Direct | Route::Forwarded => (G::MAX_IN_FLIGHT, MIN_SPACING),
        };
        let due = self.last_sent.get() + spacing.max(least_spacing);
        if self.in_flight.get() > 0 && host.now() < due {
            let is_prompt = route == Route::FromGateway;
            self.due.set(is_prompt.then_some(due));
            let may_leave = || self.in_flight.get() == 0 || is_prompt && host.now() >= due;
            or(self.landed.wait_until(may_leave), host.sleep_until(due)).await;
            self.due.set(None);
        }
        let has_room = || self.in_flight.get() < max_in_flight;
        self.landed.wait_until(has_room).await;
    }
}

impl<G: Gathered> Batch<G> {
    /// Adds a call to a batch that has just been [opened](Batches::open).
    pub fn add<T>(&self, add: impl FnOnce(&mut G) -> T) -> T {
        add(&mut self.request.borrow_mut())
    }

    pub async fn reply(&self) -> Result<&G::Reply, Unavailable> {
        let reply = self.answered.wait_for(|| self.reply.get()).await;
        reply.as_ref().map_err(|it| *it)
    }
}
