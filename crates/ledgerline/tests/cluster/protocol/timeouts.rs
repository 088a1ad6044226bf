//! The timeouts that end a wait or a session, and cancellation in each kind of wait.

use super::server::Server;

#[test]
fn each_kind_of_wait_is_ended_by_either_timeout_and_by_a_cancel() {
    let server = Server::shared();
    let mut holder = server.with_accounts("awaited");
    holder.run("BEGIN; SELECT pg_advisory_lock(4711), * FROM awaited WHERE id = 1 FOR UPDATE");
    holder.run("INSERT INTO awaited VALUES (4, 0)");
    for wait in [
        "UPDATE awaited SET balance = balance + 1 WHERE id = 1",
        "INSERT INTO awaited VALUES (4, 0)",
        "SELECT FROM awaited FOR KEY SHARE",
        "SELECT pg_advisory_lock_shared(4711)",
        "SELECT pg_advisory_xact_lock(4711)",
    ] {
        for (timeout, state) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
            let mut waiter = server.connect();
            waiter.run(&format!("SET {timeout} = 50"));
            let answer = waiter.query(wait);
            assert!(
                answer.ends_with(&format!("ERROR {state}, idle")),
                "{answer}"
            );
        }
        let answer = server.connect().simple(wait).cancel_until_answered();
        assert!(answer.ends_with("ERROR 57014, idle"), "{answer}");
    }
    holder.run("ROLLBACK; SELECT pg_advisory_unlock(4711)");
    // No abandoned wait is granted later.
    server
        .connect()
        .run("SELECT pg_advisory_lock(4711); DELETE FROM awaited");
}

#[test]
fn a_commit_that_waits_in_a_deferred_check_can_be_cancelled_and_then_ends_its_block() {
    let server = Server::shared();
    server.connect().run("DROP TABLE IF EXISTS wards");
    let (mut holder, mut waiter) = (server.with_accounts("guardians"), server.connect());
    holder.run("CREATE TABLE wards (guardian bigint REFERENCES guardians INITIALLY DEFERRED)");
    waiter.run("BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT s; INSERT INTO wards VALUES (4)");
    holder.run("INSERT INTO guardians VALUES (4)");
    holder.run("BEGIN; SELECT FROM guardians FOR UPDATE");
    assert_eq!(
        waiter.simple("COMMIT").cancel_until_answered(),
        "ERROR 57014, idle"
    );
    holder.run("ROLLBACK");
    assert_eq!(holder.query("DELETE FROM wards"), "DELETE 0, idle");
}

#[test]
fn a_session_that_idles_in_a_transaction_is_ended_and_its_locks_are_freed() {
    let server = Server::shared();
    let mut idler = server.with_accounts("idled");
    idler.run("BEGIN; DELETE FROM idled; SET idle_in_transaction_session_timeout = 50");
    assert_eq!(idler.reply(), "FATAL 25P03");
    assert_eq!(
        server.connect().query("DELETE FROM idled"),
        "DELETE 3, idle"
    );
}

#[test]
fn each_idle_timeout_counts_only_its_own_kind_of_idleness() {
    let server = Server::shared();
    let (mut outside, mut inside, mut ended) =
        (server.connect(), server.connect(), server.connect());
    outside.run("SET idle_in_transaction_session_timeout = 10");
    inside.run("BEGIN; SET idle_session_timeout = 10");
    ended.run("SET idle_session_timeout = 100");
    assert_eq!(ended.reply(), "FATAL 57P05");
    outside.run("SELECT 1");
    inside.run("SELECT 1");
}

#[test]
fn a_timeout_is_heeded_however_much_each_row_costs() {
    let server = Server::shared();
    let mut client = server.with_accounts("costly");
    client.run("INSERT INTO costly SELECT g, 0 FROM generate_series(4, 20000) g");
    client.run("SET statement_timeout = 100");
    let cost = "length(md5(repeat('x', 10000000) || id))";
    let series = "generate_series(1, 100000) id";
    for statement in [
        format!("SELECT 1 FROM {series} WHERE {cost} = 0"),
        format!("SELECT sum({cost}) FROM {series}"),
        format!("SELECT sum({cost}) OVER () FROM {series}"),
        format!("SELECT sum({cost}) FROM costly"),
        format!("SELECT sum((SELECT {cost})) FROM costly"),
        format!("UPDATE costly SET balance = {cost}"),
        format!("CREATE INDEX ON costly ({cost})"),
    ] {
        let answer = client.query(&statement);
        assert!(answer.ends_with("ERROR 57014, idle"), "{answer}");
    }
    server.connect().run("DROP TABLE costly");
}

#[test]
fn a_client_is_not_idle_from_the_first_message_of_a_pipeline_until_its_sync() {
    let server = Server::shared();
    let mut client = server.connect();
    let pause = || std::thread::sleep(std::time::Duration::from_millis(600));
    // One write, so that the pipeline has begun before the timeout can start.
    client.simple("BEGIN; SET idle_in_transaction_session_timeout = 200");
    assert_eq!(
        client.statement("SELECT 1").replies(),
        "BEGIN, SET, in block"
    );
    pause();
    assert_eq!(client.flush().reply(), "parsed");
    pause();
    assert_eq!(client.sync().outcomes(), "(1), SELECT 1, in block");
    assert_eq!(client.reply(), "FATAL 25P03");
}
