"""A routine lends no right that its caller lacked at its snapshot, or has lost by its commit."""

import psycopg
from rig import case, expect
from steps import users

CARD = "4111222233334444"


def as_of(session, snapshot, query):
    try:
        return session("BEGIN ISOLATION LEVEL REPEATABLE READ", f"SET TRANSACTION SNAPSHOT '{snapshot}'", query)
    except psycopg.Error as error:
        return error.sqlstate
    finally:
        session("ROLLBACK")


READER = "CREATE FUNCTION card() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM cards'"


@case("hole", control=False)
def a_grant_of_execute_does_not_reach_into_the_past(db):
    """The view is the control."""
    admin = db.session()
    admin(f"CREATE TABLE cards AS SELECT '{CARD}' number", READER, "REVOKE ALL ON FUNCTION card FROM PUBLIC", "CREATE VIEW v AS TABLE cards")
    [(snapshot,)] = admin("SELECT pg_export_snapshot()")
    admin("UPDATE cards SET number = 'erased'")
    _, clerk = users(db, "clerk")
    admin("GRANT EXECUTE ON FUNCTION card TO clerk", "GRANT SELECT ON v TO clerk")
    found = [as_of(clerk, snapshot, query) for query in ("TABLE v", "SELECT card()")]
    expect(found == ["42501", "42501"], found)


@case("hole", control=False)
def an_old_snapshot_brings_back_no_former_definer(db):
    """REVOKE is the control."""
    admin, clerk, _ = users(db, "clerk", "weak")
    admin(f"CREATE TABLE cards AS SELECT '{CARD}' number", "CREATE SEQUENCE ids")
    wrong = {}
    for change in ("REVOKE ALL ON FUNCTION {} FROM PUBLIC", "ALTER FUNCTION {} OWNER TO weak", "ALTER FUNCTION {} SECURITY INVOKER"):
        admin("DROP FUNCTION IF EXISTS card, rewind", READER, "SELECT setval('ids', 500)")
        admin("CREATE FUNCTION rewind() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$ SELECT setval('ids', 1) $$")
        [(snapshot,)] = clerk("SELECT pg_export_snapshot()")
        admin(change.format("card"), change.format("rewind"))
        expect(clerk.error("SELECT card()") == clerk.error("SELECT rewind()") == "42501", "the right is still there")
        read, _ = as_of(clerk, snapshot, "SELECT card()"), as_of(clerk, snapshot, "SELECT rewind()")
        [(number,)] = admin("SELECT nextval('ids')")
        if read not in ("42501", "40001") or number <= 500:
            wrong[change] = read, number
    expect(not wrong, wrong)


def commit_after(db, setup, work, revocation):
    """The SQLSTATE of a COMMIT whose work came before an acknowledged revocation. The same work is then refused."""
    admin, clerk = db.session(1), db.session(user="clerk", password="for-this-case")
    admin("DROP SCHEMA IF EXISTS api CASCADE", "CREATE SCHEMA api", "GRANT USAGE ON SCHEMA api TO clerk", "DROP TABLE IF EXISTS t", "CREATE TABLE t AS SELECT 1 id, 1 n", setup)
    clerk("BEGIN", work)
    admin(revocation)
    outcome = clerk.error("COMMIT")
    expect(clerk.error(work) == "42501", f"{work} does not need that right")
    return outcome


def all_refused(db, ways):
    users(db, "clerk")
    committed = [name for name, way in ways.items() if commit_after(db, *way) not in ("42501", "40001")]
    expect(not committed, f"these committed: {committed}")


def definer(work):
    return f"CREATE FUNCTION api.f() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN {work}; RETURN 1; END';"


INSERT, NO_EXECUTE = "INSERT INTO t (id) VALUES (2)", "REVOKE EXECUTE ON FUNCTION api.f FROM PUBLIC"


@case("hole", control=False)
def a_definers_work_does_not_commit_once_its_caller_is_shut_out(db):
    all_refused(db, {
        "control": (definer(INSERT), "SELECT api.f()", NO_EXECUTE),
        "schema": (definer(INSERT), "SELECT api.f()", "REVOKE USAGE ON SCHEMA api FROM clerk"),
        "view": (definer(INSERT) + "CREATE VIEW api.v AS SELECT api.f(); GRANT SELECT ON api.v TO clerk", "TABLE api.v", "REVOKE SELECT ON api.v FROM clerk"),
        "truncate": (definer("TRUNCATE t"), "SELECT api.f()", NO_EXECUTE),
        "drop": (definer("DROP TABLE t"), "SELECT api.f()", NO_EXECUTE),
        "grant": (definer("GRANT pg_read_all_data TO clerk"), "SELECT api.f()", NO_EXECUTE),
    })


@case("hole", control=False)
def a_write_does_not_commit_once_a_call_that_it_made_is_forbidden(db):
    f = "GRANT ALL ON t TO clerk; CREATE FUNCTION api.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';"
    all_refused(db, {
        "control": (f, "INSERT INTO t VALUES (2, api.f())", NO_EXECUTE),
        "default": (f + "ALTER TABLE t ALTER n SET DEFAULT api.f()", INSERT, NO_EXECUTE),
        "check": (f + "ALTER TABLE t ADD CHECK (api.f() > 0)", INSERT, NO_EXECUTE),
        "nested": (f + "CREATE FUNCTION api.g() RETURNS int RETURN api.f()", "INSERT INTO t VALUES (2, api.g())", NO_EXECUTE),
    })


@case("promise", coordinators=1)
def a_routine_may_drop_or_give_up_what_it_has_used(db):
    _, clerk = users(db, "clerk")
    clerk("CREATE TABLE t (n int); CREATE TABLE old AS SELECT 1 n; CREATE VIEW v AS TABLE old; CREATE FUNCTION one() RETURNS int RETURN 1")
    clerk("""DO $$ BEGIN
      PERFORM one() FROM v; DROP VIEW v; DROP FUNCTION one; INSERT INTO t VALUES (1);
      BEGIN CREATE TABLE brief (n int); PERFORM FROM brief; RAISE 'undone'; EXCEPTION WHEN raise_exception THEN END;
      CREATE TABLE scratch AS TABLE old; PERFORM FROM scratch, old; DROP TABLE scratch; REVOKE SELECT ON old FROM clerk;
    END $$""")
