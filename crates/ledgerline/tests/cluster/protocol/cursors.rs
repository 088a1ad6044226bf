//! SQL cursors, and what they have in common with portals.

use super::client::Client;
use super::server::Server;

/// Connects, and opens the cursor `c` on the ids from 1 to 9.
fn with_cursor(server: &Server, table: &str) -> Client {
    let mut client = server.with_accounts(table);
    client.run(&format!(
        "INSERT INTO {table} (id) VALUES (4), (5), (6), (7), (8), (9)"
    ));
    client.run(&format!(
        "BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT id FROM {table} ORDER BY id"
    ));
    client
}

#[test]
fn a_cursor_is_fetched_and_moved_forward() {
    let server = Server::shared();
    let mut client = with_cursor(&server, "walked");
    for (request, answer) in [
        ("FETCH 0 FROM c", "[id], FETCH 0"),
        ("FETCH FIRST FROM c", "[id], (1), FETCH 1"),
        ("MOVE 0 IN c", "MOVE 1"),
        ("MOVE FORWARD 2 IN c", "MOVE 2"),
        ("FETCH c", "[id], (4), FETCH 1"),
        ("FETCH RELATIVE 2 FROM c", "[id], (6), FETCH 1"),
        ("MOVE ABSOLUTE 7 IN c", "MOVE 1"),
        ("FETCH ALL FROM c", "[id], (8), (9), FETCH 2"),
        ("MOVE 0 IN c", "MOVE 0"),
        ("FETCH 5 FROM c", "[id], FETCH 0"),
        ("CLOSE c", "CLOSE CURSOR"),
        ("CLOSE ALL", "CLOSE CURSOR ALL"),
    ] {
        let expected = format!("{answer}, in block");
        assert_eq!(client.query(request), expected, "{request}");
    }
    assert_eq!(client.query("FETCH c"), "ERROR 34000, failed");
}

#[test]
fn a_cursor_needs_a_block_and_a_name_of_its_own_and_ends_with_its_transaction() {
    let server = Server::shared();
    let (mut client, declare) = (server.connect(), "DECLARE c CURSOR FOR SELECT 7");
    assert_eq!(client.query(declare), "ERROR 25P01, idle");
    assert_eq!(
        client.query(&format!("{declare}; FETCH c")),
        "DECLARE CURSOR, [?column?], (7), FETCH 1, idle"
    );
    assert_eq!(client.query("FETCH c"), "ERROR 34000, idle");
    assert_eq!(client.query("CLOSE c"), "ERROR 34000, idle");
    client.run(&format!("BEGIN; {declare}; COMMIT; BEGIN; {declare}"));
    assert_eq!(client.query(declare), "ERROR 42P03, failed");
    assert_eq!(client.query("FETCH c"), "ERROR 25P02, failed");
}

#[test]
fn a_held_cursor_outlasts_a_transaction_that_commits_and_no_other() {
    let server = Server::shared();
    let mut client = server.with_accounts("held");
    let declare =
        |name| format!("DECLARE {name} CURSOR WITH HOLD FOR SELECT id FROM held ORDER BY id");
    client.run(&declare("alone"));
    client.run(&format!("BEGIN; {}; MOVE kept; COMMIT", declare("kept")));
    client.run(&format!("BEGIN; {}; ROLLBACK", declare("undone")));
    client.run(&format!(
        "BEGIN; SAVEPOINT s; {}; ROLLBACK TO s; COMMIT",
        declare("unsaved")
    ));
    client.query(&format!("{}; SELECT 1 / 0", declare("failed")));
    client.run("DROP TABLE held");

    let listed = "SELECT name, is_holdable FROM pg_cursors ORDER BY name";
    assert_eq!(
        client.query(listed),
        "[name is_holdable], (alone t), (kept t), SELECT 2, idle"
    );
    assert_eq!(client.query("FETCH kept"), "[id], (2), FETCH 1, idle");
    client.run("BEGIN; SAVEPOINT s; MOVE 2 IN alone; ROLLBACK TO s; ROLLBACK");
    assert_eq!(client.query("FETCH ALL alone"), "[id], (3), FETCH 1, idle");
    client.run("DISCARD ALL");
    assert_eq!(client.query("FETCH kept"), "ERROR 34000, idle");
}

#[test]
fn a_cursor_shows_the_writes_before_it_and_none_after() {
    let server = Server::shared();
    let mut client = server.with_accounts("insensitive");
    let declare = |name| format!("DECLARE {name} CURSOR FOR SELECT balance FROM insensitive");
    let add = "UPDATE insensitive SET balance = balance + 1";
    client.run(&format!(
        "BEGIN; {}; {add}; {}; {add}",
        declare("a"),
        declare("b")
    ));
    client.run("INSERT INTO insensitive VALUES (4, 0)");
    assert_eq!(
        client.query("FETCH ALL a; FETCH ALL b"),
        "[balance], (100), (100), (100), FETCH 3, [balance], (101), (101), (101), FETCH 3, in block"
    );
}

#[test]
fn a_cursor_does_not_show_the_writes_of_a_later_portal_that_is_read_in_parts() {
    let server = Server::shared();
    let mut client = server.with_accounts("parted");
    client.run("BEGIN; UPDATE parted SET balance = 1");
    client.run("DECLARE c CURSOR FOR SELECT balance FROM parted");
    let write = "WITH changed AS (UPDATE parted SET balance = 2 RETURNING 0) TABLE changed";
    client.parse("", write).bind("p", "", &[]);
    client.execute("p", 1).sync().replies();
    assert_eq!(
        client.query("FETCH ALL c"),
        "[balance], (1), (1), (1), FETCH 3, in block"
    );
}

#[test]
fn a_portal_shows_no_write_that_a_routine_made_after_its_bind() {
    let server = Server::shared();
    let mut client = server.with_accounts("emptied");
    let empty = "UPDATE emptied SET balance = 0";
    client.run(&format!(
        "CREATE FUNCTION empty_it() RETURNS void LANGUAGE sql AS '{empty}';
         CREATE PROCEDURE do_empty_it() LANGUAGE sql AS '{empty}'"
    ));
    client
        .parse("sum", "SELECT sum(balance) FROM emptied")
        .sync()
        .replies();
    for write in [
        "SELECT empty_it()",
        "CALL do_empty_it()",
        &format!("DO 'BEGIN {empty}; END'"),
        "FETCH emptier",
    ] {
        client.run("BEGIN; DECLARE emptier CURSOR FOR SELECT empty_it()");
        client.bind("p", "sum", &[]).sync().replies();
        client.run(write);
        let replies = client.execute("p", 0).sync().replies();
        assert_eq!(replies, "(300), SELECT 1, in block", "{write}");
        client.run("ROLLBACK");
    }
}

#[test]
fn a_portal_shows_no_commit_that_followed_its_bind() {
    let server = Server::shared();
    let (mut client, mut rival) = (server.with_accounts("bound_early"), server.connect());
    let sum = "SELECT sum(balance) FROM bound_early";
    for level in ["", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"] {
        let begin = match level {
            "" => "BEGIN".to_owned(),
            _ => format!("BEGIN ISOLATION LEVEL {level}"),
        };
        for (portal, row_limit) in [("p", 0), ("p", 5), ("", 0)] {
            rival.run("UPDATE bound_early SET balance = 1");
            client.run(&begin);
            client.parse("", sum).bind(portal, "", &[]).sync().replies();
            rival.run("UPDATE bound_early SET balance = 2");
            let replies = client.execute(portal, row_limit).sync().replies();
            assert_eq!(replies, "(3), SELECT 1, in block", "{begin}, {portal:?}");
            client.run("COMMIT");
        }
    }
    client.parse("", sum).bind("", "", &[]).flush().send();
    assert_eq!([client.reply(), client.reply()], ["parsed", "bound"]);
    rival.run("UPDATE bound_early SET balance = 3");
    let replies = client.execute("", 0).sync().replies();
    assert_eq!(replies, "(6), SELECT 1, idle");
}

/// A row is committed between each portal's Bind and its Execute, and the portal must not give it.
#[test]
fn a_portal_that_locks_or_has_effects_reads_as_of_its_bind() {
    let server = Server::shared();
    let (mut client, mut rival) = (server.connect(), server.connect());
    rival.run("CREATE TABLE bound_locking AS SELECT 0 n");
    rival.run(
        "CREATE FUNCTION bound_same(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
    );
    let queries = [
        "SELECT n FROM bound_locking",
        "SELECT n FROM bound_locking ORDER BY n FOR UPDATE",
        "SELECT bound_same(n) FROM bound_locking",
        "SELECT n FROM bound_locking WHERE set_config('lock_timeout', '9s', true) = '9s'",
    ];
    for level in ["", "read committed", "repeatable read"] {
        if !level.is_empty() {
            client.run(&format!("SET default_transaction_isolation = '{level}'"));
        }
        for (query, is_bound_before_begin) in
            queries.iter().flat_map(|it| [(it, false), (it, true)])
        {
            if !is_bound_before_begin {
                client.run("BEGIN");
            }
            client.parse("", query).bind("p", "", &[]);
            if is_bound_before_begin {
                client.parse("", "BEGIN").bind("", "", &[]).execute("", 0);
            }
            client.sync().replies();
            rival.run("INSERT INTO bound_locking VALUES (5)");
            let replies = client.execute("p", 0).sync().replies();
            assert_eq!(replies, "(0), SELECT 1, in block", "{level}: {query}");
            client.run("COMMIT");
            rival.run("DELETE FROM bound_locking WHERE n = 5");
        }
    }
}

#[test]
fn a_portal_that_is_never_executed_calls_no_function() {
    let server = Server::shared();
    let mut client = server.with_accounts("unrun");
    client.run("CREATE SEQUENCE unrun_ids");
    for query in [
        "SELECT nextval('unrun_ids') FROM unrun",
        "SELECT nextval('unrun_ids') FROM unrun LIMIT 3 FOR UPDATE",
    ] {
        client.run("BEGIN ISOLATION LEVEL READ COMMITTED");
        client.parse("", query).bind("p", "", &[]).sync().replies();
        client.run("COMMIT");
    }
    let first = client.query("SELECT nextval('unrun_ids')");
    assert_eq!(first, "[nextval], (1), SELECT 1, idle");
}

#[test]
fn a_routines_cursor_is_a_portal() {
    let server = Server::shared();
    let mut client = server.with_accounts("reported");
    client.run(
        "BEGIN; DO $$ DECLARE c refcursor := 'c';
         BEGIN OPEN c FOR SELECT id FROM reported ORDER BY id; END $$",
    );
    assert_eq!(
        client.describe_portal("c").execute("c", 2).sync().replies(),
        "[id], (1), (2), suspended, in block"
    );
}

#[test]
fn a_cursor_is_a_portal() {
    let server = Server::shared();
    let mut client = with_cursor(&server, "alike");
    assert_eq!(
        client.describe_portal("c").execute("c", 2).sync().replies(),
        "[id], (1), (2), suspended, in block"
    );
    client.parse("", "FETCH 2 FROM c").bind("", "", &[]);
    assert_eq!(
        client.describe_portal("").execute("", 0).sync().replies(),
        "parsed, bound, [id], (3), (4), FETCH 2, in block"
    );
    client.parse("", "SELECT id FROM alike WHERE id > $1 ORDER BY id");
    client.bind("p", "", &["6"]).sync().replies();
    assert_eq!(client.query("MOVE 1 IN p"), "MOVE 1, in block");
    assert_eq!(
        client.execute("p", 0).sync().replies(),
        "(8), (9), SELECT 2, in block"
    );
}

#[test]
fn a_cursor_is_declared_with_parameters() {
    let server = Server::shared();
    let mut client = server.with_accounts("bound");
    client.run("BEGIN");
    client.parse(
        "s",
        "DECLARE c CURSOR FOR SELECT id FROM bound WHERE id > $1",
    );
    assert_eq!(
        client.describe_statement("s").sync().replies(),
        "parsed, takes [20], no rows, in block"
    );
    client.bind("", "s", &["2"]).execute("", 0);
    assert_eq!(
        client.statement("FETCH ALL c").sync().outcomes(),
        "DECLARE CURSOR, (3), FETCH 1, in block"
    );
}
