//! Transaction blocks and variables, through simple queries.

use super::server::Server;

#[test]
fn the_statements_of_one_query_commit_or_fail_together() {
    let server = Server::shared();
    let mut client = server.with_accounts("together");
    let replies = client.query("DELETE FROM together; SELECT 1 / 0; SELECT 2");
    assert!(replies.ends_with("ERROR 22012, idle"), "{replies}");
    assert_eq!(client.balances("together"), "100 100 100");

    let replies =
        client.query("DELETE FROM together WHERE id = 1; COMMIT; DELETE FROM together; ROLLBACK");
    assert_eq!(
        replies,
        "DELETE 1, WARNING 25P01, COMMIT, DELETE 2, WARNING 25P01, ROLLBACK, idle"
    );
    assert_eq!(client.balances("together"), "100 100");
    assert_eq!(client.query(" ; "), "empty, idle");
}

#[test]
fn a_failed_block_refuses_all_but_its_end_and_cannot_commit() {
    let server = Server::shared();
    let mut client = server.with_accounts("aborted");
    assert_eq!(
        client.query("BEGIN; DELETE FROM aborted WHERE id = 1"),
        "BEGIN, DELETE 1, in block"
    );
    assert_eq!(client.query("BEGIN"), "WARNING 25001, BEGIN, in block");
    assert_eq!(
        client.query("UPDATE aborted SET balance = -1"),
        "ERROR 23514, failed"
    );
    assert_eq!(client.query("SELECT 1"), "ERROR 25P02, failed");
    assert_eq!(
        client.statement("SHOW ALL").sync().replies(),
        "ERROR 25P02, failed"
    );
    assert_eq!(client.query("COMMIT"), "ROLLBACK, idle");
    assert_eq!(client.balances("aborted"), "100 100 100");
}

#[test]
fn the_snapshot_is_taken_by_the_first_statement_not_by_begin() {
    let server = Server::shared();
    let (mut writer, mut reader) = (server.with_accounts("snapshots"), server.connect());
    reader.run("BEGIN");
    writer.run("UPDATE snapshots SET balance = 1");
    assert_eq!(reader.balances("snapshots"), "1 1 1");
    writer.run("UPDATE snapshots SET balance = 2");
    assert_eq!(reader.balances("snapshots"), "1 1 1");
}

#[test]
fn a_read_only_transaction_cannot_write() {
    let server = Server::shared();
    let mut client = server.with_accounts("sealed");
    assert_eq!(
        client.query("BEGIN READ ONLY; DELETE FROM sealed"),
        "BEGIN, ERROR 25006, failed"
    );
    client.run("ROLLBACK; BEGIN READ ONLY; SELECT 1");
    assert_eq!(
        client.query("SET TRANSACTION READ WRITE"),
        "ERROR 25001, failed"
    );
    client.run("ROLLBACK; SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY");
    assert_eq!(client.query("COPY sealed FROM STDIN"), "ERROR 25006, idle");
    client.run("BEGIN READ WRITE; DELETE FROM sealed; COMMIT");
}

#[test]
fn a_variable_follows_its_transaction_and_the_client_is_told() {
    let server = Server::shared();
    let mut client = server.connect();
    assert_eq!(
        client.query("SET application_name = a"),
        "SET, application_name=a, idle"
    );
    client.run("BEGIN; SET application_name = b");
    assert_eq!(
        client.query("ROLLBACK"),
        "ROLLBACK, application_name=a, idle"
    );
    client.run("BEGIN; SET application_name = c; SET LOCAL application_name = d");
    assert_eq!(client.query("COMMIT"), "COMMIT, application_name=c, idle");
    assert_eq!(
        client.query("SET server_version = '9'"),
        "ERROR 55P02, idle"
    );
    assert_eq!(client.query("SET nonsense = 1"), "ERROR 42704, idle");
}

#[test]
fn notices_are_sent_unless_the_client_has_asked_for_quiet() {
    let server = Server::shared();
    let mut client = server.connect();
    assert_eq!(
        client.query("DROP TABLE IF EXISTS absent"),
        "NOTICE 00000, DROP TABLE, idle"
    );
    client.run("SET client_min_messages = warning");
    assert_eq!(
        client.query("DROP TABLE IF EXISTS absent"),
        "DROP TABLE, idle"
    );
}

#[test]
fn discard_all_leaves_a_connection_as_good_as_new() {
    let server = Server::shared();
    let mut client = server.connect();
    client.parse("kept", "SELECT 1").sync().replies();
    client.run("SET application_name = used");
    assert_eq!(
        client.query("BEGIN; DISCARD ALL"),
        "BEGIN, ERROR 25001, failed"
    );
    client.run("ROLLBACK");
    assert_eq!(
        client.query("DISCARD ALL"),
        "DISCARD ALL, application_name=, idle"
    );
    assert_eq!(client.query("DEALLOCATE kept"), "ERROR 26000, idle");
}
