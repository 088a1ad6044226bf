"""A statement follows the same rules wherever it comes from."""

from rig import Database, Session, case, expect, waiting

ACCOUNTS = "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 3), 0"
MERGE = "MERGE INTO t USING (VALUES (1)) v (id) ON t.id = v.id WHEN MATCHED AND n >= 0 THEN UPDATE SET n = n + 1"


def ways_to_issue(session: Session, statement: str) -> dict[str, str]:
    """What a client must send to have `statement` run directly, and by each kind of routine."""
    session(
        f"CREATE FUNCTION in_plpgsql() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {statement}; END $$",
        f"CREATE PROCEDURE in_procedure() LANGUAGE plpgsql AS $$ BEGIN {statement}; END $$",
        f"CREATE FUNCTION in_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {statement}; RETURN NULL; END $$",
        "CREATE TABLE events (id int)",
        "CREATE TRIGGER fire AFTER INSERT ON events EXECUTE FUNCTION in_trigger()",
    )
    return {
        "client": statement,
        "block": f"DO $$ BEGIN {statement}; END $$",
        "procedure": "CALL in_procedure()",
        "function": "SELECT in_plpgsql()",
        "trigger": "INSERT INTO events VALUES (1)",
    }


@case("promise")
def create_table_as_is_retried_at_read_committed_in_any_routine(db: Database) -> None:
    """Its query waits for a row that a rival then changes. The table must get the rival's value."""
    rival, session = db.session(0), db.session(1)
    rival(*ACCOUNTS)
    ways = ways_to_issue(session, "CREATE TABLE copied AS SELECT n FROM t WHERE n > 0 FOR UPDATE")
    for way, statement in ways.items():
        rival("UPDATE t SET n = 1 WHERE id = 1")
        session("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT 1")
        rival("BEGIN", "UPDATE t SET n = 2 WHERE id = 1")
        outcome = waiting(session.error, statement)
        rival("COMMIT")
        found = outcome.result() or session("TABLE copied")
        expect(found == [(2,)], f"{way}: {found}")
        session("ROLLBACK")


@case("promise")
def a_merge_in_a_procedure_takes_a_newer_row(db: Database) -> None:
    """At the default level, its row has changed since the snapshot, and no earlier statement has read that."""
    rival, session = db.session(0), db.session(1)
    rival(*ACCOUNTS)
    ways = ways_to_issue(session, MERGE)
    for way in ("client", "block", "procedure"):
        session("BEGIN", "SELECT n FROM t WHERE id = 2")
        rival("UPDATE t SET n = 5 WHERE id = 1")
        found = session.error(ways[way], "COMMIT") or rival("SELECT n FROM t WHERE id = 1")
        expect(found == [(6,)], f"{way}: {found}")


@case("wrong")
def a_literal_that_breaks_its_domain_is_refused_in_any_routine(db: Database) -> None:
    """No row reaches the literal, and only a function can tell that it is wrong."""
    session = db.session()
    session(
        "CREATE FUNCTION is_even(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 % 2 = 0; END'",
        "CREATE DOMAIN even AS int CHECK (is_even(VALUE))",
        "CREATE TABLE lists (id int PRIMARY KEY, numbers even[])",
    )
    for way, statement in ways_to_issue(session, "INSERT INTO lists SELECT id, '{2,3}'::even[] FROM lists").items():
        error = session.error(statement)
        expect(error == "23514", f"{way}: {error}")


@case("promise")
def copy_after_a_lock_finds_a_table_that_its_last_holder_made(db: Database) -> None:
    first, second = db.session(0), db.session(1)
    first("BEGIN", "SELECT pg_advisory_xact_lock(1)")
    turn = waiting(second, "BEGIN", "SELECT pg_advisory_xact_lock(1)")
    first("CREATE TABLE made (id int)", "COMMIT")
    turn.result()
    with second.connection.cursor().copy("COPY made FROM STDIN") as copy:
        copy.write_row((7,))
    rows = second("COMMIT", "TABLE made")
    expect(rows == [(7,)], rows)


@case("hang")
def a_fetch_heeds_a_lock_timeout_that_was_set_after_its_declaration(db: Database) -> None:
    holder, session = db.session(0), db.session(1)
    holder(*ACCOUNTS, "BEGIN", "SELECT FROM t WHERE id = 1 FOR UPDATE")
    session("SET statement_timeout = '3s'", "BEGIN", "DECLARE c CURSOR FOR SELECT n FROM t WHERE id = 1 FOR UPDATE")
    error = session.error("SET lock_timeout = '100ms'", "FETCH c")
    expect(error == "55P03", f"the fetch got {error}")
