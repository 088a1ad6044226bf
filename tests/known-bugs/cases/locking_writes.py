"""Large writes with a locking clause on their own table (promise 41)."""

from rig import case, expect


@case("promise")
def a_large_update_from_a_locking_subquery_streams(db):
    """Its changes are held in memory until it has locked every row. journal/bugs/dx-large-write-beside-a-lock.md."""
    session = db.session()
    session("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t SELECT g, '' FROM generate_series(1, 5500) g")
    error = session.error("UPDATE t SET body = repeat('x', 100000) || t.id FROM (SELECT id FROM t FOR UPDATE) old WHERE old.id = t.id")
    expect(error is None, f"it gave {error}")
