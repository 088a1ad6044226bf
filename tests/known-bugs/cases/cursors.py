"""journal/bugs/bx-cursor-closed-by-a-cancelled-write.md."""

from rig import case, expect


@case("promise")
def a_locking_cursor_outlives_a_write_that_times_out_under_a_later_savepoint(db):
    """The write first reads the rest of the cursor's rows, and what is stopped midway cannot go on."""
    session = db.session()
    session("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 20), 0")
    query = "SELECT id FROM t WHERE pg_sleep(0.1) IS NOT NULL FOR UPDATE"
    session("BEGIN", "UPDATE t SET n = 1 WHERE id = 1", f"DECLARE c CURSOR FOR {query}")
    session.error("SAVEPOINT s", "SET LOCAL statement_timeout = 300", "UPDATE t SET n = 2 WHERE id = 1")
    error = session.error("ROLLBACK TO s", "FETCH ALL FROM c")
    expect(error is None, f"the cursor gave {error}")


@case("promise")
def a_locking_cursor_outlives_a_rollback_to_a_later_savepoint(db):
    """The write first locks and reads the rest of the cursor's rows, and the rollback releases those locks."""
    session = db.session()
    session("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 20), 0")
    query = "SELECT id, (SELECT count(*) FROM t u WHERE u.id < t.id) FROM t ORDER BY id FOR UPDATE"
    session("BEGIN", "UPDATE t SET n = 1 WHERE id = 1", f"DECLARE c CURSOR FOR {query}", "FETCH c")
    error = session.error("SAVEPOINT s", "UPDATE t SET n = 2 WHERE id = 1", "ROLLBACK TO s", "FETCH c")
    expect(error is None, f"the cursor gave {error}")
