//! What the scripts in `tests/sql` cannot show of privileges: logins, COPY, the details of errors,
//! and the log.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::Instant;

use local::{Security, Signal};

use crate::fixture::{TestCluster, eventually};
use crate::login::{self, PASSWORD};
use crate::tools::tool;

const SECRET: &str = "open-sesame";
const BANK: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, iban text UNIQUE, balance int CHECK (balance >= 0));
    CREATE TABLE cards (account int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO accounts VALUES (4711, 'DE99', 31337);
    INSERT INTO cards VALUES (4711);
    CREATE USER teller PASSWORD 'open-sesame';
    GRANT SELECT (balance), UPDATE, DELETE, INSERT (id) ON accounts TO teller;
";

async fn bank() -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.connect(0).await.batch_execute(BANK).await.unwrap();
    cluster
}

/// psql, logging in to the second coordinator as `teller`.
fn teller(cluster: &TestCluster) -> Command {
    let mut psql = tool(cluster, 1, "psql -X -At -U teller ledgerline");
    psql.env("PGPASSWORD", SECRET);
    psql
}

/// All that psql prints when it runs `script` as `teller`.
fn run(cluster: &TestCluster, script: &str) -> String {
    let mut psql = teller(cluster);
    psql.stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut psql = psql.spawn().unwrap();
    // A psql that has been turned away reads nothing.
    let _ = psql.stdin.take().unwrap().write_all(script.as_bytes());
    let output = psql.wait_with_output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[track_caller]
fn assert_says(output: &str, expected: &str) {
    assert!(output.contains(expected), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_ends_where_a_new_login_would_be_refused() {
    let cluster = bank().await;
    let owner = cluster.connect(0).await;
    let changes = [
        (
            "ALTER ROLE teller NOLOGIN",
            "ALTER ROLE teller LOGIN",
            "not permitted to log in",
        ),
        (
            "REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC",
            "GRANT CONNECT ON DATABASE ledgerline TO teller",
            "permission denied for database",
        ),
    ];
    for (revocation, grant, refusal) in changes {
        // The shell escape revokes through the other coordinator, between two statements.
        let port = cluster.sql_port(0);
        let script = format!(
            "SELECT 'before';\n\\! PGPASSWORD={PASSWORD} psql -p {port} -U ledgerline -c '{revocation}' ledgerline\nSELECT 'after';"
        );
        let output = run(&cluster, &script);
        assert_says(&output, "before");
        assert_says(&output, refusal);
        assert!(!output.contains("after"), "{output}");
        assert_says(&run(&cluster, "SELECT 1"), "FATAL");
        owner.batch_execute(grant).await.unwrap();
    }
    let usurper = run(
        &cluster,
        "SET SESSION AUTHORIZATION ledgerline; SET ROLE postgres;",
    );
    assert_eq!(usurper.matches("permission denied").count(), 2, "{usurper}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_has_no_more_connections_to_a_coordinator_than_its_limit() {
    let cluster = bank().await;
    let owner = cluster.connect(0).await;
    owner
        .batch_execute("ALTER ROLE teller CONNECTION LIMIT 1")
        .await
        .unwrap();
    let second = run(
        &cluster,
        "\\! psql -X -At -U teller -c 'SELECT 42' ledgerline\n",
    );
    assert_says(&second, "too many connections for role");
    let is_admitted = || run(&cluster, "SELECT 42").contains("42\n").then_some(());
    eventually("the first connection is forgotten", is_admitted).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_takes_the_privileges_of_the_columns_that_it_names() {
    let cluster = bank().await;
    for refused in [
        "accounts TO STDOUT",
        "(TABLE cards) TO STDOUT",
        "accounts FROM STDIN",
    ] {
        assert_says(
            &run(&cluster, &format!("COPY {refused};")),
            "permission denied",
        );
    }
    assert_eq!(
        run(&cluster, "COPY accounts (balance) TO STDOUT;"),
        "31337\n"
    );
    assert_eq!(
        run(&cluster, "COPY accounts (id) FROM STDIN;\n1\n\\.\n"),
        "COPY 1\n"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_error_shows_only_values_that_its_role_may_read() {
    let cluster = bank().await;
    let failing = [
        "UPDATE accounts SET balance = -1;",
        "DELETE FROM accounts;",
        "INSERT INTO accounts (id) VALUES (4711);",
    ];
    for statement in failing {
        let output = run(&cluster, statement);
        assert_says(&output, "violates");
        assert!(!output.contains("DETAIL"), "{output}");
    }
    let owner = cluster.connect(0).await;
    owner
        .batch_execute("GRANT SELECT (id) ON accounts TO teller")
        .await
        .unwrap();
    let shown = || failing.map(|it| run(&cluster, it).contains("4711"));
    assert_eq!(shown(), [false, true, true]);
    owner
        .batch_execute("GRANT SELECT ON accounts TO teller")
        .await
        .unwrap();
    assert_eq!(shown(), [true; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_and_committed_changes_are_logged_and_passwords_never() {
    let cluster = bank().await;
    let undone = "BEGIN; CREATE ROLE fleeting; ROLLBACK";
    cluster
        .connect(0)
        .await
        .batch_execute(undone)
        .await
        .unwrap();
    run(
        &cluster,
        &format!("TABLE cards; ALTER ROLE postgres PASSWORD '{SECRET}';"),
    );
    let read = || {
        String::from_iter(
            cluster
                .nodes()
                .iter()
                .map(|it| fs::read_to_string(&it.log).unwrap()),
        )
    };
    let complete = || Some(read()).filter(|logs| logs.contains("must be superuser"));
    let logs = eventually("the refusals are logged", complete).await;
    assert_says(&logs, "role teller: INHERIT, LOGIN, password changed");
    assert_says(&logs, "teller=wd/ledgerline");
    assert_says(&logs, "permission denied for table cards");
    for absent in [SECRET, "SCRAM-SHA-256$", "fleeting"] {
        assert!(!logs.contains(absent), "{logs}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn without_passwords_an_unknown_name_is_the_superuser_until_there_are_roles() {
    let cluster = TestCluster::plan_with(3, Security::Off).await;
    cluster.start().unwrap();
    let settings = format!(
        "host=127.0.0.1 port={} user=newcomer dbname=ledgerline",
        cluster.sql_port(0)
    );
    let (newcomer, _) = login::open(&settings).await.unwrap();
    let name = newcomer
        .query_one("SELECT current_user::text", &[])
        .await
        .unwrap();
    assert_eq!(name.get::<_, &str>(0), "ledgerline");
    newcomer.batch_execute(BANK).await.unwrap();
    let refusal = login::open(&settings).await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "28000");
    assert_says(&run(&cluster, "TABLE cards;"), "permission denied");
}

/// Sets `CLOCK_MONOTONIC` back by the nanoseconds in the file `$LOST`, as a suspension would have.
const SUSPENDED_CLOCK: &str = r#"
    #include <fcntl.h>
    #include <stdlib.h>
    #include <sys/mman.h>
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    static volatile long *lost;
    __attribute__((constructor)) static void map(void) {
        lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST"), O_RDONLY), 0);
    }
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int outcome = syscall(SYS_clock_gettime, clock, time);
        if (lost && clock == CLOCK_MONOTONIC) {
            long now = time->tv_sec * 1000000000L + time->tv_nsec - *lost;
            *time = (struct timespec){now / 1000000000L, now % 1000000000L};
        }
        return outcome;
    }
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_holds_on_a_coordinator_whose_machine_was_suspended() {
    let (cluster, name) = (bank().await, "coordinator-2");
    let [source, library, lost] = ["clock.c", "clock.so", "lost"].map(|it| cluster.dir().join(it));
    fs::write(&source, SUSPENDED_CLOCK).unwrap();
    fs::write(&lost, [0; 8]).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o"])
        .args([&library, &source]);
    assert!(cc.status().unwrap().success());
    let mut suspensible = local::Cluster::clone(&cluster);
    suspensible.set_default("LD_PRELOAD", library.to_str().unwrap());
    suspensible.set_default("LOST", lost.to_str().unwrap());
    suspensible.kill(name).unwrap();
    suspensible.start().unwrap();

    let (owner, clerk) = (cluster.connect(0).await, cluster.connect(1).await);
    let (clock, mut lost_nanos) = (fs::File::options().write(true).open(lost).unwrap(), 0);
    for _ in 0..3 {
        owner
            .batch_execute("GRANT SELECT ON cards TO teller")
            .await
            .unwrap();
        clerk
            .batch_execute("SET ROLE teller; BEGIN; TABLE cards")
            .await
            .unwrap();
        cluster.signal(name, Signal::STOP).unwrap();
        let threads = format!("/proc/{}/task", cluster.pid(name).unwrap());
        let is_stopped = |it: fs::DirEntry| {
            let stat = fs::read_to_string(it.path().join("stat"));
            stat.map_or(true, |stat| stat.contains(") T "))
        };
        let has_stopped = || {
            fs::read_dir(&threads)
                .unwrap()
                .flatten()
                .all(is_stopped)
                .then_some(())
        };
        eventually("it has stopped", has_stopped).await;
        let began = Instant::now();
        owner
            .batch_execute("REVOKE SELECT ON cards FROM teller")
            .await
            .unwrap();
        lost_nanos += began.elapsed().as_nanos() as u64;
        clock.write_all_at(&lost_nanos.to_ne_bytes(), 0).unwrap();
        cluster.signal(name, Signal::CONT).unwrap();
        assert!(clerk.batch_execute("TABLE cards").await.is_err());
        clerk.batch_execute("ROLLBACK").await.unwrap();
    }
}
