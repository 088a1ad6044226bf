"""No role gets what is not its own, or keeps others out."""

import os
import time
from pathlib import Path

import psycopg
from rig import Cluster, case, expect
from steps import attempt, users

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
    """renew_guards (sql/binder/src/definition/domain.rs) copies a domain's checks into each stored expression that casts to it, and looks at
    no depth. Entry::row (sql/engine/src/catalog/stored.rs) writes whatever fits in 1 MiB, but the decoder (sql/types/src/expr/transport.rs)
    refuses an expression over 2,500 deep. So a definition is committed that no coordinator can load. Every statement, login and backup
    then gets XX000, and so does DROP DATABASE. With five domains, all is well."""
    survives(db, chained_domains(count))


@case("lost")
def a_chain_of_default_arguments_locks_nobody_out(db, count=7):
    """The same end by another way: a call takes in the defaults of the arguments that it leaves out, and its depth is not looked at again."""
    survives(db, chained_defaults(count))


@case("promise")
def an_update_that_is_too_deep_for_its_shard_is_not_called_a_conflict(db, count=5):
    """These domains can be stored, but their checks and the statement's own sum are together over 2,500 deep. The data node cannot decode the
    request. The client waits 20 s and gets 40001, which asks it to try again. It may succeed, or get 54001. With three domains it succeeds."""
    s = db.session()
    s("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)")
    for definition in chained_domains(count):
        s.error(definition)
    error = s.error("SET statement_timeout = '45s'", f"UPDATE t SET n = n::d0{LONG_SUM} WHERE id = 1")
    expect(error in (None, "54001"), error)


@case("hole")
def pg_authid_is_closed_to_the_function_of_a_generated_column(db):
    """Any role that may create a table and a function reads every role's password verifier, a superuser's too.

    `begin_and_run` (engine/src/execute/routine/nested.rs) runs a confined routine's statement straight after `check_plan`, and
    so never reaches `begin`, where permits are judged. `check_plan` (confined.rs) refuses users' relations, but no system relation.
    """
    admin, clerk = users(db, "clerk")
    admin("CREATE USER chief SUPERUSER PASSWORD 'only-the-chief-knows'")
    expect(clerk.error("SELECT rolpassword FROM pg_authid") == "42501", "pg_authid is open to a plain query")
    clerk(immutable("look_up", "(SELECT rolpassword FROM pg_catalog.pg_authid WHERE rolname = given)"))
    found = generated(clerk, "look_up(given)", "chief")
    is_true = found == admin("SELECT rolpassword FROM pg_authid WHERE rolname = 'chief'")
    expect(found is None, f"the clerk read {str(found)[:24]}..., which is {'' if is_true else 'not '}the superuser's verifier")


@case("hole")
def a_generated_column_needs_execute_on_its_function(db):
    """A role calls a function on which it has no EXECUTE, with arguments of its choice, and reads the result.

    `invocation` (engine/src/execute/routine/mod.rs) skips the check when calls are confined, and neither the definition nor the write makes it.
    """
    found = generated(closed_function(db), "sign_it(given)", "a")
    expect(found is None, f"with no EXECUTE, the clerk got {found}")


@case("hole")
def an_index_needs_execute_on_its_function(db):
    """The same cause as for a generated column: `invocation` (engine/src/execute/routine/mod.rs) skips the check when calls are confined."""
    clerk = closed_function(db)
    clerk("CREATE TABLE notes (given text PRIMARY KEY)", "INSERT INTO notes VALUES ('a')")
    expect(attempt(clerk, "CREATE INDEX ON notes (sign_it(given))") is None, "with no EXECUTE, the clerk built an index by the function")


@case("hole")
def a_function_in_a_generated_column_gets_no_rights_from_the_one_around_it(db):
    """In `tidy(own(x))`, the clerk's own function runs as the owner of `tidy`, a superuser, and so gets into a closed schema.

    `evaluate_confined` (engine/src/execute/routine/confined.rs) logs in once for the whole expression, as the owner of its first routine.
    Judging the permits of confined statements does not mend this: they would be judged as that superuser.
    """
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
    """A SELECT, INSERT or UPDATE with the word `password`, sent as psql and psycopg2 send it, is shown and logged with its constants.

    `Wording::of` (parser/src/wording.rs) hides them. But when literals were lifted, `note_begun` (engine/src/session/activity.rs) hands
    on the client's own text, which `row` and `count_calls` (cluster/stats/src/activity.rs) prefer.
    """
    db.session()("CREATE TABLE members (id int PRIMARY KEY, password text)", "CREATE ROLE clerk")
    expect(not places_that_show(db, "barley", "ALTER ROLE clerk PASSWORD 'barley'"), "even ALTER ROLE is shown")
    places = places_that_show(db, "sesame", "UPDATE members SET password = 'sesame' WHERE id = 1")
    expect(not places, f"the password is in {places}")


@case("hole", control=False)
def a_roles_password_in_a_do_block_is_in_no_view_or_log(db):
    """The usual way to create a role unless it exists shows and logs its password in the clear.

    `Wording::of` (parser/src/wording.rs) looks for a token that is just the word. A block's body is one token, and so hides the word from it.
    """
    block = "DO $$ BEGIN CREATE USER clerk PASSWORD 'sesame'; EXCEPTION WHEN duplicate_object THEN NULL; END $$"
    places = places_that_show(db, "sesame", block)
    expect(not places, f"the role's password is in {places}")


@case("hole", control=False)
def a_password_beside_a_quoted_name_is_in_no_view_or_log(db):
    """Many libraries quote every name. `Wording::of` (parser/src/wording.rs) compares the token with its quotes, and so misses the word.

    No literal of this statement is lifted, so this is apart from the case of the simple query.
    """
    db.session()("CREATE TABLE members (id int PRIMARY KEY, password text)")
    expect(not places_that_show(db, "barley", "INSERT INTO members (id, password) SELECT 1, 'barley'"), "it is shown even with no quotes")
    places = places_that_show(db, "sesame", """INSERT INTO members (id, "password") SELECT 2, 'sesame'""")
    expect(not places, f"the password is in {places}")


@case("hole")
def an_error_hides_unreadable_values_beside_a_security_definer_trigger(db):
    """On a table with a SECURITY DEFINER audit trigger, a duplicate's detail shows a column that the writer may not read.

    Before a routine's statement touches data, `begin` (engine/src/execute/routine/nested.rs) has the CALLER send its parked writes, by
    `catch_up`. Their error comes out of the routine's statement, where `Nest::run` calls `hide_unreadable` as the routine's owner. That
    takes the error's provenance away, so it is never judged as the writer.
    """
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
    """A role's only right to write is EXECUTE on a SECURITY DEFINER function. It loses that, and its open transaction still commits the write.

    A commit judges again only the permits of statements that write (the call of `rely_on` in engine/src/execute/mod.rs). That of the
    inner UPDATE is the owner's, and the calling SELECT, which alone needs EXECUTE, writes nothing itself.
    """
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
    """For the 5 to 10 s until its session is ended, a role that was shut out can still drop others' slots, make its own, and read feeds.

    `check_may_replicate` (engine/src/session/replication.rs) asks only for the attribute REPLICATION, and never for `Actor::check`.
    """
    admin, session = feeder(db)
    admin("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')", "ALTER ROLE feeder NOLOGIN")
    expect(session.error("SELECT 1") is not None, "even a query is not refused")
    state = session.error("DROP_REPLICATION_SLOT warehouse")
    expect(admin("SELECT slot_name FROM pg_replication_slots"), f"after NOLOGIN, the command gave {state or 'success'} and the slot is gone")


@case("promise")
def a_demoted_superuser_cannot_turn_off_the_slow_log(db):
    """`Variables::set` (engine/src/variables/mod.rs) judges by `are_superusers`, which is noted at login and at SET ROLE, and not read anew."""
    admin = db.session()
    admin("CREATE USER chief SUPERUSER PASSWORD 'for-this-case'")
    before = db.session(user="chief", password="for-this-case")
    admin("ALTER ROLE chief NOSUPERUSER")
    after = db.session(user="chief", password="for-this-case")
    expect(after.error("SET log_min_duration_statement = -1") == "42501", "even a new session may")
    expect(before.error("SET log_min_duration_statement = -1") == "42501", "a session from before NOSUPERUSER still may")


@case("promise")
def a_setting_for_superusers_is_judged_by_a_security_definers_owner(db):
    """A superuser's SECURITY DEFINER function with such a SET clause fails for others, and a plain role's may set it for a superuser who calls.

    `act_as` (engine/src/variables/routine.rs) changes the current role, but not `are_superusers`, by which `Variables::set` (variables/mod.rs) judges.
    """
    admin, clerk = users(db, "clerk")
    admin("CREATE FUNCTION quiet() RETURNS int SECURITY DEFINER SET log_min_duration_statement = -1 LANGUAGE sql AS 'SELECT 1'")
    clerk("CREATE FUNCTION hush() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN SET log_min_duration_statement = -1; END $$")
    expect((admin.error("SELECT quiet()"), clerk.error("SELECT hush()")) == (None, "42501"), "it is wrong even when each owner calls its own")
    found = clerk.error("SELECT quiet()"), admin.error("SELECT hush()")
    expect(found == (None, "42501"), f"the superuser's function gave {found[0] or 'success'}, and the clerk's {found[1] or 'success'}")


@case("promise")
def pg_stat_replication_hides_a_feeds_progress_from_other_roles(db):
    """`pg_stat_replication` (pg_catalog/src/pg_catalog/replication.rs) shows all its columns to any role, unlike `pg_stat_activity`."""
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
    """evaluate_confined (sql/engine/src/execute/routine/confined.rs) polls a call once, and takes Pending to mean that the function is
    not immutable. Each call locks a tokio Mutex (Context::txn), and tokio makes that Pending once a task has taken 128 such steps without
    giving way. So any statement that works out more than about a hundred entries at once gets 0A000. With 100 rows, all pass."""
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
    """Verifier::derive_with (catalog/src/verifier.rs) takes the crate stringprep to prepare a password as PostgreSQL and libpq do.
    But the crate looks for forbidden characters after it has normalised, and they look before. And where every character
    is one that is dropped, the crate answers with the empty password, while they keep the bytes as given."""
    s, refused = db.session(), []
    if not isinstance(db, Cluster):
        Path(s("SHOW hba_file")[0][0]).write_text("host all postgres all trust\nhost all all all scram-sha-256\n")
        s("SELECT pg_reload_conf()", "SELECT pg_sleep(0.5)")
    for number, password in enumerate(["plain", "caf\u00e9\u2122", "\U0001f600\u2122", "sale\U0001f21a24", "1\u1d49\u02b3mai", "Vie\u0341t", "\u00ad"]):
        s(f"CREATE ROLE r{number} LOGIN PASSWORD '{password}'")
        try:
            db.session(user=f"r{number}", password=password, dbname=s.connection.info.dbname)
        except psycopg.OperationalError:
            refused.append(ascii(password))
    expect(not refused, f"these right passwords were refused: {refused}")
