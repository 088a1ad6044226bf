//! Disks that are nearly full.

use std::time::Duration;

use node::{ClusterStatus, Health, Spread};
use simhost::Stream;
use workload::connection::Connection;

use crate::cluster::{A_WHILE, Cluster, DATA, everyone, integers, node, tell, tell_catching};
use crate::last_copy::{add_to_every_row, count, fill};

const GROWTH: [&str; 6] = [
    "INSERT INTO t VALUES (100, 1)",
    "BEGIN; UPDATE t SET n = n + 1 WHERE id = 9; UPDATE t SET n = n - 1 WHERE id = 8; COMMIT",
    "INSERT INTO t SELECT id + 200, n FROM t ON CONFLICT DO NOTHING",
    "CREATE INDEX ON t (n)",
    "CREATE TABLE copy AS SELECT * FROM t",
    "ALTER TABLE t ALTER n TYPE text",
];

async fn leave_free(cluster: &Cluster<'_>, names: &[&str], mib: u64) {
    for name in names {
        cluster.machine(name).drive().fill_up_to(mib << 20);
    }
    cluster.sim.sleep(Duration::from_secs(2)).await;
}

async fn assert_refused(connection: &mut Connection<Stream>, sql: &str) {
    let outcome = connection.query(sql).await.map(drop);
    assert!(
        outcome
            .as_ref()
            .is_err_and(|it| it.to_string().contains("53100")),
        "{sql}: {outcome:?}"
    );
    connection.query("ROLLBACK").await.unwrap();
}

#[test]
fn a_nearly_full_cluster_refuses_new_rows_and_still_reads_deletes_and_drops() {
    tell(async |cluster| {
        cluster.found().await;
        let connection = &mut cluster.connect().await;
        let tables = "CREATE TABLE t (id int PRIMARY KEY, n int); \
                      CREATE TABLE old (id int UNIQUE REFERENCES t ON DELETE CASCADE)";
        connection.query(tables).await.unwrap();

        leave_free(cluster, &DATA[..1], 300).await;
        let status = cluster.admin().status().await.unwrap();
        assert_eq!(status.health(), Health::Degraded);
        assert!(node(&status, DATA[0]).troubles()[0].contains("nearly full"));
        let rows =
            "INSERT INTO t SELECT generate_series(1, 10), 1; INSERT INTO old VALUES (1), (2)";
        for sql in [rows, GROWTH[1], GROWTH[1], GROWTH[1]] {
            connection.query(sql).await.unwrap();
        }

        leave_free(cluster, &DATA[..2], 300).await;
        for sql in GROWTH {
            assert_refused(connection, sql).await;
        }
        connection
            .query("DELETE FROM t WHERE id = 1")
            .await
            .unwrap();
        connection
            .query("SELECT * FROM t FOR UPDATE")
            .await
            .unwrap();

        leave_free(cluster, &DATA, 50).await;
        assert_refused(connection, "DELETE FROM t").await;
        connection.query("TRUNCATE old").await.unwrap();
        connection.query("DROP TABLE old").await.unwrap();
        assert_eq!(integers(connection, "SELECT sum(n) FROM t").await, [9]);

        leave_free(cluster, &DATA, 5000).await;
        for sql in GROWTH {
            connection.query(sql).await.unwrap();
        }
    });
}

#[test]
fn a_node_whose_disk_is_taken_up_by_other_files_gives_its_copies_away() {
    tell(async |cluster| {
        cluster.found().await;
        cluster.start(&["data-4"]);
        leave_free(cluster, &DATA[..1], 300).await;
        cluster
            .status_when(|it| node(it, DATA[0]).replicas == 0)
            .await;
    });
}

#[test]
fn a_copy_whose_target_fills_goes_to_another_node() {
    tell(async |cluster| {
        for name in everyone() {
            let mut config = cluster.config(name);
            let replica = &mut config.settings.replica;
            (replica.copy_bytes_per_second, replica.snapshot_chunk_bytes) = (200_000, 20_000);
            drop(cluster.launch(name, config));
        }
        cluster.init().await.unwrap();
        cluster.healthy().await;
        let connection = &mut cluster.connect().await;
        let notes = "CREATE TABLE notes AS SELECT generate_series(1, 100) id, repeat('x', 10000)";
        connection.query(notes).await.unwrap();
        // The logs are cut meanwhile, so a copy takes a snapshot.
        cluster.sim.sleep(Duration::from_secs(120)).await;
        cluster.start(&["data-4"]);
        cluster.healthy().await;
        cluster.admin().drain(DATA[2], Spread::Keep).await.unwrap();
        let is_moving = |it: &ClusterStatus| it.shards.iter().any(|it| it.moving.is_some());
        cluster.status_when(is_moving).await;
        leave_free(cluster, &["data-4"], 10).await;
        assert!(is_moving(&cluster.settled().await));

        cluster.start(&["data-5"]);
        cluster.settled().await;
        let status = cluster.status_when(|it| !is_moving(it)).await;
        assert_eq!(node(&status, DATA[2]).replicas, 0);
        assert!(node(&status, "data-5").replicas > 0);
        cluster.settled().await;
        connection
            .query("INSERT INTO notes VALUES (0)")
            .await
            .unwrap();
    });
}

#[test]
fn a_node_whose_disk_alone_is_full_takes_no_rows_and_catches_up_once_there_is_room() {
    tell_catching(&["follow-until-the-disk-is-full"], async |cluster| {
        fill(cluster).await;
        let full = cluster
            .launch(DATA[0], cluster.config(DATA[0]))
            .await
            .unwrap();
        let applied = || Vec::from_iter(full.replica_statuses().iter().map(|it| it.applied));
        cluster.settled().await;
        leave_free(cluster, &DATA[..1], 10).await;
        assert_eq!(node(&cluster.settled().await, DATA[0]).leaders, 0);
        let before = applied();
        add_to_every_row(cluster).await;
        cluster.settled().await;
        assert_eq!(applied(), before);
        assert!(
            cluster
                .admin()
                .may_stop(DATA[1], Duration::ZERO)
                .await
                .is_err()
        );

        leave_free(cluster, &DATA[..1], 5000).await;
        cluster.admin().may_stop(DATA[1], A_WHILE).await.unwrap();
        cluster.crash(&DATA[1..2]);
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 60]);
    });
}

#[test]
fn it_takes_part_again_if_another_node_dies() {
    tell(async |cluster| {
        fill(cluster).await;
        leave_free(cluster, &DATA[..1], 10).await;
        add_to_every_row(cluster).await;
        cluster.crash(&DATA[1..2]);
        cluster.settled().await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn but_it_takes_no_backlog_that_would_fill_its_disk() {
    tell_catching(&["catch-up-until-the-disk-is-full"], async |cluster| {
        fill(cluster).await;
        let config = cluster.config(DATA[0]);
        let full = cluster.launch(DATA[0], config).await.unwrap();
        let applied = || Vec::from_iter(full.replica_statuses().iter().map(|it| it.applied));
        cluster.settled().await;
        leave_free(cluster, &DATA[..1], 10).await;
        cluster.settled().await;
        let before = applied();
        let notes = "CREATE TABLE notes AS SELECT generate_series(1, 2400) id, repeat('x', 10000)";
        cluster.connect().await.query(notes).await.unwrap();
        assert_eq!(applied(), before);

        cluster.crash(&DATA[1..2]);
        cluster.sim.sleep(Duration::from_secs(20)).await;
        assert_eq!(applied(), before);

        cluster.start(&DATA[1..2]);
        cluster.sim.sleep(Duration::from_secs(20)).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
        leave_free(cluster, &DATA[..1], 5000).await;
        cluster.admin().may_stop(DATA[1], A_WHILE).await.unwrap();
    });
}

#[test]
fn a_node_that_restarts_during_a_large_transaction_keeps_room_to_roll_it_back() {
    tell_catching(&["forget-a-rollbacks-room"], async |cluster| {
        cluster.found().await;
        let first = cluster
            .launch(DATA[0], cluster.config(DATA[0]))
            .await
            .unwrap();
        let connection = &mut cluster.connect().await;
        let notes = "CREATE TABLE notes AS SELECT generate_series(1, 1200) id, repeat('x', 10000)";
        connection.query(notes).await.unwrap();
        connection.query("BEGIN; DELETE FROM notes").await.unwrap();
        let claimed_bytes = async || {
            leave_free(cluster, &DATA, 2000).await;
            let status = cluster.settled().await;
            (2000 << 20) - node(&status, DATA[0]).disk.unwrap().free_bytes
        };
        let before = claimed_bytes().await;
        assert!(before > 6_000_000);
        cluster
            .machine(DATA[0])
            .run(async move { first.wind_down().await })
            .await;
        cluster.start(&DATA[..1]);
        assert_eq!(claimed_bytes().await, before);
    });
}
