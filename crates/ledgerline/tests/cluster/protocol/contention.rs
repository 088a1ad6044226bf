//! Transactions in each other's way, and the ways out.

use super::server::Server;

#[test]
fn a_write_over_a_newer_version_fails_once_the_client_has_seen_its_snapshot() {
    let server = Server::shared();
    let (mut late, mut early) = (server.with_accounts("raced"), server.connect());
    late.run("BEGIN; SELECT * FROM raced");
    early.run("UPDATE raced SET balance = 1 WHERE id = 1");
    assert_eq!(
        late.query("UPDATE raced SET balance = 2 WHERE id = 1"),
        "ERROR 40001, failed"
    );
}

#[test]
fn a_deadlock_fails_one_transaction_and_frees_the_other() {
    let server = Server::shared();
    let (mut first, mut second) = (server.with_accounts("knotted"), server.connect());
    first.run("BEGIN; DELETE FROM knotted WHERE id = 1");
    second.run("BEGIN; DELETE FROM knotted WHERE id = 2");
    first.simple("DELETE FROM knotted WHERE id = 2").send();
    second.simple("DELETE FROM knotted WHERE id = 1").send();
    let mut outcomes = [first.replies(), second.replies()];
    outcomes.sort();
    assert_eq!(outcomes, ["DELETE 1, in block", "ERROR 40P01, failed"]);
}

#[test]
fn cancelling_a_wait_rolls_its_transaction_back() {
    let server = Server::shared();
    let (mut holder, mut waiter) = (server.with_accounts("cancelled"), server.connect());
    holder.run("BEGIN; DELETE FROM cancelled WHERE id = 1");
    waiter.run("BEGIN; DELETE FROM cancelled WHERE id = 2");
    waiter.simple("DELETE FROM cancelled WHERE id = 1");
    assert_eq!(waiter.cancel_until_answered(), "ERROR 57014, failed");
    assert_eq!(
        holder.query("DELETE FROM cancelled WHERE id = 2"),
        "DELETE 1, in block"
    );
}

#[test]
fn a_cancel_that_finds_nothing_running_is_forgotten() {
    let server = Server::shared();
    let mut client = server.connect();
    client.cancel();
    client.run("SELECT 1");
}

#[test]
fn a_cancelled_commit_is_reported_as_what_it_was() {
    let server = Server::shared();
    let mut client = server.with_accounts("harried");
    let mut balance = 100;
    for _ in 0..20 {
        client.run("BEGIN; UPDATE harried SET balance = balance + 1");
        if client.simple("COMMIT").cancel_until_answered() == "COMMIT, idle" {
            balance += 1;
        }
        // PostgreSQL may deliver a cancel late, so go on with a new connection.
        client = server.connect();
    }
    assert_eq!(
        client.balances("harried"),
        format!("{balance} {balance} {balance}")
    );
}

#[test]
fn a_statement_that_outlasts_its_timeout_is_cancelled() {
    let server = Server::shared();
    let (mut holder, mut waiter) = (server.with_accounts("timed"), server.connect());
    holder.run("BEGIN; DELETE FROM timed");
    waiter.run("SET statement_timeout = '50ms'");
    assert_eq!(waiter.query("DELETE FROM timed"), "ERROR 57014, idle");
}
