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
