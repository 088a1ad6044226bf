//! Who may log in on the SQL port.

use std::fs;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tls::OperatorFolder;

use crate::bad_input::assert_refused;
use crate::commands::printed;
use crate::fixture::{BINARY, TestCluster};
use crate::login::{self, PASSWORD};
use crate::protocol::client::{Client, SSL_REQUEST, VERSION_3_0};

/// The SQLSTATE with which a login fails, if it does.
async fn refusal(cluster: &TestCluster, user: &str, password: &str) -> Option<String> {
    let port = cluster.sql_port(1);
    let settings =
        format!("host=127.0.0.1 port={port} dbname=postgres user={user} password={password}");
    let error = login::open(&settings).await.err()?;
    Some(error.code().unwrap().code().to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn psql_gets_in_only_with_tls_and_the_password_and_knows_whom_it_has_reached() {
    let cluster = TestCluster::start().await;
    let elsewhere = TempDir::new().unwrap();
    OperatorFolder::at(elsewhere.path()).furnish().unwrap();
    let psql = |settings: &str| {
        let mut psql = cluster.with_environment("psql");
        psql.args(["-XAtw", "-c", "SHOW ssl", settings])
            .output()
            .unwrap()
    };
    for settings in [
        "channel_binding=require",
        "channel_binding=disable",
        "host=localhost",
        "ssl_max_protocol_version=TLSv1.2",
    ] {
        assert_eq!(printed(psql(settings)), "on\n");
    }
    let other_authority = format!("sslrootcert={}/ca.crt", elsewhere.path().display());
    for (settings, complaint) in [
        ("sslmode=disable", "only connections with SSL"),
        ("password=guess", "password authentication failed"),
        ("user=nobody", "password authentication failed"),
        (&other_authority, "certificate verify failed"),
        (
            "host=elsewhere hostaddr=127.0.0.1",
            "does not match host name",
        ),
    ] {
        assert_refused(psql(settings), complaint);
    }
    let log = fs::read_to_string(&cluster.node("coordinator-1").unwrap().log).unwrap();
    for event in [
        "logged in",
        "the password is wrong",
        "no such role",
        "did not ask for TLS",
    ] {
        assert!(log.contains(event), "{log}");
    }
    assert!(!log.contains(PASSWORD) && !log.contains("guess"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_role_has_a_salt_of_its_own_that_every_coordinator_agrees_on() {
    let cluster = TestCluster::start().await;
    let salt = |coordinator: usize, user: &str| {
        let mut client = Client::open(&cluster.sql_addresses()[coordinator]);
        client.log_in(VERSION_3_0, &["user", user]).next_message();
        let challenge = client.begin_scram(b"n,,n=,r=nonce");
        challenge.split_once(",s=").unwrap().1.to_owned()
    };
    assert_eq!(salt(0, "nobody"), salt(1, "nobody"));
    assert_ne!(salt(0, "nobody"), salt(0, "somebody"));
    assert_eq!(salt(0, "nobody").len(), salt(0, "ledgerline").len());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_roles_salt_does_not_follow_from_the_first_password() {
    let mut salts = Vec::new();
    let mut verifier = None;
    for _ in 0..2 {
        let cluster = TestCluster::plan(3).await;
        let path = cluster
            .operator()
            .unwrap()
            .path()
            .join(tls::files::VERIFIER);
        let secrets = tls::files::read_secret(&path).unwrap();
        let own = secrets.lines().next().unwrap();
        let shared = verifier.get_or_insert_with(|| own.to_owned());
        tls::files::write(&path, &secrets.replace(own, shared)).unwrap();
        cluster.start().unwrap();
        let mut client = Client::open(&cluster.sql_addresses()[0]);
        client
            .log_in(VERSION_3_0, &["user", "nobody"])
            .next_message();
        let challenge = client.begin_scram(b"n,,n=,r=nonce");
        salts.push(challenge.split_once(",s=").unwrap().1.to_owned());
    }
    assert_ne!(salts[0], salts[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_logs_in_only_while_it_may_and_with_its_own_present_password() {
    let cluster = TestCluster::start().await;
    let superuser = cluster.connect(0).await;
    for (change, user, password, expected) in [
        (
            "CREATE ROLE teller LOGIN",
            "teller",
            PASSWORD,
            Some("28P01"),
        ),
        ("ALTER ROLE teller PASSWORD 'öne'", "teller", "öne", None),
        (
            "ALTER ROLE teller PASSWORD 'two'",
            "teller",
            "öne",
            Some("28P01"),
        ),
        (
            "ALTER ROLE teller VALID UNTIL '2001-01-01'",
            "teller",
            "two",
            Some("28P01"),
        ),
        (
            "ALTER ROLE teller VALID UNTIL 'infinity'",
            "teller",
            "two",
            None,
        ),
        ("ALTER ROLE teller NOLOGIN", "teller", "two", Some("28000")),
        ("DROP ROLE teller", "teller", "two", Some("28P01")),
        ("", "postgres", PASSWORD, None),
        (
            "ALTER ROLE ledgerline PASSWORD 'new'",
            "ledgerline",
            "new",
            None,
        ),
        ("", "ledgerline", PASSWORD, Some("28P01")),
        ("", "postgres", PASSWORD, Some("28P01")),
    ] {
        superuser.batch_execute(change).await.unwrap();
        let state = refusal(&cluster, user, password).await;
        assert_eq!(state.as_deref(), expected, "{user}, after {change}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cleared_password_does_not_fall_back_to_the_first_one() {
    let cluster = TestCluster::start().await;
    let superuser = cluster.connect(0).await;
    for change in [
        "ALTER ROLE postgres PASSWORD NULL",
        "ALTER ROLE postgres PASSWORD 'own'; ALTER ROLE postgres PASSWORD ''",
    ] {
        superuser.batch_execute(change).await.unwrap();
        let state = refusal(&cluster, "postgres", PASSWORD).await;
        assert_eq!(state.as_deref(), Some("28P01"), "after {change}");
    }
    assert_eq!(refusal(&cluster, "ledgerline", PASSWORD).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_runs_before_the_proof() {
    let cluster = TestCluster::start().await;
    let address = &cluster.sql_addresses()[0];
    let mut hasty = Client::open(address);
    hasty
        .log_in(VERSION_3_0, &[])
        .simple("SELECT 1")
        .next_message();
    assert_eq!(hasty.replies(), "FATAL 08P01, closed");

    let mut smuggler = Client::dial(address);
    smuggler.packet(SSL_REQUEST, b"").log_in(VERSION_3_0, &[]);
    assert_eq!(smuggler.byte(), Some(b'S'));
    const TLS_ALERT: u8 = 21;
    assert!(matches!(smuggler.byte(), None | Some(TLS_ALERT)));
}

#[tokio::test(flavor = "multi_thread")]
async fn guesses_are_slowed_and_lock_nobody_out() {
    let cluster = TestCluster::start().await;
    let mut took = Duration::ZERO;
    for guess in 0..7 {
        let began = Instant::now();
        let state = refusal(&cluster, "ledgerline", &guess.to_string()).await;
        assert_eq!(state.as_deref(), Some("28P01"));
        took = began.elapsed();
    }
    assert!(took >= Duration::from_secs(1));
    assert_eq!(refusal(&cluster, "ledgerline", PASSWORD).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_insecure_local_cluster_declines_tls_and_its_environment_says_so() {
    let cluster = TestCluster::plan_with(3, local::Security::Off).await;
    assert!(printed(cluster.command("local start --insecure")).contains("no password"));
    let mut client = Client::dial(&cluster.sql_addresses()[0]);
    assert_eq!(client.packet(SSL_REQUEST, b"").byte(), Some(b'N'));
    assert!(client.log_in(VERSION_3_0, &[]).replies().ends_with("idle"));
    let script = format!(
        "eval \"$({BINARY} local env --dir \"$0\")\"; {BINARY} status; psql -XAtc 'SHOW ssl'"
    );
    let mut shell = std::process::Command::new("sh");
    let said = shell.args(["-ec", &script]).arg(cluster.dir()).output();
    assert!(printed(said.unwrap()).ends_with("\noff\n"));
}
