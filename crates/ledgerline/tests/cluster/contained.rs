//! Clients who take all that they can of a coordinator, and a bystander who needs little.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use futures_util::future::join_all;
use tokio_postgres::{Client, Error};

use crate::fixture::{BINARY, TestCluster};
use crate::login;

pub const COORDINATOR: &str = "coordinator-1";
pub const MEMORY_MIB: usize = 384;
/// Only so that a broken server fails its test instead of hanging it.
const TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster with a table, and a client of its first coordinator.
async fn start(defaults: &[(&str, &str)]) -> (TestCluster, Client) {
    let cluster = TestCluster::start_insecure(defaults).await;
    let client = cluster.connect(0).await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)";
    client.batch_execute(table).await.unwrap();
    (cluster, client)
}

pub async fn start_small() -> (TestCluster, Client) {
    start(&[("LEDGERLINE_MEMORY", &format!("{MEMORY_MIB}MiB"))]).await
}

/// A newcomer prepares, writes and reads.
pub async fn assert_serves_a_bystander(cluster: &TestCluster) {
    let bystander = cluster.connect(0).await;
    let update = "UPDATE t SET n = n + 1 WHERE id = $1";
    assert_eq!(bystander.execute(update, &[&2]).await.unwrap(), 1);
    let read = "SELECT repeat('x', 10000) FROM t";
    assert_eq!(bystander.query(read, &[]).await.unwrap().len(), 2);
}

fn assert_kept_within_memory(cluster: &TestCluster) {
    assert_took_at_most(cluster, COORDINATOR, MEMORY_MIB);
}

pub fn assert_took_at_most(cluster: &TestCluster, node: &str, most_mib: usize) {
    let pid = cluster.pid(node).unwrap();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    let peak_kib: usize = peak
        .unwrap()
        .trim_matches([' ', '\t', 'k', 'B'])
        .parse()
        .unwrap();
    assert!(
        peak_kib >> 10 <= most_mib,
        "{node} took {} MiB",
        peak_kib >> 10
    );
}

pub fn state(error: &Error) -> &str {
    error.code().unwrap_or_else(|| panic!("{error:?}")).code()
}

async fn try_to_connect(cluster: &TestCluster) -> Result<Client, Error> {
    let (port, is_secure) = (cluster.sql_port(0), cluster.operator().is_some());
    let mode = if is_secure { "require" } else { "disable" };
    let settings = format!("host=127.0.0.1 port={port} user=ledgerline sslmode={mode}");
    let opened = tokio::time::timeout(TIMEOUT, login::open(&settings)).await;
    Ok(opened.expect("a newcomer hangs")?.0)
}

/// Every link to them must then be made anew.
async fn restart_data_nodes(cluster: &TestCluster) {
    for name in ["data-1", "data-2", "data-3"] {
        cluster.kill(name).unwrap();
    }
    cluster.heal().await;
}

/// A bare socket that has logged in.
pub fn log_in(cluster: &TestCluster) -> TcpStream {
    let mut socket = TcpStream::connect(("127.0.0.1", cluster.sql_port(0))).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
        .write_all(b"\0\0\0\x19\0\x03\0\0user\0ledgerline\0\0")
        .unwrap();
    read_until_ready(&mut socket);
    socket
}

pub fn query(text: &[u8]) -> Vec<u8> {
    [
        b"Q",
        &(text.len() as u32 + 5).to_be_bytes()[..],
        text,
        b"\0",
    ]
    .concat()
}

pub fn read_until_ready(socket: &mut TcpStream) -> String {
    let mut replies = Vec::new();
    while !(replies.split_last()).is_some_and(|(_, rest)| rest.ends_with(b"Z\0\0\0\x05")) {
        let mut buffer = [0; 4096];
        let length = socket.read(&mut buffer).unwrap();
        assert!(length > 0, "the server hung up");
        replies.extend(&buffer[..length]);
    }
    String::from_utf8_lossy(&replies).into_owned()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thousands_waiting_for_one_row_do_not_shut_out_those_who_want_another() {
    host::process::raise_open_file_limit();
    let (cluster, holder) = start(&[("LEDGERLINE_THREADS", "3")]).await;
    let add = "UPDATE t SET n = n + 1 WHERE id = 1";
    holder
        .batch_execute(&format!("BEGIN; {add}"))
        .await
        .unwrap();
    // More than there are turns. Half run blind, on the first thread, and half on their own.
    let ways = [add.to_owned(), format!("BEGIN; {add}; SELECT 1; COMMIT")];
    let mut waiters: Vec<_> = (0..2200).map(|_| log_in(&cluster)).collect();
    for (place, waiter) in waiters.iter_mut().enumerate() {
        waiter
            .write_all(&query(ways[place / 2 % 2].as_bytes()))
            .unwrap();
    }
    // A transaction that is given no turn is refused after five seconds, and so would these be.
    for _ in 0..10 {
        assert_serves_a_bystander(&cluster).await;
    }
    holder.batch_execute("COMMIT").await.unwrap();
    let answers: Vec<_> = waiters.iter_mut().map(read_until_ready).collect();
    assert!(!answers.iter().any(|it| it.contains("overloaded")));
    let added = answers.iter().filter(|it| !it.contains("ERROR")).count();
    let total = holder.query_one("SELECT n FROM t WHERE id = 1", &[]).await;
    assert_eq!(total.unwrap().get::<_, i32>(0), added as i32 + 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn half_sent_messages_stay_within_memory_and_are_refused_without_ending_their_sessions() {
    let (cluster, _) = start_small().await;
    let message = query(format!("SELECT 7 -- {}", "x".repeat(12 << 20)).as_bytes());
    let (most, last) = message.split_at(message.len() - 1);
    let mut hogs: Vec<_> = (0..60).map(|_| log_in(&cluster)).collect();
    hogs.iter_mut().for_each(|hog| hog.write_all(most).unwrap());
    assert_serves_a_bystander(&cluster).await;

    let mut refused = 0;
    for hog in hogs.iter_mut().rev() {
        hog.write_all(last).unwrap();
        refused += usize::from(read_until_ready(hog).contains("53200"));
        hog.write_all(&query(b"SELECT 'alive'")).unwrap();
        assert!(read_until_ready(hog).contains("alive"));
    }
    assert!((1..hogs.len()).contains(&refused), "{refused} were refused");
    assert_kept_within_memory(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn long_statements_take_turns_at_being_parsed_and_one_that_cannot_fit_is_refused() {
    let (cluster, client) = start_small().await;
    let sum = |terms| {
        format!(
            "SELECT ARRAY[{}] FROM t WHERE false",
            vec!["n + n"; terms].join(",")
        )
    };
    let refusal = client.batch_execute(&sum(400_000)).await.unwrap_err();
    assert_eq!(state(&refusal), "53200");
    let (clients, long) = (
        join_all((0..4).map(|_| cluster.connect(0))).await,
        sum(9000),
    );
    for outcome in join_all(clients.iter().map(|it| it.batch_execute(&long))).await {
        outcome.unwrap();
    }
    assert_kept_within_memory(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn what_sessions_keep_stays_within_memory_and_is_given_back_when_they_end() {
    let (cluster, client) = start_small().await;
    let text = "x".repeat(900_000);
    let ways: [&dyn Fn(usize) -> String; 3] = [
        &|number| format!("PREPARE p{number} AS SELECT '{text}'"),
        &|number| {
            format!(
                "SELECT FROM set_config('a.b', repeat('x', 900000) || {number}, false); SAVEPOINT s"
            )
        },
        &|number| {
            format!(
                "PREPARE p{number} AS SELECT ARRAY[{number}{}] FROM t",
                ",n".repeat(2000)
            )
        },
    ];
    for way in ways {
        let (mut hogs, mut is_refused) = (Vec::new(), false);
        while !is_refused {
            assert!(hogs.len() < 20, "nothing was refused");
            let hog = cluster.connect(0).await;
            hog.batch_execute("BEGIN").await.unwrap();
            for number in 0..50 {
                if let Err(error) = hog.batch_execute(&way(hogs.len() * 50 + number)).await {
                    assert_eq!(state(&error), "53200");
                    is_refused = true;
                    break;
                }
            }
            hogs.push(hog);
        }
        assert_serves_a_bystander(&cluster).await;
        assert_kept_within_memory(&cluster);
        drop(hogs);
        let large = format!("SELECT length('{}')", text.repeat(10));
        while client.batch_execute(&large).await.is_err() {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replies_that_nobody_reads_stay_within_memory() {
    let (cluster, _) = start_small().await;
    let endless = query(b"SELECT repeat('x', 4000000) || g FROM generate_series(1, 1000) g");
    let mut hogs = Vec::new();
    for _ in 0..100 {
        let mut hog = log_in(&cluster);
        hog.write_all(&endless).unwrap();
        hog.read_exact(&mut [0]).unwrap();
        hogs.push(hog);
    }
    assert_serves_a_bystander(&cluster).await;
    // They hold half of it at most. Any more would be what their threads have freed.
    assert_took_at_most(&cluster, COORDINATOR, MEMORY_MIB / 4 * 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_coordinator_with_few_descriptors_takes_few_sessions_and_keeps_room_for_its_links() {
    let cluster = TestCluster::start().await;
    let frugal = cluster.dir().join("frugal");
    fs::write(
        &frugal,
        format!("#!/bin/sh\nulimit -n 200\nexec {BINARY} \"$@\"\n"),
    )
    .unwrap();
    fs::set_permissions(&frugal, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.kill(COORDINATOR).unwrap();
    local::Cluster::open(&frugal, cluster.dir())
        .unwrap()
        .start()
        .unwrap();

    let mut sessions = Vec::new();
    let refusal = loop {
        match try_to_connect(&cluster).await {
            Ok(session) => sessions.push(session),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(state(&refusal), "53300");
    assert!(sessions.len() > 50);
    restart_data_nodes(&cluster).await;
    sessions[0]
        .batch_execute("CREATE TABLE t AS SELECT generate_series(1, 99)")
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn callers_who_say_nothing_cannot_take_the_last_descriptors_or_leave_a_newcomer_hanging() {
    let (cluster, client) = start(&[]).await;
    let limit = |descriptors: usize| {
        let pid = cluster.pid(COORDINATOR).unwrap().to_string();
        let words = ["--pid", &pid, &format!("--nofile={descriptors}:")];
        assert!(
            Command::new("prlimit")
                .args(words)
                .status()
                .unwrap()
                .success()
        );
    };
    limit(300);
    let dial = |_| TcpStream::connect(("127.0.0.1", cluster.sql_port(0))).unwrap();
    let silent: Vec<_> = (0..400).map(dial).collect();
    assert_eq!(state(&try_to_connect(&cluster).await.unwrap_err()), "53300");
    restart_data_nodes(&cluster).await;
    client.batch_execute("UPDATE t SET n = 1").await.unwrap();

    // Now none at all is free.
    limit(100);
    let more: Vec<_> = (0..100).map(dial).collect();
    for _ in 0..3 {
        assert_eq!(state(&try_to_connect(&cluster).await.unwrap_err()), "53300");
    }
    drop((silent, more));
    limit(300);
    while try_to_connect(&cluster).await.is_err() {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_rollback_of_wide_rows_and_a_commit_with_locks_on_long_keys_stop_no_node() {
    let (cluster, client) = start(&[]).await;
    let pids = || ["data-1", "data-2", "data-3"].map(|name| cluster.pid(name));
    let before = pids();
    let statements = [
        "CREATE TABLE wide (id int PRIMARY KEY, body text)",
        "BEGIN; INSERT INTO wide SELECT g, repeat('a', 110000) FROM generate_series(1, 840) g",
        "SAVEPOINT s; UPDATE wide SET body = repeat('b', 110000); ROLLBACK TO s; COMMIT",
        "CREATE TABLE urls (tenant int, url text, PRIMARY KEY (tenant, url))",
        "INSERT INTO urls SELECT 1, rpad(g::text, 1000, 'x') FROM generate_series(1, 55000) g",
        "BEGIN; SELECT count(*) FROM (SELECT FROM urls WHERE tenant = 1 FOR UPDATE) locked",
        "INSERT INTO urls VALUES (1, 'new'); COMMIT",
    ];
    for statement in statements {
        client.batch_execute(statement).await.unwrap();
    }
    let restored = "SELECT count(*) FROM wide WHERE left(body, 1) = 'a'";
    assert_eq!(
        client
            .query_one(restored, &[])
            .await
            .unwrap()
            .get::<_, i64>(0),
        840
    );
    assert_eq!(pids(), before);
}
