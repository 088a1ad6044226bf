//! Mistakes and garbage: a clear error, no panic, and nothing lost.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Output;

use tempfile::TempDir;

use crate::fixture::{TestCluster, ledgerline};

#[track_caller]
pub fn assert_refused(output: Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{said}");
    assert!(said.contains("error: ") && said.contains(words), "{said}");
    for alarm in ["panic", "backtrace", "internal error"] {
        assert!(!said.contains(alarm), "{said}");
    }
}

async fn deposit(cluster: &TestCluster) {
    let statements = "CREATE TABLE safe (id int PRIMARY KEY); INSERT INTO safe VALUES (1), (2)";
    let client = cluster.connect(0).await;
    client.batch_execute(statements).await.unwrap();
}

async fn assert_nothing_lost(cluster: &TestCluster) {
    let client = cluster.connect(0).await;
    assert_eq!(
        client
            .query("SELECT id FROM safe", &[])
            .await
            .unwrap()
            .len(),
        2
    );
}

#[test]
fn wrong_flags_are_refused_before_anything_is_created() {
    let parent = TempDir::new().unwrap();
    let dir = parent.path().join("new");
    for (words, complaint) in [
        ("start --role king --join a:1", "possible values"),
        ("start --role data", "--join"),
        ("start --role data --join nowhere", "HOST:PORT"),
        ("start --role data --join a:1 --memory 3", "at least"),
        (
            "start --role data --join a:1 --listen 0.0.0.0:1",
            "--advertise",
        ),
        (
            "start --role data --join a:1 --sql-listen a:2",
            "coordinator",
        ),
        (
            "start --role oracle --advertise a:1 --join a:1",
            "all three",
        ),
        ("local start --data-nodes 2", "3 to 256"),
        ("local start --coordinators 0", "1 to 64"),
        ("local start --coordinators 2 --port 65535", "65535"),
        ("local start --colour", "unexpected argument"),
        ("local status", "no local cluster"),
    ] {
        let output = ledgerline(&format!("{words} --dir {}", dir.display()));
        assert_refused(output, complaint);
        assert!(!dir.exists());
    }
}

#[test]
fn a_port_in_use_is_named() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, folder) = (taken.local_addr().unwrap(), TempDir::new().unwrap());
    for words in [
        format!("local start --port {}", address.port()),
        format!("start --role data --join a:1 --listen {address}"),
        format!("start --role coordinator --join a:1 --sql-listen {address}"),
    ] {
        let output = ledgerline(&format!("{words} --dir {}", folder.path().display()));
        assert_refused(
            output,
            &format!("{}: Address already in use", address.port()),
        );
    }
}

#[test]
fn a_folder_of_other_files_is_left_alone() {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("thesis.tex"), "").unwrap();
    for words in ["local start", "start --role data --join a:1"] {
        let output = ledgerline(&format!("{words} --dir {}", folder.path().display()));
        assert_refused(output, "is not empty");
    }
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn a_command_that_reaches_no_oracle_says_so() {
    let status = ledgerline("status --insecure --join 127.0.0.1:1");
    assert_refused(status, "no oracle answers");
}

#[tokio::test]
async fn a_start_that_fails_tells_the_nodes_own_error_and_leaves_nothing_running() {
    let cluster = TestCluster::plan(3).await;
    let port = cluster.node("data-2").unwrap().port;
    let squatter = TcpListener::bind(("127.0.0.1", port)).unwrap();
    assert_refused(
        cluster.command("local start"),
        "data-2 stopped: cannot listen",
    );
    assert!(
        cluster
            .nodes()
            .iter()
            .all(|it| cluster.pid(&it.name).is_none())
    );
    drop(squatter);
    assert!(cluster.command("local start").status.success());
}

#[tokio::test]
async fn a_running_cluster_is_unharmed_by_mistaken_commands() {
    let cluster = TestCluster::start().await;
    deposit(&cluster).await;
    let (dir, pid) = (cluster.dir().join("data-1"), cluster.pid("data-1").unwrap());
    let second = format!("start --role data --join a:1 --dir {}", dir.display());
    assert_refused(ledgerline(&second), &format!("in use by pid {pid}"));
    assert_refused(cluster.command("local restart data-9"), "data-1, data-2");
    assert_refused(
        cluster.command("local start --data-nodes 5"),
        "--data-nodes 3",
    );
    assert_refused(cluster.command("vouch data-9"), "no node named");
    assert_nothing_lost(&cluster).await;
}

#[tokio::test]
async fn a_folder_of_another_cluster_is_refused() {
    let elsewhere = TempDir::new().unwrap();
    let names = ["data-1", "oracle-2"];
    let other = TestCluster::start().await;
    other.stop().unwrap();
    for name in names {
        fs::rename(other.dir().join(name), elsewhere.path().join(name)).unwrap();
    }
    drop(other);

    let cluster = TestCluster::start().await;
    deposit(&cluster).await;
    for name in names {
        let (dir, aside) = (cluster.dir().join(name), elsewhere.path().join("aside"));
        cluster.kill(name).unwrap();
        fs::rename(&dir, &aside).unwrap();
        fs::rename(elsewhere.path().join(name), &dir).unwrap();
        assert_refused(cluster.command(&format!("local restart {name}")), "cluster");
        fs::remove_dir_all(&dir).unwrap();
        fs::rename(&aside, &dir).unwrap();
        cluster.heal().await;
    }
    assert_nothing_lost(&cluster).await;
}

#[tokio::test]
async fn garbage_on_any_port_ends_only_its_own_connection() {
    let cluster = TestCluster::start().await;
    deposit(&cluster).await;
    let noise: Vec<u8> = (0..5000_u32).map(|at| (at * at / 7) as u8).collect();
    for port in cluster.nodes().iter().flat_map(|node| node.ports()) {
        for garbage in [
            &b"GET / HTTP/1.1\r\n\r\n"[..],
            &[0; 64],
            &[0xff; 64],
            &noise,
        ] {
            let mut stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
            // The node may hang up at any point, and must have by the end.
            drop(stream.write_all(garbage));
            drop(stream.shutdown(Shutdown::Write));
            drop(stream.read_to_end(&mut Vec::new()));
        }
    }
    assert!(
        cluster
            .nodes()
            .iter()
            .all(|it| cluster.pid(&it.name).is_some())
    );
    assert_nothing_lost(&cluster).await;
}
