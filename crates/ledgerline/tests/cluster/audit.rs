//! The audit log of statements.

use std::fs;

use serde_json::Value;

use crate::fixture::TestCluster;
use crate::protocol::client::{Client, VERSION_3_0};

const SCHEMA: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), card text); \
    INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 9) id; \
    CREATE USER teller; CREATE USER chief SUPERUSER; GRANT ALL ON accounts TO teller; \
    CREATE FUNCTION pay(who int) RETURNS void LANGUAGE sql AS 'UPDATE accounts SET balance = balance + 1 WHERE id = who'";

/// A cluster that logs only warnings, apart from the audit, with [`SCHEMA`] and then `settings`.
async fn start(settings: &str) -> TestCluster {
    let variables = [
        ("LEDGERLINE_LOG_FORMAT", "json"),
        ("LEDGERLINE_LOG", "warn"),
    ];
    let cluster = TestCluster::start_insecure(&variables).await;
    let admin = cluster.connect(0).await;
    admin
        .batch_execute(&format!("{SCHEMA}; {settings}"))
        .await
        .unwrap();
    cluster
}

fn log_in(cluster: &TestCluster, user: &str, options: &str) -> Client {
    let mut client = Client::dial(&cluster.sql_addresses()[0]);
    client
        .log_in(
            VERSION_3_0,
            &["user", user, "database", "ledgerline", "options", options],
        )
        .replies();
    client
}

/// A statement's line is written before it is answered, so this need not wait.
fn lines(cluster: &TestCluster, user: &str) -> Vec<Value> {
    let log = fs::read_to_string(&cluster.node("coordinator-1").unwrap().log).unwrap();
    let lines = log
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok());
    lines
        .filter(|line| line["target"] == "statement" && line["user"] == user)
        .collect()
}

fn statements(cluster: &TestCluster, user: &str) -> Vec<String> {
    let show = |line: &Value| {
        let fields = ["kind", "statement", "objects"].map(|it| line[it].as_str());
        Vec::from_iter(fields.into_iter().flatten()).join(" | ")
    };
    lines(cluster, user).iter().map(show).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_are_audited_by_kind_without_their_literals_wherever_they_hide() {
    let cluster = start("ALTER ROLE teller SET pgaudit.log = 'write, ddl'").await;
    let mut teller = log_in(&cluster, "teller", "");
    let padding = "1, ".repeat(3000);
    for statement in [
        "SELECT * FROM accounts",
        "UPDATE accounts /* 4111 */ SET card = '4111' WHERE id = 1",
        "PREPARE p AS DELETE FROM accounts WHERE id = $1; EXECUTE p(9)",
        "WITH gone AS (DELETE FROM accounts WHERE 8 = id) SELECT",
        "SELECT pay(1)",
        "DO $$ BEGIN EXECUTE 'CREATE TEMP TABLE t (n int)'; TRUNCATE accounts; END $$",
    ] {
        teller.run(statement);
    }
    assert_eq!(
        statements(&cluster, "teller"),
        [
            "write | UPDATE accounts SET card = $1 WHERE id = $2",
            "write | DELETE FROM accounts WHERE id = $1",
            "read,write | WITH gone AS (DELETE FROM accounts WHERE $1 = id) SELECT",
            "write | UPDATE | public.accounts",
            "ddl | CREATE TABLE | pg_temp.t",
            "write | TRUNCATE TABLE | public.accounts",
        ]
    );
    teller.run(&format!(
        "WITH p AS (SELECT ARRAY[{padding} 1]) DELETE FROM accounts"
    ));
    let line = lines(&cluster, "teller").pop().unwrap();
    assert!(
        line["statement"]
            .as_str()
            .unwrap()
            .ends_with("DELETE FROM accounts")
    );
    assert!(
        line["from"].as_str().unwrap().starts_with("127.0.0.1:") && line["role"] == "teller",
        "{line}"
    );
    assert!(lines(&cluster, "ledgerline").is_empty());
}

/// Another session has first planned the same statement, with its call inlined.
#[tokio::test(flavor = "multi_thread")]
async fn the_statements_of_a_simple_function_and_of_a_loop_are_audited() {
    let total = "CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(balance) FROM accounts'";
    let cluster = start(total).await;
    let mut chief = log_in(&cluster, "chief", "");
    for statement in [
        "SELECT total()",
        "SET pgaudit.log = 'read, write'",
        "SELECT total()",
        "DO 'BEGIN FOR n IN 1..9 LOOP DELETE FROM accounts WHERE id = n; END LOOP; END'",
    ] {
        chief.run(statement);
    }
    let logged = statements(&cluster, "chief");
    let count = |line: &str| logged.iter().filter(|it| *it == line).count();
    assert_eq!(count("read | SELECT | public.accounts"), 1, "{logged:?}");
    assert_eq!(count("write | DELETE | public.accounts"), 9, "{logged:?}");
}

/// A batch follows templates. One of its members overdraws, so it is refused and run again in parts.
#[tokio::test(flavor = "multi_thread")]
async fn each_statement_of_a_pipeline_is_audited_once_though_it_is_retried_unseen() {
    let cluster = start("ALTER ROLE teller SET log_statement = 'mod'; ALTER ROLE teller SET ledgerline.log_literals = on").await;
    let mut teller = log_in(&cluster, "teller", "");
    teller
        .parse(
            "debit",
            "UPDATE accounts SET balance = balance - $1 WHERE id = $2",
        )
        .sync()
        .replies();
    let mut expected = Vec::new();
    for amounts in [[1, 1, 1, 1], [2, 2, 2, 2], [3, 3, 3, 900]] {
        for (id, amount) in (1..).zip(amounts) {
            teller
                .bind("", "debit", &[&amount.to_string(), &format!("{id}")])
                .execute("", 0)
                .sync();
            expected.push(format!("$1 = '{amount}', $2 = '{id}'"));
        }
        amounts.iter().for_each(|_| drop(teller.replies()));
    }
    teller.run("UPDATE accounts SET card = 'my password' WHERE id = 1");
    let mut lines = lines(&cluster, "teller");
    assert!(!lines.pop().unwrap().to_string().contains("my password"));
    assert_eq!(
        Vec::from_iter(lines.iter().map(|it| it["parameters"].as_str().unwrap())),
        expected
    );

    let routes = "SELECT fast_path_calls > 0 AND retries > 0 FROM ledgerline.statements WHERE query LIKE 'UPDATE%balance - %'";
    assert!(
        cluster
            .connect(0)
            .await
            .query_one(routes, &[])
            .await
            .unwrap()
            .get::<_, bool>(0)
    );

    // A call that would follow a template is audited too.
    for _ in 0..4 {
        teller.statement("SELECT pay(2)").sync().replies();
    }
    assert_eq!(
        statements(&cluster, "teller")[expected.len() + 1..],
        ["write | UPDATE | public.accounts"; 4]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_role_can_end_the_audit_of_its_own_session() {
    let cluster = start("ALTER ROLE ALL SET pgaudit.log = 'write'").await;
    let mut teller = log_in(&cluster, "teller", "");
    for attempt in [
        "SET pgaudit.log = 'none'",
        "SELECT set_config('pgaudit.log', 'none', false)",
        "RESET log_statement",
        "SET ledgerline.log_literals = on",
        "ALTER ROLE teller SET pgaudit.log = 'none'",
        "CREATE FUNCTION pg_temp.f() RETURNS int SET pgaudit.log = 'none' RETURN 1",
    ] {
        assert!(teller.query(attempt).contains("42501"), "{attempt}");
    }
    let mut chief = log_in(&cluster, "chief", "-c pgaudit.log=none");
    assert!(chief.query("SET pgaudit.log = 'rite'").contains("22023"));
    chief.run("SET pgaudit.log = 'none'; SET ROLE teller; DELETE FROM accounts; RESET ROLE; ALTER ROLE ALL RESET ALL");
    assert_eq!(
        statements(&cluster, "chief"),
        [
            "write | DELETE FROM accounts",
            "ddl | ALTER ROLE ALL RESET ALL"
        ]
    );
    assert_eq!(lines(&cluster, "chief")[0]["role"], "teller");
}
