//! Keeps an oracle node as the [`OracleMembership`] would have it, and everyone else in touch with the
//! oracles as they are replaced.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host};
use futures_util::future::join_all;
use multiraft::Replicas;
use placement::messages::{AskReport, TIMEOUT};
use placement::{ClusterMap, OracleCommits, OracleMembership, Report, Role, Survey};
use rpc::Links;
use storage::{Disk, DiskError, Space};

use crate::bootstrap_record::BootstrapRecord;
use crate::founding::Notary;

/// How long an empty oracle waits for another, which may only be starting, to say who the nodes are.
const RECALL_TIMEOUT: Duration = Duration::from_secs(3);
const RECALL_PAUSE: Duration = Duration::from_millis(200);

/// Whether the disk has any of the group's entries, or the state that they left before they were cut.
pub(crate) fn has_history(disk: &Disk, group: GroupId) -> Result<bool, DiskError> {
    let mut has_state = false;
    (disk.store).scan(group, Space::State, &[], None, &mut |_, _| {
        has_state = !base::planted!("take-a-cut-log-for-a-wiped-disk");
        ControlFlow::Break(())
    })?;
    Ok(has_state || !disk.log.recover(group)?.indexes.is_empty())
}

/// The data nodes that an oracle must hear from before it helps to elect a leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Witnesses {
    /// Any one, and those that answer with it.
    Running,
    /// Most oracles have lost their disks, and any one data node may be alone in knowing of a decision.
    All,
}

/// What an oracle that starts knows of how far its groups had got.
#[derive(Default)]
pub(crate) struct Word {
    pub commits: OracleCommits,
    pub lacks: Option<Witnesses>,
}

impl Word {
    /// For an oracle whose disk may be old.
    pub fn awaited() -> Self {
        let (commits, lacks) = (OracleCommits::default(), Some(Witnesses::Running));
        Self { commits, lacks }
    }

    /// Asks the other nodes, for an oracle that has lost its disk.
    pub async fn recall(host: &Host, links: &Links, bootstrap_record: &BootstrapRecord) -> Self {
        recall(
            Witnesses::All,
            RECALL_TIMEOUT,
            host,
            links,
            bootstrap_record,
        )
        .await
    }
}

/// Gives an oracle's open replicas the word that they await. Its own map says who the nodes are.
/// If that was never flushed, those that run make themselves known by their heartbeats.
pub(crate) async fn tell_commits(
    witnesses: Witnesses,
    host: Host,
    links: Links,
    bootstrap_record: BootstrapRecord,
    replicas: Replicas,
) {
    let mut commits = OracleCommits::default();
    loop {
        let word = recall(
            witnesses,
            RECALL_PAUSE * 2,
            &host,
            &links,
            &bootstrap_record,
        )
        .await;
        commits = commits.raised_to(word.commits);
        if word.lacks != Some(witnesses) {
            break;
        }
        host.sleep(RECALL_PAUSE).await;
    }
    replicas.tell_committed(GroupId::ORACLE, commits.oracle);
    replicas.tell_committed(GroupId::MAP, commits.map);
}

/// Waits for as long as it takes to hear from a data node, since nothing is served without one, and only
/// those save how far the oracles had got. Oracles that have a leader need no such word. It then waits
/// for a map, which names the other data nodes, but no longer than `timeout`.
async fn recall(
    awaited: Witnesses,
    timeout: Duration,
    host: &Host,
    links: &Links,
    bootstrap_record: &BootstrapRecord,
) -> Word {
    let (mut commits, began) = (OracleCommits::default(), host.now());
    loop {
        let survey = Survey::take(links, &bootstrap_record.oracle_membership.addresses())
            .await
            .ok();
        let reports = survey.iter().flat_map(|it| it.reports.values());
        let ours = reports.filter(|it| it.cluster.is_none_or(|it| it == bootstrap_record.cluster));
        let is_led = |group| {
            let mut replicas = ours.clone().filter_map(|it| it.replica(group));
            replicas.any(|it| it.role == multiraft::Role::Leader)
        };
        let is_led = is_led(GroupId::ORACLE) && is_led(GroupId::MAP);
        // Another oracle passes on reports that are up to a second old.
        let witnesses = ours
            .clone()
            .filter(|it| it.profile.role == Role::Data && !is_led);
        let ask = |it: &Report| links.to(&it.profile.address).call(&AskReport, TIMEOUT);
        let fresh = Vec::from_iter(join_all(witnesses.map(ask)).await.into_iter().flatten());
        let has_heard = is_led || !fresh.is_empty() || base::planted!("recall-in-haste");
        let has_log = |it: &&Report| it.replica(GroupId::ORACLE).is_some_and(|it| it.synced > 0);
        let has_most_logs = ours.clone().filter(has_log).count() >= 2;
        // A coordinator may have outlived a cold copy of every folder, and only a primary can tell it so.
        let is_heeded = |it: &&Report| {
            it.profile.role != Role::Coordinator
                || awaited == Witnesses::All
                || base::planted!("heed-a-coordinator-over-a-cold-copy")
        };
        let known = ours
            .filter(is_heeded)
            .chain(&fresh)
            .filter(|it| it.cluster == Some(bootstrap_record.cluster));
        commits = known.fold(commits, |all, it| all.raised_to(it.oracle_commits));
        let map = survey
            .and_then(|it| it.map)
            .filter(|it| it.is_established());
        if has_heard && (map.is_some() || host.now() - began > timeout) {
            let is_proven = is_led
                || has_most_logs
                || map.is_some_and(|map| has_every_holder(&map, &fresh))
                || base::planted!("refill-oracles-with-a-data-node-unheard");
            let lacks = (!is_proven).then_some(Witnesses::All);
            return Word { commits, lacks };
        }
        host.sleep(RECALL_PAUSE).await;
    }
}

fn has_every_holder(map: &ClusterMap, reports: &[Report]) -> bool {
    let heard = BTreeSet::from_iter(reports.iter().map(|it| &it.profile.address));
    let mut holders = map
        .groups()
        .flat_map(|it| map.without_evicted(it.holders()));
    holders.all(|node| heard.contains(&map.node(node).address))
}

/// Aims this oracle's replicas at each new replica set.
pub(crate) async fn follow(own: base::NodeId, notary: Rc<Notary>, replicas: Replicas) {
    let mut known = None;
    loop {
        let is_news =
            |oracle_membership: &OracleMembership| Some(oracle_membership.version()) > known;
        let oracle_membership = notary
            .bootstrap_record_when(is_news)
            .await
            .oracle_membership;
        // Oracles are replaced one at a time, so only their regions matter.
        let site =
            |it: &placement::NodeInfo| (it.id, multiraft::Site::default().in_region(it.region()));
        let sites = oracle_membership.oracles().iter().map(site);
        replicas.commons().set_sites(own, sites.collect());
        for group in [GroupId::ORACLE, GroupId::MAP] {
            replicas.aim(group, oracle_membership.replica_set(group));
        }
        known = Some(oracle_membership.version());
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
    let (follower, placement) = (client.clone(), placement.clone());
    host.spawn(async move {
        loop {
            let is_news =
                |it: &ClusterMap| it.oracle_membership_version() > map.oracle_membership_version();
            map = placement.map_when(is_news).await;
            follower.follow(map.oracles());
        }
    });
    client
}
