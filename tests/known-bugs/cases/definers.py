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
