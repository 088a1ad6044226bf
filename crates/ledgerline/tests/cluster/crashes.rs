//! Nodes die under load. No acknowledged transfer is lost, and no audit is torn.

use std::fs;

use local::Signal;

use crate::bank::Bank;
use crate::fixture::{TestCluster, eventually};

/// The bank carries on without `victim`, and again once it is back.
async fn outlives(cluster: &TestCluster, bank: &Bank, victim: &str) {
    cluster.kill(victim).unwrap();
    bank.carries_on().await;
    cluster.heal().await;
    bank.carries_on().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn any_one_data_node_may_be_killed() {
    let cluster = TestCluster::plan(4).await;
    cluster.heal().await;
    let bank = Bank::open(&cluster).await;
    for victim in ["data-1", "data-2", "data-3", "data-4"] {
        outlives(&cluster, &bank, victim).await;
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn any_one_coordinator_may_be_killed() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    for victim in ["coordinator-1", "coordinator-2"] {
        outlives(&cluster, &bank, victim).await;
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_oracles_primary_or_a_standby_may_be_killed() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    outlives(&cluster, &bank, &cluster.primary().await).await;
    let primary = cluster.primary().await;
    let standby = ["oracle-2", "oracle-3"]
        .into_iter()
        .find(|it| *it != primary);
    outlives(&cluster, &bank, standby.unwrap()).await;
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_frozen_primary_or_data_node_is_replaced_and_may_wake() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    for victim in [&cluster.primary().await, "data-1"] {
        cluster.signal(victim, Signal::STOP).unwrap();
        bank.carries_on().await;
        cluster.signal(victim, Signal::CONT).unwrap();
        bank.carries_on().await;
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_whole_cluster_comes_back_after_every_node_is_killed() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    for _ in 0..2 {
        cluster.stop().unwrap();
        cluster.heal().await;
        bank.carries_on().await;
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_wiped_one_after_another_refill_from_their_peers() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    // By the end, no disk that saw the first transfers is left.
    for victim in cluster.nodes().iter().filter(|it| it.sql_port.is_none()) {
        cluster.kill(&victim.name).unwrap();
        fs::remove_dir_all(&victim.dir).unwrap();
        cluster.heal().await;
        bank.carries_on().await;
    }
    bank.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_restarted_node_with_a_dead_peer_waits_until_it_is_vouched_for() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    cluster.kill("data-1").unwrap();
    assert!(cluster.restart("data-2").unwrap().is_some());
    eventually("the status says what to do", || {
        let status = String::from_utf8(cluster.command("status").stdout).unwrap();
        status.contains("ledgerline vouch data-2").then_some(())
    })
    .await;
    assert!(cluster.command("vouch data-2").status.success());
    bank.carries_on().await;
    bank.close().await;
}
