//! What health checks, metrics and logs tell whoever is on call.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Instant;

use serde_json::Value;

use crate::commands::printed;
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

pub async fn answers(cluster: &TestCluster, node: &str, path: &str, words: &str) -> String {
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
    assert_eq!(line["statement"], "SELECT pg_sleep($1) AS \"private\"");
    assert_eq!(line["user"], "ledgerline");
    client
        .batch_execute("SET ledgerline.log_literals = on; SELECT pg_sleep(0.11)")
        .await
        .unwrap();
    logs(&cluster, "coordinator-1", "pg_sleep(0.11)").await;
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

#[tokio::test(flavor = "multi_thread")]
async fn status_and_metrics_tell_the_age_of_the_last_backup_and_each_feeds_lag() {
    let (cluster, folder) = (
        TestCluster::start().await,
        tempfile::TempDir::new().unwrap(),
    );
    let status = |words: &'static str| {
        let text = || String::from_utf8(cluster.command("status").stdout).unwrap();
        eventually(words, move || text().contains(words).then_some(()))
    };
    let lag = async |pointer: &str| {
        let described =
            || serde_json::from_slice::<Value>(&cluster.command("status --json").stdout).unwrap();
        eventually(pointer, || described()["lags"].pointer(pointer)?.as_f64()).await
    };
    status("last backup: none on record").await;

    let client = cluster.connect(0).await;
    let slot = "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')";
    client.batch_execute(slot).await.unwrap();
    let back_up = |name: &str| {
        printed(cluster.command(&format!(
            "backup --to {}",
            folder.path().join(name).display()
        )))
    };
    back_up("first");
    // Both grow with the same clock, and the slot is the older.
    assert!(lag("/backup_age_seconds").await < lag("/feed_lag_seconds/warehouse").await);
    let began = Instant::now();
    back_up("second");
    assert!(lag("/backup_age_seconds").await < began.elapsed().as_secs_f64());
    status("feed warehouse is").await;
    for metric in [
        "\nledgerline_backup_age_seconds ",
        "ledgerline_feed_lag_seconds{slot=\"warehouse\"}",
    ] {
        answers(&cluster, "coordinator-2", "/metrics", metric).await;
    }
}

#[tokio::test]
async fn a_tables_live_rows_are_estimated() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect(0).await;
    let tables = "CREATE TABLE none (n int); CREATE TABLE few AS SELECT generate_series(1, 7); \
                  CREATE TABLE many AS SELECT generate_series(1, 20000); ANALYZE many";
    client.batch_execute(tables).await.unwrap();
    let rows = client
        .query("SELECT n_live_tup FROM pg_stat_user_tables ORDER BY 1", &[])
        .await
        .unwrap();
    let counts = Vec::from_iter(rows.iter().map(|row| row.get::<_, i64>(0)));
    assert!(matches!(counts[..], [0, 7, 18_000..22_000]), "{counts:?}");
}
