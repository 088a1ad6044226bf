//! A coordinator's threads. The first speaks for the node, and serves clients only if it is alone.
//! Each of the others has its own sessions, plans and links, and starts when it is given a client.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use base::{Host, LocalFuture};
use coordinator::{CommitQueue, Coordinator, FirstCommitQueue};
use futures_util::future::join_all;
use oracle::{Gateway, GatewayInbox, LatestTerm};
use pgwire::{HangUp, Seats, Service};
use placement::Feed;
use protocol::Router;
use rpc::{LatestGeneration, Links, Outages, Server};

use crate::Settings;
use crate::mailbox::{Jobs, Mailbox, mailbox};
use crate::oracle_membership::oracle_client;
use crate::slowness::Slowness;

/// How many client threads share a thread that commits their blind transactions. More would saturate
/// it, and fewer would thin its batches.
const THREADS_PER_COMMIT_QUEUE: usize = 4;
/// The same in a wide cluster, where each queue costs every data node a frame in every round.
const THREADS_PER_WIDE_COMMIT_QUEUE: usize = 8;

/// For so many threads that serve SQL, a coordinator may have one for replication connections.
const THREADS_PER_FEED_THREAD: usize = 4;

/// Decides which of a coordinator's threads may serve a client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientKind {
    Sql,
    /// A replication connection. Decoding a busy cluster's changes takes most of a thread, and among
    /// hundreds of sessions it would get one slice in each turn.
    Feed,
}

/// Deals a coordinator's clients among its threads.
#[derive(Clone)]
pub struct Front(Rc<State>);

struct State {
    host: Host,
    links: Links,
    placement: placement::Client,
    shared: Shared,
    service: Service,
    slowness: Rc<Slowness>,
    threads: RefCell<Vec<(Mailbox<Service>, Headcount)>>,
    feed_threads: RefCell<Vec<(Mailbox<Service>, Headcount)>>,
    queues: RefCell<Vec<Mailbox<(Host, CommitQueue)>>>,
    /// How many there are of both kinds that serve clients.
    started_threads: Cell<usize>,
    gateway: Gateway,
    /// Until the gateway's thread has started.
    gateway_inbox: RefCell<Option<GatewayInbox>>,
}

/// A thread's clients each keep a copy of this, for as long as they are connected.
#[derive(Clone, Default)]
pub struct Headcount(Arc<()>);

impl Headcount {
    /// Has a connection keep this for as long as it keeps the means to tell that its client has gone.
    pub fn beside(self, hung_up: impl Fn() -> LocalFuture<'static, ()> + 'static) -> HangUp {
        Some(Box::new(move || {
            let _kept = &self;
            hung_up()
        }))
    }
}

/// What all of the threads have in common.
#[derive(Clone)]
struct Shared {
    outages: Outages,
    generation: LatestGeneration,
    term: LatestTerm,
    settings: Settings,
    seats: Arc<Seats>,
    memory: engine::Memory,
    page_memory: coordinator::PageMemory,
    statistics: stats::Threads,
    first_queue: FirstCommitQueue,
}

impl Front {
    pub(crate) fn start(
        host: &Host,
        links: &Links,
        server: &Server,
        placement: placement::Client,
        settings: Settings,
    ) -> Self {
        let shared = Shared {
            outages: links.outages(),
            generation: links.generation().clone(),
            term: LatestTerm::default(),
            seats: Arc::default(),
            memory: engine::Memory::new(settings.sql.max_all_held_bytes),
            page_memory: coordinator::PageMemory::new(settings.scan_pages_bytes),
            statistics: stats::Threads::default(),
            first_queue: FirstCommitQueue::default(),
            settings,
        };
        shared.statistics.serve(server);
        let oracle = shared.oracle(host, links, &placement);
        let coordinator = new_coordinator(host, links, &placement, oracle);
        let (gateway, gateway_inbox) = Gateway::open(shared.settings.gateway_crowd);
        let slowness = Slowness::serve(host, links, server, placement.clone());
        let front = Self(Rc::new(State {
            service: shared.service(host, links, coordinator.clone(), placement.clone()),
            slowness: slowness.clone(),
            host: host.clone(),
            links: links.clone(),
            placement,
            shared,
            threads: RefCell::default(),
            feed_threads: RefCell::default(),
            queues: RefCell::default(),
            started_threads: Cell::default(),
            gateway,
            gateway_inbox: Some(gateway_inbox).into(),
        }));
        let probed = front.clone();
        host.spawn(slowness.watch(async move || {
            probed.hear_from_threads().await;
            coordinator.now().await.is_ok() && !probed.service().is_draining()
        }));
        front
    }

    /// Why a client would be better off at another coordinator, if it would.
    pub async fn readiness(&self) -> Result<(), &'static str> {
        self.0.service.readiness().await?;
        match self.0.slowness.should_be_left_out() {
            true => Err("it is much slower than the other coordinators, or lately was"),
            false => Ok(()),
        }
    }

    fn hear_from_threads(&self) -> impl Future + use<> {
        let threads = self.0.threads.borrow();
        join_all(threads.iter().map(|(thread, _)| thread.ask(|_| ())))
    }

    /// The first thread's.
    pub fn service(&self) -> &Service {
        &self.0.service
    }

    pub fn statistics(&self) -> &stats::Threads {
        &self.0.shared.statistics
    }

    /// Has the thread with the fewest clients of this kind `serve` one more.
    pub fn deal(&self, kind: ClientKind, serve: impl FnOnce(&Service, Headcount) + Send + 'static) {
        let most = usize::from(self.0.shared.settings.threads.get());
        if most == 1 {
            return serve(&self.0.service, Headcount::default());
        }
        let (threads, most) = match kind {
            ClientKind::Sql => (&self.0.threads, most),
            ClientKind::Feed => (&self.0.feed_threads, most.div_ceil(THREADS_PER_FEED_THREAD)),
        };
        let mut threads = threads.borrow_mut();
        let clients = |(_, headcount): &(_, Headcount)| Arc::strong_count(&headcount.0) - 1;
        if threads.len() < most && threads.iter().all(|it| clients(it) > 0) {
            let (thread, jobs) = mailbox();
            match kind {
                ClientKind::Sql => self.start_thread("clients", threads.len(), jobs),
                // It seldom commits anything, so it shares the first thread's commit queue.
                ClientKind::Feed => self.start_thread("feeds", 0, jobs),
            }
            threads.push((thread, Headcount::default()));
        }
        let (thread, headcount) = threads
            .iter()
            .min_by_key(|it| clients(it))
            .expect("one has started");
        let headcount = headcount.clone();
        thread.tell(|service| serve(service, headcount));
    }

    fn start_thread(&self, name: &'static str, number: usize, jobs: Jobs<Service>) {
        let State {
            host,
            placement,
            shared,
            queues,
            ..
        } = &*self.0;
        let parts = || (shared.clone(), Feed::open(host, placement));
        self.0.started_threads.update(|count| count + 1);
        let may_crowd = self.0.started_threads.get() >= shared.settings.gateway_crowd;
        if let Some(inbox) = self.0.gateway_inbox.borrow_mut().take_if(|_| may_crowd) {
            let (shared, map) = parts();
            host.start_thread("gateway", move |host| {
                let (links, placement) = shared.connect(&host, &map);
                host.spawn((shared.oracle(&host, &links, &placement)).serve_gateway(inbox));
            });
        }
        let sharing = match self.0.links.round() {
            Some(_) => THREADS_PER_WIDE_COMMIT_QUEUE,
            None => THREADS_PER_COMMIT_QUEUE,
        };
        let mut queues = queues.borrow_mut();
        // The cluster may have shrunk since the last thread started.
        let queue = (number / sharing).min(queues.len());
        if queues.len() == queue {
            let ((shared, map), (thread, jobs)) = (parts(), mailbox());
            host.start_thread("commits", move |host| {
                let (links, placement) = shared.connect(&host, &map);
                let oracle = shared.oracle(&host, &links, &placement);
                let queue = new_coordinator(&host, &links, &placement, oracle)
                    .open_commit_queue(&shared.first_queue);
                host.spawn(jobs.do_with((host.clone(), queue)));
            });
            queues.push(thread);
        }
        let ((shared, map), gateway) = (parts(), self.0.gateway.clone());
        queues[queue].tell(move |(host, queue)| {
            let queue = queue.clone();
            host.start_thread(name, move |host| {
                let (links, placement) = shared.connect(&host, &map);
                let oracle = shared.oracle(&host, &links, &placement);
                oracle.use_gateway(gateway);
                let coordinator = new_coordinator(&host, &links, &placement, oracle);
                coordinator.use_commit_queue(queue);
                host.spawn(jobs.do_with(shared.service(&host, &links, coordinator, placement)));
            });
        });
    }
}

fn new_coordinator(
    host: &Host,
    links: &Links,
    map: &placement::Client,
    oracle: oracle::Client,
) -> Coordinator {
    Coordinator::new(host, oracle, Router::new(host, links, map.clone()))
}

impl Shared {
    fn connect(&self, host: &Host, map: &Feed) -> (Links, placement::Client) {
        let links = Links::sharing(host, self.outages.clone(), self.generation.clone());
        let placement = map.follow(host, &links);
        (links, placement)
    }

    fn oracle(&self, host: &Host, links: &Links, map: &placement::Client) -> oracle::Client {
        map.use_relays(self.settings.direct_peers);
        let oracle = oracle_client(host, links, map);
        oracle.restart_if_restored(self.term.clone());
        oracle
    }

    fn service(
        &self,
        host: &Host,
        links: &Links,
        coordinator: Coordinator,
        map: placement::Client,
    ) -> Service {
        let settings = self.settings.clone();
        let peers = crate::statistics_peers::Coordinators {
            threads: self.statistics.clone(),
            links: links.clone(),
            placement: map.clone(),
        };
        coordinator.use_page_memory(self.page_memory.clone());
        let recorder = self.statistics.join(host, Box::new(peers));
        let engine = engine::Engine::new(
            host,
            coordinator,
            map,
            self.memory.clone(),
            recorder,
            settings.sql,
        );
        Service::new(host, engine, settings.postgres, self.seats.clone())
    }
}
