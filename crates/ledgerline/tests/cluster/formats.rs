//! What earlier releases stored must open whole. The README in `tests/formats` explains the fixtures.

use std::env;
use std::fs::File;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::fixture::{BINARY, TestCluster};
use crate::tools::output;

/// Each statement, and its rows or its error. They hold however far the load had got.
const ANSWERS: [(&str, &str); 14] = [
    (
        "SELECT id, mood, joined, tags, profile FROM people WHERE lower(email) = 'ann@example.com'",
        r#"1|sad|2001-02-03 04:05:06+00|{a,b}|{"a": [1, null]}"#,
    ),
    (
        "SELECT id FROM people WHERE lower(email) = lower('JOSÉ@example.com')",
        "2",
    ),
    (
        "INSERT INTO people (email) VALUES ('ANN@example.com')",
        "23505",
    ),
    ("INSERT INTO visits VALUES (3, '2000-01-01')", "23503"),
    ("UPDATE people SET joined = '1990-01-01'", "23514"),
    (
        "SET ROLE auditor; SELECT * FROM sad_people",
        "ann@example.com",
    ),
    ("SET ROLE auditor; SELECT * FROM people", "42501"),
    (
        "SELECT count(*), min(total) > 0 FROM pools WHERE total = (SELECT count(*) FROM drops WHERE pool = pools.id)",
        "4|t",
    ),
    (
        "SELECT count(*) = (SELECT sum(total) FROM pools) FROM drops",
        "t",
    ),
    (
        "SELECT count(*) = 600 * (SELECT count(*) FROM batches) FROM bulk",
        "t",
    ),
    (
        "SELECT count(*) FROM bulk WHERE batch NOT IN (SELECT id FROM batches)",
        "0",
    ),
    // No lock is left behind, and no sequence repeats.
    (
        "SET lock_timeout = '60s'; BEGIN; UPDATE pools SET total = 0; UPDATE accounts SET balance = balance; \
         INSERT INTO bulk SELECT generate_series(1, 500), 0, ''; ROLLBACK",
        "",
    ),
    ("SELECT nextval('drops_id_seq') > max(id) FROM drops", "t"),
    (
        "CREATE TABLE later (id int PRIMARY KEY); SELECT count(*) FROM later; DROP TABLE later",
        "0",
    ),
];

/// The same for `definitions.sql`.
const ANSWERS_SINCE_FORMAT_6: [(&str, &str); 5] = [
    ("SELECT * FROM anns", "1"),
    (
        "SELECT credit_of(1), credit_of(2), sum(amount) FROM gifts",
        "100|50|150",
    ),
    (
        "BEGIN; CALL move_credit(1, 2, 10); SELECT credit_of(1), credit_of(2); ROLLBACK",
        "90|60",
    ),
    (
        "BEGIN; INSERT INTO gifts VALUES (3, 31, 1, 5); SELECT credit_of(1); ROLLBACK",
        "105",
    ),
    (
        "SELECT count(*) FROM pg_publication_tables WHERE pubname = 'all_gifts'",
        "2",
    ),
];

/// Release 0.4.0 stored no bindings with a standard body. No later definition may change what one does.
const BODIES_KEEP_THEIR_MEANING: [(&str, &str); 3] = [
    (
        "BEGIN; ALTER TABLE members ADD source int, ADD member int; CALL move_credit(1, 2, 10); \
         SELECT credit_of(1), credit_of(2); ROLLBACK",
        "90|60",
    ),
    (
        "BEGIN; ALTER TABLE members RENAME credit TO balance; ALTER TABLE members RENAME TO former; \
         CREATE TABLE members AS SELECT 1 AS id, 0::bigint AS credit; CALL move_credit(1, 2, 10); \
         SELECT credit_of(1), sum(balance) FROM former; ROLLBACK",
        "90|150",
    ),
    ("ALTER TABLE members DROP credit", "2BP01"),
];

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_of_format_1_is_restored_whole() {
    let (fixture, cluster) = (unpack(1), TestCluster::start().await);
    let restore = |name| {
        let mut psql = cluster.with_environment("psql");
        psql.args(["-X", "-f"]).arg(fixture.path().join(name));
        psql
    };
    // It complains that the built-in roles exist already.
    assert!(restore("roles.sql").output().unwrap().status.success());
    output(&mut restore("ledgerline.sql"));
    assert_whole(&cluster, fixture.path());
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_2_that_were_killed_under_load_open_whole() {
    assert_opens_whole(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_3_that_were_killed_under_load_open_whole() {
    assert_opens_whole(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_4_that_were_killed_under_load_open_whole() {
    assert_opens_whole(4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_5_that_were_killed_under_load_open_whole() {
    assert_opens_whole(5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_6_that_were_killed_under_load_open_whole() {
    assert_opens_whole(6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_7_that_were_killed_under_load_open_whole() {
    assert_opens_whole(7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_format_8_that_were_killed_under_load_open_whole() {
    assert_opens_whole(8).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_following_backup_of_format_6_is_restored_whole() {
    assert_restores_whole(6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_following_backup_of_format_7_is_restored_whole() {
    assert_restores_whole(7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_following_backup_of_format_8_is_restored_whole() {
    assert_restores_whole(8).await;
}

async fn assert_restores_whole(format: u32) {
    let (fixture, cluster) = (unpack(format), TestCluster::start().await);
    let (backup, mut restore) = (fixture.path().join("backup"), Command::new(BINARY));
    restore.args(["restore", "--from"]).arg(&backup);
    output(restore.arg("--dir").arg(cluster.dir()));
    assert_whole(&cluster, &backup);
    assert_answers(&cluster, &ANSWERS_SINCE_FORMAT_6);
    assert_answers(&cluster, &BODIES_KEEP_THEIR_MEANING);
}

async fn assert_opens_whole(format: u32) {
    // The folders name their ports, so runs on one machine take turns.
    let turn =
        File::create(env::temp_dir().join(format!("ledgerline-format-{format}.lock"))).unwrap();
    turn.lock().unwrap();
    let folder = unpack(format);
    let fixture = folder.path().to_owned();
    let cluster = TestCluster::open(&fixture.join("cluster"), folder).await;
    cluster.heal().await;
    assert_whole(&cluster, &fixture);
    if format >= 6 {
        assert_answers(&cluster, &ANSWERS_SINCE_FORMAT_6);
        assert_answers(&cluster, &BODIES_KEEP_THEIR_MEANING);
        assert_answers(
            &cluster,
            &[("SELECT slot_name FROM pg_replication_slots", "gifts")],
        );
    }
    let predates_locales = format < 4;
    if predates_locales {
        assert_keeps_its_locale(&cluster, "older");
    }

    let mut run = cluster.with_environment(BINARY);
    let words = "workload quillpay run --style all --seconds 1 --clients 8 --records";
    output(run.args(words.split(' ')).arg(fixture.join("records")));
    cluster.stop().unwrap();
    cluster.heal().await;
    assert_whole(&cluster, &fixture);
    if predates_locales {
        assert_keeps_its_locale(&cluster, "newer");
    }
}

/// Only ASCII had cases when its indexes were built. It makes a database called `new`.
fn assert_keeps_its_locale(cluster: &TestCluster, new: &str) {
    let run = |database: &str, sql: &str| {
        let mut psql = cluster.with_environment("psql");
        let psql = psql.args(["-XAtq", "-c", sql, database]);
        output(psql.env("PGCLIENTENCODING", "UTF8"))
    };
    let cases = r#"SELECT lower('É'), lower('É' COLLATE "C.utf8"), current_setting('lc_ctype'), datctype
        FROM pg_database WHERE datname = current_database()"#;
    for database in ["ledgerline", "postgres"] {
        assert_eq!(run(database, cases), "É|é|C|C\n");
    }
    // From now on it has a row of its own.
    run("postgres", "COMMENT ON DATABASE postgres IS 'stored'");
    run("postgres", &format!("CREATE DATABASE {new}"));
    assert_eq!(run(new, cases), "é|é|C.UTF-8|C.UTF-8\n");

    for (database, is_warned) in [("postgres", true), (new, false)] {
        let mut dump = cluster.with_environment("pg_dump");
        let dump = dump.args(["--schema-only", database]).output().unwrap();
        let complaints = String::from_utf8_lossy(&dump.stderr);
        assert!(dump.status.success(), "{complaints}");
        assert_eq!(complaints.contains("LOCALE 'C'"), is_warned, "{complaints}");
    }
}

fn unpack(format: u32) -> TempDir {
    let folder = TempDir::new().unwrap();
    let archive = format!("../../tests/formats/format-{format}.tar.xz");
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(archive);
    output(
        Command::new("tar")
            .arg("-xJf")
            .arg(archive)
            .current_dir(&folder),
    );
    folder
}

fn assert_whole(cluster: &TestCluster, fixture: &Path) {
    let mut verify = cluster.with_environment(BINARY);
    verify.args(["workload", "quillpay", "verify", "--records"]);
    output(verify.arg(fixture.join("records")));
    assert_answers(cluster, &ANSWERS);
    for index in ["people_by_email", "drops_by_pool"] {
        let check = format!("SELECT ledgerline.check_index('{index}')");
        output(cluster.with_environment("psql").args(["-Xc", &check]));
    }
}

fn assert_answers(cluster: &TestCluster, answers: &[(&str, &str)]) {
    let answer = |sql: &str| {
        let mut psql = cluster.with_environment("psql");
        let psql = psql.args(["-XAtq", "-v", "VERBOSITY=sqlstate", "-c", sql]);
        let said = psql.env("PGCLIENTENCODING", "UTF8").output().unwrap();
        let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
        said.trim_start_matches("ERROR:").trim().to_owned()
    };
    for &(sql, expected) in answers {
        assert_eq!(answer(sql), expected, "{sql}");
    }
}
