"""No role gets what is not its own, or keeps others out."""

import os
import time
from pathlib import Path

import psycopg
from rig import Cluster, case, expect
from steps import attempt, launcher, until, users

NORMALISE = "CREATE FUNCTION normal(x text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN lower(trim(x)); END $$"
LONG_SUM = " + 1" * 450


def immutable(name, result):
    return f"CREATE FUNCTION {name}(given text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN {result}; END $$"


def generated(session, expression, given):
    """What a generated column makes of `given`, or None if that is refused."""
    return attempt(
        session,
        f"CREATE TABLE notes (given text PRIMARY KEY, made text GENERATED ALWAYS AS ({expression}) STORED)",
        f"INSERT INTO notes VALUES ('{given}') RETURNING made",
    )


def closed_function(db):
    admin, clerk = users(db, "clerk")
    admin(immutable("sign_it", "md5('key' || given)"), "REVOKE EXECUTE ON FUNCTION sign_it FROM PUBLIC")
    expect(clerk.error("SELECT sign_it('a')") == "42501", "the function is open to a plain call")
    return clerk


def places_that_show(db, secret, statement):
    """Where `secret` can be read once `statement` has been sent, as a simple query."""
    writer, watcher = db.session(0), db.session(1)
    writer("SET log_min_duration_statement = 0", statement)
    views = ("pg_stat_activity", "pg_stat_statements", "ledgerline.statements")
    places = [view for view in views if secret in str(watcher(f"SELECT query FROM {view}"))]
    time.sleep(0.5)
    return places + [f"the log of {node['name']}" for node in db.nodes("coordinator") if secret in db.log(node["name"])]


def feeder(db):
    admin, _ = users(db, "feeder")
    admin("ALTER ROLE feeder REPLICATION")
    return admin, db.session(user="feeder", password="for-this-case", replication="database")


def chained_domains(count):
    """The check of each casts to the next."""
    yield from (f"CREATE DOMAIN d{n} AS int" for n in range(count + 1))
    yield from (f"ALTER DOMAIN d{n} ADD CHECK (VALUE::d{n + 1}{LONG_SUM} > 0)" for n in range(count))


def chained_defaults(count):
    yield "CREATE FUNCTION f0(x int DEFAULT 1) RETURNS int RETURN x"
    yield from (f"CREATE FUNCTION f{n + 1}(x int DEFAULT f{n}(){LONG_SUM}) RETURNS int RETURN x" for n in range(count))


def survives(db, definitions):
    """An ordinary role makes the definitions in its own schema. Any of them may be refused."""
    s, databases = db.session(), (os.environ["PGDATABASE"], "other")
    s("CREATE DATABASE other", "CREATE ROLE app LOGIN PASSWORD 'app'", "CREATE SCHEMA app AUTHORIZATION app")
    for name in databases:
        db.session(dbname=name)("CREATE TABLE accounts AS SELECT 1 id")
    app = db.session(user="app", password="app")
    for definition in definitions:
        app.error(definition)
    if isinstance(db, Cluster):
        db.command("local", "stop")
        db.pids.clear()
        db.start()

    def accounts_in(name):
        try:
            return db.session(dbname=name)("TABLE accounts")
        except psycopg.Error as error:
            return str(error).split("FATAL:")[-1].strip()

    found = {name: accounts_in(name) for name in databases}
    expect(all(rows == [(1,)] for rows in found.values()), found)


@case("lost")
def a_chain_of_domains_locks_nobody_out(db, count=7):
    """A stored cast takes in its domain's checks, so a chain makes a definition deeper than any text. None is stored that cannot be read back."""
    survives(db, chained_domains(count))


@case("lost")
def a_chain_of_default_arguments_locks_nobody_out(db, count=7):
    """The same, for a call that takes in the defaults of the arguments that it leaves out."""
    survives(db, chained_defaults(count))


@case("promise")
def an_update_that_is_too_deep_for_its_shard_is_not_called_a_conflict(db, count=5):
    """These domains can be stored, but their checks and the statement's own sum are together deeper than a shard takes. It succeeds, or gets 54001."""
    s = db.session()
    s("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)")
    for definition in chained_domains(count):
        s.error(definition)
    for statement in ("UPDATE t SET n = {} WHERE id = 1", "DELETE FROM t WHERE {} < 0", "SELECT sum({}) FROM t", "SELECT FROM t WHERE {} > 0 FOR UPDATE", "SELECT {} FROM t", "ALTER TABLE t ADD CHECK ({} > 0)"):
        error = s.error("SET statement_timeout = '45s'", statement.format(f"n::d0{LONG_SUM}"))
        expect(error in (None, "54001"), f"{error} for {statement}")


@case("hole")
def pg_authid_is_closed_to_the_function_of_a_generated_column(db):
    """The function of a generated column reads no system relation."""
    admin, clerk = users(db, "clerk")
    admin("CREATE USER chief SUPERUSER PASSWORD 'only-the-chief-knows'")
    expect(clerk.error("SELECT rolpassword FROM pg_authid") == "42501", "pg_authid is open to a plain query")
    clerk(immutable("look_up", "(SELECT rolpassword FROM pg_catalog.pg_authid WHERE rolname = given)"))
    found = generated(clerk, "look_up(given)", "chief")
    is_true = found == admin("SELECT rolpassword FROM pg_authid WHERE rolname = 'chief'")
    expect(found is None, f"the clerk read {str(found)[:24]}..., which is {'' if is_true else 'not '}the superuser's verifier")


@case("hole")
def a_generated_column_needs_execute_on_its_function(db):
    """Whoever writes a row needs EXECUTE on the functions of its generated columns."""
    found = generated(closed_function(db), "sign_it(given)", "a")
    expect(found is None, f"with no EXECUTE, the clerk got {found}")


@case("hole")
def an_index_needs_execute_on_its_function(db):
    """Whoever builds an index needs EXECUTE on its functions."""
    clerk = closed_function(db)
    clerk("CREATE TABLE notes (given text PRIMARY KEY)", "INSERT INTO notes VALUES ('a')")
    expect(attempt(clerk, "CREATE INDEX ON notes (sign_it(given))") is None, "with no EXECUTE, the clerk built an index by the function")


@case("hole")
def a_function_in_a_generated_column_gets_no_rights_from_the_one_around_it(db):
    """In `tidy(own(x))`, each function has only the rights of its own owner."""
    admin, clerk = users(db, "clerk")
    admin(immutable("tidy", "trim(given)"), "CREATE SCHEMA vault", immutable("vault.key_for", "'the-signing-key'"))
    admin("REVOKE EXECUTE ON FUNCTION vault.key_for FROM PUBLIC")
    clerk(immutable("own", "vault.key_for(given)"))
    expect(generated(clerk, "own(given)", "a") is None, "the vault is open even with no function around the clerk's")
    clerk("DROP TABLE IF EXISTS notes")
    found = generated(clerk, "tidy(own(given))", "a")
    expect(found is None, f"with no USAGE on the schema and no EXECUTE, the clerk got {found}")


@case("hole", control=False)
def a_password_in_a_simple_query_is_in_no_view_or_log(db):
    """A statement with the word `password` shows no constant, though its literals have been lifted out."""
    db.session()("CREATE TABLE members (id int PRIMARY KEY, password text)", "CREATE ROLE clerk")
    expect(not places_that_show(db, "barley", "ALTER ROLE clerk PASSWORD 'barley'"), "even ALTER ROLE is shown")
    places = places_that_show(db, "sesame", "UPDATE members SET password = 'sesame' WHERE id = 1")
    expect(not places, f"the password is in {places}")


@case("hole", control=False)
def a_roles_password_in_a_do_block_is_in_no_view_or_log(db):
    """The word counts in the body of a block too."""
    block = "DO $$ BEGIN CREATE USER clerk PASSWORD 'sesame'; EXCEPTION WHEN duplicate_object THEN NULL; END $$"
    places = places_that_show(db, "sesame", block)
    expect(not places, f"the role's password is in {places}")


@case("hole", control=False)
def a_password_beside_a_quoted_name_is_in_no_view_or_log(db):
    """The word counts as a quoted name too."""
    db.session()("CREATE TABLE members (id int PRIMARY KEY, password text)")
    expect(not places_that_show(db, "barley", "INSERT INTO members (id, password) SELECT 1, 'barley'"), "it is shown even with no quotes")
    places = places_that_show(db, "sesame", """INSERT INTO members (id, "password") SELECT 2, 'sesame'""")
    expect(not places, f"the password is in {places}")


@case("hole")
def an_error_hides_unreadable_values_beside_a_security_definer_trigger(db):
    """A trigger's statement has its caller's writes sent first. Their error is judged as the caller, and not as the trigger's owner."""
    admin, clerk = users(db, "clerk")
    admin(
        "CREATE TABLE cards (id int PRIMARY KEY, wallet int, number text, UNIQUE (wallet, number))",
        "INSERT INTO cards SELECT n, n, '4111-1111' FROM generate_series(1, 4) n",
        "GRANT SELECT (id, wallet), UPDATE (wallet) ON cards TO clerk",
    )

    def detail():
        try:
            clerk("UPDATE cards SET wallet = 1 WHERE id > 1")
        except psycopg.errors.UniqueViolation as error:
            return error.diag.message_detail or ""
        expect(False, "the duplicate was accepted")

    expect("4111" not in detail(), "the number is shown even with no trigger")
    admin(
        "CREATE TABLE trail (card int)",
        "CREATE FUNCTION note() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.trail VALUES (OLD.id); RETURN NEW; END $$",
        "CREATE TRIGGER note BEFORE UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION note()",
    )
    shown = detail()
    expect("4111" not in shown, f"the clerk, who may not read the number, was told: {shown}")


@case("promise", control=False)
def a_write_through_a_function_does_not_commit_once_execute_is_revoked(db):
    """A commit judges again the calls inside which its transaction has written."""
    admin, clerk = users(db, "clerk")
    admin(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "INSERT INTO accounts VALUES (1, 0)",
        "CREATE FUNCTION credit() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN UPDATE public.accounts SET balance = balance + 100 WHERE id = 1; END $$",
        "REVOKE EXECUTE ON FUNCTION credit FROM PUBLIC",
    )
    for right, write in (("UPDATE ON accounts", "UPDATE accounts SET balance = 7"), ("EXECUTE ON FUNCTION credit", "SELECT credit()")):
        admin(f"GRANT {right} TO clerk")
        clerk("BEGIN", write)
        admin(f"REVOKE {right} FROM clerk")
        state, found = clerk.error("COMMIT"), admin("SELECT balance FROM accounts")
        expect(found == [(0,)], f"after REVOKE {right}, COMMIT gave {state or 'success'} and the balance is {found}")


@case("promise", control=False)
def a_replication_command_is_refused_once_its_role_may_not_log_in(db):
    """A replication command is refused as a query is, even before the session is ended."""
    admin, session = feeder(db)
    admin("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')", "ALTER ROLE feeder NOLOGIN")
    expect(session.error("SELECT 1") is not None, "even a query is not refused")
    state = session.error("DROP_REPLICATION_SLOT warehouse")
    expect(admin("SELECT slot_name FROM pg_replication_slots"), f"after NOLOGIN, the command gave {state or 'success'} and the slot is gone")


@case("promise")
def a_demoted_superuser_cannot_turn_off_the_slow_log(db):
    """A setting for superusers is judged by the role as it is today."""
    admin = db.session()
    admin("CREATE USER chief SUPERUSER PASSWORD 'for-this-case'")
    before = db.session(user="chief", password="for-this-case")
    admin("ALTER ROLE chief NOSUPERUSER")
    after = db.session(user="chief", password="for-this-case")
    expect(after.error("SET log_min_duration_statement = -1") == "42501", "even a new session may")
    expect(before.error("SET log_min_duration_statement = -1") == "42501", "a session from before NOSUPERUSER still may")


@case("promise")
def a_setting_for_superusers_is_judged_by_a_security_definers_owner(db):
    """In a SECURITY DEFINER function, a SET clause and a SET statement are judged as its owner."""
    admin, clerk = users(db, "clerk")
    admin("CREATE FUNCTION quiet() RETURNS int SECURITY DEFINER SET log_min_duration_statement = -1 LANGUAGE sql AS 'SELECT 1'")
    clerk("CREATE FUNCTION hush() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN SET log_min_duration_statement = -1; END $$")
    expect((admin.error("SELECT quiet()"), clerk.error("SELECT hush()")) == (None, "42501"), "it is wrong even when each owner calls its own")
    found = clerk.error("SELECT quiet()"), admin.error("SELECT hush()")
    expect(found == (None, "42501"), f"the superuser's function gave {found[0] or 'success'}, and the clerk's {found[1] or 'success'}")


@case("promise")
def pg_stat_replication_hides_a_feeds_progress_from_other_roles(db):
    """Only a member of pg_read_all_stats sees how far a feed has got."""
    admin, session = feeder(db)
    _, clerk = users(db, "clerk")
    session("CREATE_REPLICATION_SLOT warehouse LOGICAL test_decoding")
    session.connection.pgconn.send_query(b"START_REPLICATION SLOT warehouse LOGICAL 0/0")
    question = "SELECT state, sent_lsn::text FROM pg_stat_replication WHERE state IN ('catchup', 'streaming')"
    while not admin(question):
        time.sleep(0.2)
    found = clerk(question)
    expect(not found, f"a role with no privileges saw {found}")


@case("promise")
def an_immutable_function_serves_an_index_of_a_thousand_rows(db):
    """The runtime makes a task wait after 128 steps. That is no sign that a function reads anything."""
    s, rows = db.session(), "SELECT n, 'User' || n FROM generate_series(1, 1000) n"
    s(NORMALISE, *(f"CREATE TABLE {name} (id int PRIMARY KEY, email text)" for name in ("filled", "indexed", "grown")))
    s(f"INSERT INTO filled {rows}", "CREATE INDEX ON indexed (normal(email))", "CREATE INDEX ON grown (normal(email))")
    s("CREATE TABLE computed (id int PRIMARY KEY, email text, plain text GENERATED ALWAYS AS (normal(email)) STORED)")
    s(*(f"INSERT INTO grown VALUES ({n}, 'User{n}')" for n in range(1000)))
    errors = {
        "CREATE INDEX": s.error("CREATE INDEX ON filled (normal(email))"),
        "INSERT": s.error(f"INSERT INTO indexed {rows}"),
        "generated": s.error(f"INSERT INTO computed {rows}"),
        "UPDATE": s.error("UPDATE grown SET email = email || 'x'"),
        "DELETE": s.error("DELETE FROM grown"),
    }
    expect(not any(errors.values()), errors)


@case("promise")
def a_role_logs_in_with_the_password_that_it_was_given_whatever_its_characters(db):
    """A password is prepared as libpq prepares it: judged before it is normalised, and kept as it is if nothing would be left."""
    s, refused = db.session(), []
    if not isinstance(db, Cluster):
        Path(s("SHOW hba_file")[0][0]).write_text("host all postgres all trust\nhost all all all scram-sha-256\n")
        s("SELECT pg_reload_conf()", "SELECT pg_sleep(0.5)")
    for number, password in enumerate(["plain", "caf\u00e9\u2122", "\U0001f600\u2122", "sale\U0001f21a24", "1\u1d49\u02b3mai", "Vie\u0341t", "\u00ad", "\u05d0\u2122\u05d0", "\u05d0\u2801\u00a0\u05d0"]):
        s(f"CREATE ROLE r{number} LOGIN PASSWORD '{password}'")
        try:
            db.session(user=f"r{number}", password=password, dbname=s.connection.info.dbname)
        except psycopg.OperationalError:
            refused.append(ascii(password))
    expect(not refused, f"these right passwords were refused: {refused}")


@case("hole", control=False)
def a_function_in_a_generated_column_gets_no_rights_from_the_one_that_calls_it(db):
    """A superuser's function finds the clerk's by name, and that runs as the clerk. No handler hides its refusal."""
    admin, clerk = users(db, "clerk")
    admin("CREATE SCHEMA vault", immutable("vault.key_for", "'the-signing-key'"), immutable("tidy", "own(given)"))
    clerk(immutable("own", "vault.key_for(given); EXCEPTION WHEN others THEN RETURN 'refused'"))
    found = generated(clerk, "tidy(given)", "a")
    expect(found is None, f"with no USAGE on the schema, the clerk got {found}")


@case("promise")
def a_role_that_cannot_log_in_may_own_the_function_of_an_index(db):
    """And a write that works out no new entry needs no EXECUTE."""
    admin, clerk = users(db, "clerk")
    admin("CREATE ROLE keeper", NORMALISE, immutable("own", "normal(given)"), "ALTER FUNCTION own OWNER TO keeper")
    clerk("CREATE TABLE t (a text, n int)", "CREATE INDEX ON t (own(a))", "INSERT INTO t VALUES ('A', 1)")
    admin("REVOKE EXECUTE ON FUNCTION own FROM PUBLIC")
    clerk("UPDATE t SET n = 2", "ALTER TABLE t ADD m int DEFAULT 1", "DELETE FROM t")


@case("promise")
def one_call_of_an_indexs_function_may_take_many_steps(db):
    """One row is enough to use up the runtime's 128 steps."""
    s = db.session()
    s(NORMALISE, immutable("busy", "(SELECT count(normal(given || n)) FROM generate_series(1, 5000) n)"))
    found = generated(s, "busy(given)", "a")
    expect(found == [("5000",)], found)


@case("wrong")
def a_functions_body_is_not_shadowed_by_the_schema_of_another_in_its_expression(db):
    """public.total calls public.fee, though util.same stands beside it."""
    session = db.session()
    session("CREATE SCHEMA util")
    for name, value in ("public.fee", "1"), ("util.fee", "1000"), ("util.same", "$1"), ("public.total", "$1 + fee($1)"):
        session(f"CREATE FUNCTION {name}(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {value}; END'")
    session("CREATE TABLE bills (amount int, due int GENERATED ALWAYS AS (util.same(total(amount))) STORED)")
    rows = session("INSERT INTO bills VALUES (100) RETURNING due")
    expect(rows == [(101,)], rows)


@case("wrong", control=False)
def an_index_stays_true_when_what_its_function_names_changes(db):
    """A unique index refuses a duplicate after each change to the meaning of its function's body."""
    session = db.session()
    session("CREATE SCHEMA own", "SET search_path = own, public", "CREATE TYPE tier AS ENUM ('silver', 'gold')", "CREATE DOMAIN short AS varchar(2)")
    session(immutable("own.tag", "'near'"), immutable("public.tag", "'far'"))
    for value, change in (
        ("array_position(enum_range(NULL::tier), $1)", "ALTER TYPE tier ADD VALUE 'bronze' BEFORE 'silver'"),
        ("$1::text::short", "DROP DOMAIN short; CREATE DOMAIN short AS varchar(3)"),
        ("tag($1::text)", "DROP FUNCTION own.tag"),
        ("pg_typeof($1)", "ALTER TYPE tier RENAME TO grade"),
    ):
        session("CREATE TABLE plans (id int PRIMARY KEY, tier tier)", "INSERT INTO plans VALUES (1, 'gold')")
        session(f"CREATE FUNCTION place(tier) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT {value}::text'", "CREATE UNIQUE INDEX ON plans (place(tier))", change)
        error = session.error("INSERT INTO plans VALUES (2, 'gold')")
        expect(error == "23505", f"after {change}, a duplicate got {error}")
        session("DROP TABLE plans", "DROP FUNCTION place")


@case("hole", control=False)
def a_revocation_reaches_a_coordinator_that_missed_it_and_a_failover(db):
    """The coordinator is paused while a right is revoked and every oracle is restarted. Its sessions then neither read nor commit."""
    admin = db.session(0)
    admin("CREATE USER clerk PASSWORD 'for-this-case'", "CREATE TABLE t AS SELECT 1 n", "GRANT SELECT, UPDATE ON t TO clerk")
    idle, reader, writer = (db.session(1, user="clerk", password="for-this-case") for _ in range(3))
    idle("TABLE t")
    reader("BEGIN", "TABLE t")
    writer("BEGIN", "UPDATE t SET n = 2")
    with launcher(db) as launch:
        oracles = [node["name"] for node in db.nodes("oracle")]
        with db.frozen("coordinator-2"):
            admin("REVOKE ALL ON t FROM clerk")
            db.kill(*oracles)
            launch(*oracles)
            expect(until(lambda: admin.error("TABLE t") is None, 60), "the oracles did not come back")
        errors = idle.error("TABLE t"), reader.error("TABLE t"), writer.error("COMMIT")
        # The writer may have lost its lock meanwhile.
        expect(errors[:2] == ("42501", "42501") and errors[2] in ("42501", "40001") and admin("TABLE t") == [(1,)], errors)
