"""READ COMMITTED and changed keys: journal/bugs/bx-too-late-to-begin-again.md."""

from rig import case, expect, waiting

READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"


@case("promise")
def a_locking_cursor_at_read_committed_follows_a_row_to_its_new_key(db):
    """A cursor cannot begin again at a later snapshot, so it gets 40001 though nothing has failed (sql/src/session/restart.rs)."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, owner text)", "INSERT INTO t VALUES (1, 'ann')")
    holder(READ_COMMITTED, "UPDATE t SET id = 2 WHERE id = 1")
    waiter(READ_COMMITTED, "DECLARE c CURSOR FOR SELECT id FROM t WHERE owner = 'ann' FOR UPDATE")
    fetched = waiting(waiter, "FETCH ALL FROM c")
    holder("COMMIT")
    rows = fetched.result()
    expect(rows == [(2,)], f"the cursor gave {rows}")


@case("promise")
def a_cursor_for_key_share_fetches_several_rows_after_a_holder_of_for_update(db):
    """`keep_to_snapshot` would have the statement begin again, and a cursor cannot. It gets 40001."""
    holder, reader = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100)")
    holder("BEGIN", "SELECT FROM t WHERE id = 1 FOR UPDATE", "UPDATE t SET n = 90 WHERE id = 1")
    reader("BEGIN ISOLATION LEVEL READ COMMITTED", "DECLARE c CURSOR FOR SELECT n FROM t ORDER BY id FOR KEY SHARE")
    answer = waiting(reader, "FETCH ALL c")
    holder("COMMIT")
    expect(answer.result() == [(90,), (100,)], answer.result())
