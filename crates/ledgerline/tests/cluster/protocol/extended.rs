//! Prepared statements, portals and pipelines.

use super::server::Server;

#[test]
fn a_transfer_is_one_pipeline() {
    let server = Server::shared();
    let mut client = server.with_accounts("piped");
    client.parse(
        "add",
        "UPDATE piped SET balance = balance + $1 WHERE id = $2",
    );
    assert_eq!(
        client.describe_statement("add").sync().replies(),
        "parsed, takes [20 20], no rows, idle"
    );
    client.statement("BEGIN");
    client.bind("", "add", &["-30", "1"]).execute("", 0);
    client.bind("", "add", &["30", "2"]).execute("", 0);
    assert_eq!(
        client.statement("COMMIT").sync().outcomes(),
        "BEGIN, UPDATE 1, UPDATE 1, COMMIT, idle"
    );
    assert_eq!(client.balances("piped"), "70 130 100");
}

#[test]
fn an_error_undoes_its_pipeline_and_skips_to_the_sync() {
    let server = Server::shared();
    let mut client = server.with_accounts("skipped");
    client.statement("DELETE FROM skipped WHERE id = 1");
    client.statement("UPDATE skipped SET balance = -1");
    client
        .flush()
        .statement("DELETE FROM skipped")
        .simple("SELECT 1")
        .sync();
    client.statement("DELETE FROM skipped WHERE id = 3").sync();
    assert_eq!(client.outcomes(), "DELETE 1, ERROR 23514, idle");
    assert_eq!(client.outcomes(), "DELETE 1, idle");
    assert_eq!(client.balances("skipped"), "100 100");
}

#[test]
fn a_failed_parse_takes_back_an_index_that_came_before_it() {
    let server = Server::shared();
    let mut client = server.with_accounts("unindexed");
    let create = "CREATE INDEX unindexed_balance ON unindexed (balance)";
    client.statement(create).parse("", "SELECT missing");
    assert_eq!(client.sync().outcomes(), "CREATE INDEX, ERROR 42703, idle");
    assert_eq!(client.query(create), "CREATE INDEX, idle");
}

#[test]
fn a_copy_is_described_as_having_no_rows() {
    let server = Server::shared();
    let mut client = server.connect();
    client.parse("", "COPY (SELECT 1) TO STDOUT");
    assert_eq!(
        client.describe_statement("").sync().replies(),
        "parsed, takes [], no rows, idle"
    );
}

#[test]
fn a_write_that_fails_returns_no_rows() {
    let server = Server::shared();
    let mut client = server.connect();
    client.run("CREATE TABLE unreturned (id bigint PRIMARY KEY, up bigint REFERENCES unreturned)");
    let orphan = "INSERT INTO unreturned VALUES (1, 2) RETURNING id";
    assert_eq!(client.query(orphan), "ERROR 23503, idle");
    client.parse("", orphan).bind("", "", &[]).execute("", 1);
    assert_eq!(client.sync().outcomes(), "ERROR 23503, idle");
    client.statement(&format!("WITH new AS ({orphan}) TABLE new"));
    assert_eq!(client.sync().outcomes(), "ERROR 23503, idle");
}

#[test]
fn a_flush_gets_the_replies_but_only_a_sync_commits() {
    let server = Server::shared();
    let (mut client, mut other) = (server.with_accounts("flushed"), server.connect());
    client.statement("DELETE FROM flushed").flush();
    assert_eq!(
        [(); 3].map(|()| client.reply()),
        ["parsed", "bound", "DELETE 3"]
    );
    assert_eq!(other.balances("flushed"), "100 100 100");
    assert_eq!(client.sync().replies(), "idle");
    assert_eq!(other.balances("flushed"), "");
}

#[test]
fn a_portal_is_fetched_in_parts_and_ends_with_its_transaction() {
    let server = Server::shared();
    let mut client = server.with_accounts("fetched");
    client.run("BEGIN");
    client
        .parse("", "SELECT id FROM fetched ORDER BY id")
        .bind("p", "", &[]);
    assert_eq!(
        client.execute("p", 2).sync().outcomes(),
        "(1), (2), suspended, in block"
    );
    assert_eq!(
        client.execute("p", 2).sync().replies(),
        "(3), SELECT 1, in block"
    );
    assert_eq!(
        client.execute("p", 2).sync().replies(),
        "SELECT 0, in block"
    );
    client
        .bind("q", "", &[])
        .execute("q", 3)
        .execute("q", 3)
        .sync();
    assert_eq!(
        client.outcomes(),
        "(1), (2), (3), suspended, SELECT 0, in block"
    );
    client.run("COMMIT");
    assert_eq!(client.execute("p", 0).sync().replies(), "ERROR 34000, idle");
}

#[test]
fn a_portal_writes_only_once() {
    let server = Server::shared();
    let mut client = server.with_accounts("once");
    client
        .statement("UPDATE once SET balance = balance + 1")
        .execute("", 0);
    assert_eq!(client.sync().outcomes(), "UPDATE 3, ERROR 55000, idle");
}

#[test]
fn misused_names_and_parameters_get_their_own_errors() {
    let server = Server::shared();
    let mut client = server.connect();
    client.parse("s", "SELECT $1::bigint").sync().replies();
    assert_eq!(
        client.parse("s", "SELECT 1").sync().replies(),
        "ERROR 42P05, idle"
    );
    assert_eq!(
        client.parse("", "SELECT 1; SELECT 2").sync().replies(),
        "ERROR 42601, idle"
    );
    assert_eq!(
        client.bind("", "s", &[]).sync().replies(),
        "ERROR 08P01, idle"
    );
    assert_eq!(
        client.bind("", "s", &["one"]).sync().replies(),
        "ERROR 22P02, idle"
    );
    client.bind("p", "s", &["1"]).bind("p", "s", &["1"]);
    assert_eq!(client.sync().replies(), "bound, ERROR 42P03, idle");
    client.close_statement("s").bind("", "s", &["1"]);
    assert_eq!(client.sync().replies(), "forgotten, ERROR 26000, idle");
    assert_eq!(
        client.statement("").sync().replies(),
        "parsed, bound, empty, idle"
    );
}

#[test]
fn parsing_sees_a_table_as_soon_as_its_creation_is_acknowledged() {
    let server = Server::shared();
    let mut client = server.connect();
    client.run("DROP TABLE IF EXISTS fresh");
    assert_eq!(
        client.parse("", "SELECT * FROM fresh").sync().replies(),
        "ERROR 42P01, idle"
    );
    server.with_accounts("fresh");
    client
        .parse("", "SELECT * FROM fresh")
        .describe_statement("");
    assert_eq!(
        client.sync().replies(),
        "parsed, takes [], [id balance], idle"
    );
}

#[test]
fn a_prepared_statement_never_returns_columns_other_than_those_described() {
    let server = Server::shared();
    let mut client = server.with_accounts("reshaped");
    client.parse("s", "SELECT * FROM reshaped").sync().replies();
    client.run("DROP TABLE reshaped; CREATE TABLE reshaped (name text PRIMARY KEY)");
    assert_eq!(
        client.bind("", "s", &[]).execute("", 0).sync().outcomes(),
        "ERROR 0A000, idle"
    );
}

#[test]
fn the_error_of_a_changed_result_has_the_field_by_which_drivers_know_it() {
    let server = Server::shared();
    let mut client = server.with_accounts("widened");
    client.parse("s", "SELECT * FROM widened").sync().replies();
    client.run("ALTER TABLE widened ADD note text");
    client.bind("", "s", &[]).execute("", 0).sync();
    let mut replies = std::iter::from_fn(|| client.next_message());
    let (_, error) = replies.find(|(tag, _)| b"EZ".contains(tag)).unwrap();
    let mut fields = error.split(|&byte| byte == 0);
    assert!(fields.any(|it| it == b"RRevalidateCachedQuery"));
}

#[test]
fn a_portal_shows_no_write_that_came_after_its_bind() {
    let server = Server::shared();
    let mut client = server.with_accounts("bound_portals");
    client.parse("all", "SELECT balance FROM bound_portals ORDER BY id");
    client.parse("empty", "UPDATE bound_portals SET balance = 0");
    assert_eq!(client.sync().outcomes(), "idle");
    // Before the transaction's first write, and after it.
    client.run("BEGIN");
    client.bind("first", "all", &[]).sync().outcomes();
    client.run("DELETE FROM bound_portals WHERE id = 1");
    client.bind("second", "all", &[]).bind("", "all", &[]);
    client.bind("write", "empty", &[]).execute("write", 0);
    assert_eq!(
        client.execute("", 0).sync().outcomes(),
        "UPDATE 2, (100), (100), SELECT 2, in block"
    );
    client.run("INSERT INTO bound_portals VALUES (4, 7)");
    assert_eq!(
        client
            .execute("first", 0)
            .execute("second", 5)
            .sync()
            .outcomes(),
        "(100), (100), (100), SELECT 3, (100), (100), SELECT 2, in block"
    );
    client.run("ROLLBACK");
    // In a pipeline that arrives whole, and could otherwise commit without a snapshot.
    client.bind("early", "all", &[]);
    client.statement("INSERT INTO bound_portals VALUES (4, 7)");
    assert_eq!(
        client.execute("early", 0).sync().outcomes(),
        "INSERT 0 1, (100), (100), (100), SELECT 3, idle"
    );
}

#[test]
fn a_pipeline_that_fails_takes_back_the_index_at_its_head() {
    let server = Server::shared();
    let mut client = server.with_accounts("headed");
    client.statement("CREATE UNIQUE INDEX headed_once ON headed (id, balance)");
    client.statement("UPDATE headed SET balance = -1");
    assert_eq!(client.sync().outcomes(), "CREATE INDEX, ERROR 23514, idle");
    assert_eq!(
        client.query("SELECT to_regclass('headed_once') IS NULL AS gone"),
        "[gone], (t), SELECT 1, idle"
    );
}

#[test]
fn a_prepared_execute_has_the_columns_of_what_its_name_means_when_it_is_bound() {
    let server = Server::shared();
    let mut client = server.connect();
    client.run("PREPARE q AS SELECT 1.5::float8 AS a");
    client.parse("kept", "EXECUTE q").sync().replies();
    client.run("DEALLOCATE q; PREPARE q AS SELECT 42::bigint AS b, 7 AS c");
    client.bind("", "kept", &[]).describe_portal("");
    assert_eq!(
        client.execute("", 0).sync().outcomes(),
        "[b c], (42 7), SELECT 1, idle"
    );
}
