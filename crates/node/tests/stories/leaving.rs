//! Draining and removing nodes: what is refused, what is shown, and what becomes of the node.

use node::{ClusterStatus, Objection, Refusal, Spread, Standing, StartError};

use crate::cluster::{A_WHILE, Cluster, ORACLES, integers, node, tell};

const AUDIT: &str = "SELECT count(*), sum(balance) FROM accounts";

/// Founds a cluster of three data nodes, puts rows in it, and adds a fourth.
async fn with_a_spare(cluster: &Cluster<'_>) {
    cluster.found().await;
    let mut connection = cluster.connect().await;
    let rows = "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
        INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30), (4, 40)";
    connection.query(rows).await.unwrap();
    cluster.start(&["data-4"]);
    cluster.healthy().await;
}

async fn remove(cluster: &Cluster<'_>, name: &str) -> Result<(), Objection> {
    let (admin, host) = (cluster.admin(), cluster.sim.host());
    let removal = admin.remove(name, Spread::Keep, |_| ());
    host.timeout(3 * A_WHILE, removal).await.unwrap()
}

fn lists(status: &ClusterStatus, name: &str) -> bool {
    status.nodes.iter().any(|node| node.name == name)
}

#[test]
fn a_removed_node_stops_stays_out_and_leaves_its_name_and_address_free() {
    tell(async |cluster| {
        with_a_spare(cluster).await;
        let id = node(&cluster.healthy().await, "data-1").id;
        remove(cluster, "data-1").await.unwrap();
        assert!(!lists(&cluster.healthy().await, "data-1"));
        let halts = cluster.machine("data-1").halts();
        assert_eq!(halts, [Refusal::Removed.to_string()]);

        let error = cluster.refusal("data-1", cluster.config("data-1")).await;
        assert!(matches!(error, StartError::Refused(Refusal::Removed)));
        cluster.wipe(&["data-1"]);
        cluster.start(&["data-1"]);
        assert!(node(&cluster.healthy().await, "data-1").id > id);
        assert_eq!(
            integers(&mut cluster.connect().await, AUDIT).await,
            [4, 100]
        );
    });
}

#[test]
fn a_dead_node_is_removed_through_a_failover_of_the_map() {
    tell(async |cluster| {
        with_a_spare(cluster).await;
        let leader = cluster.healthy().await.map.leader.unwrap();
        cluster.crash(&["data-2"]);
        cluster.settled().await;
        cluster.admin().drain("data-2", Spread::Keep).await.unwrap();
        cluster.crash(&[&leader]);
        remove(cluster, "data-2").await.unwrap();

        // With three copies again, the shards can spare another.
        cluster.crash(&["data-1"]);
        assert_eq!(
            integers(&mut cluster.connect().await, AUDIT).await,
            [4, 100]
        );
    });
}

#[test]
fn a_drain_that_is_asked_for_during_an_election_waits_for_it() {
    tell(async |cluster| {
        with_a_spare(cluster).await;
        let leader = cluster
            .healthy()
            .await
            .shards
            .remove(0)
            .group
            .leader
            .unwrap();
        cluster.crash(&[&leader]);
        cluster.start(&[&leader]);
        cluster
            .status_when(|it| it.shards[0].group.waiting.is_some())
            .await;
        let admin = cluster.admin();
        admin.drain(&leader, Spread::Keep).await.unwrap();
    });
}

#[test]
fn a_drain_that_is_called_off_tells_whoever_waits_for_it() {
    tell(async |cluster| {
        with_a_spare(cluster).await;
        let admin = cluster.admin();
        let drain = admin.drain("data-3", Spread::Keep).await.unwrap();
        admin.undrain("data-3").await.unwrap();
        let called_off = Objection::CalledOff("data-3".into());
        assert_eq!(drain.finish(|_| ()).await, Err(called_off));
        let status = cluster.settled().await;
        assert_eq!(node(&status, "data-3").standing, Standing::Active);
        assert!(node(&status, "data-3").replicas > 0);
    });
}

#[test]
fn of_two_drains_that_race_for_the_last_spare_node_one_is_refused() {
    tell(async |cluster| {
        with_a_spare(cluster).await;
        let admin = cluster.admin();
        let drains = ["data-1", "data-2"].map(|name| admin.drain(name, Spread::Keep));
        let outcomes = futures_util::future::join_all(drains).await;
        assert_eq!(outcomes.iter().filter(|it| it.is_ok()).count(), 1);
    });
}

#[test]
fn a_node_that_the_cluster_cannot_do_without_is_not_removed() {
    tell(async |cluster| {
        cluster.found().await;
        let refusal = async |name| remove(cluster, name).await.unwrap_err();
        assert!(matches!(
            refusal("data-1").await,
            Objection::TooFew { left: 2, .. }
        ));
        assert!(matches!(
            refusal("coordinator-1").await,
            Objection::LastCoordinator { .. }
        ));
        assert!(matches!(
            refusal(ORACLES[0]).await,
            Objection::NoSpareOracle { .. }
        ));

        cluster.start(&["data-4"]);
        cluster.healthy().await;
        cluster.crash(&["data-2"]);
        cluster.settled().await;
        let Objection::TooFewRunning { down, .. } = refusal("data-1").await else {
            panic!("the copies have nowhere to go");
        };
        assert_eq!(down, "data-2");
    });
}

#[test]
fn a_node_is_not_drained_while_one_of_its_shards_has_no_leader() {
    tell(async |cluster| {
        cluster.found().await;
        cluster.crash(&["data-1", "data-2"]);
        cluster.start(&["data-4", "data-5"]);
        cluster.settled().await;
        let refusal = remove(cluster, "data-1").await.unwrap_err().to_string();
        let advice = "Bring back data-1 and data-2. If data-1 and data-2 are gone for good, \
            run `ledgerline recover` to go on from the one copy that is left, on data-3. \
            That may lose the latest commits, and asks first.";
        assert!(refusal.ends_with(advice), "{refusal}");
    });
}

#[test]
fn the_last_node_of_a_zone_leaves_only_if_the_operator_insists() {
    tell(async |cluster| {
        let in_zone = |name, zone: &str| node::Config {
            zone: Some(zone.into()),
            ..cluster.config(name)
        };
        cluster.start(&ORACLES);
        for (name, zone) in [
            ("data-1", "a"),
            ("data-2", "b"),
            ("data-3", "c"),
            ("data-4", "c"),
        ] {
            drop(cluster.launch(name, in_zone(name, zone)));
        }
        cluster.status_when(|status| lists(status, "data-4")).await;
        cluster.init().await.unwrap();
        let refusal = remove(cluster, "data-1").await.unwrap_err();
        assert!(matches!(refusal, Objection::Crowded { left: 2, .. }));
        let drain = cluster.admin().drain("data-1", Spread::Forgo).await;
        drain.unwrap().finish(|_| ()).await.unwrap();

        let error = cluster.refusal("data-1", in_zone("data-1", "b")).await;
        assert!(
            error
                .to_string()
                .starts_with("this node joined with --zone a")
        );
    });
}
