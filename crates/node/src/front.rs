//! A coordinator's threads. The first speaks for the node and commits everyone's blind
//! transactions. Each of the others serves clients, and runs their other transactions itself.

use std::sync::Arc;

use base::Host;
use coordinator::{CommitQueue, Coordinator};
use oracle::LatestTerm;
use pgwire::{Seats, Service};
use placement::Feed;
use protocol::Router;
use rpc::{LatestGeneration, Links, Outages};

use crate::Settings;
use crate::oracle_membership::oracle_client;

/// All that a further thread needs in order to serve SQL for a coordinator that has started.
#[derive(Clone)]
pub struct Front {
    map: Feed,
    outages: Outages,
    generation: LatestGeneration,
    term: LatestTerm,
    settings: Settings,
    seats: Arc<Seats>,
    memory: engine::Memory,
    commit_queue: CommitQueue,
    /// Their statistics.
    pub threads: stats::Threads,
}

impl Front {
    /// Starts the first thread.
    pub(crate) fn start(
        host: &Host,
        links: &Links,
        placement: placement::Client,
        settings: Settings,
    ) -> (Service, Self) {
        let term = LatestTerm::default();
        let coordinator = coordinator(host, links, &placement, &term);
        let memory = engine::Memory::new(settings.sql.max_all_held_bytes);
        let front = Self {
            map: Feed::open(host, &placement),
            outages: links.outages(),
            generation: links.generation().clone(),
            term,
            settings,
            seats: Arc::default(),
            memory,
            threads: stats::Threads::default(),
            commit_queue: coordinator.open_commit_queue(),
        };
        (front.service(host, links, coordinator, placement), front)
    }

    /// Starts serving on `host`, which is a further thread.
    pub fn open(&self, host: &Host) -> Service {
        let links = Links::sharing(host, self.outages.clone(), self.generation.clone());
        let placement = self.map.follow(host, &links);
        let coordinator = coordinator(host, &links, &placement, &self.term);
        coordinator.use_commit_queue(self.commit_queue.clone());
        self.service(host, &links, coordinator, placement)
    }

    fn service(
        &self,
        host: &Host,
        links: &Links,
        coordinator: Coordinator,
        map: placement::Client,
    ) -> Service {
        let settings = self.settings.clone();
        let recorder = self.threads.join(host, links, &map);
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

fn coordinator(
    host: &Host,
    links: &Links,
    placement: &placement::Client,
    term: &LatestTerm,
) -> Coordinator {
    let oracle = oracle_client(host, links, placement);
    oracle.restart_if_restored(term.clone());
    Coordinator::new(host, oracle, Router::new(host, links, placement.clone()))
}
