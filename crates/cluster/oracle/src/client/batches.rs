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
    type Reply;
}

pub struct Batches<G: Gathered> {
    links: Links,
    /// The batch that new calls join.
    gathering: SharedCell<Option<Rc<Batch<G>>>>,
    in_flight: Cell<usize>,
    last_sent: Cell<Instant>,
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
            landed: Signal::default(),
        })
    }

    /// The batch that is gathering, unless it `is_full`. A new one is sent by what `sender` makes.
    pub fn open<Send: AsyncFnOnce(G) -> Result<G::Reply, Unavailable> + 'static>(
        self: &Rc<Self>,
        host: &Host,
        is_full: impl FnOnce(&G) -> bool,
        sender: impl FnOnce() -> Send,
    ) -> Rc<Batch<G>> {
        let mut gathering = self.gathering.borrow_mut();
        gathering.take_if(|batch| is_full(&batch.request.borrow()));
        let batch = gathering.get_or_insert_with(|| {
            let batch = Rc::new(Batch {
                request: SharedCell::default(),
                reply: OnceCell::new(),
                answered: Signal::default(),
            });
            host.spawn(self.clone().dispatch(host.clone(), batch.clone(), sender()));
            batch
        });
        batch.clone()
    }

    async fn dispatch(
        self: Rc<Self>,
        host: Host,
        batch: Rc<Batch<G>>,
        send: impl AsyncFnOnce(G) -> Result<G::Reply, Unavailable>,
    ) {
        let spacing = self.links.round().unwrap_or_default() / BATCHES_IN_A_ROUND;
        let spacing = base::knobs::time(base::knobs::SPACING_US).unwrap_or(spacing);
        let (least_spacing, max_in_flight) = match self.links.is_stretched() {
            true => (
                crossing::spacing(self.in_flight.get()),
                crossing::MAX_IN_FLIGHT,
            ),
            false => (
                MIN_SPACING,
                base::knobs::get(base::knobs::BATCHES_IN_FLIGHT)
                    .map_or(G::MAX_IN_FLIGHT, |it| it as usize),
            ),
        };
        let due = self.last_sent.get() + spacing.max(least_spacing);
        if self.in_flight.get() > 0 && host.now() < due {
            let all_landed = self.landed.wait_until(|| self.in_flight.get() == 0);
            or(all_landed, host.sleep_until(due)).await;
        }
        let has_room = || self.in_flight.get() < max_in_flight;
        self.landed.wait_until(has_room).await;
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
