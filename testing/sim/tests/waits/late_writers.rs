//! At the default level, one who reads a table during another's `LOCK` or rewrite may go on to write,
//! if it would have read the same had it waited.

use crate::pair::{Pair, tell, tell_catching};

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, gone int, name text UNIQUE, kind int, n numeric);
    CREATE INDEX ON t (kind);
    INSERT INTO t VALUES (1, 1, 'a', 1, 0), (2, 2, 'b', 1, 0), (3, 3, 'c', 2, 0);
    ALTER TABLE t DROP gone, ADD late int DEFAULT 4;
    CREATE TABLE orders (n int); CREATE SEQUENCE s;
    CREATE FUNCTION buy() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders VALUES (1); END'";
const LOCK: &str = "LOCK t";
const REWRITE: &str = "ALTER TABLE t ADD luck float DEFAULT random()";
const PAY: &str = "UPDATE t SET n = n + 1 WHERE id = 3";
const READ: &str = "SELECT n FROM t WHERE id = 1";
/// Each with a change that it would have shown.
const READS: [(&str, &str); 8] = [
    (READ, "UPDATE t SET n = 0.0 WHERE id = 1"),
    (READ, "DELETE FROM t WHERE id = 1"),
    (READ, "TRUNCATE t"),
    ("SELECT n FROM t WHERE id = 4", "INSERT INTO t VALUES (4)"),
    ("SELECT sum(n + late) FROM t", "UPDATE t SET late = 5"),
    (
        "SELECT id FROM t WHERE name = 'd'",
        "UPDATE t SET name = 'd' WHERE id = 2",
    ),
    (
        "SELECT id FROM t WHERE kind = 2",
        "UPDATE t SET kind = 2 WHERE id = 2",
    ),
    ("TABLE t; TABLE orders", "INSERT INTO orders VALUES (1)"),
];

/// How the second client's transaction ends. The first does `meanwhile`, and then lets go of `held`.
async fn after(pair: &mut Pair<'_>, [held, read, meanwhile, write]: [&str; 4]) -> String {
    pair.second("RESET default_transaction_isolation").await;
    pair.first(&format!("BEGIN; {held}")).await;
    assert_eq!(pair.second(&format!("BEGIN; {read}; SELECT 1")).await, "1");
    assert_eq!(pair.first(&format!("{meanwhile}; COMMIT")).await, "COMMIT");
    pair.second(&format!("{write}; COMMIT")).await
}

fn expect(steps: [&str; 4], answer: &str) {
    tell(SCHEMA, async |pair| {
        assert_eq!(after(pair, steps).await, answer, "{steps:?}");
    });
}

fn it_commits_just_if_its_reads_still_hold(held: &str) {
    for (read, change) in READS {
        expect([held, read, "SELECT", PAY], "COMMIT");
        expect([held, read, change, PAY], "40001");
    }
    expect([held, READ, "UPDATE t SET kind = 9", PAY], "COMMIT");
    for write in ["INSERT INTO orders VALUES (1)", "SELECT buy()"] {
        expect([held, READ, PAY, write], "COMMIT");
    }
}

#[test]
fn a_reader_during_a_lock_commits_just_if_its_reads_still_hold() {
    it_commits_just_if_its_reads_still_hold(LOCK);
}

#[test]
fn a_reader_during_a_rewrite_commits_just_if_its_reads_still_hold() {
    it_commits_just_if_its_reads_still_hold(REWRITE);
}

#[test]
fn its_write_waits_for_the_holder_and_sees_what_that_wrote() {
    for held in [LOCK, REWRITE] {
        tell(SCHEMA, async |pair| {
            pair.second("RESET default_transaction_isolation").await;
            pair.first(&format!("BEGIN; {held}; {PAY}")).await;
            pair.second(&format!("BEGIN; {READ}")).await;
            let pay = format!("{PAY}; COMMIT; SELECT n FROM t WHERE id = 3");
            assert_eq!(pair.waiting(&pay, "COMMIT").await, "2");
        });
    }
}

#[test]
fn it_does_not_pass_a_lock_if_it_may_have_learned_what_no_row_tells() {
    for (read, meanwhile) in [
        ("SELECT nextval('s')", "SELECT setval('s', 100)"),
        ("SELECT last_value FROM s", "SELECT nextval('s')"),
        ("SELECT clock_timestamp()", "SELECT"),
        ("SELECT to_regclass('u')", "CREATE TABLE u ()"),
    ] {
        expect([LOCK, &format!("{READ}; {read}"), meanwhile, PAY], "40001");
    }
}

#[test]
fn a_failed_attempt_to_pass_a_lock_excuses_no_later_write() {
    let write = format!("SAVEPOINT a; {PAY}");
    let story = async |pair: &mut Pair| {
        after(
            pair,
            [LOCK, READ, "UPDATE t SET n = 5 WHERE id = 1", &write],
        )
        .await;
        let order = "ROLLBACK TO a; INSERT INTO orders VALUES (1); COMMIT";
        assert_eq!(pair.second(order).await, "40001");
    };
    tell_catching("pass-a-lock-unchecked", SCHEMA, story);
}

#[test]
fn what_was_read_of_the_old_storage_counts_as_read_of_the_new() {
    let story = async |pair: &mut Pair| {
        pair.second("RESET default_transaction_isolation").await;
        pair.first(&format!("BEGIN; {REWRITE}")).await;
        pair.second(&format!("BEGIN; {READ}")).await;
        assert_eq!(pair.waiting(PAY, "COMMIT").await, "UPDATE 1");
        pair.first("UPDATE t SET n = 5 WHERE id = 1").await;
        let overwrite = "UPDATE t SET n = 1 WHERE id = 1; COMMIT";
        assert_eq!(pair.second(overwrite).await, "40001");
    };
    tell_catching("forget-reads-of-old-storage", SCHEMA, story);
}
