//! Runs psql, pg_dump and pg_restore as they are. The README in `tests/tools` explains the files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::fixture::TestCluster;

#[tokio::test(flavor = "multi_thread")]
async fn psql_describes_a_schema_as_it_does_in_postgres() {
    let cluster = TestCluster::start().await;
    create_database(&cluster, "shop");
    restore(&cluster, "shop", "shop.sql");

    let mut psql = tool(&cluster, 1, "psql -X -e -q shop");
    psql.stdin(File::open(file("describe.psql")).unwrap());
    assert_same_lines(&output(&mut psql), &recorded("describe.out"));

    let databases = output(&mut tool(&cluster, 1, r"psql -X -A -c \l+ shop"));
    assert!(
        databases.contains("\nshop|postgres|UTF8|C.UTF-8|C.UTF-8|"),
        "{databases}"
    );
    let roles = output(&mut tool(&cluster, 1, r"psql -X -A -c \du+ shop"));
    assert!(roles.contains("\npostgres|Superuser"), "{roles}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_from_postgres_is_restored_and_dumped_again_unchanged() {
    let cluster = TestCluster::start().await;
    create_database(&cluster, "shop");
    restore(&cluster, "shop", "shop.dump");
    assert_dumps_as_postgres_did(&cluster, "shop");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_is_made_and_restored_by_several_connections_at_once() {
    let cluster = TestCluster::start().await;
    create_database(&cluster, "shop");
    restore(&cluster, "shop", "shop.dump");

    for format in ["custom", "directory"] {
        let jobs = if format == "directory" { 3 } else { 1 };
        let archive = cluster.dir().join(format);
        let dump = format!("pg_dump shop --format {format} --jobs {jobs} --file");
        output(tool(&cluster, 0, &dump).arg(&archive));
        create_database(&cluster, format);
        let restore = format!("pg_restore --exit-on-error --jobs 3 --dbname {format}");
        output(tool(&cluster, 1, &restore).arg(&archive));
        assert_dumps_as_postgres_did(&cluster, format);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn roles_and_privileges_are_described_and_dumped_as_in_postgres() {
    // One cluster is given the statements, and another the dump that PostgreSQL made after them.
    for script in ["access.sql", "access.dump"] {
        let cluster = TestCluster::start().await;
        create_database(&cluster, "till");
        let statements = cluster.dir().join(script);
        fs::write(
            &statements,
            recorded(script).replace("CREATE ROLE postgres;", ""),
        )
        .unwrap();
        output(tool(&cluster, 0, "psql -X -v ON_ERROR_STOP=1 till -f").arg(statements));

        let programs = ["pg_dumpall --roles-only", "pg_dump till"];
        let dump = programs
            .map(|it| output(&mut tool(&cluster, 1, it)))
            .concat();
        let dump = Vec::from_iter(dump.lines().filter(|it| !it.contains("ROLE ledgerline")));
        assert_same_lines(
            &essence(&dump.join("\n")),
            &essence(&recorded("access.dump")),
        );
        if script == "access.sql" {
            let mut psql = tool(&cluster, 1, "psql -X -e -q till");
            psql.stdin(File::open(file("access.psql")).unwrap());
            assert_same_lines(&output(&mut psql), &recorded("access.out"));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_view_gives_the_same_rows_and_can_still_be_written() {
    let cluster = TestCluster::start().await;
    let observe = |database: &str| {
        let mut psql = tool(&cluster, 1, "psql -X -A -q -v ON_ERROR_STOP=1");
        output(
            psql.arg(database)
                .stdin(File::open(file("views.psql")).unwrap()),
        )
    };
    create_database(&cluster, "original");
    restore(&cluster, "original", "views.sql");
    assert_same_lines(&observe("original"), &recorded("views.out"));
    for (source, copy) in [("original", "copy"), ("copy", "second")] {
        let dump = cluster.dir().join(copy);
        output(tool(&cluster, 0, "pg_dump --file").arg(&dump).arg(source));
        create_database(&cluster, copy);
        output(
            tool(&cluster, 0, "psql -X -v ON_ERROR_STOP=1 -f")
                .arg(&dump)
                .arg(copy),
        );
        assert_same_lines(&observe(copy), &recorded("views.out"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_whose_text_is_longer_than_any_row_is_restored() {
    assert_value_is_restored("bytea", "repeat('x', 9000000)::bytea").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_takes_far_more_room_in_memory_is_dumped() {
    assert_value_is_restored("int[]", "array_fill(7, ARRAY[1100000])").await;
}

/// From an archive that is not compressed, `pg_restore` sends each row in one message.
async fn assert_value_is_restored(ty: &str, value: &str) {
    let cluster = TestCluster::start().await;
    let run = |database: &str, statements: &str| {
        output(tool(&cluster, 0, &format!("psql -X -A -t {database} -c")).arg(statements))
    };
    create_database(&cluster, "original");
    let create = format!("CREATE TABLE t (id int PRIMARY KEY, v {ty})");
    run("original", &create);
    run("original", &format!("INSERT INTO t VALUES (1, {value})"));

    let archive = cluster.dir().join("archive");
    let dump = "pg_dump original --format custom --compress 0 --file";
    output(tool(&cluster, 0, dump).arg(&archive));
    create_database(&cluster, "copy");
    output(tool(&cluster, 1, "pg_restore --exit-on-error --dbname copy").arg(&archive));
    assert_eq!(run("copy", &format!("SELECT v = {value} FROM t")), "t\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn rare_expressions_mean_the_same_once_they_are_restored() {
    let cluster = TestCluster::start().await;
    create_database(&cluster, "original");
    restore(&cluster, "original", "rare.sql");
    let dump = cluster.dir().join("dump");
    output(tool(&cluster, 0, "pg_dump original --file").arg(&dump));
    create_database(&cluster, "copy");
    output(tool(&cluster, 0, "psql -X -v ON_ERROR_STOP=1 copy -f").arg(&dump));
    for database in ["original", "copy"] {
        let mut psql = tool(&cluster, 1, "psql -X -A -t -c");
        psql.args(["TABLE rare", "-c", "TABLE a_view", database]);
        assert_same_lines(&output(&mut psql), &recorded("rare.out"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_names_an_index_is_restored_after_it() {
    let cluster = TestCluster::start().await;
    create_database(&cluster, "original");
    restore(&cluster, "original", "indexes.sql");
    let archive = cluster.dir().join("archive");
    output(tool(&cluster, 0, "pg_dump original --format custom --file").arg(&archive));
    let original = output(&mut tool(&cluster, 1, "pg_dump original"));
    for jobs in [1, 3] {
        let copy = format!("copy{jobs}");
        create_database(&cluster, &copy);
        let restore = format!("pg_restore --exit-on-error --jobs {jobs} --dbname {copy}");
        output(tool(&cluster, 1, &restore).arg(&archive));
        let dump = output(tool(&cluster, 1, "pg_dump").arg(&copy));
        assert_same_lines(&essence(&dump), &essence(&original));
        let mut psql = tool(&cluster, 1, "psql -X -A -t -c");
        let names = output(psql.args(["TABLE above", &copy]));
        assert_eq!(names, "renamed|z_pkey|{other.listed}|t\n");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_that_no_dump_could_restore_is_refused() {
    let cluster = TestCluster::start().await;
    create_database(&cluster, "original");
    let psql = || tool(&cluster, 0, "psql -X -v VERBOSITY=sqlstate original -c");
    let assert_refused = |change: &str, state: &str| {
        let answer = psql().arg(format!("ALTER TABLE t {change}")).output();
        let complaint = String::from_utf8(answer.unwrap().stderr).unwrap();
        assert!(complaint.contains(state), "{change}: {complaint}");
    };
    output(psql().arg("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)"));

    assert_refused("ADD c text DEFAULT 't_pkey'::regclass", "0A000");
    assert_refused("ADD c text DEFAULT '{t,t_pkey}'::regclass[]", "0A000");
    assert_refused("ALTER id SET DEFAULT 't_pkey'::regclass::int", "0A000");
    let generated = "ADD c oid GENERATED ALWAYS AS ('t_pkey'::regclass) STORED";
    assert_refused(generated, "0A000");
    output(psql().arg("ALTER TABLE t ADD c text DEFAULT to_regclass('t_pkey')"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_keeps_the_locale_of_its_database_and_the_collations_in_it() {
    let cluster = TestCluster::start().await;
    let run = |database: &str, sql: &str| {
        output(tool(&cluster, 1, "psql -X -A -t -q -c").args([sql, database]))
    };
    for (locale, lower) in [("C", "É"), ("C.UTF-8", "é")] {
        output(tool(&cluster, 0, "createdb kept --template template0 --locale").arg(locale));
        run(
            "kept",
            r#"CREATE TABLE t (d text, c text COLLATE "C", u text COLLATE "C.utf8",
                 a text GENERATED ALWAYS AS (lower(d) || lower(c) || lower(u)) STORED,
                 b text GENERATED ALWAYS AS (lower(d COLLATE "C") || lower(d)) STORED,
                 e text DEFAULT lower('É' COLLATE "C.utf8"), f text DEFAULT lower('É'::name));
               CREATE VIEW v AS SELECT lower(d COLLATE "C") AS x, lower(c COLLATE "C.utf8") AS y FROM t"#,
        );
        let dump = cluster.dir().join("dump");
        output(tool(&cluster, 0, "pg_dump kept --create --file").arg(&dump));
        run("postgres", "DROP DATABASE kept WITH (FORCE)");
        output(tool(&cluster, 0, "psql -X -v ON_ERROR_STOP=1 postgres -f").arg(&dump));

        run("kept", "INSERT INTO t VALUES ('É', 'É', 'É')");
        let query = "SELECT current_setting('lc_ctype'), a, b, e, f, x, y FROM t, v";
        let expected = format!("{locale}|{lower}Éé|É{lower}|é|É|É|é\n");
        assert_eq!(run("kept", query), expected);
        run("postgres", "DROP DATABASE kept WITH (FORCE)");
    }
}

fn create_database(cluster: &TestCluster, name: &str) {
    output(tool(cluster, 0, "createdb").arg(name));
}

fn restore(cluster: &TestCluster, database: &str, script: &str) {
    let mut psql = tool(cluster, 0, "psql -X -v ON_ERROR_STOP=1 -f");
    output(psql.arg(file(script)).arg(database));
}

fn assert_dumps_as_postgres_did(cluster: &TestCluster, database: &str) {
    let dump = output(tool(cluster, 1, "pg_dump").arg(database));
    assert_same_lines(&essence(&dump), &essence(&recorded("shop.dump")));
}

/// A dump without what varies with pg_dump's version, and with each table's rows in order.
fn essence(dump: &str) -> String {
    let noise = ["--", "SET ", "\\restrict", "\\unrestrict"];
    let is_noise = |line: &str| line.is_empty() || noise.iter().any(|it| line.starts_with(it));
    let mut lines: Vec<_> = dump.lines().filter(|line| !is_noise(line)).collect();
    for rows in lines.split_mut(|line| !line.contains('\t')) {
        rows.sort_unstable();
    }
    lines.join("\n")
}

fn assert_same_lines(actual: &str, expected: &str) {
    for (number, (line, wanted)) in (1..).zip(actual.lines().zip(expected.lines())) {
        assert_eq!(line, wanted, "at line {number} of:\n{actual}");
    }
    assert_eq!(actual.lines().count(), expected.lines().count());
}

pub fn tool(cluster: &TestCluster, coordinator: usize, words: &str) -> Command {
    let mut words = words.split(' ');
    let mut command = cluster.with_environment(words.next().unwrap());
    command.args(words).stdin(Stdio::null());
    command.env("PGPORT", cluster.sql_port(coordinator).to_string());
    command
        .env_remove("PGDATABASE")
        .envs([("PGUSER", "postgres"), ("LC_ALL", "C.UTF-8")]);
    command
}

pub fn output(command: &mut Command) -> String {
    let output = (command.output()).expect("PostgreSQL's client programs are installed");
    let complaints = String::from_utf8_lossy(&output.stderr);
    let is_clean = output.status.success() && !complaints.contains("ERROR");
    assert!(is_clean, "{command:?}: {complaints}");
    String::from_utf8(output.stdout).unwrap()
}

fn file(name: &str) -> PathBuf {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    root.join("tests/tools").join(name)
}

fn recorded(name: &str) -> String {
    fs::read_to_string(file(name)).unwrap()
}
