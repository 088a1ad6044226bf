//! `ledgerline local` and `ledgerline status`, as scripts use them.

use std::fs;
use std::process::{Command, Output, Stdio};

use local::Signal;
use serde_json::{Value, json};

use crate::fixture::{TestCluster, eventually};

pub fn printed(output: Output) -> String {
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{errors}");
    String::from_utf8(output.stdout).unwrap()
}

fn nodes(cluster: &TestCluster) -> Vec<Value> {
    let status = printed(cluster.command("local status --json"));
    let status: Value = serde_json::from_str(&status).unwrap();
    status["nodes"].as_array().unwrap().clone()
}

fn pids(cluster: &TestCluster) -> Vec<Option<u64>> {
    nodes(cluster).iter().map(|it| it["pid"].as_u64()).collect()
}

#[tokio::test]
async fn local_start_returns_when_every_coordinator_serves_and_status_describes_it() {
    let cluster = TestCluster::plan(3).await;
    printed(cluster.command("local start"));
    for coordinator in 0..2 {
        let client = cluster.connect(coordinator).await;
        client
            .simple_query("SELECT ledgerline.now()")
            .await
            .unwrap();
    }

    let (nodes, port) = (nodes(&cluster), cluster.sql_port(1));
    assert_eq!(nodes.len(), 8);
    assert_eq!(nodes.iter().filter(|it| it["primary"] == true).count(), 1);
    let last = json!({
        "name": "coordinator-2",
        "role": "coordinator",
        "pid": cluster.pid("coordinator-2").unwrap(),
        "dir": cluster.dir().join("coordinator-2"),
        "ports": [cluster.nodes()[7].port, port],
        "sql_address": format!("127.0.0.1:{port}"),
        "http_address": cluster.nodes()[7].http_address().unwrap(),
        "primary": false,
        "zone": null,
    });
    assert_eq!(nodes[7], last);
    let exports = printed(cluster.command("local env"));
    assert!(exports.contains(&format!("export PGPORT={}\n", cluster.sql_port(0))));
    // There is one for each core of each data node.
    let shards = cluster.status().unwrap().shards.len();
    assert!(shards > 0 && shards.is_multiple_of(3));
    assert!(printed(cluster.command("status")).contains(&format!("of {shards} shards led")));
}

#[tokio::test]
async fn local_start_and_restart_touch_only_the_nodes_that_they_must() {
    let cluster = TestCluster::start().await;
    let before = pids(&cluster);
    cluster.kill("data-1").unwrap();
    assert_eq!(pids(&cluster)[3], None);
    printed(cluster.command("local start"));
    printed(cluster.command("local restart coordinator-2"));

    let after = pids(&cluster);
    assert!(after.iter().all(Option::is_some));
    let changed = (0..8).filter(|at| before[*at] != after[*at]);
    assert_eq!(changed.collect::<Vec<_>>(), [3, 7]);
}

#[tokio::test]
async fn frozen_nodes_are_listed_and_can_be_stopped() {
    let cluster = TestCluster::start().await;
    for node in cluster.nodes() {
        cluster.signal(&node.name, Signal::STOP).unwrap();
    }
    assert!(pids(&cluster).iter().all(Option::is_some));
    printed(cluster.command("local stop"));
    assert!(pids(&cluster).iter().all(Option::is_none));
}

#[tokio::test]
async fn nodes_wait_for_init_which_founds_a_cluster_only_once() {
    let cluster = TestCluster::plan(3).await;
    for node in cluster.nodes() {
        cluster.launch(&node.name).unwrap();
    }
    // `launch` marks the credentials as used, and `init` refuses those while every oracle is silent.
    eventually("an oracle answers", || cluster.status().ok()).await;
    assert!(printed(cluster.command("init --shards 5")).contains("5 of 5 shards led"));
    cluster.heal().await;
    let again = cluster.command("init");
    assert!(String::from_utf8_lossy(&again.stderr).contains("already founded"));
    assert!(!again.status.success());
}

#[tokio::test]
async fn a_stranger_that_has_a_dead_nodes_pid_is_not_taken_for_it() {
    let cluster = TestCluster::plan(3).await;
    cluster.launch("oracle-1").unwrap();
    cluster.kill("oracle-1").unwrap();
    let record = cluster.dir().join("pids/oracle-1");
    let mut process: Value = serde_json::from_slice(&fs::read(&record).unwrap()).unwrap();
    let mut stranger = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    process["pid"] = stranger.id().into();
    process["started"] = (process["started"].as_u64().unwrap() - 1).into();
    fs::write(record, process.to_string()).unwrap();
    assert_eq!(pids(&cluster)[0], None);
    printed(cluster.command("local stop"));
    assert!(stranger.wait().unwrap().success());
}

#[tokio::test]
async fn the_oracle_workload_finds_no_timestamp_repeated() {
    let cluster = TestCluster::start().await;
    let verdict = printed(cluster.command("workload oracle --clients 2 --callers 16 --seconds 1"));
    assert!(verdict.contains("None repeated"), "{verdict}");
}
