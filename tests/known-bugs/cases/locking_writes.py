"""Large writes with a locking clause on their own table (promise 41)."""

from rig import case, expect


@case("promise")
def a_large_update_from_a_locking_subquery_streams(db):
    """Its changes are held in memory until it has locked every row. journal/bugs/dx-large-write-beside-a-lock.md."""
    session = db.session()
    session("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t SELECT g, '' FROM generate_series(1, 5500) g")
    error = session.error("UPDATE t SET body = repeat('x', 100000) || t.id FROM (SELECT id FROM t FOR UPDATE) old WHERE old.id = t.id")
    expect(error is None, f"it gave {error}")


@case("promise")
def a_large_update_reads_its_with_queries_no_further_than_it_needs(db):
    """It takes its locks ahead by reading to their ends all that have effects. journal/bugs/dx-large-write-beside-a-lock.md."""
    session = db.session()
    session("CREATE TABLE t (id int PRIMARY KEY, n int, body text)", "INSERT INTO t SELECT g, g, '' FROM generate_series(1, 4000) g", "CREATE SEQUENCE q")
    session(
        "WITH d AS (SELECT nextval('q') v FROM generate_series(1, 50000)) "
        "UPDATE t SET n = (SELECT v FROM d LIMIT 1), body = repeat('x', 14000) || t.id WHERE id IN (SELECT id FROM t FOR UPDATE)"
    )
    [(drawn,)] = session("SELECT currval('q')")
    expect(drawn == 1, f"it drew {drawn} numbers")
