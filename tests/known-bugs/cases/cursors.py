"""Cursors that routines fetch from."""

from rig import case, expect, waiting

STEP = "CREATE FUNCTION step(c refcursor) RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN FETCH c INTO n; RETURN n; END'"


@case("promise")
def a_statement_that_fetches_further_from_a_join_that_writes_outlasts_a_race(db):
    """A retry would undo what the cursor's query wrote. A join that has begun cannot be forked (engine/src/execute/stream/fork.rs),
    and so would not write that again."""
    session, other = db.session(), db.session()
    session(
        STEP,
        "CREATE TABLE t (id int PRIMARY KEY, owner int UNIQUE, n int)",
        "INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)",
        "CREATE FUNCTION charge(int) RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n - 5 WHERE id = 1 RETURNING 5'",
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        "DO $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT paid FROM t, charge(id) paid; MOVE c; END $$",
    )
    other("BEGIN", "UPDATE t SET n = n + 1 WHERE id = 2")
    credit = waiting(session.error, "UPDATE t SET n = n + due FROM step('c') due WHERE owner = 2")
    other("COMMIT")
    expect(not credit.result(), f"a statement at READ COMMITTED got {credit.result()}")


@case("lost")
def a_retry_credits_only_what_its_cursor_has_charged(db):
    """A run that is undone takes its cursor's writes with it, wherever in the query they were."""
    session, other = db.session(), db.session()
    session(
        STEP,
        "CREATE TABLE t (id int PRIMARY KEY, owner int UNIQUE, n int); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)",
        "CREATE FUNCTION charge() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n - 5 WHERE id = 1 RETURNING 5'",
        "CREATE FUNCTION quietly(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN charge(); END'",
    )
    at_the_second_row = "SELECT CASE WHEN g > 1 THEN {} END FROM generate_series(1, 2) g; MOVE c".format
    for paid in "(SELECT charge())", "quietly(g)":
        for query in f"SELECT {paid} FROM generate_series(1, 1) g", at_the_second_row(paid):
            session("UPDATE t SET n = 0", "BEGIN ISOLATION LEVEL READ COMMITTED", f"DECLARE c CURSOR FOR {query}")
            other("BEGIN", "UPDATE t SET n = n + 1 WHERE id = 2")
            credit = waiting(session.error, "UPDATE t SET n = n + due FROM step('c') due WHERE owner = 2")
            other("COMMIT")
            error = credit.result()
            left = session("COMMIT", "SELECT n FROM t ORDER BY id")
            is_refused = "MOVE" in query and error == "40001"
            expect(left == ([(0,), (1,)] if is_refused else [(-5,), (6,)]), f"{query} got {error}, and left {left}")


@case("wrong", coordinators=1)
def a_cursor_that_a_routine_has_closed_is_not_listed(db):
    close = "DO $$ DECLARE c refcursor := 'a'; BEGIN CLOSE c; END $$"
    listed = db.session()("BEGIN; DECLARE a CURSOR FOR SELECT 1; DECLARE b CURSOR FOR SELECT 1", close, "SELECT name FROM pg_cursors")
    expect(listed == [("b",)], f"pg_cursors has {listed}")


@case("wrong", coordinators=1)
def a_cursor_over_a_write_writes_nothing_unless_it_is_fetched_from(db):
    rows = db.session()(
        "CREATE TABLE t (n int); INSERT INTO t VALUES (0)",
        "DO $$ DECLARE c refcursor; BEGIN OPEN c FOR UPDATE t SET n = 1 RETURNING n; END $$",
        "TABLE t",
    )
    expect(rows == [(0,)], "the write has run")


@case("lost")
def a_cursor_over_a_write_writes_once_whichever_statement_loses_a_race(db):
    """The loser is the cursor's own statement, or else the one whose function has started the cursor."""
    session, other = db.session(), db.session()
    session(STEP, "CREATE TABLE t (id int PRIMARY KEY, owner int UNIQUE, n int); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)")
    credit = "UPDATE t SET n = n + due FROM step('c') due WHERE owner = 2"
    for held, fetch, right in (1, "FETCH c", [(-4,), (0,)]), (1, credit, [(-4,), (5,)]), (2, credit, [(-5,), (6,)]):
        session(
            "UPDATE t SET n = 0",
            "BEGIN ISOLATION LEVEL READ COMMITTED",
            "DO $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR UPDATE t SET n = n - 5 WHERE owner = 1 RETURNING 5; END $$",
        )
        other("BEGIN", f"SELECT FROM t WHERE id = {held} FOR UPDATE NOWAIT", f"UPDATE t SET n = n + 1 WHERE id = {held}")
        fetched = waiting(session, fetch)
        other("COMMIT")
        fetched.result()
        left = session("COMMIT", "SELECT n FROM t ORDER BY id")
        expect(left == right, f"{fetch} left {left}")
