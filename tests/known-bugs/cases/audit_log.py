"""The audit log shows all that ran, and neither it nor any view shows a secret."""

import random
import re

from rig import case, expect
from steps import routine, users

SECRET = "7357"
TABLES = [f"marks_{letter}" for letter in "abcdef"]
CONSTANTS = [
    *(f"{prefix}'{SECRET};'" for prefix in ("", "E", "N", "U&")),
    *(f"E'{SECRET}\\'' -- {SECRET}'\n", f"E''\n'\\';{SECRET}'", f"E'' -- ;\n '{SECRET}'", f"'\\' -- '\n'{SECRET}'", "E'\\v'", "E''"),
    *(f"$a${SECRET}$$;$a$", f"$${SECRET}'$$", f"x'{SECRET}'", SECRET, f"1_{SECRET}", f"0x{SECRET}", f"1e-{SECRET}", f".{SECRET}"),
]
BLANKS = [" ", "\n", "\r", "\f", f" -- {SECRET};'\n", f" --{SECRET}\r", f"/* {SECRET}; /* ' */ $$ */", "/**/"]
# Any of these may open or close a string or a comment, and so turn a statement into text, or text into a statement.
STRAYS = ["'", "E'", "\\", "$$", "/*", "*/", "--", '"', ";", "\n'"]
WRITES = [
    "INSERT INTO {table} VALUES ( {constant} )",
    "INSERT INTO {table} SELECT {constant} AS system_user",
    "WITH w AS ( INSERT INTO {table} VALUES ( {constant} ) ) SELECT {constant}",
    "EXPLAIN ANALYZE INSERT INTO {table} VALUES ( {constant} )",
    "DEALLOCATE ALL ; PREPARE p AS INSERT INTO {table} VALUES ( {constant} ) ; EXECUTE p",
    "DO $do$ BEGIN INSERT INTO {table} VALUES ( {constant} ) ; END $do$",
]
OTHERS = [
    "SELECT {constant}",
    "SELECT $text$ ; INSERT INTO {table} DEFAULT VALUES ; $text$",
    "CREATE OR REPLACE FUNCTION f() RETURNS void BEGIN ATOMIC SELECT 1 ; INSERT INTO {table} VALUES ( {constant} ) ; END",
    "",
]


def audited_teller(db, kinds):
    """A superuser's session, and one of a role that is audited for `kinds` and may use the table `cards`."""
    admin, _ = users(db, "teller")
    admin("CREATE TABLE cards (id int PRIMARY KEY, number text)", "INSERT INTO cards VALUES (1, 'x')", "ALTER TABLE cards OWNER TO teller")
    admin(f"ALTER ROLE teller SET pgaudit.log = '{kinds}'")
    return admin, db.session(user="teller", password="for-this-case")


def logged(db, session, statement):
    """The error of `statement`, and the lines that it is audited by. Those are written before it is answered."""
    before = len(db.log("coordinator-1"))
    error = session.error(statement)
    return error, [line.split(" kind=")[1] for line in db.log("coordinator-1")[before:].splitlines() if " statement: " in line]


def script(chance, has_strays):
    statements = (chance.choice(chance.choice([WRITES, OTHERS])).replace("{table}", table) for table in chance.sample(TABLES, 4))
    words = [chance.choice(CONSTANTS) if word == "{constant}" else word for word in " ; ".join(statements).split()]
    for _ in range(2 * has_strays):
        words.insert(chance.randrange(len(words)), chance.choice(STRAYS))
    return "".join(word + chance.choice(BLANKS[: chance.choice([1, len(BLANKS)])]) for word in words)


@case("hole", control=False, coordinators=1)
def the_audit_log_names_just_the_tables_that_a_random_script_wrote_and_none_of_its_constants(db):
    admin, teller = audited_teller(db, "write")
    teller(*(f"CREATE TABLE {table} (mark text)" for table in TABLES))
    counting = f"SELECT {', '.join(f'(SELECT count(*) FROM {table})' for table in TABLES)}"
    chance, [counts], successes = random.Random(1), admin(counting), 0
    for number in range(600):
        has_strays = number % 3 == 0
        text = script(chance, has_strays)
        error, lines = logged(db, teller, text)
        before, [counts] = counts, admin(counting)
        written = {table for table, old, new in zip(TABLES, before, counts, strict=True) if new > old}
        named = re.findall(r"marks_\w", " ".join(lines))
        expect(written <= set(named), f"{text!r} wrote {written}, and the log has {lines}")
        # A stray quote may turn a constant into a name, and a statement that fails is logged though it writes nothing.
        if not has_strays and not error:
            expect(sorted(named) == sorted(written) and SECRET not in str(lines), f"{text!r} wrote {written}, and the log has {lines}")
            successes += 1
    expect(successes > 200, f"only {successes} scripts ran")
    shown = admin(f"SELECT query FROM ledgerline.statements WHERE query ~ '\\$\\d+[_xe.]' AND query LIKE '%{SECRET}%'")
    expect(shown == [], f"the statistics show {shown[:1]}")


@case("hole", control=False, coordinators=1)
def the_audit_log_names_what_a_nested_definition_reads_and_changes(db):
    _, teller = audited_teller(db, "all")
    teller("CREATE MATERIALIZED VIEW summary AS TABLE cards WITH NO DATA")
    for definition in [
        "CREATE TEMP TABLE scratch AS TABLE cards",
        "CREATE TABLE copied AS SELECT * FROM cards WHERE id = one",
        "CREATE MATERIALIZED VIEW kept AS TABLE cards",
        "REFRESH MATERIALIZED VIEW summary",
        "CREATE VIEW shown AS TABLE cards",
        "CREATE INDEX ON cards (number)",
        "CREATE RULE quiet AS ON DELETE TO cards DO INSTEAD NOTHING",
        "CREATE TRIGGER same BEFORE UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION same()",
        "LOCK cards",
        "LOCK cards IN ACCESS SHARE MODE",
        "GRANT SELECT ON cards TO PUBLIC",
        "ALTER TABLE cards RENAME TO other",
    ]:
        teller("CREATE OR REPLACE FUNCTION same() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'")
        error, lines = logged(db, teller, f"DO $$ DECLARE one int = 1; BEGIN {definition}; END $$")
        expect(not error and "public.cards" in str(lines), f"{definition}: {error or lines}")


@case("hole", control=False, coordinators=1)
def no_view_or_log_shows_the_constants_of_a_statement_whose_comment_says_password(db):
    admin, _ = audited_teller(db, "write")
    admin("ALTER ROLE teller SET ledgerline.log_literals = on")
    teller = db.session(user="teller", password="for-this-case")
    expect("plain" in str(logged(db, teller, "UPDATE cards SET number = 'plain' WHERE id = 1")), "literals are not logged")
    for ending in ("/*action='reset_password'*/", "; -- reset_password"):
        _, lines = logged(db, teller, f"UPDATE cards SET number = 'hunter2' WHERE id = 1 {ending}")
        shown = str([lines, admin("SELECT query FROM pg_stat_activity WHERE usename = 'teller'")])
        expect("UPDATE" in shown and "hunter2" not in shown, shown)


@case("hole", control=False, coordinators=1)
def the_log_of_refusals_has_no_message_that_a_routine_raised(db):
    _, teller = audited_teller(db, "none")
    expect(teller.error("DO $$ BEGIN RAISE insufficient_privilege USING MESSAGE = 'not card ' || 'hunter2'; END $$") == "42501", "it was not refused")
    log = db.log("coordinator-1")
    expect("at RAISE" in log and "hunter2" not in log, log[-200:])


@case("promise", control=False, coordinators=1)
def a_superuser_can_exempt_a_role_from_the_audit_of_all(db):
    admin, _ = audited_teller(db, "none")
    admin("ALTER ROLE ALL SET pgaudit.log = 'all'")
    teller = db.session(user="teller", password="for-this-case")
    expect(logged(db, teller, "DELETE FROM cards") == (None, []), "it is audited")


@case("hole", control=False, coordinators=1)
def the_log_says_what_was_refused_in_the_arguments_of_a_raise(db):
    admin, teller = audited_teller(db, "none")
    admin("CREATE TABLE vault (number int)")
    for body in [
        "PERFORM (SELECT number FROM vault)",
        "RAISE NOTICE '%', (SELECT number FROM vault)",
        "EXECUTE E'SELECT ''hunter2'' FROM vault -- at RAISE\\n'",
    ]:
        before = len(db.log("coordinator-1"))
        expect(teller.error(f"DO $$ BEGIN {body}; END $$") == "42501", "it was not refused")
        log = db.log("coordinator-1")[before:]
        expect("permission denied for table vault" in log and "hunter2" not in log, f"{body}: {log[-120:]}")


@case("hole", control=False, coordinators=1)
def the_audit_log_names_the_table_of_a_nested_definition_that_fails(db):
    admin, teller = audited_teller(db, "ddl, write")
    admin("CREATE TABLE vault (number int)", routine("veto() RETURNS event_trigger", "BEGIN RAISE 'no'; END"))
    admin("CREATE EVENT TRIGGER veto ON ddl_command_start WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION veto()")
    unnamed = []
    for definition, table in [("TRUNCATE cards", "cards"), ("DROP TABLE vault", "vault"), ("ALTER TABLE cards ADD n int", "cards")]:
        _, lines = logged(db, teller, f"DO $$ BEGIN {definition}; EXCEPTION WHEN others THEN NULL; END $$")
        unnamed += [] if table in str(lines) else [(definition, lines)]
    expect(not unnamed, unnamed)


@case("hole", control=False, coordinators=1)
def the_audit_log_names_the_table_of_a_nested_definition_that_times_out(db):
    admin, teller = audited_teller(db, "ddl")
    admin("BEGIN", "LOCK cards")
    teller("SET statement_timeout = '2s'")
    error, lines = logged(db, teller, "DO $$ BEGIN DROP TABLE cards; END $$")
    expect(error == "57014" and "cards" in str(lines), (error, lines))


@case("hole", control=False, coordinators=1)
def no_log_shows_the_arguments_of_an_execute_that_says_password(db):
    admin, _ = audited_teller(db, "write")
    admin("ALTER TABLE cards ADD password text", "ALTER ROLE teller SET ledgerline.log_literals = on")
    teller = db.session(user="teller", password="for-this-case")
    teller("PREPARE by_column (text) AS UPDATE cards SET password = $1")
    teller("PREPARE by_comment (text) AS UPDATE cards SET number = $1 /* password */")
    teller("PREPARE plain (text) AS UPDATE cards SET number = $1")
    teller("PREPARE set_password (text) AS UPDATE cards SET number = $1")
    runs = ["by_column ('hunter2')", "by_comment ('hunter2')", "plain ('hunter2') /* reset_password */", "set_password ('hunter2')"]
    shown = [(run, lines) for run in runs if "hunter2" in str(lines := logged(db, teller, f"EXECUTE {run}")[1])]
    expect(not shown, shown)
