"""A standard body that was stored below cluster version 7 gets in nobody's way."""

import os
import shlex
import subprocess
import time
from pathlib import Path

from rig import case, expect
from steps import must

FOLDERS = Path(__file__).resolve().parents[2] / "formats"
# The settings in which `formats/bodies.sql` was run.
TOKYO = "SET datestyle = 'ISO, DMY'; SET timezone = 'Asia/Tokyo'"


def before_finalize(db, *statements, fixture="format-6"):
    """Puts the folders of 0.4.0 in the place of the cluster's own, and runs the statements there."""
    db.kill(*db.pids)
    subprocess.run(["tar", "-xf", FOLDERS / f"{fixture}.tar.xz", "-C", db.folder.parent], check=True)
    db.folder = db.folder.parent / "cluster"
    must(db.start())
    os.environ.update(word.split("=", 1) for word in shlex.split(must(db.command("local", "env"))) if "=" in word)
    db.session()(*statements)


def finalize(db):
    while db.command("upgrade", "finalize").returncode:
        time.sleep(0.5)
    # A coordinator that starts now knows the new version.
    must(db.restart("coordinator-1"))


@case("promise", coordinators=1, control=False)
def an_unrelated_definition_after_finalize_fails_no_caller(db):
    """The definition stores the bindings of its role's old routines, which is no change to their callers."""
    before_finalize(
        db,
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t VALUES (1, 0)",
        "CREATE FUNCTION pay(k int) RETURNS int BEGIN ATOMIC UPDATE t SET n = n + 1 WHERE id = k RETURNING n; END",
    )
    finalize(db)
    payer = db.session()
    payer("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT pay(1)")
    db.session()("CREATE TABLE unrelated (i int)")
    payer("COMMIT")


@case("promise", coordinators=1, control=False)
def an_unused_column_can_be_retyped_before_finalize(db):
    """The drop has the body written anew with an alias for each column, and an alias does not count as reading it."""
    before_finalize(
        db,
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int, c text)",
        "CREATE FUNCTION g() RETURNS SETOF t LANGUAGE sql AS 'SELECT * FROM t'",
        "CREATE FUNCTION f() RETURNS int RETURN (SELECT a FROM g())",
    )
    db.session()("ALTER TABLE t DROP b", "ALTER TABLE t ALTER c TYPE varchar(9)")


@case("promise", coordinators=1, control=False)
def an_old_bodys_caller_needs_no_schema_that_its_owner_may_use(db):
    """As for a body that has bindings. A schema that its owner may not use is still closed to it."""
    before_finalize(
        db,
        "CREATE ROLE teller; CREATE SCHEMA vault; CREATE FUNCTION vault.rate() RETURNS int RETURN 2",
        "CREATE FUNCTION lent() RETURNS int RETURN vault.rate(); CREATE FUNCTION taken() RETURNS int RETURN vault.rate()",
        "ALTER FUNCTION taken OWNER TO teller",
    )
    session = db.session()
    found = session("SET ROLE teller", "SELECT lent()"), session.error("SELECT taken()")
    expect(found == ([(2,)], "42501"), found)


@case("wrong", coordinators=1, control=False)
def an_old_definition_keeps_its_choice_between_a_domain_and_another_type(db):
    """journal/bugs/old-definition-changes-its-overload.md."""
    before_finalize(
        db,
        "CREATE DOMAIN d AS int",
        *(f"CREATE FUNCTION {name}({ty}) RETURNS text RETURN '{ty} '" for name, ty in [("f", "d"), ("f", "int8"), ("g", "d"), ("g", "float8")]),
        "CREATE FUNCTION body() RETURNS text RETURN f(1) || f(1::int8) || g(1) || g(1::float8)",
        "CREATE VIEW old AS SELECT f(1) || f(1::int8) || g(1) || g(1::float8)",
    )
    finalize(db)
    session = db.session()
    for step in "SELECT", "CREATE VIEW new AS SELECT g(1) || g(1::d)":
        found = session(step, "SELECT body(), * FROM old")
        expect(found == [("d int8 d float8 ",) * 2], found)
    expect(session("TABLE new") == [("float8 d ",)], "a new view does not choose as PostgreSQL does")


def migrate_beside_bodies_from_tokyo(db, *, is_finalized):
    before_finalize(db, "SELECT 1", fixture="bodies-6")
    if is_finalized:
        finalize(db)
    app = db.session()
    app(TOKYO)
    for step, change in enumerate(
        [
            "ALTER TABLE accounts ADD source int; ALTER TABLE visits ADD source int",
            "ALTER TABLE accounts RENAME opened TO since; ALTER TABLE visits RENAME at TO seen",
            "ALTER TYPE mood RENAME VALUE 'glad' TO 'merry'",
        ],
        1,
    ):
        db.session()(change)
        found = app("CALL pay(1, 2); CALL visit(1)", "SELECT balance, n FROM accounts JOIN visits USING (id) ORDER BY id")
        expect(found == [(-5 * step, step), (5 * step, 0)], f"{found} after {change}")


@case("wrong", coordinators=1, control=False)
def a_migration_keeps_a_body_that_its_own_settings_cannot_read(db):
    migrate_beside_bodies_from_tokyo(db, is_finalized=True)


@case("wrong", coordinators=1, control=False)
def a_migration_keeps_a_body_that_its_own_settings_cannot_read_before_finalize(db):
    migrate_beside_bodies_from_tokyo(db, is_finalized=False)


def load_bodies_from_tokyo(db):
    before_finalize(db, "ALTER TABLE accounts ADD source int", fixture="bodies-6")
    finalize(db)
    db.session()("CREATE DATABASE loaded")
    dump = must(subprocess.run(["pg_dump"], capture_output=True, text=True))
    must(subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "loaded"], input=dump, capture_output=True, text=True))


@case("wrong", coordinators=1, control=False)
def a_dump_leaves_an_old_bodys_times_to_its_callers(db):
    load_bodies_from_tokyo(db)
    look = "SELECT due()::text, thrice('2027-04-02 05:00+09'), grouped(), clock() = now(), is_early('2027-04-01 05:00+09')"
    for session in db.session(), db.session(dbname="loaded"):
        found = session(look), session(TOKYO, look)
        expect(found == ([("2027-01-02", "f f 10", 1, True, True)], [("2027-02-01", "f f 10", 1, True, False)]), found)
        found = session("CALL pay(1, 2)", "SELECT sum(balance), dues()::text, thrice('2027-04-01 23:00+09') FROM accounts")
        expect(found == [(0, "{2027-02-01,2027-02-13}", "t t 10")], found)
        session("CALL visit(1)")


@case("wrong", coordinators=1, control=False)
def a_dump_leaves_a_time_in_an_old_bodys_row_literal_to_its_callers(db):
    load_bodies_from_tokyo(db)
    found = [it(TOKYO, "SELECT term_ends()::text")[0][0] for it in (db.session(), db.session(dbname="loaded"))]
    expect(found == ["2027-02-01"] * 2, f"{found[0]} has become {found[1]}")


@case("wrong", coordinators=1, control=False)
def an_old_definition_takes_a_stack_of_a_domains_arrays_for_that_domain(db):
    call = "h(ARRAY(SELECT ARRAY[1]::pair)) || h(ARRAY[1])"
    before_finalize(
        db,
        "CREATE DOMAIN pair AS int[]; CREATE FUNCTION h(pair) RETURNS text RETURN 'pair '; CREATE FUNCTION h(int[]) RETURNS text RETURN 'array '",
        f"CREATE FUNCTION body() RETURNS text RETURN {call}; CREATE VIEW old AS SELECT {call}",
    )
    finalize(db)
    found = db.session()(f"CREATE VIEW new AS SELECT {call}", "SELECT body(), * FROM old, new")
    expect(found == [("pair array ", "pair array ", "array array ")], found)
