"""A dump loads, and means what its source meant."""

import os
import subprocess

from rig import case, expect
from steps import another_cluster, must, sql


# The command of docs/operating/dumps.md.
LOAD = r"""
psql -X -d postgres -c 'ALTER DATABASE ledgerline RENAME TO unused' &&
sed -E '1,/^\\connect /{/^CREATE ROLE (ledgerline|postgres);$/d; /^ALTER ROLE ledgerline WITH /s/ PASSWORD [^ ;]+//;}' all.sql |
    psql -X -v ON_ERROR_STOP=1 -d postgres
"""


def load_as_documented(db, *, changes_the_password):
    file = db.folder.parent / "all.sql"
    sql(db, "CREATE TABLE payments AS SELECT generate_series(1, 100) AS id")
    if changes_the_password:
        sql(db, "ALTER ROLE ledgerline PASSWORD 'chosen by the operator'")
        os.environ["PGPASSWORD"] = "chosen by the operator"
    file.write_text(must(subprocess.run(["pg_dumpall"], capture_output=True, text=True)))
    with another_cluster(db) as new:
        script = new.command("local", "env").stdout + LOAD
        done = subprocess.run(["bash", "-c", script], cwd=file.parent, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        expect(not done.returncode, f"the dump does not load: {done.stderr}")
        expect(sql(new, "SELECT count(*) FROM payments") == [(100,)], "rows are missing")


def dumped_and_loaded(db, *statements):
    """Sessions on a database in which the statements were run, and on one that was loaded from its dump."""
    host, port = db.addresses[0].rsplit(":", 1)
    db.session()("CREATE DATABASE original", "CREATE DATABASE loaded")
    db.session(dbname="original")(*statements)
    dump = must(subprocess.run(["pg_dump", "-h", host, "-p", port, "original"], capture_output=True, text=True))
    words = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-h", host, "-p", port, "loaded"]
    done = subprocess.run(words, input=dump, capture_output=True, text=True)
    expect(not done.returncode, f"the dump does not load: {done.stderr}")
    return db.session(dbname="original"), db.session(dbname="loaded")


def expect_alike(sessions, *statements):
    before, after = (session(*statements) for session in sessions)
    expect(before == after, f"{before} in the original, {after} once its dump is loaded")


@case("lost", coordinators=1)
def a_dump_keeps_a_transactions_id_a_test_of_a_whole_row_and_an_untyped_default(db):
    """The simulator's `dumped_expressions` tries every function, operator and cast. This is the same through pg_dump itself."""
    sessions = dumped_and_loaded(
        db,
        "CREATE TYPE cash AS (amount numeric, rate numeric)",
        "CREATE FUNCTION nvl(a anycompatible, b anycompatible DEFAULT '0') RETURNS anycompatible IMMUTABLE LANGUAGE sql AS 'SELECT coalesce(a, b)'",
        "CREATE TABLE orders (id int, writer xid8 DEFAULT pg_current_xact_id(), price cash, is_priced bool GENERATED ALWAYS AS (price IS DISTINCT FROM NULL) STORED)",
        "CREATE INDEX ON orders (nvl(id))",
        "INSERT INTO orders (id, price) VALUES (1, ROW(5, NULL)), (2, ROW(7, 0.9)), (NULL, NULL)",
    )
    expect_alike(sessions, "SELECT nvl(id), writer::text, is_priced FROM orders ORDER BY 1")


@case("wrong", coordinators=1)
def a_view_that_compares_citext_ignores_case_once_its_dump_is_loaded(db):
    """A dump is loaded with an empty search path, so an extension's operator is printed with its schema."""
    sessions = dumped_and_loaded(
        db,
        "CREATE EXTENSION citext",
        "CREATE TABLE customers (id int PRIMARY KEY, email citext)",
        "CREATE TABLE blocked (email citext PRIMARY KEY)",
        "INSERT INTO customers VALUES (1, 'Ann@example.com'), (2, 'bob@example.com')",
        "INSERT INTO blocked VALUES ('ann@example.com')",
        "CREATE VIEW payable AS SELECT id FROM customers c WHERE NOT EXISTS (SELECT FROM blocked b WHERE b.email = c.email)",
    )
    expect_alike(sessions, "SELECT id FROM payable ORDER BY id")


@case("wrong", coordinators=1)
def a_view_that_calls_an_overload_of_a_built_in_function_still_does_once_its_dump_is_loaded(db):
    """A call of a user's function has its schema in a dump, even if a built-in one has its name."""
    sessions = dumped_and_loaded(
        db,
        "CREATE FUNCTION round(cents bigint) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT round(cents::numeric, -2)'",
        "CREATE TABLE bills (id int PRIMARY KEY, cents bigint)",
        "INSERT INTO bills VALUES (1, 1256)",
        "CREATE VIEW due AS SELECT round(cents)::bigint AS cents FROM bills",
    )
    expect_alike(sessions, "SELECT cents FROM due")


@case("lost", coordinators=1)
def a_standard_body_that_names_two_tables_of_one_name_means_the_same_once_its_dump_is_loaded(db):
    """Each name in a dumped body has the schema of the object that it meant."""
    sessions = dumped_and_loaded(
        db,
        "CREATE SCHEMA archive",
        "CREATE TABLE entries (id int PRIMARY KEY)",
        "INSERT INTO entries SELECT generate_series(1, 1000)",
        "ALTER TABLE entries SET SCHEMA archive",
        "CREATE TABLE entries (id int PRIMARY KEY)",
        "INSERT INTO entries SELECT generate_series(1001, 1010)",
        """CREATE PROCEDURE close_the_day() LANGUAGE sql BEGIN ATOMIC
               INSERT INTO archive.entries SELECT id FROM entries ON CONFLICT DO NOTHING;
               DELETE FROM entries;
           END""",
    )
    expect_alike(sessions, "CALL close_the_day()", "SELECT (SELECT count(*) FROM entries), (SELECT count(*) FROM archive.entries)")


@case("promise", coordinators=1)
def a_dump_of_a_view_that_uses_a_trigram_operator_loads(db):
    """An operator that only an extension has is printed with its schema."""
    sessions = dumped_and_loaded(
        db,
        "CREATE EXTENSION pg_trgm",
        "CREATE TABLE names (name text PRIMARY KEY)",
        "INSERT INTO names VALUES ('johnson'), ('miller')",
        "CREATE VIEW suspects AS SELECT name FROM names WHERE name % 'jonson'",
    )
    expect_alike(sessions, "SELECT name FROM suspects")


@case("promise", coordinators=1)
def a_dump_of_a_standard_body_that_draws_from_a_sequence_loads(db):
    """A literal that names a sequence is printed with its schema."""
    sessions = dumped_and_loaded(
        db,
        "CREATE SEQUENCE numbers",
        "CREATE FUNCTION next_invoice() RETURNS text LANGUAGE sql RETURN 'INV-' || nextval('numbers')",
    )
    expect_alike(sessions, "SELECT next_invoice()")


@case("promise", coordinators=1)
def a_dump_of_a_check_that_asks_whether_two_citexts_are_distinct_loads(db):
    """IS DISTINCT FROM has no place for a schema, and so is printed in a form that needs none."""
    sessions = dumped_and_loaded(
        db,
        "CREATE EXTENSION citext",
        "CREATE TABLE customers (email citext, spare citext, CHECK (email IS DISTINCT FROM spare))",
        "INSERT INTO customers VALUES ('ann@example.com', NULL)",
    )
    expect_alike(sessions, "SELECT count(*) FROM customers")


BY_A_GRANT = (
    "CREATE ROLE app",
    "CREATE SCHEMA util",
    "CREATE FUNCTION util.tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)'",
    "GRANT USAGE ON SCHEMA util TO app",
    "GRANT CREATE ON SCHEMA public TO app",
    "SET ROLE app",
    "CREATE FUNCTION search_key(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT util.tidy($1)'",
    "CREATE TABLE customers (name text, key text GENERATED ALWAYS AS (search_key(name)) STORED)",
    "INSERT INTO customers VALUES ('Ann')",
)


@case("promise", coordinators=1)
def a_dump_loads_though_the_function_of_a_generated_column_needs_a_grant(db):
    """A function in a generated column or an index runs as its owner, and a dump has its GRANTs last."""
    expect_alike(dumped_and_loaded(db, *BY_A_GRANT), "SELECT name, key FROM customers")


@case("promise", coordinators=1, control=False)
def a_dump_loads_though_the_function_of_an_index_needs_a_grant(db):
    """The grant builds the index. PostgreSQL's own dump fails."""
    sessions = dumped_and_loaded(
        db,
        *BY_A_GRANT,
        "CREATE FUNCTION by_path(text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = util AS 'SELECT tidy($1)'",
        "CREATE UNIQUE INDEX keys ON customers (search_key(name)); CREATE INDEX paths ON customers (by_path(name))",
    )
    expect_alike(sessions, "SELECT ledgerline.check_index('keys'), ledgerline.check_index('paths')")
    expect(sessions[1].error("INSERT INTO customers VALUES ('ANN')") == "23505", "the loaded index takes a duplicate")


@case("promise", control=False, coordinators=1)
def the_documented_restore_of_a_dump_works_though_the_superusers_password_was_changed(db):
    """The manual's command leaves out the dumped password of `ledgerline`, so the load can go on logging in."""
    load_as_documented(db, changes_the_password=True)


@case("wrong", coordinators=1, control=False)
def a_body_whose_names_were_all_taken_over_means_the_same_once_its_dump_is_loaded(db):
    """These are the rarer ways to name a column, a row or a type, which the search of random schemas does not draw."""
    sessions = dumped_and_loaded(
        db,
        "CREATE SCHEMA old; CREATE TYPE shade AS ENUM ('red')",
        "CREATE TABLE t AS SELECT 1 AS id, 5 AS n, '' AS log; CREATE TABLE old.t AS TABLE t; CREATE TABLE u AS SELECT 7 AS k",
        "CREATE FUNCTION everything() RETURNS SETOF t LANGUAGE sql AS 'TABLE public.t'",
        """CREATE FUNCTION note(given t) RETURNS text BEGIN ATOMIC
               INSERT INTO old.t VALUES ((given).*);
               UPDATE t SET n = old.t.n + 1 FROM old.t WHERE old.t.id = public.t.id;
               UPDATE t SET log = concat(u, (t).n, (SELECT max(k + n) FROM u t)) FROM u;
               SELECT concat(log, n, shade, 'today', 'today'::date > '2000-01-01') FROM everything(), (SELECT 'red'::shade) it;
           END""",
        "ALTER TABLE t ADD u int, ADD shade int; ALTER TABLE t RENAME n TO m",
        "ALTER TABLE old.t RENAME TO former; ALTER TYPE shade RENAME TO tint",
    )
    found = [session("SELECT note(t) FROM t") for session in sessions]
    expect(found == [[("(7)6136redtodayt",)]] * 2, f"the original and the copy give {found}")


@case("wrong", coordinators=1, control=False)
def a_dumped_view_keeps_to_a_polymorphic_function_that_has_gained_an_overload(db):
    """No spelling of the call leads to the polymorphic function any more, so the dump makes the overload after all that hold such a call."""
    sessions = dumped_and_loaded(
        db,
        "CREATE FUNCTION kind(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'any' $$",
        "CREATE VIEW kinds AS SELECT kind(1)",
        "CREATE FUNCTION body(given text DEFAULT kind(1.5)) RETURNS text RETURN given || kind(true)",
        "CREATE DOMAIN checked AS date CHECK (kind(VALUE) = 'any')",
        "CREATE TABLE t (n bigint, s text, d checked, a text DEFAULT kind(1::int2), b text GENERATED ALWAYS AS (kind(n)) STORED)",
        "CREATE UNIQUE INDEX ON t (n) WHERE kind(s) <> 'any'",
        *(f"CREATE FUNCTION kind({it}) RETURNS text IMMUTABLE RETURN 'own'" for it in ("int", "numeric", "bool", "date", "int2", "int8", "text")),
        "CREATE VIEW later AS SELECT kind(1); ALTER TABLE t ADD c text DEFAULT kind(1::int2)",
    )
    expect_alike(sessions, "SELECT *, body() FROM kinds, later")
    expect_alike(sessions, "INSERT INTO t VALUES (1), (1) RETURNING *")


@case("promise", coordinators=1, control=False)
def a_dump_loads_though_a_later_overload_makes_a_short_call_ambiguous(db):
    """The view's call leaves out an argument, and is printed so. The dump makes the overload after the view."""
    sessions = dumped_and_loaded(
        db,
        "CREATE FUNCTION fee(a int, b int DEFAULT 2) RETURNS int RETURN a + b",
        "CREATE VIEW fees AS SELECT fee(1)",
        "CREATE FUNCTION fee(a int) RETURNS int RETURN 99",
    )
    expect_alike(sessions, "TABLE fees")


@case("promise", coordinators=1, control=False)
def a_dump_loads_though_a_view_compares_a_row_of_a_citext_and_a_count_with_a_subquery(db):
    """No one schema has the operator for both fields, so the `citext` is printed as an array. PostgreSQL's own dump fails."""
    sessions = dumped_and_loaded(
        db,
        "CREATE EXTENSION citext",
        "CREATE TABLE logins (email citext, times bigint); INSERT INTO logins VALUES ('Ann', 1)",
        "CREATE TABLE visits (email citext); INSERT INTO visits VALUES ('ann')",
        "CREATE VIEW agreed AS SELECT count(*) FROM visits GROUP BY email HAVING (email, count(*)) IN (SELECT email, times FROM logins)",
    )
    expect_alike(sessions, "TABLE agreed")


@case("promise", coordinators=1)
def a_partitioned_table_takes_no_foreign_key_that_is_not_valid(db):
    """PostgreSQL could not load its dump."""
    session = db.session()
    session("CREATE TABLE accounts (id int PRIMARY KEY)", "CREATE TABLE entries (account int) PARTITION BY HASH (account)")
    error = session.error("ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts NOT VALID")
    expect(error == "42809", error)


@case("promise", coordinators=1)
def an_upsert_finds_a_loaded_index_that_casts_to_a_domain(db):
    """The dump repeats the domain's length inside the cast, which makes no other expression of it."""
    sessions = dumped_and_loaded(
        db,
        "CREATE DOMAIN currency AS varchar(3); CREATE TABLE wallets (owner int, c currency, code text)",
        "CREATE FUNCTION nvl(anyelement, anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT coalesce($1, $2)'",
        "CREATE UNIQUE INDEX ON wallets (owner) WHERE c = 'USD'::currency",
        "CREATE UNIQUE INDEX ON wallets (nvl(c, '')); CREATE UNIQUE INDEX ON wallets ((code::currency))",
    )
    for arbiter in ("(owner) WHERE c = 'USD'::currency", "(nvl(c, ''))", "((code::currency))"):
        expect_alike(sessions, f"INSERT INTO wallets VALUES (1, 'USD', 'USD') ON CONFLICT {arbiter} DO NOTHING RETURNING owner")


@case("wrong", coordinators=1)
def a_variadic_argument_is_held_to_its_domain(db):
    """So it is whether the call gathers it into an array, or a dump has spelled that array out."""
    for session in dumped_and_loaded(
        db,
        "CREATE DOMAIN cash AS numeric(10, 2) CHECK (VALUE > 0)",
        "CREATE FUNCTION first_of(VARIADIC cash[]) RETURNS text LANGUAGE sql AS 'SELECT $1[1]::text'",
        "CREATE TABLE bills (fee text DEFAULT first_of(1.005, '1'))",
    ):
        expect(session.error("SELECT first_of(1, -5)") == "23514", "a negative amount has passed")
        expect(session("INSERT INTO bills DEFAULT VALUES RETURNING fee") == [("1.01",)], "the amount is not rounded")


@case("wrong", coordinators=1)
def a_call_that_has_a_domains_name_is_a_cast_only_if_that_converts_nothing(db):
    """Otherwise it is of the function of that name, in a view and in its dump."""
    for session in dumped_and_loaded(
        db,
        "CREATE DOMAIN amount AS int; CREATE FUNCTION amount(numeric) RETURNS int RETURN 100 * $1",
        "CREATE VIEW v AS SELECT amount(1) AS a, amount(2::bigint) AS b, amount('3'::text) AS c",
    ):
        expect(session("TABLE v") == [(1, 200, 3)], session("TABLE v"))


@case("promise", coordinators=1, control=False)
def only_a_dump_may_convert_a_value_by_a_call_of_a_domains_name(db):
    """PostgreSQL refuses such a call, and 0.4.0 stored it."""
    domain, view = "CREATE DOMAIN amount AS int", "CREATE VIEW v AS SELECT amount(2::bigint) AS a"
    expect(db.session().error(domain, view) == "42883", "the call is taken for a cast")
    body = "CREATE FUNCTION f() RETURNS int RETURN amount(3::bigint)"
    for session in dumped_and_loaded(db, domain, "SET check_function_bodies = off", view, body):
        expect(session("SELECT a, f() FROM v") == [(2, 3)], "the casts are lost")


@case("promise", coordinators=1)
def a_call_of_a_domains_name_is_a_cast_if_that_only_relabels_its_value(db):
    session = db.session()
    session("CREATE DOMAIN id AS oid", "CREATE DOMAIN relation AS regclass", "CREATE DOMAIN flags AS varbit")
    found = session("SELECT id('pg_class'::regclass)::text, relation(1259)::text, flags(B'101')::text")
    expect(found == [("1259", "pg_class", "101")], found)


@case("wrong", coordinators=1)
def a_new_body_calls_an_older_overload_and_not_itself(db):
    """Its routine does not yet exist when its names are looked up."""
    for session in dumped_and_loaded(
        db,
        "CREATE FUNCTION k(numeric) RETURNS text RETURN 'num'",
        "CREATE FUNCTION k(x int) RETURNS text RETURN CASE WHEN x > 0 THEN 'int' || k(x - 1) ELSE 'end' END",
    ):
        expect(session("SELECT k(1)") == [("intnum",)], "it has called itself")


@case("promise", coordinators=1, control=False)
def a_dump_loads_though_one_table_calls_a_polymorphic_function_and_its_later_overload(db):
    """The overload must come both before and after the table. journal/bugs/hx-later-overload-spoils-a-dumped-call.md."""
    sessions = dumped_and_loaded(
        db,
        "CREATE FUNCTION kind(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'any' $$",
        "CREATE TABLE t (n int, a text GENERATED ALWAYS AS (kind(n)) STORED)",
        "CREATE FUNCTION kind(int) RETURNS text IMMUTABLE RETURN 'int'",
        "ALTER TABLE t ADD b text GENERATED ALWAYS AS (kind(n)) STORED",
    )
    expect_alike(sessions, "INSERT INTO t VALUES (1) RETURNING *")


@case("promise", coordinators=1, control=False)
def a_dump_loads_though_a_unique_index_needs_a_grant_to_compare_citext(db):
    """Before the grant its function compares text, without an error, and so finds duplicates. journal/bugs/h6-dumps-that-do-not-load.md."""
    sessions = dumped_and_loaded(
        db,
        "CREATE ROLE app; CREATE SCHEMA aside; GRANT USAGE ON SCHEMA aside TO app; CREATE EXTENSION citext SCHEMA aside",
        "CREATE FUNCTION f(x aside.citext) RETURNS bool IMMUTABLE LANGUAGE sql SET search_path = aside AS $$ SELECT x = 'A' $$",
        "ALTER FUNCTION f OWNER TO app; CREATE TABLE t (a aside.citext); INSERT INTO t VALUES ('a'), ('b')",
        "CREATE UNIQUE INDEX keys ON t (f(a))",
    )
    expect_alike(sessions, "SELECT ledgerline.check_index('keys'), a FROM t WHERE f(a) = true")
    session = sessions[1]
    expect(session.error("INSERT INTO t VALUES ('A')") == "23505", "the loaded index takes a duplicate")
    session("DROP INDEX keys; REVOKE USAGE ON SCHEMA aside FROM app", "SET check_function_bodies = off", "CREATE UNIQUE INDEX keys ON t (f(a))")
    expect(session.error("INSERT INTO t VALUES ('A')") == "55000", "the index is written before its grant")
    session("DROP INDEX keys", "INSERT INTO t VALUES ('A')")
    expect(session.error("CREATE UNIQUE INDEX keys ON t (f(a))") == "23505", "true duplicates are passed over")
