"""What a statement sees must be neither older than a lock that it holds, nor ahead of the row that it is at."""

import psycopg
from rig import case, expect

QUERIES = [
    "SELECT is_there('made')",
    "SELECT enum_range(NULL::mood)::text",
    "SELECT count(*) FROM pg_stat_user_tables",
    "SELECT current_schema()",
]


@case("wrong")
def no_read_of_definitions_is_older_than_a_lock(db):
    """Only the lookups that crates/sql/engine/src/execute/catalog_reads.rs notes are checked."""
    b, sessions, stale = db.session(), [db.session() for _ in QUERIES], []
    b("CREATE TABLE versions (id int PRIMARY KEY)", "CREATE TYPE mood AS ENUM ('a')")
    b("""CREATE FUNCTION is_there(n text) RETURNS bool LANGUAGE plpgsql AS
      'DECLARE r regclass; BEGIN r := n; RETURN true; EXCEPTION WHEN undefined_table THEN RETURN false; END'""")
    for a in sessions:
        a("SET search_path = app, public", "BEGIN", "TABLE versions")
    b(
        "SELECT pg_advisory_xact_lock(1); CREATE TABLE made (id int); ALTER TYPE mood ADD VALUE 'b'; "
        "CREATE SCHEMA app; INSERT INTO versions VALUES (1)"
    )
    for a, query in zip(sessions, QUERIES, strict=True):
        try:
            if (then := a("SELECT pg_advisory_xact_lock(1)", query)) != a("COMMIT", query):
                stale.append((query, then))
        except psycopg.Error as error:
            expect(error.sqlstate == "40001", error)
            a("ROLLBACK")
    expect(not stale, stale)


@case("wrong", coordinators=1)
def a_write_in_with_that_assigns_a_unique_column_keeps_pace_with_its_reader(db):
    """Such a write runs to its end first, since its unique keys are judged only then."""
    seen = db.session()(
        "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)",
        "CREATE FUNCTION moved() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t WHERE code + 0 > 10'",
        "WITH u AS (UPDATE t SET code = code + 10 RETURNING id) SELECT moved() FROM u",
    )
    expect(seen == [(1,), (2,), (3,)], f"the function saw {seen}")
