//! A key that is only looked for may be of any length, and must not reach a shard's log.

use crate::stage::{SECOND, state, tell_catching};

/// Its four columns come to 52 MB, which is more than a command can hold.
const LONG_KEY: &str = "a = repeat('x', 13000000) AND b = repeat('x', 13000000)
    AND c = repeat('x', 13000000) AND d = repeat('x', 13000000)";

#[test]
fn a_write_by_a_key_that_no_row_can_have_finds_no_row_and_stops_no_node() {
    tell_catching(&["note-a-key-of-any-length"], async |bank| {
        let mut teller = bank.teller().await;
        let tables =
            "CREATE TABLE t (a text, b text, c text, d text, n int, PRIMARY KEY (a, b, c, d));
            INSERT INTO t SELECT i::text, '', '', '', 0 FROM generate_series(1, 50) i";
        teller.run(tables).await.unwrap();
        for (keeper, write) in [
            (
                "SAVEPOINT s",
                format!("UPDATE t SET n = 7 WHERE {LONG_KEY}"),
            ),
            (
                "DECLARE c CURSOR FOR TABLE t",
                format!("DELETE FROM t WHERE {LONG_KEY}"),
            ),
            (
                "SELECT",
                format!("SELECT n FROM t WHERE {LONG_KEY} FOR UPDATE"),
            ),
        ] {
            let begin = "BEGIN ISOLATION LEVEL READ COMMITTED";
            for sql in [begin, "UPDATE t SET n = n + 1", keeper] {
                teller.run(sql).await.unwrap();
            }
            let reply = bank.within(30 * SECOND, teller.run(&write)).await;
            assert_eq!(reply.unwrap().count(), 0);
            teller.run("COMMIT").await.unwrap();
        }
        let sum = teller.run("SELECT sum(n) FROM t").await;
        assert_eq!(sum.unwrap().integers(), [[150]]);
        let insert = "INSERT INTO t VALUES (repeat('x', 40000), '', '', '', 0)";
        assert_eq!(state(teller.run(insert).await), "54000");
    });
}
