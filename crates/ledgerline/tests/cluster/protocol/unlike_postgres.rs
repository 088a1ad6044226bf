//! Where Ledgerline differs from PostgreSQL on purpose.

use super::client::Client;
use super::server::Server;

fn credit(table: &str, id: u32) -> String {
    format!("UPDATE {table} SET balance = balance + 1 WHERE id = {id}")
}

/// Sends `loser`'s messages, which must credit account 2 and then account 1. Once they have their
/// snapshot, commits a credit to account 1 that they cannot see.
fn overtake(server: &Server, table: &str, loser: &mut Client) {
    let mut winner = server.connect();
    winner.run(&format!("BEGIN; {}", credit(table, 1)));
    loser.send();
    server.wait_until_locked(table, 2);
    winner.run("COMMIT");
}

#[test]
fn a_pipeline_that_loses_a_race_is_run_again_unseen() {
    let server = Server::shared();
    let mut client = server.with_accounts("rerun");
    client.parse("old", "SELECT 1").sync().replies();
    // This transaction commits first, and must not be run again with the next.
    client
        .statement("BEGIN")
        .statement(&credit("rerun", 3))
        .statement("COMMIT");
    client.statement("BEGIN").statement(&credit("rerun", 2));
    client
        .bind("", "old", &[])
        .execute("", 0)
        .close_statement("old");
    client
        .parse("new", &credit("rerun", 1))
        .bind("p", "new", &[])
        .execute("p", 0);
    client.statement("COMMIT").sync();
    overtake(&server, "rerun", &mut client);
    assert_eq!(
        client.outcomes(),
        "BEGIN, UPDATE 1, COMMIT, BEGIN, UPDATE 1, (1), SELECT 1, forgotten, UPDATE 1, COMMIT, idle"
    );
    assert_eq!(client.balances("rerun"), "102 101 101");
}

#[test]
fn a_client_that_has_seen_only_begin_gets_a_new_snapshot() {
    let server = Server::shared();
    let mut client = server.with_accounts("begun");
    client.run("BEGIN");
    client.simple(&format!("{}; {}", credit("begun", 2), credit("begun", 1)));
    overtake(&server, "begun", &mut client);
    assert_eq!(client.replies(), "UPDATE 1, UPDATE 1, in block");
    assert_eq!(client.balances("begun"), "102 101 100");
}

#[test]
fn a_pipeline_whose_replies_were_flushed_is_not_run_again() {
    let server = Server::shared();
    let mut client = server.with_accounts("seen");
    // It reads the row that it will lose, or its snapshot could simply move past the change.
    let credit_if_seen = credit("seen", 2) + " AND EXISTS (SELECT FROM seen WHERE id = 1)";
    client.statement(&credit_if_seen).flush();
    assert_eq!(
        [(); 3].map(|()| client.reply()),
        ["parsed", "bound", "UPDATE 1"]
    );
    server.connect().run(&credit("seen", 1));
    client.statement(&credit("seen", 1)).sync();
    assert_eq!(client.outcomes(), "ERROR 40001, idle");
}

#[test]
fn a_client_that_leaves_while_it_waits_gives_up_its_locks() {
    let server = Server::shared();
    let (mut holder, mut leaver) = (server.with_accounts("deserted"), server.connect());
    holder.run("BEGIN; DELETE FROM deserted WHERE id = 1");
    leaver.run("BEGIN; DELETE FROM deserted WHERE id = 2");
    leaver.simple("DELETE FROM deserted WHERE id = 1").send();
    drop(leaver);
    assert_eq!(
        server.connect().query("DELETE FROM deserted WHERE id = 2"),
        "DELETE 1, idle"
    );
}

#[test]
fn parsing_does_not_fix_the_snapshot() {
    let server = Server::shared();
    let (mut reader, mut writer) = (server.with_accounts("unfixed"), server.connect());
    reader.run("BEGIN");
    reader.parse("", "SELECT * FROM unfixed").sync().replies();
    writer.run("UPDATE unfixed SET balance = 1");
    assert_eq!(reader.balances("unfixed"), "1 1 1");
}

#[test]
fn what_would_not_be_honoured_is_refused() {
    let server = Server::shared();
    let mut client = server.connect();
    for request in [
        "SET client_encoding = sjis",
        "SET standard_conforming_strings = off",
        "SET bytea_output = escape",
    ] {
        assert_eq!(client.query(request), "ERROR 0A000, idle", "{request}");
    }
}

#[test]
fn a_connection_remembers_its_own_last_commit() {
    let server = Server::shared();
    let mut client = server.with_accounts("stamped");
    let ask = "SELECT ledgerline.last_commit_timestamp()";
    let first = client.query(ask);
    assert!(server.connect().query(ask).contains("(null)"));
    client.run("BEGIN; DELETE FROM stamped; ROLLBACK");
    assert_eq!(client.query(ask), first);
    client.run("DELETE FROM stamped");
    assert!(client.query(ask) > first);
}

#[test]
fn a_transaction_may_open_only_so_many_portals() {
    let server = Server::shared();
    let mut client = server.connect();
    client.parse("", "SELECT 1");
    for portal in 0..=1_000 {
        client.bind(&portal.to_string(), "", &[]);
    }
    assert_eq!(client.sync().outcomes(), "ERROR 54000, idle");
}

/// Each round makes four connections. So the waiter is on each thread once, and its cancel on another.
#[test]
fn one_cancel_reaches_a_statement_on_any_other_thread() {
    let server = Server::with_threads(3);
    for table in ["first", "second", "third"].map(|round| format!("{round}_round")) {
        let (mut holder, mut waiter) = (server.with_accounts(&table), server.connect());
        let delete = |id| format!("DELETE FROM {table} WHERE id = {id}");
        holder.run(&format!("BEGIN; {}", delete(1)));
        waiter
            .simple(&format!("BEGIN; {}; {}", delete(2), delete(1)))
            .send();
        server.wait_until_locked(&table, 2);
        waiter.cancel();
        assert!(waiter.replies().ends_with("ERROR 57014, failed"));
        assert_eq!(holder.query(&delete(2)), "DELETE 1, in block");
    }
}

#[test]
fn a_message_that_is_too_long_ends_the_connection() {
    let server = Server::shared();
    // A simple query may be as long as the longest row's INSERT.
    for (tag, limit) in [
        (b'P', 16u32 << 20),
        (b'B', 16 << 20),
        (b'Q', (65 << 20) + (256 << 10)),
    ] {
        let header = [&[tag][..], &(limit + 1).to_be_bytes()].concat();
        assert_eq!(
            server.connect().raw(&header).replies(),
            "FATAL 08P01, closed"
        );
    }
}

#[test]
fn a_cursor_goes_only_forward_and_only_within_its_transaction() {
    let server = Server::shared();
    let mut client = server.connect();
    for request in [
        "DECLARE d SCROLL CURSOR FOR SELECT 1",
        "DECLARE d BINARY CURSOR FOR SELECT 1",
        "FETCH PRIOR FROM c",
        "FETCH LAST FROM c",
        "FETCH FIRST FROM c",
        "FETCH 0 FROM c",
        "MOVE -1 IN c",
    ] {
        client.run("BEGIN; DECLARE c CURSOR FOR SELECT 1; MOVE c");
        assert_eq!(client.query(request), "ERROR 0A000, failed", "{request}");
        client.run("ROLLBACK");
    }
}

#[test]
fn a_row_that_would_exhaust_a_node_fails_alone() {
    let server = Server::shared();
    let mut client = server.with_accounts("swollen");
    let large = |place| format!("repeat('x', 10000000 + {place} + id::int)");
    let columns: Vec<_> = (0..400).map(large).collect();
    let maxima: Vec<_> = columns.iter().map(|it| format!("max({it})")).collect();
    let nested = format!("{}{}", columns[..100].join(" || ("), ")".repeat(99));
    for list in [columns.join(", "), maxima.join(", "), nested] {
        for source in ["swollen", "generate_series(1, 3) id"] {
            let answer = client.query(&format!("SELECT {list} FROM {source}"));
            assert!(answer.ends_with("ERROR 53200, idle"), "{answer}");
        }
    }
    let answers = "(SELECT repeat('x', 1000000) || id)";
    let answer = client.query(&format!(
        "SELECT 1 FROM generate_series(1, 9999) id WHERE {answers} = ''"
    ));
    assert!(answer.ends_with("ERROR 53200, idle"), "{answer}");
    assert_eq!(client.balances("swollen"), "100 100 100");
}

#[tokio::test]
async fn a_serializable_failure_names_the_row_that_was_read() {
    let server = Server::shared();
    let mut rival = server.with_accounts("skewed");
    let client = super::driver::connect(&server).await;
    let skew = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(balance) FROM skewed";
    let skew = format!("{skew}; {}", credit("skewed", 1));
    client.batch_execute(&skew).await.unwrap();
    rival.run(&credit("skewed", 2));
    // This waits until the shard has heard of that commit. Until then only the oracle knows, and it knows no rows.
    rival.run("SELECT FROM skewed WHERE id = 2 FOR UPDATE");
    let error = client.batch_execute("COMMIT").await.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code().code(), "40001");
    assert_eq!(error.table(), Some("skewed"));
    assert!(error.detail().unwrap().starts_with("Key (id)=(2) "));
}

/// PostgreSQL would have the migration wait, from the Parse on.
#[test]
fn a_statement_whose_types_change_between_its_bind_and_its_run_gets_40001() {
    let server = Server::shared();
    let (mut client, mut owner) = (server.connect(), server.connect());
    owner.run("CREATE TABLE retyped (at date)");
    let insert = "INSERT INTO retyped VALUES ($1)";
    client.parse("", insert).bind("", "", &["2024-03-01 12:30"]);
    assert_eq!(
        [client.flush().reply(), client.reply()],
        ["parsed", "bound"]
    );
    owner.run("ALTER TABLE retyped ALTER at TYPE timestamp");
    assert_eq!(client.execute("", 0).sync().outcomes(), "ERROR 40001, idle");
}

#[test]
fn an_execute_whose_name_is_given_other_columns_after_its_bind_is_refused() {
    let server = Server::shared();
    let mut client = server.connect();
    client.run("BEGIN; PREPARE q AS SELECT 1.5::float8 AS a");
    client.parse("kept", "EXECUTE q").bind("early", "kept", &[]);
    client.sync().replies();
    client.run("DEALLOCATE q; PREPARE q AS SELECT 42::bigint AS a");
    assert_eq!(
        client.execute("early", 0).sync().outcomes(),
        "ERROR 0A000, failed"
    );
}

#[test]
fn a_savepoint_that_cannot_be_prepared_or_bound_is_not_taken_for_an_older_one() {
    let server = Server::shared();
    for (is_bound, most) in [(true, 1_000), (false, 10_000)] {
        let mut client = server.connect();
        client.run("BEGIN; SAVEPOINT s");
        client.parse("", "SAVEPOINT s");
        for number in 0..=most {
            let name = format!("n{number}");
            match is_bound {
                true => client.bind(&name, "", &[]),
                false => client.parse(&name, "SAVEPOINT s"),
            };
        }
        assert_eq!(client.sync().outcomes(), "ERROR 54000, failed");
        assert_eq!(client.query("ROLLBACK TO s"), "ERROR 54000, failed");
        assert_eq!(client.query("COMMIT"), "ERROR 54000, idle");
    }
}
