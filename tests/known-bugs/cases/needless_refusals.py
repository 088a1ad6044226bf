"""Values that PostgreSQL accepts."""

from rig import case, expect


@case("promise")
def an_indexed_function_may_cast_an_iso_text_to_a_date(db):
    """journal/bugs/indexed-cast-to-a-date.md."""
    sql = db.session()
    sql("CREATE TABLE t (day text)", "CREATE FUNCTION due(text) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'", "CREATE INDEX ON t (due(day))")
    error = sql.error("INSERT INTO t VALUES ('2026-01-31')")
    expect(error is None, f"the insert got {error}")
    expect(sql.error("INSERT INTO t VALUES ('someday')") == "22007", "it takes what is no date")
    expect(sql("SELECT due('today') = current_date") == [(True,)], "a query's call has no clock")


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
