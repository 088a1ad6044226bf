//! At the default level, a transaction gets 40001 only for a change to what it has read.

use crate::pair::{Pair, tell};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, code int UNIQUE);
    INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
    CREATE TABLE other (a int); CREATE TABLE third (a int)";

async fn begin(pair: &mut Pair<'_>, look: &str) {
    pair.second("RESET default_transaction_isolation").await;
    pair.second(&format!("BEGIN; {look}")).await;
}

#[test]
fn an_upsert_whose_snapshot_has_moved_before_finds_the_row_that_took_over_a_key() {
    for action in [
        "DO NOTHING; SELECT id FROM t WHERE code = 1",
        "DO UPDATE SET n = t.n + 1 RETURNING id",
    ] {
        tell(SCHEMA, async |pair| {
            begin(pair, "TABLE other").await;
            pair.first("UPDATE t SET n = 7 WHERE id = 3").await;
            pair.second("UPDATE t SET n = n + 1 WHERE id = 3").await;
            pair.first("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (11, 11, 1)")
                .await;
            let upsert = format!("INSERT INTO t VALUES (21, 0, 1) ON CONFLICT (code) {action}");
            assert_eq!(pair.second(&upsert).await, "11");
        });
    }
}

#[test]
fn a_reader_of_the_catalogs_whose_snapshot_cannot_move_minds_only_what_it_reads() {
    let columns =
        "SELECT count(*) FROM pg_attribute WHERE attrelid = 'third'::regclass AND attnum > 0";
    let is_missing = "SELECT to_regclass('new') IS NULL";
    let tables = "SELECT count(*) FROM pg_class WHERE relname = 'new'";
    let fails = "SELECT 1 / count(*) FROM pg_class WHERE relname = 'new'";
    let (unrelated, create) = ("ALTER TABLE other ADD b int", "CREATE TABLE new ()");
    for (look, change, answer) in [
        (columns, unrelated, "1"),
        (columns, "ALTER TABLE third ADD b int", "40001"),
        (is_missing, unrelated, "t"),
        (is_missing, create, "40001"),
        (tables, unrelated, "0"),
        (tables, create, "40001"),
        (fails, unrelated, "22012"),
        (fails, create, "40001"),
    ] {
        let apart = format!("SELECT FROM t WHERE id = 1 FOR UPDATE; {look}");
        for sql in [
            apart,
            format!("SELECT ({look}) FROM t WHERE id = 1 FOR UPDATE"),
        ] {
            tell(SCHEMA, async |pair| {
                begin(pair, "SELECT n FROM t WHERE id = 2").await;
                pair.first(&format!("UPDATE t SET n = 9 WHERE id = 2; {change}"))
                    .await;
                assert_eq!(pair.second(&sql).await, answer, "{change}; {sql}");
            });
        }
    }
}

#[test]
fn but_no_statement_is_run_again_past_what_it_read_through_an_older_cursor() {
    tell(SCHEMA, async |pair| {
        pair.first(
            "CREATE FUNCTION total(c refcursor) RETURNS int LANGUAGE plpgsql AS
             'DECLARE n int; BEGIN FETCH c INTO n; MOVE c; RETURN n; END'",
        )
        .await;
        let open =
            "DO $$DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT n FROM t WHERE id = 1; END$$";
        begin(pair, open).await;
        pair.first("UPDATE t SET n = n + 50 WHERE id = 1").await;
        let merge = "MERGE INTO t USING (SELECT total('c')) s ON id = 1 WHEN MATCHED THEN UPDATE SET n = total + 1";
        assert_eq!(pair.second(merge).await, "40001");
    });
}

#[test]
fn nor_does_a_snapshot_move_past_the_storage_that_an_unread_cursor_is_planned_for() {
    for change in [
        "REINDEX TABLE t",
        "ALTER TABLE t ADD luck float DEFAULT random()",
    ] {
        for step in [
            "SELECT pg_advisory_xact_lock(1)",
            "LOCK other; ALTER TABLE other ADD b int",
        ] {
            tell(SCHEMA, async |pair| {
                begin(
                    pair,
                    "DECLARE c CURSOR FOR SELECT count(*) FROM t WHERE code = 1",
                )
                .await;
                pair.first(change).await;
                pair.first("UPDATE t SET code = 9 WHERE id = 1; INSERT INTO third VALUES (1)")
                    .await;
                let arrived = pair
                    .second(&format!("{step}; SELECT count(*) FROM third"))
                    .await;
                assert_eq!(arrived, "40001", "{change}; {step}");
            });
        }
    }
}

#[test]
fn nor_past_the_storage_that_a_stable_function_has_yet_to_read() {
    let functions = "CREATE FUNCTION held(int) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT n FROM t WHERE id = $1); END';
        CREATE FUNCTION lock_it() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock(1); PERFORM FROM other; RETURN 1; END'";
    for (opening, step) in [
        (
            "DECLARE c CURSOR FOR SELECT held(1)",
            "SELECT lock_it(); FETCH c",
        ),
        (
            "DECLARE c CURSOR FOR SELECT held(1)",
            "LOCK other; ALTER TABLE other ADD b int; FETCH c",
        ),
        ("TABLE other", "SELECT held(id) FROM lock_it() id"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(functions).await;
            begin(pair, opening).await;
            pair.first("ALTER TABLE t ADD luck float DEFAULT random()")
                .await;
            pair.first("UPDATE t SET n = 51 WHERE id = 1").await;
            let read = pair.second(step).await;
            if read != "40001" && read != "51" {
                let write = format!("CLOSE ALL; UPDATE t SET n = {read} + 1 WHERE id = 1; COMMIT");
                assert_eq!(pair.second(&write).await, "40001", "{step} gave {read}");
            }
        });
    }
}
