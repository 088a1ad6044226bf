//! `ledgerline local run`, as a container or an application's CI uses it.

use std::fs;
use std::net::TcpStream;

use tempfile::TempDir;

use crate::commands::printed;
use crate::demo::Running;
use crate::fixture::{BINARY, ledgerline};

/// The SQL port and the folder of a cluster that has said that it serves.
pub fn await_serving(run: &mut Running) -> (u16, String) {
    let line = run.expect_line("serving SQL on 127.0.0.1:");
    let port = line.split([':', ',', ' ']).find_map(|it| it.parse().ok());
    let line = run.expect_line("ledgerline status --dir ");
    (port.unwrap(), line.rsplit(' ').next().unwrap().to_owned())
}

fn psql(dir: &str, sql: &str) -> String {
    psql_with(dir, "", sql)
}

pub fn psql_at(dir: &str, port: u16, sql: &str) -> String {
    psql_with(dir, &format!("-p {port}"), sql)
}

fn psql_with(dir: &str, options: &str, sql: &str) -> String {
    let script = r#"eval "$("$0" local env --dir "$1")" && psql $3 -XAtqc "$2""#;
    let mut shell = std::process::Command::new("sh");
    let shell = shell.args(["-c", script, BINARY, dir, sql, options]);
    printed(shell.output().unwrap())
}

#[tokio::test]
async fn sigterm_leaves_nothing_behind_not_even_a_node_that_was_added() {
    let mut run = Running::start("local run --port 0").await;
    let (port, dir) = await_serving(&mut run);
    assert_eq!(psql(&dir, "SELECT 1"), "1\n");
    assert!(TcpStream::connect(("127.0.0.2", port)).is_err());
    printed(ledgerline(&format!("local add --role data --dir {dir}")));
    run.signal("TERM");
    run.expect_clean_end();
}

#[tokio::test]
async fn sigterm_while_it_starts_leaves_nothing_behind() {
    let mut run = Running::start("local run --port 0").await;
    run.expect_line("starting");
    run.signal("TERM");
    run.expect_clean_end();
}

#[tokio::test]
async fn a_folder_that_is_named_keeps_its_rows_for_the_next_run() {
    // This holds the ports between the two runs.
    let planned = crate::fixture::TestCluster::plan(3).await;
    let words = format!("local run --dir {}", planned.dir().display());
    for (sql, answer) in [
        ("CREATE TABLE t (id int); INSERT INTO t VALUES (7)", ""),
        ("SELECT id FROM t", "7\n"),
    ] {
        let mut run = Running::start_in(None, &words);
        assert_eq!(psql(&await_serving(&mut run).1, sql), answer);
        run.signal("TERM");
        run.expect_clean_end();
        let mut nodes = planned.nodes().iter();
        assert!(nodes.all(|node| planned.pid(&node.name).is_none()));
    }
}

#[tokio::test]
async fn a_public_cluster_opens_only_its_sql_port_and_fails_once_its_nodes_are_gone() {
    let folder = TempDir::new().unwrap();
    let words = format!(
        "local run --port 0 --public --dir {}",
        folder.path().display()
    );
    let mut run = Running::start(&words).await;
    let (port, dir) = await_serving(&mut run);
    TcpStream::connect(("127.0.0.2", port)).unwrap();
    for node in local::Cluster::open(BINARY.as_ref(), folder.path())
        .unwrap()
        .nodes()
    {
        assert!(TcpStream::connect(("127.0.0.2", node.port)).is_err());
    }
    printed(ledgerline(&format!("local stop --dir {dir}")));
    run.expect_line("has ended");
    assert_eq!(run.wait().code(), Some(1));
    assert_ne!(fs::read_dir(dir).unwrap().count(), 0);
}
