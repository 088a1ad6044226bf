"""What a statement sees must be neither older than a lock that it holds, nor ahead of the row that it is at."""

import psycopg
from rig import case, expect

QUERIES = [
    "SELECT is_there('made')",
    "SELECT enum_range(NULL::mood)::text",
    "SELECT is_a_mood('b')",
    "SELECT ('b' || left(random()::text, 0))::mood::text",
    "SELECT count(*) FROM pg_stat_user_tables",
    "SELECT current_schema()",
    "SELECT count(*) FROM pg_roles",
    "SELECT count(*) FROM information_schema.enabled_roles",
    "SELECT count(*) FROM pg_get_publication_tables('news')",
    "SELECT has_table_privilege('clerk', 'rates', 'SELECT')",
    "SELECT * FROM rates",
    "SELECT to_jsonb(rates) FROM rates",
    "UPDATE notes SET note = current_schema() RETURNING note",
    "EXECUTE echo(to_regclass('made')::text)",
]


def stale_lookups(db, first, *, may_conflict):
    """The queries that miss what the last holder of a lock has defined, in a transaction that began with `first`."""
    b, sessions, stale = db.session(1), [db.session() for _ in QUERIES], []
    b("CREATE TABLE versions (id int PRIMARY KEY)", "CREATE TYPE mood AS ENUM ('a')", "CREATE ROLE clerk")
    b("CREATE TABLE rates AS SELECT 1 AS rate", "CREATE TABLE notes AS SELECT 'none' AS note")
    for name, ty, error in (("is_there", "regclass", "undefined_table"), ("is_a_mood", "mood", "invalid_text_representation")):
        b(f"""CREATE FUNCTION {name}(n text) RETURNS bool LANGUAGE plpgsql AS
          'DECLARE r {ty}; BEGIN r := n; RETURN true; EXCEPTION WHEN {error} THEN RETURN false; END'""")
    for a in sessions:
        a("SET search_path = app, public", "PREPARE echo(text) AS SELECT $1", "BEGIN", first)
    b(
        "SELECT pg_advisory_xact_lock(1); CREATE TABLE made (id int); ALTER TYPE mood ADD VALUE 'b'; CREATE SCHEMA app; CREATE ROLE hired;"
        "CREATE PUBLICATION news FOR TABLE made; ALTER TABLE rates ADD fee int DEFAULT 2; GRANT SELECT ON rates TO clerk; INSERT INTO versions VALUES (1)"
    )
    for a, query in zip(sessions, QUERIES, strict=True):
        try:
            then = a("SELECT pg_advisory_xact_lock(1)", query)
        except psycopg.Error as error:
            then = error.sqlstate
        if then != a("ROLLBACK", query) and not (may_conflict and then == "40001"):
            stale.append((query, then))
    return stale


@case("wrong")
def no_read_of_definitions_is_older_than_a_lock(db):
    """The snapshot cannot move, so each may be told to retry."""
    stale = stale_lookups(db, "TABLE versions", may_conflict=True)
    expect(not stale, stale)


@case("wrong")
def a_read_of_definitions_after_a_lock_moves_a_snapshot_that_can(db):
    stale = stale_lookups(db, "SELECT 1", may_conflict=False)
    expect(not stale, stale)


@case("wrong")
def no_lookup_after_a_lock_minds_an_unrelated_definition(db):
    a, b = db.session(), db.session(1)
    b("CREATE TABLE versions (id int)", "CREATE TYPE mood AS ENUM ('a')", "CREATE TABLE rates AS SELECT 1 AS rate")
    b("CREATE FUNCTION home() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_schema(); END'")
    for number, first in enumerate(("SELECT 1", "TABLE versions")):
        a("BEGIN", first)
        b(f"SELECT pg_advisory_xact_lock(1); CREATE TABLE made{number} (); CREATE ROLE hired{number}; INSERT INTO versions VALUES (1)")
        a("SELECT pg_advisory_xact_lock(1)", "SELECT home()", "SELECT relname FROM pg_stat_user_tables WHERE relname = 'rates'")
        a("SELECT *, current_user, enum_range(NULL::mood), 'rates'::text::regclass, has_table_privilege('rates', 'SELECT') FROM rates", "COMMIT")


@case("wrong", coordinators=1)
def a_write_in_with_that_assigns_a_unique_column_keeps_pace_with_its_reader(db):
    seen = db.session()(
        "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)",
        "CREATE FUNCTION moved() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t WHERE code + 0 > 10'",
        "WITH u AS (UPDATE t SET code = code + 10 RETURNING id) SELECT moved() FROM u",
    )
    expect(seen == [(1,), (2,), (3,)], f"the function saw {seen}")


@case("promise", coordinators=1)
def a_write_in_with_may_shift_a_generated_key_beside_a_function(db):
    session = db.session()
    session(
        "CREATE FUNCTION same(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN x; END'",
        "CREATE TABLE t (id int PRIMARY KEY, place int, code int GENERATED ALWAYS AS (place * 10) STORED UNIQUE)",
        "INSERT INTO t VALUES (4, 1), (3, 2), (2, 3), (1, 4)",
    )
    code = session.error("WITH u AS (UPDATE t SET place = place - 1 RETURNING place) SELECT sum(same(place)) FROM u")
    expect(code is None, f"the shift got {code}")


@case("promise", coordinators=1)
def a_write_in_with_whose_table_is_written_twice_may_run_ahead_of_its_reader(db):
    """PostgreSQL promises no order. The delete ends first under a hash join, and keeps pace under a nested loop."""
    sql, seen = db.session(), set()
    sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE wanted (id int PRIMARY KEY); INSERT INTO wanted SELECT generate_series(1, 1000)")
    sql("CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'", "INSERT INTO t VALUES (1), (2), (3)", "ANALYZE")
    write = "WITH d AS (DELETE FROM t RETURNING id) INSERT INTO t SELECT id + 10 FROM d JOIN wanted USING (id) RETURNING total()"
    for settings in ([], ["SET LOCAL enable_hashjoin = off", "SET LOCAL enable_mergejoin = off"]):
        seen.add(tuple(total for (total,) in sql("BEGIN", *settings, write)))
        rows = sql("SELECT id FROM t ORDER BY id")
        expect(rows == [(11,), (12,), (13,)], f"the table has {rows}")
        sql("ROLLBACK")
    expect((1, 2, 3) in seen and seen <= {(1, 2, 3), (3, 3, 3)}, f"the function saw {seen}")
