//! Keeps an oracle node as the [`Council`] would have it, and everyone else in touch with the
//! oracles as they are replaced.

use std::rc::Rc;

use base::{GroupId, Host};
use placement::{ClusterMap, Council};
use replica::Replicas;
use rpc::Links;

use crate::founding::Notary;

/// Aims this oracle's replicas at each new roster.
pub(crate) async fn follow(notary: Rc<Notary>, replicas: Replicas) {
    let mut known = None;
    loop {
        let is_news = |council: &Council| Some(council.version()) > known;
        let council = notary.charter_when(is_news).await.council;
        for group in [GroupId::ORACLE, GroupId::MAP] {
            replicas.aim(group, council.roster(group));
        }
        known = Some(council.version());
    }
}

/// A client of whichever oracles the map names, now and later.
pub(crate) fn oracle_client(
    host: &Host,
    links: &Links,
    placement: &placement::Client,
) -> oracle::Client {
    let mut map = placement.map();
    let client = oracle::Client::new(host, links, map.oracles());
    client.follow(map.oracles(), map.generation());
    let (follower, placement) = (client.clone(), placement.clone());
    host.spawn(async move {
        loop {
            let is_news = |it: &ClusterMap| {
                it.council_version() > map.council_version() || it.generation() > map.generation()
            };
            map = placement.map_when(is_news).await;
            follower.follow(map.oracles(), map.generation());
        }
    });
    client
}
