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


def unpack(db, fixture):
    subprocess.run(["tar", "-xf", FOLDERS / f"{fixture}.tar.xz", "-C", db.folder.parent], check=True)
    return db.folder.parent


def open_old(db, fixture="definitions-7"):
    """Puts an earlier release's data directories in the place of the cluster's own. See `formats/README.md`."""
    db.kill(*db.pids)
    db.folder = unpack(db, fixture) / "cluster"
    must(db.start())
    os.environ.update(word.split("=", 1) for word in shlex.split(must(db.command("local", "env"))) if "=" in word)


def finalize(db):
    while db.command("upgrade", "finalize").returncode:
        time.sleep(0.5)
    # A coordinator that starts now knows the new version.
    must(db.restart("coordinator-1"))


@case("promise", coordinators=1, control=False)
def storing_an_old_bodys_bindings_fails_no_caller(db):
    """The renewal stores them, or else a definition does, while the first caller's transaction is open."""
    open_old(db)
    payer = db.session(dbname="bodies")
    payer("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT pay(1)")
    db.session(dbname="bodies")("CREATE TABLE unrelated (i int)")
    payer("COMMIT")


@case("promise", coordinators=1, control=False)
def a_column_that_an_old_body_does_not_use_can_be_retyped(db):
    open_old(db)
    session = db.session(dbname="bodies")
    session("ALTER TABLE wide DROP b", "ALTER TABLE wide ALTER c TYPE varchar(9)", "INSERT INTO wide VALUES (1, 7, 'c')")
    expect(session("SELECT f()") == [(7,)], "the body reads another column")


@case("promise", coordinators=1, control=False)
def an_old_bodys_caller_needs_no_schema_that_its_owner_may_use(db):
    """As for a body that has bindings. A schema that its owner may not use is still closed to it."""
    open_old(db)
    session = db.session(dbname="bodies")
    for step in "SELECT", "RESET ROLE; CREATE TABLE unrelated (i int)":
        found = session(step, "SET ROLE teller", "SELECT lent()"), session.error("SELECT taken()")
        expect(found == ([(2,)], "42501"), found)


@case("wrong", coordinators=1, control=False)
def an_old_definition_keeps_its_choice_of_overloads(db):
    """journal/bugs/old-definition-changes-its-overload.md. It also takes a stack of a domain's arrays for that domain."""
    open_old(db)
    finalize(db)
    session = db.session(dbname="overloads")
    for step in "SELECT", "CREATE VIEW new AS SELECT g(1) || g(1::d)":
        found = session(step, "SELECT body(), * FROM old")
        expect(found == [("d int8 d float8 ",) * 2], found)
    expect(session("TABLE new") == [("float8 d ",)], "a new view does not choose as PostgreSQL does")
    session("CREATE VIEW newly_stacked AS SELECT h(ARRAY(SELECT ARRAY[1]::pair)) || h(ARRAY[1])")
    found = session("SELECT stacked_body(), * FROM stacked, newly_stacked")
    expect(found == [("pair array ", "pair array ", "array array ")], found)


def migrate_beside_bodies_from_tokyo(db, *, is_finalized):
    open_old(db, "bodies-6")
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
    open_old(db, "bodies-6")
    db.session()("ALTER TABLE accounts ADD source int")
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
