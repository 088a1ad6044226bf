"""READ COMMITTED statements that cannot begin again: journal/bugs/bx-too-late-to-begin-again.md."""

from rig import beside, case, expect, waiting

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


def half_locked(db, *statements):
    """The sum that the last of `statements` gives, which locks one side of a transfer and reads the other."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100)")
    holder(READ_COMMITTED, "UPDATE t SET n = 90 WHERE id = 1", "UPDATE t SET n = 110 WHERE id = 2")
    answer = waiting(waiter, READ_COMMITTED, "SELECT 1", *statements)
    holder("COMMIT")
    expect(answer.result() == [(200,)], f"the sum was {answer.result()}")


SUM = "SELECT a.n + b.n FROM t a, t b WHERE a.id = 1 AND b.id = 2"


@case("promise", control=False)
def a_locking_cursor_at_read_committed_shows_all_of_a_transfer(db):
    """It cannot begin again, and gets 40001. PostgreSQL shows half of the transfer."""
    half_locked(db, f"DECLARE c CURSOR FOR {SUM} FOR UPDATE OF a", "FETCH ALL FROM c")


@case("promise", control=False)
def a_locking_query_that_sets_a_sequence_shows_all_of_a_transfer(db):
    """Nor can this."""
    db.session()("CREATE SEQUENCE s")
    half_locked(db, f"{SUM} AND setval('s', b.id) > 0 FOR UPDATE OF a")


@case("wrong", control=False)
def a_locking_cursor_at_read_committed_leaves_out_no_account_that_a_transfer_opened(db):
    """It keeps to the rows of its snapshot, as in PostgreSQL. journal/bugs/bx-rows-left-out-of-a-locking-read.md."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100)")
    holder(READ_COMMITTED, "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (3, 100)")
    fetched = waiting(waiter, READ_COMMITTED, "DECLARE c CURSOR FOR SELECT n FROM t FOR SHARE", "FETCH ALL FROM c")
    holder("COMMIT")
    expect(fetched.result() == [(100,), (100,)], f"the cursor gave {fetched.result()}")


@case("wrong", control=False)
def a_locking_query_that_always_loses_to_new_rows_leaves_none_out(db):
    """After 64 races it keeps to the rows of its snapshot. journal/bugs/bx-rows-left-out-of-a-locking-read.md."""
    writer, auditor = db.session(0), db.session(1)
    writer("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (0, 100), (1, 100)")
    slow = "SELECT n FROM t WHERE (SELECT pg_sleep(0.2)) IS NOT NULL ORDER BY id FOR SHARE"
    audit, last = beside(auditor, READ_COMMITTED, f"SELECT sum(n) FROM ({slow}) t; COMMIT"), 1
    while not audit.done():
        writer(f"{READ_COMMITTED}; DELETE FROM t WHERE id = {last}; INSERT INTO t VALUES ({last + 1}, 100); COMMIT")
        last += 1
    expect(audit.result() == [(200,)], f"the sum was {audit.result()}")


def beside_a_reopening(db, statement):
    """What `statement` gives, when it waits for a commit that closes the first account and opens one before it."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100), (3, 0)")
    holder(READ_COMMITTED, "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (0, 100)")
    waiter(READ_COMMITTED, "SELECT 1")
    answer = waiting(waiter, statement)
    holder("COMMIT")
    expect(sum(n for (n,) in answer.result()) == 200, f"it gave {answer.result()}")


@case("wrong", control=False)
def a_locking_update_at_read_committed_leaves_out_no_account_that_a_transfer_opened(db):
    """It keeps to the rows of its snapshot, as in PostgreSQL. journal/bugs/bx-rows-left-out-of-a-locking-read.md."""
    beside_a_reopening(db, "UPDATE t SET n = n RETURNING n")


@case("wrong", control=False)
def a_locking_delete_at_read_committed_leaves_out_no_account_that_a_transfer_opened(db):
    """So does this."""
    beside_a_reopening(db, "DELETE FROM t RETURNING n")


@case("wrong", control=False)
def a_locking_query_that_reaches_its_limit_leaves_out_no_account_that_a_transfer_opened(db):
    """And this, which gives accounts 2 and 3. They were never the first two."""
    beside_a_reopening(db, "SELECT n FROM t ORDER BY id LIMIT 2 FOR UPDATE")


@case("wrong", control=False)
def a_locking_query_that_skips_locked_rows_leaves_out_no_account_that_a_transfer_opened(db):
    """And this, though nothing is locked by the time that it gets to its rows."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100)")
    holder(READ_COMMITTED, "SELECT pg_advisory_xact_lock(1)")
    holder("UPDATE t SET n = 90 WHERE id = 1", "INSERT INTO t VALUES (3, 10)")
    waiter(READ_COMMITTED, "SELECT 1")
    held_up = "(SELECT pg_advisory_xact_lock(1)) IS NOT NULL"
    answer = waiting(waiter, f"SELECT n FROM t WHERE {held_up} FOR UPDATE SKIP LOCKED")
    holder("COMMIT")
    expect(sum(n for (n,) in answer.result()) == 200, f"it gave {answer.result()}")


@case("wrong", control=False)
def a_locking_query_that_reaches_its_limit_counts_no_account_that_was_sold(db):
    """Nor does it choose again, so it gives both the account and its price."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100)")
    holder("CREATE TABLE held (id int PRIMARY KEY)", "INSERT INTO held VALUES (1), (2)")
    holder(READ_COMMITTED, "UPDATE t SET n = 200 WHERE id = 1", "DELETE FROM held WHERE id = 2")
    waiter(READ_COMMITTED, "SELECT 1")
    answer = waiting(waiter, "SELECT n FROM t WHERE id IN (TABLE held) ORDER BY id LIMIT 2 FOR UPDATE")
    holder("COMMIT")
    expect(sum(n for (n,) in answer.result()) == 200, f"it gave {answer.result()}")


@case("wrong", control=False)
def a_locking_update_at_read_committed_leaves_out_no_row_that_has_changed_partners(db):
    """The row had a partner before the commit, and has one after it."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int, owner int)", "INSERT INTO t VALUES (1, 100, 7), (2, 100, 7)")
    holder(READ_COMMITTED, "UPDATE t SET owner = 8 WHERE id = 1")
    waiter(READ_COMMITTED, "SELECT 1")
    answer = waiting(waiter, "UPDATE t SET n = n FROM (VALUES (7), (8)) v (k) WHERE owner = k RETURNING n")
    holder("COMMIT")
    expect(sum(n for (n,) in answer.result()) == 200, f"it gave {answer.result()}")


@case("wrong", control=False)
def a_locking_update_at_read_committed_counts_no_account_that_was_sold(db):
    """It does not choose again, so it gives both the account and its price."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100)")
    holder("CREATE TABLE held (id int PRIMARY KEY)", "INSERT INTO held VALUES (1), (2)")
    holder(READ_COMMITTED, "UPDATE t SET n = 200 WHERE id = 1", "DELETE FROM held WHERE id = 2")
    waiter(READ_COMMITTED, "SELECT 1")
    answer = waiting(waiter, "UPDATE t SET n = n WHERE id IN (TABLE held) RETURNING n")
    holder("COMMIT")
    expect(sum(n for (n,) in answer.result()) == 200, f"it gave {answer.result()}")


def gives_the_richest(db, query):
    """The richest account holds 100 before the transfer, and 110 after it."""
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 100), (2, 100)")
    holder(READ_COMMITTED, "UPDATE t SET n = 110 WHERE id = 1", "UPDATE t SET n = 90 WHERE id = 2")
    waiter(READ_COMMITTED, "SELECT 1")
    answer = waiting(waiter, query)
    holder("COMMIT")
    expect(answer.result() in ([(100,)], [(110,)]), f"it gave {answer.result()}")


@case("wrong", control=False)
def a_locking_query_that_picks_the_richest_account_gives_it(db):
    """It chooses by the old balances, and shows a new one."""
    gives_the_richest(db, "SELECT n FROM t WHERE id = (SELECT id FROM t ORDER BY n DESC, id DESC LIMIT 1) FOR UPDATE")


@case("wrong", control=False)
def a_locking_query_with_an_offset_gives_the_richest_account(db):
    """It sorts by the old balances, and shows a new one."""
    gives_the_richest(db, "SELECT n FROM t ORDER BY n, id OFFSET 1 FOR UPDATE")


def after_waiting_for(db, setup, change, *statements):
    holder, waiter = db.session(0), db.session(1)
    holder("CREATE TABLE t (id int PRIMARY KEY, n int, g int)", "INSERT INTO t SELECT g, 100, 1 FROM generate_series(1, 9) g")
    holder("CREATE TABLE other AS SELECT 100 AS n", "CREATE TABLE log (id int)", setup)
    holder(READ_COMMITTED, change)
    waiter(READ_COMMITTED, "INSERT INTO log VALUES (1)")
    answer = waiting(waiter, *statements)
    holder("COMMIT")
    expect(answer.result() == [(200,)], f"it gave {answer.result()}")


@case("wrong", control=False)
def an_addition_to_many_reservable_rows_stores_no_half_of_a_transfer(db):
    after_waiting_for(db, "ALTER TABLE t ALTER n SET (reservable = true)", "UPDATE t SET n = 70 WHERE id = 1; UPDATE other SET n = 130",
                      "UPDATE t SET n = n + (SELECT n FROM other) WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9)", "SELECT n FROM t WHERE id = 1")


@case("wrong", control=False)
def a_row_that_goes_between_two_locking_searches_is_in_one_of_them(db):
    search = "SELECT * FROM (SELECT n FROM t WHERE id IN (1, 2) AND g IN (SELECT {} FROM other) FOR UPDATE) s"
    after_waiting_for(db, "SELECT 1", "UPDATE t SET g = 2 WHERE id = 1", f"SELECT sum(n) FROM ({search.format(1)} UNION ALL {search.format(2)}) s")


@case("wrong", control=False)
def a_locking_query_that_chooses_by_its_own_table_gives_an_account_that_replaced_another(db):
    """It has only lost a row, as a worker does that claims a job."""
    after_waiting_for(db, "DELETE FROM t WHERE id > 2", "DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (9, 100, 1)",
                      "SELECT sum(n) FROM (SELECT n FROM t WHERE id IN (SELECT id FROM t WHERE g = 1) FOR UPDATE) s")
