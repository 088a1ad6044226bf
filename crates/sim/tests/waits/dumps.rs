//! What `pg_dump` and other importers ask of a snapshot that is older than some change.

use std::time::Duration;

use crate::pair::tell;

const SCHEMA: &str = "CREATE SCHEMA shop; CREATE TABLE shop.t (id serial PRIMARY KEY, n int); \
                      INSERT INTO shop.t (n) VALUES (0), (0), (0)";
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY";
const LAST_COMMIT: &str = "SELECT ledgerline.last_commit_timestamp()";

fn as_of(timestamp: &str) -> String {
    format!("{BEGIN}; SET TRANSACTION SNAPSHOT '{timestamp}'")
}

#[test]
fn rows_from_before_a_truncation_come_with_the_sequence_that_numbered_them() {
    for is_imported in [false, true] {
        tell(SCHEMA, async |pair| {
            let begin = match is_imported {
                true => as_of(&pair.first(LAST_COMMIT).await),
                false => format!("{BEGIN}; SELECT 1"),
            };
            pair.second(&begin).await;
            pair.first("TRUNCATE shop.t RESTART IDENTITY").await;
            assert_eq!(pair.second("SELECT max(id) FROM shop.t").await, "3");
            let position = "SELECT last_value, is_called FROM shop.t_id_seq";
            assert_eq!(pair.second(position).await, "3 t");
            assert_eq!(pair.first(position).await, "1 f");
        });
    }
}

#[test]
fn a_table_that_has_gone_since_an_imported_snapshot_can_be_dumped() {
    for change in [
        "DROP TABLE shop.t",
        "DROP SCHEMA shop CASCADE",
        "ALTER TABLE shop.t RENAME TO u",
    ] {
        tell(SCHEMA, async |pair| {
            let begin = as_of(&pair.first(LAST_COMMIT).await);
            pair.first(change).await;
            pair.second(&begin).await;
            let lock = "LOCK shop.t IN ACCESS SHARE MODE";
            assert_eq!(pair.second(lock).await, "LOCK TABLE", "{change}");
            assert_eq!(pair.second("SELECT count(*) FROM shop.t").await, "3");
            let never_was = "LOCK nothing IN ACCESS SHARE MODE";
            assert_eq!(pair.second(never_was).await, "42P01");
        });
    }
}

#[test]
fn an_importer_still_locks_the_tables_that_remain() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE TABLE gone (a int)").await;
        let begin = as_of(&pair.first(LAST_COMMIT).await);
        pair.first("DROP TABLE gone").await;
        pair.first(&begin).await;
        let lock = "LOCK gone, shop.t IN ACCESS SHARE MODE";
        assert_eq!(pair.first(lock).await, "LOCK TABLE");
        let dropped = pair.waiting("DROP TABLE shop.t", "COMMIT").await;
        assert_eq!(dropped, "DROP TABLE");
    });
}

#[test]
fn the_last_commit_includes_a_definition_that_commits_by_itself() {
    tell(SCHEMA, async |pair| {
        for (change, indexes) in [
            ("CREATE INDEX by_n ON shop.t (n)", "1"),
            ("DROP INDEX CONCURRENTLY shop.by_n", "0"),
        ] {
            pair.first(change).await;
            let begin = as_of(&pair.first(LAST_COMMIT).await);
            pair.second(&begin).await;
            let valid = "SELECT count(*) FROM pg_index \
                         WHERE indrelid = 'shop.t'::regclass AND indisvalid AND NOT indisprimary";
            assert_eq!(pair.second(valid).await, indexes, "{change}");
            pair.second("COMMIT").await;
        }
    });
}

#[test]
fn an_importer_that_conflicts_at_its_commit_is_told_at_once() {
    tell(SCHEMA, async |pair| {
        let then = pair.first(LAST_COMMIT).await;
        pair.first("UPDATE shop.t SET n = 1").await;
        let whole = format!(
            "BEGIN ISOLATION LEVEL SERIALIZABLE; SET TRANSACTION SNAPSHOT '{then}'; \
             INSERT INTO shop.t (n) SELECT sum(n) FROM shop.t; COMMIT"
        );
        let host = pair.cluster.host();
        let sent = host.now();
        assert_eq!(pair.second(&whole).await, "40001");
        assert!(host.now() - sent < Duration::from_secs(1));
    });
}
