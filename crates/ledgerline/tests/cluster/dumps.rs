//! Whatever can be stored can be dumped and restored, and so can a whole cluster.

use std::process::Command;

use crate::fixture::TestCluster;
use crate::tools::{output, tool};

/// The manual's steps, for a new cluster. The dump makes the database `ledgerline` afresh, and the two
/// built-in roles exist already. The new cluster keeps its own password for `ledgerline`.
const RESTORE_ALL: &str = r"
    psql -X -d postgres -c 'ALTER DATABASE ledgerline RENAME TO unused' &&
    sed -E '1,/^\\connect /{/^CREATE ROLE (ledgerline|postgres);$/d; /^ALTER ROLE ledgerline WITH /s/ PASSWORD [^ ;]+//;}' all.sql |
        psql -X -v ON_ERROR_STOP=1 -d postgres";

pub fn psql(cluster: &TestCluster, database: &str, statements: &str) -> Command {
    let mut psql = tool(cluster, 0, "psql -X -A -t -q -v VERBOSITY=sqlstate -d");
    psql.args([database, "-c", statements]);
    psql
}

fn assert_too_big(cluster: &TestCluster, database: &str, statement: &str) {
    let answer = psql(cluster, database, statement).output().unwrap();
    let complaint = String::from_utf8_lossy(&answer.stderr);
    assert!(complaint.contains("54000"), "{statement}: {complaint}");
}

/// Makes `copy` from a dump of `original`, and requires `query` to give the same in both.
fn assert_restores(cluster: &TestCluster, options: &str, [original, copy]: [&str; 2], query: &str) {
    let dump = cluster.dir().join("dump");
    output(tool(cluster, 0, &format!("pg_dump {original} {options} --file")).arg(&dump));
    output(tool(cluster, 0, "createdb").arg(copy));
    output(
        tool(cluster, 1, "psql -X -v ON_ERROR_STOP=1 -f")
            .arg(&dump)
            .arg(copy),
    );
    let [expected, found] = [original, copy].map(|it| output(&mut psql(cluster, it, query)));
    assert!(!expected.trim().is_empty());
    assert_eq!(found, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_added_columns_have_taken_past_the_limit_is_restored() {
    let cluster = TestCluster::start().await;
    let run = |database, statements| output(&mut psql(&cluster, database, statements));
    let add = |bytes| format!("ALTER TABLE t ADD c{bytes} text DEFAULT repeat('y', {bytes})");
    let (small, medium, large) = (add(300), add(40_000), add(30_000));
    run("postgres", "CREATE TABLE t (id int PRIMARY KEY, body text)");
    run(
        "postgres",
        "INSERT INTO t VALUES (1, repeat('x', 16777200))",
    );
    run("postgres", &small);
    run("postgres", &medium);
    let query = "SELECT md5(body), md5(c300), md5(c40000) FROM t";
    assert_restores(&cluster, "--no-sync", ["postgres", "copy"], query);

    // The original has used up its margin, and the copy has stored the row in its own.
    assert_too_big(&cluster, "postgres", &large);
    assert_too_big(&cluster, "copy", &large);
    assert_too_big(
        &cluster,
        "copy",
        "INSERT INTO t SELECT 2, body, c40000, c40000 FROM t",
    );
    run("copy", "DELETE FROM t; INSERT INTO t (id) VALUES (1)");
    run("copy", &large);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_row_is_restored_from_an_insert() {
    let cluster = TestCluster::start().await;
    let rows = "CREATE TABLE t (id int PRIMARY KEY, body bytea, quotes text); \
                INSERT INTO t VALUES (1, convert_to(repeat('x', 16700000), 'UTF8'), NULL), \
                (2, NULL, repeat('''', 9000000))";
    output(&mut psql(&cluster, "postgres", rows));
    let query = "SELECT md5(body), md5(quotes) FROM t ORDER BY id";
    assert_restores(&cluster, "--inserts", ["postgres", "copy"], query);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_of_tiny_numbers_is_restored_or_else_refused_when_it_is_written() {
    let cluster = TestCluster::start().await;
    let numbers = |count| format!("array_fill(1e-16383, ARRAY[{count}])");
    let rows = format!(
        "CREATE TABLE t (id int PRIMARY KEY, a numeric[]); INSERT INTO t VALUES (1, {})",
        numbers(4090)
    );
    output(&mut psql(&cluster, "postgres", &rows));
    for statement in [
        format!("INSERT INTO t VALUES (2, {})", numbers(60_000)),
        "UPDATE t SET a = a || a WHERE id = 1".to_owned(),
        format!("ALTER TABLE t ADD b numeric[] DEFAULT {}", numbers(40)),
    ] {
        assert_too_big(&cluster, "postgres", &statement);
    }
    let query = format!("SELECT id FROM t WHERE a = {}", numbers(4090));
    assert_restores(&cluster, "--no-sync", ["postgres", "copied"], &query);
    assert_restores(&cluster, "--inserts", ["postgres", "inserted"], &query);
}

/// Lets a session store what only earlier releases otherwise did.
const AS_A_RESTORE: &str = "SET check_function_bodies = off";

#[tokio::test(flavor = "multi_thread")]
async fn a_row_whose_text_only_an_earlier_release_allowed_is_restored() {
    let cluster = TestCluster::start().await;
    let numbers = "array_fill(1e-16383, ARRAY[4400])";
    let rows = format!(
        "{AS_A_RESTORE}; CREATE TABLE t (id int PRIMARY KEY, a numeric[]); \
         INSERT INTO t VALUES (1, {numbers})"
    );
    output(&mut psql(&cluster, "postgres", &rows));
    let query = format!("SELECT id FROM t WHERE a = {numbers}");
    assert_restores(&cluster, "--no-sync", ["postgres", "copy"], &query);
    assert_too_big(&cluster, "copy", "INSERT INTO t SELECT 2, a FROM t");
}

#[tokio::test(flavor = "multi_thread")]
async fn definitions_that_name_a_role_or_themselves_are_restored() {
    let cluster = TestCluster::start().await;
    // An earlier release stored a table's `'ann'::regrole` as these casts.
    let mut script = format!(
        "CREATE ROLE ann; CREATE TABLE t (owner oid DEFAULT 'ann'::text::regrole \
         CHECK (owner = ANY ('{{ann}}'::text::regrole[]))); INSERT INTO t DEFAULT VALUES; \
         {AS_A_RESTORE}; CREATE VIEW role AS SELECT 'ann'::regrole::text; RESET ALL;"
    );
    let mut query = "SELECT owner::regrole::text FROM t UNION ALL TABLE role".to_owned();
    for (view, constant) in [
        ("a", "'a'::regclass"),
        ("b", "'b'::regtype"),
        ("c", "'c[]'::regtype"),
        ("d", "'{t,d}'::regtype[]"),
    ] {
        script += &format!(
            "CREATE VIEW {view} AS SELECT; \
             CREATE OR REPLACE VIEW {view} AS SELECT {constant}::text;"
        );
        query += &format!(" UNION ALL TABLE {view}");
    }
    output(&mut psql(&cluster, "postgres", &script));
    assert_restores(&cluster, "--no-sync", ["postgres", "copy"], &query);
    let names = output(&mut psql(&cluster, "copy", &query));
    assert_eq!(names, "ann\nann\na\nb\nc[]\n{t,d}\n");
    output(&mut psql(&cluster, "copy", "DROP VIEW a, b, c, d"));

    let circular = format!("{AS_A_RESTORE}; CREATE VIEW e AS TABLE e");
    let answer = psql(&cluster, "copy", &circular).output().unwrap();
    assert!(String::from_utf8_lossy(&answer.stderr).contains("42P01"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_of_everything_is_restored_into_a_new_cluster() {
    let folder = tempfile::TempDir::new().unwrap();
    let dump_all = |cluster: &TestCluster| {
        let dump = output(&mut tool(
            cluster,
            1,
            "pg_dumpall --exclude-database unused",
        ));
        let is_random = |line: &&str| line.starts_with('\\') && line.contains("restrict ");
        (
            Vec::from_iter(dump.lines().filter(|it| !is_random(it))).join("\n"),
            dump,
        )
    };
    let old = TestCluster::start().await;
    let table = "CREATE TABLE t (id serial PRIMARY KEY, note text); \
                 INSERT INTO t (note) VALUES ('kept'); GRANT SELECT ON t TO app; \
                 CREATE TABLE lines (line text); INSERT INTO lines VALUES ('CREATE ROLE postgres;')";
    for (database, statements) in [
        (
            "postgres",
            "CREATE ROLE app LOGIN PASSWORD 'sesame'; CREATE ROLE staff ROLE app",
        ),
        (
            "postgres",
            "ALTER ROLE ledgerline SET lock_timeout = '1min'",
        ),
        ("postgres", "CREATE DATABASE shop OWNER app"),
        (
            "postgres",
            "ALTER DATABASE shop SET search_path = public, other",
        ),
        ("postgres", table),
        ("ledgerline", table),
        ("shop", table),
    ] {
        output(&mut psql(&old, database, statements));
    }
    let (expected, dump) = dump_all(&old);
    std::fs::write(folder.path().join("all.sql"), dump).unwrap();
    drop(old);

    let new = TestCluster::start().await;
    let mut restore = tool(&new, 0, "bash -o pipefail -c");
    output(
        restore
            .arg(RESTORE_ALL)
            .current_dir(&folder)
            .env("PGUSER", "ledgerline"),
    );
    assert_eq!(dump_all(&new).0, expected);
    let mut as_app = psql(&new, "shop", "SELECT note FROM t");
    assert_eq!(
        output(as_app.envs([("PGUSER", "app"), ("PGPASSWORD", "sesame")])),
        "kept\n"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn routines_and_triggers_are_restored() {
    let cluster = TestCluster::start().await;
    let schema = "CREATE SCHEMA s; SET search_path = s;
        CREATE FUNCTION twice(n numeric DEFAULT 1) RETURNS numeric IMMUTABLE STRICT RETURN 2 * n;
        CREATE TABLE t (n numeric DEFAULT twice() CHECK (twice(n) < 100));
        CREATE INDEX ON t (twice(n));
        CREATE FUNCTION times(numeric, numeric) RETURNS numeric LANGUAGE sql AS 'SELECT $1 * $2';
        CREATE AGGREGATE product(numeric) (SFUNC = times, STYPE = numeric, INITCOND = 1);
        CREATE VIEW v AS SELECT twice(product(n)) FROM t;
        CREATE PROCEDURE add(numeric) BEGIN ATOMIC INSERT INTO t VALUES (twice($1)); END;
        CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = s
            AS 'BEGIN NEW.n := NEW.n + TG_ARGV[0]::int; RETURN NEW; END';
        CREATE TRIGGER bump BEFORE INSERT ON t FOR EACH ROW WHEN (NEW.n > 0) EXECUTE FUNCTION bump(3);
        REVOKE EXECUTE ON PROCEDURE add FROM PUBLIC;
        CALL add(1)";
    output(&mut psql(&cluster, "postgres", schema));
    let query = "CALL s.add(2); TABLE s.v; SELECT proacl FROM pg_proc WHERE proname = 'add'";
    assert_restores(&cluster, "--no-sync", ["postgres", "copy"], query);
}
