"""Values that PostgreSQL accepts."""

from rig import case, expect


@case("promise")
def an_indexed_function_may_cast_an_iso_text_to_a_date(db):
    """journal/bugs/indexed-cast-to-a-date.md."""
    sql = db.session()
    sql("CREATE TABLE t (day text)", "CREATE FUNCTION due(text) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'", "CREATE INDEX ON t (due(day))")
    error = sql.error("INSERT INTO t VALUES ('2026-01-31')")
    expect(error is None, f"the insert got {error}")


@case("promise")
def a_populated_record_keeps_a_field_that_is_older_than_its_domains_check(db):
    """journal/bugs/domain-checked-again.md."""
    sql = db.session()
    sql("CREATE DOMAIN d AS int", "CREATE TABLE t (old d, n int)", "INSERT INTO t VALUES (-5)", "ALTER DOMAIN d ADD CHECK (VALUE >= 0) NOT VALID")
    error = sql.error("""SELECT jsonb_populate_record(t, '{"n": 3}') FROM t""")
    expect(error is None, f"the query got {error}")
