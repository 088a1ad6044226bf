//! Disks that are nearly full.

use std::time::Duration;

use node::Health;
use simhost::Stream;
use workload::connection::Connection;

use crate::cluster::{Cluster, DATA, integers, node, tell};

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
