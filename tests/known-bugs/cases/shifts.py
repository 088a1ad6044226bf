"""Updates that shift a unique value while routines run between their rows. journal/bugs/shifted-key-beside-a-routine.md."""

from feeds import expect_alike, subscribed
from rig import case, expect, waiting

SCHEMA = """CREATE TABLE lists (id int PRIMARY KEY);
    CREATE TABLE t (id int PRIMARY KEY, place int UNIQUE, seen bigint, list int DEFAULT 1 REFERENCES lists ON DELETE CASCADE);
    CREATE TABLE notes (id int PRIMARY KEY, place int)"""
# PostgreSQL's heap frees each place before it is taken. The order of the key does not.
ROWS = "INSERT INTO lists VALUES (1); INSERT INTO t VALUES (3, 1), (2, 2), (1, 3)"
SHIFT = "UPDATE t SET place = place - 1, seen = look(id, place)"


def look(body):
    return f"CREATE OR REPLACE FUNCTION look(k int, p int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN {body}; END $$"


@case("wrong", coordinators=1)
def no_routine_sees_a_shift_half_done(db):
    """The statement may fail, but what it stores must be what PostgreSQL does."""
    session, total = db.session(), "SELECT sum(place) FROM t"
    session(SCHEMA, ROWS, "CREATE VIEW v AS SELECT place FROM t", f"CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE sql AS '{total}'")
    for body in [
        f"RETURN ({total})",
        f"RETURN ({total} WHERE place IN (0, 1, 2, 3))",
        "RETURN (SELECT sum(place) FROM v)",
        "RETURN (SELECT sum((to_jsonb(t) ->> 'place')::int) FROM t)",
        "RETURN total()",
        f"RETURN ({total}); EXCEPTION WHEN others THEN RETURN -1",
        f"CREATE TABLE copied AS {total}; p := (TABLE copied); DROP TABLE copied; RETURN p",
    ]:
        code = session.error("BEGIN", look(body), SHIFT)
        seen = code or session("SELECT seen FROM t ORDER BY place")
        expect(seen in ("23505", [(6,), (5,), (4,)]), f"{body} gave {seen}")
        session("ROLLBACK")


@case("wrong", coordinators=1)
def a_copy_follows_a_shift_whose_function_writes(db):
    with subscribed(db, SCHEMA, ROWS) as (source, copy):
        source(look("INSERT INTO notes VALUES (k, p); RETURN p"), SHIFT)
        for body in "UPDATE t SET seen = 99 WHERE id = k", "DELETE FROM t WHERE id = k", "DELETE FROM lists WHERE p = -1":
            source.error(look(f"{body}; RETURN 0"), "UPDATE t SET place = place - 1 RETURNING look(id, place)")
            expect_alike(source, copy, "SELECT * FROM notes LEFT JOIN t USING (id) ORDER BY id")
            expect_alike(source, copy, "SELECT id FROM t WHERE place IN (-3, -2, -1, 0, 1, 2) ORDER BY id")


@case("promise")
def a_value_that_another_transaction_frees_begins_no_shift(db):
    session, other = db.session(), db.session()
    session(SCHEMA, look("RETURN (SELECT count(place) FROM t)"))
    for level in "", "ISOLATION LEVEL READ COMMITTED":
        session("DELETE FROM lists", ROWS)
        other("BEGIN", "DELETE FROM t WHERE place = 1")
        moved = waiting(session.error, f"BEGIN {level}", "UPDATE t SET place = 1 WHERE id = 1 RETURNING look(id, place)", "COMMIT")
        other("COMMIT")
        expect(not moved.result(), f"the update got {moved.result()}")


@case("promise", coordinators=1)
def a_routine_may_read_the_column_that_its_statement_shifts(db):
    code = db.session().error(SCHEMA, ROWS, look("RETURN (SELECT sum(place) FROM t)"), SHIFT)
    expect(code is None, f"the shift got {code}")


@case("promise", coordinators=1)
def a_routine_may_read_another_column_of_the_table_that_its_statement_shifts(db):
    code = db.session().error(SCHEMA, ROWS, look("RETURN (SELECT list FROM t WHERE id = k)"), SHIFT)
    expect(code is None, f"the shift got {code}")
