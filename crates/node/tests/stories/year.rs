//! A year of Quillpay is 62 TB on each of 64 nodes. Here one byte stands for 64 MiB, so the rows are few
//! and the map is as it would be.
//!
//! `YEAR_NODES=64` runs it at full size. See journal/large-maps.md.

use std::time::Duration;

use node::{ClusterStatus, InitOptions};
use simhost::Sim;

use crate::cluster::{Cluster, ORACLES, has_leaders, integers, node};

const SCALE: u64 = 64 << 20;
/// Of the shards that one node leads.
const BYTES_PER_NODE: u64 = 4_000_000_000_000_000 / 3 / 64 / SCALE;
const ROW_BYTES: u64 = 200;
const MONTHS: u64 = 12;

/// Waits until nothing has moved or split for several of the balancer's waves.
async fn at_rest(cluster: &Cluster<'_>) -> ClusterStatus {
    let mut last = Vec::new();
    for _ in 0..100 {
        cluster.sim.sleep(Duration::from_secs(8)).await;
        let status = cluster.admin().status().await.unwrap();
        let places = Vec::from_iter(status.shards.iter().map(|it| it.group.replicas.clone()));
        let is_still =
            (status.shards.iter()).all(|it| it.moving.is_none() && it.splitting.is_none());
        if is_still && has_leaders(&status) && places == last {
            return status;
        }
        last = places;
    }
    panic!("the balancer does not settle");
}

async fn live_a_year(cluster: &Cluster<'_>, nodes: u64) {
    let names = Vec::from_iter((0..nodes).map(|it| format!("data-{it:02}")));
    cluster.start(&Vec::from_iter(names.iter().map(String::as_str)));
    for name in ORACLES {
        let mut config = cluster.config(name);
        let settings = &mut config.settings.placement;
        settings.max_shard_bytes /= SCALE;
        (settings.calm, settings.replace_after) = (Duration::from_secs(1), Duration::from_secs(3));
        drop(cluster.launch(name, config));
    }
    let options = InitOptions {
        data_nodes: Some(names.len()),
        ..InitOptions::default()
    };
    cluster.admin().init(options).await.unwrap();

    let connection = &mut cluster.connect().await;
    let table = "CREATE TABLE entries (id int PRIMARY KEY, body text)";
    connection.query(table).await.unwrap();
    let rows = (nodes * BYTES_PER_NODE).div_ceil(ROW_BYTES * MONTHS);
    for month in 0..MONTHS {
        let ids = format!(
            "generate_series({}, {})",
            month * rows + 1,
            (month + 1) * rows
        );
        let insert = format!("INSERT INTO entries SELECT {ids}, repeat('x', {ROW_BYTES} - 10)");
        connection.query(&insert).await.unwrap();
        cluster.sim.sleep(Duration::from_secs(2)).await;
    }
    let status = at_rest(cluster).await;
    let stored: u64 = status.nodes.iter().map(|it| it.bytes).sum();
    let most = status.nodes.iter().map(|it| it.replicas).max().unwrap();
    let (shards, terabytes) = (
        status.shards.len() as u64,
        stored * SCALE / 1_000_000_000_000,
    );
    println!("{terabytes} TB are in {shards} shards, at most {most} on a node");
    assert!(stored >= 3 * nodes * BYTES_PER_NODE && (16..=64).contains(&(shards / nodes)));

    cluster.crash(&[&names[0]]);
    assert_eq!(node(&at_rest(cluster).await, &names[0]).replicas, 0);
    let count = integers(connection, "SELECT count(*) FROM entries").await;
    assert_eq!(count, [(MONTHS * rows) as i64]);
}

#[test]
fn the_map_holds_a_year_of_quillpay_and_a_lost_node_is_then_replaced() {
    let nodes = std::env::var("YEAR_NODES").map_or(5, |it| it.parse().unwrap());
    let sim = &Sim::new(0);
    sim.run(live_a_year(&Cluster::new(sim), nodes));
}
