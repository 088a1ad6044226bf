"""Loops and routines that take only the first rows of a query, and calls and expressions that are hard to bind."""

import time

from rig import case, expect, waiting

FIRST_ROWS = """CREATE FUNCTION first_rows(query text) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE r record; n int := 0;
    BEGIN FOR r IN EXECUTE query LOOP n := n + 1; EXIT WHEN n = 5; END LOOP; RETURN n; END $$"""


def pay_beside_a_writer(db, query):
    """Another session updates the hot row while the loop is at its second row. The loop has not yet read it."""
    payer, other = db.session(), db.session(1)
    payer(
        "CREATE TABLE fee (id int PRIMARY KEY, n int)",
        "INSERT INTO fee SELECT g, g FROM generate_series(1, 30) g",
        "CREATE TABLE hot (id int PRIMARY KEY, n int)",
        "INSERT INTO hot VALUES (1, 0)",
        "CREATE FUNCTION fee_of(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT n FROM fee WHERE id = $1'",
        f"""CREATE FUNCTION pay() RETURNS void LANGUAGE plpgsql AS $$
            DECLARE r record; c int := 0;
            BEGIN FOR r IN {query} LOOP
                c := c + 1;
                IF c = 2 THEN PERFORM pg_advisory_xact_lock(7); UPDATE hot SET n = n + 1 WHERE id = 1; END IF;
            END LOOP; END $$""",
        "BEGIN",
        "SELECT n FROM fee WHERE id = 1",
    )
    other("SELECT pg_advisory_lock(7)")
    paid = waiting(payer.error, "SELECT pay()", "COMMIT")
    while not paid.done() and not other("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"):
        time.sleep(0.1)
    other("UPDATE hot SET n = n + 1 WHERE id = 1", "SELECT pg_advisory_unlock(7)")
    expect(paid.result() is None, f"the loop got {paid.result()}")


def pay_recent_rows(db, rows):
    db.session()("CREATE TABLE t (id int PRIMARY KEY, at timestamptz DEFAULT now())", f"INSERT INTO t SELECT generate_series(1, {rows})")
    pay_beside_a_writer(db, "SELECT id FROM t WHERE at > now() - interval '1 day' ORDER BY id LIMIT 100")


def take_first_row(db, query, seconds):
    session = db.session()
    session(
        "CREATE TABLE t (id int PRIMARY KEY, n int, room int)",
        "INSERT INTO t SELECT g, g, g % 2 FROM generate_series(1, 3000) g",
        f"CREATE FUNCTION first_id() RETURNS int LANGUAGE sql AS '{query}'",
    )
    error = session.error(f"SET statement_timeout = '{seconds}s'", "SELECT first_id()")
    expect(error is None, f"it got {error}")


def leave_a_cycle(db, columns, seconds):
    session = db.session()
    session(FIRST_ROWS, "CREATE TABLE g (id int PRIMARY KEY, p int)", "INSERT INTO g VALUES (1, 2), (2, 3), (3, 1)")
    walk = f"WITH RECURSIVE c AS (SELECT * FROM g WHERE id = 1 UNION ALL SELECT g.* FROM g JOIN c ON g.id = c.p) SELECT {columns} FROM c"
    error = session.error(f"SET statement_timeout = '{seconds}s'", f"SELECT first_rows('{walk}')")
    expect(error is None, f"it got {error}")


def overload_for_cursors(db):
    session = db.session()
    session(
        "CREATE FUNCTION k(c refcursor, n int) RETURNS text LANGUAGE sql AS $$SELECT 'cursor'$$",
        "CREATE FUNCTION k(c text, n numeric) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$",
        "CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql AS $$BEGIN RETURN 'x'; END$$",
    )
    return session


@case("promise")
def a_limited_loop_with_a_stable_call_may_update_a_busy_row(db):
    db.session()("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 20000)")
    pay_beside_a_writer(db, "SELECT id, fee_of(id) FROM t ORDER BY id LIMIT 28")


@case("promise")
def a_batch_of_recent_rows_may_update_a_busy_row(db):
    pay_recent_rows(db, 300)


@case("promise")
def a_batch_of_recent_rows_from_a_large_table_may_update_a_busy_row(db):
    pay_recent_rows(db, 20000)


@case("hang")
def a_routines_limit_stops_at_the_first_row_of_a_product(db):
    take_first_row(db, "SELECT a.id FROM t a, t b, t c WHERE a.n <> b.n AND b.n <> c.n LIMIT 1", 30)


@case("hang")
def a_routines_limit_stops_at_the_first_row_of_a_join_to_an_endless_recursion(db):
    take_first_row(db, "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c) SELECT t.id FROM t JOIN c ON c.i = t.id LIMIT 1", 30)


@case("hang")
def a_routines_limit_stops_at_the_first_row_of_a_vast_join_by_equality(db):
    take_first_row(db, "SELECT a.id FROM t a JOIN t b USING (room) JOIN t c USING (room) WHERE a.id < b.id AND b.id < c.id LIMIT 1", 3)


@case("wrong")
def each_call_of_a_routine_chooses_the_same_row_of_a_product(db):
    session = db.session()
    session(
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT g, g FROM generate_series(1, 100) g",
        """CREATE FUNCTION any_pair(int) RETURNS int STABLE LANGUAGE plpgsql AS
           $$ BEGIN RETURN (SELECT a.id * 1000 + b.id FROM t a, t b WHERE a.n <> b.n + $1 LIMIT 1); END $$""",
    )
    pairs = session("SELECT count(DISTINCT any_pair(0 * n)) FROM generate_series(1, 100) n")
    expect(pairs == [(1,)], "the calls chose different rows")


@case("hang")
def a_loop_with_a_volatile_call_can_leave_an_endless_recursion(db):
    leave_a_cycle(db, "id, clock_timestamp()", 30)


@case("hang")
def a_loop_with_no_volatile_call_can_leave_an_endless_recursion(db):
    leave_a_cycle(db, "id", 3)


@case("hang")
def a_limited_locking_loop_waits_for_no_row_that_it_never_fetches(db):
    session, holder = db.session(), db.session(1)
    session(FIRST_ROWS, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    holder("BEGIN", "SELECT * FROM t WHERE id = 90 FOR UPDATE")
    error = session.error("SET lock_timeout = '3s'", "SELECT first_rows('SELECT id FROM t ORDER BY id LIMIT 95 FOR UPDATE')")
    expect(error is None, f"it got {error}")


@case("promise")
def a_between_of_twelve_levels_can_be_grouped_by(db):
    key = "(" * 12 + "id > 1" + ") BETWEEN true AND true" * 12
    error = db.session().error(f"SELECT {key}, count(*) FROM generate_series(1, 3) id GROUP BY {key}")
    expect(error is None, f"it got {error}")


@case("wrong")
def a_cursor_never_calls_the_overload_for_text(db):
    """A refusal is allowed here, though PostgreSQL answers."""
    session = overload_for_cursors(db)
    for query in "SELECT k(c, 1) FROM opened() c", "SELECT k((SELECT opened()), 1)", "SELECT k(coalesce(opened(), opened()), 1)":
        expect(session.error(query) == "42725" or session(query) == [("cursor",)], f"{query} called the overload for text")


@case("promise")
def a_cursor_in_a_column_calls_its_own_overload(db):
    error = overload_for_cursors(db).error("SELECT k(c, 1) FROM opened() c")
    expect(error is None, f"it got {error}")
