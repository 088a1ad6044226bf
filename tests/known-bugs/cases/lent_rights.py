"""The rights that a routine, a view or a parent table lends begin and end as any others do."""

from definers import CARD, INSERT, READER, definer
from rig import beside, case, expect
from steps import until, users

NO_USAGE = "REVOKE USAGE ON SCHEMA api FROM clerk"
AFRESH = """DROP SCHEMA IF EXISTS api CASCADE; CREATE SCHEMA api; GRANT USAGE ON SCHEMA api TO clerk;
  DROP TABLE IF EXISTS t, made; CREATE TABLE t AS SELECT 1 id, 1 n"""
AGGREGATE = """CREATE FUNCTION step(text, int) RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT number FROM cards';
  REVOKE ALL ON FUNCTION step FROM PUBLIC; CREATE AGGREGATE any_card(int) (sfunc = step, stype = text)"""
ENDINGS = ("OWNER TO weak", "SECURITY INVOKER")


@case("hole")
def a_routine_lends_nothing_once_its_change_is_acknowledged(db):
    _, clerk, _ = users(db, "clerk", "weak")
    admin = db.session(1)
    admin(f"CREATE TABLE cards AS SELECT '{CARD}' number")
    changes = {f"ALTER FUNCTION card {it}": "card()" for it in ENDINGS} | {"ALTER AGGREGATE any_card(int) OWNER TO weak": "any_card(1)"}
    late = []
    for change, call in changes.items():
        admin("DROP FUNCTION IF EXISTS card, step CASCADE", READER, AGGREGATE, "BEGIN", change)
        clerk("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM pg_namespace")
        admin("COMMIT")
        # PostgreSQL hears of a change when it first locks a relation.
        if clerk.error(f"SELECT {call} FROM pg_am") not in ("42501", "40001"):
            late.append(change)
        clerk("ROLLBACK")
    expect(not late, f"a call still ran after {late}")


@case("hole", control=False)
def no_caller_puts_off_or_outlives_the_end_of_a_definers_rights(db):
    _, clerk, _ = users(db, "clerk", "weak")
    admin = db.session(1)
    admin("SET statement_timeout = '15s'")
    mine = "CREATE TABLE api.mine (n int {}); GRANT ALL ON api.mine TO clerk;"
    trigger = f"CREATE FUNCTION api.f() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN {INSERT}; RETURN NEW; END';"
    ways = {
        "call": (definer(INSERT), "SELECT api.f()"),
        "default": (definer(INSERT) + mine.format("DEFAULT api.f()"), "INSERT INTO api.mine DEFAULT VALUES"),
        "trigger": (trigger + mine.format("") + "CREATE TRIGGER f AFTER INSERT ON api.mine EXECUTE FUNCTION api.f()", "INSERT INTO api.mine VALUES (1)"),
        "lock": (definer(INSERT), "CREATE TABLE made (n int DEFAULT api.f()); SELECT api.f()"),
    }
    wrong = {}
    for name, (setup, work) in ways.items():
        for ending in ENDINGS:
            admin(AFRESH, setup)
            clerk("BEGIN", work)
            errors = admin.error(f"ALTER FUNCTION api.f {ending}"), clerk.error("COMMIT")
            if errors not in ((None, "42501"), (None, "40001")):
                wrong[name, ending[:5]] = errors
    expect(not wrong, wrong)


@case("hole", control=False)
def a_write_that_is_made_later_rests_on_the_statement_that_asked_for_it(db):
    _, clerk = users(db, "clerk")
    admin = db.session(1)
    opener = "CREATE FUNCTION api.open() RETURNS void LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR TABLE api.v; END $$"
    view = definer(INSERT) + "CREATE VIEW api.v AS SELECT CASE n WHEN 2 THEN api.f() END FROM generate_series(1, 2) n; GRANT SELECT ON api.v TO clerk;"
    deferred = """GRANT ALL ON t TO clerk; CREATE TABLE api.v (n int); GRANT SELECT ON api.v TO clerk;
      CREATE FUNCTION api.f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM api.v; RETURN NEW; END';
      CREATE CONSTRAINT TRIGGER f AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION api.f()"""
    sequence = "GRANT ALL ON t TO clerk; CREATE SEQUENCE api.v; GRANT ALL ON api.v TO clerk;" + definer("PERFORM nextval($$api.v$$)")
    ways = {
        "cursor": (view, "DECLARE c CURSOR FOR TABLE api.v", "FETCH c", "FETCH c"),
        "routine's cursor": (view + opener, "SELECT api.open()", "FETCH c", "FETCH c"),
        "deferred": (deferred, INSERT, "SET CONSTRAINTS ALL IMMEDIATE"),
        "setval": (sequence, "INSERT INTO t VALUES (setval('api.v', 5))"),
        "currval": (sequence, "SELECT api.f()", "COMMIT", "BEGIN", "INSERT INTO t VALUES (currval('api.v'))"),
    }
    committed = []
    for name, (setup, *work) in ways.items():
        admin(AFRESH, setup)
        clerk("BEGIN", *work)
        admin("REVOKE ALL ON api.v FROM clerk")
        if (error := clerk.error("COMMIT")) != "42501":
            committed.append((name, error))
    expect(not committed, f"these committed: {committed}")


@case("hole", control=False)
def each_transaction_of_a_procedure_rests_on_its_call(db):
    _, clerk = users(db, "clerk")
    admin = db.session(1)
    committed = []
    for work in (INSERT, "TRUNCATE t"):
        for revocation in ("REVOKE ALL ON PROCEDURE api.f FROM PUBLIC", NO_USAGE):
            body = f"BEGIN COMMIT; {work}; PERFORM nextval('reached'); PERFORM pg_advisory_xact_lock(1); END"
            admin(AFRESH, "DROP SEQUENCE IF EXISTS reached; CREATE SEQUENCE reached; GRANT ALL ON t, reached TO clerk")
            admin(f"CREATE PROCEDURE api.f() LANGUAGE plpgsql AS $$ {body} $$", "SELECT pg_advisory_lock(1)")
            call = beside(clerk.error, "CALL api.f()")
            expect(until(lambda: admin("SELECT is_called FROM reached")[0][0], 30), "it never came so far")
            admin(revocation, "SELECT pg_advisory_unlock(1)")
            if call.result() != "42501":
                committed.append((work, revocation))
    expect(not committed, f"these committed: {committed}")


@case("hole", control=False)
def what_is_defined_after_a_snapshot_shows_nothing_of_its_rows(db):
    """A transaction that defines anything sees the latest definitions, and its snapshot's rows."""
    admin, clerk = users(db, "clerk")
    replace = READER.replace("CREATE", "CREATE OR REPLACE")
    parent = "CREATE TABLE v (number text) PARTITION BY LIST (number); GRANT SELECT ON v TO clerk;"
    attach = "ALTER TABLE v ATTACH PARTITION cards DEFAULT"
    stored = "CREATE TABLE own (n text DEFAULT card()); INSERT INTO own DEFAULT VALUES RETURNING n"
    ways = {
        "function": ("", READER, "SELECT card()"),
        "default": ("", READER, stored),
        "trait": (READER.replace("DEFINER", "INVOKER"), replace, "SELECT card()"),
        "trait, default": (READER.replace("DEFINER", "INVOKER"), replace, stored),
        "body, default": (READER.replace("number FROM cards", "NULL"), replace, stored),
        "view": ("", "CREATE VIEW v AS TABLE cards; GRANT SELECT ON v TO clerk", "TABLE v"),
        "parent": ("", parent + attach, "TABLE v"),
        "partition": (parent, attach, "TABLE v"),
        "aggregate": (AGGREGATE + "; REVOKE ALL ON FUNCTION any_card FROM PUBLIC", "GRANT ALL ON FUNCTION any_card TO clerk", "SELECT any_card(1)"),
        "trigger": (
            """CREATE FUNCTION fill() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN NEW.n := number FROM cards; RETURN NEW; END';
              REVOKE ALL ON FUNCTION fill FROM PUBLIC""",
            "GRANT ALL ON FUNCTION fill TO clerk",
            "CREATE TABLE own (n text); CREATE TRIGGER f BEFORE INSERT ON own FOR EACH ROW EXECUTE FUNCTION fill(); INSERT INTO own VALUES ('') RETURNING n",
        ),
    }
    shown = {}
    for name, (earlier, later, query) in ways.items():
        admin("DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT ALL ON SCHEMA public TO clerk")
        admin(f"CREATE TABLE cards AS SELECT '{CARD}' number; {earlier}")
        [(snapshot,)] = admin("SELECT pg_export_snapshot()")
        admin("UPDATE cards SET number = 'erased'", later)
        steps = ["CREATE TABLE anything ()", *query.split(";")]
        begin = ["BEGIN ISOLATION LEVEL REPEATABLE READ", f"SET TRANSACTION SNAPSHOT '{snapshot}'"]
        if (error := clerk.error(*begin, *steps)) not in ("42501", "40001"):
            shown[name] = error or clerk("ROLLBACK", *begin, *steps)
        expect(clerk("ROLLBACK", *steps) == [("erased",)], f"{name} shows nothing even now")
    expect(not shown, shown)
