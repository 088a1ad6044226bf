"""A routine's error is never passed over, and its role and settings hold nowhere outside it.

journal/bugs/failed-routine-keeps-its-role.md.
"""

from rig import case, expect


def clerk_of(db, index="CREATE INDEX ON payments (payer) WHERE payer > 0"):
    admin = db.session()
    admin("CREATE USER clerk PASSWORD 'for-this-case'", "CREATE TABLE cards AS SELECT '4111' number")
    admin("CREATE TABLE payments (id int PRIMARY KEY, payer int)", "INSERT INTO payments SELECT g, g FROM generate_series(1, 5000) g")
    admin(index, "ANALYZE payments", "GRANT SELECT ON payments TO clerk")
    admin("""CREATE FUNCTION account_of(name text) RETURNS int STABLE SECURITY DEFINER SET search_path = pg_catalog LANGUAGE plpgsql
             AS $$ BEGIN IF name <> 'ann' THEN RAISE 'no such account'; END IF; RETURN 1; END $$""")
    return admin, db.session(user="clerk", password="for-this-case")


def keeps_its_role(admin, clerk, more=""):
    query = f"SELECT * FROM payments WHERE {more} payer = account_of(CASE WHEN current_user = 'clerk' THEN 'nobody' ELSE 'ann' END)"
    errors = [clerk.error("BEGIN", query), clerk.error("TABLE public.cards"), clerk.error("ALTER ROLE clerk SUPERUSER"), clerk.error("COMMIT")]
    is_superuser = admin("SELECT rolsuper FROM pg_roles WHERE rolname = 'clerk'")[0][0]
    expect(errors[0] == "P0001" and not is_superuser, f"{errors}; clerk is a superuser: {is_superuser}")


@case("hole", coordinators=1)
def a_definer_that_fails_beside_a_partial_index_leaves_no_rights_behind(db):
    """The clerk may create nothing."""
    keeps_its_role(*clerk_of(db))


@case("hole", coordinators=1)
def a_definer_that_fails_beside_a_whole_index_leaves_no_rights_behind(db):
    """The same without the trigger."""
    keeps_its_role(*clerk_of(db, "CREATE INDEX ON payments (payer)"))


@case("wrong", coordinators=1)
def a_routine_that_fails_beside_a_partial_index_commits_nothing(db):
    admin, _ = clerk_of(db)
    admin("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0))", "INSERT INTO accounts VALUES (1, 100), (2, 0)")
    admin("""CREATE FUNCTION pay() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
             UPDATE accounts SET balance = balance - 10 WHERE id = 1;
             IF (SELECT balance FROM accounts WHERE id = 1) = 90 THEN RAISE 'declined'; END IF;
             UPDATE accounts SET balance = balance + 10 WHERE id = 2; RETURN 1; END $$""")
    admin("CREATE FUNCTION payer() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN pay(); END'")
    error = admin.error("SELECT * FROM payments WHERE payer = payer()")
    total = admin("SELECT sum(balance) FROM accounts")[0][0]
    expect((error, total) == ("P0001", 100), (error, total))


@case("hole", coordinators=1)
def a_definer_that_fails_beside_a_partial_inverted_index_leaves_no_rights_behind(db):
    index = "ALTER TABLE payments ADD tags int[]; UPDATE payments SET tags = ARRAY[id]; CREATE INDEX ON payments USING gin (tags) WHERE payer > 0"
    keeps_its_role(*clerk_of(db, index), "tags @> '{1}' AND")


@case("wrong", coordinators=1)
def one_list_of_an_inverted_index_is_not_read_in_the_role_of_anothers_routine(db):
    admin, clerk = clerk_of(db, "ALTER TABLE payments ADD tags int[]; UPDATE payments SET tags = ARRAY[id]; CREATE INDEX ON payments USING gin (tags)")
    admin("CREATE FUNCTION is_open() RETURNS bool STABLE SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (TABLE cards); END'")
    query = "SELECT id FROM payments WHERE tags && '{{1,2,3}}' AND CASE WHEN current_user = '{}' THEN is_open() END ORDER BY id"
    found = [[it for (it,) in clerk(query.format(name))] for name in ("clerk", "other")]
    expect(found == [[1, 2, 3], []], found)


@case("promise", coordinators=1)
def a_partial_index_brings_no_error_that_a_guard_keeps_off(db):
    admin, clerk = clerk_of(db)
    found = admin("SELECT * FROM payments WHERE current_user = 'clerk' AND payer = (SELECT account_of('nobody'))")
    expect(found == [], found)
    expect(clerk("SELECT id FROM payments WHERE current_user = 'clerk' AND payer = account_of('ann')") == [(1,)], "the row is missing")


@case("promise", coordinators=1)
def a_routines_settings_end_as_it_fails(db):
    sql = db.session()
    sql("SET timezone = 'UTC'", "CREATE FUNCTION fail() RETURNS int SET timezone = 'Asia/Tokyo' LANGUAGE plpgsql AS 'BEGIN RAISE $$no$$; END'")
    seen = sql.error("BEGIN", "SELECT fail()"), sql.connection.info.parameter_status("TimeZone")
    expect(seen == ("P0001", "UTC"), seen)


@case("hole", coordinators=1)
def a_generated_column_lends_no_rights_of_an_invokers_owner(db):
    """journal/bugs/generated-column-lends-owners-rights.md."""
    admin, clerk = clerk_of(db)
    admin("CREATE SCHEMA vault", "GRANT CREATE ON SCHEMA public TO clerk")
    admin("CREATE FUNCTION vault.sign(t text) RETURNS text IMMUTABLE RETURN md5('key' || t)", "REVOKE ALL ON FUNCTION vault.sign FROM PUBLIC")
    admin("CREATE FUNCTION seal(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN vault.sign(t); END'")
    direct = clerk.error("SELECT seal('x')")
    generated = clerk.error("CREATE TABLE t (a text, b text GENERATED ALWAYS AS (seal(a)) STORED)", "INSERT INTO t VALUES ('x')")
    expect((direct, generated) == ("42501", "42501"), (direct, generated))
