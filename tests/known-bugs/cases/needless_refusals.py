"""Values that PostgreSQL accepts."""

from rig import case, expect


@case("promise")
def an_indexed_function_may_cast_an_iso_text_to_a_date(db):
    """journal/bugs/indexed-cast-to-a-date.md."""
    sql = db.session()
    sql("CREATE TABLE t (day text)", "CREATE FUNCTION due(text) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'", "CREATE INDEX ON t (due(day))")
    error = sql.error("INSERT INTO t VALUES ('2026-01-31')")
    expect(error is None, f"the insert got {error}")
    expect(sql.error("INSERT INTO t VALUES ('2026-02-31')") == "22008", "it takes what is no date")
    expect(sql("SELECT due('today') = current_date") == [(True,)], "a query's call has no clock")


def store_by_a_cast(db, kind, text):
    """The error of an insert whose generated column casts this text, in a session far from the default settings."""
    sql = db.session()
    sql("SET datestyle = 'ISO, DMY'; SET timezone = 'Australia/Sydney'", "DROP TABLE IF EXISTS t")
    sql(f"CREATE FUNCTION as_{kind}(text) RETURNS {kind} IMMUTABLE LANGUAGE sql AS 'SELECT $1::{kind}'")
    sql(f"CREATE TABLE t (given text, stored {kind} GENERATED ALWAYS AS (as_{kind}(given)) STORED)")
    error = sql.error(f"INSERT INTO t VALUES ('{text}')")
    expect(sql(f"SELECT stored FROM t WHERE stored <> given::{kind}") == [], f"{text} was stored as another {kind}")
    return error


@case("wrong")
def a_generated_column_stores_no_time_that_its_session_reads_otherwise(db):
    for kind, text in ("date", "05/06/2026"), ("timestamp", "05-06-2026 10:00"), ("timestamptz", "2026-06-05 10:00"):
        store_by_a_cast(db, kind, text)


@case("promise")
def a_generated_columns_function_may_cast_a_text_with_an_offset_to_a_time(db):
    """journal/bugs/indexed-cast-to-a-date.md."""
    error = store_by_a_cast(db, "timestamptz", "2026-06-05 10:00+02")
    expect(error is None, f"the insert got {error}")


@case("promise")
def a_generated_column_may_have_a_domain_that_is_not_null(db):
    """journal/bugs/generated-column-of-a-not-null-domain.md."""
    sql = db.session()
    sql("CREATE DOMAIN known AS int NOT NULL", "CREATE TABLE t (n int, next known GENERATED ALWAYS AS (n + 1) STORED)")
    error = sql.error("INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2, DEFAULT)", "UPDATE t SET n = n + 1, next = DEFAULT")
    expect(error is None, f"the write got {error}")
    expect(sql.error("INSERT INTO t VALUES (NULL)") == "23502", "it stores a null")
    expect(sql("SELECT next FROM t ORDER BY n") == [(3,), (4,)], "it has other values")


@case("promise")
def a_populated_record_keeps_a_field_that_is_older_than_its_domains_check(db):
    """journal/bugs/domain-checked-again.md."""
    sql = db.session()
    sql("CREATE DOMAIN d AS int", "CREATE TABLE t (old d, n int)", "INSERT INTO t VALUES (-5)", "ALTER DOMAIN d ADD CHECK (VALUE >= 0) NOT VALID")
    error = sql.error("""SELECT jsonb_populate_record(t, '{"n": 3}') FROM t""")
    expect(error is None, f"the query got {error}")


@case("wrong", coordinators=1, control=False)
def what_postgresql_cannot_call_is_held_to_its_domain_too(db):
    """A stack of a domain's arrays, and an enum's first label, are not of the domain that they came from."""
    sql = db.session()
    sql(
        "CREATE DOMAIN pair AS int[] CHECK (cardinality(VALUE) = 2); CREATE TYPE e AS ENUM ('a', 'b'); CREATE DOMAIN b AS e CHECK (VALUE = 'b')",
        "CREATE TABLE t (p pair, b b); INSERT INTO t VALUES ('{1,2}', 'b'), ('{3,4}', 'b')",
    )
    for block in "v pair := ARRAY(SELECT p FROM t)", "v b := (SELECT enum_first(b) FROM t LIMIT 1)":
        expect(sql.error(f"DO 'DECLARE {block}; BEGIN END'") == "23514", f"{block} has passed")


@case("promise", coordinators=1)
def an_upsert_finds_a_partial_index_by_a_parameter(db):
    """journal/bugs/upsert-with-a-parameter-in-its-predicate.md."""
    sql = db.session()
    sql("CREATE TABLE t (id int, state text)", "CREATE UNIQUE INDEX ON t (id) WHERE state = 'open'")
    sql.connection.execute("INSERT INTO t VALUES (1, 'open') ON CONFLICT (id) WHERE state = %s DO NOTHING", ["open"])


@case("promise", coordinators=1)
def a_child_that_is_saved_again_is_checked_after_an_earlier_deferred_trigger(db):
    """journal/bugs/deferred-key-of-a-child-saved-again.md."""
    error = db.session().error(
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE job (id int PRIMARY KEY)",
        "CREATE TABLE child (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED, n int)",
        "CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO parent VALUES (NEW.id); RETURN NULL; END'",
        "CREATE CONSTRAINT TRIGGER adopt AFTER INSERT ON job DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION adopt()",
        "BEGIN; INSERT INTO child VALUES (6, 0); INSERT INTO job VALUES (6); UPDATE child SET n = 1; COMMIT",
    )
    expect(error is None, f"the commit got {error}")


@case("promise", coordinators=1)
def an_index_on_a_subscript_of_jsonb_is_shown_as_one(db):
    """journal/bugs/jsonb-subscript-is-shown-as-a-path.md."""
    [(shown,)] = db.session()("CREATE TABLE t (j jsonb); CREATE INDEX i ON t ((j['k']))", "SELECT pg_get_indexdef('i'::regclass)")
    expect("j['k'::text]" in shown, f"it is shown as {shown}")


@case("promise")
def an_upsert_finds_an_index_that_was_made_from_its_own_definition(db):
    """journal/bugs/calls-that-miss-a-domains-details.md."""
    sql = db.session()
    sql("CREATE DOMAIN late AS int; CREATE TABLE t (n late)", "CREATE FUNCTION next(late) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1'")
    [(definition,)] = sql("CREATE UNIQUE INDEX i ON t (next(n))", "SELECT pg_get_indexdef('i'::regclass)")
    error = sql.error("DROP INDEX i", definition, "INSERT INTO t VALUES (1) ON CONFLICT (next(n)) DO NOTHING")
    expect(error is None, f"the upsert got {error}")
