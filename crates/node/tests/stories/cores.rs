//! How a cluster comes to have a shard for each of its cores.

use std::num::NonZeroU8;

use crate::cluster::{A_WHILE, Cluster, DATA, ORACLES, tell};
use crate::last_copy::{count, fill};

fn start_with(cluster: &Cluster<'_>, name: &str, threads: u8) {
    let mut config = cluster.config(name);
    config.settings.threads = NonZeroU8::new(threads).unwrap();
    config.settings.placement.busy_requests_per_second = 2;
    drop(cluster.launch(name, config));
}

#[test]
fn a_new_cluster_has_as_many_shards_to_a_node_as_its_smallest_has_cores() {
    tell(async |cluster| {
        cluster.start(&ORACLES);
        for (name, threads) in DATA.into_iter().zip([4, 2, 3]) {
            start_with(cluster, name, threads);
        }
        assert_eq!(cluster.init().await.unwrap().shards.len(), 6);
    });
}

#[test]
fn folders_that_had_one_core_are_split_for_more_once_they_are_busy() {
    tell(async |cluster| {
        fill(cluster).await;
        for name in [ORACLES, DATA].concat() {
            start_with(cluster, name, 4);
        }
        assert_eq!(cluster.settled().await.shards.len(), 3);

        let (mut connection, mut rounds) = (cluster.connect().await, 0);
        let end = cluster.sim.now() + 3 * A_WHILE;
        while cluster.sim.now() < end {
            connection.query("UPDATE t SET n = n + 1").await.unwrap();
            rounds += 1;
            cluster.sim.sleep(A_WHILE / 100).await;
        }
        let status = cluster.healthy().await;
        for name in DATA {
            let led = (status.shards.iter()).filter(|it| it.group.leader.as_deref() == Some(name));
            assert_eq!(led.count(), 4, "{name}");
        }
        assert_eq!(count(cluster).await, [20, 20 + 20 * rounds]);
    });
}
