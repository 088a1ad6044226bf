"""An index on a user's function gives what the function does, whatever changes around it.

PostgreSQL rebuilds no index for a change to its function, and so is mostly no control. docs/developing/functions.md promises more.
"""

from rig import case, expect
from steps import users

RATE = "CREATE FUNCTION rate() RETURNS int IMMUTABLE RETURN 2"
NEW_RATE = "CREATE OR REPLACE FUNCTION rate() RETURNS int IMMUTABLE RETURN 3"
BY_RATE = "BEGIN RETURN n * rate(); END"
INDEX = "CREATE UNIQUE INDEX buckets ON bills (bucket(amount))"
# The body's `rate()` means the first of these that the function's owner may use.
TWO_RATES = (
    "CREATE ROLE app; CREATE ROLE staff; CREATE SCHEMA special; GRANT USAGE ON SCHEMA special TO staff;"
    f"CREATE FUNCTION special.rate() RETURNS int IMMUTABLE RETURN 3; {RATE}; GRANT CREATE ON SCHEMA public TO app; SET ROLE app"
)


def with_bills(db, setup, body):
    session = db.session()
    session(
        setup,
        f"CREATE FUNCTION bucket(n numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql SET search_path = special, public AS $$ {body} $$",
        "CREATE TABLE bills (id int PRIMARY KEY, amount numeric)",
        "INSERT INTO bills VALUES (1, 1.26)",
    )
    return session


def reads(session, index, query):
    return index in str(session(f"EXPLAIN {query}"))


def expect_true(session):
    [(key,)] = session("SELECT bucket(1.26)")
    lookup = f"SELECT id FROM bills WHERE bucket(amount) = {key}"
    expect(session(lookup) == [(1,)], "the index misses the row")
    expect(reads(session, "buckets", lookup), "the index is not read")
    expect(session("SELECT ledgerline.check_index('buckets')") == [(1,)], "the index has other entries")
    expect(session.error("INSERT INTO bills VALUES (2, 1.26)") == "23505", "a duplicate is not refused")


def expect_a_true_index(db, setup, body, *changes):
    session = with_bills(db, setup, body)
    session(INDEX, *changes)
    expect_true(session)


@case("wrong", coordinators=1, control=False)
def an_index_follows_a_routine_whose_name_its_function_computes(db):
    """A body with EXECUTE counts as naming everything."""
    expect_a_true_index(db, RATE, "DECLARE r int; BEGIN EXECUTE 'SELECT public.ra' || 'te()' INTO r; RETURN n * r; END", NEW_RATE)


@case("wrong", coordinators=1, control=False)
def an_index_follows_another_tables_row_type_that_its_function_uses(db):
    """A table counts as the type of its rows."""
    expect_a_true_index(
        db,
        "CREATE TABLE prices (price numeric(9, 1))",
        "DECLARE r public.prices; BEGIN r.price := n; RETURN r.price; END",
        "ALTER TABLE prices ALTER price TYPE numeric(9, 2)",
    )


@case("wrong", coordinators=1, control=False)
def an_index_follows_a_rename_of_a_schema_that_its_function_names(db):
    """Between the two renames the function fails, and so does a query that calls it. A row can still be deleted."""
    session = with_bills(
        db,
        "CREATE SCHEMA live; CREATE FUNCTION live.rate() RETURNS int IMMUTABLE RETURN 2;"
        "CREATE SCHEMA staged; CREATE FUNCTION staged.rate() RETURNS int IMMUTABLE RETURN 3",
        "BEGIN RETURN n * live.rate(); END",
    )
    session(INDEX, "INSERT INTO bills VALUES (2, 5)", "ALTER SCHEMA live RENAME TO retired")
    expect(session.error("SELECT id FROM bills WHERE bucket(amount) = 2.52") == "3F000", "an index that lacks entries is read")
    session("DELETE FROM bills WHERE id = 2", "ALTER SCHEMA staged RENAME TO live")
    expect_true(session)


@case("wrong", coordinators=1, control=False)
def an_index_follows_a_function_that_a_domains_check_calls(db):
    """The body catches the domain's refusal, so its result rests on that function."""
    expect_a_true_index(
        db,
        f"{RATE}; CREATE DOMAIN small AS numeric CHECK (VALUE * rate() < 3)",
        "BEGIN RETURN n::small; EXCEPTION WHEN check_violation THEN RETURN 0; END",
        NEW_RATE,
    )


@case("wrong", coordinators=1, control=False)
def an_index_follows_a_grant_that_changes_what_a_name_in_its_function_means(db):
    """A path passes over the schemas that its user may not use."""
    expect_a_true_index(db, TWO_RATES, BY_RATE, "RESET ROLE; GRANT USAGE ON SCHEMA special TO app")


@case("wrong", coordinators=1, control=False)
def an_index_follows_a_new_owner_who_changes_what_a_name_in_its_function_means(db):
    """An index's function runs as its owner. The table's owner must be allowed what that finds."""
    expect_a_true_index(db, TWO_RATES, BY_RATE, "RESET ROLE; ALTER TABLE bills OWNER TO CURRENT_USER; ALTER FUNCTION bucket OWNER TO CURRENT_USER")


@case("wrong", coordinators=1, control=False)
def an_index_is_not_used_after_a_change_of_rights_that_could_not_rebuild_it(db):
    """A role is changed from another database, and then a revocation, which runs nobody's function, changes it back."""
    session = with_bills(db, TWO_RATES, BY_RATE)
    session(INDEX, "RESET ROLE")
    for author, change in ((db.session(dbname="postgres"), "GRANT staff TO app"), (session, "REVOKE staff FROM app")):
        author(change)
        expect(session("SELECT id FROM bills WHERE bucket(amount) = 3.78") == [(1,)], "the index misses the row")
        expect(session.error("DELETE FROM bills") == "55000", "a row is deleted without its entry")
        session("REINDEX INDEX buckets", "SET ROLE app")
        expect_true(session)
        session("RESET ROLE")


@case("wrong", control=False)
def an_index_and_a_change_to_what_its_function_calls_do_not_miss_each_other(db):
    """Of two open transactions, the later to commit fails."""
    first, second = with_bills(db, RATE, BY_RATE), db.session(1)
    for earlier, later in ((INDEX, NEW_RATE), (NEW_RATE, INDEX)):
        first("BEGIN", later)
        second(earlier)
        expect(first.error("COMMIT") == "40001", "both have committed")
        first(later)
        expect_true(first)
        first("DROP INDEX buckets", "DROP FUNCTION rate", RATE)


@case("wrong", coordinators=1)
def an_index_hides_no_row_from_a_session_in_another_time_zone(db):
    """The index's calls run in UTC, so such a session reads it only if the function heeds no zone."""
    session = db.session()
    session("SET TIME ZONE 'Asia/Tokyo'", "CREATE TABLE sales (id int PRIMARY KEY, at timestamptz)", "INSERT INTO sales VALUES (1, '2031-01-01 20:00Z')")
    for body, day, is_read in (
        ("LANGUAGE sql AS 'SELECT $1::date'", 2, False),
        ("LANGUAGE sql AS 'SELECT $1'", 2, False),
        ("LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'", 2, False),
        ("RETURN ($1 AT TIME ZONE 'UTC')::date", 1, True),
        ("LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS 'BEGIN RETURN $1; END'", 2, True),
    ):
        session(f"CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE {body}", "CREATE INDEX days ON sales (day_of(at))", "SET enable_seqscan = off")
        lookup = f"SELECT id FROM sales WHERE day_of(at) = '2031-01-0{day}'"
        expect(session(lookup) == [(1,)], f"the row is missed: {body}")
        expect(reads(session, "days", lookup) or not is_read, f"the index is not read: {body}")
        session("DROP FUNCTION day_of CASCADE")


@case("wrong", coordinators=1)
def an_index_hides_no_row_from_a_session_with_another_search_path(db):
    """The index's calls have a path of their own, so such a session reads it only if each name leads to the same."""
    session = db.session()
    session(
        f"{RATE}; CREATE SCHEMA tenant; CREATE FUNCTION tenant.rate() RETURNS int IMMUTABLE RETURN 3",
        f"CREATE FUNCTION bucket(n numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS '{BY_RATE}'",
        "CREATE FUNCTION twice(n numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n * public.rate(); END'",
        "SET search_path = tenant, public; SET TIME ZONE 'Asia/Tokyo'; SET enable_seqscan = off",
        f"CREATE TABLE bills (id int PRIMARY KEY, amount numeric); {INDEX}; CREATE INDEX doubles ON bills (twice(amount))",
        "INSERT INTO bills VALUES (1, 1)",
    )
    expect(session("SELECT id FROM bills WHERE bucket(amount) = 3") == [(1,)], "the row is missed")
    expect(reads(session, "doubles", "SELECT id FROM bills WHERE twice(amount) = 2"), "a sound index is not read")


@case("wrong", coordinators=1, control=False)
def an_index_hides_no_row_where_rights_or_assertions_change_its_result(db):
    """A grant shows the body the operators of citext; a handler catches an assertion; a handler catches the reader's 42501."""
    session = db.session()
    session(
        "CREATE ROLE app; CREATE SCHEMA aside; CREATE EXTENSION citext SCHEMA aside; CREATE DOMAIN email AS aside.citext",
        f"{RATE}; REVOKE EXECUTE ON FUNCTION rate FROM PUBLIC",
        "CREATE TABLE t AS SELECT 'a' AS x; GRANT SELECT ON t TO app",
    )
    for body, owner, change in (
        ("RETURN x::email = 'A'::email", "app", "GRANT USAGE ON SCHEMA aside TO app"),
        ("ASSERT false; RETURN true; EXCEPTION WHEN assert_failure THEN RETURN false", "app", "SET plpgsql.check_asserts = off"),
        ("RETURN rate() = 0; EXCEPTION WHEN OTHERS THEN RETURN true", "CURRENT_USER", "SET ROLE app"),
    ):
        session(f"CREATE FUNCTION f(x text) RETURNS bool IMMUTABLE LANGUAGE plpgsql SET search_path = public, aside AS $$ BEGIN {body}; END $$")
        session(f"ALTER FUNCTION f OWNER TO {owner}", "CREATE INDEX ON t (f(x))", change)
        expect(session("SELECT x FROM t WHERE f(x) = true") == [("a",)], f"the row is missed after {change}")
        session("RESET ROLE", "DROP FUNCTION f CASCADE")


@case("hole", coordinators=1, control=False)
def a_rebuild_shows_no_row_to_a_role_that_may_not_read_it(db):
    """The role owns a function that the index's own calls, and makes it fail with its argument."""
    inner = "CREATE OR REPLACE FUNCTION same(n numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN {}; END $$".format
    session = with_bills(db, f"CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app; {inner('RETURN n')}; RESET ROLE", "BEGIN RETURN same(n); END")
    told = []
    session.connection.add_notice_handler(lambda it: told.append((it.message_primary, it.message_detail, it.context)))
    session(INDEX, "SET SESSION AUTHORIZATION app")
    expect(session.error(inner("RAISE '%', n")) == "42501", "its change has been run on the rows")
    # Once another has left the index unreadable, a change that might mend it runs nothing either.
    session("RESET SESSION AUTHORIZATION", inner("RAISE '%', n"), "SET SESSION AUTHORIZATION app")
    told.clear()
    session("ALTER ROLE app PASSWORD 'another'", "GRANT EXECUTE ON FUNCTION same TO app")
    expect(not told, told)


A_STRANGERS_RATE = f"CREATE ROLE guest; CREATE SCHEMA den AUTHORIZATION guest; SET ROLE guest; {RATE.replace('rate', 'den.rate')}; RESET ROLE"


@case("hole", coordinators=1, control=False)
def a_strangers_schema_is_nothing_to_an_index_whose_function_computes_names(db):
    """Neither a revocation there nor an open definition stops the table's writers."""
    session, guest = with_bills(db, A_STRANGERS_RATE, "BEGIN EXECUTE 'SELECT 1'; RETURN n; END"), db.session()
    session(INDEX, "SET lock_timeout = '20s'")
    guest("SET ROLE guest", "CREATE FUNCTION den.f() RETURNS int LANGUAGE sql SET search_path = den AS 'SELECT rate()'", "REVOKE USAGE ON SCHEMA den FROM guest")
    session("INSERT INTO bills VALUES (2, 2)")
    guest("BEGIN", "DROP SCHEMA den CASCADE")
    session("INSERT INTO bills VALUES (3, 3)")


@case("wrong", coordinators=1, control=False)
def no_index_misses_a_row_for_a_change_in_a_strangers_schema(db):
    """Each body computes the schema's name. It may be refused an index, unless it mentions the schema too."""
    session, rate = db.session(), "EXECUTE 'SELECT d' || 'en.rate()' INTO r"
    session(A_STRANGERS_RATE, "CREATE TABLE bills AS SELECT 1 AS id, 1.26 AS amount", "CREATE TYPE den.old AS ENUM ()")
    [(oid,)] = session("SELECT 'den.old'::regtype::oid")
    for body, change in (
        (rate, NEW_RATE.replace("rate", "den.rate")),
        (f"{rate} /* den */", NEW_RATE.replace("rate", "den.rate")),
        (f"r := length(({oid} + 0 * n)::int::regtype::text)", "ALTER TYPE den.old RENAME TO newer"),
        (rate.replace("rate", "fee") + "; RETURN n * r; EXCEPTION WHEN others THEN r := 1", RATE.replace("rate", "den.fee")),
    ):
        session("BEGIN", f"CREATE FUNCTION bucket(n numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE r int; BEGIN {body}; RETURN n * r; END $$")
        if error := session.error(INDEX):
            expect(error == "0A000" and "den" not in body, f"{body} got {error}")
        else:
            [(key,)] = session(change, "SELECT bucket(1.26)")
            expect(session(f"SELECT id FROM bills WHERE bucket(amount) = {key}") == [(1,)], f"the index misses the row: {body}")
        session("ROLLBACK")


@case("promise", coordinators=1, control=False)
def an_index_follows_a_routine_in_a_strangers_schema_whose_name_its_function_computes(db):
    """`every_name` in crates/sql/binder/src/indexed/walk.rs leaves out another role's schema that the body never mentions, so it is refused."""
    body = "DECLARE r int; BEGIN EXECUTE 'SELECT d' || 'en.rate()' INTO r; RETURN n * r; END"
    expect_a_true_index(db, A_STRANGERS_RATE, body, NEW_RATE.replace("rate", "den.rate"))


CARD = "4111222233334444"


@case("hole")
def a_rebuilds_error_code_shows_no_row_to_a_stranger(db):
    _, bank, other = users(db, "bank", "other")
    bank("CREATE TABLE cards (id int PRIMARY KEY, number varchar)", f"INSERT INTO cards VALUES (1, '{CARD}')")
    bank("CREATE FUNCTION norm(t varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower(t); END'", "CREATE INDEX ON cards (norm(number))")
    expect(other.error("TABLE cards") == "42501", "it may read")
    body = "BEGIN RAISE 'x' USING ERRCODE = 'Z' || substr(t, {}, 4); END"
    codes = [other.error(f"CREATE OR REPLACE FUNCTION lower(t varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ {body.format(n)} $$") for n in (1, 5, 9, 13)]
    expect("".join((it or "")[1:] for it in codes) != CARD, f"the codes spell the row: {codes}")


@case("hang")
def a_strangers_schema_whose_name_is_part_of_a_word_holds_up_no_writer(db):
    admin, bank, other = users(db, "bank", "other")
    admin("REVOKE CREATE ON SCHEMA public FROM other", "CREATE SCHEMA zzz AUTHORIZATION other", "CREATE SCHEMA low AUTHORIZATION other")
    bank("CREATE TABLE c AS SELECT 'a'::text number", "SET lock_timeout = '3s'")
    bank("CREATE FUNCTION n(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT lower($1)' INTO x USING x; RETURN x; END $$", "CREATE INDEX ON c (n(number))")
    errors = {}
    for schema in ("zzz", "low"):
        other("BEGIN", f"CREATE FUNCTION {schema}.q() RETURNS int RETURN 1")
        errors[schema] = bank.error("UPDATE c SET number = number || 'x'")
        other("ROLLBACK")
    expect(not any(errors.values()), errors)


@case("hole")
def a_rebuilds_outcome_tells_a_stranger_nothing_of_the_rows(db):
    """journal/bugs/nx-rebuild-runs-a-strangers-code.md."""
    _, bank, other = users(db, "bank", "other")
    bank(f"CREATE TABLE cards AS SELECT '{CARD}'::varchar AS number")
    bank("CREATE FUNCTION norm(t varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower(t); END'", "CREATE INDEX ON cards (norm(number))")
    guess = "BEGIN IF t LIKE '{}%' THEN RAISE SQLSTATE 'ZZZZZ'; END IF; RETURN t; END".format
    wrong, right = (other.error(f"CREATE OR REPLACE FUNCTION lower(t varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ {guess(it)} $$") for it in "54")
    expect(wrong == right, "a right guess is told from a wrong one")


@case("hole", coordinators=1)
def an_index_lends_no_rights_of_an_invokers_owner(db):
    """Otherwise the clerk reads the closed function's result from the error of its own unique index. A definer lends its own."""
    admin, clerk = users(db, "clerk")
    admin("CREATE FUNCTION sign_text(t text) RETURNS text IMMUTABLE RETURN md5('key' || t)", "REVOKE ALL ON FUNCTION sign_text FROM PUBLIC")
    admin("CREATE FUNCTION seal(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN sign_text(t); END'")
    admin("CREATE FUNCTION stamp(t text) RETURNS text IMMUTABLE SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN seal(t); END'")
    admin("CREATE FUNCTION both_of(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN t := stamp(t); RETURN seal(t); END'")

    def outcome(table, function):
        return clerk.error(f"CREATE TABLE {table} (a text)", f"CREATE UNIQUE INDEX ON {table} ({function}(a))", f"INSERT INTO {table} VALUES ('x'), ('x')")

    found = [outcome(f"by_{function}", function) for function in ("seal", "stamp", "both_of")]
    admin("GRANT EXECUTE ON FUNCTION sign_text TO clerk")
    found.append(outcome("granted", "seal"))
    expect(found == ["42501", "23505", "42501", "23505"], found)


@case("hole", coordinators=1, control=False)
def a_definition_that_would_rebuild_an_index_needs_select_on_its_table(db):
    """By a new body, an overload or a new default. With the right, the index follows the change."""
    _, bank, other = users(db, "bank", "other")
    function = "CREATE OR REPLACE FUNCTION norm(t text, pad text DEFAULT '{}') RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}(t) || pad; END'".format
    other(function("", "lower"))
    bank("CREATE TABLE cards AS SELECT 'a'::text AS number", "CREATE INDEX by_norm ON cards (norm(number))")
    changes = function("", "upper"), function("!", "lower"), "CREATE FUNCTION lower(int) RETURNS int IMMUTABLE RETURN 1"
    found = [other.error(it) for it in changes]
    expect(found == ["42501"] * 3, found)
    bank("GRANT SELECT ON cards TO other")
    other(*changes)
    expect(bank("SELECT ledgerline.check_index('by_norm'), number FROM cards WHERE norm(number) = 'a!'") == [(1, "a")], "the index is behind")


@case("wrong", coordinators=1, control=False)
def a_unique_index_that_lacks_a_row_takes_no_new_entry(db):
    """Its function now fails for the first row, which so has no entry. The second would otherwise take that row's key."""
    session = db.session()
    function = "CREATE OR REPLACE FUNCTION norm(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN {} RETURN lower(t); END $$".format
    session(function(""), "CREATE TABLE users (name text, visits int)", "CREATE UNIQUE INDEX ON users (norm(name))")
    session("INSERT INTO users VALUES ('ANN', 0), ('bob', 0), ('cy', 0)", function("IF t = 'ANN' THEN RAISE 'no'; END IF;"))
    writes = "INSERT INTO users VALUES ('ann')", "UPDATE users SET name = 'ann' WHERE name = 'bob'", "UPDATE users SET visits = 1 WHERE name = 'bob'"
    found = [session.error(it) for it in (*writes, "DELETE FROM users WHERE name = 'cy'")]
    expect(found == ["55000", "55000", None, None], found)
    found = [session.error(it) for it in (function(""), *writes)]
    expect(found == [None, "23505", "23505", None], found)
