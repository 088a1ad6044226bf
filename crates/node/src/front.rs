//! A coordinator's threads. Each serves its own clients over its own links, and they share only the
//! list by which a client's statement is cancelled.

use std::sync::Arc;

use base::Host;
use placement::ClusterMap;
use postgres::{Seats, Service};
use rpc::Links;
use shard::Router;

use crate::Settings;

/// All that a further thread needs in order to serve SQL for a coordinator that has started.
#[derive(Clone)]
pub struct Front {
    pub(crate) id: base::NodeId,
    pub(crate) map: ClusterMap,
    pub(crate) settings: Settings,
    pub(crate) seats: Arc<Seats>,
}

impl Front {
    /// Starts serving on `host`, which is a thread of its own.
    pub fn open(&self, host: &Host) -> Service {
        let links = Links::new(host);
        links.set_cluster(self.map.cluster());
        let placement = placement::Client::beside(&links, self.id, self.map.clone());
        self.assemble(host, &links, placement)
    }

    pub(crate) fn assemble(
        &self,
        host: &Host,
        links: &Links,
        placement: placement::Client,
    ) -> Service {
        let settings = self.settings.clone();
        let router = Router::new(host, links, placement.clone());
        let oracle = oracle::Client::new(host, links, self.map.oracles());
        let coordinator = txn::Coordinator::new(host, oracle, router);
        let engine = sql::Engine::new(host, coordinator, placement, settings.sql);
        Service::new(host, engine, settings.postgres, self.seats.clone())
    }
}
