"""READ COMMITTED and changed keys: journal/bugs/bx-too-late-to-begin-again.md."""

from rig import case, expect, waiting

READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"


@case("promise")
def a_locking_cursor_at_read_committed_follows_rows_that_swap_their_keys_and_change_again(db):
    """Such rows are told apart by their values (txn/src/moves.rs), so the cursor gets 40001 though nothing has failed."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, owner text, n int)", "INSERT INTO t VALUES (1, 'ann'), (2, 'bob')")
    holder(READ_COMMITTED, *(f"UPDATE t SET id = {new} WHERE id = {old}" for old, new in [(1, 0), (2, 1), (0, 2)]))
    holder("UPDATE t SET n = 1")
    waiter(READ_COMMITTED, "DECLARE c CURSOR FOR SELECT id FROM t WHERE owner = 'ann' FOR UPDATE")
    fetched = waiting(waiter, "FETCH ALL FROM c")
    holder("COMMIT")
    rows = fetched.result()
    expect(rows == [(2,)], f"the cursor gave {rows}")
