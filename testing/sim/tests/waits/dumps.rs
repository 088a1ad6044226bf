//! What `pg_dump` and other importers ask of a snapshot that is older than some change.

use std::time::Duration;

use futures_lite::future::zip;

use crate::pair::{run, tell};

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
fn a_sequence_that_no_table_owns_is_also_shown_past_the_rows_that_it_numbered() {
    let schema = "CREATE SEQUENCE s; CREATE TABLE t (id int DEFAULT nextval('s'), n int); \
                  INSERT INTO t (n) VALUES (0), (0), (0)";
    for change in ["TRUNCATE t", "DROP TABLE t"] {
        tell(schema, async |pair| {
            pair.second(&format!("{BEGIN}; SELECT 1")).await;
            pair.first(change).await;
            pair.first("ALTER SEQUENCE s RESTART").await;
            assert_eq!(pair.second("SELECT max(id) FROM t").await, "3");
            let position = "SELECT last_value, is_called FROM s";
            assert_eq!(pair.second(position).await, "3 t", "{change}");
            assert_eq!(pair.first(position).await, "1 f");
        });
    }
}

#[test]
fn a_sequence_that_the_application_draws_from_is_also_shown_past_the_rows_that_it_numbered() {
    let schema = "CREATE SEQUENCE s; CREATE TABLE t (id bigint PRIMARY KEY); \
                  INSERT INTO t VALUES (nextval('s')), (nextval('s')), (nextval('s'))";
    for change in ["TRUNCATE t", "DROP TABLE t"] {
        tell(schema, async |pair| {
            pair.second(&format!("{BEGIN}; SELECT 1")).await;
            pair.first(change).await;
            pair.first("ALTER SEQUENCE s RESTART").await;
            assert_eq!(pair.second("SELECT max(id) FROM t").await, "3");
            let position = "SELECT last_value, is_called FROM s";
            assert_eq!(pair.second(position).await, "3 t", "{change}");
            assert_eq!(pair.first(position).await, "1 f");
        });
    }
}

#[test]
fn a_sequence_does_not_go_back_for_a_reader_of_rows_that_have_gone() {
    for change in [
        "TRUNCATE shop.t",
        "ALTER SEQUENCE shop.t_id_seq OWNED BY NONE; DROP TABLE shop.t",
    ] {
        tell(SCHEMA, async |pair| {
            pair.second(&format!("{BEGIN}; SELECT 1")).await;
            pair.first("ALTER SEQUENCE shop.t_id_seq AS bigint").await;
            pair.first("INSERT INTO shop.t (n) VALUES (0), (0)").await;
            let last = "SELECT last_value FROM shop.t_id_seq";
            assert_eq!(pair.second(last).await, "5");
            pair.first(change).await;
            assert_eq!(pair.second(last).await, "5", "{change}");
        });
    }
}

#[test]
fn a_falling_sequence_is_also_shown_past_the_rows_that_it_numbered() {
    let schema = "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (INCREMENT -1), n int); \
                  INSERT INTO t (n) VALUES (0)";
    tell(schema, async |pair| {
        pair.second(&format!("{BEGIN}; SELECT 1")).await;
        pair.first("TRUNCATE t RESTART IDENTITY").await;
        let position = "SELECT last_value, is_called FROM t_id_seq";
        assert_eq!(pair.second(position).await, "-1 t");
        pair.first("INSERT INTO t (n) VALUES (0), (0)").await;
        assert_eq!(pair.second(position).await, "-2 t");
    });
}

#[test]
fn a_table_that_has_gone_since_an_imported_snapshot_can_be_dumped() {
    for change in [
        "DROP TABLE shop.t",
        "DROP SCHEMA shop CASCADE",
        "ALTER TABLE shop.t RENAME TO u",
        "DROP TABLE shop.t; CREATE SEQUENCE shop.t",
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
fn an_importer_needs_no_right_to_the_table_that_has_taken_a_name() {
    tell(SCHEMA, async |pair| {
        let grants = "CREATE ROLE clerk; GRANT USAGE ON SCHEMA shop TO clerk; \
                      GRANT SELECT ON shop.t TO clerk";
        pair.first(grants).await;
        let begin = as_of(&pair.first(LAST_COMMIT).await);
        let swap = "ALTER TABLE shop.t RENAME TO u; CREATE TABLE shop.t (secret text)";
        pair.first(swap).await;
        pair.second("SET ROLE clerk").await;
        pair.second(&begin).await;
        let lock = "LOCK shop.t IN ACCESS SHARE MODE";
        assert_eq!(pair.second(lock).await, "LOCK TABLE");
        assert_eq!(pair.second("SELECT count(*) FROM shop.t").await, "3");
    });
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
fn the_last_commit_includes_an_index_that_another_has_finished() {
    tell(SCHEMA, async |pair| {
        let cluster = pair.cluster;
        let build = async |coordinator| {
            let mut client = cluster.connect(coordinator).await.unwrap();
            let insert = "INSERT INTO shop.t (n) VALUES (0)";
            client.execute(insert).await.unwrap();
            let create = "CREATE INDEX IF NOT EXISTS by_n ON shop.t (n)";
            client.execute(create).await.unwrap();
            let mut reply = client.execute(LAST_COMMIT).await.unwrap();
            reply.rows.remove(0).remove(0).unwrap()
        };
        for last_commit in <[_; 2]>::from(zip(build(0), build(1)).await) {
            pair.second(&as_of(&last_commit)).await;
            let valid = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'shop.by_n'::regclass";
            assert_eq!(pair.second(valid).await, "t");
            pair.second("COMMIT").await;
        }
    });
}

#[test]
fn the_last_commit_includes_an_index_that_was_finished_as_its_statement_timed_out() {
    tell(SCHEMA, async |pair| {
        let (cluster, mut successes) = (pair.cluster, 0);
        let create = "CREATE INDEX IF NOT EXISTS by_n ON shop.t (n)";
        for millis in (1..=100).flat_map(|millis| [millis; 3]) {
            let mut founder = cluster.connect(0).await.unwrap();
            let mut helper = cluster.connect(1).await.unwrap();
            let timeout = format!("SET statement_timeout = {millis}");
            founder.execute(&timeout).await.unwrap();
            let (answer, _) = zip(run(&mut founder, create), run(&mut helper, create)).await;
            let last_commit = run(&mut founder, LAST_COMMIT).await;
            if answer == "CREATE INDEX" && !["null", "57014"].contains(&&*last_commit) {
                successes += 1;
                pair.second(&as_of(&last_commit)).await;
                let valid = "SELECT indisvalid FROM pg_index \
                             WHERE indexrelid = 'shop.by_n'::regclass";
                assert_eq!(pair.second(valid).await, "t", "{timeout}");
                pair.second("COMMIT").await;
            }
            pair.first("DROP INDEX IF EXISTS shop.by_n").await;
        }
        assert!(successes > 0);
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
