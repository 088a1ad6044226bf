//! COPY, message by message. The formats themselves are tested beside their code.

use super::server::Server;

#[test]
fn rows_may_be_split_anywhere_and_come_out_as_they_went_in() {
    let server = Server::shared();
    let mut client = server.with_accounts("copied");
    assert_eq!(client.simple("COPY copied FROM STDIN").reply(), "copy in");
    client
        .copy_data("4\t4")
        .copy_data("0\n5\t\\")
        .copy_data("N\n");
    assert_eq!(client.copy_done().replies(), "COPY 2, idle");
    let replies =
        client.query("COPY (SELECT * FROM copied WHERE id > 3 ORDER BY id) TO STDOUT CSV HEADER");
    assert_eq!(
        replies,
        "copy out, id,balance, 4,40, 5,, copy done, COPY 2, idle"
    );
}

#[test]
fn the_sync_that_follows_an_executed_copy_is_ignored() {
    let server = Server::shared();
    let mut client = server.with_accounts("executed");
    client
        .statement("COPY executed (balance, id) FROM STDIN (FORMAT csv)")
        .sync();
    client.copy_data("7,4\n").copy_done().sync();
    assert_eq!(client.outcomes(), "copy in, COPY 1, idle");
    assert_eq!(client.balances("executed"), "100 100 100 7");
}

#[test]
fn a_copy_that_fails_loads_nothing_and_its_remaining_data_is_dropped() {
    let server = Server::shared();
    let mut client = server.with_accounts("spoiled");
    for (row, error) in [
        ("x\t1\n", "22P02"),
        ("5\t-1\n", "23514"),
        ("1\t1\n", "23505"),
    ] {
        client
            .simple("COPY spoiled FROM STDIN")
            .copy_data("4\t4\n")
            .copy_data(row);
        client.copy_data("6\t6\n").copy_done();
        assert_eq!(client.replies(), format!("copy in, ERROR {error}, idle"));
    }
    client.simple("COPY spoiled FROM STDIN").copy_data("4\t4\n");
    assert_eq!(
        client.message(b'f', b"sorry\0").replies(),
        "copy in, ERROR 57014, idle"
    );
    assert_eq!(client.balances("spoiled"), "100 100 100");
}

#[test]
fn a_copy_that_waits_for_its_data_can_be_cancelled() {
    let server = Server::shared();
    let mut client = server.with_accounts("stalled");
    assert_eq!(client.simple("COPY stalled FROM STDIN").reply(), "copy in");
    client.cancel();
    assert_eq!(
        client.copy_data("4\t4\n").copy_done().replies(),
        "ERROR 57014, idle"
    );
}

#[test]
fn an_empty_line_is_a_row_of_a_table_with_no_columns() {
    let server = Server::shared();
    let mut client = server.connect();
    client.run("DROP TABLE IF EXISTS ticks; CREATE TABLE ticks ()");
    for (options, data, answer) in [
        ("", "\n\n", "COPY 2"),
        ("CSV", "\r\n", "COPY 1"),
        ("", "x\n", "ERROR 22P04"),
    ] {
        let copy = format!("COPY ticks FROM STDIN {options}");
        assert_eq!(client.simple(&copy).reply(), "copy in");
        let replies = client.copy_data(data).copy_done().replies();
        assert_eq!(replies, format!("{answer}, idle"));
    }
}

#[test]
fn a_prepared_copy_gives_the_columns_that_its_table_has_when_it_runs() {
    let server = Server::shared();
    let mut client = server.with_accounts("widened_copy");
    client.run("DELETE FROM widened_copy WHERE id > 1");
    let copy = "COPY widened_copy TO STDOUT CSV HEADER";
    client.parse("s", copy).sync().replies();
    client.run("ALTER TABLE widened_copy ADD note text DEFAULT 'new'");
    assert_eq!(
        client.bind("", "s", &[]).execute("", 0).sync().outcomes(),
        "copy out, id,balance,note, 1,100,new, copy done, COPY 1, idle"
    );
}
