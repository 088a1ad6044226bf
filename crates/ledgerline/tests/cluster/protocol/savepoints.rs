//! Savepoints, as the protocol shows them: portals, COPY, cancellation and reported variables.

use super::server::Server;

#[test]
fn a_rollback_closes_the_portals_opened_since_and_leaves_the_others_where_they_are() {
    let server = Server::shared();
    let mut client = server.with_accounts("bookmarked");
    let query = "SELECT id FROM bookmarked ORDER BY id";
    client.run(&format!(
        "BEGIN; DECLARE early CURSOR FOR {query}; SAVEPOINT s"
    ));
    client.run(&format!("DECLARE late CURSOR FOR {query}; FETCH early"));
    client.parse("ids", query).bind("bound", "ids", &[]).sync();
    client.replies();
    for name in ["late", "bound"] {
        let fetch = format!("ROLLBACK TO s; FETCH {name}");
        assert_eq!(client.query(&fetch), "ROLLBACK, ERROR 34000, failed");
    }
    assert_eq!(
        client.query("ROLLBACK TO s; FETCH early"),
        "ROLLBACK, [id], (2), FETCH 1, in block"
    );
}

#[test]
fn a_failed_block_lets_a_rollback_to_a_savepoint_be_prepared_and_run() {
    let server = Server::shared();
    let mut client = server.with_accounts("resumed");
    client
        .statement("BEGIN")
        .statement("DELETE FROM resumed WHERE id = 1");
    client
        .statement("SAVEPOINT s")
        .statement("INSERT INTO resumed VALUES (2, 0)");
    assert_eq!(
        client.statement("RELEASE s").sync().outcomes(),
        "BEGIN, DELETE 1, SAVEPOINT, ERROR 23505, failed"
    );
    client.statement("ROLLBACK TO s").statement("COMMIT").sync();
    assert_eq!(client.outcomes(), "ROLLBACK, COMMIT, idle");
    assert_eq!(client.balances("resumed"), "100 100");
}

#[test]
fn a_cancelled_wait_and_a_failed_copy_are_undone_alone() {
    let server = Server::shared();
    let (mut holder, mut client) = (server.with_accounts("survived"), server.connect());
    holder.run("BEGIN; DELETE FROM survived WHERE id = 3");
    client.run("BEGIN; UPDATE survived SET balance = 1 WHERE id = 1; SAVEPOINT s");
    client.simple("UPDATE survived SET balance = 2");
    assert_eq!(client.cancel_until_answered(), "ERROR 57014, failed");
    holder.run("ROLLBACK");

    // PostgreSQL may deliver a cancel late.
    while client
        .query("ROLLBACK TO s; SELECT pg_sleep(0.05)")
        .contains("ERROR")
    {}
    client
        .simple("COPY survived FROM STDIN")
        .copy_data("4\t4\n5\t5\n2\t2\n");
    assert!(
        client
            .copy_done()
            .replies()
            .ends_with("ERROR 23505, failed")
    );
    client.run("ROLLBACK TO s; COMMIT");
    assert_eq!(client.balances("survived"), "1 100 100");
}
