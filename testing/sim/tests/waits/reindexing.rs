//! REINDEX CONCURRENTLY beside writers, and through the death of its coordinator.

use std::cell::Cell;
use std::time::Duration;

use futures_lite::future::zip;

use crate::pair::{run, tell};

const SCHEMA: &str = "CREATE TABLE invoices (id int PRIMARY KEY, code int UNIQUE, amount int);
    CREATE INDEX by_amount ON invoices (amount);
    CREATE TABLE lines (id int PRIMARY KEY, code int REFERENCES invoices (code));
    INSERT INTO invoices SELECT n, n, n FROM generate_series(1, 1000) n";
const INDEXES: &str = "SELECT indexname FROM pg_indexes WHERE tablename = 'invoices' ORDER BY 1";
const ENTRIES: &str =
    "SELECT bool_and(ledgerline.check_index(indexname::text) = (SELECT count(*) FROM invoices))
    FROM pg_indexes WHERE tablename = 'invoices' AND indexname <> 'invoices_pkey'";

#[test]
fn writers_keep_their_unique_and_foreign_keys_throughout() {
    tell(SCHEMA, async |pair| {
        let (mut writer, is_done) = (pair.cluster.connect(1).await.unwrap(), Cell::new(false));
        let write = async {
            let mut n = 1000;
            while !is_done.get() {
                n += 1;
                for (statement, answer) in [
                    (
                        format!("INSERT INTO invoices VALUES ({n}, {n}, 0)"),
                        "INSERT 0 1",
                    ),
                    (format!("INSERT INTO invoices VALUES (-1, {n}, 0)"), "23505"),
                    (
                        format!(
                            "INSERT INTO invoices VALUES (-1, {}, 0) ON CONFLICT (code) DO UPDATE SET amount = {n}",
                            n % 1000 + 1
                        ),
                        "INSERT 0 1",
                    ),
                    (format!("INSERT INTO lines VALUES ({n}, {n})"), "INSERT 0 1"),
                    (format!("INSERT INTO lines VALUES (-1, {})", n + 1), "23503"),
                ] {
                    assert_eq!(run(&mut writer, &statement).await, answer, "{statement}");
                }
            }
            n
        };
        let reindex = async {
            for _ in 0..3 {
                assert_eq!(
                    pair.first("REINDEX TABLE CONCURRENTLY invoices").await,
                    "REINDEX"
                );
            }
            is_done.set(true);
        };
        assert!(zip(write, reindex).await.0 > 1003);
        assert_eq!(
            pair.second(INDEXES).await,
            "by_amount invoices_code_key invoices_pkey"
        );
        assert_eq!(pair.second(ENTRIES).await, "t");
    });
}

#[test]
fn an_older_snapshot_still_finds_its_rows_and_new_writers_do_not_wait_for_the_build() {
    tell(SCHEMA, async |pair| {
        let mut reader = pair.cluster.connect(1).await.unwrap();
        let find = "SELECT id FROM invoices WHERE amount = 7";
        assert_eq!(
            run(
                &mut reader,
                &format!(
                    "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1 FROM lines; {find}"
                )
            )
            .await,
            "7"
        );
        pair.first("BEGIN; UPDATE invoices SET amount = 0 WHERE id = 7")
            .await;
        let (host, mut writer) = (pair.cluster.host(), pair.cluster.connect(1).await.unwrap());
        let began = host.now();
        let write = async {
            host.sleep(Duration::from_millis(300)).await;
            assert_eq!(
                run(&mut writer, "UPDATE invoices SET amount = 7 WHERE id = 8").await,
                "UPDATE 1"
            );
            assert!(host.now() - began < Duration::from_millis(600));
        };
        assert_eq!(
            zip(
                pair.waiting("REINDEX INDEX CONCURRENTLY by_amount", "COMMIT"),
                write
            )
            .await
            .0,
            "REINDEX"
        );
        assert_eq!(run(&mut reader, find).await, "7");
        assert_eq!(pair.second(find).await, "8");
    });
}

#[test]
fn the_death_of_its_coordinator_at_any_point_leaves_every_index_whole() {
    for milliseconds in [3, 10, 25, 50, 100, 200] {
        tell(SCHEMA, async |pair| {
            let (cluster, host) = (pair.cluster, pair.cluster.host());
            let mut client = cluster.connect(0).await.unwrap();
            let kill = async {
                host.sleep(Duration::from_millis(milliseconds)).await;
                cluster.coordinators[0].crash();
            };
            drop(zip(client.execute("REINDEX TABLE CONCURRENTLY invoices"), kill).await);
            host.sleep(Duration::from_secs(20)).await;
            assert_eq!(
                pair.second("INSERT INTO invoices VALUES (-1, 5, 0)").await,
                "23505"
            );
            assert_eq!(
                pair.second("REINDEX TABLE CONCURRENTLY invoices").await,
                "REINDEX"
            );
            assert_eq!(pair.second(ENTRIES).await, "t");
        });
    }
}
