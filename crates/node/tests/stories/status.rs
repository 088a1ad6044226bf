//! What an operator is told when a group waits, and what vouching does about it.

use std::time::Duration;

use node::{Health, NodeState, Spread, VouchError};

use crate::cluster::{Cluster, DATA, ORACLES, everyone, has_leaders, node, tell};

/// Leaves `restarted` unable to learn whether its disk is old.
async fn strand(cluster: &Cluster<'_>, restarted: &str, gone: &str) {
    cluster.found().await;
    cluster.crash(&[gone]);
    cluster.start(&[restarted]);
}

#[test]
fn the_map_is_not_led_by_the_primary_whichever_oracle_is_down() {
    for down in ORACLES {
        tell(async |cluster| {
            let before = cluster.found().await;
            cluster.crash(&[down]);
            for status in [before, cluster.settled().await] {
                assert!(has_leaders(&status));
                assert_ne!(status.map.leader, status.oracle.leader);
            }
        });
    }
}

#[test]
fn a_shard_with_no_majority_names_the_nodes_to_bring_back() {
    tell(async |cluster| {
        cluster.found().await;
        cluster.crash(&["data-1", "data-3"]);
        let status = cluster.settled().await;
        assert_eq!(node(&status, "data-1").state, NodeState::Down);
        let why = status.shards[0].group.waiting.as_ref().unwrap();
        let advice = "Bring back data-1 and data-3. If data-1 and data-3 are gone for good, \
            run `ledgerline recover` to go on from the one copy that is left, on data-2. \
            That may lose the latest commits, and asks first.";
        assert!(why.ends_with(advice), "{why}");
    });
}

#[test]
fn a_restarted_node_waits_and_says_why_until_it_is_vouched_for() {
    tell(async |cluster| {
        strand(cluster, "data-2", "data-1").await;
        let status = cluster.settled().await;
        assert_eq!(node(&status, "data-2").state, NodeState::Waiting);
        let why = status.shards[0].group.waiting.as_ref().unwrap();
        assert!(
            why.contains("data-2 restarted, and waits for data-1"),
            "{why}"
        );
        assert!(why.contains("`ledgerline vouch data-2`"), "{why}");

        assert_eq!(cluster.admin().vouch("data-2").await, Ok(3));
        cluster.status_when(has_leaders).await;
    });
}

#[test]
fn status_and_vouch_work_while_the_map_has_no_leader() {
    tell(async |cluster| {
        strand(cluster, "oracle-2", "oracle-1").await;
        let status = cluster.settled().await;
        assert_eq!((status.map.leader, status.oracle.leader), (None, None));
        let why = status.oracle.waiting.unwrap();
        assert!(
            why.contains("oracle-2 restarted, and waits for oracle-1"),
            "{why}"
        );
        assert!(
            status
                .shards
                .iter()
                .all(|shard| shard.group.leader.is_some())
        );

        assert_eq!(cluster.admin().vouch("oracle-2").await, Ok(2));
        cluster.status_when(has_leaders).await;
    });
}

#[test]
fn a_cluster_whose_oracles_are_all_waiting_still_shows_as_established() {
    tell(async |cluster| {
        cluster.found().await;
        cluster.crash(&ORACLES);
        cluster.start(&ORACLES[1..]);
        let status = cluster.settled().await;
        assert!(status.established && status.map.leader.is_none());
    });
}

#[test]
fn an_operators_word_does_not_outlast_the_boot_it_was_given_for() {
    tell(async |cluster| {
        strand(cluster, "data-2", "data-1").await;
        cluster.settled().await;
        cluster.admin().vouch("data-2").await.unwrap();
        cluster.start(&["data-2"]);
        assert!(!has_leaders(&cluster.settled().await));
    });
}

#[test]
fn there_is_no_vouching_for_an_empty_disk_a_sound_node_or_a_stranger() {
    tell(async |cluster| {
        cluster.found().await;
        cluster.wipe(&["data-1", "data-2"]);
        cluster.start(&["data-2"]);
        cluster.settled().await;
        let admin = cluster.admin();
        assert!(matches!(
            admin.vouch("data-1").await,
            Err(VouchError::Unreachable(_))
        ));
        assert!(matches!(
            admin.vouch("data-2").await,
            Err(VouchError::Unfit(..))
        ));
        assert!(matches!(
            admin.vouch("data-3").await,
            Err(VouchError::NotWaiting(_))
        ));
        assert!(matches!(
            admin.vouch("data-4").await,
            Err(VouchError::NoSuchNode(_))
        ));
    });
}

/// Founds a cluster in which a new replica needs a snapshot, which takes many seconds to send.
async fn found_with_slow_snapshots(cluster: &Cluster<'_>) {
    for name in everyone() {
        let mut config = cluster.config(name);
        let replica = &mut config.settings.replica;
        (replica.copy_bytes_per_second, replica.snapshot_chunk_bytes) = (20_000, 2_000);
        (replica.log_tail_bytes, replica.flush_every_bytes) = (0, 10_000);
        drop(cluster.launch(name, config));
    }
    cluster.init().await.unwrap();
    cluster.healthy().await;
    let notes = "CREATE TABLE notes AS SELECT generate_series(1, 100) id, repeat('x', 10000)";
    cluster.connect().await.query(notes).await.unwrap();
    // The logs are truncated meanwhile.
    cluster.sim.sleep(Duration::from_secs(120)).await;
}

async fn health_soon(cluster: &Cluster<'_>) -> Health {
    cluster.sim.sleep(Duration::from_secs(3)).await;
    cluster.status_when(|_| true).await.health()
}

/// Starts `data-4`, and has every shard move to it from the node `drained`.
async fn start_moving(cluster: &Cluster<'_>, drained: &str) -> node::Node {
    let newcomer = cluster.launch("data-4", cluster.config("data-4"));
    let newcomer = newcomer.await.unwrap();
    cluster.admin().drain(drained, Spread::Keep).await.unwrap();
    newcomer
}

#[test]
fn a_cluster_is_not_healthy_while_a_wiped_replica_of_a_moving_shard_is_rebuilt() {
    for drained in [DATA[2], DATA[0]] {
        tell(async |cluster| {
            found_with_slow_snapshots(cluster).await;
            cluster.wipe(&[DATA[2]]);
            let wiped = (cluster.launch(DATA[2], cluster.config(DATA[2])).await).unwrap();
            assert_eq!(health_soon(cluster).await, Health::Degraded);
            start_moving(cluster, drained).await;
            let health = health_soon(cluster).await;
            assert!(wiped.replica_statuses().iter().any(|it| !it.can_vote));
            assert_eq!(health, Health::Degraded);
        });
    }
}

#[test]
fn a_cluster_stays_healthy_while_a_move_fills_an_extra_replica() {
    tell(async |cluster| {
        found_with_slow_snapshots(cluster).await;
        let newcomer = start_moving(cluster, DATA[2]).await;
        let health = health_soon(cluster).await;
        assert!(newcomer.replica_statuses().iter().any(|it| !it.can_vote));
        assert_eq!(health, Health::Healthy);
    });
}
