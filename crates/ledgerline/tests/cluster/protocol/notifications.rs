//! LISTEN and NOTIFY.

use super::client::{Client, VERSION_3_0};
use super::server::Server;

#[test]
fn a_listener_hears_only_between_its_transactions_and_only_what_commits() {
    let server = Server::shared();
    let (mut listener, mut sender) = (server.connect(), server.connect());
    sender.run("NOTIFY bell, 'early'");
    assert_eq!(listener.query("LISTEN bell"), "LISTEN, idle");
    sender.run("BEGIN; NOTIFY bell, 'undone'; ROLLBACK; NOTIFY \"Bell\"");
    sender.run("BEGIN READ ONLY; NOTIFY bell, 'é''s'; COMMIT");
    assert_eq!(listener.reply(), "heard bell:é's");

    listener.run("BEGIN");
    sender
        .statement("SELECT pg_notify('bell', NULL)")
        .sync()
        .replies();
    assert_eq!(listener.query("UNLISTEN *"), "UNLISTEN, in block");
    assert_eq!(listener.query("ROLLBACK"), "ROLLBACK, heard bell:, idle");

    listener.run("BEGIN; UNLISTEN bell");
    sender.run("NOTIFY bell");
    assert_eq!(listener.query("COMMIT"), "COMMIT, idle");
}

#[test]
fn savepoints_and_exceptions_take_back_their_part_and_equal_notifications_are_sent_once() {
    let server = Server::shared();
    let mut client = server.connect();
    client.run(
        "BEGIN; NOTIFY gong, 'a'; LISTEN gong; SAVEPOINT s; NOTIFY gong, 'b'; UNLISTEN gong; LISTEN chime; \
         ROLLBACK TO s; NOTIFY chime; NOTIFY gong, 'c'; NOTIFY gong, 'b'; NOTIFY gong, 'a'; \
         DO $$ BEGIN NOTIFY gong, 'x'; RAISE 'no'; EXCEPTION WHEN others THEN PERFORM pg_notify('gong', 'd'); END $$",
    );
    assert_eq!(
        client.query("COMMIT"),
        "COMMIT, heard gong:a, heard gong:c, heard gong:b, heard gong:d, idle"
    );
    let channels = "SELECT * FROM pg_listening_channels() c";
    assert_eq!(client.query(channels), "[c], (gong), SELECT 1, idle");
    assert_eq!(
        client.query("DO $$ BEGIN LISTEN chime; NOTIFY chime, '1'; COMMIT; NOTIFY chime, '2'; ROLLBACK; END $$"),
        "DO, heard chime:1, idle"
    );
    client.run("DISCARD ALL");
    assert_eq!(client.query(channels), "[c], SELECT 0, idle");
}

#[test]
fn a_trigger_notifies_however_often_its_statement_has_run() {
    let server = Server::shared();
    // Other tests count the triggers of the usual database.
    server.connect().run("CREATE DATABASE announcing");
    let mut client = Client::open(&server.address);
    client
        .log_in(VERSION_3_0, &["database", "announcing"])
        .replies();
    client.run("CREATE TABLE announced (id bigint PRIMARY KEY, balance bigint); INSERT INTO announced VALUES (1, 0)");
    client.run(
        "CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS \
         $$ BEGIN NOTIFY announced; PERFORM pg_notify('announced', TG_NAME); RETURN NULL; END $$; \
         CREATE TRIGGER soon AFTER UPDATE ON announced FOR EACH ROW EXECUTE FUNCTION announce(); \
         CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON announced INITIALLY DEFERRED \
         FOR EACH ROW EXECUTE FUNCTION announce(); \
         CREATE FUNCTION pay_aloud() RETURNS void LANGUAGE plpgsql AS \
         $$ BEGIN INSERT INTO announced (id) VALUES (nextval('aloud')); NOTIFY announced, 'paid'; END $$; \
         CREATE SEQUENCE aloud START 10; LISTEN announced",
    );
    for _ in 0..10 {
        client.statement("UPDATE announced SET balance = balance + 1 WHERE id = 1");
        assert_eq!(
            client.sync().outcomes(),
            "UPDATE 1, heard announced:, heard announced:soon, heard announced:late, idle"
        );
        assert_eq!(
            client.statement("SELECT pay_aloud()").sync().outcomes(),
            "(), SELECT 1, heard announced:paid, idle"
        );
    }
}

#[test]
fn any_role_may_notify_from_a_partition_and_only_its_own_database_hears() {
    let server = Server::shared();
    let mut outsider = server.connect();
    outsider.run("CREATE DATABASE ringing");
    outsider.run("CREATE ROLE ringer; LISTEN rung");
    let mut client = Client::open(&server.address);
    client
        .log_in(VERSION_3_0, &["database", "ringing"])
        .replies();
    client.run(
        "CREATE TABLE rung (id int PRIMARY KEY) PARTITION BY RANGE (id); \
         CREATE TABLE rung_low PARTITION OF rung FOR VALUES FROM (0) TO (10); \
         CREATE TABLE rung_high PARTITION OF rung DEFAULT; \
         CREATE FUNCTION ring() RETURNS trigger LANGUAGE plpgsql AS \
         $$ BEGIN PERFORM pg_notify('rung', TG_TABLE_NAME); RETURN NULL; END $$; \
         CREATE TRIGGER ring AFTER INSERT ON rung FOR EACH ROW EXECUTE FUNCTION ring(); \
         GRANT INSERT ON rung TO ringer; SET ROLE ringer; LISTEN rung",
    );
    assert_eq!(
        client.query("INSERT INTO rung VALUES (1), (11), (2)"),
        "INSERT 0 3, heard rung:rung_low, heard rung:rung_high, idle"
    );
    assert_eq!(outsider.query("UNLISTEN other"), "UNLISTEN, idle");
}

/// Each transaction here would take the fast path, but for its notification.
#[test]
fn a_pipeline_of_whole_transactions_loses_no_notification() {
    let server = Server::shared();
    let mut client = server.connect();
    client.run("CREATE TABLE tolled (id int PRIMARY KEY, n int); INSERT INTO tolled VALUES (1, 0)");
    let add = "UPDATE tolled SET n = n + 1 WHERE id = 1";
    for round in 0..10 {
        for sql in ["BEGIN", "LISTEN toll", add, "COMMIT"] {
            client.statement(sql);
        }
        for notify in ["NOTIFY toll, 'a'", "SELECT FROM pg_notify('toll', 'b')"] {
            for sql in ["BEGIN", add, notify, "COMMIT", "BEGIN", add, "COMMIT"] {
                client.statement(sql);
            }
        }
        let outcomes = client.sync().outcomes();
        assert!(
            outcomes.ends_with("COMMIT, heard toll:a, heard toll:b, idle"),
            "{round}: {outcomes}"
        );
        client.run("UNLISTEN toll");
    }
    assert_eq!(
        client.query("TABLE tolled"),
        "[id n], (1 50), SELECT 1, idle"
    );
}

#[test]
fn transactions_that_only_notify_never_conflict() {
    let server = Server::shared();
    let (mut first, mut second) = (server.connect(), server.connect());
    first.run("LISTEN peal");
    for level in [
        "",
        "ISOLATION LEVEL REPEATABLE READ",
        "ISOLATION LEVEL SERIALIZABLE",
    ] {
        first.run(&format!("BEGIN {level}; SELECT pg_notify('peal', 'late')"));
        second.run(&format!("BEGIN {level}; NOTIFY peal, 'early'; COMMIT"));
        assert_eq!(
            first.query("COMMIT"),
            "COMMIT, heard peal:early, heard peal:late, idle"
        );
    }
}

#[test]
fn bad_channels_and_payloads_are_refused() {
    let server = Server::shared();
    let mut client = server.connect();
    for operands in [
        "NULL, 'a'",
        "'', 'a'",
        "repeat('a', 64), 'a'",
        "'a', repeat('a', 8000)",
    ] {
        let replies = client.query(&format!("SELECT pg_notify({operands})"));
        assert!(replies.ends_with("ERROR 22023, idle"), "{replies}");
    }
    client.run("SELECT pg_notify(repeat('a', 63), repeat('a', 7999))");
}
