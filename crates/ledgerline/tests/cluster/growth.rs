//! A cluster under load grows and heals, with no operator.

use std::fs;
use std::process::Command;

use node::{ClusterStatus, NodeState};

use crate::bank::Bank;
use crate::fixture::{BINARY, TestCluster, eventually};

/// Whether nothing is under way, and exactly this many running nodes hold and lead shards.
fn rests_on(status: &ClusterStatus, data_nodes: usize) -> bool {
    let mut shards = status.shards.iter();
    let holders = || status.nodes.iter().filter(|node| node.replicas > 0);
    shards.all(|it| it.moving.is_none() && it.splitting.is_none() && it.group.replicas.len() == 3)
        && holders().count() == data_nodes
        && holders().all(|node| node.state == NodeState::Up && node.leaders > 0)
}

async fn await_rest(cluster: &TestCluster, data_nodes: usize) {
    let has_come = || cluster.status().ok().filter(|it| rests_on(it, data_nodes));
    eventually("the cluster is at rest", has_come).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_nodes_take_their_shares_and_a_lost_one_is_replaced() {
    let cluster = TestCluster::plan(3).await;
    let mut start = Command::new(BINARY);
    start.args(["local", "start", "--dir"]).arg(cluster.dir());
    let started = start
        .env("LEDGERLINE_REPLACE_AFTER", "5s")
        .output()
        .unwrap();
    assert!(started.status.success(), "{started:?}");
    let bank = Bank::open(&cluster).await;

    let added = cluster.command("local add --role data --count 3");
    assert!(added.status.success(), "{added:?}");
    await_rest(&cluster, 6).await;
    bank.carries_on().await;

    cluster.kill("data-1").unwrap();
    fs::remove_dir_all(&cluster.node("data-1").unwrap().dir).unwrap();
    await_rest(&cluster, 5).await;
    bank.carries_on().await;
    bank.close().await;
}
