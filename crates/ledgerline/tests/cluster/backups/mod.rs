//! `ledgerline backup` and `restore`, as an operator runs them.

mod encryption;
mod s3;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use indicatif::ProgressBar;
use tempfile::TempDir;
use workload::quillpay;

use crate::bad_input::assert_refused;
use crate::bank::Bank;
use crate::commands::printed;
use crate::dumps::psql;
use crate::fixture::{BINARY, TestCluster, eventually, ledgerline};
use crate::tools::{output, tool};

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../tests/formats")
        .join(name)
}

fn ask(cluster: &TestCluster, statements: &str) -> String {
    output(&mut psql(cluster, "ledgerline", statements))
}

/// Gives the cluster one of every kind of object.
fn furnish(cluster: &TestCluster) {
    for script in ["schema.sql", "backup.sql"] {
        output(tool(cluster, 0, "psql -X -q -d ledgerline -f").arg(fixture(script)));
    }
}

/// In the order of its lines, since that of a table's rows depends on its shards.
fn dump(cluster: &TestCluster) -> Vec<String> {
    let dump = output(&mut tool(cluster, 1, "pg_dumpall"));
    let is_random = |line: &&str| line.starts_with('\\') && line.contains("restrict ");
    let mut lines = Vec::from_iter(dump.lines().filter(|it| !is_random(it)).map(str::to_owned));
    lines.sort();
    lines
}

/// What [`furnish`] has made must work, and not merely look the same.
fn assert_is_furnished(cluster: &TestCluster) {
    let checks = "SELECT ledgerline.check_index('people_by_email'); TABLE sad_people; \
                  INSERT INTO people (email) VALUES ('new@example.com') RETURNING id; \
                  CREATE TABLE later (id int PRIMARY KEY); SELECT count(*) FROM later";
    assert_eq!(ask(cluster, checks), "2\nann@example.com\n3\n0\n");
    let twin = "INSERT INTO people (email) VALUES ('josé@example.com')";
    assert_eq!(
        psql(cluster, "ledgerline", twin).output().unwrap().stderr,
        b"ERROR:  23505\n"
    );
    let mut as_app = psql(
        cluster,
        "shop",
        "INSERT INTO orders (note) VALUES ('b'); SELECT * FROM orders ORDER BY id",
    );
    as_app.envs([("PGUSER", "app"), ("PGPASSWORD", "sesame")]);
    assert_eq!(output(&mut as_app), "-15|B\n-10|A\n");
}

/// A following backup, which is killed when this is dropped.
struct Follower(Child);

impl Follower {
    /// Returns once `command` has finished its snapshot.
    fn start(command: &mut Command) -> Self {
        let mut follower = Self(
            command
                .arg("--follow")
                .stdout(Stdio::piped())
                .spawn()
                .unwrap(),
        );
        let said = BufReader::new(follower.0.stdout.as_mut().unwrap())
            .lines()
            .next();
        assert!(said.unwrap().unwrap().starts_with("following"));
        follower
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

async fn await_coverage(moment: &str, check: impl Fn() -> Output) {
    let parse = |text: &str| match backup::parse_moment(text.trim()).unwrap() {
        // A time is never later than its timestamp, so the backup reaches at least as far as this.
        backup::Moment::Time(time) => time.0,
        backup::Moment::Timestamp(timestamp) => timestamp.0,
    };
    let end = || parse(printed(check()).rsplit(" to ").next().unwrap());
    eventually("the moment is covered", || {
        (end() >= parse(moment)).then_some(())
    })
    .await;
}

async fn larger_cluster() -> TestCluster {
    let cluster = TestCluster::plan(4).await;
    cluster.heal().await;
    cluster
}

async fn assert_books_agree(cluster: &TestCluster) {
    let books = quillpay::verify(&cluster.target(), &[], &ProgressBar::hidden()).await;
    books.unwrap().wrong_answers.expect_none().unwrap();
    assert_eq!(ask(cluster, "SELECT count(*) > 100 FROM transfers"), "t\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn everything_is_restored_into_a_cluster_of_another_size() {
    let (folder, old) = (TempDir::new().unwrap(), TestCluster::start().await);
    let place = folder.path().join("a/b").display().to_string();
    furnish(&old);
    let more = "CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day); \
                CREATE TABLE week PARTITION OF days FOR VALUES FROM (1) TO (8); \
                CREATE TABLE rest PARTITION OF days DEFAULT; INSERT INTO days VALUES (1), (9); ANALYZE";
    ask(&old, more);
    printed(old.command(&format!("backup --to {place}")));
    assert_refused(
        old.command(&format!("backup --to {place}")),
        "there is a backup there already",
    );
    assert_refused(old.command(&format!("restore --from {place}")), "not fresh");
    let expected = dump(&old);
    drop(old);

    let new = larger_cluster().await;
    printed(new.command(&format!("restore --from {place}")));
    assert_eq!(dump(&new), expected);
    assert_is_furnished(&new);
    assert_refused(
        new.command(&format!("restore --from {place}")),
        "has finished already",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_under_load_has_whole_books_and_is_refused_once_it_is_damaged() {
    let (folder, old) = (TempDir::new().unwrap(), TestCluster::start().await);
    let (place, bank) = (folder.path().display(), Bank::open(&old).await);
    printed(old.command(&format!("backup --to {place}")));
    bank.close().await;
    drop(old);

    let (new, restore) = (
        TestCluster::start().await,
        format!("restore --from {place}"),
    );
    let check = || ledgerline(&format!("backup --check --to {place}"));
    let within = |folder: &Path| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let chunks = within(folder.path())
        .filter(|it| it.is_dir())
        .flat_map(|it| within(&it));
    for (file, if_missing) in [
        (chunks.max().unwrap(), "is missing"),
        (folder.path().join("manifest"), "never finished"),
    ] {
        let sound = fs::read(&file).unwrap();
        fs::write(&file, &sound[..sound.len() - 1]).unwrap();
        assert_refused(check(), "fails its checksum");
        assert_refused(new.command(&restore), "fails its checksum");
        fs::remove_file(&file).unwrap();
        assert_refused(check(), if_missing);
        assert_refused(new.command(&restore), if_missing);
        fs::write(&file, sound).unwrap();
    }
    assert_refused(
        new.command(&format!("{restore} --as-of 2001-01-01T00:00Z")),
        "covers only",
    );
    assert!(printed(check()).contains("is sound"));
    printed(new.command(&restore));
    assert_books_agree(&new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_goes_on_after_its_own_death_and_a_nodes() {
    let (folder, old) = (TempDir::new().unwrap(), TestCluster::start().await);
    let (place, bank) = (folder.path().display(), Bank::open(&old).await);
    let follow = || {
        Follower::start(
            old.with_environment(BINARY)
                .args(["backup", "--to", &place.to_string()]),
        )
    };
    drop(follow());
    bank.carries_on().await;
    let follower = follow();
    old.kill("data-2").unwrap();
    bank.carries_on().await;
    let books = "SELECT count(*), sum(payer * amount) FROM transfers; SELECT sum(id * balance) FROM accounts";
    let then = ask(
        &old,
        &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot(); {books}"),
    );
    let (moment, expected) = then.split_once('\n').unwrap();
    bank.carries_on().await;
    bank.close().await;

    await_coverage(moment, || {
        ledgerline(&format!("backup --check --to {place}"))
    })
    .await;
    drop((follower, old));

    let new = TestCluster::start().await;
    printed(new.command(&format!("restore --from {place} --as-of {moment}")));
    assert_eq!(ask(&new, books), expected);
    assert_books_agree(&new).await;
}

/// Neither the rows that register ids nor the twins of indexes may show in a feed, a backup or a dump.
#[tokio::test(flavor = "multi_thread")]
async fn an_outbox_that_is_reindexed_concurrently_is_whole_in_its_feed_its_backup_and_its_dump() {
    let (folder, old) = (TempDir::new().unwrap(), TestCluster::start().await);
    let place = folder.path().display().to_string();
    ask(
        &old,
        "CREATE TABLE outbox (id int PRIMARY KEY, writer xid8 UNIQUE DEFAULT pg_current_xact_id(), seen pg_snapshot DEFAULT pg_current_snapshot())",
    );
    ask(
        &old,
        "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')",
    );
    let open = old.connect(1).await;
    open.batch_execute("BEGIN; SELECT pg_current_xact_id()")
        .await
        .unwrap();
    let follower = Follower::start(
        old.with_environment(BINARY)
            .args(["backup", "--to", &place]),
    );
    for statement in [
        "INSERT INTO outbox VALUES (1)",
        "REINDEX TABLE CONCURRENTLY outbox",
        "INSERT INTO outbox VALUES (2)",
    ] {
        ask(&old, statement);
    }
    let changes = "SELECT substring(data FOR 42) FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table%'";
    assert_eq!(
        ask(&old, changes),
        "table public.outbox: INSERT: id[integer]:1\ntable public.outbox: INSERT: id[integer]:2\n"
    );
    await_coverage(&ask(&old, "SELECT ledgerline.now()"), || {
        ledgerline(&format!("backup --check --to {place}"))
    })
    .await;
    let expected = dump(&old);
    drop((follower, open, old));

    let new = TestCluster::start().await;
    printed(new.command(&format!("restore --from {place}")));
    assert_eq!(dump(&new), expected);
    let poll = "SELECT ledgerline.check_index('outbox_writer_key'), count(*) FROM outbox WHERE writer < pg_snapshot_xmin(pg_current_snapshot())";
    assert_eq!(ask(&new, poll), "2|2\n");
}

/// If this fails, backups that users keep would be misread. Never make the fixture again.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_format_1_is_restored() {
    let (folder, cluster) = (TempDir::new().unwrap(), TestCluster::start().await);
    output(
        Command::new("tar")
            .arg("-xf")
            .arg(fixture("backup-1.tar.xz"))
            .current_dir(&folder),
    );
    printed(cluster.command(&format!("restore --from {}", folder.path().display())));
    assert_is_furnished(&cluster);
}

#[test]
fn a_bad_place_or_time_is_explained() {
    assert_refused(
        ledgerline("backup --check --to /no/such/folder"),
        "there is no folder",
    );
    assert_refused(
        ledgerline("backup --check --to ftp://a/b"),
        "s3://BUCKET/PREFIX",
    );
    assert_refused(ledgerline("backup --check --to s3:///b"), "no valid bucket");
    assert_refused(
        ledgerline("restore --from a --as-of 2027-01-04T13:30"),
        "with its zone",
    );
}
