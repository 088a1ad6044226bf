//! Snapshots travel between real coordinators, and history leaves real disks.

use std::fs;
use std::path::Path;
use std::process::Command;

use local::Signal;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::fixture::{BINARY, TestCluster, eventually};

const ROWS: i64 = 2_000;
const ROW_BYTES: usize = 2_000;
const TOTAL: &str = "SELECT sum(n)::bigint FROM notes";

async fn start(retention: &str) -> TestCluster {
    let cluster = TestCluster::plan(3).await;
    let mut start = Command::new(BINARY);
    start.args(["local", "start", "--dir"]).arg(cluster.dir());
    let started = start.env("LEDGERLINE_RETENTION", retention).output();
    assert!(started.unwrap().status.success());
    cluster
}

async fn write_notes(client: &Client) {
    let create = "CREATE TABLE notes (id bigint PRIMARY KEY, n bigint, note text)";
    client.batch_execute(create).await.unwrap();
    let note = "x".repeat(ROW_BYTES);
    let rows = Vec::from_iter((0..ROWS).map(|id| format!("({id}, 1, $1)")));
    let insert = format!("INSERT INTO notes VALUES {}", rows.join(", "));
    client.execute(&insert, &[&note]).await.unwrap();
}

async fn add_one(client: &Client) {
    let update = client.execute("UPDATE notes SET n = n + 1", &[]);
    assert_eq!(update.await.unwrap(), ROWS as u64);
}

async fn total(client: &Client) -> Result<i64, tokio_postgres::Error> {
    Ok(client.query_one(TOTAL, &[]).await?.get(0))
}

async fn import(client: &Client, name: &str) -> Result<(), tokio_postgres::Error> {
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    client.execute(begin, &[]).await?;
    let set = format!("SET TRANSACTION SNAPSHOT '{name}'");
    client.execute(&set, &[]).await.map(drop)
}

fn store_bytes(path: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.path() {
        path if path.is_dir() => store_bytes(&path),
        path if path.extension() != Some("sst".as_ref()) => 0,
        _ => entry.metadata().map_or(0, |file| file.len()),
    };
    fs::read_dir(path).unwrap().flatten().map(size).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn another_coordinator_reads_as_of_an_exported_snapshot_or_of_a_time() {
    let cluster = TestCluster::start().await;
    let (exporter, importer) = (cluster.connect(0).await, cluster.connect(1).await);
    write_notes(&exporter).await;
    exporter.batch_execute("BEGIN").await.unwrap();
    let name = exporter.query_one("SELECT pg_export_snapshot()", &[]).await;
    let name: String = name.unwrap().get(0);
    add_one(&importer).await;

    let time = jiff::Timestamp::from_nanosecond(name.parse().unwrap()).unwrap();
    for name in [name, time.to_string()] {
        import(&importer, &name).await.unwrap();
        assert_eq!(total(&importer).await.unwrap(), ROWS);
        importer.batch_execute("COMMIT").await.unwrap();
    }
    assert_eq!(total(&importer).await.unwrap(), 2 * ROWS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_coordinators_history_and_a_dropped_table_leave_quiet_disks() {
    const PASSES: u64 = 4;
    let cluster = start("3s").await;
    let (writer, auditor) = (cluster.connect(0).await, cluster.connect(1).await);
    write_notes(&writer).await;
    auditor.batch_execute("BEGIN").await.unwrap();
    assert_eq!(total(&auditor).await.unwrap(), ROWS);
    for _ in 0..PASSES {
        add_one(&writer).await;
    }
    let copies_of_table = || store_bytes(cluster.dir()) / (ROWS as u64 * ROW_BYTES as u64);
    let until = async |what, holds: fn(u64) -> bool| {
        eventually(what, || holds(copies_of_table()).then_some(())).await;
    };
    until("all is flushed", |copies| copies >= 3 * PASSES).await;
    assert_eq!(total(&auditor).await.unwrap(), ROWS);

    cluster.signal("coordinator-2", Signal::STOP).unwrap();
    until("old versions are gone", |copies| copies < 3 * 2).await;
    cluster.signal("coordinator-2", Signal::CONT).unwrap();
    let error = total(&auditor).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::SNAPSHOT_TOO_OLD));

    assert_eq!(total(&writer).await.unwrap(), (1 + PASSES as i64) * ROWS);
    writer.batch_execute("DROP TABLE notes").await.unwrap();
    until("the table is gone", |copies| copies == 0).await;
}
