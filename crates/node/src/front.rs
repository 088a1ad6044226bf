//! A coordinator's threads. The first speaks for the node, and serves clients only if it is alone.
//! Each of the others has its own sessions, plans and links, and starts when it is given a client.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use base::{Host, LocalFuture};
use coordinator::{CommitQueue, Coordinator};
use oracle::LatestTerm;
use pgwire::{HangUp, Seats, Service};
use placement::Feed;
use protocol::Router;
use rpc::{LatestGeneration, Links, Outages, Server};

use crate::Settings;
use crate::mailbox::{Jobs, Mailbox, mailbox};
use crate::oracle_membership::oracle_client;

/// How many client threads share a thread that commits their blind transactions. More would saturate
/// it, and fewer would thin its batches.
const THREADS_PER_COMMIT_QUEUE: usize = 4;

/// Deals a coordinator's clients among its threads.
#[derive(Clone)]
pub struct Front(Rc<State>);

struct State {
    host: Host,
    placement: placement::Client,
    shared: Shared,
    service: Service,
    threads: RefCell<Vec<(Mailbox<Service>, Headcount)>>,
    queues: RefCell<Vec<Mailbox<(Host, CommitQueue)>>>,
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
    statistics: stats::Threads,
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
            statistics: stats::Threads::default(),
            settings,
        };
        shared.statistics.serve(server);
        let coordinator = shared.coordinator(host, links, &placement);
        Self(Rc::new(State {
            service: shared.service(host, links, coordinator, placement.clone()),
            host: host.clone(),
            placement,
            shared,
            threads: RefCell::default(),
            queues: RefCell::default(),
        }))
    }

    /// The first thread's.
    pub fn service(&self) -> &Service {
        &self.0.service
    }

    pub fn statistics(&self) -> &stats::Threads {
        &self.0.shared.statistics
    }

    /// Has the thread with the fewest clients `serve` one more.
    pub fn deal(&self, serve: impl FnOnce(&Service, Headcount) + Send + 'static) {
        let most = usize::from(self.0.shared.settings.threads.get());
        if most == 1 {
            return serve(&self.0.service, Headcount::default());
        }
        let mut threads = self.0.threads.borrow_mut();
        let clients = |(_, headcount): &(_, Headcount)| Arc::strong_count(&headcount.0) - 1;
        if threads.len() < most && threads.iter().all(|it| clients(it) > 0) {
            let (thread, jobs) = mailbox();
            self.start_thread(threads.len(), jobs);
            threads.push((thread, Headcount::default()));
        }
        let (thread, headcount) = threads
            .iter()
            .take(match crate::x::knob('T') { 0 => 99, it => it as usize })
            .min_by_key(|it| clients(it))
            .expect("one has started");
        let headcount = headcount.clone();
        thread.tell(|service| serve(service, headcount));
    }

    fn start_thread(&self, number: usize, jobs: Jobs<Service>) {
        let State {
            host,
            placement,
            shared,
            queues,
            ..
        } = &*self.0;
        let parts = || (shared.clone(), Feed::open(host, placement));
        let (mut queues, queue) = (queues.borrow_mut(), number / THREADS_PER_COMMIT_QUEUE);
        if queues.len() == queue {
            let ((shared, map), (thread, jobs)) = (parts(), mailbox());
            host.start_thread("commits", move |host| {
                let queue = shared.join(&host, &map).0.open_commit_queue();
                host.spawn(jobs.do_with((host.clone(), queue)));
            });
            queues.push(thread);
        }
        let (shared, map) = parts();
        queues[queue].tell(|(host, queue)| {
            let queue = queue.clone();
            host.start_thread("clients", move |host| {
                let (coordinator, links, placement) = shared.join(&host, &map);
                coordinator.use_commit_queue(queue);
                host.spawn(jobs.do_with(shared.service(&host, &links, coordinator, placement)));
            });
        });
    }
}

impl Shared {
    fn join(&self, host: &Host, map: &Feed) -> (Coordinator, Links, placement::Client) {
        let links = Links::sharing(host, self.outages.clone(), self.generation.clone());
        let placement = map.follow(host, &links);
        (self.coordinator(host, &links, &placement), links, placement)
    }

    fn coordinator(&self, host: &Host, links: &Links, map: &placement::Client) -> Coordinator {
        map.use_relays(self.settings.direct_peers);
        let oracle = oracle_client(host, links, map);
        oracle.restart_if_restored(self.term.clone());
        Coordinator::new(host, oracle, Router::new(host, links, map.clone()))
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
