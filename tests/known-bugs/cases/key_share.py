"""A join with FOR KEY SHARE at READ COMMITTED: journal/bugs/bx-key-share-in-a-join.md."""

from rig import case, expect, waiting


@case("wrong", control=False)
def a_join_for_key_share_shows_all_of_a_transfer_or_none(db):
    """Each table's row is locked and judged by itself (sql/src/execute/stream/lock.rs, `keep_to_snapshot`). PostgreSQL does the same."""
    holder, reader = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100)")
    holder("BEGIN", "SELECT FROM t WHERE id = 1 FOR UPDATE")
    both = "SELECT a.n, b.n FROM t a, t b WHERE a.id = 1 AND b.id = 2 FOR KEY SHARE"
    answer = waiting(reader, "BEGIN ISOLATION LEVEL READ COMMITTED", both)
    holder("UPDATE t SET n = n - 10 WHERE id = 1", "UPDATE t SET n = n + 10 WHERE id = 2", "COMMIT")
    [balances] = answer.result()
    expect(sum(balances) == 200, f"two accounts that always hold 200 were shown as {balances}")
