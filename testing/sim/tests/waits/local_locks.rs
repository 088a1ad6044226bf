//! A change waits for the open transactions that it would fail, wherever they are, though they hold
//! no lock at any shard.

use std::time::Duration;

use futures_lite::future::zip;

use crate::pair::{run, tell};

const SCHEMA: &str = "
    CREATE TABLE prices (n int); INSERT INTO prices VALUES (1); CREATE VIEW shown AS TABLE prices;
    CREATE TABLE orders (n int); CREATE TABLE apart ()";
const BEGINS: [&str; 4] = [
    "SET default_transaction_isolation TO DEFAULT; BEGIN",
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
];
const ORDER: &str = "INSERT INTO orders TABLE prices; COMMIT";
const CLOSE: &str = "BEGIN; LOCK prices; SELECT count(*) FROM orders";

#[test]
fn a_lock_waits_for_a_reader_which_may_go_on_to_write() {
    for begin in BEGINS {
        for read in [
            "TABLE prices",
            "TABLE shown",
            "SAVEPOINT s; TABLE prices; ROLLBACK TO s",
        ] {
            tell(SCHEMA, async |pair| {
                pair.first(&format!("{begin}; {read}")).await;
                assert_eq!(pair.waiting(CLOSE, ORDER).await, "1", "{begin}; {read}");
            });
        }
    }
}

#[test]
fn it_waits_for_no_reader_that_cannot_write_or_that_has_only_named_the_table() {
    for reader in [
        "BEGIN READ ONLY; TABLE prices",
        "BEGIN; SELECT 'prices'::regclass",
        "BEGIN; TABLE apart",
        "BEGIN; TABLE prices; SELECT 1 / 0",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(reader).await;
            assert_eq!(pair.second(CLOSE).await, "0", "{reader}");
        });
    }
}

#[test]
fn a_block_at_read_committed_waits_to_read_what_is_locked_and_no_other_reader_does() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; LOCK prices; UPDATE prices SET n = 2")
            .await;
        for begin in [
            "SELECT 1",
            "BEGIN READ ONLY",
            "BEGIN ISOLATION LEVEL REPEATABLE READ",
        ] {
            assert_eq!(pair.second(&format!("{begin}; TABLE prices")).await, "1");
            pair.second("ROLLBACK").await;
        }
        assert_eq!(pair.waiting("BEGIN; TABLE prices", "COMMIT").await, "2");
        assert_eq!(pair.second(ORDER).await, "COMMIT");
    });
}

#[test]
fn readers_that_keep_overlapping_do_not_starve_a_lock() {
    tell(SCHEMA, async |pair| {
        let (cluster, host) = (pair.cluster, pair.cluster.host());
        let read_for_a_while = async |first_pause| {
            let mut reader = cluster.connect(0).await.unwrap();
            host.sleep(Duration::from_millis(first_pause)).await;
            for _ in 0..40 {
                assert_eq!(run(&mut reader, "BEGIN; TABLE prices").await, "1");
                host.sleep(Duration::from_millis(200)).await;
                run(&mut reader, "COMMIT").await;
            }
        };
        let lock = async {
            host.sleep(Duration::from_secs(1)).await;
            let lock = "SET lock_timeout = '1s'; BEGIN; LOCK prices; COMMIT";
            assert_eq!(pair.second(lock).await, "COMMIT");
        };
        zip(zip(read_for_a_while(0), read_for_a_while(100)), lock).await;
    });
}

#[test]
fn the_wait_for_a_reader_can_be_declined_or_time_out_or_be_a_deadlock() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; TABLE prices").await;
        for lock in [
            "LOCK prices NOWAIT",
            "SET LOCAL lock_timeout = '1s'; LOCK prices",
        ] {
            assert_eq!(pair.second(&format!("BEGIN; {lock}")).await, "55P03");
            pair.second("ROLLBACK").await;
        }
        pair.second("BEGIN; LOCK orders").await;
        let answer = pair.waiting("LOCK prices", "INSERT INTO orders VALUES (1)");
        assert_eq!(answer.await, "40P01");
    });
}

#[test]
fn a_dead_coordinators_reader_holds_up_no_lock() {
    tell(SCHEMA, async |pair| {
        pair.second("BEGIN; TABLE prices").await;
        pair.cluster.coordinators[1].crash();
        assert_eq!(pair.first(CLOSE).await, "0");
    });
}

#[test]
fn a_reader_is_waited_for_however_long_it_has_been_idle_and_whichever_oracle_restarts() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; TABLE prices").await;
        for oracle in pair.cluster.oracles.iter() {
            oracle.crash();
            oracle.start();
            pair.cluster.host().sleep(Duration::from_secs(20)).await;
        }
        pair.cluster.oracles[2].crash();
        pair.cluster.host().sleep(Duration::from_secs(5)).await;
        assert_eq!(pair.waiting(CLOSE, ORDER).await, "1");
    });
}

#[test]
fn any_change_waits_for_a_writer_that_holds_no_row_of_its_table() {
    for begin in BEGINS {
        for (used, change) in [
            (
                "UPDATE prices SET n = 0 WHERE n < 0",
                "BEGIN; LOCK prices IN SHARE MODE",
            ),
            (
                "UPDATE prices SET n = 0 WHERE n < 0",
                "ALTER TABLE prices ADD CHECK (n > 0)",
            ),
            ("INSERT INTO orders TABLE prices", "TRUNCATE prices"),
            (
                "TABLE shown; INSERT INTO orders VALUES (1)",
                "DROP VIEW shown",
            ),
            (
                "TABLE prices; CREATE TABLE own ()",
                "ALTER TABLE prices RENAME TO old",
            ),
        ] {
            tell(SCHEMA, async |pair| {
                pair.first(&format!("{begin}; {used}")).await;
                let answer = pair.waiting(change, ORDER).await;
                assert!(answer.contains(' '), "{change} gave {answer}");
            });
        }
    }
}

#[test]
fn a_definition_waits_for_a_transaction_that_has_only_just_begun_to_read_and_for_no_idle_one() {
    for (think, answer) in [(100, "COMMIT"), (2000, "40001")] {
        tell(SCHEMA, async |pair| {
            let (mut reader, host) = (pair.cluster.connect(0).await.unwrap(), pair.cluster.host());
            run(&mut reader, "BEGIN; TABLE prices").await;
            let order = async {
                host.sleep(Duration::from_millis(think)).await;
                run(&mut reader, "INSERT INTO orders VALUES (1); COMMIT").await
            };
            let answers = zip(order, pair.second("TRUNCATE prices")).await;
            assert_eq!((&*answers.0, &*answers.1), (answer, "TRUNCATE TABLE"));
        });
    }
}
