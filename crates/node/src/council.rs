//! Keeps an oracle node as the [`Council`] would have it, and everyone else in touch with the
//! oracles as they are replaced.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host};
use multiraft::Replicas;
use placement::{ClusterMap, Council, OracleCommits, Role, Survey};
use rpc::Links;

use crate::charter::Charter;
use crate::founding::Notary;

/// How long an empty oracle waits for another, which may only be starting, to say who the nodes are.
const RECALL_PATIENCE: Duration = Duration::from_secs(3);
/// How long one that has logs waits to hear from any other node. Its replicas wait little longer.
const HEARING_PATIENCE: Duration = Duration::from_millis(1500);
const RECALL_PAUSE: Duration = Duration::from_millis(200);

/// Asks the other nodes how far the oracles had got, for one that has lost its disk.
pub(crate) async fn recall_commits(host: &Host, links: &Links, charter: &Charter) -> OracleCommits {
    recall_within(RECALL_PATIENCE..=RECALL_PATIENCE, host, links, charter).await
}

/// The same for one whose disk may be old. Its replicas are open, so its own map says who the nodes are.
/// If that was never flushed, those that run make themselves known by their heartbeats.
pub(crate) async fn tell_commits(host: Host, links: Links, charter: Charter, replicas: Replicas) {
    let patience = RECALL_PAUSE * 2..=HEARING_PATIENCE;
    let commits = recall_within(patience, &host, &links, &charter).await;
    replicas.tell_committed(GroupId::ORACLE, commits.oracle);
    replicas.tell_committed(GroupId::MAP, commits.map);
}

/// It waits out `patience` to hear from a node that is no oracle, and the least of that for a map.
async fn recall_within(
    patience: RangeInclusive<Duration>,
    host: &Host,
    links: &Links,
    charter: &Charter,
) -> OracleCommits {
    let (mut commits, began) = (OracleCommits::default(), host.now());
    loop {
        let survey = Survey::take(links, &charter.council.addresses()).await.ok();
        let reports = survey.iter().flat_map(|it| it.reports.values());
        let ours = reports.filter(|it| it.cluster == Some(charter.cluster));
        let has_heard = ours.clone().any(|it| it.profile.role != Role::Oracle)
            || base::planted!("recall-in-haste");
        let patience = match has_heard {
            true => *patience.start(),
            false => *patience.end(),
        };
        commits = ours.fold(commits, |all, it| all.raised_to(it.oracle_commits));
        let map = survey.and_then(|it| it.map);
        if has_heard && map.is_some_and(|it| it.is_established()) || host.now() - began > patience {
            return commits;
        }
        host.sleep(RECALL_PAUSE).await;
    }
}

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
