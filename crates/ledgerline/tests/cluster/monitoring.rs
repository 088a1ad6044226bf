//! What health checks, metrics and logs tell whoever is on call.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::Value;

use crate::fixture::{TestCluster, eventually};

/// The whole response, or nothing if the node does not answer.
fn get(cluster: &TestCluster, node: &str, path: &str) -> Option<String> {
    let address = cluster.node(node).unwrap().http_address().unwrap();
    let (mut socket, mut response) = (TcpStream::connect(address.as_str()).ok()?, String::new());
    socket
        .write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())
        .ok()?;
    socket.read_to_string(&mut response).ok().map(|_| response)
}

async fn answers(cluster: &TestCluster, node: &str, path: &str, words: &str) -> String {
    let found = || get(cluster, node, path).filter(|it| it.contains(words));
    eventually(&format!("{path} of {node} has {words:?}"), found).await
}

async fn logs(cluster: &TestCluster, node: &str, words: &str) -> String {
    let log = || fs::read_to_string(&cluster.node(node).unwrap().log).unwrap();
    let found = || {
        log()
            .lines()
            .find(|it| it.contains(words))
            .map(String::from)
    };
    eventually(&format!("{node} logs {words:?}"), found).await
}

#[tokio::test]
async fn a_node_that_waits_for_its_cluster_is_alive_but_not_ready() {
    let cluster = TestCluster::plan(3).await;
    cluster.launch("coordinator-1").unwrap();
    answers(&cluster, "coordinator-1", "/healthz", "200 OK").await;
    answers(&cluster, "coordinator-1", "/readyz", "503 Service").await;
    answers(&cluster, "coordinator-1", "/metrics", "ledgerline_ready 0").await;
    cluster.heal().await;
    for node in cluster.nodes() {
        answers(&cluster, &node.name, "/readyz", "200 OK").await;
    }
}

#[tokio::test]
async fn an_outage_shows_in_readiness_metrics_logs_and_the_exit_code_of_status() {
    let cluster = TestCluster::start().await;
    answers(
        &cluster,
        "oracle-1",
        "/metrics",
        "ledgerline_cluster_available 1",
    )
    .await;
    cluster.kill("data-1").unwrap();
    logs(&cluster, "oracle-1", "data-1 is down").await;
    eventually("status succeeds", || {
        cluster.command("status").status.success().then_some(())
    })
    .await;
    answers(&cluster, "coordinator-1", "/readyz", "200 OK").await;

    cluster.kill("data-2").unwrap();
    answers(
        &cluster,
        "coordinator-1",
        "/readyz",
        "most shards do not answer",
    )
    .await;
    answers(&cluster, "data-3", "/readyz", "no leader of shard").await;
    answers(&cluster, "data-3", "/healthz", "200 OK").await;
    answers(
        &cluster,
        "oracle-1",
        "/metrics",
        "ledgerline_cluster_available 0",
    )
    .await;
    logs(&cluster, "oracle-1", "the cluster is unavailable").await;
    assert_eq!(cluster.command("status").status.code(), Some(1));
    let described: Value =
        serde_json::from_slice(&cluster.command("status --json").stdout).unwrap();
    assert_eq!(described["health"], "unavailable");

    cluster.heal().await;
    logs(&cluster, "oracle-1", "has elected data-").await;
    answers(&cluster, "coordinator-1", "/readyz", "200 OK").await;
    for oracle in ["oracle-2", "oracle-3"] {
        cluster.kill(oracle).unwrap();
    }
    answers(&cluster, "coordinator-1", "/readyz", "no timestamps").await;
    answers(
        &cluster,
        "oracle-1",
        "/metrics",
        "ledgerline_cluster_available 0",
    )
    .await;
}

#[tokio::test]
async fn a_slow_statement_is_in_the_json_log_and_no_statement_is_in_the_metrics() {
    let cluster = TestCluster::start_insecure(&[("LEDGERLINE_LOG_FORMAT", "json")]).await;
    let client = cluster.connect(0).await;
    client
        .batch_execute("SET log_min_duration_statement = 50")
        .await
        .unwrap();
    client
        .batch_execute("SELECT pg_sleep(0.1) AS \"private\"")
        .await
        .unwrap();
    client.batch_execute("TABLE private").await.unwrap_err();
    let line: Value =
        serde_json::from_str(&logs(&cluster, "coordinator-1", "pg_sleep").await).unwrap();
    assert_eq!(line["target"], "slow", "{line}");
    let metrics = answers(
        &cluster,
        "coordinator-1",
        "/metrics",
        r#"ledgerline_errors_total{sqlstate="42P01"} 1"#,
    )
    .await;
    assert!(!metrics.contains("private"));
    cluster.shut_down().unwrap();
    for node in cluster.nodes() {
        for line in fs::read_to_string(&node.log).unwrap().lines() {
            assert!(
                serde_json::from_str::<Value>(line).is_ok(),
                "{}: {line}",
                node.name
            );
        }
    }
}
