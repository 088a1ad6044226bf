//! An insert through a parent waits only for the partitions to which its listed rows go.

use crate::pair::{Pair, tell, tell_catching};

const SCHEMA: &str = "
    CREATE TABLE p (id int PRIMARY KEY, n serial) PARTITION BY RANGE (id);
    CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (10) TO (20);
    CREATE TABLE q PARTITION OF p FOR VALUES FROM (20) TO (40) PARTITION BY RANGE (id);
    CREATE TABLE p2 PARTITION OF q FOR VALUES FROM (20) TO (30);
    CREATE TABLE p3 PARTITION OF q FOR VALUES FROM (30) TO (40);
    CREATE TABLE log (at timestamptz DEFAULT now(), n int) PARTITION BY RANGE (at);
    CREATE TABLE past PARTITION OF log FOR VALUES FROM (MINVALUE) TO ('1960-01-01');
    CREATE TABLE present PARTITION OF log DEFAULT;
    CREATE FUNCTION size() RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT count(*) FROM p1); END'";

#[test]
fn neither_a_lock_nor_a_change_of_one_partition_holds_up_an_insert_into_another() {
    for held in [
        "LOCK p1, p3, past",
        "LOCK p1, p3, past IN SHARE MODE",
        "TRUNCATE p1, p3, past",
    ] {
        for level in ["DEFAULT", "'read committed'"] {
            tell(SCHEMA, async |pair| {
                (pair.second(&format!("SET default_transaction_isolation = {level}"))).await;
                pair.first(&format!("BEGIN; {held}")).await;
                for (insert, answer) in [
                    ("INSERT INTO p VALUES (20), (21)", "INSERT 0 2"),
                    ("BEGIN; INSERT INTO p VALUES (20 + 2) RETURNING id", "22"),
                    (
                        "INSERT INTO p VALUES (20) ON CONFLICT (id) DO UPDATE SET n = 7 RETURNING n",
                        "7",
                    ),
                    (
                        "PREPARE add AS INSERT INTO p VALUES ($1); EXECUTE add(23)",
                        "INSERT 0 1",
                    ),
                    ("INSERT INTO log (n) VALUES (1)", "INSERT 0 1"),
                ] {
                    assert_eq!(pair.second(insert).await, answer, "{held}; {insert}");
                }
                assert_eq!(pair.first("COMMIT").await, "COMMIT");
                let last = "INSERT INTO p VALUES (24); COMMIT; SELECT count(*) FROM p2";
                assert_eq!(pair.second(last).await, "5", "{held} at {level}");
            });
        }
    }
}

#[test]
fn it_waits_for_each_table_that_any_of_its_rows_might_reach() {
    for (held, rows) in [
        ("p1", "VALUES (20), (10)"),
        ("q", "VALUES (10), (20)"),
        ("p1", "SELECT 10 FROM generate_series(1, 1)"),
        ("p1", "VALUES (10 + nextval('p_n_seq'))"),
        ("p1", "VALUES ((SELECT 10))"),
        ("p1", "VALUES (20, (SELECT count(*) FROM p1))"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; LOCK {held}")).await;
            let insert = format!("BEGIN; INSERT INTO p {rows}");
            assert!(pair.waiting(&insert, "COMMIT").await.starts_with("INSERT"));
            assert_eq!(pair.second("COMMIT").await, "COMMIT");
        });
    }
}

#[test]
fn a_partitions_new_rule_holds_for_a_row_that_comes_through_its_parent() {
    let story = async |pair: &mut Pair| {
        pair.first("BEGIN; ALTER TABLE p1 ADD CHECK (n > 0)").await;
        let insert = "INSERT INTO p VALUES (20, 0), (10, 0)";
        assert_eq!(pair.waiting(insert, "COMMIT").await, "23514");
    };
    tell_catching("admit-only-the-first-rows-partition", SCHEMA, story);
}

#[test]
fn a_block_may_go_on_to_the_locked_partition_at_every_level() {
    for level in [
        "DEFAULT",
        "'read committed'",
        "'repeatable read'",
        "serializable",
    ] {
        tell(SCHEMA, async |pair| {
            (pair.second(&format!("SET default_transaction_isolation = {level}"))).await;
            pair.first("BEGIN; TRUNCATE p1").await;
            let inserts = "BEGIN; INSERT INTO p VALUES (20); INSERT INTO p VALUES (10)";
            assert_eq!(
                pair.waiting(inserts, "COMMIT").await,
                "INSERT 0 1",
                "{level}"
            );
            assert_eq!(pair.second("COMMIT; SELECT count(*) FROM p").await, "2");
        });
    }
}

#[test]
fn an_insert_whose_function_reads_the_locked_partition_waits_and_succeeds() {
    tell(SCHEMA, async |pair| {
        pair.second("RESET default_transaction_isolation").await;
        pair.second("BEGIN; SELECT").await;
        pair.first("BEGIN; TRUNCATE p1; INSERT INTO p1 VALUES (10)")
            .await;
        let insert = "INSERT INTO p VALUES (20, size()) RETURNING n";
        assert_eq!(pair.waiting(insert, "COMMIT").await, "1");
    });
}
