//! A cluster that is founded with five copies of each shard.

use node::{Config, InitError, InitOptions, Objection, Spread};

use crate::cluster::{A_WHILE, Cluster, ORACLES, Recover, tell};
use crate::last_copy::{RESOLVING, add_to_every_row, count};

/// Three are in one zone, and two in each of the others.
const DATA: [&str; 7] = [
    "data-1", "data-2", "data-3", "data-4", "data-5", "data-6", "data-7",
];

fn zone_of(name: &str) -> usize {
    DATA.iter().position(|it| *it == name).unwrap() % 3
}

fn options(copies: usize) -> InitOptions {
    InitOptions {
        copies,
        timeout: A_WHILE,
        ..InitOptions::default()
    }
}

fn start(cluster: &Cluster<'_>, names: &[&str]) {
    for name in names {
        let zone = Some(format!("zone-{}", zone_of(name)));
        drop(cluster.launch(
            name,
            Config {
                zone,
                ..cluster.config(name)
            },
        ));
    }
}

async fn fill(cluster: &Cluster<'_>, data: &[&str]) {
    cluster.start(&ORACLES);
    start(cluster, data);
    cluster.sim.sleep(A_WHILE / 10).await;
    cluster.admin().init(options(5)).await.unwrap();
    let fill = "CREATE TABLE t AS SELECT generate_series(1, 20) id, 1 n";
    cluster.connect().await.query(fill).await.unwrap();
    cluster.sim.sleep(RESOLVING).await;
}

#[test]
fn no_zone_has_a_majority_of_any_shard() {
    tell(async |cluster| {
        fill(cluster, &DATA).await;
        for shard in cluster.settled().await.shards {
            let mut counts = [0; 3];
            shard
                .group
                .replicas
                .iter()
                .for_each(|it| counts[zone_of(it)] += 1);
            counts.sort_unstable();
            assert_eq!(counts, [1, 2, 2], "{shard:?}");
        }
    });
}

#[test]
fn two_nodes_lose_their_disks_at_once_and_a_third_restarts_with_no_operator() {
    tell(async |cluster| {
        fill(cluster, &DATA[..5]).await;
        cluster.wipe(&DATA[..2]);
        add_to_every_row(cluster).await;
        cluster.settled().await;
        start(cluster, &DATA[2..3]);
        add_to_every_row(cluster).await;
        start(cluster, &DATA[..2]);
        cluster.admin().may_stop(DATA[3], A_WHILE).await.unwrap();
        cluster.crash(&DATA[3..5]);
        assert_eq!(count(cluster).await, [20, 60]);
    });
}

#[test]
fn after_three_are_lost_the_cluster_goes_on_from_the_best_copy() {
    tell(async |cluster| {
        fill(cluster, &DATA[..5]).await;
        cluster.crash(&DATA[..3]);
        cluster.settled().await;
        assert_eq!(cluster.admin().go_back(|_| true).await.unwrap().loss, None);
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn other_counts_are_refused_and_so_is_a_drain_that_would_leave_four_nodes() {
    tell(async |cluster| {
        let admin = cluster.admin();
        assert_eq!(
            admin.init(options(4)).await.err(),
            Some(InitError::BadCopyCount)
        );
        let too_few = InitOptions {
            data_nodes: Some(4),
            ..options(5)
        };
        assert_eq!(
            admin.init(too_few).await.err(),
            Some(InitError::TooFewDataNodes(5))
        );
        fill(cluster, &DATA[..5]).await;
        let refusal = admin.drain(DATA[0], Spread::Forgo).await.err();
        assert!(matches!(
            refusal,
            Some(Objection::TooFew {
                copies: 5,
                left: 4,
                ..
            })
        ));
    });
}
