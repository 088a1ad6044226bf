//! Statements that would take far more memory than a node has, in ways that their text does not show.

use std::fs;
use std::io::Write;

use futures_util::future::{join, join_all};
use tokio_postgres::Client;

use crate::contained::{
    COORDINATOR, MEMORY_MIB, assert_serves_a_bystander, assert_took_at_most, log_in, query,
    read_until_ready, start_small, state,
};
use crate::fixture::TestCluster;

fn list(text: &str, count: usize) -> String {
    vec![text; count].join(", ")
}

#[tokio::test]
async fn what_nobody_counts_fails_its_statement_before_it_fills_the_coordinator() {
    let (cluster, client) = start_small().await;
    let setup =
        "CREATE TABLE k (a text, b int, PRIMARY KEY (a, b)); SET client_min_messages = error";
    client.batch_execute(setup).await.unwrap();
    let numbers = Vec::from_iter((0..300).map(|it| it.to_string())).join(", ");
    for statement in [
        format!("SELECT * FROM k WHERE a = repeat('x', 4000000) AND b IN ({numbers})"),
        "SELECT count(pg_advisory_unlock(g)) FROM generate_series(1, 15000000) g".to_owned(),
        "SELECT to_char(now(), '\"' || repeat('x', 15000000)) IS NULL".to_owned(),
        format!(
            "SELECT {} FROM (SELECT array_fill(1e-16383, ARRAY[1000]) AS a OFFSET 0) s",
            list("a", 70)
        ),
    ] {
        let error = client.batch_execute(&statement).await.unwrap_err();
        assert_eq!(state(&error), "53200", "{statement:.60}");
        assert_took_at_most(&cluster, COORDINATOR, 2 * MEMORY_MIB);
        assert_serves_a_bystander(&cluster).await;
    }
}

#[tokio::test]
async fn the_rows_that_a_blind_update_returns_stay_within_memory() {
    let (cluster, client) = start_small().await;
    let setup = "CREATE TABLE tiny (id int PRIMARY KEY, n int, a numeric[]); \
                 INSERT INTO tiny VALUES (1, 0, '{}'), (2, 0, array_fill(1e-16383, ARRAY[4000]))";
    client.batch_execute(setup).await.unwrap();
    // Some 4 GB of text, from a row of 20 KB.
    let update = |id| {
        format!(
            "UPDATE tiny SET n = n + 1 WHERE id = {id} RETURNING {}",
            list("a", 60)
        )
    };
    client.batch_execute(&update(1)).await.unwrap();
    client.batch_execute(&update(2)).await.unwrap_err();
    assert_took_at_most(&cluster, COORDINATOR, 2 * MEMORY_MIB);
    assert_serves_a_bystander(&cluster).await;
}

#[tokio::test]
async fn what_can_be_done_a_little_at_a_time_stays_within_memory() {
    let (cluster, client) = start_small().await;
    let subquery = "WITH w AS (SELECT repeat('x', 50000) || g AS x) SELECT min(x) || (SELECT max(x) FROM w) > '' FROM w";
    let series = list("generate_series(1e131000, 1e131000 + 3000)", 4);
    for statement in [
        "CREATE TABLE wide (id int PRIMARY KEY, n int, body text)",
        "INSERT INTO wide SELECT g, g, repeat('x', 100000) FROM generate_series(1, 2200) g",
        "CREATE INDEX ON wide (n)",
        &format!("SELECT count(*) FROM generate_series(1, 10000) g WHERE ({subquery})"),
        &format!("SELECT count(*) FROM ROWS FROM ({series})"),
    ] {
        client.batch_execute(statement).await.expect(statement);
        assert_took_at_most(&cluster, COORDINATOR, MEMORY_MIB);
    }
}

#[tokio::test]
async fn text_with_too_many_pieces_is_refused_before_they_are_listed() {
    let (cluster, client) = start_small().await;
    let split = "SELECT string_to_array(repeat('x', 16000000), NULL)";
    let error = client.batch_execute(split).await.unwrap_err();
    assert_eq!(state(&error), "54000");
    assert_took_at_most(&cluster, COORDINATOR, MEMORY_MIB / 2);
}

#[tokio::test]
async fn the_huge_plans_of_short_statements_are_not_all_kept() {
    let (cluster, client) = start_small().await;
    let nest = "(".repeat(16) + "(g > 0)" + &" BETWEEN false AND true)".repeat(16);
    for number in 0..30 {
        let statement = format!("SELECT {nest} AS x{number} FROM generate_series(1, 0) g");
        client.batch_execute(&statement).await.unwrap();
    }
    assert_took_at_most(&cluster, COORDINATOR, MEMORY_MIB);
}

#[tokio::test]
async fn the_deferred_checks_of_small_statements_are_counted_together() {
    let (cluster, client) = start_small().await;
    let keys = "REFERENCES p DEFERRABLE INITIALLY DEFERRED ".repeat(14);
    let setup = format!("CREATE TABLE p (k text PRIMARY KEY); CREATE TABLE c (k text {keys})");
    client.batch_execute(&setup).await.unwrap();
    // Each puts off 58 KB, half of it in keys. All together put off 350 MB, and no session over 45.
    let inserts = "INSERT INTO c VALUES (repeat('k', 2000));".repeat(750);
    let script = format!("BEGIN; {inserts}");
    let sessions = join_all((0..8).map(|_| cluster.connect(0))).await;
    let outcomes = join_all(sessions.iter().map(|it| it.batch_execute(&script))).await;
    let mut errors = outcomes.iter().filter_map(|it| it.as_ref().err());
    assert!(errors.any(|error| state(error) == "53200"), "{outcomes:?}");
    assert_serves_a_bystander(&cluster).await;
}

#[tokio::test]
async fn the_definitions_that_a_transaction_has_replaced_but_keeps_are_counted() {
    let (cluster, client) = start_small().await;
    let columns = Vec::from_iter((0..1500).map(|it| format!("c{it} int"))).join(", ");
    let create = format!("CREATE TABLE broad ({columns})");
    client.batch_execute(&create).await.unwrap();
    let round = "ALTER TABLE broad ALTER c0 SET DEFAULT 1; UPDATE t SET n = 1 WHERE id = 1; \
                 ALTER TABLE broad ALTER c0 DROP DEFAULT; UPDATE t SET n = 0 WHERE id = 1;";
    let script = format!("BEGIN; {}", round.repeat(600));
    let error = client.batch_execute(&script).await.unwrap_err();
    assert_eq!(state(&error), "53200");
    assert_serves_a_bystander(&cluster).await;
    let migration = format!("ROLLBACK; BEGIN; {} COMMIT", round.repeat(10));
    client.batch_execute(&migration).await.unwrap();
}

/// All these versions of the broad tables would fill the coordinator.
const VERSIONS: usize = 130;

/// Makes some broad tables, and returns statements that make a new version of each.
async fn make_broad(client: &Client) -> impl Fn(usize) -> String {
    let columns = Vec::from_iter((0..1500).map(|it| format!("c{it} int"))).join(", ");
    let tables = || (0..10).map(|it| format!("TABLE broad{it}"));
    let create = String::from_iter(tables().map(|it| format!("CREATE {it} ({columns});")));
    client.batch_execute(&create).await.unwrap();
    move |round| {
        let alter = |table| format!("ALTER {table} ALTER c0 SET DEFAULT {round};");
        tables().map(alter).collect()
    }
}

#[tokio::test]
async fn an_open_transaction_keeps_no_catalog_for_what_it_has_read_or_written() {
    let (cluster, client) = start_small().await;
    let (alter, open) = (make_broad(&client).await, cluster.connect(0).await);
    let begin = "BEGIN ISOLATION LEVEL READ COMMITTED";
    open.batch_execute(begin).await.unwrap();
    for round in 0..VERSIONS {
        let change = format!("{} CREATE TABLE n{round} (k int)", alter(round));
        client.batch_execute(&change).await.unwrap();
        let uses = format!("SELECT * FROM n{round}; DELETE FROM n{round}");
        open.batch_execute(&uses).await.unwrap();
    }
    assert_took_at_most(&cluster, COORDINATOR, MEMORY_MIB);
    assert_serves_a_bystander(&cluster).await;
    open.batch_execute("COMMIT").await.unwrap();
}

#[tokio::test]
async fn cursors_are_charged_for_the_definitions_that_they_do_not_share() {
    let (cluster, client) = start_small().await;
    let alter = make_broad(&client).await;
    let declare = |round| format!("DECLARE c{round} CURSOR FOR SELECT 1;");
    let run = async |step: &dyn Fn(usize) -> String| {
        let steps = String::from_iter((0..VERSIONS).map(step));
        let script = format!("BEGIN; DECLARE outermost CURSOR FOR SELECT 1; {steps}");
        let outcome = client.batch_execute(&script).await;
        client.batch_execute("ROLLBACK").await.unwrap();
        outcome
    };
    let error = run(&|it| alter(it) + &declare(it)).await.unwrap_err();
    assert_eq!(state(&error), "53200");
    assert_took_at_most(&cluster, COORDINATOR, MEMORY_MIB);
    assert_serves_a_bystander(&cluster).await;
    run(&declare).await.unwrap();
    let closed = |it| format!("{} {} CLOSE c{it};", alter(it), declare(it));
    run(&closed).await.unwrap();
}

const WIDE_ROW: &str = "CREATE TABLE wide (id int PRIMARY KEY, body text); \
                        INSERT INTO wide VALUES (1, repeat('x', 10000000))";
/// Its answer carries the whole row.
const SHARE_WIDE_ROW: &str = "BEGIN; SELECT id FROM wide WHERE id = 1 FOR SHARE";
/// Their answers together would take a data node past twice its memory.
const LOCKERS: usize = 90;

async fn assert_data_nodes_coped(cluster: &TestCluster) {
    assert_serves_a_bystander(cluster).await;
    for node in ["data-1", "data-2", "data-3"] {
        assert_took_at_most(cluster, node, 2 * MEMORY_MIB);
    }
}

#[tokio::test]
async fn a_data_node_drops_each_answer_with_a_wide_row_once_it_has_arrived() {
    let (cluster, client) = start_small().await;
    client.batch_execute(WIDE_ROW).await.unwrap();
    let lockers = join_all((0..LOCKERS).map(|_| cluster.connect(0))).await;
    // Acknowledgements ride on keep-alives, which a fast machine would outrun.
    let paced = format!("{SHARE_WIDE_ROW}; SELECT pg_sleep(0.05)");
    for locker in &lockers {
        locker.batch_execute(&paced).await.unwrap();
    }
    assert_data_nodes_coped(&cluster).await;
}

#[tokio::test]
async fn a_data_node_keeps_only_so_many_answers_with_a_wide_row() {
    let (cluster, client) = start_small().await;
    client.batch_execute(WIDE_ROW).await.unwrap();
    let hold = "BEGIN; SELECT id FROM wide WHERE id = 1 FOR UPDATE";
    client.batch_execute(hold).await.unwrap();
    let lockers = join_all((0..LOCKERS).map(|_| cluster.connect(0))).await;
    let locking = join_all(lockers.iter().map(|it| it.batch_execute(SHARE_WIDE_ROW)));
    // All are then answered at once, before any answer can be acknowledged.
    let watcher = cluster.connect(0).await;
    let release = async {
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        while watcher.query_one(waiting, &[]).await?.get::<_, i64>(0) < LOCKERS as i64 {}
        client.batch_execute("ROLLBACK").await
    };
    let (outcomes, released) = join(locking, release).await;
    released.unwrap();
    let errors = Vec::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err()));
    assert!(!errors.is_empty());
    assert!(errors.iter().all(|it| state(it) == "53200"), "{errors:?}");
    assert_data_nodes_coped(&cluster).await;
}

#[tokio::test]
async fn a_crowd_that_scans_wide_rows_stays_within_the_data_nodes_memory() {
    let (cluster, client) = start_small().await;
    let setup = "CREATE TABLE wide (id int PRIMARY KEY, body text); \
                 INSERT INTO wide VALUES (1, repeat('x', 10000000))";
    client.batch_execute(setup).await.unwrap();
    let readers = join_all((0..150).map(|_| cluster.connect(0))).await;
    let scan = "SELECT count(body || random()) FROM wide";
    let _any_may_fail = join_all(readers.iter().map(|it| it.batch_execute(scan))).await;
    assert_serves_a_bystander(&cluster).await;
    for node in ["data-1", "data-2", "data-3"] {
        assert_took_at_most(&cluster, node, 2 * MEMORY_MIB);
    }
}

#[tokio::test]
async fn a_client_that_dies_behind_a_long_pipeline_loses_its_locks() {
    let (cluster, rival) = start_small().await;
    let mut socket = log_in(&cluster);
    let update = "UPDATE t SET n = 1 WHERE id = 1";
    socket
        .write_all(&query(format!("BEGIN; {update}").as_bytes()))
        .unwrap();
    read_until_ready(&mut socket);
    let pipeline = [
        query(b"SELECT 1"),
        query(b"SELECT pg_sleep(3600)"),
        query(b"SELECT 1").repeat(25_000),
    ];
    socket.write_all(&pipeline.concat()).unwrap();
    // With an answer left unread, closing resets the connection.
    socket.peek(&mut [0]).unwrap();
    // Meanwhile the coordinator reads as far ahead as it will.
    for _ in 0..50 {
        rival.batch_execute("SELECT count(*) FROM t").await.unwrap();
    }
    drop(socket);
    let update = format!("SET lock_timeout = '60s'; {update}");
    rival.batch_execute(&update).await.unwrap();
}

#[tokio::test]
async fn the_advisory_locks_of_sessions_take_little_at_the_data_nodes() {
    let (cluster, _client) = start_small().await;
    let resident_mib = || {
        let of = |node| {
            let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(node)?)).ok()?;
            let line = status.lines().find(|it| it.starts_with("RssAnon:"))?;
            line.split_whitespace().nth(1)?.parse::<usize>().ok()
        };
        let each = ["data-1", "data-2", "data-3"].map(|node| of(node).unwrap());
        each.iter().sum::<usize>() >> 10
    };
    let sessions = join_all((0..2).map(|_| cluster.connect(0))).await;
    let before_mib = resident_mib();
    let lock = "SELECT count(pg_advisory_lock_shared(g)) FROM generate_series(1, 4096) g";
    // On a busy machine an election may end a session, which only leaves less to hold.
    let _any_may_fail = join_all(sessions.iter().map(|it| it.batch_execute(lock))).await;
    let growth_mib = resident_mib().saturating_sub(before_mib);
    assert!(growth_mib < 100, "they took {growth_mib} MiB");
}

/// JDBC's `autosave` sets one name before each statement, and goes back to it after any error.
#[tokio::test]
async fn a_savepoint_that_is_refused_is_not_taken_for_an_older_one_of_its_name() {
    let (_cluster, client) = start_small().await;
    let refusal = async |text| state(&client.batch_execute(text).await.expect_err(text)).to_owned();
    for is_recovered in [false, true] {
        let begin = "BEGIN; UPDATE t SET n = 1; SAVEPOINT outermost";
        client.batch_execute(begin).await.unwrap();
        for number in 0.. {
            let set =
                format!("SELECT FROM set_config('a.b', repeat('x', 500000) || {number}, true)");
            client.batch_execute(&set).await.unwrap();
            if let Err(error) = client.batch_execute("SAVEPOINT s").await {
                assert_eq!(state(&error), "53200");
                break;
            }
        }
        assert_eq!(refusal("ROLLBACK TO s").await, "53200");
        if is_recovered {
            let ending = "ROLLBACK TO outermost; SAVEPOINT s; ROLLBACK TO s; COMMIT";
            client.batch_execute(ending).await.unwrap();
        } else {
            assert_eq!(refusal("COMMIT").await, "53200");
        }
        let changed = client.query("SELECT FROM t WHERE n = 1", &[]).await;
        assert_eq!(!changed.unwrap().is_empty(), is_recovered);
    }
}

/// Any message can meet a lack of memory, even a RELEASE whose error its driver overlooks.
#[tokio::test]
async fn a_commit_fails_if_a_lack_of_memory_has_left_its_block_failed() {
    let (_cluster, client) = start_small().await;
    let greedy = "BEGIN; SELECT to_char(now(), '\"' || repeat('x', 15000000)) IS NULL";
    for (statement, expected) in [
        (greedy, "53200"),
        ("SELECT 1", "25P02"),
        ("COMMIT", "53200"),
    ] {
        let error = client.batch_execute(statement).await.expect_err(statement);
        assert_eq!(state(&error), expected);
    }
    client
        .batch_execute("BEGIN; SELECT 1 / 0")
        .await
        .unwrap_err();
    client.batch_execute("COMMIT").await.unwrap();
}
