//! A cluster that is stretched over three regions, each with one oracle and two data nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use base::ShardId;
use node::{
    ClusterStatus, InitError, InitOptions, Objection, Refusal, RegionsError, SplitError,
    SplitOrder, Spread, StartError,
};
use placement::Health;

use crate::cluster::{A_WHILE, Cluster, node, tell, tell_catching};
use crate::last_copy::{add_to_every_row, count};

pub const REGIONS: [&str; 3] = ["east", "central", "west"];
/// East is not the first oracle's region, so that founding has something to move.
pub const EAST: [&str; 3] = ["oracle-2", "data-1", "data-4"];
pub const CENTRAL: [&str; 3] = ["oracle-3", "data-2", "data-5"];
pub const WEST: [&str; 3] = ["oracle-1", "data-3", "data-6"];
/// From east to central, from east to west, and from central to west.
pub const ROUND_TRIPS_MS: [u64; 3] = [10, 60, 60];
const REPLACE_AFTER: Duration = Duration::from_secs(3);

pub fn names(regions: &[&str]) -> Vec<String> {
    regions.iter().map(|it| it.to_string()).collect()
}

fn region_of(name: &str) -> Option<&'static str> {
    let place = [EAST, CENTRAL, WEST]
        .iter()
        .position(|it| it.contains(&name));
    place.map(|it| REGIONS[it])
}

pub fn config_in(cluster: &Cluster<'_>, name: &str, region: &str) -> node::Config {
    let mut config = cluster.config(name);
    config.zone = Some(format!("{region}/{name}"));
    config.settings.placement.replace_after = REPLACE_AFTER;
    config
}

fn start(cluster: &Cluster<'_>, nodes: &[&str]) {
    for name in nodes {
        drop(cluster.launch(name, config_in(cluster, name, region_of(name).unwrap())));
    }
}

pub fn set_distances(cluster: &Cluster<'_>, regions: [Vec<&str>; 3], round_trips_ms: [u64; 3]) {
    for ((near, far), ms) in [(0, 1), (0, 2), (1, 2)].into_iter().zip(round_trips_ms) {
        for one in &regions[near] {
            for other in &regions[far] {
                let (one, other) = (cluster.machine(one), cluster.machine(other));
                (cluster.sim.network()).set_distance(&one, &other, Duration::from_millis(ms));
            }
        }
    }
}

async fn found(cluster: &Cluster<'_>) -> ClusterStatus {
    cluster.start(&["coordinator-1"]);
    let status = found_apart(cluster, ROUND_TRIPS_MS).await;
    let fill = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT id, 1 FROM generate_series(1, 20) id";
    cluster.connect().await.query(fill).await.unwrap();
    status
}

/// Seeds take turns with three copies and five.
pub async fn found_apart(cluster: &Cluster<'_>, round_trips_ms: [u64; 3]) -> ClusterStatus {
    set_distances(
        cluster,
        [EAST, CENTRAL, WEST].map(Vec::from),
        round_trips_ms,
    );
    start(cluster, [EAST, CENTRAL, WEST].as_flattened());
    let options = InitOptions {
        data_nodes: Some(6),
        shards: Some(4),
        copies: [3, 5][cluster.sim.seed() as usize % 2],
        timeout: A_WHILE,
    };
    let admin = cluster.admin();
    admin.init_in(&names(&REGIONS), options).await.unwrap()
}

/// The regions that have the primary oracle or a shard's leader.
pub fn leading(status: &ClusterStatus) -> Vec<&str> {
    let groups = status
        .shards
        .iter()
        .map(|it| &it.group)
        .chain([&status.oracle]);
    let regions = groups.map(|it| {
        it.leader
            .as_ref()
            .and_then(|it| node(status, it).region())
            .unwrap_or("none")
    });
    Vec::from_iter(BTreeSet::from_iter(regions))
}

fn can_be_lost(status: &ClusterStatus) -> Vec<&str> {
    let regions = status.regions.iter().filter(|it| it.can_be_lost);
    regions.map(|it| it.name.as_str()).collect()
}

fn has_a_majority_in_one_region(status: &ClusterStatus) -> bool {
    status
        .shards
        .iter()
        .map(|it| &it.group.replicas)
        .any(|replicas| {
            let held = |region| {
                replicas
                    .iter()
                    .filter(|it| node(status, it).region() == Some(region))
                    .count()
            };
            REGIONS.into_iter().any(|it| 2 * held(it) > replicas.len())
        })
}

#[test]
fn leaders_follow_the_preferred_region_and_a_client_notices_nothing() {
    tell(async |cluster| {
        assert_eq!(leading(&found(cluster).await), ["east"]);
        let (admin, mut client) = (cluster.admin(), cluster.connect().await);
        let regions = admin.prefer_regions(&names(&["west"])).await.unwrap();
        assert_eq!(regions, ["west", "east", "central"]);
        let (mut updates, deadline) = (0, cluster.sim.now() + A_WHILE);
        while leading(&admin.status().await.unwrap()) != ["west"] {
            assert!(cluster.sim.now() < deadline, "the leaders do not move");
            client.query("UPDATE t SET n = n + 1").await.unwrap();
            updates += 1;
            cluster.sim.sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(count(cluster).await, [20, 20 + 20 * updates]);
        let status = cluster
            .status_when(|it| {
                it.health() == Health::Healthy && it.regions.iter().all(|it| it.can_be_lost)
            })
            .await;
        assert_eq!(can_be_lost(&status), regions);
    });
}

#[test]
fn the_next_region_leads_while_the_first_is_down_whichever_won_the_elections() {
    tell_catching(&["hand-over-only-to-the-first"], async |cluster| {
        found(cluster).await;
        cluster.crash(&EAST);
        cluster.status_when(|it| leading(it) == ["central"]).await;
        // A change of preference works during the outage too.
        cluster
            .admin()
            .prefer_regions(&names(&["east", "west"]))
            .await
            .unwrap();
        cluster.status_when(|it| leading(it) == ["west"]).await;
        add_to_every_row(cluster).await;
        start(cluster, &EAST);
        cluster.status_when(|it| leading(it) == ["east"]).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

/// The outage lasts for longer than any silent node is waited for.
#[test]
fn repair_gives_no_region_a_majority_so_another_may_fail_once_the_first_is_back() {
    tell_catching(&["repair-into-one-region"], async |cluster| {
        found(cluster).await;
        cluster.crash(&EAST);
        cluster.sim.sleep(12 * REPLACE_AFTER).await;
        let status = cluster.admin().status().await.unwrap();
        assert_eq!(node(&status, "data-1").standing, node::Standing::Lost);
        assert!(!has_a_majority_in_one_region(&status), "{status:#?}");
        assert_eq!(
            (status.health(), can_be_lost(&status)),
            (Health::Degraded, vec!["east"])
        );
        add_to_every_row(cluster).await;
        start(cluster, &EAST);
        cluster.status_when(|it| can_be_lost(it) == REGIONS).await;
        cluster.wipe(&CENTRAL);
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 60]);
    });
}

#[test]
fn a_region_that_is_given_up_is_rebuilt_elsewhere_and_the_status_stays_degraded() {
    tell(async |cluster| {
        found(cluster).await;
        cluster
            .launch("data-7", config_in(cluster, "data-7", "west"))
            .await
            .unwrap();
        cluster.wipe(&EAST);
        cluster.status_when(|it| leading(it) == ["central"]).await;
        cluster
            .launch("oracle-4", spare_in(cluster, "west"))
            .await
            .unwrap();
        let admin = cluster.admin();
        let refusal = admin.remove("oracle-2", Spread::Keep, |_| {}).await;
        assert!(
            matches!(refusal, Err(Objection::SpareElsewhere { .. })),
            "{refusal:?}"
        );

        assert_eq!(
            admin.give_up_region("east").await.unwrap(),
            ["central", "west"]
        );
        for name in EAST {
            let removal = admin.remove(name, Spread::Forgo, |_| {});
            cluster
                .sim
                .host()
                .timeout(3 * A_WHILE, removal)
                .await
                .unwrap()
                .unwrap();
        }
        let status = cluster.healthy().await;
        assert_eq!(status.health(), Health::Degraded);
        assert!(!can_be_lost(&status).contains(&"west"));
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

fn spare_in(cluster: &Cluster<'_>, region: &str) -> node::Config {
    node::Config {
        join: vec![cluster.machine("oracle-3").address()],
        ..config_in(cluster, "oracle-4", region)
    }
}

#[test]
fn whatever_would_give_a_region_a_majority_is_refused() {
    tell(async |cluster| {
        let copies = found(cluster).await.shards[0].group.replicas.len();
        let admin = cluster.admin();
        let refusal = cluster
            .refusal("data-7", config_in(cluster, "data-7", "eest"))
            .await;
        assert!(
            matches!(refusal, StartError::Refused(Refusal::UnlistedRegion(_))),
            "{refusal:?}"
        );
        let unknown = admin.prefer_regions(&names(&["north"])).await;
        assert_eq!(unknown, Err(RegionsError::NoSuchRegion("north".into())));
        if copies == 3 {
            let order = SplitOrder {
                shard: ShardId(0),
                at: None,
                onto: names(&["data-1", "data-4", "data-2"]),
            };
            assert_eq!(
                admin.split(&order).await,
                Err(SplitError::CrowdedRegion("east".into()))
            );
            admin.drain("data-1", Spread::Keep).await.unwrap();
            let refusal = admin.drain("data-4", Spread::Forgo).await.err();
            assert!(
                matches!(refusal, Some(Objection::NeededByRegion { .. })),
                "{refusal:?}"
            );
        }
    });
}

#[test]
fn init_founds_nothing_if_one_region_has_two_oracles() {
    tell(async |cluster| {
        start(cluster, &[&EAST[..], &CENTRAL, &WEST[1..]].concat());
        drop(cluster.launch("oracle-1", config_in(cluster, "oracle-1", "east")));
        let admin = cluster.admin();
        let refusal = admin
            .init_in(&names(&REGIONS), InitOptions::default())
            .await;
        assert_eq!(
            refusal.err(),
            Some(InitError::Regions(RegionsError::CrowdedOracles(
                "east".into()
            )))
        );
        assert_eq!(admin.status().await.unwrap().cluster, None);
    });
}

#[test]
fn a_distant_region_is_not_taken_for_a_slow_one() {
    tell_catching(&["blame-a-node-for-its-distance"], async |cluster| {
        found(cluster).await;
        let status = cluster.settled().await;
        assert!(
            status.nodes.iter().all(|it| it.sick.is_none()),
            "{status:#?}"
        );
        assert_eq!(status.health(), Health::Healthy);
    });
}
