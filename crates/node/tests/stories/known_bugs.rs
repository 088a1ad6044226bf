//! Open bugs that `tests/known-bugs` cannot stage. Each story asserts the right behaviour, and is
//! expected to fail.

use std::time::Duration;

use node::{Health, Spread};

use crate::cluster::{A_WHILE, DATA, ORACLES, Recover, everyone, has_leaders, tell};
use crate::last_copy::fill;
use crate::rot::{found_with_rows, in_shard};

/// See journal/bugs/hx-losses-that-remain.md.
#[test]
#[should_panic(expected = "no copy was repaired")]
fn copies_that_are_all_damaged_are_repaired_from_each_other() {
    tell(async |cluster| {
        found_with_rows(cluster).await;
        (DATA.iter()).for_each(|it| cluster.machine(it).drive().rot(in_shard(1)));
        cluster.sim.sleep(3 * A_WHILE).await;
        let is_sound = |name: &&str| !cluster.machine(name).drive().is_rotten();
        assert!(DATA.iter().any(is_sound), "no copy was repaired");
    });
}

/// See journal/bugs/hx-losses-that-remain.md.
#[test]
#[should_panic(expected = "the rows are out of reach")]
fn recover_brings_back_a_cluster_whose_oracles_have_all_lost_their_disks() {
    tell(async |cluster| {
        found_with_rows(cluster).await;
        cluster.wipe(&ORACLES);
        cluster.start(&ORACLES);
        cluster.sim.sleep(A_WHILE).await;
        (cluster.admin().go_back(|_| true).await).expect("the rows are out of reach");
    });
}

/// See journal/bugs/two-nodes-lost-as-a-third-returns.md.
#[test]
#[should_panic(expected = "a group waits")]
fn the_rest_serve_though_an_oracle_and_a_data_node_are_lost_as_a_third_node_returns() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.machine("data-3").pause();
        cluster.settled().await;
        cluster.crash(&["oracle-1", "data-1"]);
        cluster.machine("data-3").resume();
        assert!(has_leaders(&cluster.settled().await), "a group waits");
    });
}

/// See journal/bugs/waits-of-membership.md.
#[test]
#[should_panic(expected = "a group waits")]
fn a_node_restarts_just_as_another_dies() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.crash(&["data-1", "data-2"]);
        cluster.start(&["data-2"]);
        assert!(has_leaders(&cluster.settled().await), "a group waits");
    });
}

/// See journal/bugs/healthy-while-a-copy-is-empty.md.
#[test]
#[should_panic(expected = "it is called healthy")]
fn a_cluster_is_not_healthy_while_a_wiped_copy_of_a_moving_shard_is_refilled() {
    tell(async |cluster| {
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
        // The logs are cut meanwhile, so a copy takes a snapshot.
        cluster.sim.sleep(Duration::from_secs(120)).await;
        cluster.wipe(&[DATA[2]]);
        let wiped = (cluster.launch(DATA[2], cluster.config(DATA[2])).await).unwrap();
        let health_soon = async || {
            cluster.sim.sleep(Duration::from_secs(3)).await;
            cluster.status_when(|_| true).await.health()
        };
        assert_eq!(health_soon().await, Health::Degraded);
        cluster
            .launch("data-4", cluster.config("data-4"))
            .await
            .unwrap();
        cluster.admin().drain(DATA[2], Spread::Keep).await.unwrap();
        let health = health_soon().await;
        assert!(wiped.replica_statuses().iter().any(|it| !it.can_vote));
        assert_ne!(health, Health::Healthy, "it is called healthy");
    });
}
