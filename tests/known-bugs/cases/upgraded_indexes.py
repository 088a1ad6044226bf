"""An index or a default that was stored below cluster version 7 goes on serving, before the upgrade is finalized and after."""

from rig import case, expect
from upgraded_bodies import before_finalize, finalize

SQL, PL = "IMMUTABLE LANGUAGE sql AS", "IMMUTABLE LANGUAGE plpgsql AS"
HELPERS = (
    "CREATE DOMAIN cash AS numeric(10, 2); CREATE DOMAIN cents AS int; CREATE SCHEMA aside; CREATE EXTENSION citext SCHEMA aside",
    f"CREATE FUNCTION third(anyelement) RETURNS anyelement {PL} 'BEGIN RETURN $1 / 8; END'",
    f"CREATE FUNCTION eighths() RETURNS SETOF cash {PL} 'BEGIN RETURN QUERY SELECT 0.125; END'",
    f"CREATE FUNCTION first_of(VARIADIC cash[]) RETURNS numeric {SQL} 'SELECT $1[1]'",
    f"CREATE FUNCTION round(cents) RETURNS int {SQL} 'SELECT 77'",
    f"CREATE FUNCTION kind(cash) RETURNS int {SQL} 'SELECT 1'; CREATE FUNCTION kind(numeric) RETURNS int {SQL} 'SELECT 2'",
    f"CREATE FUNCTION plus(int, int) RETURNS int {SQL} 'SELECT $1 + $2'; CREATE AGGREGATE total(int) (SFUNC = plus, STYPE = int, INITCOND = 0)",
    f"CREATE FUNCTION fee() RETURNS int {SQL} 'SELECT 1'; CREATE FUNCTION aside.fee() RETURNS int {SQL} 'SELECT 2'",
    f"CREATE FUNCTION aside.same(bool) RETURNS bool {SQL} 'SELECT $1'",
    f"CREATE FUNCTION both_of(cash, cash) RETURNS cash STRICT {SQL} 'SELECT $1 + $2'; CREATE AGGREGATE takings(cash) (SFUNC = both_of, STYPE = cash)",
    f"CREATE DOMAIN pair AS int[]; CREATE FUNCTION shape(pair) RETURNS int {SQL} 'SELECT 1'; CREATE FUNCTION shape(int[]) RETURNS int {SQL} 'SELECT 2'",
    "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1)",
)
# Each of these is true in 0.4.0, and false in PostgreSQL.
MISTAKES = (
    f"{PL} 'DECLARE r record; BEGIN SELECT 1::numeric(10, 2) AS a INTO r; r.a := 0.125; RETURN r.a = 0.125; END'",
    f"{SQL} 'SELECT third(1::cash) = 0.125'",
    f"{SQL} 'SELECT it = 0.125 FROM eighths() it'",
    f"{SQL} 'SELECT first_of(0.125) = 0.125'",
    f"{SQL} 'SELECT round(7) = 77'",
    f"{SQL} 'SELECT kind(NULLIF(1::cash, 0)) = 1'",
    f"{SQL} 'SELECT kind(unnest(ARRAY[1::cash])) = 2'",
    f"{SQL} 'SELECT total(DISTINCT 1) = 2 FROM generate_series(1, 2)'",
    f"{SQL} $$SELECT strpos('A'::aside.citext, 'a'::aside.citext) = 1$$",
    f"{SQL} 'SELECT takings(0.125) = 0.125'",
    f"{SQL} 'SELECT shape(ARRAY(SELECT ARRAY[1]::pair)) = 1'",
    f"{SQL} 'SELECT fee() = 2'",
)


def index_each_mistake(session):
    session(*HELPERS)
    for at, body in enumerate(MISTAKES):
        call = f"aside.same(f{at}(n))" if "fee" in body else f"f{at}(n)"
        session(f"CREATE FUNCTION f{at}(int) RETURNS bool {body}", f"CREATE INDEX i{at} ON t ((n + 1)) WHERE {call}")


def expect_entries(session, count):
    for at, body in enumerate(MISTAKES):
        expect(session(f"SELECT ledgerline.check_index('i{at}')") == [(count,)], f"the index has other entries: {body}")


@case("wrong", coordinators=1, control=False)
def an_index_keeps_the_results_of_the_release_that_built_it(db):
    """Otherwise its entries could not be found. No query takes those results from it, and REINDEX brings it up to date."""
    before_finalize(db, "CREATE DATABASE old")
    index_each_mistake(db.session(dbname="old"))
    finalize(db)
    session = db.session(dbname="old")
    session("INSERT INTO t VALUES (2), (3)", "DELETE FROM t WHERE n = 1")
    expect_entries(session, 2)
    for at, body in enumerate(MISTAKES):
        expect(session(f"SELECT n FROM t WHERE n + 1 = 3 AND f{at}(n)") == [], f"a query has the old result: {body}")
    session("REINDEX TABLE t")
    expect_entries(session, 0)


@case("promise", coordinators=1, control=False)
def an_upsert_finds_an_old_index_on_a_polymorphic_function_of_a_domain(db):
    """The stored call lacks its argument's domain, until REINDEX binds it again."""
    upsert = "INSERT INTO users VALUES ('a') ON CONFLICT (nvl(address, '')) DO NOTHING"
    before_finalize(
        db,
        "CREATE DOMAIN email AS varchar(40); CREATE TABLE users (address email, spare email)",
        f"CREATE FUNCTION nvl(anyelement, anyelement) RETURNS anyelement {SQL} 'SELECT coalesce($1, $2)'",
        "CREATE UNIQUE INDEX ON users (nvl(address, '')); CREATE INDEX by_address ON users (nvl(address, spare))",
        upsert,
    )
    finalize(db)
    plan = db.session()(upsert, "REINDEX TABLE users", upsert, "EXPLAIN SELECT FROM users WHERE nvl(address, spare) = 'a'")
    expect("by_address" in str(plan), f"the index is not read: {plan}")


@case("wrong", coordinators=1, control=False)
def an_old_generated_column_on_a_polymorphic_function_heeds_its_domain(db):
    """The stored call lacks its argument's domain, so a write binds it again."""
    before_finalize(
        db,
        "CREATE DOMAIN due AS numeric(10, 2) CHECK (VALUE >= 0)",
        f"CREATE FUNCTION times(anyelement, numeric) RETURNS anyelement {PL} 'BEGIN RETURN $1 * $2; END'",
        "CREATE TABLE bills (amount due, rate numeric, fee numeric GENERATED ALWAYS AS (times(amount, rate)) STORED)",
    )
    finalize(db)
    found = db.session()("INSERT INTO bills VALUES (100, 0.33333) RETURNING fee::text"), db.session().error("INSERT INTO bills VALUES (100, -1)")
    expect(found == ([("33.33",)], "23514"), found)


@case("wrong", coordinators=1, control=False)
def an_old_default_follows_a_function_that_is_replaced_after_finalizing(db):
    """Below version 7, `fee()` and `fee(2)` are stored alike. journal/bugs/jx-old-call-does-not-say-what-it-left-out.md."""
    fee = "CREATE OR REPLACE FUNCTION fee(percent int DEFAULT {}) RETURNS int LANGUAGE sql AS 'SELECT percent'".format
    before_finalize(db, fee(2), "CREATE TABLE bills (id int, fee int DEFAULT fee())")
    finalize(db)
    session, warnings = db.session(), []
    session.connection.add_notice_handler(lambda it: warnings.append(it.message_primary))
    found = session(fee(5), "INSERT INTO bills (id) VALUES (1) RETURNING fee")
    expect(found == [(5,)], f"{found}, after {warnings}")


@case("wrong", coordinators=1, control=False)
def a_generated_column_keeps_the_old_releases_results_until_finalizing(db):
    """Otherwise two coordinators would give one row different values, and it would pass a unique index twice."""
    before_finalize(db, "CREATE DATABASE old")
    session = db.session(dbname="old")
    session(*HELPERS)
    for at, body in enumerate(MISTAKES[:-1]):
        session(f"CREATE FUNCTION f{at}(int) RETURNS bool {body}", f"ALTER TABLE t ADD g{at} bool GENERATED ALWAYS AS (f{at}(n)) STORED")
    session("ALTER TABLE t ADD called bool GENERATED ALWAYS AS (third((n / n)::cash) = 0.125) STORED")
    [(_, *old)] = session("INSERT INTO t VALUES (2) RETURNING *")
    finalize(db)
    [(_, *new)] = db.session(dbname="old")("UPDATE t SET n = n WHERE n = 2 RETURNING *")
    expect(all(old) and not any(new), (old, new))


@case("wrong", coordinators=1, control=False)
def no_query_reads_an_old_index_whose_function_has_a_variable_like_a_column(db):
    before_finalize(
        db,
        """CREATE TABLE users (id int PRIMARY KEY, email text COLLATE "C", alias text); INSERT INTO users VALUES (1, 'a', 'JOSÉ')""",
        f"CREATE FUNCTION norm(x text) RETURNS text {PL} 'DECLARE e users.email%TYPE := x; BEGIN RETURN lower(e); END'",
        "CREATE INDEX ON users (norm(alias))",
    )
    finalize(db)
    expect(db.session()("SELECT id FROM users WHERE norm(alias) = norm('JOSÉ')") == [(1,)], "the index misses the row")


@case("wrong", coordinators=1, control=False)
def a_generated_column_equals_a_call_of_its_function_before_finalizing(db):
    before_finalize(db, "CREATE DATABASE old")
    session = db.session(dbname="old")
    session(*HELPERS, f"CREATE FUNCTION f(int) RETURNS bool {MISTAKES[0]}", "ALTER TABLE t ADD g bool GENERATED ALWAYS AS (f(n)) STORED")
    expect(session("INSERT INTO t VALUES (2) RETURNING g = f(n)") == [(True,)], "the column differs from the call")
