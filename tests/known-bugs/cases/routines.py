"""Routines, and the definitions that call them, behave as PostgreSQL's do."""

from rig import case, expect


@case("promise", coordinators=1)
def a_label_can_be_renamed_though_a_body_also_spells_it_as_text(db):
    """Only the literal that is read as the label is written anew."""
    session = db.session()
    session("CREATE TYPE state AS ENUM ('open')", "CREATE FUNCTION both_ways() RETURNS text RETURN concat('open'::state, ' ', 'open'::text)")
    error = session.error("ALTER TYPE state RENAME VALUE 'open' TO 'due'")
    expect(not error, f"the rename got {error}")
    expect(session("SELECT both_ways()") == [("due open",)], "the body has changed its meaning")


@case("wrong", coordinators=1)
def the_functions_of_citext_are_not_found_off_the_search_path(db):
    """Only those of text are then found, which heed case."""
    rows = db.session()(
        "CREATE SCHEMA aside; CREATE EXTENSION citext SCHEMA aside",
        "SELECT strpos('Ann'::aside.citext, 'a'::aside.citext), replace('Ann'::aside.citext, 'a'::aside.citext, 'I'::aside.citext)",
    )
    expect(rows == [(0, "Ann")], f"case was ignored: {rows}")


@case("promise", coordinators=1)
def a_column_under_a_joins_whole_row_can_be_dropped(db):
    """Such a row depends on none of its tables' columns, and loses one that is dropped."""
    rows = db.session()(
        "CREATE TABLE t AS SELECT 1 AS id, 2 AS a, 3 AS b",
        "CREATE TABLE u AS SELECT 1 AS id, 4 AS x",
        "CREATE FUNCTION f() RETURNS text RETURN (SELECT j::text FROM (t JOIN u USING (id)) j)",
        "CREATE VIEW v AS SELECT j::text FROM (t JOIN u USING (id)) j",
        "ALTER TABLE t DROP b",
        "SELECT f(), j FROM v",
    )
    expect(rows == [("(1,2,4)", "(1,2,4)")], rows)


@case("promise", coordinators=1)
def a_field_under_an_alias_that_a_body_does_not_read_can_be_dropped(db):
    """The later aliases keep to their fields."""
    rows = db.session()(
        "CREATE TABLE t AS SELECT 1 AS a, 2 AS b, 3 AS c, 4 AS d",
        "CREATE FUNCTION g() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'",
        "CREATE FUNCTION f() RETURNS int RETURN (SELECT 10 * z + d FROM g() it (x, y, z))",
        "ALTER TABLE t DROP b",
        "SELECT f()",
    )
    expect(rows == [(34,)], rows)


@case("promise", coordinators=1)
def a_limit_stops_a_sql_function_that_only_locks(db):
    worker, other = db.session(), db.session()
    worker(
        "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)",
        "CREATE FUNCTION due() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED'",
        "BEGIN",
        "SELECT due() LIMIT 1",
    )
    expect(other("SELECT due() LIMIT 1") == [(2,)], "the first worker locked every job")


@case("promise")
def a_limit_stops_a_locking_sql_function_at_any_level_and_behind_a_filter(db):
    worker, other = db.session(), db.session()
    worker("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3)")
    direct, filtered = "SELECT due() OFFSET 1 LIMIT 1", "SELECT n FROM (SELECT due() n) s WHERE n > 1 LIMIT 1"
    for wait in "", "SKIP LOCKED":
        worker(f"CREATE OR REPLACE FUNCTION due() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM jobs ORDER BY id FOR UPDATE {wait}'")
        for begin in "BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED":
            for query in direct, filtered:
                if query == filtered and begin != "BEGIN" and not wait:
                    continue
                expect(worker(begin, query) == [(2,)], "it took another job")
                free = other("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")
                expect(free == [(3,)], f"after {begin}, {query} {wait} left {free} free")
                worker("ROLLBACK")


@case("promise")
def a_limit_behind_a_filter_stops_a_sql_function_that_waits_for_rows_at_read_committed(db):
    """Its query is read as a cursor, which `lock_when_opened` in crates/sql/engine/src/execute/read_committed.rs locks whole."""
    db.session()("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    worker = db.session()
    worker(
        "CREATE FUNCTION due() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM jobs ORDER BY id FOR UPDATE'",
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        "SELECT n FROM (SELECT due() n) s WHERE n > 0 LIMIT 1",
    )
    expect(db.session()("SELECT id FROM jobs FOR UPDATE SKIP LOCKED") == [(2,)], "the worker locked every job")
